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

// itemsByName returns the items of an array by their keys, or else by their ids, and those that are left over.
func itemsByName(array any, key string) (named map[string]object, others []any) {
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
			named[string(name)] = fields
		}
	}
	return named, others
}

// nameAuthors adds to the overwrites of a write those with the authors of the changes that it meets, and then notes its own. A
// writer who changed only other things need not be told, so long as the write merges.
func (r *record) nameAuthors(t *Translator, set Set, m *meeting, onTop bool, from *Origin, overwrites []Conflict) []Conflict {
	key, ok := t.keyOfItems(set.Slot, from)
	if !ok || len(m.met) == 0 {
		return overwrites
	}
	last, c := m.met[len(m.met)-1], r.cells[len(r.cells)-1]
	if set.Base == nil && last.slot == set.Slot && last.contested == nil {
		set.Base = &last.value
	} else if set.Base == nil {
		return overwrites
	}
	base, wereOthers := itemsByName(*set.Base, key)
	ours, areOthers := itemsByName(set.Value, key)
	own := note{Stamp: from.Stamp, slot: set.Slot}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(base)), slices.Collect(maps.Keys(ours))) {
		was, is := base[name], ours[name]
		if was == nil || is == nil || !reflect.DeepEqual(was["id"], is["id"]) {
			own.changed = append(own.changed, itemField{name, ""})
			continue
		}
		for _, field := range slices.Concat(slices.Collect(maps.Keys(was)), slices.Collect(maps.Keys(is))) {
			if !reflect.DeepEqual(was[field], is[field]) && !slices.Contains(own.changed, itemField{name, field}) {
				own.changed = append(own.changed, itemField{name, field})
			}
		}
	}
	if !reflect.DeepEqual(wereOthers, areOthers) {
		own.changed = append(own.changed, itemField{})
	}
	// meets reports whether a note may name what the write changes, and whether a value surely differs from the write's there.
	meets := func(n note, value any) (may, does bool) {
		theirs, _ := itemsByName(value, key)
		for _, a := range n.changed {
			for _, b := range own.changed {
				may = may || a.item == b.item && (a.field == b.field || a.field == "" || b.field == "" || n.slot != set.Slot)
				does = does || a == b && a.field != "" && !reflect.DeepEqual(theirs[a.item][a.field], ours[a.item][a.field])
			}
		}
		return may, does
	}
	var named []Conflict
	isRivalled := false
	for _, n := range r.notes {
		for _, told := range overwrites {
			may, does := meets(n, told.Value)
			if !may || from.Saw(n.Stamp) || !slices.Contains(t.marks(set.Slot), n.slot) || told.Lost.Position < n.Position {
				continue
			}
			if isRivalled = true; told.Lost.Position > n.Position && n.Author != from.Author {
				isSure := does && n.slot == set.Slot && c.contested == nil && len(r.notes) < 16 && len(n.changed) <= 16 && len(m.rivals) == 1
				told.Lost, told.Required, told.Once = n.Stamp, told.Required && isSure, true
				named = append(named, told)
			}
		}
	}
	for i := range overwrites {
		told := &overwrites[i]
		at := slices.IndexFunc(r.notes, func(n note) bool {
			return n.Position == told.Lost.Position && slices.Contains(t.marks(set.Slot), n.slot)
		})
		if m.replaces || !isRivalled && !onTop || slices.Contains(own.changed, itemField{}) || t.memories(set.Slot, max(from.Latest, from.Version)) > 1 || at < 0 {
			continue
		}
		_, does := meets(r.notes[at], told.Value)
		told.Required = told.Required && does
	}
	for i, n := range r.notes {
		if from.Saw(n.Stamp) && slices.Contains(t.marks(set.Slot), n.slot) && len(own.changed) <= 16 {
			r.notes[i].changed = slices.DeleteFunc(slices.Clone(n.changed), func(a itemField) bool {
				return slices.Contains(own.changed, a) || slices.Contains(own.changed, itemField{a.item, ""})
			})
		}
	}
	r.notes = append(r.notes, own)
	return append(overwrites, named...)
}
