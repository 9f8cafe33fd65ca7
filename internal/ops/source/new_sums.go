package source

import (
	"maps"
	"slices"
)

// A change to a row's sum is sent as a difference, which is right only if the row's former figure was a part of the record's.
// A column that has just been added has no former figure, and its first may well have been copied from the record.
// So that one replaces the record's, as a value in any other new column does, and the cluster opens a conflict if they differ.

// noteNewSums adds to [state.NewSums] the sums that had no column at the last copy.
func (r *session) noteNewSums() {
	for _, t := range r.tables {
		for _, c := range t.used {
			isNew := len(r.state.Fields) > 0 && !slices.Contains(r.state.Fields, t.fieldOf(c))
			if name := t.pathOf(c); isNew && t.isSum(c.path) && !slices.Contains(r.state.NewSums, name) {
				r.state.NewSums = append(r.state.NewSums, name)
			}
		}
	}
}

// updateUnshared brings [shadow.Unshared] up to what the cluster has had of a row.
func (s *shadow) updateUnshared(t *table, known values, newSums []string) {
	for i := 0; len(newSums) > 0 && known[lifeOf] == live && i < len(t.used); i++ {
		if c := t.used[i]; slices.Contains(newSums, t.pathOf(c)) && !slices.Contains(s.Unshared, c.path) {
			s.Unshared = append(s.Unshared, c.path)
		}
	}
	s.share(func(path string) bool { return figure(known[path]) != 0 })
}

// share takes some sums out of [shadow.Unshared], and reports whether there were any.
func (s *shadow) share(isShared func(path string) bool) bool {
	if !slices.ContainsFunc(s.Unshared, isShared) {
		return false
	}
	s.Unshared = slices.DeleteFunc(slices.Clone(s.Unshared), isShared)
	return true
}

// shareEmptySums is for a record that a copy has left with no figure in a new sum. Its row lacks nothing then, so their changes add up.
func (c *comparison) shareEmptySums(k key, row *shadow, s shown) {
	if len(s.untranslated) == 0 && row.share(func(path string) bool { return figure(valueAt(s.record, path)) == 0 }) {
		c.changed[k] = row
	}
}

func (c *comparison) saveChanged(writes *commit) {
	writes.saveShadows(c.changed, slices.Collect(maps.Keys(c.changed)))
	clear(c.changed)
}

// givesFirstFigure reports whether a row's value of a field is the first figure in a sum's new column. A zero is only a column's default.
func (s *shadow) givesFirstFigure(path string, before values) bool {
	return slices.Contains(s.Unshared, path) && figure(before[path]) == 0 && figure(s.Values[path]) != 0
}
