package check

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Only returns the fields, by their full paths, that a version and its descendants show and that no
// other version in use can see. A rollback leaves their values stored, for a later `restore`.
func Only(t *lens.Translator, version uint32) (fields []schema.Field) {
	catalog := t.Catalog()
	line := catalog.Descendants(version)
	var others []uint32
	for _, v := range catalog.Versions() {
		if !slices.Contains(line, v.Number) && !catalog.Withdrawn(v.Number) && !catalog.Retired(v.Number) {
			others = append(others, v.Number)
		}
	}
	for _, number := range line {
		for _, f := range hidden(t, catalog.Version(number), others...) {
			if !slices.ContainsFunc(fields, func(known schema.Field) bool { return known.Slot == f.Slot }) {
				fields = append(fields, f)
			}
		}
	}
	return fields
}

// Partly returns the further fields of a version and its descendants, of which other versions see only a part: a lens of
// theirs keeps the rest in a slot that no version shows, or gives two values one older spelling.
func Partly(t *lens.Translator, version uint32) (fields []schema.Field) {
	catalog, known := t.Catalog(), Only(t, version)
	var richer []schema.Slot
	for _, number := range catalog.Descendants(version) {
		v := catalog.Version(number)
		for _, l := range (&Trial{proposed: t}).lensesOf(v) {
			if hidesPart(v, l.Lens) || l.Kind == schema.Convert && l.losesOnTheWayDown() {
				richer = append(richer, l.Introduces...)
			}
		}
		for _, table := range v.Tables {
			for _, f := range table.Fields {
				isRicher := slices.ContainsFunc(richer, func(s schema.Slot) bool { return t.Moves(f.Slot, s) })
				isKnown := slices.ContainsFunc(slices.Concat(known, fields), func(k schema.Field) bool { return k.Slot == f.Slot })
				if name := table.Name + "." + f.Path; isRicher && !isKnown && f.Slot.Version() >= version {
					if table.Source != nil && table.Source.Kind == schema.Items {
						name = table.Collection()
					}
					fields = append(fields, schema.Field{Path: name, Slot: f.Slot})
				}
			}
		}
	}
	return fields
}

func hidesPart(v *schema.Version, l *schema.Lens) bool {
	if l.Kind == schema.Recode {
		spellings := map[string]bool{}
		for _, c := range l.Enum.Cases {
			spellings[c.Spellings[0]] = true
		}
		return len(spellings) < len(l.Enum.Cases)
	}
	return slices.ContainsFunc(l.Consumes, func(s schema.Slot) bool {
		return s.Version() == v.Number && !slices.ContainsFunc(v.Lenses, func(l schema.Lens) bool { return slices.Contains(l.Introduces, s) })
	})
}

// losesOnTheWayDown reports whether some made-up value of the newer side does not come back from the older.
func (l *subject) losesOnTheWayDown() bool {
	g := newGenerator(l.Lens)
	for round := range l.rounds() {
		if l.newer.send(g.values(l.newer, round)).outcome == model.Inexact {
			return true
		}
	}
	return false
}

// Counts is a shard's part of what a change touches.
type Counts struct {
	Swept
	Edits  map[uint32]uint64 // by the version that wrote them
	Values []uint64          // in the sample, for each slot that was asked about
}

// Impact counts every applied edit by version, from the spaces' headers, and in a sample of the
// records the values written to some slots. Its cost grows with spaces, but not with edits or records.
var Impact = query.Read[[]schema.Slot, Counts]{Name: "impact", Run: countImpact}

func countImpact(r *space.Reader, slots []schema.Slot) (Counts, error) {
	counts := Counts{Edits: map[uint32]uint64{}, Values: make([]uint64, len(slots))}
	for name := range r.Spaces("") {
		for _, usage := range r.Space(name).Usage() {
			counts.Edits[usage.Version] += usage.Edits
		}
	}
	var tables []schema.Slot
	for _, slot := range slots {
		if def := r.Translator().Catalog().Slot(slot); def != nil {
			tables = append(tables, def.Table)
		}
	}
	counts.Swept = Sweep{Sample: true}.run(r, tables, func(record found) {
		for i, slot := range slots {
			fills := func(set lens.Set) bool { return set.Slot == slot && set.Value != value.Null }
			if slices.ContainsFunc(record.Cells, func(c lens.Cell) bool { return setsAny(&c, fills) }) {
				counts.Values[i]++
			}
		}
	})
	return counts, nil
}
