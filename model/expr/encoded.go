package expr

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An array of objects takes fifty times its length once it is decoded. An expression that only looks at some fields of each item can
// be given the array as a [value.Raw], and then decodes just those. It takes the same steps, and has the same value.

// FieldsOfItems returns the fields that the tree reads of the items in an input. It fails unless the input may be given encoded: the tree
// must only test it for null or loop over it, and only look up constant keys in its items.
func (n *Node) FieldsOfItems(input int) (fields []string, ok bool) {
	reader := itemReader{input: input}
	ok = reader.onlyLooksUp(n)
	slices.Sort(reader.fields)
	return slices.Compact(reader.fields), ok
}

type itemReader struct {
	input int
	// isItem says, for each local in scope, whether it is an item of the input.
	isItem []bool
	fields []string
}

func (ir *itemReader) isArray(n *Node) bool {
	index, _ := n.reference()
	return n.Op == "input" && index == ir.input
}

func (ir *itemReader) isLocalItem(n *Node) bool {
	index, _ := n.reference()
	return n.Op == "local" && ir.isItem[index]
}

// onlyLooksUp walks a tree that has been compiled.
func (ir *itemReader) onlyLooksUp(n *Node) bool {
	if ir.isArray(n) || ir.isLocalItem(n) {
		return false
	}
	switch n.Op {
	case "isNull":
		return ir.isArray(n.Args[0]) || ir.onlyLooksUp(n.Args[0])
	case "index", "tryIndex", "has":
		if key, isConstant := n.Args[1].Value.(string); isConstant && ir.isLocalItem(n.Args[0]) {
			ir.fields = append(ir.fields, key)
			return true
		}
	}
	rest := n.Args
	if forms[n.Op].binds {
		isLoop := n.Op != "bind" && ir.isArray(rest[0])
		if !isLoop && !ir.onlyLooksUp(rest[0]) {
			return false
		}
		ir.isItem, rest = append(ir.isItem, isLoop), rest[1:]
		defer func() { ir.isItem = ir.isItem[:len(ir.isItem)-1] }()
	}
	return !slices.ContainsFunc(rest, func(arg *Node) bool { return !ir.onlyLooksUp(arg) })
}

// eachEncoded is [site.each] for an array that is encoded.
func (s site) eachEncoded(r *run, array value.Raw, body func() bool) {
	item := new(value.Raw)
	for _, *item = range array.Items {
		r.spend(s.bodyNodes)
		r.locals = append(r.locals[:s.scope], item)
		if !body() {
			return
		}
	}
}

// lookupEncoded is [lookup] for an item of such an array.
func lookupEncoded(object value.Raw, key string) (any, bool) {
	require(object.Tag() == value.TagObject, errType)
	var found value.Raw
	for name, member := range object.Items {
		if name == key {
			found = member
		}
	}
	if found == "" {
		return nil, false
	}
	return found.Decode(), true
}
