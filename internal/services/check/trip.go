package check

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A subject is a lens on trial.
type subject struct {
	*schema.Lens
	table        schema.Slot
	collection   string
	older, newer *side
}

// A side is the slots at one end of a lens, and the function that leads away from them.
type side struct {
	slots []schema.Slot
	defs  []*schema.SlotDef
	names []string // of all but the memory slots, which come last

	direction string // "up" or "down"
	cross     lens.Crossing
	nodes     []*expr.Node     // of a convert: one for each slot of the other side
	enum      *schema.EnumLens // of an enum, on its older side
	other     *side
}

func (t *Trial) lensesOf(v *schema.Version) (all []*subject) {
	catalog := t.proposed.Catalog()
	for i := range v.Lenses {
		l := &v.Lenses[i]
		up, down := t.proposed.Crossings(l)
		older := &side{slots: l.Consumes, direction: "up", cross: up, nodes: l.Up, enum: l.Enum}
		newer := &side{slots: l.Introduces, direction: "down", cross: down, nodes: l.Down, other: older}
		if older.other = newer; l.Kind == schema.Itemwise { // each side is made from the whole of the other
			older.nodes, newer.nodes = []*expr.Node{expr.Input(0)}, []*expr.Node{expr.Input(0)}
		}
		older.name(catalog, catalog.Version(v.Parent))
		newer.name(catalog, v)
		s := &subject{Lens: l, table: newer.defs[0].Table, older: older, newer: newer}
		s.collection = t.collectionOf(v, s.table)
		all = append(all, s)
	}
	return all
}

// collectionOf names a stored table as v does, or else as the version that made it did.
func (t *Trial) collectionOf(v *schema.Version, stored schema.Slot) string {
	if table := v.TableBySlot(stored); table != nil {
		return table.Name
	}
	return t.proposed.Catalog().Slot(stored).Name
}

// name gives each slot its path in v, if v shows it. v is nil before the first version.
func (s *side) name(catalog *schema.Catalog, v *schema.Version) {
	for _, slot := range s.slots {
		def := catalog.Slot(slot)
		name := strings.TrimPrefix(def.Name, catalog.Slot(def.Table).Name+".")
		if v != nil && v.TableBySlot(def.Table) != nil {
			for _, f := range v.TableBySlot(def.Table).Fields {
				if f.Slot == slot {
					name = f.Path
				}
			}
		}
		if s.defs = append(s.defs, def); !strings.HasSuffix(name, schema.MemorySuffix) {
			s.names = append(s.names, name)
		}
	}
}

func (s *side) String() string { return strings.Join(s.names, ", ") }

func (s *side) document(values []any) model.Document {
	document := model.Document{}
	for i, name := range s.names {
		document[name] = values[i]
	}
	return document
}

// A trip is some values, what a lens made of them, and what it made of that on the way back.
type trip struct {
	from                *side
	before, after, back []any
	outcome             model.Outcome
}

func (s *side) send(values []any) trip {
	t := trip{from: s, before: values, outcome: model.Exact}
	var failed bool
	t.after, failed = s.cross.Run(values)
	t.back, _ = s.other.cross.Run(t.after)
	switch {
	case s.fallsBack(values[0]):
		t.outcome = model.FellBack
	case failed:
		t.outcome = model.Failed
	case !slices.EqualFunc(t.before[:len(s.names)], t.back[:len(s.names)], same):
		t.outcome = model.Inexact
	}
	return t
}

func (s *side) fallsBack(v any) bool {
	text, ok := v.(string)
	return ok && s.enum != nil && s.enum.Fallback != nil && !s.enum.Lists(text)
}

func (t trip) example() model.Example {
	return model.Example{
		Outcome: t.outcome,
		Before:  t.from.document(t.before), After: t.from.other.document(t.after), Back: t.from.document(t.back),
	}
}

// count adds t to a tally. Real values are those of a record in a space.
func (t trip) count(tally *model.Tally, space, id string) {
	if tally.Count(t.outcome) {
		example := t.example()
		example.Space, example.ID = space, id
		tally.Examples = append(tally.Examples, example)
	}
}

const (
	// floatNoise is the relative error that multiplying and dividing again may leave.
	floatNoise = 1e-12
	// A number has come near if it is within both of these. The second keeps a forgotten offset, as
	// between kelvin and Celsius, from hiding in a large number.
	nearRatio, nearDistance = 0.01, 2
)

// same reports whether a value came back. An empty array is as good as none.
func same(a, b any) bool {
	return alike(a, b, func(a, b any) bool {
		x, isNumber := a.(float64)
		y, both := b.(float64)
		return isNumber && both && math.Abs(x-y) <= floatNoise*math.Abs(x) ||
			a == nil && reflect.DeepEqual(b, []any{})
	})
}

// near reports whether a person would know b for a.
func near(a, b any) bool {
	return alike(a, b, func(a, b any) bool {
		switch x := a.(type) {
		case float64:
			y, ok := b.(float64)
			return ok && math.Abs(x-y) <= min(nearRatio*math.Abs(x), nearDistance)
		case string:
			y, ok := b.(string)
			from, notTime := time.Parse(time.RFC3339, x)
			to, _ := time.Parse(time.RFC3339, y)
			return ok && strings.EqualFold(strings.TrimSpace(x), strings.TrimSpace(y)) ||
				notTime == nil && to.Sub(from).Abs() < time.Second
		}
		return false
	})
}

// alike is deep equality, in which two leaves that differ may still pass.
func alike(a, b any, pass func(a, b any) bool) bool {
	switch a := a.(type) {
	case []any:
		b, ok := b.([]any)
		return (ok || len(a) == 0) && slices.EqualFunc(a, b, func(x, y any) bool { return alike(x, y, pass) })
	case map[string]any:
		b, ok := b.(map[string]any)
		for key := range a {
			ok = ok && alike(a[key], b[key], pass)
		}
		return ok
	}
	return reflect.DeepEqual(a, b) || pass(a, b)
}
