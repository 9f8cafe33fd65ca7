package lens

import (
	"slices"
	"strings"
)

// A lens over items (package itemwise) never fails as a whole. Where it cannot translate a field of one item, that
// field is null. This file finds such gaps when a record is read, so that each is marked as untranslated.

// An approach is the hops that lead from a lens over items to a slot. The first has expressions, which may fail.
type approach []*hop

// approaches returns all that end at s, but for those through the lens that leaves it by a hop.
func (g *graph) approaches(s *slot, leaving *hop) (all []approach) {
	if s.def.Type.Of == nil {
		return nil
	}
	for _, l := range g.lenses {
		for _, e := range []edge{l, {l.down, l.up}} {
			if h := e.up; h.to[0] == s && e.down != leaving && (h.items != nil || l.up.to[0].altered) {
				if h.items != nil && h.items.Computes() && len(h.from) > 1 { // a rename has no memory, and cannot fail
					all = append(all, approach{h})
				}
				for _, a := range g.approaches(h.from[0], h) {
					all = append(all, append(a, h))
				}
			}
		}
	}
	return all
}

// gaps returns the fields, inside the items of f, on which a lens fails. Each offers what the other side holds there.
func (t *Translator) gaps(f *field, folded *fold, cells []Cell) (untranslated []Untranslated) {
	for _, a := range f.approaches {
		sides := []*slot{a[0].from[0], a[0].to[0]}
		gaps := a[0].items.Gaps(folded.states[sides[0].index].value, folded.states[sides[1].index].value)
		if len(gaps) == 0 {
			continue
		}
		beyond := slices.DeleteFunc(t.dependencies(sides[:1], cells), func(c Cell) bool {
			return c.Version == 0 || !slices.Contains(t.slot(c.Slot).route, a[0])
		})
		if len(beyond) == 0 { // nobody wrote what fails
			continue
		}
		last := beyond[len(beyond)-1]
		last.Value = ""
		write := t.Write(last)
		for _, gap := range gaps {
			var written []Write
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
	case a[0].items == nil:
		return a[1:].follow(path)
	}
	for _, next := range a[0].items.Follow(path) {
		paths = append(paths, a[1:].follow(next)...)
	}
	return paths
}
