package migration

import (
	"math"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	// stepsPerFigure is far more than a change of units takes, and keeps the measuring of any file quick.
	stepsPerFigure = 1000
	largestFigure  = 1 << 52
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
	units := &schema.Units{Scale: max(up.scale(down), down.scale(up))}
	if older.Kind == schema.Int && newer.Kind == schema.Int {
		units.RoundsUp, units.RoundsDown = down.skips(), up.skips()
	}
	return units
}

func conversionOf(n *expr.Node) conversion {
	program, err := expr.Compile(n)
	return func(x float64) float64 {
		if err == nil {
			if result, _, failure := program.Within([]any{x}, stepsPerFigure); failure == nil {
				if y, ok := result.(float64); ok {
					return y
				}
			}
		}
		return math.NaN()
	}
}

// skips reports whether f leaves out some whole numbers, which the other direction then has to round.
func (f conversion) skips() bool {
	for _, x := range figures {
		if math.Abs(f(x+1)-f(x)) > 1 || math.Abs(f(-x-1)-f(-x)) > 1 {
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
