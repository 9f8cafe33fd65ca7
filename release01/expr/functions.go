package expr

import (
	"encoding/hex"
	"math"
	"strings"
	"time"
)

// function is an operation on evaluated arguments. A call pays the weight of the arguments and of
// the result, so a body spends steps of its own only where its work can exceed those.
type function struct {
	arity
	body body
}

// body computes a function. It must not keep args, which the next call overwrites.
type body func(r *run, args []any) any

func (f function) call(args []evaluator) evaluator {
	return func(r *run) any {
		base := len(r.stack)
		for _, arg := range args {
			v := arg(r)
			r.weigh(v, 0)
			r.stack = append(r.stack, v)
		}
		result := f.body(r, r.stack[base:])
		r.stack = r.stack[:base]
		if x, ok := result.(float64); ok {
			require(isFinite(x), errRange)
		} else {
			r.weigh(result, 0)
		}
		return result
	}
}

func unary[A, R any](f func(A) R) function {
	return function{arity{1, 1}, func(_ *run, args []any) any { return f(argument[A](args[0])) }}
}

func binary[A, B, R any](f func(A, B) R) function {
	return function{arity{2, 2}, func(_ *run, args []any) any {
		return f(argument[A](args[0]), argument[B](args[1]))
	}}
}

// argument is as, except that a parameter of type any also takes null.
func argument[T any](v any) T {
	t, ok := v.(T)
	require(ok || any(t) == nil, errType)
	return t
}

// functions is section "Functions" of expressions.md, in the same order.
var functions = map[string]function{
	"not":     unary(func(b bool) bool { return !b }),
	"eq":      binary(equal),
	"lt":      binary(func(a, b any) bool { return compare(a, b) < 0 }),
	"le":      binary(func(a, b any) bool { return compare(a, b) <= 0 }),
	"gt":      binary(func(a, b any) bool { return compare(a, b) > 0 }),
	"ge":      binary(func(a, b any) bool { return compare(a, b) >= 0 }),
	"present": unary(func(v any) any { require(v != nil, errMissing); return v }),
	"type":    unary(typeName),

	"add":      binary(add),
	"sub":      binary(subtract),
	"mul":      binary(func(a, b float64) float64 { return a * b }),
	"div":      binary(func(a, b float64) float64 { return a / b }),
	"neg":      unary(func(x float64) float64 { return -x }),
	"whole":    unary(func(v any) any { asInt(v); return v }),
	"quot":     integers(func(a, b int64) int64 { require(b != 0, errRange); return a / b }),
	"rem":      integers(func(a, b int64) int64 { require(b != 0, errRange); return a % b }),
	"bitAnd":   integers(func(a, b int64) int64 { return a & b }),
	"bitOr":    integers(func(a, b int64) int64 { return a | b }),
	"bitXor":   integers(func(a, b int64) int64 { return a ^ b }),
	"abs":      unary(math.Abs),
	"sign":     unary(func(x float64) float64 { return float64(compare(x, 0.0)) }),
	"floor":    unary(math.Floor),
	"ceil":     unary(math.Ceil),
	"trunc":    unary(math.Trunc),
	"round":    unary(math.Round),
	"sqrt":     unary(math.Sqrt),
	"least":    unary(extreme(math.Min)),
	"greatest": unary(extreme(math.Max)),
	"sum":      unary(sum),
	"sums":     unary(sums),

	"string":  unary(toString),
	"int":     unary(toInt),
	"double":  unary(toDouble),
	"bool":    unary(toBool),
	"toFixed": binary(func(x float64, places any) string { return fixed(x, asIndex(places, maxPlaces)) }),
	"format":  {arity{2, 2}, format},

	"toDecimal":   binary(toDecimal),
	"fromDecimal": binary(fromDecimal),
	"parseJson":   unary(parseJSON),
	"toJson":      unary(toJSON),

	"pack":     binary(pack),
	"unpack":   binary(unpack),
	"toUtf8":   unary(func(text string) string { return encodeBytes([]byte(text)) }),
	"fromUtf8": unary(fromUTF8),
	"toHex":    unary(func(text string) string { return hex.EncodeToString(decodeBytes(text)) }),
	"fromHex":  unary(fromHex),

	"size":        unary(size),
	"startsWith":  binary(strings.HasPrefix),
	"endsWith":    binary(strings.HasSuffix),
	"contains":    searching(2, contains),
	"indexOf":     searching(3, indexOf),
	"lastIndexOf": searching(3, lastIndexOf),
	"split":       searching(3, split),
	"replace":     {arity{3, 4}, replace},
	"charAt":      binary(charAt),
	"substring":   {arity{2, 3}, substring},
	"trim":        unary(trim),
	"lowerAscii":  unary(lowerASCII),
	"upperAscii":  unary(upperASCII),
	"padStart":    {arity{3, 3}, func(_ *run, a []any) any { return padding(a) + as[string](a[0]) }},
	"padEnd":      {arity{3, 3}, func(_ *run, a []any) any { return as[string](a[0]) + padding(a) }},
	"join":        {arity{1, 2}, join},
	"reverse":     unary(reverse),

	"matches":      {arity{2, 2}, matches},
	"extract":      {arity{2, 2}, extract},
	"extractAll":   {arity{2, 2}, extractAll},
	"regexReplace": {arity{3, 4}, regexReplace},

	"list":     {arity{0, maxNodes}, func(_ *run, args []any) any { return append([]any{}, args...) }},
	"object":   {arity{0, maxNodes}, object},
	"in":       {arity{2, 2}, in},
	"slice":    {arity{3, 3}, slice},
	"first":    unary(func(items []any) any { return tryIndex(items, 0.0) }),
	"last":     unary(func(items []any) any { return tryIndex(items, float64(len(items)-1)) }),
	"flatten":  {arity{1, 2}, flatten},
	"distinct": {arity{1, 1}, distinct},
	"sort":     {arity{1, 2}, sortItems},
	"range":    {arity{1, 1}, countTo},

	"with":        binary(with),
	"fromEntries": unary(fromEntries),
	"descendants": unary(func(v any) []any { return appendDescendants(nil, v) }),
	"align":       {arity{2, 3}, align},
	"identify":    {arity{1, 2}, identify},

	"timestamp":       unary(toTimestamp),
	"timestamps":      unary(toTimestamps),
	"duration":        unary(toDuration),
	"epochMillis":     unary(func(t time.Time) float64 { return float64(t.UnixMilli()) }),
	"fromEpochMillis": unary(func(v any) time.Time { return inZone(time.UnixMilli(asInt(v)), 0) }),
	"parseTime":       {arity{2, 3}, parseTime},
	"formatTime":      {arity{2, 3}, formatTime},
	"getFullYear":     part(0, time.Time.Year),
	"getMonth":        part(0, func(t time.Time) int { return int(t.Month()) - 1 }),
	"getDate":         part(0, time.Time.Day),
	"getDayOfMonth":   part(0, func(t time.Time) int { return t.Day() - 1 }),
	"getDayOfWeek":    part(0, func(t time.Time) int { return int(t.Weekday()) }),
	"getDayOfYear":    part(0, func(t time.Time) int { return t.YearDay() - 1 }),
	"getHours":        part(time.Hour, time.Time.Hour),
	"getMinutes":      part(time.Minute, time.Time.Minute),
	"getSeconds":      part(time.Second, time.Time.Second),
	"getMilliseconds": part(time.Millisecond, func(t time.Time) int { return t.Nanosecond() / 1e6 }),
}
