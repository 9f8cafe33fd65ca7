package migration

import (
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	// stepsPerFigure is far more than a change of units takes, and keeps the measuring of any file quick.
	stepsPerFigure = 1000
	largestFigure  = 1 << 52
	maxFigures     = 32
)

// figures are those at which a lens is tried, with either sign.
var figures = []float64{0, 1, 2, 3, 7, 10, 29, 101, 1009, 1e5 + 3, 1e7 + 19, 1e9 + 7, 1e12 + 39}

// A conversion is one direction of a lens between two numbers. It gives NaN where it fails.
type conversion func(float64) float64

// measure finds out what a lens does to a sum, if it converts one number to another. It tries the lens on a range of figures.
func (c *compiler) measure(l *schema.Lens) *schema.Units {
	if l.Kind != schema.Convert || len(l.Consumes) != 1 || len(l.Introduces) != 1 {
		return nil
	}
	older, newer := c.def(l.Consumes[0]).Type, c.def(l.Introduces[0]).Type
	if !schema.MergeSum.Suits(&older) || !schema.MergeSum.Suits(&newer) {
		return nil
	}
	up, down := conversionOf(l.Up[0]), conversionOf(l.Down[0])
	units := &schema.Units{}
	if isArithmetic(l.Up[0]) && isArithmetic(l.Down[0]) {
		units.Scale = max(up.scale(down), down.scale(up))
	}
	if older.Kind == schema.Int && newer.Kind == schema.Int {
		at := figuresFor(l.Up[0], l.Down[0])
		units.RoundsUp, units.RoundsDown = up.rounds(down, at), down.rounds(up, at)
	}
	return units
}

func conversionOf(n *expr.Node) conversion {
	program, err := expr.Compile(n)
	known := map[float64]float64{}
	run := func(x float64) float64 {
		if err == nil && !math.IsNaN(x) {
			if result, _, failure := program.Within([]any{x}, stepsPerFigure); failure == nil {
				if y, ok := result.(float64); ok {
					return y
				}
			}
		}
		return math.NaN()
	}
	return func(x float64) float64 {
		y, ok := known[x]
		if !ok {
			y = run(x)
			known[x] = y
		}
		return y
	}
}

// figuresFor returns, in order, the figures at which to try some expressions. A piecewise one changes course near its constants.
func figuresFor(expressions ...*expr.Node) []float64 {
	centres := slices.Clone(figures)
	var collect func(n *expr.Node)
	collect = func(n *expr.Node) {
		if x, ok := n.Value.(float64); ok && math.Abs(x) < largestFigure && len(centres) < maxFigures {
			if x = math.Trunc(math.Abs(x)); !slices.Contains(centres, x) {
				centres = append(centres, x)
			}
		}
		for _, arg := range n.Args {
			collect(arg)
		}
	}
	for _, n := range expressions {
		collect(n)
	}
	var all []float64
	for _, x := range centres {
		all = append(all, x-1, x, x+1, 1-x, -x, -1-x)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// isArithmetic reports whether an expression treats all figures alike. No number of trials could show that of a piecewise one.
func isArithmetic(n *expr.Node) bool {
	switch n.Op {
	case "", "input", "null", "isNull", "not", "if", "orElse", "present", "whole", "int", "double", "add", "sub", "mul", "div", "quot", "neg", "floor", "ceil", "trunc", "round":
		return !slices.ContainsFunc(n.Args, func(arg *expr.Node) bool { return !isArithmetic(arg) })
	}
	return false
}

// rounds reports whether f drops a remainder. It must if back leaves out some whole numbers, unless that is because back rounds.
func (f conversion) rounds(back conversion, at []float64) bool {
	return f.joins(back, at) || back.skips(at) && !back.joins(f, at)
}

// skips reports whether f takes two figures further apart.
func (f conversion) skips(at []float64) bool {
	for i := 1; i < len(at); i++ {
		if math.Abs(f(at[i])-f(at[i-1])) > at[i]-at[i-1] {
			return true
		}
	}
	return false
}

// joins reports whether f gives one result for two figures. A clamp does not count, so f must give others both below and above.
func (f conversion) joins(back conversion, at []float64) bool {
	results := make([]float64, len(at))
	for i, x := range at {
		results[i] = f(x)
	}
	for i, y := range results {
		differs := func(other float64) bool { return math.Abs(other-y) > 0 }
		if twin := back(y); math.Abs(twin-at[i]) > 0 && f(twin) == y && slices.ContainsFunc(results[:i], differs) && slices.ContainsFunc(results[i:], differs) {
			return true
		}
	}
	return false
}

// scale returns how many of the smaller unit make the larger, if f only multiplies and back undoes that. Otherwise it returns 0.
func (f conversion) scale(back conversion) float64 {
	factor := f(1)
	near := func(got, want float64) bool { return math.Abs(got-want) <= 1e-12*math.Abs(want) }
	for _, figure := range figures {
		for _, x := range []float64{figure, -figure} {
			if math.Abs(x*factor) > largestFigure {
				continue
			} else if !near(f(x), x*factor) || !near(back(f(x)), x) {
				return 0
			}
		}
	}
	return max(math.Abs(factor), 1/math.Abs(factor))
}
