package schema

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// An ItemField is a field of the objects in an array or a map. It has no slot of its own, so to erase it rewrites that slot's values.
type ItemField struct {
	Slot Slot `json:"slot"`
	// Path leads from the slot's value to the field. Each step is the name of a field, or else [EachPart].
	Path []string `json:"path"`
}

// EachPart is the step of a path that leads to every part of an array or a map.
const EachPart = ""

// ErasedItemFields returns those that have been erased. For each such erasure, [Catalog.Erased] has the slot of its table.
func (c *Catalog) ErasedItemFields() []ItemField { return slices.Clip(c.erasedItemFields) }

// Remove deletes whatever a path leads to in a decoded value, and reports whether there was anything.
func Remove(v any, path []string) (found bool) {
	parts, _ := v.([]any)
	object, _ := v.(map[string]any)
	switch {
	case len(path) == 1:
		_, found = object[path[0]]
		delete(object, path[0])
		return found
	case path[0] != EachPart:
		return Remove(object[path[0]], path[1:])
	}
	for _, part := range slices.AppendSeq(parts, maps.Values(object)) {
		found = Remove(part, path[1:]) || found
	}
	return found
}

// itemField returns the field to which some names lead in a slot, if they lead to any.
func (c *Catalog) itemField(slot Slot, names []string) (_ ItemField, ok bool) {
	f, t := ItemField{Slot: slot}, c.Slot(slot).Type
	for _, name := range names {
		for ; t.Of != nil; t = *t.Of {
			f.Path = append(f.Path, EachPart)
		}
		if t, ok = t.Fields[name]; !ok {
			break
		}
		f.Path = append(f.Path, name)
	}
	return f, ok
}

func (f ItemField) names() []string {
	return slices.DeleteFunc(slices.Clone(f.Path), func(step string) bool { return step == EachPart })
}

// Equal reports whether two are the same field.
func (f ItemField) Equal(other ItemField) bool {
	return f.Slot == other.Slot && slices.Equal(f.Path, other.Path)
}

// FullPath returns the full path of one of a table's fields. An array that has been extracted goes by the name of its collection.
func (t *Table) FullPath(f Field) string {
	if t.Source != nil && t.Source.Kind == Items {
		return t.Collection()
	}
	return t.Collection() + "." + f.Path
}

// ItemFieldsOf is [Catalog.SlotsOf] for a field that version n has inside an array or a map, such as "inspections.photos.caption".
// It fails if the values may also be in a slot from which they cannot be taken alone.
func (c *Catalog) ItemFieldsOf(n uint32, path string) (fields []ItemField, _ error) {
	known := map[Slot][][]string{}
	add := func(names []string, slots ...Slot) {
		for _, slot := range slots {
			if slices.ContainsFunc(known[slot], func(other []string) bool { return slices.Equal(other, names) }) {
				continue
			} else if f, ok := c.itemField(slot, names); ok {
				fields, known[slot] = append(fields, f), append(known[slot], names)
			}
		}
	}
	for _, table := range c.Version(n).Tables {
		for _, field := range table.Fields {
			if rest, isInside := strings.CutPrefix(path, table.FullPath(field)+"."); isInside {
				add(strings.Split(rest, "."), field.Slot)
			}
		}
	}
	lenses := c.lensesBySlot()
	for i := 0; i < len(fields); i++ {
		for _, l := range lenses[fields[i].Slot] {
			if !l.carry(fields[i], add) || c.feeds(l, fields[i]) {
				return nil, fmt.Errorf("a step of version %d computes other values from %.80q, so its array or map can be erased only as a whole", l.Introduces[0].Version(), path)
			}
		}
	}
	return fields, nil
}

// lensesBySlot returns the lenses that consume or introduce each slot, oldest first.
func (c *Catalog) lensesBySlot() map[Slot][]*Lens {
	lenses := map[Slot][]*Lens{}
	for _, v := range c.Versions() {
		for i, l := range v.Lenses {
			for _, slot := range slices.Concat(l.Consumes, l.Introduces) {
				lenses[slot] = append(lenses[slot], &v.Lenses[i])
			}
		}
	}
	return lenses
}

