package migration

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A node is part of a YAML or JSON document, with the line that it is on. A method that needs
// another kind of node than it has fails, so callers need not check.
type node struct {
	kind  nodeKind
	line  int
	text  string  // of a scalar, as written
	value any     // of a scalar: nil, a bool, a float64 or a string
	keys  []*node // of a mapping
	items []*node // of a sequence, or a mapping's value for each key
}

type nodeKind string

const (
	scalar   nodeKind = "a single value"
	sequence nodeKind = "a list"
	mapping  nodeKind = "a mapping"
)

var howToWrite = map[nodeKind]string{
	scalar:   "write one word, or text in quotes",
	sequence: "write [a, b], or start each line with a dash",
	mapping:  "write {key: value}, or one key to a line",
}

// synonyms are the other spellings of a key, accepted wherever that key is.
var synonyms = map[string][]string{
	"to":   {"into", "as"},
	"into": {"to", "as"},
	"of":   {"items"},
}

func (n *node) expect(kind nodeKind) *node {
	if n.kind != kind {
		found := string(n.kind)
		if n.isNull() {
			found = "nothing"
		}
		n.fail(howToWrite[kind], "expected %s, but found %s", kind, found)
	}
	return n
}

func (n *node) isNull() bool { return n.kind == scalar && n.value == nil }

// at returns a scalar that is blamed on n's line, for text that a file implies but does not write.
func (n *node) at(text string) *node {
	return &node{kind: scalar, line: n.line, text: text, value: text}
}

// pairs ranges over a mapping in the order written.
func (n *node) pairs(yield func(key, item *node) bool) {
	for i, key := range n.expect(mapping).keys {
		if !yield(key, n.items[i]) {
			return
		}
	}
}

// get returns the value of whichever of these keys, or their synonyms, the mapping has. It returns
// nil if it has none, or if that value is null.
func (n *node) get(keys ...string) (found *node) {
	keys = withSynonyms(keys)
	var first string
	for key, item := range n.pairs {
		if slices.Contains(keys, key.text) && !item.isNull() {
			if found != nil {
				key.fail("keep one of them", "%q and %q say the same thing", first, key.text)
			}
			first, found = key.text, item
		}
	}
	return found
}

// mentions reports whether the mapping has any of these keys, even with null for its value.
func (n *node) mentions(keys ...string) bool {
	return slices.ContainsFunc(n.keys, func(key *node) bool { return slices.Contains(keys, key.text) })
}

// contains reports whether any value within n has this text in it.
func (n *node) contains(text string) bool {
	return strings.Contains(n.text, text) || slices.ContainsFunc(n.items, func(item *node) bool { return item.contains(text) })
}

// need is get for a key that must be there.
func (n *node) need(example string, keys ...string) *node {
	found := n.get(keys...)
	if found == nil {
		n.fail(fmt.Sprintf("add it, as in `%s`", example), "%q is missing", keys[0])
	}
	return found
}

// refuse fails if the mapping has a key that the step allows only in other cases.
func (n *node) refuse(key, why string) {
	if found := n.get(key); found != nil {
		found.fail("remove it", "%s", why)
	}
}

// allow fails if the mapping has any key but these and their synonyms.
func (n *node) allow(keys ...string) {
	accepted := withSynonyms(keys)
	for key := range n.pairs {
		if !slices.Contains(accepted, key.text) {
			key.fail(suggest(key.text, keys), "unknown key %q", key.text)
		}
	}
}

func withSynonyms(keys []string) []string {
	all := slices.Clone(keys)
	for _, key := range keys {
		all = append(all, synonyms[key]...)
	}
	return all
}

// list returns a sequence's items, or a scalar as a list of one.
func (n *node) list() []*node {
	if n.kind == scalar && !n.isNull() {
		return []*node{n}
	}
	return n.expect(sequence).items
}

// string returns a scalar as written, so that 1 and true can be names or an enum's values.
func (n *node) string() string {
	if n.expect(scalar).isNull() {
		n.fail(`write a value; the word null needs quotes`, "a value is missing")
	}
	return n.text
}

func (n *node) bool() bool {
	b, ok := n.expect(scalar).value.(bool)
	if !ok {
		n.fail("write true or false", "%q is not a boolean", n.text)
	}
	return b
}

// number returns a version number. It reads the digits itself, since YAML takes 010 to be eight.
func (n *node) number(least uint64) uint32 {
	number, err := strconv.ParseUint(n.string(), 10, 32)
	if err != nil || number < least || number > schema.MaxVersion {
		n.fail(fmt.Sprintf("write a whole number from %d to %d", least, schema.MaxVersion),
			"%q is not a version number", n.text)
	}
	return uint32(number)
}

// json returns the JSON value that n spells.
func (n *node) json() any {
	switch n.kind {
	case sequence:
		array := make([]any, len(n.items))
		for i, item := range n.items {
			array[i] = item.json()
		}
		return array
	case mapping:
		object := map[string]any{}
		for key, item := range n.pairs {
			object[key.text] = item.json()
		}
		return object
	}
	n.checkNumber()
	return n.value
}
