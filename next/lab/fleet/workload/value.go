package workload

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

const (
	maxArrayItems = 3
	// hintTrials is how many values of a hint must suit their field before it is trusted.
	hintTrials = 200
)

// A maker appends a fresh encoded value.
type maker func(b []byte, rng *rand.Rand) []byte

// makerOf returns a maker of values of a type. text, if it is not nil, spells each scalar in it.
func makerOf(t schema.Type, text template) maker {
	switch t.Kind {
	case schema.Array:
		return arrays(makerOf(*t.Of, text))
	case schema.Map:
		return objects(map[string]schema.Type{"a": *t.Of, "b": *t.Of})
	case schema.Object:
		return objects(t.Fields)
	}
	if text == nil {
		text = usualText(t)
	}
	return func(b []byte, rng *rand.Rand) []byte {
		start := len(b)
		b = text(b, rng)
		switch spelled := wire.Freeze(b[start:]); t.Kind {
		case schema.Bool:
			b, _ = value.Append(b[:start], spelled == "true")
		case schema.Int, schema.Number:
			if n, err := strconv.ParseFloat(spelled, 64); err == nil {
				b, _ = value.Append(b[:start], n)
			}
		default:
			b = frameText(b, start)
		}
		return b
	}
}

// frameText turns the text at the end of b, from start, into a value.
func frameText(b []byte, start int) []byte {
	var header [10]byte
	return slices.Insert(b, start, wire.AppendUint(append(header[:0], byte(value.TagString)), len(b)-start)...)
}

func usualText(t schema.Type) template {
	switch t.Kind {
	case schema.Int:
		return number(0, 1000, 0)
	case schema.Number:
		return number(0, 1000, 2)
	case schema.Bool:
		return oneOf("true", "false")
	case schema.Timestamp:
		return timestamp
	case schema.Date:
		return oneOf("2026-03-15", "2026-11-02", "2027-01-31")
	case schema.File:
		return oneOf("") // only the photos of a scenario name files, since those have bytes
	case schema.Decimal:
		return number(0, 1000, 2)
	case schema.Bytes:
		return oneOf("AAECAw==", "Zm9vYmFy")
	case schema.Enum:
		return oneOf(t.Values...)
	}
	return words(1, 4)
}

func arrays(item maker) maker {
	return func(b []byte, rng *rand.Rand) []byte {
		count := 1 + rng.IntN(maxArrayItems)
		b = wire.AppendUint(append(b, byte(value.TagArray)), count)
		for range count {
			b = item(b, rng)
		}
		return b
	}
}

func objects(fields map[string]schema.Type) maker {
	names := slices.Sorted(maps.Keys(fields))
	makers := make([]maker, len(names))
	for i, name := range names {
		makers[i] = makerOf(fields[name], nil)
	}
	return func(b []byte, rng *rand.Rand) []byte {
		b = wire.AppendUint(append(b, byte(value.TagObject)), len(names))
		for i, name := range names {
			b = makers[i](wire.AppendString(b, name), rng)
		}
		return b
	}
}

// suits returns an error unless a hint gives values of a type.
func suits(hint template, t schema.Type) error {
	rng, values := rand.New(rand.NewPCG(1, 1)), makerOf(t, hint)
	for range hintTrials {
		if raw := value.Raw(values(nil, rng)); raw.Check() != nil || !t.Holds(raw) {
			return fmt.Errorf("it gives text such as %q, which is not always of type %s", hint(nil, rng), t)
		}
	}
	return nil
}

// textFor returns text for a slot that a lens will be able to read: something to split, or one of
// an enum's spellings. It returns nil if any text will do.
func textFor(slot schema.Slot, l *schema.Lens) template {
	whole, parts := l.Consumes, l.Introduces
	if l.Kind == schema.Merge {
		whole, parts = parts, whole
	}
	switch {
	case !slices.Contains(whole, slot):
		return nil
	case l.Enum != nil && l.Enum.Loose:
		var spellings []string
		for _, c := range l.Enum.Cases {
			spellings = append(spellings, c.Spellings...)
		}
		return oneOf(spellings...)
	case l.Text != nil:
		glue := l.Text.Literals
		if l.Text.Pattern == nil {
			glue = slices.Concat([]string{""}, slices.Repeat([]string{l.Text.Separator}, len(parts)-1), []string{""})
		}
		pieces := []template{oneOf(glue[0])}
		for _, literal := range glue[1:] {
			pieces = append(pieces, name, oneOf(literal))
		}
		return sequence(pieces...)
	}
	return nil
}
