package check

import (
	"reflect"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A DryRun asks a shard to try a proposal on its records.
type DryRun struct {
	Proposal
	Sweep
}

// Tried is a shard's part of a check: only its tallies of real values, and its previews.
type Tried struct {
	Swept
	Checked model.Checked
	Took    time.Duration `json:",omitempty"`
}

// Real tries a proposal on real records. It changes nothing.
var Real = query.Read[DryRun, Tried]{Name: "dry run", Run: func(r *space.Reader, q DryRun) (tried Tried, _ error) {
	watch := pause.StartStopwatch()
	t, err := NewTrial(q.Proposal)
	if err != nil {
		return tried, err
	}
	var tables []schema.Slot
	lenses := make([][]*subject, len(t.versions))
	for i, v := range t.versions {
		lenses[i], tables = t.lensesOf(v), append(tables, t.tablesChangedBy(v)...)
		tried.Checked.Versions = append(tried.Checked.Versions,
			model.CheckedVersion{Lenses: make([]model.CheckedLens, len(lenses[i])+len(v.Formulas)), Hidden: t.hiding(v)})
	}
	tried.Swept = q.run(r, tables, func(record found) {
		for i, v := range t.versions {
			t.try(v, lenses[i], record, &tried.Checked.Versions[i])
		}
	})
	tried.Checked.Records, tried.Took = tried.Records, watch.Work(0)
	return tried, nil
}}

// tablesChangedBy returns the tables that v shows otherwise than its parent does.
func (t *Trial) tablesChangedBy(v *schema.Version) (tables []schema.Slot) {
	catalog := t.proposed.Catalog()
	for _, l := range v.Lenses {
		tables = append(tables, catalog.Slot(l.Introduces[0]).Table)
	}
	for _, f := range v.Formulas {
		tables = append(tables, catalog.Slot(f.Slot).Table)
	}
	if parent := catalog.Version(v.Parent); parent != nil {
		for _, old := range parent.Tables {
			if table := v.TableBySlot(old.Identity()); table != nil && !reflect.DeepEqual(*table, old) {
				tables = append(tables, old.Slot)
			}
		}
	}
	return tables
}

func (t *Trial) try(v *schema.Version, lenses []*subject, record found, into *model.CheckedVersion) {
	t.countHidden(v, record, into.Hidden)
	t.tryFormulas(v, record, into.Lenses[len(lenses):])
	telling := len(lenses) == 0
	for i, l := range lenses {
		if l.table != record.table {
			continue
		}
		tally := &into.Lenses[i].Real
		if trip, ok := t.send(v, l, record); ok {
			trip.count(tally, record.space, record.id)
			telling = telling || !t.amends(v)
		}
		if t.amends(v) && t.compare(l, record, tally) {
			telling = true
		}
	}
	if telling && len(into.Previews) < model.MaxExamples {
		into.Previews = append(into.Previews, t.preview(v, record)...)
	}
}

// send sends a record's values across a lens, if it has any. They go up. If some were written on the newer side, as they
// can have been by the time of an amendment, they also go down, and a failure in either direction counts.
func (t *Trial) send(v *schema.Version, l *subject, record found) (done trip, ok bool) {
	sides := []*side{l.older}
	if slices.ContainsFunc(record.Cells, func(c lens.Cell) bool {
		return setsAny(&c, func(set lens.Set) bool {
			return t.proposed.Catalog().IsAncestor(v.Number, set.Slot.Version()) && movesAny(t.proposed, set.Slot, l.Introduces)
		})
	}) {
		sides = append(sides, l.newer)
	}
	for _, from := range sides {
		values := record.values(t.proposed, from.slots)
		if !slices.ContainsFunc(values, func(v any) bool { return v != nil }) {
			continue
		}
		if trip := from.send(values); !ok || trip.outcome == model.Failed {
			done, ok = trip, true
		}
	}
	return done, ok
}

// setsAny reports whether any of a cell's slots and values passes a test.
func setsAny(c *lens.Cell, test func(lens.Set) bool) bool {
	for set := range c.All {
		if test(set) {
			return true
		}
	}
	return false
}

// movesAny reports whether a write to one slot sets any of some others.
func movesAny(t *lens.Translator, written schema.Slot, others []schema.Slot) bool {
	return slices.ContainsFunc(others, func(other schema.Slot) bool { return t.Moves(written, other) })
}

// compare counts a record, and reports true, if an amendment changes either side of a lens in it.
func (t *Trial) compare(l *subject, record found, tally *model.Tally) (changed bool) {
	example := model.Example{
		Outcome: model.Changed, Space: record.space, ID: record.id, Before: model.Document{}, After: model.Document{},
	}
	for _, s := range []*side{l.older, l.newer} {
		before, after := record.values(t.present, s.slots), record.values(t.proposed, s.slots)
		for i, name := range s.names {
			if !same(before[i], after[i]) {
				example.Before[name], example.After[name], changed = before[i], after[i], true
			}
		}
	}
	if changed && tally.Count(model.Changed) {
		tally.Examples = append(tally.Examples, example)
	}
	return changed
}

// preview returns a record before and after v, unless one of them does not show it. An amendment
// leaves a value as it was for the side that wrote it, so the parent may be where it shows.
func (t *Trial) preview(v *schema.Version, record found) []model.Preview {
	view := func(t *lens.Translator, version uint32) model.Document {
		document, _ := t.View(version, record.table, record.id, record.Record, record.source)
		return document
	}
	p := model.Preview{
		Space: record.space, ID: record.id, Before: view(t.proposed, v.Parent), After: view(t.proposed, v.Number),
	}
	if t.amends(v) {
		if p.Before = view(t.present, v.Number); reflect.DeepEqual(p.Before, p.After) {
			p.Before, p.After = view(t.present, v.Parent), view(t.proposed, v.Parent)
		}
	}
	if p.Before == nil || p.After == nil || v.TableBySlot(record.table) == nil {
		return nil
	}
	p.Collection = v.TableBySlot(record.table).Name
	return []model.Preview{p}
}
