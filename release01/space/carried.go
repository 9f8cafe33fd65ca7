package space

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A write that brings an item along must not bring the rejected changes to it: see [lens.Translator.WithoutRejected]. So a space marks
// each form that a rejected edit has given an item, a member or a part of a split. The mark's count is the position of the device's last edit to give
// it that form. If that edit is kept, it has the form before. A second mark, whose ticket is the edit's position, says which edit had
// given the piece that earlier form, since the piece may have had it more than once.

// maxRevisions bounds the marks that one edit makes, and the kept edits that are read for one. Each KiB of those counts as another.
const maxRevisions = 256

// maxRevisedBytes bounds the values and bases of an edit whose pieces are compared, so that no edit holds up its shard.
const maxRevisedBytes = 64 << 10

func fitsRevision(ops []lens.Op) bool {
	bytes := 0
	for i := range ops {
		for _, set := range ops[i].Sets {
			if set.Base != "" {
				bytes += len(set.Value) + len(set.Base)
			}
		}
	}
	return bytes <= maxRevisedBytes
}

// revisedMark returns the mark of a form of a piece. For somePiece, its count is the position of the last rejection that has left any.
// These marks are of no use in another space, so they are filed under no record, and do not move.
func (d *decision) revisedMark(op *lens.Op, slot schema.Slot, form string) mark {
	what := key{markRevised}.text(d.run.Space).text(d.writer.Subject).text(d.writer.Author).text(op.ID).slot(slot).text(form)
	return mark{record: wire.Key{Table: op.Table}, what: digestOf(what)}
}

// revisedAt returns the count of such a mark, or 0 if the author of the edit just decoded had read the log that far.
func (d *decision) revisedAt(op *lens.Op, slot schema.Slot, form string) uint64 {
	if position := d.space.countOf(d.revisedMark(op, slot, form)); position > d.edit.Seen {
		return position
	}
	return 0
}

// followsRevision reports whether a set may be on top of a rejected change to one of its pieces.
func (d *decision) followsRevision(op *lens.Op, set *lens.Set) bool {
	return op.Kind == lens.Update && d.space.keptBytes(d.writer.Subject) > 0 && d.revisedAt(op, set.Slot, somePiece) != 0
}

// noteRevisions is for an edit that has its verdict. It takes over the mark of each form that it has made, by a change or by an addition,
// since an earlier edit no longer explains that. Only a rejected one leaves new marks.
func (d *decision) noteRevisions(ops []lens.Op, seq uint64, isRejected bool) {
	if !fitsRevision(ops) {
		return
	}
	room, position := maxRevisions, d.positionOf(seq)
	for i := range ops {
		op := &ops[i]
		for j := range op.Sets {
			set := &op.Sets[j]
			if op.Kind != lens.Update || !isRejected && !d.followsRevision(op, set) {
				continue
			}
			raise := func(form string, ticket, count uint64) {
				k := d.revisedMark(op, set.Slot, form)
				if k.ticket, k.count = ticket, count; d.space.countOf(k) == 0 {
					d.count(len(d.space.markKey(k)))
				}
				d.space.addMark(k)
			}
			t, isMarked := d.translator.Load(), d.revisedAt(op, set.Slot, somePiece) != 0
			if isRejected {
				revisions := t.Revisions(set)
				for _, r := range revisions[:min(len(revisions), room)] {
					if earlier := d.space.countOf(d.revisedMark(op, set.Slot, r.Was)); earlier != 0 && earlier < position {
						raise(r.Was, position, earlier)
					}
					room--
					raise(somePiece, 0, position)
					raise(r.Is, 0, position)
				}
			}
			if !isMarked || len(set.Value) > maxRevisedBytes {
				continue
			}
			for _, form := range t.NewForms(set) {
				if d.revisedAt(op, set.Slot, form) != 0 {
					raise(form, 0, position)
				}
			}
		}
	}
}

// noteKeptRevisions is for a rejected edit that has just been kept. It goes by the ops as they were sent, as do those on top of them.
func (d *decision) noteKeptRevisions(kept *Kept) {
	if edit := new(wire.Edit); kept.Code != lens.RecordErased && len(d.edit.Ops) > 0 && edit.Decode(kept.Body) == nil {
		d.noteRevisions(edit.Ops, kept.Seq, true)
	}
}

// dropCarried rewrites the edit just decoded, if it would bring along a rejected change. Its results are those of [decision.aim].
func (d *decision) dropCarried(seq uint64) (written []lens.Op, _ Refusal) {
	if !fitsRevision(d.edit.Ops) {
		return nil, NotRefused
	}
	t := d.translator.Load()
	var suspects [][2]int // the indexes of an op and a set
	for i := range d.edit.Ops {
		op := &d.edit.Ops[i]
		for j := 0; j < len(op.Sets) && op.MayHoldRejected(); j++ {
			isMarked := func(r lens.Revision) bool { return d.revisedAt(op, op.Sets[j].Slot, r.Was) != 0 }
			if op.Sets[j].Base != "" && d.followsRevision(op, &op.Sets[j]) && slices.ContainsFunc(t.Revisions(&op.Sets[j]), isMarked) && d.findsHere(op) {
				suspects = append(suspects, [2]int{i, j})
			}
		}
	}
	if suspects == nil {
		return nil, NotRefused
	}
	return d.rewrite(seq, func(v *View) (ops []lens.Op) {
		room := maxRevisions
		for _, at := range suspects {
			op := &d.edit.Ops[at[0]]
			set, changed := t.WithoutRejected(op, op.Sets[at[1]], v, func(r *lens.Revision) *lens.Revision {
				return d.earliestRevision(v, op, op.Sets[at[1]].Slot, r.Was, &room)
			})
			if changed {
				if ops == nil {
					ops = slices.Clone(d.edit.Ops)
				}
				ops[at[0]].Sets = slices.Clone(ops[at[0]].Sets)
				ops[at[0]].Sets[at[1]] = set
			}
		}
		return ops
	})
}

// earliestRevision follows a form of a piece back through the kept edits that have led to it, and returns the first one's change, or nil.
func (d *decision) earliestRevision(v *View, op *lens.Op, slot schema.Slot, form string, room *int) (first *lens.Revision) {
	for position := d.revisedAt(op, slot, form); position > d.edit.Seen && *room > 0; *room-- {
		kept, edit := v.KeptAt(position), new(wire.Edit)
		if kept == nil || kept.Reapplied != 0 || edit.Decode(kept.Body) != nil {
			break
		}
		*room -= len(kept.Body) >> 10
		found := d.revisionTo(edit.Ops, recordOf(op), slot, form)
		if found == nil {
			break
		}
		link := d.revisedMark(op, slot, found.Was)
		link.ticket = position
		first, form, position = found, found.Was, d.space.countOf(link)
	}
	return first
}

// revisionTo returns the change by which some ops give a piece a form, or nil.
func (d *decision) revisionTo(ops []lens.Op, record wire.Key, slot schema.Slot, form string) *lens.Revision {
	for i := range ops {
		for j := 0; j < len(ops[i].Sets) && recordOf(&ops[i]) == record; j++ {
			if ops[i].Sets[j].Slot != slot {
				continue
			}
			for _, r := range d.translator.Load().Revisions(&ops[i].Sets[j]) {
				if r.Is == form {
					return &r
				}
			}
		}
	}
	return nil
}
