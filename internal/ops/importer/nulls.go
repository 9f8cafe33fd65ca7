package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/expr"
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

// settleNulls has each null count as an empty cell if its field cannot hold one, or if the run says so.
// It returns why a row with the former cannot be a new record.
func (r *run) settleNulls(row *node) (unfit error) {
	for _, n := range slices.AppendSeq([]*node{row}, row.below()) {
		if r.NullIsDefault {
			n.nulls = nil
		}
		maps.DeleteFunc(n.nulls, func(path string, _ bool) bool { return n.values[path] != nil })
		for _, path := range slices.Sorted(maps.Keys(n.nulls)) {
			if n.fields[path].fallback != nil {
				delete(n.nulls, path)
				n.defaulted = append(n.defaulted, path)
				unfit = cmp.Or(unfit, n.errNull(path))
			}
		}
	}
	return unfit
}

func (n *node) errNull(path string) error {
	return fmt.Errorf("%s of %s cannot be null: give it a value, or give --null-is-default to store its default, %.60s",
		path, n.name, expr.ToJSON(n.fields[path].fallback))
}
