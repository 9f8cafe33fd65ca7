package space

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// RecordAt returns a record as it was at a position, without its conflicts. It returns nil if there was none, and also if the
// record has since left the space and been folded away. exact is false if the record's history no longer reaches back so far.
func (v *View) RecordAt(k lens.Key, position uint64) (record *lens.Record, exact bool) {
	p, record, exact := v.Page(k), new(lens.Record), true
	if i, found := p.Find(k); found && position >= p.AsOf {
		v.Unreadable(wire.DecodeRecord(p.Records()[i].Body, record))
	} else if found {
		*record, exact = v.install(storedRecord{p.Records()[i], p.Ledgers()[i]}, nil, nil).At(position, func(cells []lens.Cell) []lens.Cell {
			return v.Translator().Prune(k.Table, cells)
		})
	}
	var step lens.Step
	for _, touch := range v.touchesOf(k, p.AsOf) {
		if touch.position > position {
			break
		}
		touch.step(k, &v.edit, &step)
		lens.Install(record, &step)
		record.Conflicts = nil
	}
	if !record.Exists() || v.Err() != nil {
		return nil, false
	}
	record.Cells = v.Translator().Prune(k.Table, record.Cells)
	return record, exact
}

// WithConflicts is [View.Record] with the record's open conflicts.
func (v *View) WithConflicts(k lens.Key) *lens.Record { return v.recordIn(v.Page(k), k, true) }

// An Opening is a position at which a record may have gained a conflict.
type Opening struct {
	Record   lens.Key
	Position uint64
}

// Openings returns, in no order, one for each open conflict that was opened after a position. It may return others too, and
// some twice. It unpacks no record.
func (v *View) Openings(after uint64) (found []Opening) {
	add := func(record lens.Key, position uint64) {
		if position > after {
			found = append(found, Opening{record, position})
		}
	}
	if v.layout.ConflictBytes > 0 && after < v.layout.Newest {
		for p := range v.Pages(lens.Key{}) {
			for _, c := range p.encodedConflicts() {
				add(c.record, c.since)
			}
		}
	}
	v.eachTail(func(t *tail, through uint64) {
		for record, i := range t.last {
			for ; i >= 0 && t.touches[i].position > after; i = t.touches[i].previous {
				if touch := &t.touches[i]; touch.effect != nil && touch.position <= through {
					for position := range touch.openings {
						add(record, position)
					}
				}
			}
		}
	})
	return found
}

// openings ranges over [lens.Conflict.Since] of the conflicts that a touch's effect opens.
func (t *touch) openings(yield func(uint64) bool) {
	e, opened := t.effect, t.effect.Opened
	if e.Whole != nil {
		opened = e.Whole.Conflicts
	}
	for i := range opened {
		if !yield(max(cmp.Or(opened[i].Lost.Position, t.position), cmp.Or(opened[i].Won.Position, t.position), opened[i].Repaired)) {
			return
		}
	}
	if len(e.Overwrote) > 0 {
		yield(t.position)
	}
}
