package check

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// What is a plain mistake? Not that some values fail to come back: that is true of every useful
// lens between a finer type and a coarser one. Rounding loses the fraction of 2.5, but 3 comes back
// from the other side; so does "high", through a lens that sorts scores into bands. A pair of
// functions that are meant for each other agrees somewhere. So a convert is a mistake only if
//
//   - one of its directions reads no input at all, or
//   - down ignores a new field, even one of an array's items, so that an older app's write replaces what a newer
//     app entered there, or
//   - no value but zero comes back near itself, from either side.
//
// The last needs a side with no free text in it. Text has formats that a generator cannot guess,
// so finding no text that comes back shows nothing. The built-in lenses are never mistakes.

// findings are what came of sending generated values from one side of a lens.
type findings struct {
	*side
	judged          []int // the slots that the lens means to bring back
	returned        bool  // some value but zero came back near itself
	crossed         bool  // some value did not fail
	failed, inexact *trip // the first of each
	partial         *trip // the first that failed only because one value was null
}

func (l *subject) judge() model.CheckedLens {
	checked := model.CheckedLens{Kind: l.Kind, Collection: l.collection, From: l.older.names, To: l.newer.names}
	g := newGenerator(l.Lens)
	both := [2]*findings{newFindings(l.older), newFindings(l.newer)}
	for round := range l.rounds() {
		for i, f := range both {
			t := f.send(g.values(f.side, round))
			t.count(&checked.Generated, "", "")
			f.note(t)
			if t.outcome != model.Failed {
				// What one side makes is an ordinary value of the other, whatever its format.
				both[1-i].note(f.other.send(t.after))
				f.tryNulls(t, round, &checked.Generated)
			}
		}
	}
	converts := l.Kind == schema.Convert || l.Kind == schema.Itemwise
	if converts {
		checked.Mistake = mistake(both)
	}
	if l.Kind == schema.Convert { // a lens over items keeps every field that it does not name
		checked.Mistake = cmp.Or(checked.Mistake, l.forgottenInItems(g))
	}
	if l.Kind == schema.Recode && l.older.defs[0].Type.Kind == schema.String {
		both[0].inexact = nil // the file lists several spellings of one value on purpose
	}
	if checked.Mistake == "" && (converts || l.Kind == schema.Recode) {
		checked.Warnings = append(both[0].warnings(), both[1].warnings()...)
	}
	if l.Kind == schema.Alter {
		checked.Warnings = l.zeroWarnings()
	}
	return checked
}

// rounds returns how many sets of values to send. A lens over items that reads none of their fields treats all values alike,
// so two do if the items are wide, and each is slow to make.
func (l *subject) rounds() int {
	const manyFields = 12
	if l.Items != nil && !slices.ContainsFunc(l.Expressions(), readsInput) && len(itemFields(l.newer.defs[0].Type)) > manyFields {
		return 2
	}
	return rounds
}

// zeroWarnings says where one side of an alter can hold null, and the other has only its zero to show.
func (l *subject) zeroWarnings() []string {
	older, newer := l.older.defs[0], l.newer.defs[0]
	zero := l.older.show([]any{older.Type.Zero()})
	switch {
	case newer.Nullable() && older.Required && older.Default == nil && l.Older == nil:
		return []string{"older versions read null as " + zero + "; to choose another value, give `older`"}
	case older.Nullable() && newer.Required && newer.Default == nil:
		return []string{"a record without a value reads " + zero + "; to choose another, give a `default`"}
	}
	return nil
}

func newFindings(s *side) *findings {
	f := &findings{side: s}
	for i, back := range s.returning() {
		if s.reads(i) && readsInput(back) {
			f.judged = append(f.judged, i)
		}
	}
	return f
}

// returning returns the expression of a convert for each field of this side.
func (s *side) returning() []*expr.Node { return s.other.nodes[:min(len(s.other.nodes), len(s.names))] }

func readsInput(n *expr.Node) bool { return len(n.Inputs()) > 0 }

