package expr

import (
	"math"
	"strconv"
	"strings"
	"time"
)

const (
	// maxNumeral is the longest text, in characters, read as a number or a duration. It has room
	// for any float64 written out in full, and keeps parsers away from their own limits.
	maxNumeral = 512
	// maxPlaces is the most decimal places in fixed notation.
	maxPlaces = 20
	// plainLimit is where numbers start to be written with an exponent.
	plainLimit = 1e21
)

func integers(f func(a, b int64) int64) function {
	return binary(func(a, b any) float64 { return float64(f(asInt(a), asInt(b))) })
}

func extreme(pick func(a, b float64) float64) func([]any) float64 {
	return func(items []any) float64 {
		best := as[float64](index(items, 0.0))
		for _, item := range items {
			best = pick(best, as[float64](item))
		}
		return best
	}
}

func sum(items []any) float64 {
	total := 0.0
	for _, item := range items {
		total += as[float64](item)
	}
	return total
}

// sums returns the running totals of some numbers.
func sums(items []any) []any {
	total := 0.0
	return MapItems(items, func(item any) any {
		total += as[float64](item)
		require(isFinite(total), errRange)
		return total
	})
}

func toString(v any) string {
	switch v := v.(type) {
	case float64:
		return formatNumber(v)
	case bool:
		return strconv.FormatBool(v)
	case time.Time:
		return v.Format(time.RFC3339Nano)
	case time.Duration:
		return formatDuration(v)
	}
	return as[string](v)
}

// formatNumber writes x as JSON and ECMAScript do: the fewest digits that read back as x, with an
// exponent only for the very large and the very small.
func formatNumber(x float64) string {
	magnitude := math.Abs(x)
	if magnitude == 0 {
		return "0"
	}
	if magnitude >= 1e-6 && magnitude < plainLimit {
		return strconv.FormatFloat(x, 'f', -1, 64)
	}
	return strings.Replace(strconv.FormatFloat(x, 'e', -1, 64), "e-0", "e-", 1)
}

// fixed rounds the exact value of x to so many places, with ties going to the even digit.
func fixed(x float64, places int) string {
	if x == 0 {
		x = 0 // never -0
	}
	return strconv.FormatFloat(x, 'f', places, 64)
}

func toInt(v any) float64 {
	var x float64
	switch v := v.(type) {
	case string:
		x = parseNumber(v, "+-0123456789")
	case time.Time:
		x = float64(v.Unix())
	case time.Duration:
		x = float64(v)
	default:
		x = math.Trunc(as[float64](v))
	}
	require(isInt(x), errRange)
	return x
}

func toDouble(v any) float64 {
	if s, ok := v.(string); ok {
		return parseNumber(s, "+-0123456789.eE")
	}
	return as[float64](v)
}

// parseNumber reads a decimal numeral. The alphabet shuts out what else strconv would take:
// hexadecimal, underscores, "Inf" and "NaN".
func parseNumber(s, alphabet string) float64 {
	require(len(s) <= maxNumeral && strings.Trim(s, alphabet) == "", errSyntax)
	x, err := strconv.ParseFloat(s, 64)
	require(err == nil, errSyntax)
	return x
}

func toBool(v any) bool {
	if s, ok := v.(string); ok {
		b, err := strconv.ParseBool(s)
		require(err == nil, errSyntax)
		return b
	}
	return as[bool](v)
}

// format fills the clauses %s, %d, %x, %f and %.Nf from a list, in order.
func format(r *run, args []any) any {
	template, items := as[string](args[0]), as[[]any](args[1])
	var out strings.Builder
	for used := 0; ; {
		before, rest, found := strings.Cut(template, "%")
		out.WriteString(before)
		if !found {
			return out.String()
		}
		end := strings.IndexAny(rest, "%sdxf") + 1
		require(end > 0, errSyntax)
		if clause := rest[:end]; clause == "%" {
			out.WriteByte('%')
		} else {
			text := formatClause(clause, index(items, float64(used)))
			r.spend(length(text)) // a number weighs nothing, yet can be 300 digits long
			out.WriteString(text)
			used++
		}
		template = rest[end:]
	}
}

func formatClause(clause string, item any) string {
	switch clause {
	case "s":
		return toString(item)
	case "d":
		return strconv.FormatInt(asInt(item), 10)
	case "x":
		return strconv.FormatInt(asInt(item), 16)
	case "f":
		return fixed(as[float64](item), 6)
	}
	require(clause[0] == '.' && clause[len(clause)-1] == 'f', errSyntax)
	places := parseNumber(clause[1:len(clause)-1], "0123456789")
	return fixed(as[float64](item), asIndex(places, maxPlaces))
}
