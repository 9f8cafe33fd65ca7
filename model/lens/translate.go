package lens

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A Change is a step of the log as some version sees it.
type Change struct {
	NamedOp
	Untranslated []Untranslated `json:"untranslated,omitempty"`
}

func (s *Step) kind() EffectKind { return cmp.Or(s.Effect, &asWritten).Kind }

// changesValues reports whether a step can change what a version reads. An erasure follows the drop of its record.
func (s *Step) changesValues() bool {
	return s.kind() == Resolve || s.kind() == Put || s.kind() == Drop
}

// Sets ranges over the slots of the cells that a step adds, with their values.
func (s *Step) Sets(yield func(Set) bool) {
	e := cmp.Or(s.Effect, &asWritten)
	for i := 0; e.Kind == Resolve && s.Op != nil && i < len(s.Op.Writes); i++ {
		if w := &s.Op.Writes[i]; !slices.Contains(e.Omitted, w.Slot) && !yield(w.Set) {
			return
		}
	}
	for i := range e.Cells {
		for set := range e.Cells[i].All {
			if !yield(set) {
				return
			}
		}
	}
}

// last returns the last value that a step gives a slot, or "" if it gives none.
func (s *Step) last(slot schema.Slot) (v value.Raw) {
	for set := range s.Sets {
		if set.Slot == slot {
			v = set.Value
		}
	}
	return v
}

func (s *Step) writes(slot schema.Slot) bool { return s.last(slot) != "" }

// Translate returns a step as version to sees it, in each table that sees anything of it: the
// fields that it sets there, with their values after it. The step that makes a record also shows the
// fields that start with a value, and an entry of a list always shows its parent. A step after which a record
// meets a table's conditions, or no longer does, is a create or a delete there. So replaying the
// changes of a log rebuilds that version's views. Likewise a record that arrives from another space is
// a create, one that leaves is a delete, and one that is repaired is an update of the fields that differ.
//
// before and after are the record on each side of the step; either may be nil. src, which may be nil, has
// the other records that formulas read.
func (t *Translator) Translate(before, after *Record, step *Step, to uint32, src Source) (changes []Change) {
	if !step.changesValues() {
		return nil
	}
	before, after = cmp.Or(before, new(Record)), cmp.Or(after, new(Record))
	if step.kind() != Drop && after.Deleted() && !before.Exists() {
		live, deletion := after.undeleted(), Step{Key: step.Key, Effect: &Effect{Cells: []Cell{{Set: Set{DeletedSlot, True}}}}}
		return append(t.Translate(nil, live, step, to, src), t.Translate(live, after, &deletion, to, src)...)
	}
	was, is := Subject{step.Key.ID, before, src}, Subject{step.Key.ID, after, src}
	for _, sh := range t.shapesOf(to, step.Key.Table) {
		c, shown := t.translate(sh, step, was, is)
		if shown && sh.composite != nil {
			changes = append(changes, t.compose(sh, c, was, is)...)
		} else if shown {
			changes = append(append(changes, t.impliedBy(sh, c, is)...), c)
		}
	}
	return changes
}

// TranslateHidden is [Translator.Translate] for a step that found its record deleted and left it so, as if it had been live.
// It returns nothing for any other step, or for a second delete.
func (t *Translator) TranslateHidden(before, after *Record, step *Step, to uint32, src Source) []Change {
	if !before.Deleted() || !after.Deleted() || step.writes(DeletedSlot) {
		return nil
	}
	return t.Translate(before.undeleted(), after.undeleted(), step, to, src)
}

// kindOf returns how a step is spelled, before any table's conditions are looked at.
func kindOf(step *Step, was, is *Record) OpKind {
	switch {
	case step.kind() == Drop || is.Deleted() && (!was.Deleted() || step.writes(DeletedSlot)):
		return Delete
	case !was.Exists() && step.kind() == Put || step.Op != nil && step.Op.Create:
		return Create
	case !is.Deleted() && (was.Deleted() || step.writes(DeletedSlot)):
		return Restore
	}
	return Update
}

