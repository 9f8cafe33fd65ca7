package cel

import (
	"fmt"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"

	"github.com/shapeshift-sync/shapeshift/model/expr"
)

// subset maps each CEL function in the subset to its operation. A receiver becomes the first
// argument.
var subset = func() map[string]string {
	ops := map[string]string{
		operators.Conditional: "if", operators.LogicalAnd: "and", operators.LogicalOr: "or",
		operators.LogicalNot: "not", operators.Equals: "eq", operators.NotEquals: "eq",
		operators.Less: "lt", operators.LessEquals: "le",
		operators.Greater: "gt", operators.GreaterEquals: "ge",
		operators.Add: "add", operators.Subtract: "sub", operators.Multiply: "mul",
		operators.Divide: "div", operators.Modulo: "rem", operators.Negate: "neg",
		operators.In: "in", operators.Index: "index",
		operators.OptIndex: "tryIndex", operators.OptSelect: "tryIndex",

		nullFunction: "null", "optional.none": "null", "optional.of": identity, "dyn": identity,
		"hasValue": "isNull", "value": "present", "or": "orElse", "orValue": "orElse",

		"math.@min": "least", "math.@max": "greatest", "lists.range": "range",
		"@sortByAssociatedKeys": "sort", "regex.replace": "regexReplace",
	}
	for _, name := range strings.Fields(`
		type string int double bool timestamp duration size toFixed format
		startsWith endsWith contains indexOf lastIndexOf split replace charAt substring trim
		lowerAscii upperAscii padStart padEnd join reverse matches regex.extract regex.extractAll
		math.abs math.sign math.floor math.ceil math.trunc math.round math.sqrt
		math.bitAnd math.bitOr math.bitXor sum slice first last flatten distinct sort
		sums toDecimal fromDecimal parseJson toJson pack unpack toUtf8 fromUtf8 toHex fromHex
		with fromEntries descendants align identify
		epochMillis fromEpochMillis parseTime formatTime
		getFullYear getMonth getDate getDayOfMonth getDayOfWeek getDayOfYear
		getHours getMinutes getSeconds getMilliseconds`) {
		ops[name] = name[strings.IndexByte(name, '.')+1:]
	}
	return ops
}()

// identity marks a function that only changes its argument's type.
const identity = ""

// operands returns the receiver of a call, if it has one, and then its arguments.
func operands(call ast.CallExpr) []ast.Expr {
	if call.IsMemberFunction() {
		return append([]ast.Expr{call.Target()}, call.Args()...)
	}
	return call.Args()
}

func (l *lowering) call(e ast.Expr) *expr.Node {
	name, args := e.AsCall().FunctionName(), operands(e.AsCall())
	op, ok := subset[name]
	if !ok {
		return l.refuse(e, name+" is outside the subset", nearestFunctions(name))
	}
	node := expr.Call(op, l.lowerAll(args)...)
	switch op {
	case identity:
		return node.Args[0]
	case "eq", "isNull":
		if name != operators.Equals {
			return expr.Call("not", nullTest(node))
		}
		return nullTest(node)
	case "add", "sub", "mul", "div", "sum", "bitAnd", "bitXor":
		return l.arithmetic(e, node)
	case "least", "greatest":
		// These take numbers or a list of them, and a dyn argument may be either.
		return expr.Call(op, expr.Call("flatten", expr.Call("list", node.Args...)))
	case "index":
		if isOptional(l.typeOf(args[0])) {
			node.Op = "tryIndex"
		}
	case "matches", "extract", "extractAll", "regexReplace":
		node.Args[1] = l.pattern(args[1], node.Args[1], op)
	}
	l.tryConstants(node, args)
	return node
}

// nullTest makes a comparison with null cost nothing, however large the other side.
func nullTest(node *expr.Node) *expr.Node {
	i := slices.IndexFunc(node.Args, func(arg *expr.Node) bool { return arg.Op == "null" })
	if node.Op != "eq" || i < 0 {
		return node
	}
	return expr.Call("isNull", node.Args[1-i])
}

