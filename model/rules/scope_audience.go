package rules

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A hiding is a [schema.Hiding], compiled.
type hiding struct {
	*schema.Hiding
	unless *expr.Program
	slots  []schema.Slot
	misfit string
}

// addHiding hides the named slots, and all from which their values could be told.
//
// Suppose that a migration removes `price` and adds `cost`. Nothing connects the two, and the new field may be the same secret.
// So a hiding that no longer fits also takes in every newer field of its table.
func (s *Scopes) addHiding(b *Book, from *schema.Hiding) (err error) {
	collection := b.version.TableBySlot(from.Table)
	h := hiding{Hiding: from, slots: slices.Clone(from.Fields), misfit: b.lacks(append([]schema.Slot{collection.Slot}, from.Fields...))}
	if from.Unless != nil {
		if h.unless, err = expr.Compile(from.Unless); err != nil {
			return err
		}
	}
	tables := []schema.Slot{collection.Slot}
	if successor := b.head().Table(collection.Name); successor != nil {
		tables = append(tables, successor.Slot)
	}
	for _, v := range b.catalog.Versions() {
		for i := 0; h.misfit != "" && v.Number > b.version.Number && i < len(v.Slots); i++ {
			slot := schema.MakeSlot(v.Number, i)
			if slices.Contains(tables, v.Slots[i].Table) && slot != v.Slots[i].Table && !s.t.IsStructure(slot) {
				h.slots = append(h.slots, slot)
			}
		}
	}
	h.slots = b.catalog.Revealing(h.slots...)
	s.hidings = append(s.hidings, h)
	return nil
}

// An Audience is what one token may read of a space of which it holds a part.
type Audience struct {
	Labels []Label
	// Hidden are the slots that it may not see, in order.
	Hidden []schema.Slot

	scopes       *Scopes
	hiddenTables []schema.Slot
}

// Audience returns that of a token with these claims.
func (s *Scopes) Audience(claims map[string]any) *Audience {
	a := &Audience{scopes: s}
	for _, sc := range s.scopes {
		if sc.All {
			a.Labels = append(a.Labels, Label{Collection: sc.Table})
		}
		for i, program := range sc.tokens {
			result, _ := evaluate(program, claims)
			a.Labels = sc.appendValues(a.Labels, i, result, MaxTokenLabels)
		}
	}
	for i := range s.hidings {
		if s.hidings[i].binds(claims) {
			a.Hidden = append(a.Hidden, s.hidings[i].slots...)
		}
	}
	slices.Sort(a.Hidden)
	a.Hidden = slices.Compact(a.Hidden)
	for _, slot := range a.Hidden {
		if table := s.t.Catalog().Slot(slot).Table; !slices.Contains(a.hiddenTables, table) {
			a.hiddenTables = append(a.hiddenTables, table)
		}
	}
	return a
}

func (h *hiding) binds(claims map[string]any) bool {
	if h.unless == nil {
		return true
	}
	result, _ := evaluate(h.unless, claims)
	return result != true
}

func (a *Audience) hides(slot schema.Slot) bool {
	_, found := slices.BinarySearch(a.Hidden, slot)
	return found
}

func (a *Audience) hidesSet(set lens.Set) bool { return a.hides(set.Slot) }

// hidesCell needs only a cell's first slot, since lenses connect all the slots of a wide cell, and those of its offers.
func (a *Audience) hidesCell(c lens.Cell) bool { return a.hides(c.Slot) }

// HidesConflict reports whether a conflict has a value that the token may not see.
func (a *Audience) HidesConflict(c *lens.Conflict) bool {
	return slices.ContainsFunc(c.Lost.Sets, a.hidesSet) || slices.ContainsFunc(c.Won.Sets, a.hidesSet)
}

// Alters reports whether [Audience.Show] can change a record of a stored table that has no conflicts.
func (a *Audience) Alters(table schema.Slot) bool {
	return slices.Contains(a.hiddenTables, table) || len(a.scopes.t.Catalog().Erased()) > 0
}

// Show makes a record that the token may read into what it may be sent. It is the only way by which a record's values reach such a
// token. It removes hidden cells, erased fields, and every conflict but those of one device that have no hidden value.
// It changes the record's lists of cells and of conflicts in place.
func (a *Audience) Show(record *lens.Record, author string) {
	record.Cells = slices.DeleteFunc(record.Cells, a.hidesCell)
	record.Conflicts = slices.DeleteFunc(record.Conflicts, func(c lens.Conflict) bool {
		return author == "" || !c.Concerns(author) || a.HidesConflict(&c)
	})
	catalog := a.scopes.t.Catalog()
	for _, slot := range catalog.Erased() {
		record.EraseSlot(slot)
	}
	(&lens.Redactor{Fields: catalog.ErasedItemFields()}).Record(record)
}

func (a *Audience) shares(labels []Label) bool {
	return slices.ContainsFunc(labels, func(l Label) bool { return slices.Contains(a.Labels, l) })
}

// MayLookUp reports whether the token may read a record online: it shares a label with it, or the record's scope has `lookup`.
// read returns a record of the space, or nil.
func (a *Audience) MayLookUp(key lens.Key, read func(lens.Key) *lens.Record) bool {
	line := a.scopes.lineageOf(key, read)
	_, scopes := a.scopes.scopesOf(line)
	return slices.ContainsFunc(scopes, func(sc *scope) bool { return sc.LookUp }) || a.shares(a.scopes.labelsOf(line))
}
