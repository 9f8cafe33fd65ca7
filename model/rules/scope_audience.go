package rules

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An Audience is what one token may read of a space of which it holds a part.
type Audience struct {
	Labels []Label
	// Hidden are the slots that it may not see, in order.
	Hidden []schema.Slot

	scopes       *Scopes
	claims       map[string]any
	hiddenTables []schema.Slot
	// secret are those of Hidden that would be so even if the rules fitted the schema.
	secret []schema.Slot
}

// Audience returns that of a token with these claims.
func (s *Scopes) Audience(claims map[string]any) *Audience {
	a := &Audience{Labels: s.labelsFor(claims), scopes: s, claims: claims}
	for i := range s.hidings {
		if s.hidings[i].binds(claims) {
			a.Hidden, a.secret = append(a.Hidden, s.hidings[i].slots...), append(a.secret, s.hidings[i].secret...)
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

func (s *Scopes) labelsFor(claims map[string]any) (labels []Label) {
	for _, sc := range s.scopes {
		if sc.All {
			labels = append(labels, Label{Collection: sc.Table})
		}
		for i, program := range sc.tokens {
			result, _ := evaluate(program, claims)
			labels = sc.appendValues(labels, i, result, MaxTokenLabels)
		}
	}
	return labels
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
// Of a delete's conflict it removes the work below, unless the token may read that or has had it with the record.
// It changes the record's lists of cells and of conflicts in place. read returns a record of the space, or nil.
func (a *Audience) Show(table schema.Slot, record *lens.Record, author string, read func(lens.Key) *lens.Record) {
	record.Cells = slices.DeleteFunc(record.Cells, a.hidesCell)
	record.Conflicts = slices.DeleteFunc(record.Conflicts, func(c lens.Conflict) bool {
		return author == "" || !c.Concerns(author) || a.HidesConflict(&c)
	})
	for i := range record.Conflicts {
		c := &record.Conflicts[i]
		isOthersBelow := c.Below.ID != "" && c.Lost.Author != author
		if isOthersBelow && !a.scopes.goesWith(c.Below.Table, table) && !a.MayLookUp(c.Below, read) {
			c.Below, c.Lost.Subject, c.Lost.Author, c.Lost.Sets = lens.Key{}, "", "", nil
		}
	}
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