// arithmetic puts into the tree the one difference between ints and doubles: an int divides
// without a fraction, and fails rather than grow inexact.
func (l *lowering) arithmetic(e ast.Expr, node *expr.Node) *expr.Node {
	switch {
	case l.typeOf(e).Kind() != types.IntKind:
		return node
	case node.Op == "div":
		return expr.Call("quot", node.Args...)
	}
	return expr.Call("whole", node)
}

// pattern compiles the argument e, which has been lowered already. To lower it again would double the work at each level of nesting.
func (l *lowering) pattern(e ast.Expr, lowered *expr.Node, op string) *expr.Node {
	source, ok := lowered.Value.(string)
	if !ok {
		return l.refuse(e, "a pattern must be a literal", "write it in quotes, or use contains()")
	}
	pattern, err := expr.ParsePattern(source)
	if err != nil {
		return l.refuse(e, err.Error(), "patterns are RE2: no lookaround and no backreferences")
	}
	if strings.HasPrefix(op, "extract") && len(pattern.Names()) > 2 {
		return l.refuse(e, "a pattern to extract has at most one group", "write the others as (?:...)")
	}
	return expr.Constant(pattern)
}

// tryConstants finds at publish the constant arguments that would fail for every record, by
// running them on a sample.
func (l *lowering) tryConstants(node *expr.Node, args []ast.Expr) {
	epoch := expr.Call("timestamp", expr.Constant(0.0))
	try := func(i int, what, fix string, probe func(*expr.Node) *expr.Node) {
		if i >= len(args) || node.Args[i].Op != "" || runs(probe(node.Args[i])) {
			return
		}
		l.refuse(args[i], fmt.Sprintf("%#v is not %s", node.Args[i].Value, what), fix)
	}
	convert := func(arg *expr.Node) *expr.Node { return expr.Call(node.Op, arg) }
	zone := func(i int) {
		try(i, "a zone", `write "UTC" or an offset such as "+01:00"; named zones differ between devices`,
			func(arg *expr.Node) *expr.Node { return expr.Call("getHours", epoch, arg) })
	}
	switch {
	case node.Op == "timestamp":
		try(0, "a timestamp", `write it as "2026-03-01T09:30:00Z", or use parseTime`, convert)
	case node.Op == "duration":
		try(0, "a duration", `write it as "1h30m"; the units are h, m, s, ms, us and ns`, convert)
	case node.Op == "pack" || node.Op == "unpack":
		try(1, "a packing", `write "u8", "i8", or one of u16 i16 u32 i32 f16 f32 f64 followed by le or be`,
			func(arg *expr.Node) *expr.Node { return expr.Call("unpack", expr.Constant(""), arg) })
	case node.Op == "format":
		try(0, "a format of the subset", "use %s, %d, %x, %f, %.2f and %%", func(arg *expr.Node) *expr.Node {
			count := expr.Constant(float64(strings.Count(fmt.Sprint(arg.Value), "%")))
			return expr.Call("format", arg, expr.Call("range", count))
		})
	case node.Op == "parseTime" || node.Op == "formatTime":
		try(1, "a layout", layoutFix, func(arg *expr.Node) *expr.Node {
			// A layout with no directive, such as "DD/MM/YYYY", formats as itself.
			return expr.Call("not", expr.Call("eq", expr.Call("formatTime", epoch, arg), arg))
		})
		zone(2)
	case strings.HasPrefix(node.Op, "get"):
		zone(1)
	}
}

const layoutFix = `write it as "%d/%m/%Y %H:%M"; the directives are ` +
	"%Y %y %m %d %H %I %M %S %L %p %b %B %a %A %z and %%"

// runs reports whether a tree with no inputs gives a value other than false.
func runs(probe *expr.Node) bool {
	program, err := expr.Compile(probe)
	if err != nil {
		return false
	}
	result, err := program.Eval(nil)
	return err == nil && result != false
}
