package lower

import (
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A program keeps no copy of what it has read, so the leader works that out from its cursor. A whole array or list is compared with
// that, and not with the present one, in which a colleague's later work would look like something that the program had chosen to undo.

// A Past is a space as a program knew it: as it was at its cursor, with the writer's own earlier edits on top.
type Past struct {
	lens.Space
	// IsExact reports whether the history can tell that of a record. If not, the space has the record as it is now.
	IsExact func(lens.Key) bool
	// Lenses are those through which the program read, or nil if none has been amended since.
	Lenses *lens.Translator
}

// A History tells what the records no longer show, or do not show yet. Any of its functions may be nil.
type History struct {
	// Former ranges over the cells of some earlier states of a record that the author knew, in which it may have had a row.
	Former func(holder lens.Key, row lens.Name) iter.Seq[[]lens.Cell]
	// Departed ranges over the items that have lately moved out of a record, each as the cells of an array.
	Departed func(lens.Key) iter.Seq[[]lens.Cell]
	// Unapplied returns the ops of a program's held edits that name a record, and if asked those of its rejected edits.
	Unapplied func(record lens.Key, rejected bool) []Unapplied
}

// A layer is a space with the first so many of a draft's ops laid on it.
type layer struct {
	lens.Overlay
	laid int
}

// draftPosition is the position of a draft's ops, which come after all pending ones.
const draftPosition = 2 * lens.PendingPosition

// onTop returns a space as the edit's ops so far leave it, or nil for nil.
func (d *draft) onTop(l *layer, under lens.Space) lens.Space {
	if under == nil || len(d.ops) == 0 {
		return under
	} else if l.Top == nil {
		l.Overlay = lens.Overlay{Under: under, Top: lens.NewState(d.Translator)}
	}
	for ; l.laid < len(d.ops); l.laid++ {
		l.Lay(&d.ops[l.laid], lens.Stamp{Position: draftPosition, Version: d.Version, Op: lens.OpKey{Index: uint32(l.laid)}})
	}
	return l.Overlay
}

// now returns the records as the edit's ops so far leave them, or nil if the author has none.
func (d *draft) now() lens.Space { return d.onTop(&d.present, d.Space) }

// seen returns the view from which the named op at hand was made, or else the records as they are now, or nil.
func (d *draft) seen() lens.Space {
	if d.saw != nil {
		return d.saw
	}
	return d.now()
}

// knew is [draft.seen], but goes back to a program's cursor.
func (d *draft) knew() lens.Space {
	if d.Past == nil {
		return d.seen()
	}
	return d.onTop(&d.past, d.Past.Space)
}

// knewOf reports whether a program's cursor says that it knew of a record.
func (d *draft) knewOf(key lens.Key) bool {
	return d.Past != nil && d.knew().Record(key.Table, key.ID).Exists()
}

// recalls reports whether that cursor also tells what the record held.
func (d *draft) recalls(key lens.Key) bool { return d.knewOf(key) && d.Past.IsExact(key) }

// isOwn reports whether the author's writer has made a cell, which may be nil.
func (d *draft) isOwn(c *lens.Cell) bool {
	return c != nil && (c.Position == draftPosition || c.Op.Writer == d.Writer)
}

// wasGone reports whether a program creates a record that was out of sight at its cursor. It has then seen nothing of what that holds.
func (b *builder) wasGone() bool {
	if !b.op.Create || b.Past == nil {
		return false
	}
	return b.IsDeleted(b.shape, lens.Subject{ID: b.op.ID, Record: b.knew().Record(b.op.Table, b.op.ID), Src: b.knew()})
}

// recalled returns a field as a program knew it, if its cursor tells that.
func (b *builder) recalled(f *lens.Field) (_ lens.Value, isKnown bool) {
	if !b.recalls(b.op.Key) || b.wasGone() {
		return lens.Value{}, false
	}
	src := b.knew()
	return b.FoldField(f.Slot, b.StartedCells(b.shape, lens.Subject{ID: b.op.ID, Record: src.Record(b.op.Table, b.op.ID), Src: src}))[f.Index], true
}

// showsAs reports whether a value with hidden ids reads as a base says.
func showsAs(s *lens.Slot, v, said any) bool { return items.Equal(s.Def.Type, s.Bare(v), said) }

// withDeparted returns an array with those items of a base that it lacks because they have moved to other records.
func (b *builder) withDeparted(s *lens.Slot, shown, said any) any {
	base, _ := said.([]any)
	if b.Departed == nil || !items.IsList(s.Def.Type) {
		return shown
	}
	for cells := range b.Departed(b.op.Key) {
		array, _ := shown.([]any)
		gone, _ := b.FoldField(s, cells)[s.Index].Value.([]any)
		isGone := func(item any) bool { return showsAs(s, gone, []any{item}) }
		if len(gone) == 1 && slices.ContainsFunc(base, isGone) && items.Index(array, items.ID(gone[0])) < 0 && !slices.ContainsFunc(s.Bare(array).([]any), isGone) {
			shown = slices.Concat(array, gone)
		}
	}
	return shown
}

// checkSeenIsBack refuses a whole array or list with no base, while the items that its author had read may have yet to return.
// A colleague's item would look like the author's own addition, and its removal like nothing.
func (d *draft) checkSeenIsBack(path string) error {
	if d.LacksSeen == nil || !d.LacksSeen() {
		return nil
	}
	return &lens.Error{Code: lens.RecordMissing, Reason: "the edit saves " + path + " whole, and what it had seen may have yet to return after the restore: " +
		"send it later, or with a base, or else without seen"}
}
