package resolve

import (
	"cmp"
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/array"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// This file and item_move.go connect the steps of a record with package array, which resolves a field item by item.

// maxArrayCells is [maxCells] for a field with items, whose cells are each as large as the whole array.
const maxArrayCells = 6

// An itemScene is a field of a step's record as package array takes it.
type itemScene struct {
	array.Scene
	step  *step
	field *compiledField
	own   *fieldClaims
	// decoder reads the field's values. It is nil unless the scene is for a write.
	decoder   lens.Decoder
	packer    items.Packer
	write     array.Write
	rejection *field.Rejection // nil until it is needed
}

var itemScenes = sync.Pool{New: func() any { return new(itemScene) }}

// LastWriter implements [array.Past].
func (c *itemScene) LastWriter() *field.Actor {
	s := c.step
	return s.actorOf(c.own, cmp.Or(s.lastWriter(c.field.slots[0], s.by.Version, s.claims.cells), &s.by.Stamp))
}

// Rejection implements [array.Past].
func (c *itemScene) Rejection() field.Rejection {
	if c.rejection == nil {
		c.rejection = new(c.step.rejectionOf(c.field.id(0)))
	}
	return *c.rejection
}

// scene returns a field of the step's record, with open items. starts stand for the formulas that the step ends.
func (s *step) scene(f *compiledField, own *fieldClaims, starts []lens.Cell) *array.Scene {
	return new(itemScene).set(s, f, own, starts)
}

// set starts the field's book if it has none, and reads its values.
func (c *itemScene) set(s *step, f *compiledField, own *fieldClaims, starts []lens.Cell) *array.Scene {
	for i := len(s.claims.cells) - 1; i >= 0 && !own.items.IsStarted(); i-- {
		if cell := &s.claims.cells[i]; f.has(cell.Slot) {
			own.items = own.items.Start(s.actorOf(own, &cell.Stamp), cell.Slot)
		}
	}
	if !own.items.IsStarted() {
		own.items = own.items.Start(nil, 0)
	}
	c.step, c.field, c.own = s, f, own
	c.Scene = array.Scene{
		Book: own.items, Now: s.t.FoldFieldInto(c.Now, f.slots[0], s.cellsAfter(starts), c.decoder), By: s.by, Lineage: s.lineage, Revision: s.revision,
		Crowded: f.count(s.claims.cells) >= maxArrayCells, Past: c,
	}
	return &c.Scene
}

// release frees the scene's memory for another.
func (c *itemScene) release() {
	for _, slot := range c.field.slots[0].Field() {
		c.Now[slot.Index] = lens.Value{}
	}
	*c = itemScene{Scene: array.Scene{Now: c.Now}}
	itemScenes.Put(c)
}

// actorOf returns the actor of an op that has a cell in a field.
func (s *step) actorOf(own *fieldClaims, stamp *lens.Stamp) *field.Actor {
	for _, by := range own.book.Claims() {
		if by.Stamp == *stamp {
			return by
		}
	}
	return &field.Actor{Stamp: *stamp, First: field.RankOf(stamp)}
}

// writeItems resolves a write to a field that has items, and updates own.
func (s *step) writeItems(f *compiledField, own *fieldClaims, w *lens.Write) {
	c := itemScenes.Get().(*itemScene)
	if c.decoder = &c.packer; !f.packs {
		own.decoded = cmp.Or(own.decoded, new(value.Shared))
		c.decoder = own.decoded
	}
	starts, _ := s.starts(f, w)
	scene := c.set(s, f, own, starts)
	write := c.writeOf(w)
	if f.items.Has(write.Slot) {
		before := s.claims.cells
		scene.Wants = s.wantsOf(f)
		result := s.underLaterWholes(f, scene, f.items.Write(scene, write))
		s.adopt(f, own, w, result)
		s.emptyAsLastWritten(f, result)
		s.reportLaterReplacement(f, before)
	} else if result, ok := f.items.Merge(scene, write); ok && !s.isHiddenByRival(write, scene.Now, result.Next) {
		s.adopt(f, own, w, result)
	} else {
		s.writeWhole(c, w, starts)
	}
	if own.decoded != nil && own.decoded.Bytes() > 2*len(w.Value) { // what is kept must be in proportion to what the writer has sent
		own.decoded = nil
	}
	c.release()
}

// wantsOf returns how much the step reads of the result of a write to a field's items.
func (s *step) wantsOf(f *compiledField) array.Want {
	switch {
	case s.note.items != "":
		return array.All
	case s.logged != nil:
		return array.OnlyBook
	case f.packs:
		return array.NoOtherForms
	}
	return array.All
}

// writeWhole resolves a write as one value, and lets the items that a convert computes from it follow.
func (s *step) writeWhole(c *itemScene, w *lens.Write, starts []lens.Cell) {
	f, own, scene, write := c.field, c.own, &c.Scene, &c.write
	// The ids that the author's device derived are in the cell of the merge, and not in the logged one. So a logged write is merged again.
	before, cells, blank, noted, logged := s.effect, s.claims.cells, s.blank, s.note.blank, s.logged
	s.logged = nil
	s.writeValue(f, own, w)
	s.logged = logged
	result := f.items.Follow(scene, write, s.t.FoldField(write.Slot, s.cellsAfter(starts)))
	result.Opened = slices.DeleteFunc(result.Opened, func(c lens.Conflict) bool { // the write as a whole is in conflict with that op already
		return slices.ContainsFunc(s.effect.Opened[len(before.Opened):], func(whole lens.Conflict) bool { return whole.Lost.Op == c.Lost.Op })
	})
	if logged != nil || len(result.Cell) > 0 {
		s.effect.Omitted, s.effect.Cells, s.claims.cells, s.blank, s.note.blank = before.Omitted, before.Cells, cells, blank, noted
	}
	if logged != nil {
		s.followCell(f, w)
	} else if len(result.Cell) > 0 {
		s.addCell(f, w, new(result.Next.Cell(result.Cell...)))
	}
	s.adoptClaims(own, result)
}

// isHiddenByRival reports whether two people have filled one empty slot, and a merge would leave it showing only the first one's value,
// as the first item of an array does. A merge that an earlier release has logged stays one.
func (s *step) isHiddenByRival(w *array.Write, now, next lens.Values) bool {
	if !w.MeetsWhole || w.Base != nil || w.Slot.Def.Type.Of != nil {
		return false
	}
	first := encode(now[w.Slot.Index].Value)
	wasMerged := s.logged != nil && slices.Contains(s.logged.Omitted, w.Slot.ID) &&
		first == encode(s.t.FoldField(w.Slot, slices.Concat(s.claims.cells, s.unclaimed))[w.Slot.Index].Value)
	return !wasMerged && first != encode(w.Value) && first == encode(next[w.Slot.Index].Value)
}

// meetsWhole reports whether the op's cursor shows that its author had not seen a colleague's claim on the whole value of a slot.
func (s *step) meetsWhole(own *fieldClaims, slot schema.Slot) bool {
	view := s.by.View(s.lineage, aboutSlot(slot))
	for claimed, by := range own.book.Claims() {
		if schema.Slot(claimed) == slot && !view.NoCursor && !by.Create && by.IsColleague(s.by) && !view.Saw(by) {
			return true
		}
	}
	return false
}

// writeOf returns a write as package array takes it.
func (c *itemScene) writeOf(w *lens.Write) *array.Write {
	s, now, write := c.step, c.Now, &c.write
	*write = array.Write{Slot: s.t.Slot(w.Slot), Value: c.decoder.Decode(w.Value), MeetsWhole: s.meetsWhole(c.own, w.Slot)}
	if w.Items != nil {
		write.ItemNotes = *w.Items
	}
	switch {
	case w.Base != "" && c.field.packs:
		write.Base = c.packer.DecodeDiff(w.Base, w.Value)
	case w.Base != "":
		write.Base = c.decoder.Decode(w.Base.Apply(w.Value))
	case s.racesBirth():
		write.Purpose = array.Recreate
	default:
		write.Base, write.Purpose = now[write.Slot.Index].Value, array.Replace
	}
	if s.op == nil || s.op.Settle != nil && s.op.Settle.Conflict.Kind == lens.Stray {
		if write.Purpose = array.Land; s.logged != nil {
			write.Logged = s.t.FoldField(write.Slot, slices.Concat(s.claims.cells, s.unclaimed))[write.Slot.Index].Value
		}
	} else if s.op.Settle != nil {
		write.Purpose, write.Winner = array.Undo, s.op.Settle.Conflict.Won
	}
	return write
}

// adopt takes over a result. w is nil unless its cell stands for a write.
func (s *step) adopt(f *compiledField, own *fieldClaims, w *lens.Write, result array.Result) {
	switch {
	case s.logged != nil && w != nil && s.op != nil:
		s.followCell(f, w)
	case s.logged != nil:
	case s.op == nil || w == nil:
		if len(result.Cell) > 0 {
			s.addCell(f, nil, new(result.Next.Cell(result.Cell...)))
		}
	case result.AsWritten:
		s.addCell(f, w, &lens.Cell{Set: w.Set})
	case len(result.Cell) > 0:
		s.addCell(f, w, new(result.Next.Cell(result.Cell...)))
	default:
		s.addCell(f, w, nil)
	}
	s.adoptClaims(own, result)
}

// adoptClaims takes over all of a result but its cell.
func (s *step) adoptClaims(own *fieldClaims, result array.Result) {
	if own.items = result.Book; s.logged != nil {
		return
	}
	closed, isRestored := result.Closed, lens.SetOf(result.Restored)
	s.readsBeyondHeads = s.readsBeyondHeads || len(isRestored) > 0
	for i := 0; len(isRestored) > 0 && i < len(s.record.Conflicts); i++ {
		if c := &s.record.Conflicts[i]; isRestored[c.Item] && array.HidesOutermost(c) {
			closed = append(closed, c.ID())
		}
	}
	s.close(append(closed, s.undoneRemovals(result.RestoredIn)...)...)
	s.reportAll(result.Opened)
	if result.Strayed && s.decision != nil {
		s.decision.out.Stray = true
	}
}

// undoneRemovals returns the conflicts over removals inside some outermost items, if all of their lost sides is on show again.
func (s *step) undoneRemovals(inside []string) (ids []lens.ConflictID) {
	s.readsBeyondHeads = s.readsBeyondHeads || len(inside) > 0
	isMissing := func(lost lens.Set) bool {
		f := s.fieldOf(lost.Slot)
		return f == nil || !items.Includes(f.fold(s.claims.cells)[f.index(lost.Slot)].Value, lost.Value.Decode())
	}
	for i := 0; len(inside) > 0 && i < len(s.record.Conflicts); i++ {
		c := &s.record.Conflicts[i]
		if c.Kind == lens.Hidden && slices.Contains(inside, c.Item) && len(c.Lost.Sets) > 0 && !array.HidesOutermost(c) && !slices.ContainsFunc(c.Lost.Sets, isMissing) {
			ids = append(ids, c.ID())
		}
	}
	return ids
}

// settleItem decides the present op, which settles a conflict about items. The step has closed that, and has its first position.
func (d *decision) settleItem(s *step, c *lens.Conflict) *lens.Error {
	settle := d.op.Settle
	to := s.dismiss(settle.Conflict)
	if !settle.Lost {
		return nil
	}
	writes := undoWrites(c)
	if c.Kind == lens.Stray && len(writes) > 0 {
		in, id, err := d.holderOf(c, to.Key)
		// A device's change strays again where its item left the space. That conflict names the record to which it can send the change.
		if err != nil && (in.ID == "" || to.ID != "" || d.op.Program) {
			return err
		} else if to.ID != "" || in.ID != "" && in != s.key {
			return d.keepElsewhere(c, in, id, to)
		}
	}
	s.note.writes = writes
	s.writeAll(writes)
	return nil
}

// dismiss forgets the changes that wait under a conflict. If one moves an item, it returns where to.
func (s *step) dismiss(id lens.ConflictID) (to lens.Address) {
	for i := range s.claims.fields {
		var found lens.Address
		if s.claims.fields[i].items, found = s.claims.fields[i].items.Dismiss(id); found.ID != "" {
			to = found
		}
	}
	return to
}

// closed returns the conflicts that the step closes, or was logged as closing.
func (s *step) closed() []lens.ConflictID {
	if s.logged != nil {
		return s.logged.Closed
	}
	return s.effect.Closed
}

// replayItems takes again a step of a move or of a settlement about items, on any of their records, or one that only closes conflicts.
func (s *step) replayItems() {
	for _, id := range s.closed() { // the others were closed because their changes were made, as they must be again
		if s.op == nil && s.note.items == "" || s.op != nil && s.op.Settle != nil && s.op.Settle.Conflict == id {
			s.dismiss(id)
		}
	}
	if s.note.items != "" {
		n := decodeItemNote(s.note.items)
		s.by = n.by
		s.act(n)
	} else if s.op != nil {
		s.writeAll(s.note.writes)
	}
}
