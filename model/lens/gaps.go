package lens

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A lens over items never fails as a whole. Where it cannot translate a field of one item, that
// field is null. This file finds such gaps when a record is read, so that each is marked as untranslated.

// An approach is the hops that lead from a lens over items to a slot. The first has expressions, which may fail.
type approach struct {
	*Hop
	rest *approach // which other approaches share
}

// appendApproaches appends all that reach s and then go on by some hops, which may be none.
func (s *Slot) appendApproaches(all []*approach, rest *approach) []*approach {
	for _, h := range s.arrivals {
		if s.Def.Type.Of == nil || rest != nil && h.Back == rest.Hop || h.Items == nil && h.Lens.Kind != schema.Alter {
			continue
		}
		a := &approach{h, rest}
		if h.convertsItems() {
			all = append(all, a)
		}
		all = h.From[0].appendApproaches(all, a)
	}
	return all
}

// convertsItems reports whether the hop has expressions over items. A rename has no memory, and cannot fail.
func (h *Hop) convertsItems() bool { return h.Items != nil && h.Items.Computes() && len(h.From) > 1 }

// ConvertsItems reports whether a write to s reaches a lens that has expressions over items.
func (s *Slot) ConvertsItems() bool {
	return slices.ContainsFunc(s.route, (*Hop).convertsItems)
}

// gaps returns the fields, inside the items of f, on which a lens fails. Each offers what the other side holds there.
func (t *Translator) gaps(f *Field, folded *fold, cells []Cell) (untranslated []Untranslated) {
	for _, a := range f.approaches {
		sides := []*Slot{a.From[0], a.To[0]}
		gaps := a.Items.Gaps(folded.values[sides[0].Index].Value, folded.values[sides[1].Index].Value)
		if len(gaps) == 0 {
			continue
		}
		// A cell of all the array's forms may have replaced the one that says who wrote there. Its author may be on this side of the lens.
		last := Cell{Stamp: Stamp{Version: sides[0].ID.Version()}, Set: Set{Slot: sides[0].ID}}
		for _, c := range t.dependencies(sides[0], cells) {
			if form := t.formBefore(a.Hop, c.Version); form != nil {
				last.Stamp, last.Slot = c.Stamp, form.ID
			}
		}
		write := t.NameWrite(&last.Stamp, Set{Slot: last.Slot})
		write.Field = cmp.Or(write.Field, f.Path) // no version shows a slot that lies between two steps
		for _, gap := range gaps {
			var written []NamedWrite
			for i, name := range gap.From {
				w := write
				w.Field, w.Value = strings.Join(slices.Concat([]string{write.Field}, gap.Path, []string{name}), "."), gap.Values[i]
				written = append(written, w)
			}
			for _, path := range a.rest.follow(append(slices.Clip(gap.Path), gap.Field)) {
				untranslated = append(untranslated, Untranslated{f.Path + "." + strings.Join(path, "."), written})
			}
		}
	}
	return untranslated
}

// formBefore returns the slot through which a version's writes reach a hop, or nil.
func (t *Translator) formBefore(h *Hop, version uint32) *Slot {
	for _, sh := range t.shapesOf(version, h.From[0].Def.Table) {
		for _, f := range sh.Shown {
			if slices.Contains(f.route, h) {
				return f.Slot
			}
		}
	}
	return nil
}

// follow returns what becomes of a path into the items, by the end of some hops.
func (a *approach) follow(path []string) (paths [][]string) {
	switch {
	case a == nil:
		return [][]string{path}
	case a.Items == nil:
		return a.rest.follow(path)
	}
	for _, next := range a.Items.Follow(path) {
		paths = append(paths, a.rest.follow(next)...)
	}
	return paths
}
