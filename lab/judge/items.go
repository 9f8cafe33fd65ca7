package judge

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An itemLife is what authors have done with one item of an array.
type itemLife struct {
	adder, remover *op
	// fields has the last change of each field. Its base and value are the field's.
	fields map[string]change
}

// judgeItems follows each item of an array that merges, by its hidden id. It reports false if the ids alone do not say what was meant.
func (r *record) judgeItems(field []*lens.Slot, writes []change) bool {
	if !r.canJudgeItems(field, writes) {
		return false
	}
	lives := map[string]*itemLife{}
	strays := map[string][]*op{} // that changed or removed an item which the record did not have
	for _, w := range writes {
		was, is := itemsByID(w.base), itemsByID(w.value)
		for id, item := range is {
			if lives[id] == nil && was[id] != nil {
				continue
			} else if lives[id] == nil {
				lives[id] = &itemLife{adder: w.by, fields: map[string]change{}}
			}
			r.changeItem(id, lives[id], w, was[id], item)
		}
		for id, item := range was {
			if life := lives[id]; life == nil && encode(is[id]) != encode(item) {
				strays[id] = append(strays[id], w.by)
			} else if life != nil && is[id] == nil && life.remover == nil {
				r.removeItem(id, life, w, item)
			}
		}
	}
	for id, ops := range strays {
		if lives[id] != nil { // the item arrived after all, and the changes were made as of then
			return false
		}
		r.needStrays(id, ops)
	}
	for _, s := range field {
		r.needItems(s, lives)
	}
	r.tally.Items += len(lives)
	return true
}

func (r *record) canJudgeItems(field []*lens.Slot, writes []change) bool {
	return r.watched[r.key] == nil && r.mergesByID(field) && !slices.ContainsFunc(writes, r.hidesItsItems)
}

// mergesByID reports whether a field is an array in which everybody's additions and removals stay, whose items have
// no key by which two could be one, and whose forms differ only in which plain fields the items have.
func (r *record) mergesByID(field []*lens.Slot) bool {
	for _, s := range field {
		t := s.Def.Type
		if r.First.Slot(s.ID) == nil || !items.IsList(t) || s.Keys().At(t, nil) != "" ||
			slices.ContainsFunc(slices.Collect(maps.Values(t.Of.Fields)), items.IsCut) ||
			slices.ContainsFunc(s.Route(), func(h *lens.Hop) bool { return h.Lens.Items != nil && len(h.Lens.Items.Older) > 0 }) {
			return false
		}
	}
	return slices.ContainsFunc(field, func(s *lens.Slot) bool { return s.Def.Type.Keyed })
}

// hidesItsItems reports whether the server may take a write's items for others than their ids say.
func (r *record) hidesItsItems(w change) bool {
	notes := w.by.Find(w.slot.ID).Items
	for _, item := range itemsByID(w.value) {
		if item["id"] != nil {
			return true
		}
	}
	return w.base == "" && w.by != r.life[0] || w.by.Create && w.by != r.life[0] || w.by.Program || w.by.WholeCopy || notes != nil && len(notes.Returned) > 0
}

func (r *record) changeItem(id string, life *itemLife, w change, was, is items.Item) {
	for name := range w.slot.Def.Type.Of.Fields {
		c := change{w.by, w.slot, encode(was[name]), encode(is[name])}
		if c.value == c.base {
			continue
		}
		old, isKnown := life.fields[name]
		switch life.fields[name] = c; {
		case life.remover != nil:
			r.tally.Hidden++
			r.needItemConflict(lens.Hidden, id, c.by, nil)
		case isKnown && old.value != c.base && old.value != c.value && !c.by.saw(old.by, c.slot):
			r.tally.Replaced++
			r.needItemConflict(lens.Overwrite, id, old.by, c.by)
		}
	}
}

func (r *record) removeItem(id string, life *itemLife, w change, was items.Item) {
	life.remover = w.by
	for name, work := range life.fields {
		_, isShown := w.slot.Def.Type.Of.Fields[name]
		isUnseen := encode(was[name]) != work.value && !w.by.saw(work.by, w.slot) && work.by.position > w.by.Seen.Cursor.Position
		// Only a text that was written after its item's birth is surely no default.
		if isUnseen || !isShown && work.value.Text() != "" && work.by != life.adder {
			r.tally.Hidden++
			r.needItemConflict(lens.Hidden, id, work.by, nil)
		}
	}
}

// needItemConflict requires a conflict that an op has lost. won is nil for a removal, to which a colleague's last op loses for all of them.
func (r *record) needItemConflict(kind lens.ConflictKind, id string, lost, won *op) {
	isAbout := func(c *conflict) bool { return c.Kind == kind && (c.Item == id || c.Item == "") }
	if slices.ContainsFunc(r.lost[lost.key], func(c *conflict) bool { return isAbout(c) && (won == nil || c.Won.Op == won.key) }) {
		return
	} else if won != nil {
		r.fail("P12", "%v replaced a value of the item %s, and had not seen %v write it, and there is no conflict", won, id, lost)
		return
	}
	for _, c := range r.conflicts[r.key] {
		if isAbout(c) && c.Lost.Author == lost.author && c.Lost.Position > lost.position {
			return
		}
	}
	r.fail("P12", "the removal of the item %s hides %v, which it had not seen, and there is no conflict", id, lost)
}

