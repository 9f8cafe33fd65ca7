package pending

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A device meets its own edits in the log, so it usually knows whether a copy holds an op. But a record that has moved, or has been
// downloaded, comes whole. An op on it that has no verdict is then in doubt, and its difference could show twice. So its sums and
// sets keep the figures that they showed, until its verdict.

// Figures are what some sums and sets showed just after an op. The op does not show in any other that it changes.
type Figures struct {
	// Values has each slot's value, as a [value.Raw].
	Values map[schema.Slot][]byte `json:"values,omitempty"`
	// Cursor is how far they were current.
	Cursor lens.Cursor `json:"cursor,omitzero"`
	// PassedIn, unless it is 0, is the epoch whose copies have reached a later op on the record. None of this one shows on those.
	PassedIn uint64 `json:"passedIn,omitempty"`
}

func (e *Edit) keepFigures(index int, figures Figures) {
	if e.Showed == nil {
		e.Showed = map[int]Figures{}
	}
	e.Showed[index] = figures
}

func (q queued) isPassedIn(epoch uint64) bool {
	return epoch != 0 && q.Showed[q.index].PassedIn == epoch
}

// AssumeHeld says that the copies may hold all of an edit, which then leaves their sums and sets alone. It must not be on show.
func (e *Edit) AssumeHeld() {
	for i := range e.Ops {
		e.keepFigures(i, Figures{})
	}
}

func (d *Device) revise(q queued, figures Figures) {
	q.keepFigures(q.index, figures)
	if d.invalidate(q.op().Key); len(d.revised) == 0 || d.revised[len(d.revised)-1] != q.Edit {
		d.revised = append(d.revised, q.Edit)
	}
}

// Revised returns the edits whose [Edit.Showed] the device has changed since the last call. The caller must store that.
func (d *Device) Revised() (edits []*Edit) {
	edits, d.revised = d.revised, nil
	return edits
}

// differences returns an op's changes to sums and sets.
func (d *Device) differences(q queued) []lens.Write {
	return slices.DeleteFunc(slices.Clone(q.op().Writes), func(w lens.Write) bool { return !d.t.ShowsAsDifference(&w, q.Version) })
}

// Doubt must be called just before copies of records come or go whole. isReplaced is given a record, and the space that has its
// copy or "". The edits are all of one user's that no copy has reached, oldest first, whether or not they are on show.
func (d *Device) Doubt(edits []*Edit, isReplaced func(record lens.Key, in string) bool) {
	show := New(d.t)
	show.epoch, show.moved, show.places = d.epoch, d.moved, d.places
	for name, s := range d.spaces {
		show.Space(name).copy = s.copy
	}
	for _, e := range edits {
		for i := range e.Ops {
			q := queued{e, i}
			if s, _ := d.newest(q.address()); !isReplaced(q.op().Key, cmp.Or(s, d.Space(away)).name) {
				continue
			} else if show.lay(q); len(d.differences(q)) == 0 || q.isPassedIn(d.epoch) {
				continue
			}
			if e.Verdict == nil {
				d.revise(q, show.figuresAfter(q))
			} else if e.Verdict.Code != "" { // an admin may have applied it, and its retry must not add that again
				d.revise(q, Figures{})
			}
		}
	}
}

// figuresAfter returns what the op that was laid last has left on show. If its record is not on show, that is what it last showed.
func (d *Device) figuresAfter(q queued) Figures {
	key, s := q.op().Key, d.placeOf(q.address(), 0)
	if s != nil && !s.overlay().Record(key.Table, key.ID).Exists() {
		s = nil
	}
	if kept, ok := q.Showed[q.index]; ok && s == nil {
		return kept
	}
	figures := Figures{Values: map[schema.Slot][]byte{}, Cursor: q.op().Seen.Cursor}
	for _, w := range d.differences(q) {
		if figures.Values[w.Slot] = []byte(w.Value); s != nil {
			figures.Values[w.Slot] = d.figure(w.Slot, s.overlay().Record(key.Table, key.ID))
		}
	}
	older := q.op().Seen.Except
	if s != nil {
		look := s.lookAt(key)
		figures.Cursor, older = look.cursor, look.covers
	}
	if i := slices.IndexFunc(older, func(x lens.Exception) bool { return figures.Values[x.Slot] != nil }); i >= 0 {
		figures.Cursor = older[i].Cursor
	}
	return figures
}

func (d *Device) figure(id schema.Slot, r *lens.Record) []byte {
	slot := d.t.Slot(id)
	raw, _ := value.Encode(d.t.FoldField(slot, r.Cells)[slot.Index].Value) // it has come from cells
	return []byte(raw)
}

// asShown returns an op with its figures, if it is in doubt, in place of its differences. One with no figures is taken to be
// in the copy of its record, if there is one.
func (d *Device) asShown(q queued, hasCopy bool) *lens.Op {
	figures, isDoubted := q.Showed[q.index]
	if !isDoubted || !hasCopy && figures.Values == nil {
		return q.op()
	}
	op := *q.op()
	op.Writes = nil
	for _, w := range q.op().Writes {
		if !d.t.ShowsAsDifference(&w, q.Version) {
			op.Writes = append(op.Writes, w)
		} else if figure := figures.Values[w.Slot]; figure != nil {
			op.Writes = append(op.Writes, lens.Write{Set: lens.Set{Slot: w.Slot, Value: value.Raw(figure)}})
		}
	}
	return &op
}

// endDecidedDoubts is for an applied edit. Its position says whether a copy holds it, unless the copy is from before a restore.
func (d *Device) endDecidedDoubts(e *Edit) {
	for i, figures := range e.Showed {
		s, _ := d.newest(queued{e, i}.address())
		if figures.PassedIn == 0 && e.Verdict.At.Position != 0 && !e.Verdict.Inexact && (s == nil || s.isCurrent()) {
			delete(e.Showed, i)
			d.revised = append(d.revised, e)
		}
	}
}

// endDoubtsUnder takes note that the copies hold an edit. A user's edits are decided in order, so they hold the earlier ones too.
func (d *Device) endDoubtsUnder(e *Edit) {
	for i := range e.Ops {
		for _, q := range d.ops[e.Ops[i].Key] {
			if q.Edit == e {
				break
			} else if !q.isPassedIn(d.epoch) && q.Verdict == nil && q.address() == (queued{e, i}).address() {
				d.revise(q, Figures{PassedIn: d.epoch})
			}
		}
	}
}

// takeOutOfFigures takes the differences of a rejected edit out of the figures that later ops keep.
func (d *Device) takeOutOfFigures(e *Edit) {
	for i := range slices.Backward(e.Ops) {
		gone := queued{e, i}
		if e.Showed[i].Values == nil {
			continue
		}
		for _, q := range d.ops[gone.op().Key] {
			figures := q.Showed[q.index]
			if q.order <= e.order || figures.Values == nil || q.address() != gone.address() {
				continue
			}
			for slot, figure := range figures.Values {
				r := lens.Record{Cells: []lens.Cell{{Set: lens.Set{Slot: slot, Value: value.Raw(figure)}}}}
				for _, w := range d.differences(gone) {
					r.Cells = append(r.Cells, d.t.Reversal(&w, e.Version, r.Cells))
				}
				figures.Values[slot] = d.figure(slot, &r)
			}
			d.revise(q, figures)
		}
	}
}
