package lower

import (
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An amendment changes views and moves no position. So a program's cursor also says which lenses it read through, and a save is
// compared with what those showed.

// formerLenses returns those, or nil if they are the present ones.
func (d *draft) formerLenses() *lens.Translator {
	if d.Past == nil || d.Past.Lenses == nil || !d.Past.Lenses.IsPublished(d.Version) {
		return nil
	}
	return d.Past.Lenses
}

func (b *builder) setsOneThing() bool { return len(b.given)+len(b.lists) == 1 }

// fieldAsRead returns what a program read in a given field of the op's record in a space, which the present lenses show otherwise.
func (b *builder) fieldAsRead(g given, present any, src lens.Space) any {
	t := b.formerLenses()
	if t == nil || len(g.Route()) == 0 && !g.HasFormula() {
		return present
	}
	return b.fieldThrough(t, g, src)
}

func (b *builder) fieldThrough(t *lens.Translator, g given, src lens.Space) any {
	of, slot := lens.Subject{ID: b.op.ID, Record: src.Record(b.op.Table, b.op.ID), Src: src}, t.Slot(g.ID)
	return t.FoldField(slot, t.StartedCells(t.Shape(b.Version, b.shape.Identity()), of))[slot.Index].Value
}

// repeatsFormerView reports whether a value is the one that a program read in a field which an amendment has since changed.
func (b *builder) repeatsFormerView(g given, raw value.Raw) bool {
	if b.formerLenses() == nil || !b.knewOf(b.op.Key) || b.wasGone() || !b.read() {
		return false
	}
	corrected := b.fieldThrough(b.Translator, g, b.knew())
	read := b.fieldAsRead(g, corrected, b.knew())
	return !equal(read, corrected) && raw == lens.Encoded(b.shape.Display(g.Field, read, b.born))
}

// entriesAsRead gives the entries that a program knew the values that it read.
func (d *draft) entriesAsRead(w *wholeList, known []seenEntry) {
	for i := 0; d.formerLenses() != nil && i < len(known); i++ {
		t, id := d.formerLenses(), known[i].id
		known[i].fields, _ = t.DocumentOf(t.Shape(d.Version, w.Identity()), lens.Subject{ID: id, Record: d.knew().Record(w.Slot, id), Src: d.knew()})
	}
}

// itemAsRead gives an item the values that a program read in its row, where the op sets a field that an amendment has since changed.
func (b *builder) itemAsRead(c *lens.Composite, item items.Item, set []itemValue) items.Item {
	if b.formerLenses() == nil || len(set) == 1 && !b.repeats {
		return item
	}
	read, wasShown := b.formerLenses().Row(b.Version, c.Name, b.name.ID, b.knew())
	corrected, _ := b.RowOf(c, b.name.ID, b.knew())
	var said []itemValue
	for _, v := range set {
		was, _ := lens.LookUp(read.Document, v.path)
		if v.raw = lens.Encoded(was); wasShown && !v.isIn(corrected.Document) {
			said = append(said, v)
		}
	}
	return b.asSaid(item, said)
}
