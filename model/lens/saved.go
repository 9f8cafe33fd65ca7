package lens

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// This file describes a form's save field by field, so that a device can compare it with an earlier one.

// A Saved is a field or a list for which a named op has both a value and a base.
type Saved struct {
	Path        string
	Base, Value value.Raw
	// Rule is its own merge setting. A list has none, and nor has a row's field.
	Rule schema.MergeRule
	// Merges says that two changes to it, or to something in it, would both stay.
	Merges bool
	// ShowsWhole says that it is an array or a map of plain values. A pending write may show in place of an earlier one, although
	// the server will keep a part of that.
	ShowsWhole bool

	record Key
	// slot is that of the field, or of the array that holds its row. It is nil for a list.
	slot  *Slot
	list  *Shape
	isRow bool
}

// SavedBy returns those of an update of a record on show.
func (t *Translator) SavedBy(version uint32, n *NamedOp, src Space) (all []Saved) {
	sh, id := t.ShapeNamed(version, n.Collection), n.ID
	if row, ok := t.Row(version, n.Collection, n.ID, src); ok {
		sh, id = t.Shape(version, row.Table.Identity()), row.Record
	}
	if sh == nil {
		return nil
	}
	add := func(saved Saved) {
		v, isGiven := LookUp(n.Set, saved.Path)
		if base, isSaid := LookUp(n.Base, saved.Path); isGiven && isSaid {
			saved.Base, _ = value.Encode(base) // the op is yet to be validated
			saved.Value, _ = value.Encode(v)
			saved.record = Key{sh.Slot, id}
			all = append(all, saved)
		}
	}
	if sh.holdsRows() {
		for _, name := range slices.Sorted(maps.Keys(n.Set)) {
			add(Saved{Path: name, slot: sh.Shown[0].Slot, isRow: true})
		}
		return all
	}
	for _, f := range sh.Shown {
		hasParts := f.Def.Type.Kind == schema.Array || f.Def.Type.Kind == schema.Map
		rule := t.MergeRule(f.Slot, version)
		showsWhole := hasParts && !f.hasItems && rule == ""
		add(Saved{Path: f.Path, Rule: rule, Merges: t.keepsBoth(f, version), ShowsWhole: showsWhole, slot: f.Slot})
	}
	for _, list := range sh.Lists {
		add(Saved{Path: list.List.Path, Merges: t.keepsBothIn(list, version), list: list})
	}
	return all
}

func (t *Translator) keepsBoth(f *Field, version uint32) bool {
	rule := t.MergeRule(f.Slot, version)
	return rule == schema.MergeSum || rule == schema.MergeText
}

func (t *Translator) keepsBothIn(sh *Shape, version uint32) bool {
	return slices.ContainsFunc(sh.Shown, func(f *Field) bool { return t.keepsBoth(f, version) }) ||
		slices.ContainsFunc(sh.Lists, func(list *Shape) bool { return t.keepsBothIn(list, version) })
}

// MayHoldWorkOf reports whether what a field now shows may have a change by one of some writers.
// If it is a list that has only gained entries, added has their ids, and it does not matter who wrote the others.
func (t *Translator) MayHoldWorkOf(writers map[uint64]bool, f *Saved, added []string, src Source) bool {
	r := src.Record(f.record.Table, f.record.ID)
	switch {
	case r == nil || len(writers) == 0:
		return false
	case f.list != nil && added != nil:
		return slices.ContainsFunc(added, func(id string) bool { return src.Record(f.list.Slot, id).hasOpBy(writers) })
	case f.list != nil:
		return f.list.hasEntryBy(writers, f.record.ID, src)
	case !f.isRow && (f.slot.hasItems || f.Rule != ""): // a later write keeps what was put in it
		return r.hasOpBy(writers)
	}
	last := t.LastWrite(f, src)
	return last != nil && writers[last.Op.Writer]
}

// MayHoldAdditionOfOthers reports whether another author than a device may have added one of the items that an array has gained,
// or one of a list's added entries.
func (t *Translator) MayHoldAdditionOfOthers(author string, f *Saved, added []string, src Source) bool {
	if f.list == nil {
		last := t.LastWrite(f, src)
		return f.Rule != schema.MergeSet && last != nil && last.Author != author
	}
	return slices.ContainsFunc(added, func(id string) bool {
		r := src.Record(f.list.Slot, id)
		return r != nil && slices.ContainsFunc(r.Cells, func(c Cell) bool { return c.Slot == f.list.Link.Slot && c.Author != author })
	})
}

