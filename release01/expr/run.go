package expr

import (
	"math"
	"unicode/utf8"
)

const (
	// Budget is the most steps that one evaluation, or one use of a pattern, may take. A step is
	// about one code point or list item read or made, so this also bounds the size of a result.
	Budget = 4_000_000
	// maxValueDepth is how many lists and maps may lie around a value that an operation reads.
	maxValueDepth = 128
	// maxInt is the largest int: the last integer before float64 starts to skip some.
	maxInt = 1<<53 - 1
)

// Failure is why an expression has no value for some inputs.
type Failure string

func (f Failure) Error() string { return string(f) }

// ErrBudget ends an evaluation that went over Budget. No operation can absorb it.
const ErrBudget Failure = "over the step budget"

const (
	errType    Failure = "a value is null or of the wrong type"
	errRange   Failure = "out of range"
	errSyntax  Failure = "text in the wrong form"
	errMissing Failure = "no such item"
)

// run is the state of one evaluation.
//
// An operation fails by panicking with a Failure, which attempt recovers. That keeps each
// operation as short as its definition, and line for line like its TypeScript twin, which throws.
type run struct {
	inputs []any
	locals []any // by depth of binding; a Failure stands for a bound value that failed
	stack  []any // the arguments of the calls in progress
	left   int   // steps; once negative, it stays so
}

// require fails the evaluation unless ok.
func require(ok bool, failure Failure) {
	if !ok {
		panic(failure)
	}
}

// attempt returns the value of e, or the Failure that it ended in.
func (r *run) attempt(e evaluator) (result any) {
	height := len(r.stack)
	defer func() {
		if recovered := recover(); recovered != nil {
			failure, ok := recovered.(Failure)
			if !ok {
				panic(recovered)
			}
			r.stack, result = r.stack[:height], failure
		}
	}()
	return e(r)
}

// absorb is attempt for operations that may carry on after a failure, though not after ErrBudget.
func (r *run) absorb(e evaluator) any {
	result := r.attempt(e)
	r.spend(0)
	return result
}

func (r *run) spend(steps int) {
	r.left -= steps
	require(r.left >= 0, ErrBudget)
}

// weigh spends a step on each code point, item and entry in v, which lies depth levels down.
// Its only failure is ErrBudget, so the order in which it walks a map cannot show.
func (r *run) weigh(v any, depth int) {
	if depth > maxValueDepth {
		r.spend(Budget + 1)
	}
	switch v := v.(type) {
	case string:
		r.spend(length(v))
	case []any:
		r.spend(len(v))
		for _, item := range v {
			r.weigh(item, depth+1)
		}
	case map[string]any:
		for key, item := range v {
			r.spend(1 + length(key))
			r.weigh(item, depth+1)
		}
	}
}

// as returns v as a T, or fails.
func as[T any](v any) T {
	t, ok := v.(T)
	require(ok, errType)
	return t
}

func isInt(x float64) bool {
	return x == math.Trunc(x) && math.Abs(x) <= maxInt
}

// asInt returns v as an integer, or fails.
func asInt(v any) int64 {
	x := as[float64](v)
	require(isInt(x), errRange)
	return int64(x)
}

// asIndex returns v as an integer from 0 to limit inclusive, or fails.
func asIndex(v any, limit int) int {
	i := asInt(v)
	require(i >= 0 && i <= int64(limit), errRange)
	return int(i)
}

// limitAt reads the optional limit at args[i]. None, or a negative one, is more than any
// evaluation can reach.
func limitAt(args []any, i int) int {
	if i >= len(args) || asInt(args[i]) < 0 {
		return Budget + 1
	}
	return int(min(asInt(args[i]), Budget+1))
}

// length counts code points, the unit of every size, index and cost of text.
func length(s string) int {
	return utf8.RuneCountInString(s)
}
