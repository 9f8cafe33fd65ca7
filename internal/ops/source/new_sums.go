package source

import (
	"maps"
	"slices"
)

// A change to a row's sum is sent as a difference, which is right only if the row's former figure was a part of the record's.
// A column that has just been added, even in the place of another, has no former figure, and its first may well have been copied from the record.
// So that one replaces the record's, as a value in any other new column does, and the cluster opens a conflict if they differ.

// noteNewSums adds to [state.NewSums] the sums that had no column at the last copy, or another column of the same table.
func (r *session) noteNewSums() {
	columns := map[string]columnID{}
	for _, t := range r.tables {
		for _, c := range t.used {
			if c.path == "" {
				continue
			}
			name := t.pathOf(c)
			columns[name] = columnID{t.oid, int(c.number)}
			former := r.state.Columns[name]
			isAdded := len(r.state.Fields) > 0 && !slices.Contains(r.state.Fields, t.fieldOf(c))
			isReplaced := former.Table == t.oid && former != columns[name]
			if t.isSum(c.path) && (isAdded || isReplaced) && !slices.Contains(r.state.NewSums, name) {
				r.state.NewSums = append(r.state.NewSums, name)
			}
		}
	}
	r.state.Columns = columns
}

// A columnID outlasts a rename, and is never given to another column.
type columnID struct {
	Table  uint32 `json:"table"`
	Number int    `json:"number"`
}

// updateUnshared brings [shadow.Unshared] up to what the cluster has had of a row, once the shadow has that row's changes.
// It takes the figure of a former column out of known, unless the new column has that very figure, and so goes on from it.
func (s *shadow) updateUnshared(t *table, known values, newSums []string) {
	for i := 0; len(newSums) > 0 && known[lifeOf] == live && i < len(t.used); i++ {
		c := t.used[i]
		if !slices.Contains(newSums, t.pathOf(c)) {
			continue
		}
		if s.Unreadable[c.name] != "" {
			delete(s.Values, c.path)
		}
		if figure(s.Values[c.path]) != figure(known[c.path]) {
			delete(known, c.path)
		}
		if !slices.Contains(s.Unshared, c.path) {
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
