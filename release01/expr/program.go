package expr

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"
)

const (
	maxNodes     = 10_000 // nodes in one tree
	maxTreeDepth = 200    // operations around one node
)

// evaluator is a compiled node.
type evaluator func(*run) any

// Program is a compiled expression. It is safe for concurrent use.
type Program struct {
	root evaluator
}

// Compile checks a tree, which may come from anywhere, and prepares it to run.
func Compile(tree *Node) (*Program, error) {
	root, err := new(compiler).compile(tree, 0, 0)
	if err != nil {
		return nil, fmt.Errorf("expression: %w", err)
	}
	return &Program{root: func(r *run) any {
		result := root(r)
		r.weigh(result, 0)
		return export(result)
	}}, nil
}

var runs = sync.Pool{New: func() any { return new(run) }}

// Eval returns the expression's value for the given inputs, which are JSON values. It does not
// change them. The error, if any, is a Failure.
func (p *Program) Eval(args []any) (any, error) {
	result, _, err := p.Measure(args)
	return result, err
}

// Measure is Eval that also returns the steps taken: Budget+1 if there were too many.
func (p *Program) Measure(args []any) (result any, steps int, err error) {
	return p.Within(args, Budget)
}

// Within is Measure with a smaller budget. An input may be a Failure, with which reading it then fails.
func (p *Program) Within(args []any, budget int) (result any, steps int, err error) {
	r := runs.Get().(*run)
	budget = min(budget, Budget)
	r.inputs, r.left = args, budget
	result = r.attempt(p.root)
	steps = budget - max(r.left, -1)
	r.inputs = nil
	runs.Put(r)
	if _, failed := result.(Failure); failed {
		return nil, steps, result.(error)
	}
	return result, steps, nil
}

// export makes a JSON value of a result. It reuses scalars, which saves an allocation on the
// common path.
func export(v any) any {
	switch typed := v.(type) {
	case float64:
		if typed == 0 {
			return 0.0 // never -0
		}
	case time.Time, time.Duration:
		return toString(v)
	case *Pattern:
		panic(errType)
	case []any:
		return MapItems(typed, export)
	case map[string]any:
		entries := make(map[string]any, len(typed))
		for key, item := range typed {
			entries[key] = export(item)
		}
		return entries
	}
	return v
}

// compiler counts nodes, to bound the tree and to price the body of each loop.
type compiler struct {
	nodes int
}

// compile compiles a node that has depth operations around it and sees scope locals.
func (c *compiler) compile(n *Node, depth, scope int) (evaluator, error) {
	c.nodes++
	switch {
	case n == nil:
		return nil, errors.New("a node is missing")
	case c.nodes > maxNodes || depth > maxTreeDepth:
		return nil, fmt.Errorf("more than %d nodes, or nested more than %d deep", maxNodes, maxTreeDepth)
	case n.Op == "":
		return constant(n.Value)
	case n.Op == "input" || n.Op == "local":
		return reference(n, scope)
	}
	if form, ok := forms[n.Op]; ok {
		site, err := c.arguments(n, form.arity, depth, scope, form.binds)
		if err != nil {
			return nil, err
		}
		return form.build(site), nil
	}
	if function, ok := functions[n.Op]; ok {
		site, err := c.arguments(n, function.arity, depth, scope, false)
		if err != nil {
			return nil, err
		}
		return function.call(site.args), nil
	}
	return nil, fmt.Errorf("%q is not an operation of level %d", n.Op, Level)
}

// arity is the least and the most arguments that an operation takes.
type arity struct{ least, most int }

// site is one use of an operation, with its arguments compiled.
type site struct {
	args      []evaluator
	scope     int // locals in scope, which is also the index of one bound here
	bodyNodes int // nodes in the arguments after the first
}

// arguments compiles the arguments of n. If it binds, those after the first see one more local.
func (c *compiler) arguments(n *Node, want arity, depth, scope int, binds bool) (site, error) {
	s := site{scope: scope}
	if len(n.Args) < want.least || len(n.Args) > want.most {
		return s, fmt.Errorf("%q does not take %d arguments", n.Op, len(n.Args))
	}
	for i, arg := range n.Args {
		if binds && i == 1 {
			scope++
		}
		before := c.nodes
		compiled, err := c.compile(arg, depth+1, scope)
		if err != nil {
			return s, err
		}
		s.args = append(s.args, compiled)
		if i > 0 {
			s.bodyNodes += c.nodes - before
		}
	}
	return s, nil
}

func constant(value any) (evaluator, error) {
	valid := false
	switch value := value.(type) {
	case bool, string:
		valid = true
	case float64:
		valid = isFinite(value)
	case *Pattern:
		valid = value != nil && value.code.check() == nil
	}
	if !valid {
		return nil, fmt.Errorf("a constant cannot be %v", value)
	}
	return func(*run) any { return value }, nil
}

func reference(n *Node, scope int) (evaluator, error) {
	index, ok := n.reference()
	if !ok || (n.Op == "local" && index >= scope) {
		return nil, fmt.Errorf("%q has a bad index", n.Op)
	}
	if n.Op == "local" {
		return func(r *run) any { return settle(r.locals[index]) }, nil
	}
	return func(r *run) any {
		require(index < len(r.inputs), errMissing)
		return settle(r.inputs[index])
	}, nil
}

func isOperation(op string) bool {
	_, isForm := forms[op]
	_, isFunction := functions[op]
	return isForm || isFunction || op == "input" || op == "local"
}

func isFinite(x float64) bool {
	return math.Abs(x) <= math.MaxFloat64
}
