package lens

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A Value is what one slot holds in a record. Whoever copies one shares its arrays and objects, and must not change them.
type Value struct {
	Value any
	// Untranslated is set if a lens failed on the way to the slot, or an enum used its fallback.
	Untranslated bool
	// crossing is, if the value is untranslated, the run of a hop that left it so.
	crossing *crossing
}

// A crossing is a hop and its inputs. The way back can then return what a lens could not carry across.
type crossing struct {
	hop    *Hop
	inputs []Value
}

// Equal reports whether two values are the same, and are both translated or both not.
func (v Value) Equal(other Value) bool {
	return v.Untranslated == other.Untranslated && Same(v.Value, other.Value)
}

// Same is [reflect.DeepEqual], which it leaves only what is not a value.
func Same(a, b any) bool {
	switch a := a.(type) {
	case nil, bool, float64, string:
		return a == b
	case []any:
		b, ok := b.([]any)
		return ok && (a == nil) == (b == nil) && slices.EqualFunc(a, b, Same)
	case map[string]any:
		b, ok := b.(map[string]any)
		return ok && (a == nil) == (b == nil) && maps.EqualFunc(a, b, Same)
	}
	return reflect.DeepEqual(a, b)
}

// returnsBy reports whether v was left untranslated by the hop that h undoes.
func (v Value) returnsBy(h *Hop) bool { return v.crossing != nil && v.crossing.hop == h.Back }

// Values are what the slots of one table hold in a record, by [Slot.Index].
type Values []Value

// Put does what a cell of one slot does: it sets the slot, and runs its route.
func (values Values) Put(s *Slot, v any) {
	values[s.Index] = Value{Value: s.identified(v)}
	r := runners.Get().(*runner)
	defer runners.Put(r)
	for _, h := range s.route {
		r.run(h, values)
	}
}

// Run carries values across the lens, in place.
func (h *Hop) Run(values Values) {
	r := runners.Get().(*runner)
	r.run(h, values)
	runners.Put(r)
}

// A runner is the memory in which hops run.
type runner struct{ in, out []any }

var runners = sync.Pool{New: func() any { return new(runner) }}

// run carries values across one lens. It holds all the rules for defaults and failures.
func (r *runner) run(h *Hop, values Values) {
	r.in, r.out = resize(r.in, len(h.From)), resize(r.out, len(h.To))
	clear(r.out)
	untranslated := false
	for i, s := range h.From {
		from := values[s.Index]
		if r.in[i] = from.Value; h.Lens.Kind == schema.Convert {
			r.in[i] = s.Bare(from.Value)
		}
		untranslated = untranslated || from.Untranslated
	}
	h.run(r.in, r.out)
	var crossed *crossing
	for i, s := range h.To {
		to := Value{Value: r.out[i]}
		if untranslated {
			if earlier := values.returned(h, i); earlier != nil {
				values[s.Index] = earlier.inputs[i]
				continue
			}
			to.Untranslated = values.taints(h, i)
		}
		if standIn, ok := to.Value.(fellBack); ok {
			to = Value{Value: standIn.value, Untranslated: true}
		} else if to.Value != nil && h.Items == nil && !s.Holds(to.Value) && !s.holdsBare(to.Value) {
			to = Value{Untranslated: true}
		}
		if to.Value == nil {
			to.Value = s.Fallback.Decode()
		}
		if to.Value = s.identified(to.Value); to.Untranslated {
			if crossed == nil {
				crossed = values.crossing(h)
			}
			to.crossing = crossed
		}
		values[s.Index] = to
	}
}

func (values Values) crossing(h *Hop) *crossing {
	c := &crossing{hop: h}
	for _, input := range h.From {
		c.inputs = append(c.inputs, values[input.Index])
	}
	return c
}

// returned returns the crossing from which an output of h takes its value, if all that it reads was left untranslated on
// the way here. So a write to a height does not replace a width that the same convert could not translate.
func (values Values) returned(h *Hop, output int) *crossing {
	reads := h.Reads[output]
	if len(reads) == 0 || slices.ContainsFunc(reads, func(s *Slot) bool { return !values[s.Index].returnsBy(h) }) {
		return nil
	}
	return values[reads[0].Index].crossing
}

// taints reports whether the inputs of h make one of its outputs untranslated.
func (values Values) taints(h *Hop, output int) bool {
	return slices.ContainsFunc(h.From, func(s *Slot) bool {
		input := values[s.Index]
		return input.Untranslated && (!input.returnsBy(h) || slices.Contains(h.Reads[output], s))
	})
}

// Holds reports whether v, which is not null, is of the slot's type. Its items must have hidden ids.
func (s *Slot) Holds(v any) bool {
	t := &s.Def.Type
	switch v := v.(type) { // the commonest cases, without encoding
	case string:
		if t.Kind == schema.String {
			return utf8.ValidString(v)
		} else if t.Kind == schema.Enum {
			return slices.Contains(t.Values, v)
		}
	case float64:
		if t.Kind == schema.Number {
			return !math.IsNaN(v) && !math.IsInf(v, 0)
		}
	}
	raw, err := value.Encode(v)
	return err == nil && s.holdsRaw(raw)
}

// holdsBare reports whether v is a value of s whose items have yet to get their hidden ids.
func (s *Slot) holdsBare(v any) bool {
	raw := Encoded(v)
	return s.hasItems && raw != "" && s.Def.Type.Holds(raw)
}

func (s *Slot) holdsRaw(raw value.Raw) bool {
	if s.hasItems {
		return items.Holds(s.Def.Type, raw)
	}
	return s.Def.Type.Holds(raw)
}

// Bare returns a value of s without the hidden ids of its items.
func (s *Slot) Bare(v any) any {
	if s.hasItems && v != nil {
		return items.Strip(s.Def.Type, v)
	}
	return v
}

// identified returns a value of s in which each item has a hidden id. One that had none gets it from its content.
func (s *Slot) identified(v any) any {
	if s.hasItems && v != nil {
		return items.Derive(s.Def.Type, v)
	}
	return v
}

// SetOf returns a map in which each of some members is true.
func SetOf[T comparable](members []T) map[T]bool {
	set := make(map[T]bool, len(members))
	for _, member := range members {
		set[member] = true
	}
	return set
}
