package lens

import (
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// To keep one side of an overwrite is to choose what the two sides fought over, and nothing else. Suppose that an old app's
// street beat a new app's, and that the new app's postcode merged. To write the old app's address again would put the old
// postcode back. So we work out the record with each side winning, and make only the change from the one to the other.

// keeping returns the write that makes one side of an overwrite, c.Lost or c.Won, stand in a record that has these cells.
// It returns nothing if that side stands already.
func (t *Translator) keeping(cells []Cell, c *Conflict, side *Cell) []Set {
	s, lost := t.slot(side.Slot), t.slot(c.Lost.Slot)
	if s == nil || lost == nil || t.slot(c.Won.Slot) == nil {
		return []Set{{Slot: side.Slot, Value: side.Value}}
	}
	marked := slices.DeleteFunc(slices.Clone(s.graph.slots), func(other *slot) bool { return !s.sets(other) })
	after := t.rewritten(cells, side)
	isInDoubt := c.Won.tracked() || c.Won.rebased()
	if !isInDoubt && c.Lost.Value != "" && c.Won.Value != "" {
		if sets, ok := t.keepingItems(cells, c, side); ok {
			return sets
		}
	}
	// A sum's difference would count twice.
	isSum := func(s *slot) bool { return t.rule(s, strangerAt(side)) == Sum }
	if isInDoubt && c.Lost.Value != "" {
		after = t.keepingInDoubt(cells, c, side)
	} else if c.Lost.Value != "" && c.Won.Value != "" && (len(s.route) > 0 || s.origin.ruled) && !slices.ContainsFunc(marked, isSum) {
		chosen, other := t.rewritten(t.rewritten(cells, &c.Lost), &c.Won), t.rewritten(t.rewritten(cells, &c.Won), &c.Lost)
		if c.Won.Base != "" {
			base := Cell{Set: Set{Slot: c.Won.Slot, Value: c.Won.Base.Apply(c.Won.Value)}}
			saw := t.rewritten(cells, &base)
			chosen = t.changed(t.rewritten(saw, &c.Lost), &c.Won, state{value: base.Value.Decode()}, c.Won.Value.Decode())
			other = t.changed(chosen, &c.Lost, t.stateOf(lost, saw), c.Lost.Value.Decode())
		}
		if side == &c.Lost {
			chosen, other = other, chosen
		}
		if wanted := t.stateOf(s, chosen); !wanted.untranslated {
			after = t.changed(cells, side, t.stateOf(s, other), wanted.value)
		}
	}
	states := t.statesOf(marked, after)
	if same(states, t.statesOf(marked, cells)) {
		return nil
	}
	raw, _ := value.Encode(states[slices.Index(marked, s)].value) // it came from a fold
	return []Set{{Slot: s.id, Value: raw}}
}

// keepingInDoubt returns some cells followed by the write that keeps one side of a conflict whose winner had seen the
// loser. To keep the lost side is to take back the winner's change, and no other. To keep the winner is to make it again if that has been done.
func (t *Translator) keepingInDoubt(cells []Cell, c *Conflict, side *Cell) []Cell {
	undone := c.Before
	if len(undone) == 0 {
		undone = t.rewritten(cells, &c.Lost)
	}
	done := t.rewritten(undone, &c.Won)
	change := func(of *Cell, from, to []Cell) (_ []Cell, changes bool) {
		s := t.slot(of.Slot)
		present := t.stateOf(s, cells).value
		merged, _ := threeway.Changes(t.stateOf(s, from).value, present, t.stateOf(s, to).value)
		raw, _ := value.Encode(merged) // it came from folds
		if same(merged, present) {
			return cells, false
		}
		return t.rewritten(cells, &Cell{Set: Set{Slot: s.id, Value: raw}}), true
	}
	after, stands := change(&c.Lost, done, undone)
	if side == &c.Lost {
		return after
	} else if stands {
		return cells
	}
	after, _ = change(&c.Won, undone, done)
	return after
}

// An itemSet is the items of an array, with the ids of their rows in order.
type itemSet struct {
	ids  []string
	byID map[string]any
}

// A nullItem is how an itemSet holds a null, which an array of JSON may have as an item. Nil means that there is no item.
type nullItem struct{}

// itemValue returns an item of an itemSet as its array has it.
func itemValue(item any) any {
	if _, isNull := item.(nullItem); isNull {
		return nil
	}
	return item
}

// asItem is the inverse of [itemValue].
func asItem(v any) any {
	if v == nil {
		return nullItem{}
	}
	return v
}

func (s *itemSet) put(id string, item any) {
	if _, has := s.byID[id]; !has {
		s.ids = append(s.ids, id)
	}
	s.byID[id] = item
}

func (s *itemSet) remove(id string) {
	s.ids = slices.DeleteFunc(s.ids, func(other string) bool { return other == id })
	delete(s.byID, id)
}

// get returns nil if there is no such item, or no set.
func (s *itemSet) get(id string) any {
	if s == nil {
		return nil
	}
	return s.byID[id]
}

func (s *itemSet) encode() value.Raw {
	return encodeArray(expr.MapItems(s.ids, func(id string) any { return itemValue(s.get(id)) }))
}

// itemsIn returns the items that s has in some cells of a record, by the ids of the rows that another slot gives them, or nil if a lens fails on either.
func (t *Translator) itemsIn(record string, cells []Cell, s, rows *slot) *itemSet {
	own, identified := t.stateOf(s, cells), t.stateOf(rows, cells)
	values, isArray := own.value.([]any)
	ids := keyed(identified.value)
	if own.untranslated || identified.untranslated || !isArray && own.value != nil || len(values) != len(ids) {
		return nil
	}
	items := &itemSet{byID: map[string]any{}}
	for i, item := range ids {
		id := rowID(record, item)
		for items.get(id) != nil {
			id += "+"
		}
		items.put(id, asItem(values[i]))
	}
	return items
}

// keepingItems is [Translator.keeping] for an array that some version shows as records, and reports false for any other. Each side
// holds a whole array, with whatever others had or had not added by then. So the sides are compared item by item, and only an
// item that both have changed, in different ways, is written.
func (t *Translator) keepingItems(cells []Cell, c *Conflict, side *Cell) (_ []Set, ok bool) {
	s := t.slot(side.Slot)
	at := slices.IndexFunc(t.extracted, s.sets)
	if at < 0 || !t.slot(c.Lost.Slot).sets(t.extracted[at]) || !t.slot(c.Won.Slot).sets(t.extracted[at]) {
		return nil, false
	}
	rows := t.extracted[at]
	for _, cell := range [...]*Cell{&c.Lost, &c.Won, side} {
		if t.slot(cell.Slot).def.Type.Keyed {
			rows = t.slot(cell.Slot)
		}
	}
	ground := t.withAllItems(cells, c, rows)
	kept, fight, whole := t.itemsIn(c.ID, cells, s, rows), t.fightIn(ground, c, s, rows), t.fightIn(ground, c, rows, rows)
	if kept == nil || fight == nil || whole == nil {
		return nil, false
	}
	present := kept.encode()
	if fight.settle(kept, whole, side == &c.Won); same(kept.encode().Decode(), present.Decode()) {
		return nil, true
	}
	return []Set{{Slot: s.id, Value: kept.encode()}}, true
}

// withAllItems returns some cells followed by an array of every item that a conflict knows, each once. An array without ids
// takes them from the one that it is written over, and so gets those that it had in the merge.
func (t *Translator) withAllItems(cells []Cell, c *Conflict, rows *slot) []Cell {
	hasIDs := func(cell Cell) bool { return t.slot(cell.Slot) != nil && t.slot(cell.Slot).def.Type.Keyed }
	var sides [][]Cell
	for _, cell := range [...]*Cell{baseCell(c.losersCell()), &c.Won, baseCell(&c.Won), &c.Lost} {
		if cell != nil && hasIDs(*cell) {
			sides = append(sides, t.rewritten(cells, cell))
		}
	}
	sources, before := sides, c.Before
	if len(before) == 0 {
		before = cells
	}
	// Until a newer app writes, or two writes merge, an item's id changes with its content. The merge went by the winner's.
	if len(sides) == 0 || slices.ContainsFunc(before, func(cell Cell) bool { return hasIDs(cell) || cell.contested() }) {
		// The writes that have merged since the loser's may have removed some of its items.
		var removed [][]Cell
		for _, cell := range c.Before {
			if cell.Position > c.Lost.Position && cell.Base != "" && hasIDs(cell) {
				removed = append(removed, t.rewritten(nil, baseCell(&cell)))
			}
		}
		sources = slices.Concat([][]Cell{before}, removed, sides, [][]Cell{c.Before})
	}
	known := &itemSet{byID: map[string]any{}}
	for _, source := range sources {
		if items := t.itemsIn(c.ID, source, rows, rows); items != nil {
			for _, id := range items.ids {
				known.put(id, items.get(id))
			}
		}
	}
	// The merge may have given an item of the context the id that the winner knew it by.
	if met := t.itemsIn(c.ID, c.Before, rows, rows); met != nil && c.Won.contested() && hasIDs(c.Won) {
		lasting := []*itemSet{t.itemsIn(c.ID, append(slices.Clip(c.Before), c.Won), rows, rows)}
		for _, side := range sides {
			lasting = append(lasting, t.itemsIn(c.ID, side, rows, rows))
		}
		for _, id := range met.ids {
			if expr.IsGuessed(rawID(met.get(id))) && !slices.ContainsFunc(lasting, func(items *itemSet) bool { return items.get(id) != nil }) {
				known.remove(id)
			}
		}
	}
	return t.withItems(cells, rows, known)
}

func (t *Translator) withItems(cells []Cell, rows *slot, items *itemSet) []Cell {
	return t.rewritten(cells, &Cell{Set: Set{Slot: rows.id, Value: items.encode()}})
}

// losersCell returns the loser's cell as the record had it, or nil. Unless that had itself to merge, its value is what the array then was.
func (c *Conflict) losersCell() *Cell {
	isLoser := func(b Cell) bool { return b.Position == c.Lost.Position && b.Slot == c.Lost.Slot && !b.tracked() }
	if i := slices.IndexFunc(c.Before, isLoser); i >= 0 {
		return &c.Before[i]
	}
	return nil
}

// baseCell returns a cell whose value is another's base, or nil if there is none.
func baseCell(c *Cell) *Cell {
	if c == nil || c.Base == "" {
		return nil
	}
	return &Cell{Set: Set{Slot: c.Slot, Value: c.Base.Apply(c.Value)}}
}

// An itemFight has the two sides of an overwrite of an array, and the bases of the winner and the loser if they are known.
type itemFight struct {
	lost, won, base, losersBase *itemSet
	// met is the array as the winner met it, if other writes had merged with the loser's.
	met *itemSet
	// isExact says that a server has made the winning write, and that lost is the very array which this replaced.
	isExact bool
	// takesAway says that a server has made the winning write, with no base, only to take an item away.
	takesAway bool
}

// fightIn returns a conflict's arrays as s would show them after some cells, or nil if a lens fails on either side.
func (t *Translator) fightIn(ground []Cell, c *Conflict, s, rows *slot) *itemFight {
	read := func(cell *Cell, cells []Cell, s *slot) *itemSet {
		if cell == nil {
			return nil
		}
		return t.itemsIn(c.ID, t.rewritten(cells, cell), s, rows)
	}
	// As in the merge, a write's value takes its ids from its base alone.
	sides := func(cell, base *Cell) (_, _ *itemSet) {
		over := ground
		if seen := read(base, ground, rows); seen != nil {
			over = t.withItems(ground, rows, seen)
		}
		return read(cell, over, s), read(base, ground, s)
	}
	f := new(itemFight)
	f.lost, f.losersBase = sides(&c.Lost, baseCell(c.losersCell()))
	if f.won, f.base = sides(&c.Won, baseCell(&c.Won)); f.lost == nil || f.won == nil {
		return nil
	} else if f.base != nil && !c.Won.contested() && !t.slot(c.Won.Slot).def.Type.Keyed {
		return &itemFight{lost: f.base, won: f.won, isExact: true}
	}
	if slices.ContainsFunc(c.Before, func(b Cell) bool { return b.contested() && b.Position > c.Lost.Position }) {
		f.met = t.itemsIn(c.ID, c.Before, s, rows)
	}
	// To remove an item is to overwrite all that it has in fields which the remover cannot see.
	if visible := read(baseCell(&c.Won), nil, s); s == rows && f.base != nil && visible != nil && len(visible.ids) == len(f.base.ids) {
		for i, id := range f.base.ids {
			if f.won.get(id) == nil {
				f.base.put(id, withID(visible.get(visible.ids[i]), rawID(f.base.get(id))))
			}
		}
	}
	f.takesAway = f.base == nil && c.Won.Launch > 0 && slices.ContainsFunc(f.lost.ids, func(id string) bool { return f.won.get(id) == nil })
	return f
}

// outcomes returns an item as it is if the loser wins, and if the winner does. It returns neither if it was not fought over.
func (f *itemFight) outcomes(id string) (lost, won any) {
	was, saw := f.base.get(id), f.losersBase.get(id)
	if lost, won = f.lost.get(id), f.won.get(id); f.losersBase != nil && same(saw, lost) {
		return nil, nil
	} else if was != nil && saw != nil && lost != nil {
		lost = changedItem(saw, was, lost)
	}
	// The loser's array lacks what has merged since, such as the winner's own earlier changes. Those were not the loser's doing.
	if stood := f.met.get(id); f.met != nil && (stood != nil && lost == nil || stood == nil && was == nil) {
		return nil, nil
	} else if stood != nil && was != nil && lost != nil {
		lost = whereChanged(was, stood, lost)
	}
	if f.base != nil && (same(was, lost) || same(was, won)) || f.takesAway && won != nil {
		return nil, nil
	} else if was != nil && lost != nil && won != nil {
		return changedItem(was, won, lost), changedItem(was, lost, won)
	}
	return lost, won
}

// settle makes one side stand in the present items. whole is the same fight in a slot that has ids.
func (f *itemFight) settle(kept *itemSet, whole *itemFight, keepsWinner bool) {
	ids, side, others := slices.Clip(f.lost.ids), f.lost, f.base
	if f.isExact {
		others = f.won
	}
	if others != nil {
		ids = append(ids, slices.DeleteFunc(slices.Clone(others.ids), func(id string) bool { return f.lost.get(id) != nil })...)
	}
	for _, id := range ids {
		to, from := f.lost.get(id), f.won.get(id)
		if to != nil && from != nil {
			to, from = f.outcomes(id)
		} else if lost, won := whole.outcomes(id); lost == nil && won == nil {
			continue // what was lost to a removal may be in a field that this slot lacks
		}
		if keepsWinner {
			from, to, side = to, from, f.won
		}
		switch at := slices.Index(kept.ids, id); {
		case same(from, to):
		case at >= 0 && to == nil:
			kept.remove(id)
		case at >= 0 && from != nil:
			kept.put(id, changedItem(from, kept.get(id), to))
		case at >= 0 && !keepsWinner && !isStub(whole.base.get(id)) && f.base.get(id) != nil: // it is back already, but may lack the loser's change
			kept.put(id, changedItem(f.base.get(id), kept.get(id), to))
		case at < 0 && from == nil:
			kept.ids, kept.byID[id] = slices.Insert(kept.ids, min(slices.Index(side.ids, id), len(kept.ids)), id), to
		}
	}
}

// whereChanged returns an item with the fields of ours in which stood differs from it.
func whereChanged(was, stood, ours any) any {
	former, isObject := was.(map[string]any)
	own, isObjectToo := ours.(map[string]any)
	if !isObject || !isObjectToo {
		if same(was, stood) {
			return was
		}
		return ours
	}
	met, _ := stood.(map[string]any)
	item := map[string]any{}
	for _, fields := range [...]map[string]any{former, own} {
		for name := range fields {
			if item[name] = own[name]; same(former[name], met[name]) {
				item[name] = former[name]
			}
			if item[name] == nil {
				delete(item, name)
			}
		}
	}
	return item
}

// rawID returns the id that an item has in its array, or "".
func rawID(item any) string {
	object, _ := item.(map[string]any)
	return text(object["id"])
}

// isStub reports whether there is no item, or only the id of one.
func isStub(item any) bool {
	object, _ := item.(map[string]any)
	return len(object) <= 1
}

func changedItem(base, theirs, ours any) any {
	merged, _ := threeway.Changes(itemValue(base), itemValue(theirs), itemValue(ours))
	return asItem(merged)
}

// strangerAt returns the origin of a write that is made now, at the version of c, by somebody who has seen nothing.
func strangerAt(c *Cell) *Origin {
	return &Origin{Stamp: Stamp{Version: c.Version, Launch: 1}, Revision: math.MaxUint64}
}

// rewritten returns some cells followed by the value of c, as a write that merges with nothing.
func (t *Translator) rewritten(cells []Cell, c *Cell) []Cell {
	w := write{Translator: t, slot: t.slot(c.Slot), cell: Cell{Stamp: Stamp{Position: 1}, Set: Set{Slot: c.Slot, Value: c.Value}}, from: *strangerAt(c)}
	if w.slot != nil {
		w.trackWhole(cells)
	}
	return append(slices.Clip(cells), w.cell)
}

// changed returns some cells followed by a change to the slot of c, which merges with them as far as it can.
func (t *Translator) changed(cells []Cell, c *Cell, base state, to any) []Cell {
	from, _ := value.Encode(base.value) // both came from a cell or a fold
	raw, _ := value.Encode(to)
	cell, diff := Cell{Set: Set{Slot: c.Slot, Value: raw}}, value.MakeDiff(from, raw)
	cell.Position = 1 // so that a further change meets it
	w := write{Translator: t, slot: t.slot(c.Slot), cell: cell, op: new(Op), from: *strangerAt(c)}
	if !base.untranslated && !w.mergeAtOnce(cells, diff, 0) && w.meetsUnseen(cells) {
		w.contest(cells, diff)
	}
	return append(slices.Clip(cells), w.cell)
}

func (t *Translator) stateOf(s *slot, cells []Cell) state { return t.statesOf([]*slot{s}, cells)[0] }
