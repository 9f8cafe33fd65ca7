package importer

import (
	"fmt"
	"maps"
	"slices"
)

// An empty cell leaves a field to its default or its formula. A null says that the value is not known, which neither may replace.

// noteNull notes that a row gives a field a null, if an empty cell could mean something else there.
func (n *node) noteNull(path string) {
	f := n.fields[path]
	mayBeFilled := f != nil && f.list == nil && (f.fallback != nil || f.isComputed() || n.source != nil)
	if !mayBeFilled || slices.Contains(n.implied, path) {
		return
	} else if n.nulls == nil {
		n.nulls = map[string]bool{}
	}
	n.nulls[path] = true
}

// settleNulls refuses a row that gives a null to a field which cannot hold one, or else has each null count as an empty cell.
func (r *run) settleNulls(row *node) error {
	for _, n := range slices.AppendSeq([]*node{row}, row.below()) {
		if r.NullIsDefault {
			n.nulls = nil
		}
		maps.DeleteFunc(n.nulls, func(path string, _ bool) bool { return n.values[path] != nil })
		for _, path := range slices.Sorted(maps.Keys(n.nulls)) {
			if f := n.fields[path]; f.fallback != nil {
				return fmt.Errorf("%s of %s cannot be null: give it a value, or give --null-is-default to store its default, %.60v", path, n.name, f.fallback)
			}
		}
	}
	return nil
}
