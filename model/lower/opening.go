package lower

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A form's values prove that its user has seen whatever they show. They prove nothing about what its version cannot show, such as
// an item's photo or a finer figure. So where a save destroys such a value, it claims only what the device had when the form was opened.

// An Opening is what a device had seen when it first gave out the values of a form, or of a copy of a record.
type Opening struct {
	// Cursor has only the present epoch if IsUndated is set.
	Cursor    lens.Cursor
	Mine      []lens.Numbered
	IsUndated bool
}

// IsNewer reports whether an op's Base is surely newer than its record in a space, as read at a cursor. Values can come back, so it
// must have a newer entry of the present space, or differ in a field that had never been changed.
func IsNewer(t *lens.Translator, version uint32, n *lens.NamedOp, src lens.Space, read lens.Cursor, present lens.Space) bool {
	sh := t.ShapeNamed(version, n.Collection)
	doc, _ := t.Get(version, n.Collection, n.ID, src)
	if sh == nil || doc == nil {
		return false
	}
	for _, list := range sh.Lists {
		said, _ := lens.LookUp(n.Base, list.List.Path)
		entries, _ := said.([]any)
		for _, entry := range entries {
			if r := present.Record(list.Slot, text(members(entry)["id"])); r.Exists() && r.CreatedAt() > read.Position && r.CreatedAt() < lens.PendingPosition {
				return true
			}
		}
	}
	r := src.Record(sh.Slot, n.ID).WithOwnCells()
	rewritten := map[schema.Slot]bool{}
	for _, c := range r.Cells {
		for set := range c.All {
			rewritten[set.Slot] = rewritten[set.Slot] || c.Position != r.CreatedAt()
		}
	}
	for _, f := range sh.Shown {
		said, isSaid := lens.LookUp(n.Base, f.Path)
		if shown, _ := lens.LookUp(doc, f.Path); isSaid && !equal(said, shown) && !slices.ContainsFunc(f.Field(), func(s *lens.Slot) bool { return rewritten[s.ID] }) {
			return true
		}
	}
	return false
}

// date takes out of an op's sight the hidden values that it destroys, as far as they may be newer than its form.
func (d *draft) date(op *lens.Op) {
	sh := d.Shape(d.Version, op.Table)
	if d.opening == nil || sh == nil || !d.isOfForm && !op.WholeCopy {
		return
	}
	a := age{d, op, d.opening.Cursor}
	if d.opening.IsUndated { // even such a copy is no older than its record
		root, r := sh, d.now().Record(op.Table, op.ID)
		for root.List != nil && r.Exists() {
			root, r = root.Parent, d.now().Record(root.Parent.Slot, r.Text(root.Link.Slot))
		}
		if r.Exists() && r.CreatedAt() < lens.PendingPosition {
			a.since.Position = r.CreatedAt()
		}
	}
	switch {
	case op.Kind() == lens.Delete && d.isOfForm:
		a.dateDelete()
	case op.Kind() == lens.Delete: // a copy has all the work that is older than it is
		op.WholeCopy = slices.ContainsFunc(a.family(), func(key lens.Key) bool { return len(a.newCells(key)) > 0 })
	case d.isOfForm:
		for i := range op.Writes {
			a.dateWrite(sh, &op.Writes[i])
		}
	}
}

// An age is an op with the least that its author's device had read when its form was opened.
type age struct {
	*draft
	op    *lens.Op
	since lens.Cursor
}

func (a age) missed(record lens.Key, slot schema.Slot) {
	if record == a.op.Key {
		record = lens.Key{}
	}
	a.except(lens.Exception{Record: record, Slot: slot, Cursor: a.since})
	a.op.Seen.Mine = slices.DeleteFunc(slices.Clone(a.opening.Mine), func(n lens.Numbered) bool { return n.Writer == a.Writer })
}

func (a age) except(x lens.Exception) {
	if !slices.Contains(a.op.Seen.Except, x) {
		a.op.Seen.Except = append(a.op.Seen.Except, x)
	}
}

// newCells returns the logged cells of a record that the form may not have had.
func (a age) newCells(key lens.Key) []lens.Cell {
	return slices.DeleteFunc(a.now().Record(key.Table, key.ID).WithOwnCells().Cells, func(c lens.Cell) bool {
		isOld := c.Position <= a.since.Position && (c.Epoch == a.since.Epoch || a.opening.IsUndated)
		return isOld || c.Position >= lens.PendingPosition
	})
}

// news returns the slots in which those are a colleague's. A cell of several slots may hold anybody's work.
func (a age) news(key lens.Key) (slots []schema.Slot) {
	for _, c := range a.newCells(key) {
		for set := range c.All {
			if c.Wide != nil || c.Author != a.Device {
				slots = append(slots, set.Slot)
			}
		}
	}
	return slots
}

