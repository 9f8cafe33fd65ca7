package lens

import (
	"cmp"
	"slices"
	"strings"
)

// A lens over items never fails as a whole. Where it cannot translate a field of one item, that
// field is null. This file finds such gaps when a record is read, so that each is marked as untranslated.

// An approach is the hops that lead from a lens over items to a slot. The first has expressions, which may fail.
type approach []*Hop

// approaches returns all that end at s, but for those through the lens that leaves it by a hop.
func (g *graph) approaches(s *Slot, leaving *Hop) (all []approach) {
	if s.Def.Type.Of == nil {
		return nil
	}
	for _, up := range g.lenses {
		for _, h := range []*Hop{up, up.Back} {
			if h.To[0] == s && h.Back != leaving && (h.Items != nil || up.To[0].altered) {
				if h.Items != nil && h.Items.Computes() && len(h.From) > 1 { // a rename has no memory, and cannot fail
					all = append(all, approach{h})
				}
				for _, a := range g.approaches(h.From[0], h) {
					all = append(all, append(a, h))
				}
			}
		}
	}
	return all
}

// ConvertsItems reports whether a write to s reaches a lens that has expressions over items.
func (s *Slot) ConvertsItems() bool {
	return slices.ContainsFunc(s.route, func(h *Hop) bool { return h.Items != nil && h.Items.Computes() && len(h.From) > 1 })
}

// gaps returns the fields, inside the items of f, on which a lens fails. Each offers what the other side holds there.
func (t *Translator) gaps(f *field, folded *fold, cells []Cell) (untranslated []Untranslated) {
	for _, a := range f.approaches {
		sides := []*Slot{a[0].From[0], a[0].To[0]}
		gaps := a[0].Items.Gaps(folded.values[sides[0].Index].Value, folded.values[sides[1].Index].Value)
		if len(gaps) == 0 {
			continue
		}
		// A cell of all the array's forms may have replaced the one that says who wrote there.
		last := Cell{Stamp: Stamp{Version: sides[0].ID.Version()}, Set: Set{Slot: sides[0].ID}}
		for _, c := range t.dependencies(sides[0], cells) {
			if c.Version != 0 && slices.Contains(t.Slot(c.Slot).route, a[0]) {
				last = c
			}
		}
		write := t.NameWrite(&last.Stamp, Set{Slot: last.Slot})
		write.Field = cmp.Or(write.Field, f.path) // no version shows a slot that lies between two steps
		for _, gap := range gaps {
			var written []NamedWrite
			for i, name := range gap.From {
				w := write
				w.Field, w.Value = strings.Join(slices.Concat([]string{write.Field}, gap.Path, []string{name}), "."), gap.Values[i]
				written = append(written, w)
			}
			for _, path := range a[1:].follow(append(slices.Clip(gap.Path), gap.Field)) {
				untranslated = append(untranslated, Untranslated{f.path + "." + strings.Join(path, "."), written})
			}
		}
	}
	return untranslated
}

// follow returns what becomes of a path into the items, by the end of some hops.
func (a approach) follow(path []string) (paths [][]string) {
	switch {
	case len(a) == 0:
		return [][]string{path}
	case a[0].Items == nil:
		return a[1:].follow(path)
	}
	for _, next := range a[0].Items.Follow(path) {
		paths = append(paths, a[1:].follow(next)...)
	}
	return paths
}