func (f *findings) note(t trip) {
	f.crossed = f.crossed || t.outcome != model.Failed
	if t.outcome == model.Failed && f.failed == nil {
		f.failed = &t
	}
	if t.outcome == model.Inexact && f.inexact == nil {
		f.inexact = &t
	}
	isSet := func(i int) bool { return t.before[i] != nil }
	// Zero survives any scale, right or wrong, so it shows nothing.
	spoils := func(i int) bool { return t.before[i] == any(0.0) || !near(t.before[i], t.back[i]) }
	f.returned = f.returned || slices.ContainsFunc(f.judged, isSet) && !slices.ContainsFunc(f.judged, spoils)
}

// tryNulls sends values that got across again, with one of them null.
func (f *findings) tryNulls(whole trip, round int, tally *model.Tally) {
	i := round % len(f.names)
	if def := f.defs[i]; len(f.names) == 1 || def.Required || def.Default != nil {
		return
	}
	values := slices.Clone(whole.before)
	values[i] = nil
	t := f.send(values)
	t.count(tally, "", "")
	if t.outcome == model.Failed && f.partial == nil {
		f.partial = &t
	}
}

func mistake(both [2]*findings) string {
	for _, f := range both {
		if !slices.ContainsFunc(f.nodes, readsInput) {
			return fmt.Sprintf("%s ignores %s", f.direction, f.side)
		}
	}
	if name := both[1].forgotten(); name != "" {
		return fmt.Sprintf("down ignores %s, so any write of %s by an older app replaces what was entered there; "+
			"for a field that starts from others, use `add` with `from`", name, both[0].side)
	}
	if both[0].returned || both[1].returned {
		return ""
	}
	for _, f := range both {
		switch {
		case len(f.judged) == 0 || slices.ContainsFunc(f.judged, func(i int) bool { return hasFormat(f.defs[i].Type) }):
		case !f.crossed:
			return fmt.Sprintf("%s fails on every value tried, such as %s", f.direction, f.show(f.failed.before))
		case f.inexact != nil:
			return fmt.Sprintf("%s does not undo %s: %s", f.other.direction, f.direction, f.inexact)
		}
	}
	return ""
}

// forgotten names a slot of this side that the other side computes, and to which nothing written
// here ever gets.
func (s *side) forgotten() string {
	for i, back := range s.returning() {
		if !s.reads(i) && back.Op != "null" {
			return s.names[i]
		}
	}
	return ""
}

// reads reports whether any expression that leads away from this side reads its slot i.
func (s *side) reads(i int) bool {
	return slices.ContainsFunc(s.nodes, func(n *expr.Node) bool { return slices.Contains(n.Inputs(), i) })
}

// hasFormat reports whether the ordinary values of a type may be too particular to guess.
func hasFormat(t schema.Type) bool {
	for _, field := range t.Fields {
		if hasFormat(field) {
			return true
		}
	}
	free := []schema.Kind{schema.String, schema.JSON, schema.Bytes, schema.Map}
	return slices.Contains(free, t.Kind) || t.Of != nil && hasFormat(*t.Of)
}

func (f *findings) warnings() (all []string) {
	switch {
	case !f.crossed:
		all = append(all, fmt.Sprintf("%s fails on every generated value: try it on real records", f.direction))
	case f.failed != nil:
		all = append(all, fmt.Sprintf("%s fails on some values, such as %s", f.direction, f.show(f.failed.before)))
	}
	for i := range f.returning() {
		if !f.reads(i) {
			all = append(all, fmt.Sprintf("%s ignores %s, so a write of %s replaces it", f.direction, f.names[i], f.other))
		}
	}
	if f.partial != nil {
		example := f.show(f.partial.before)
		all = append(all, fmt.Sprintf("%s fails when only some fields are set, as in %s", f.direction, example))
	}
	if f.inexact != nil {
		all = append(all, fmt.Sprintf("some values do not come back: %s", f.inexact))
	}
	return all
}

func (t *trip) String() string {
	return fmt.Sprintf("%s becomes %s, and then %s", t.from.show(t.before), t.from.other.show(t.after), t.from.show(t.back))
}

func (s *side) show(values []any) string {
	text, _ := json.Marshal(s.document(values)) // a lens lets only JSON values through
	return fmt.Sprintf("%.200s", text)
}
