package lens

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// PendingPosition is beyond every position of a log. A device numbers its pending edits from there.
const PendingPosition = 1 << 40

// Lay shows an op that has no verdict on top of the records. Its stamp has the op's index in its edit.
//
// An array shows item by item. A change to a sum or a set shows as a difference, so the records must not contain the op
// already. Anything else shows as it was written, beside any changes that it plainly leaves alone.
func (o Overlay) Lay(op *Op, stamp Stamp) {
	t, r := o.Top.translator, o.Record(op.Table, op.ID).withRoomFor(len(op.Writes))
	writes := op.Writes
	if op.Create && r.Exists() {
		writes = t.CreateAgain(r.Cells, writes)
		for i := 0; i < len(writes) && r.Last(DeletedSlot) == nil; i++ {
			writes[i] = t.asAddition(writes[i], stamp.Version)
		}
	} else if op.Create {
		r.Home, r.Born = op.Home, stamp.Position*MaxOps+uint64(stamp.Op.Index)
	}
	for i := range writes {
		c, w := Cell{Stamp: stamp, Set: writes[i].Set, Fill: writes[i].Fill && !writes[i].Retyped}, &writes[i]
		switch s, differs := t.Slot(w.Slot), t.ShowsAsDifference(w, stamp.Version); {
		case differs && t.standsAsTyped(s, w, r.Cells):
		case differs || t.ShowsByItem(w):
			c.Set, c.Wide = t.withRemainder(s, w, t.laid(s, w, stamp.Version, r.Cells), r.Cells)
		case s != nil:
			c.Value = t.besideOthers(s, op, w, &stamp, r.Cells)
		}
		r.Cells = append(r.Cells, c)
	}
	if op.Settle != nil {
		t.laySettlement(r, op.Settle, stamp)
	} else if op.Move != nil {
		o.layMove(r, op, stamp)
	}
	o.put(op.Key, r)
}

// Crosses reports whether a create, whose author had no copy, meets a live record on another side of a partition. The record may be nil.
func (t *Translator) Crosses(version uint32, op *Op, r *Record) (crosses bool) {
	if !op.Create || !r.Exists() || r.Deleted() || slices.ContainsFunc(op.Writes, func(w Write) bool { return w.Base != "" }) {
		return false
	}
	alone := &Record{Born: r.Born}
	Install(alone, &Step{Op: op})
	for _, sh := range t.shapesOf(version, op.Table) {
		if sh.hides() && sh.List == nil && t.Meets(sh, Subject{op.ID, alone, nil}) {
			if crosses = !t.Meets(sh, Subject{op.ID, r, nil}); !crosses {
				break
			}
		}
	}
	return crosses
}

// asAddition returns a write of a create that meets a record which its author had not seen. It adds its items and members, and removes none.
func (t *Translator) asAddition(w Write, version uint32) Write {
	s, added := t.Slot(w.Slot), w
	added.Base = cmp.Or(w.Base, value.MakeDiff(value.Null, w.Value))
	if t.ShowsByItem(&added) || s != nil && t.MergeRule(s, version) == schema.MergeSet {
		return added
	}
	return w
}

// WithOwnCells is [Record.Clone], but shares the conflicts, which may be many.
func (r *Record) WithOwnCells() *Record { return r.withRoomFor(0) }

// withRoomFor leaves room for so many more cells. A device keeps such a copy for each pending edit, and an append would double it.
func (r *Record) withRoomFor(more int) *Record {
	clone := *cmp.Or(r, new(Record))
	clone.Cells = append(slices.Grow([]Cell(nil), len(clone.Cells)+more), clone.Cells...)
	return &clone
}

func (o Overlay) put(key Key, r *Record) {
	r.Cells = o.Top.translator.Prune(key.Table, r.Cells)
	o.Top.Put(key, r)
}

// ShowsByItem reports whether a pending write lies on top of only those items, and fields of items, that it changes.
func (t *Translator) ShowsByItem(w *Write) bool {
	s := t.Slot(w.Slot)
	return s != nil && w.Base != "" && s.hasItems && items.IsCut(s.Def.Type)
}

// ShowsAsDifference reports whether a pending write, by an app of some version, can show as a difference from a sum or a set.
func (t *Translator) ShowsAsDifference(w *Write, version uint32) bool {
	s := t.Slot(w.Slot)
	if s == nil || w.Base == "" || w.Value == value.Null || t.ShowsByItem(w) {
		return false
	}
	rule := t.MergeRule(s, version)
	return w.Increment || rule != "" && rule != schema.MergeText
}

// standsAsTyped reports whether a figure may have been typed over one that only a wrong lens showed, and is one that the server then
// lets stand. That is the true figure, or one whose difference would take the sum below zero.
func (t *Translator) standsAsTyped(s *Slot, w *Write, cells []Cell) bool {
	amends := func(e schema.Entry) bool {
		return e.Amends() && e.Revision > w.Revision && slices.ContainsFunc(s.field, func(form *Slot) bool { return form.ID.Version() == e.Version.Number })
	}
	if !isTypedFigure(w) || !slices.ContainsFunc(t.catalog.Entries(), amends) {
		return false
	}
	present, isFigure := t.FoldField(s, cells)[s.Index].Value.(float64)
	base, _ := w.Base.Apply(w.Value).Decode().(float64)
	typed := w.Value.Decode().(float64)
	overdraws := min(present, typed) >= 0 && present+typed-base < 0
	return isFigure && (present == typed || overdraws)
}

