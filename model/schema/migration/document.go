package migration

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"regexp"
	"strconv"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// parseDocument returns the mapping that a file holds. JSON gets a parser of its own because YAML
// is not quite a superset: it refuses "\ud83d\ude00", and tabs between some tokens.
func parseDocument(data []byte) *node {
	top := &node{line: 1}
	switch {
	case len(data) > MaxFileBytes:
		top.fail("spread the steps over several versions", "the file is larger than %d bytes", MaxFileBytes)
	case !utf8.Valid(data):
		top.fail("save it as UTF-8", "the file is not UTF-8 text")
	case json.Valid(data):
		r := jsonReader{decoder: json.NewDecoder(bytes.NewReader(data)), data: data, line: 1}
		r.decoder.UseNumber()
		root := r.read(0).expect(mapping)
		checkLetters(data, root)
		return root
	}
	r, document := yamlReader{bytesLeft: MaxFileBytes}, parseYAML(data)
	root := r.read(document, 0)
	checkSpelling(data, document)
	checkLetters(data, root.expect(mapping))
	return root
}

var yamlError = regexp.MustCompile(`(?s)^(?:yaml: )?(?:line (\d+): )?(.*)$`)

func parseYAML(data []byte) *yaml.Node {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var documents []*yaml.Node
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			match := yamlError.FindStringSubmatch(err.Error())
			line, _ := strconv.Atoi(match[1])
			(&node{line: max(line, 1)}).fail(
				"check the indentation and brackets from here on, and put quotes around text that has any of : # , [ ] { } or starts with !",
				"this is not valid YAML: %s", match[2])
		}
		if documents = append(documents, document.Content...); len(documents) > 1 {
			(&node{line: document.Line}).fail("give each version its own file", "the file has a second document")
		}
	}
	if len(documents) == 0 {
		(&node{line: 1}).fail("start with `version: 1` and `steps:`", "the file is empty")
	}
	return documents[0]
}

// A yamlReader expands aliases. A few lines of them can stand for terabytes, so it counts what it
// makes against the size that a file may have.
type yamlReader struct{ bytesLeft int }

func (r *yamlReader) read(y *yaml.Node, depth int) *node {
	n := newNode(y.Line, depth)
	if r.bytesLeft -= 1 + len(y.Value); r.bytesLeft < 0 {
		n.fail("use fewer aliases", "the file's aliases expand to more than %d bytes", MaxFileBytes)
	}
	switch y.Kind {
	case yaml.AliasNode:
		return r.read(y.Alias, depth+1)
	case yaml.ScalarNode:
		n.text, n.value = y.Value, yamlScalar(y)
		return n
	}
	for _, child := range y.Content {
		n.items = append(n.items, r.read(child, depth+1))
	}
	return n.finish(y.Kind == yaml.MappingNode)
}

// yamlScalar gives text for whatever JSON has no type for, so a timestamp stays as written.
func yamlScalar(y *yaml.Node) any {
	var b bool
	var f float64
	switch tag := y.ShortTag(); {
	case tag == "!!null":
		return nil
	case tag == "!!bool" && y.Decode(&b) == nil:
		return b
	case (tag == "!!int" || tag == "!!float") && y.Decode(&f) == nil:
		return f
	}
	return y.Value
}

// A jsonReader reads a document that is known to be valid.
type jsonReader struct {
	decoder *json.Decoder
	data    []byte
	offset  int64 // up to which lines have been counted
	line    int
}

func (r *jsonReader) next() json.Token {
	token, _ := r.decoder.Token()
	r.line += bytes.Count(r.data[r.offset:r.decoder.InputOffset()], []byte("\n"))
	r.offset = r.decoder.InputOffset()
	return token
}

func (r *jsonReader) read(depth int) *node {
	token := r.next()
	n := newNode(r.line, depth)
	switch token := token.(type) {
	case json.Delim:
		for r.decoder.More() {
			n.items = append(n.items, r.read(depth+1))
		}
		r.next()
		return n.finish(token == '{')
	case json.Number:
		n.text = token.String()
		n.value, _ = token.Float64() // out of range is infinite, which no default may be
	case bool:
		n.text, n.value = strconv.FormatBool(token), token
	case string:
		n.text, n.value = token, token
	}
	return n
}

func newNode(line, depth int) *node {
	n := &node{kind: scalar, line: line}
	if depth > MaxDepth {
		n.fail("flatten it, and let no alias contain itself", "the file is nested more than %d deep", MaxDepth)
	}
	return n
}

// finish makes n a sequence of its items, or a mapping if they are keys and values in turn.
func (n *node) finish(isMapping bool) *node {
	if n.kind = sequence; !isMapping {
		return n
	}
	children, seen := n.items, map[string]bool{}
	n.kind, n.items = mapping, nil
	for i := 0; i+1 < len(children); i += 2 {
		key := children[i].expect(scalar)
		if seen[key.text] {
			key.fail("keep one of them, or start a new step with a dash", "%q appears twice", key.text)
		}
		seen[key.text] = true
		n.keys, n.items = append(n.keys, key), append(n.items, children[i+1])
	}
	return n
}
