package reference

import (
	"encoding/json"
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// This file is "Notes" in section 7.1 of the spec. It forgets nothing, so it demands a note's conflict only while the notes are few.

// A note is a write to an array whose items have ids, with what it has changed.
type note struct {
	Stamp
	slot    schema.Slot
	changed []itemField
	// doubtful are those of them that a write has replaced, unless it was past one of the limits that this file leaves out.
	doubtful []itemField
	// hasLost says that a write has replaced a change, which is no longer among them.
	hasLost bool
	// follows is set in an array's first note. It is the position of the write before, for which the unknown change stands.
	follows uint64
}

// An itemField is an item's name, and a field or "" for the whole item. With no name it stands for changes that have none.
type itemField struct{ item, field string }

// keyOfItems returns the key of a slot's items, and whether they have ids there or behind a lens.
func (t *Translator) keyOfItems(slot schema.Slot, from *Origin) (key string, ok bool) {
	keyed := slot
	t.carry(slot, func(l lens, up bool) {
		if inputs, to := l.sides(up); !t.slot(keyed).Type.Keyed && l.Kind == schema.Itemwise && len(inputs) > 1 && l.version <= max(from.Latest, from.Version) {
			keyed = to[0]
		}
	})
	for _, l := range t.lenses {
		if l.Items != nil && l.Introduces[0] == keyed {
			key = l.Items.Key
		}
	}
	return key, t.slot(slot).Type.Of != nil && t.slot(keyed).Type.Keyed
}

// itemsByName returns the items of an array by their keys, or else by their ids, those names in order, and the items that are left over.
func itemsByName(array any, key string) (named map[string]object, order []string, others []any) {
	items, _ := array.([]any)
	named = map[string]object{}
	for _, item := range items {
		fields, _ := item.(object)
		name, _ := json.Marshal(fields[key])
		if fields[key] == nil {
			name, _ = json.Marshal(fields["id"])
		}
		if string(name) == "null" || named[string(name)] != nil {
			others = append(others, item)
		} else {
			named[string(name)], order = fields, append(order, string(name))
		}
	}
	return named, order, others
}

// nameAuthors adds to the overwrites of a write those with the authors of the changes that it meets, and then notes its own. A
// writer who changed only other things need not be told, so long as the write merges.
func (r *record) nameAuthors(t *Translator, set Set, m *meeting, onTop bool, from *Origin, overwrites []Conflict) []Conflict {
	key, ok := t.keyOfItems(set.Slot, from)
	if !ok || len(m.met) == 0 {
		return overwrites
	}
	last, own := m.met[len(m.met)-1], note{Stamp: from.Stamp, slot: set.Slot}
	notes := slices.DeleteFunc(slices.Clone(r.notes), func(n note) bool { return !slices.Contains(t.marks(set.Slot), n.slot) })
	if len(notes) == 0 {
		own.follows = last.Position
	}
	if set.Base == nil && last.slot == set.Slot && last.contested == nil {
		set.Base = &last.value
	} else if set.Base == nil {
		own.changed = []itemField{{}}
		r.notes = append(r.notes, own)
		return overwrites
	}
	base, wasOrder, wereOthers := itemsByName(*set.Base, key)
	ours, order, areOthers := itemsByName(set.Value, key)
	for _, name := range slices.Concat(wasOrder, order) {
		was, is := base[name], ours[name]
		if was == nil || is == nil || !reflect.DeepEqual(was["id"], is["id"]) {
			if !slices.Contains(own.changed, itemField{name, ""}) {
				own.changed = append(own.changed, itemField{name, ""})
			}
			continue
		}
		for _, field := range slices.Concat(slices.Collect(maps.Keys(was)), slices.Collect(maps.Keys(is))) {
			if !reflect.DeepEqual(was[field], is[field]) && !slices.Contains(own.changed, itemField{name, field}) {
				own.changed = append(own.changed, itemField{name, field})
			}
		}
	}
	isLacking := func(name string) bool { return base[name] == nil || ours[name] == nil }
	if !reflect.DeepEqual(wereOthers, areOthers) || !slices.Equal(slices.DeleteFunc(wasOrder, isLacking), slices.DeleteFunc(order, isLacking)) {
		own.changed = append(own.changed, itemField{})
	}
	// meets reports whether a note may name what the write changes, and whether a value surely differs from the write's there.
	meets := func(n note, value any) (may, does bool) {
		theirs, _, _ := itemsByName(value, key)
		for _, a := range n.changed {
			for _, b := range own.changed {
				may = may || a.item == b.item && (a.field == b.field || a.field == "" || b.field == "" || n.slot != set.Slot)
				does = does || a == b && a.field != "" && !slices.Contains(n.doubtful, a) && !reflect.DeepEqual(theirs[a.item][a.field], ours[a.item][a.field])
			}
		}
		return may, does
	}
	horizon := max(from.Latest, from.Version)
	// An item of another slot is comparable unless a lens converts it.
	isComparable := func(n note) bool {
		return n.slot == set.Slot || t.memories(set.Slot, horizon) <= 1 && t.memories(n.slot, horizon) <= 1
	}
	var named []Conflict
	isRivalled, isVague := false, slices.Contains(own.changed, itemField{})
	for _, n := range notes {
		if from.Saw(n.Stamp) {
			continue
		}
		isVague = isVague || slices.ContainsFunc(n.changed, func(a itemField) bool {
			return a.field == "" && (a.item == "" || slices.ContainsFunc(own.changed, func(b itemField) bool { return a.item == b.item }))
		})
		// It is sure to be told if only one rival can hold the note, and the cells are too few for a chained conflict.
		holders := slices.DeleteFunc(slices.Clone(m.rivals), func(c *cell) bool { return c.Position < n.Position })
		isSure := len(holders) == 1 && len(m.met) <= 8 && isComparable(n) && len(n.changed) <= 16 && !r.hasHadManyNotes
		for _, told := range overwrites {
			may, does := meets(n, told.Value)
			if !may || told.Lost.Position < n.Position {
				continue
			}
			if isRivalled = true; told.Lost.Position > n.Position && n.Author != from.Author {
				told.Lost, told.Required, told.Once = n.Stamp, told.Required && does && isSure && told.Lost == holders[0].Stamp, true
				named = append(named, told)
			}
		}
	}
	isAdrift := false // its base may hold a rejected value
	for _, told := range overwrites {
		theirs, _, _ := itemsByName(told.Value, key)
		for _, b := range own.changed {
			isAdrift = isAdrift || onTop && b.field != "" && !reflect.DeepEqual(theirs[b.item][b.field], base[b.item][b.field])
		}
	}
	for i := range overwrites {
		told := &overwrites[i]
		at := slices.IndexFunc(notes, func(n note) bool { return n.Position == told.Lost.Position })
		if m.replaces || !isRivalled && !isAdrift || isVague || t.memories(set.Slot, horizon) > 1 || at < 0 {
			continue
		}
		_, does := meets(notes[at], told.Value)
		told.Required = told.Required && does
	}
	overwrites = r.replace(t, itemWrite{own, key, base, ours}, m, from, overwrites)
	for i, n := range r.notes {
		if from.Saw(n.Stamp) && slices.Contains(t.marks(set.Slot), n.slot) && len(own.changed) <= 16 {
			r.notes[i].changed = slices.DeleteFunc(slices.Clone(n.changed), func(a itemField) bool {
				return a.item != "" && (slices.Contains(own.changed, a) || slices.Contains(own.changed, itemField{a.item, ""}))
			})
		}
	}
	r.notes = append(r.notes, own)
	left := slices.DeleteFunc(slices.Clone(r.notes), func(n note) bool { return len(n.changed) == 0 })
	r.hasHadManyNotes = r.hasHadManyNotes || len(left) >= 32 // one more stands for the writes before the first
	return append(overwrites, named...)
}

// An itemWrite is a write's note, with the items of its base and of its value.
type itemWrite struct {
	note
	key        string
	base, ours map[string]object
}

// replace takes out of the unseen notes the changes that a write has replaced, if the conditions for leaving out overwrites
// hold. It returns the write's overwrites, but for those with an author who has nothing more to lose to it.
func (r *record) replace(t *Translator, w itemWrite, m *meeting, from *Origin, overwrites []Conflict) []Conflict {
	isComparable := func(slot schema.Slot) bool {
		key, ok := t.keyOfItems(slot, from)
		return ok && key == w.key && t.memories(slot, max(from.Latest, from.Version)) <= 1
	}
	changes := func(item string) bool {
		return slices.ContainsFunc(w.changed, func(b itemField) bool { return b.item == item })
	}
	losers := slices.DeleteFunc(slices.Clone(m.rivals), func(c *cell) bool { return c.lostUpTo(from) == 0 })
	if m.replaces || changes("") || !isComparable(w.slot) || slices.ContainsFunc(losers, func(c *cell) bool {
		theirs, _, others := itemsByName(c.value, w.key)
		return !isComparable(c.slot) || others != nil ||
			slices.ContainsFunc(w.changed, func(b itemField) bool { return (w.base[b.item] == nil) != (theirs[b.item] == nil) })
	}) {
		return overwrites
	}
	replaced, mayClash, isSure := map[int][]itemField{}, map[uint64]bool{}, len(m.met) <= 8 && len(w.changed) <= 16 && !r.hasHadManyNotes
	for i, n := range r.notes {
		if !slices.Contains(t.marks(w.slot), n.slot) {
			continue
		} else if n.follows > from.Seen {
			return overwrites
		} else if from.Saw(n.Stamp) || len(n.changed) == 0 {
			continue
		}
		holder := slices.IndexFunc(losers, func(c *cell) bool { return c.lostUpTo(from) >= n.Position })
		if holder < 0 || !isComparable(n.slot) || len(n.changed) > 16 ||
			slices.ContainsFunc(n.changed, func(a itemField) bool { return a.item == "" || a.field == "" && changes(a.item) }) {
			return overwrites
		}
		theirs, _, _ := itemsByName(losers[holder].value, w.key)
		for _, a := range n.changed {
			differs := slices.Contains(w.changed, a) && !reflect.DeepEqual(theirs[a.item][a.field], w.ours[a.item][a.field])
			if differs && n.Author == from.Author && !slices.Contains(n.doubtful, a) {
				return overwrites
			} else if differs {
				replaced[i] = append(replaced[i], a)
			}
			// It may also clash with the removal of its item, or with another form of its field.
			_, isShared := t.slot(w.slot).Type.Of.Fields[a.field]
			if differs || slices.Contains(w.changed, itemField{a.item, ""}) || changes(a.item) && !isShared {
				mayClash[n.Position], isSure = true, isSure && n.Author != from.Author
			}
		}
		isSure = isSure && len(n.doubtful) == 0 && (i == 0 || r.notes[i-1].Position != n.Position)
	}
	if isSure && len(replaced) > 0 {
		overwrites = slices.DeleteFunc(overwrites, func(told Conflict) bool {
			return !mayClash[told.Lost.Position] && slices.ContainsFunc(r.notes, func(n note) bool { return n.hasLost && n.Stamp == told.Lost })
		})
	}
	for i, fields := range replaced {
		if n := &r.notes[i]; isSure {
			n.changed, n.hasLost = slices.DeleteFunc(slices.Clone(n.changed), func(a itemField) bool { return slices.Contains(fields, a) }), true
		} else {
			n.doubtful = slices.Concat(n.doubtful, fields)
		}
	}
	return overwrites
}

// lostUpTo returns the position of the last write in a cell that an author had not seen, or 0.
func (c *cell) lostUpTo(from *Origin) uint64 {
	if !from.Saw(c.Stamp) {
		return c.Position
	} else if with := c.withFor(from); with != nil && !from.Saw(*with) {
		return with.Position
	}
	return 0
}
