package expr

import (
	"encoding/json"
	"errors"
	"slices"
)

// Level numbers the set of operations that this package runs. A later level only adds to it.
const Level = 1

// Node is a checked expression: a constant, or an operation on other nodes.
//
// In JSON a constant is itself, and an operation is an array of its name and its arguments, so
// depth_cm / 100.0 is ["div",["input",0],100].
type Node struct {
	Op    string // empty for a constant
	Args  []*Node
	Value any // a constant's bool, float64, string or *Pattern
}

// Level returns the lowest level that can run the tree. Every operation so far is of level 1, so
// one that this package does not know must be of a later level.
func (n *Node) Level() int {
	level := 1
	n.walk(func(n *Node) {
		if n.Op != "" && !isOperation(n.Op) {
			level = Level + 1
		}
	})
	return level
}

// Inputs returns the indexes of the inputs that the tree reads, in order and without repeats.
func (n *Node) Inputs() []int {
	var inputs []int
	n.walk(func(n *Node) {
		if index, ok := n.reference(); ok && n.Op == "input" {
			inputs = append(inputs, index)
		}
	})
	slices.Sort(inputs)
	return slices.Compact(inputs)
}

// TestsNull reports whether the tree asks anywhere if a value is null. Only such an expression has
// something to say when all its inputs are.
func (n *Node) TestsNull() (tests bool) {
	n.walk(func(n *Node) { tests = tests || n.Op == "isNull" || n.Op == "orElse" })
	return tests
}

func (n *Node) walk(visit func(*Node)) {
	if n == nil {
		return
	}
	visit(n)
	for _, arg := range n.Args {
		arg.walk(visit)
	}
}

// reference returns the index that an "input" or "local" node holds as its only argument.
func (n *Node) reference() (int, bool) {
	if len(n.Args) != 1 || n.Args[0] == nil || n.Args[0].Op != "" {
		return 0, false
	}
	index, ok := n.Args[0].Value.(float64)
	if !ok || index < 0 || index >= maxNodes || !isInt(index) {
		return 0, false
	}
	return int(index), true
}

// MarshalJSON implements json.Marshaler.
func (n *Node) MarshalJSON() ([]byte, error) {
	return json.Marshal(n.plain())
}

func (n *Node) plain() any {
	if n == nil {
		return nil
	}
	if n.Op == "" {
		return n.Value
	}
	items := []any{n.Op}
	for _, arg := range n.Args {
		items = append(items, arg.plain())
	}
	return items
}

// UnmarshalJSON implements json.Unmarshaler. It checks the tree's form; Compile checks its sense.
func (n *Node) UnmarshalJSON(data []byte) error {
	var plain any
	if err := json.Unmarshal(data, &plain); err != nil {
		return err
	}
	return n.fill(plain)
}

var errNotANode = errors.New("expression: a node is a constant, or an array that starts with a name")

func (n *Node) fill(plain any) error {
	switch plain := plain.(type) {
	case bool, float64, string:
		*n = Node{Value: plain}
		return nil
	case map[string]any:
		pattern := new(Pattern)
		*n = Node{Value: pattern}
		data, err := json.Marshal(plain)
		if err != nil {
			return err
		}
		return pattern.UnmarshalJSON(data)
	case []any:
		return n.fillCall(plain)
	}
	return errNotANode
}

func (n *Node) fillCall(items []any) error {
	if len(items) == 0 {
		return errNotANode
	}
	op, _ := items[0].(string)
	if op == "" {
		return errNotANode
	}
	*n = Node{Op: op}
	for _, item := range items[1:] {
		arg := new(Node)
		if err := arg.fill(item); err != nil {
			return err
		}
		n.Args = append(n.Args, arg)
	}
	return nil
}
