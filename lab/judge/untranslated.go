package judge

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A cursor does not say that its author saw a value which no lens could translate for her, or which a wrong one showed otherwise.

// replacesUntranslated reports whether a conflict offers a value that its loser wrote, and that the winner's version could not translate,
// in more than the one value that the winner has typed. The lenses may have been amended since.
func (r *record) replacesUntranslated(lost, won *op, c *conflict) bool {
	var cells []lens.Cell
	for _, set := range c.Lost.Sets {
		cells = append(cells, lens.Cell{Set: set})
	}
	for _, t := range append(slices.Collect(r.Last.Replaced(0)), r.Last) {
		for _, w := range won.Writes {
			written := t.Slot(w.Slot)
			if written == nil || !slices.ContainsFunc(written.Field(), func(form *lens.Slot) bool { return lost.Find(form.ID) != nil }) {
				continue
			}
			values := t.FoldField(written, cells)
			isBlind := func(form *lens.Slot) bool {
				return values[form.Index].Untranslated && t.Shows(won.version, form) && (form != written || form.Def.Type.Of != nil)
			}
			if slices.ContainsFunc(written.Field(), isBlind) {
				return true
			}
		}
	}
	return false
}

// mayRestOnWrongView reports whether a doubt is about a field whose lens has been amended, and its op may only have sent back what the
// wrong one showed. It is a program's that gave no base, or has changed an array, a map or JSON whose base was not the record's value.
func (r *record) mayRestOnWrongView(o *op, c *conflict) bool {
	return slices.ContainsFunc(c.Lost.Sets, func(set lens.Set) bool {
		w, slot := o.Find(set.Slot), r.Last.Slot(set.Slot)
		if w == nil || slot == nil || !isAmended(r.Last, slot) {
			return false
		}
		hasPieces := slot.Def.Type.Of != nil || slot.Def.Type.Kind == schema.JSON
		return o.Program && (w.Base == "" || o.WholeCopy) || hasPieces && o.isStale
	})
}

// isAmended reports whether any version that has a form of a slot's field has been amended.
func isAmended(t *lens.Translator, slot *lens.Slot) bool {
	return slices.ContainsFunc(t.Catalog().Entries(), func(e schema.Entry) bool {
		return e.Amends() && slices.ContainsFunc(slot.Field(), func(form *lens.Slot) bool { return form.ID.Version() == e.Version.Number })
	})
}