func isTypedFigure(w *Write) bool {
	_, isFigure := w.Value.Decode().(float64)
	return isFigure && !w.Increment
}

// NoteStarts gives a new op's writes their [Write.Start] and [Write.Revision]. Its author saw its record as it is in one source, and it is now as in another.
func (t *Translator) NoteStarts(version uint32, op *Op, saw, now Source) {
	for i := range op.Writes {
		w, s := &op.Writes[i], t.Slot(op.Writes[i].Slot)
		if r := now.Record(op.Table, op.ID); r != nil && s != nil && w.Base != "" && t.MergeRule(s, version) == schema.MergeText {
			if shown := Encoded(t.FoldField(s, r.Cells)[s.Index].Value); shown != value.Null && shown != w.Base.Apply(w.Value) {
				w.Start = shown
			}
		}
		if !t.ShowsAsDifference(w, version) {
			continue
		}
		if r := now.Record(op.Table, op.ID); r != nil && isTypedFigure(w) && Encoded(t.FoldField(s, r.Cells)[s.Index].Value) == w.Base.Apply(w.Value) {
			w.Revision = t.catalog.Revision()
		}
		if !s.IsStarted() {
			continue
		}
		if r := now.Record(op.Table, op.ID).WithOwnCells(); t.IsWritten(s, r.Cells) || t.IsWritten(s, saw.Record(op.Table, op.ID).WithOwnCells().Cells) {
			r.Cells = slices.DeleteFunc(r.Cells, func(c Cell) bool { return t.cellSets(&c, s) })
			w.Start = Encoded(t.Values(op.ID, r, now, []schema.Slot{s.ID})[0])
		}
	}
}

// withRemainder returns the set that gives a slot its laid value. That is of a finer form of a sum, if the slot would lose a remainder.
// If that form would round to another figure, as it may beyond zero, the cell sets both, as the server's will.
func (t *Translator) withRemainder(s *Slot, w *Write, laid value.Raw, cells []Cell) (Set, *Wide) {
	if len(s.field) == 1 || !schema.MergeSum.Suits(&s.Def.Type) {
		return Set{s.ID, laid}, nil
	}
	alone := func(set Set) Values { return t.FoldField(s, []Cell{{Set: set}}) }
	present := t.FoldField(s, cells)
	kept, base, v := alone(Set{s.ID, Encoded(present[s.Index].Value)}), alone(Set{s.ID, w.Base.Apply(w.Value)}), alone(w.Set)
	sets := []Set{{s.ID, laid}}
	for _, form := range s.field {
		figure := func(of Values) float64 { n, _ := of[form.Index].Value.(float64); return n }
		finer := Set{form.ID, Encoded(figure(present) + figure(v) - figure(base))}
		if figure(present) == figure(kept) || finer.Value == "" || !form.Holds(finer.Value.Decode()) {
			continue
		} else if Encoded(alone(finer)[s.Index].Value) == laid {
			return finer, nil
		}
		sets = append(sets, finer)
	}
	if len(sets) == 1 {
		return sets[0], nil
	}
	slices.SortFunc(sets, func(a, b Set) int { return cmp.Compare(a.Slot, b.Slot) })
	return sets[0], &Wide{Sets: sets[1:]}
}

// laid returns the value of a slot once the difference that a write makes is laid on some cells.
func (t *Translator) laid(s *Slot, w *Write, version uint32, cells []Cell) value.Raw {
	present := t.FoldField(s, cells)[s.Index]
	if follows := s.IsStarted() && !t.IsWritten(s, cells); present.Untranslated || follows && w.Start == "" {
		return w.Value // neither a failure nor a formula is merged with
	} else if follows {
		present.Value = w.Start.Decode() // the writes that the base had in it have gone
	}
	base, v := w.Base.Apply(w.Value).Decode(), w.Value.Decode()
	switch rule := t.MergeRule(s, version); {
	case t.ShowsByItem(w):
		v = items.Lay(s.Def.Type, base, v, present.Value)
	case Same(base, present.Value):
	case rule != schema.MergeSum && !w.Increment:
		v = withMembers(base, v, present.Value, rule == schema.MergeList)
	case present.Value != nil || w.Increment || !t.IsWritten(s, cells): // a figure that is typed replaces a sum that has been cleared
		figure := func(v any) float64 { n, _ := v.(float64); return n }
		v = figure(present.Value) + (figure(v) - figure(base))
	}
	if v != nil && !s.Holds(v) {
		return w.Value
	}
	return Encoded(v)
}