// family returns the op's record, and those that any version puts below it.
func (a age) family() []lens.Key {
	found, met := []lens.Key{a.op.Key}, map[lens.Key]bool{a.op.Key: true}
	for i := 0; i < len(found); i++ {
		for _, link := range a.Below(found[i].Table) {
			for id, r := range a.now().Children(link.Table, link.Slot, found[i].ID) {
				if key := (lens.Key{Table: link.Table, ID: id}); !met[key] && r.Text(link.Slot) == found[i].ID {
					found, met[key] = append(found, key), true
				}
			}
		}
	}
	slices.SortFunc(found, lens.Key.Compare)
	return found
}

func (a age) dateDelete() {
	for _, key := range a.family() {
		sh, news := a.Shape(a.Version, key.Table), a.news(key)
		switch {
		case len(news) == 0:
		case key == a.op.Key || sh != nil && sh.List != nil && sh.List.Form != schema.AsFirst:
			for _, hidden := range a.hiddenSlots(sh, key.ID) {
				if slices.Contains(news, hidden.Slot) {
					a.missed(key, hidden.Slot)
				}
			}
		default:
			a.missed(key, 0)
		}
	}
}

func (a age) dateWrite(sh *lens.Shape, w *lens.Write) {
	s := a.Slot(w.Slot)
	isHidden := func(slot schema.Slot) bool {
		return slot != s.ID && sh.BySlot[slot] == nil && slices.Contains(s.Field(), a.Slot(slot))
	}
	if s == nil || !slices.ContainsFunc(a.news(a.op.Key), isHidden) || a.ShowsAsDifference(w, a.Version) || !mayHold(s, w) {
		return
	}
	hasItems := slices.ContainsFunc(s.Field(), (*lens.Slot).HasItems)
	for _, item := range a.destroyedBy(a.op, sh, s, w) {
		switch {
		case !hasItems:
			a.missed(a.op.Key, s.ID)
		case !a.opening.IsUndated: // the server judges items by their record's cursor. Without a date, that would disown the visible values too
			a.missed(a.op.Key, 0)
		case item == "":
			a.except(lens.Exception{Slot: s.ID, NoCursor: true})
		default:
			markGuessed(w, item)
		}
	}
}

// mayHold reports whether a slot can take a write, which is yet to be validated.
func mayHold(s *lens.Slot, w *lens.Write) bool {
	return w.Value.Decode() == nil || s.Holds(w.Value.Decode())
}

// destroyedBy returns the hidden ids of the items in which a write destroys a value that is not on show, and "" for one outside any item.
func (d *draft) destroyedBy(op *lens.Op, sh *lens.Shape, s *lens.Slot, w *lens.Write) (ids []string) {
	key, laid := op.Key, lens.Overlay{Under: d.now(), Top: lens.NewState(d.Translator)}
	now := d.Fold(key.Table, d.now().Record(key.Table, key.ID).Cells)
	var shown []lens.Cell
	for _, form := range s.Field() {
		if form == s || sh.BySlot[form.ID] != nil {
			shown = append(shown, lens.Cell{Set: lens.Set{Slot: form.ID, Value: lens.Encoded(now[form.Index].Value)}})
		}
	}
	laid.Lay(&lens.Op{Address: op.Address, Writes: []lens.Write{*w}}, lens.Stamp{Position: draftPosition, Version: d.Version})
	implied, after := d.FoldField(s, shown), d.FoldField(s, laid.Record(key.Table, key.ID).Cells)
	for _, form := range s.Field() {
		in := func(state lens.Values) any {
			if s.HasItems() {
				return state[form.Index].Value
			}
			return form.Bare(state[form.Index].Value)
		}
		if !form.IsMemory() { // that has earlier values
			ids = append(ids, destroyed(in(now), in(implied), in(after), "")...)
		}
	}
	return ids
}

// destroyed compares a value with what the values on show imply, and with what it becomes.
func destroyed(now, implied, after any, item string) (ids []string) {
	if now == nil || equal(now, implied) || equal(now, after) {
		return nil
	}
	object, isObject := now.(map[string]any)
	if array, _ := now.([]any); len(array) > 0 && items.ID(array[0]) != "" {
		object = members(now)
	} else if !isObject {
		return []string{item}
	} else if id := items.ID(implied); id != "" {
		item = id
	}
	shown, next := members(implied), members(after)
	for name, part := range object {
		ids = append(ids, destroyed(part, shown[name], next[name], item)...)
	}
	if isObject && after == nil && len(ids) > 0 {
		return []string{item}
	}
	return ids
}

// members returns those of an object, or the items of an array by their hidden ids.
func members(v any) map[string]any {
	if object, isObject := v.(map[string]any); isObject {
		return object
	}
	array, _ := v.([]any)
	byID := make(map[string]any, len(array))
	for _, item := range array {
		byID[items.ID(item)] = item
	}
	return byID
}