func (t *Translator) translate(sh *Shape, step *Step, was, is Subject) (Change, bool) {
	kind := kindOf(step, was.Record, is.Record)
	c := Change{NamedOp: NamedOp{Op: kind.String(), Collection: sh.Name, ID: is.ID}}
	if step.kind() == Drop { // what it was may no longer be known
		if sh.List != nil {
			c.Parent = was.Text(sh.Link.Slot)
		}
		return c, true
	}
	isNew := kind == Create && !was.Exists()
	makes, met := isNew && step.kind() != Put, !isNew && t.Meets(sh, was)
	if sh.List != nil {
		c.Parent = is.Text(sh.Link.Slot)
	}
	if was.Deleted() && is.Deleted() { // a write out of sight
		return c, false
	} else if !t.Meets(sh, is) {
		c.Op = Delete.String()
		return c, met
	}
	enters, moved := !met && !makes, t.movedUnwritten(sh, step, was, is)
	fields := sh.filter(func(f *Field) bool {
		starts := makes && (f.initial != value.Null || f.Def.Required || f.ID == sh.Position || len(sh.formulas) > 0)
		for set := range step.Sets {
			starts = starts || t.Moves(set.Slot, f.ID)
		}
		return enters || starts || moved(f)
	})
	if len(fields) > 0 {
		c.Set = map[string]any{}
		c.Untranslated = t.read(sh, is, fields, c.Set)
	}
	if !met && sh.Part != nil && sh.Part.Owner != "" {
		c.Set = With(c.Set, sh.Part.Owner, is.ID)
	}
	placed := false
	if sh.List != nil {
		placed = step.writes(sh.Link.Slot) || step.writes(sh.List.Order)
		if enters {
			c.Position = is.Position(sh.List.Order)
		} else if step.writes(sh.List.Order) {
			c.Position = is.Text(sh.List.Order)
		}
	}
	if enters {
		c.Op = Create.String()
	}
	return c, kind != Update || enters || len(fields) > 0 || placed
}

// movedUnwritten returns a test for the fields that change although the step adds no cell for them, by a formula or a repair.
func (t *Translator) movedUnwritten(sh *Shape, step *Step, was, is Subject) func(*Field) bool {
	if len(sh.formulas) == 0 && step.kind() != Put {
		return func(*Field) bool { return false }
	}
	all := &reading{graph: sh.graph, wanted: sh.shown, formulas: sh.formulas}
	for _, f := range sh.Shown {
		all.slots = append(all.slots, f.Slot)
	}
	before, after := t.values(all, was), t.values(all, is)
	return func(f *Field) bool {
		i := slices.Index(sh.Shown, f)
		return !Same(before[i], after[i])
	}
}

func (sh *Shape) filter(keep func(*Field) bool) (kept []*Field) {
	for _, f := range sh.Shown {
		if keep(f) {
			kept = append(kept, f)
		}
	}
	return kept
}

// compose turns what a source sees of an op into what its composite does.
func (t *Translator) compose(sh *Shape, c Change, was, is Subject) (changes []Change) {
	if sh.Source.Kind != schema.Items {
		c.Collection, c.ID = sh.Collection(), sh.rowID(is)
		return []Change{c}
	}
	rowsIn := func(of Subject) []Row {
		view, _ := t.ViewOf(sh, of)
		return sh.itemRows(of.ID, view[schema.ItemsField])
	}
	before, after := map[string]map[string]any{}, []Row(nil)
	if c.Op == Update.String() || c.Op == Delete.String() || c.Op == Create.String() && was.Born != 0 && t.Meets(sh, was) {
		for _, row := range rowsIn(was) {
			before[row.ID] = row.Document
		}
	}
	if c.Op != Delete.String() {
		after = rowsIn(is)
	}
	change := func(kind OpKind, id string, set map[string]any) {
		changes = append(changes, Change{NamedOp: NamedOp{Op: kind.String(), Collection: sh.Collection(), ID: id, Set: set}})
	}
	for _, row := range after {
		old, existed := before[row.ID]
		delete(before, row.ID)
		maps.DeleteFunc(row.Document, func(name string, v any) bool {
			return name == "id" || existed && Same(v, old[name])
		})
		if !existed {
			change(Create, row.ID, row.Document)
		} else if len(row.Document) > 0 {
			change(Update, row.ID, row.Document)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(before)) {
		change(Delete, id, nil)
	}
	return changes
}

// impliedBy returns a create for each entity that shows only because a change refers to it.
func (t *Translator) impliedBy(sh *Shape, c Change, is Subject) (changes []Change) {
	for _, entity := range slices.Compact(slices.Clone(sh.implies)) {
		fields := slices.DeleteFunc(slices.Clone(entity.referrers[sh]), func(f *Field) bool {
			_, set := LookUp(c.Set, f.Path)
			return !set || is.Src == nil
		})
		for i := range fields {
			for _, row := range t.implied(entity, sh, fields[i:i+1], is) {
				delete(row.Document, "id")
				changes = append(changes, Change{NamedOp: NamedOp{
					Op: Create.String(), Collection: entity.Name, ID: row.ID, Set: row.Document,
				}})
			}
		}
	}
	return changes
}
