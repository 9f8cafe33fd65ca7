package migration

import (
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// YAML gives a meaning to some characters that people mean literally, and drops them without a word. This file
// refuses those spellings.

const useQuotes = "put the whole value in single quotes"

// freeText are the keys whose values may well have a # in them.
var freeText = []string{"default", "message", "separator", "pattern", "format", "fallback", "values"}

var (
	lineBreak = regexp.MustCompile("\r\n|[\r\n\u0085\u2028\u2029]")
	// A comment whose # is joined to a word, as in "Room #4".
	joinedComment = regexp.MustCompile(`^\s*#[^\s#]`)
	curlyQuoted   = regexp.MustCompile(`^[‘’‚“”„]`)
	leadingZero   = regexp.MustCompile(`^[-+]?0[0-9_]+$`)
)

// A speller looks at a document as it was typed.
type speller struct {
	lines   [][]rune
	aliased map[*yaml.Node]bool
}

func checkSpelling(data []byte, root *yaml.Node) {
	s := speller{aliased: map[*yaml.Node]bool{}}
	for _, line := range lineBreak.Split(strings.TrimPrefix(string(data), "\ufeff"), -1) {
		s.lines = append(s.lines, []rune(line))
	}
	s.findAliases(root)
	s.check(root, false)
}

func (s speller) findAliases(y *yaml.Node) {
	if y.Kind == yaml.AliasNode {
		s.aliased[y.Alias] = true
	}
	for _, child := range y.Content {
		s.findAliases(child)
	}
}

// typed returns what a node begins with in the file, after any anchor.
func (s speller) typed(y *yaml.Node) string {
	const enough = 100
	if y.Line < 1 || y.Line > len(s.lines) || y.Column < 1 || y.Column > len(s.lines[y.Line-1]) {
		return ""
	}
	rest := s.lines[y.Line-1][y.Column-1:]
	text := string(rest[:min(len(rest), enough+len(y.Anchor))])
	if y.Anchor != "" {
		text = strings.TrimLeft(strings.TrimPrefix(text, "&"+y.Anchor), " \t")
	}
	return text
}

func (s speller) check(y *yaml.Node, isText bool) {
	n, typed := &node{line: y.Line}, s.typed(y)
	isScalar, isPlain := y.Kind == yaml.ScalarNode, y.Kind == yaml.ScalarNode && y.Style == 0
	switch {
	case (strings.HasPrefix(typed, "!") || y.Style&yaml.TaggedStyle != 0) && !strings.HasPrefix(typed, "!!str "):
		n.fail(useQuotes, "YAML takes a ! at the start of a value for a tag, and drops it")
	case isScalar && y.Anchor != "" && !s.aliased[y]:
		n.fail(useQuotes, "YAML takes &%s for an anchor, and drops it", y.Anchor)
	case y.Style&(yaml.LiteralStyle|yaml.FoldedStyle) != 0 && y.Value == "":
		n.fail(useQuotes, "YAML takes a lone | or > for the start of a block of text, which is empty")
	case y.Style&yaml.DoubleQuotedStyle != 0 && strings.ContainsAny(y.Value, "\a\b"):
		n.fail(useQuotes, `in double quotes, YAML takes \a and \b for control characters`)
	case isText && isPlain && (joinedComment.MatchString(y.LineComment) || y.Value == "" && joinedComment.MatchString(typed)):
		n.fail(useQuotes+", or a space after the # of a comment", "YAML takes a # after a space for a comment, and drops the rest of the line")
	}
	for i, child := range y.Content {
		isValue := y.Kind == yaml.MappingNode && i%2 == 1
		if child.Style == 0 && curlyQuoted.MatchString(child.Value) && !(isValue && isProse(y.Content[i-1].Value)) {
			(&node{line: child.Line}).fail("use straight quotes", "YAML takes curly quotes for a part of the value")
		}
		s.check(child, isText && y.Kind == yaml.SequenceNode || isValue && slices.Contains(freeText, y.Content[i-1].Value))
	}
}

// checkNumber fails for a number that would not be the one that was typed.
func (n *node) checkNumber() {
	if _, isNumber := n.value.(float64); !isNumber {
		return
	} else if leadingZero.MatchString(n.text) {
		n.fail("leave out the zeros in front, or put text in quotes", "YAML may take %s for an octal number", n.text)
	} else if value.IsTooLong(strings.ReplaceAll(n.text, "_", "")) {
		n.fail("put it in quotes, as a string or a decimal", "%.60s has more digits than a number can hold", n.text)
	}
}