// withMembers makes in present the additions and removals by which v differs from base.
func withMembers(base, v, present any, repeats bool) []any {
	list := func(v any) []any { members, _ := v.([]any); return members }
	surplus, has, result := map[value.Raw]int{}, map[value.Raw]bool{}, []any{}
	for _, member := range list(v) {
		surplus[Encoded(member)]++
	}
	for _, member := range list(base) {
		surplus[Encoded(member)]--
	}
	for _, member := range list(present) {
		if raw := Encoded(member); surplus[raw] < 0 {
			surplus[raw]++
		} else {
			has[raw], result = true, append(result, member)
		}
	}
	for _, member := range list(v) {
		if raw := Encoded(member); surplus[raw] > 0 && (repeats || !has[raw]) {
			surplus[raw], result = surplus[raw]-1, append(result, member)
		}
	}
	return result
}

// layMove takes an item out of r and puts it into another record, with the values that other versions hold in it.
func (o Overlay) layMove(r *Record, op *Op, stamp Stamp) {
	t, m := o.Top.translator, op.Move
	s, to := t.Slot(m.Slot), o.Record(m.To.Table, m.To.ID).WithOwnCells()
	if s == nil {
		return
	}
	source, target := t.FoldField(s, t.Started(s, op.ID, r, o)), t.FoldField(s, t.Started(s, m.To.ID, to, o))
	rest, item := items.Take(source[s.Index].Value, m.Item)
	if item == nil {
		return
	}
	for _, form := range s.field {
		if !items.IsList(form.Def.Type) {
			continue
		} else if _, item := items.Take(source[form.Index].Value, m.Item); item != nil {
			target[form.Index].Value = items.Insert(target[form.Index].Value, items.Moved(form.Def.Type, item, op.ID, m.To.ID), m.Order)
		}
	}
	target.Put(s, target[s.Index].Value)
	arrival := target.Cell(s.field...)
	arrival.Stamp = stamp
	r.Cells, to.Cells = append(r.Cells, Cell{Stamp: stamp, Set: Set{s.ID, Encoded(rest)}}), append(to.Cells, arrival)
	o.put(m.To.Key, to)
}

// laySettlement closes a conflict. It shows the lost side if that is asked for, and nobody has written over the winner since.
func (t *Translator) laySettlement(r *Record, settle *Settlement, stamp Stamp) {
	i := slices.IndexFunc(r.Conflicts, func(c Conflict) bool { return c.ID() == settle.Conflict && c.Digest == settle.Digest })
	if i < 0 {
		return
	}
	c := &r.Conflicts[i]
	if r.Conflicts = slices.Concat(r.Conflicts[:i], r.Conflicts[i+1:]); !settle.Lost || c.Kind != Overwrite && c.Kind != Hidden {
		return
	}
	if c.Kind == Hidden && c.Item == "" {
		r.Cells = append(r.Cells, Cell{Stamp: stamp, Set: Set{DeletedSlot, False}})
		return
	}
	isOvertaken := func(set Set) bool {
		s := t.Slot(set.Slot)
		if s == nil {
			return false
		}
		present := t.FoldField(s, r.Cells)[s.Index].Value
		if c.Item == "" {
			return Encoded(present) != set.Value
		}
		has := func(v any) bool { array, _ := v.([]any); return items.Index(array, c.Item) >= 0 }
		return has(set.Value.Decode()) && !has(present) // the lost side is only a part of an item that has gone
	}
	if !slices.ContainsFunc(c.Won.Sets, isOvertaken) {
		r.Cells = t.withSide(r.Cells, c, &c.Lost, stamp)
	}
}

// withSide returns the cells of a record, followed by those that show it as one side of a conflict would have it.
func (t *Translator) withSide(cells []Cell, c *Conflict, side *Side, stamp Stamp) []Cell {
	cells = slices.Clip(cells)
	for _, set := range side.Sets {
		if s := t.Slot(set.Slot); s != nil && c.Item != "" && s.hasItems {
			set.Value = Encoded(withPart(s.Def.Type, t.FoldField(s, cells)[s.Index].Value, set.Value.Decode()))
		}
		cells = append(cells, Cell{Stamp: stamp, Set: set})
	}
	return cells
}

// withPart returns a value with the items of another, which has only those of their fields that are in question.
func withPart(t schema.Type, whole, part any) any {
	entries, isObject := part.(map[string]any)
	partial, isArray := part.([]any)
	switch {
	case items.IsList(t) && isArray:
		array, _ := whole.([]any)
		array = slices.Clone(array)
		places := make(map[string]int, len(array))
		for i, id := range items.IDs(array) {
			places[id] = i
		}
		for _, item := range partial {
			if i, ok := places[items.ID(item)]; ok {
				array[i] = withPart(*t.Of, array[i], item)
			} else {
				array = append(array, withPart(*t.Of, nil, item))
			}
		}
		return array
	case isObject && (t.Kind == schema.Object || items.IsCut(t)):
		result := map[string]any{}
		present, _ := whole.(map[string]any)
		for name, v := range present {
			result[name] = v
		}
		for name, v := range entries {
			if result[name] = withPart(items.TypeAt(t, name), present[name], v); v == nil {
				delete(result, name)
			}
		}
		return result
	}
	return part
}