// carry calls add with the places in which a lens can put the values of a field. It reports false if it can put them anywhere else.
func (l *Lens) carry(f ItemField, add func(names []string, slots ...Slot)) bool {
	if !slices.Contains(l.Consumes, f.Slot) && !slices.Contains(l.Introduces, f.Slot) {
		return true
	} else if l.Kind != Alter && l.Kind != Itemwise {
		return false
	}
	// A memory has the form of the other side.
	near, far := slices.Concat(l.Consumes[:1], l.Introduces[1:]), slices.Concat(l.Introduces[:1], l.Consumes[1:])
	items, names, isUp := cmp.Or(l.Items, new(ItemsLens)), f.names(), slices.Contains(near, f.Slot)
	lost, gained, depth := items.Older, items.Newer, len(items.Route)
	if !isUp {
		near, far, lost, gained = far, near, gained, lost
	}
	add(names, near...)
	isReached := len(names) > depth && slices.Equal(names[:depth], items.Route)
	switch {
	case !isReached || !slices.Contains(lost, names[depth]):
		add(names, far...)
	case len(l.Up)+len(l.Down) == 0: // it is only removed, or added
	case len(near) == 1 && len(far) == 1 && len(gained) == 1: // only a rename has no memory
		add(slices.Concat(items.Route, gained, names[depth+1:]), far...)
	default:
		for _, name := range lost {
			add(append(slices.Clip(items.Route), name), near...)
		}
		for _, name := range gained {
			add(append(slices.Clip(items.Route), name), far...)
		}
	}
	return true
}

// feeds reports whether a lens over items turns a field into the plain values of an older array, or starts another field from it.
func (c *Catalog) feeds(l *Lens, f ItemField) bool {
	if l.Items == nil || f.Slot != l.Consumes[0] && f.Slot != l.Introduces[0] {
		return false
	}
	names, older := f.names(), c.Slot(l.Consumes[0]).Type
	for _, name := range append(slices.Clip(l.Items.Route), EachPart) {
		for older.Of != nil {
			older = *older.Of
		}
		if name == EachPart {
			break
		} else if len(names) < 2 || names[0] != name {
			return false
		}
		names, older = names[1:], older.Fields[name]
	}
	return older.Kind != Object ||
		l.Items.Start != nil && slices.Contains(l.Items.Start.Inputs(), slices.Index(slices.Sorted(maps.Keys(older.Fields)), names[0]))
}

func (c *Catalog) eraseItemFields(fields []ItemField) error {
	for _, f := range fields {
		if c.Slot(f.Slot) == nil {
			return fmt.Errorf("there is no slot %d", f.Slot)
		} else if sound, ok := c.itemField(f.Slot, f.names()); !ok || !sound.Equal(f) {
			return fmt.Errorf("slot %d has no field at %q", f.Slot, f.Path)
		}
	}
	c.erased, c.erasedItemFields = append(slices.Clip(c.erased), c.Slot(fields[0].Slot).Table), slices.Concat(c.erasedItemFields, fields)
	return nil
}

// inheritErasedItemFields adds those of the catalog before. It leaves out a slot that a version in use depends on again,
// as a new child of a retired version may, since the values that are written there from then on are wanted.
func (c *Catalog) inheritErasedItemFields(before *Catalog) {
	areNeeded := func(fields ...ItemField) bool {
		trial := *c
		trial.erasedItemFields = fields
		return len(fields) > 0 && trial.checkErased() != nil
	}
	inherited := before.erasedItemFields
	if areNeeded(inherited...) {
		inherited = slices.DeleteFunc(slices.Clone(inherited), func(f ItemField) bool { return areNeeded(f) })
	}
	c.erasedItemFields = slices.Concat(inherited, c.erasedItemFields)
}

// hasErasedInside reports whether a field of a slot's items has been erased.
func (c *Catalog) hasErasedInside(slot Slot) bool {
	return slices.ContainsFunc(c.erasedItemFields, func(f ItemField) bool { return f.Slot == slot })
}