// needStrays requires that each change to an item which was never added is kept in a conflict.
func (r *record) needStrays(id string, ops []*op) {
	for _, o := range ops {
		if !slices.ContainsFunc(r.lost[o.key], func(c *conflict) bool { return c.Kind == lens.Stray && c.Item == id }) {
			r.fail("P12", "%v changed the item %s, which no applied edit added, and no conflict keeps that", o, id)
		}
	}
}

// anyBefore reports whether some change by an op before this one passes a test. It tries the latest first.
func (r *record) anyBefore(o *op, test func(change) bool) bool {
	for i := slices.Index(r.life, o) - 1; i >= 0; i-- {
		if slices.ContainsFunc(r.changesOf(r.life[i]), test) {
			return true
		}
	}
	return false
}

// item returns one item as it was before a change and after it. Either is nil if the array did not have it.
func (c change) item(id string) (was, is items.Item) {
	if !c.slot.HasItems() {
		return nil, nil
	}
	return itemsByID(c.base)[id], itemsByID(c.value)[id]
}

// strays reports whether the author of an op had an item on show that no earlier op had added.
func (r *record) strays(o *op, id string) bool {
	shows := func(c change) bool { was, _ := c.item(id); return was != nil }
	adds := func(c change) bool { was, is := c.item(id); return was == nil && is != nil }
	return slices.ContainsFunc(r.changesOf(o), shows) && !r.anyBefore(o, adds)
}

// liesOnRejected reports whether a write may have been made on top of a rejected one to the same field.
func (r *record) liesOnRejected(w change) bool {
	return slices.ContainsFunc(r.rejectedBefore(w.by, r.key), func(o *op) bool {
		return slices.ContainsFunc(w.slot.Field(), func(s *lens.Slot) bool { return o.Find(s.ID) != nil })
	})
}

// needItems requires that one form of an array has just the items that were added and not removed, each as it was last changed in any form.
func (r *record) needItems(s *lens.Slot, lives map[string]*itemLife) {
	if !r.isShown(s) {
		return
	}
	final := r.read(s)
	present := itemsByID(final)
	if len(present) != len(items.IDs(final.Decode())) {
		r.fail("P3", "%s has an item twice", s.Def.Name)
	}
	for id := range present {
		if lives[id] == nil {
			r.fail("P3", "%s has the item %s, which no applied edit added", s.Def.Name, id)
		} else if lives[id].remover != nil {
			r.fail("P1", "%v removed the item %s from %s, and it is there", lives[id].remover, id, s.Def.Name)
		}
	}
	for id, life := range lives {
		if life.remover == nil && present[id] == nil {
			r.fail("P1", "%v added the item %s to %s, and nobody removed it, and it is gone", life.adder, id, s.Def.Name)
		}
		for name := range s.Def.Type.Of.Fields {
			if c, isKnown := life.fields[name]; isKnown && present[id] != nil && encode(present[id][name]) != c.value {
				r.fail("P1", "%v last changed %s of the item %s, to %s, and it reads %s", c.by, name, id, show(c.value), show(encode(present[id][name])))
			}
		}
	}
}

// isShown reports whether any version has a slot as a field. The others only help a lens.
func (r *record) isShown(s *lens.Slot) bool {
	for _, v := range r.Last.Catalog().Versions() {
		for i := range v.Tables {
			if v.Tables[i].PathOf(s.ID) != "" {
				return true
			}
		}
	}
	return false
}

// lastThatStands returns the last of some ops that has left anything for a delete to hide. One that only removes or
// reorders items has not, and nor has one whose items were removed later.
func (r *record) lastThatStands(work []*op) *op {
	removed := map[string]bool{}
	for _, o := range slices.Backward(work) {
		for _, w := range r.changesOf(o) {
			if w.base == "" || !r.mergesByID(w.slot.Field()) {
				return o
			}
			was, is := itemsByID(w.base), itemsByID(w.value)
			for id, item := range is {
				if !removed[id] && encode(was[id]) != encode(item) {
					return o
				}
			}
			for id := range was {
				removed[id] = removed[id] || is[id] == nil
			}
		}
		if o.Create {
			return o
		}
	}
	return nil
}

func itemsByID(array value.Raw) map[string]items.Item {
	byID := map[string]items.Item{}
	if array != "" {
		list, _ := array.Decode().([]any)
		for _, item := range list {
			byID[items.ID(item)], _ = item.(items.Item)
		}
	}
	return byID
}

// actsBlindly reports whether an op had to guess at an item that had been written in another form, and so may have values that the op's
// version cannot show. So it does if the op removes an item to which such a write gave a value that was not on show.
func (r *record) actsBlindly(o *op, id string) bool {
	return slices.ContainsFunc(r.changesOf(o), func(own change) bool {
		notes := o.Find(own.slot.ID).Items
		shown, saved := own.item(id)
		isGuess, isRemoval := notes != nil && slices.Contains(notes.Guessed, id), shown != nil && saved == nil
		return (isGuess || isRemoval) && r.anyBefore(o, func(c change) bool {
			was, is := c.item(id)
			isWritten := c.slot.ID != own.slot.ID && is != nil && encode(was) != encode(is)
			return isWritten && (isGuess || items.Hides(is, shown))
		})
	})
}
