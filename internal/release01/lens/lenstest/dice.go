package lenstest

import (
	"math"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Dice is a source of choices: it returns a number from 0 to n-1. Lower numbers make simpler
// choices, so that a property test can shrink a failure.
type Dice func(n int) int

func (d Dice) oneIn(n int) bool { return d(n) == n-1 }

func choose[T any](d Dice, options ...T) T { return options[d(len(options))] }

// fragments make hostile text: separators, things that nearly parse, and awkward Unicode.
var fragments = []string{
	"a", "b", "open", "OPEN", "Done", "12", "-3.5", "1e3", "0x10", "NaN", "Infinity", "1e999", "-0",
	"", " ", "  ", "\t", "\n", ",", ", ", "-", "--", "aa", "/", "$&", "\\", "\x00",
	"😀", "👩‍👩‍👧", "é", "e\u0301", "İ", "ß", "\u212a", "\u00a0", "\u2028", "\ufeff", "\ufffd", "\ue000", "\U0010ffff",
	"__proto__", "constructor", "2024-02-29T23:59:59Z",
}

var numbers = []float64{
	0, 1, -1, 2.5, 0.1, 1.0 / 3, 100, 1e-7, 1e21, 123456789.125, -273.15, value.MaxSafeInt,
	value.MaxSafeInt + 1, -value.MaxSafeInt, math.MaxFloat64, -math.MaxFloat64, math.SmallestNonzeroFloat64, 1e-308,
}

var timestamps = []string{
	"2024-02-29T23:59:59Z", "1969-12-31T23:59:59.999Z", "2027-01-01T00:30:00+05:45",
	"0001-01-01T00:00:00Z", "9999-12-31T23:59:59.999999999Z",
}

func (d Dice) text() string {
	var text strings.Builder
	for range choose(d, 1, 1, 2, 3, 5, 8) {
		text.WriteString(choose(d, fragments...))
	}
	return text.String()
}

// Value returns a value of type t, often a hostile one.
func (d Dice) Value(t schema.Type) any {
	switch t.Kind {
	case schema.String:
		return d.text()
	case schema.Int:
		return choose[float64](d, 0, 1, -7, 1000, value.MaxSafeInt, -value.MaxSafeInt)
	case schema.Number:
		if d.oneIn(3) {
			return float64(d(2_000_000)-1_000_000) / 997
		}
		return choose(d, numbers...)
	case schema.Bool:
		return d.oneIn(2)
	case schema.Timestamp:
		return choose(d, timestamps...)
	case schema.Date:
		return choose(d, "2024-02-29", "0001-01-01", "9999-12-31")
	case schema.Decimal:
		return choose(d, "0", "-0", "12.50", "-0.001", "123456789012345678901234567890.1")
	case schema.Bytes:
		return choose(d, "", "Zg==", "Zm8=", "+/+/")
	case schema.Map:
		entries := map[string]any{}
		for range d(3) {
			entries[choose(d, fragments...)] = d.Value(*t.Of)
		}
		return entries
	case schema.Enum:
		return choose(d, t.Values...)
	case schema.Array:
		items := make([]any, d(4))
		for i := range items {
			items[i] = d.Value(*t.Of)
		}
		return items
	case schema.Object:
		object := map[string]any{}
		for _, name := range sortedKeys(t.Fields) {
			if !d.oneIn(4) {
				object[name] = d.Value(t.Fields[name])
			}
		}
		return object
	}
	return d.json()
}

func (d Dice) json() any {
	switch d(12) {
	case 8:
		return []any{d.json(), nil}
	case 9:
		return []any{nil, d.json()}
	case 10:
		return map[string]any{choose(d, fragments...): d.json(), "n": nil}
	case 11:
		var deepest any = 1.0 // wrapping this once more makes it too deep to be a value
		for range value.MaxDepth {
			deepest = []any{deepest}
		}
		return deepest
	}
	return d.Value(schema.Type{Kind: choose(d, schema.String, schema.Number, schema.Bool)})
}