// MayChange reports whether an op, which need not be on show, may change a field. One of another version may write other slots and
// tables, so only its ids are compared with those of a list.
func (t *Translator) MayChange(op *Op, f *Saved, src Source) bool {
	if f.list == nil {
		return op.ID == f.record.ID && slices.ContainsFunc(op.Writes, func(w Write) bool { return t.cellSets(&Cell{Set: w.Set}, f.slot) })
	}
	var isAt func(list *Shape, id string) bool
	isAt = func(list *Shape, id string) bool {
		name, _ := value.Encode(id)
		if op.ID == id || slices.ContainsFunc(op.Writes, func(w Write) bool { return w.Value == name }) {
			return true
		} else if list == nil {
			return false
		}
		for child := range src.Children(list.Slot, list.Link.Slot, id) {
			if isAt(nil, child) || slices.ContainsFunc(list.Lists, func(inner *Shape) bool { return isAt(inner, child) }) {
				return true
			}
		}
		return false
	}
	return isAt(f.list, f.record.ID)
}

// LastWrite returns the stamp of the last write to a field, or to any entry of a list, or nil.
func (t *Translator) LastWrite(f *Saved, src Source) *Stamp {
	if f.list != nil {
		return f.list.lastWriteIn(f.record.ID, src, nil)
	}
	for _, c := range slices.Backward(src.Record(f.record.Table, f.record.ID).Cells) {
		if t.cellSets(&c, f.slot) {
			return &c.Stamp
		}
	}
	return nil
}

func (sh *Shape) lastWriteIn(parent string, src Source, last *Stamp) *Stamp {
	for id, r := range src.Children(sh.Slot, sh.Link.Slot, parent) {
		if r.Text(sh.Link.Slot) != parent {
			continue
		}
		for _, c := range r.Cells {
			if last == nil || c.Position > last.Position {
				last = &c.Stamp
			}
		}
		for _, list := range sh.Lists {
			last = list.lastWriteIn(id, src, last)
		}
	}
	return last
}

// List returns the list and the id of its record, or nil for a field.
func (f *Saved) List() (list *Shape, parent string) { return f.list, f.record.ID }

// HasHiddenIDs reports whether a field is an array whose items only the record can identify.
func (f *Saved) HasHiddenIDs() bool { return f.list == nil && f.slot.HasHiddenIDs() }

// HasHiddenIDs is [Saved.HasHiddenIDs] for a slot.
func (s *Slot) HasHiddenIDs() bool { return s.hasItems && !s.Def.Type.Keyed }

// KeepsEqualItems reports whether two equal additions to a field would both stay.
func (f *Saved) KeepsEqualItems() bool {
	return f.list != nil || !f.isRow && f.Rule != schema.MergeSet && (f.slot.hasItems || f.Rule == schema.MergeList)
}

// IsCumulative reports whether to make one change to a field twice may differ from making it once.
func (f *Saved) IsCumulative() bool { return f.list != nil || f.Rule != "" || f.slot.hasItems }

// Replacement returns an op that gives a field its saved value. The write has no base, so it merges with nothing.
func (f *Saved) Replacement() Op {
	return Op{Address: Address{Key: f.record}, Writes: []Write{{Set: Set{f.slot.ID, f.Value}}}}
}

func (sh *Shape) hasEntryBy(writers map[uint64]bool, parent string, src Source) bool {
	for id, r := range src.Children(sh.Slot, sh.Link.Slot, parent) {
		isBelow := func(list *Shape) bool { return list.hasEntryBy(writers, id, src) }
		if r.Text(sh.Link.Slot) == parent && (r.hasOpBy(writers) || slices.ContainsFunc(sh.Lists, isBelow)) {
			return true
		}
	}
	return false
}

func (r *Record) hasOpBy(writers map[uint64]bool) bool {
	return slices.ContainsFunc(r.Cells, func(c Cell) bool { return writers[c.Op.Writer] }) ||
		r.Writers.has(func(e writerEntry) bool { return writers[e.writer] })
}

// ValueAt returns what an object that is shaped like [NamedOp.Set] has for a field, or nil.
func ValueAt(object map[string]any, path string) any {
	v, _ := LookUp(object, path)
	return v
}

// WithValue returns a copy of such an object, which may be nil, with another value for a field.
func WithValue(object map[string]any, path string, v any) map[string]any {
	name, rest, isNested := strings.Cut(path, ".")
	_, isSpelledWhole := object[path]
	if inner, ok := object[name].(map[string]any); ok && isNested && !isSpelledWhole {
		return With(maps.Clone(object), name, WithValue(inner, rest, v))
	}
	return With(maps.Clone(object), path, v)
}
