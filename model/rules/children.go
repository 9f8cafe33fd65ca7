package rules

import (
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A rule about a child's values may read its parent, so a change to the parent can break it. Such children are tested after the edit's
// last op, which lets one edit change a parent first and then its children.

// childSteps is what an edit gains for each child that it must test, beside [stepsPerByte] for the child's values. Without that, a record
// with enough children could never be changed.
const childSteps = 1024

// judgeChildren tests the children of a record that the edit has written, and that was as in before.
func (j *Judge) judgeChildren(tb *table, before version) {
	after := j.current(tb, before.id)
	differs := func(in schema.RuleInput) bool {
		if in.From != schema.FromParent {
			return false
		}
		is := j.value(tb, after, tb.index(in.Slot))
		return !reflect.DeepEqual(j.value(tb, before, tb.index(in.Slot)), is)
	}
	for _, r := range tb.childRules {
		if !after.live || before.live && (before.excerpt == after.excerpt || !slices.ContainsFunc(r.Inputs, differs)) {
			continue
		}
		children := j.Book.tables[r.collection.Slot]
		for _, id := range j.childrenOf(children, after.id) {
			child := j.current(children, id)
			if child.parent != after.id {
				continue
			}
			j.steps += childSteps
			for i := range child.Cells {
				j.steps += stepsPerByte * len(child.Cells[i].Value)
			}
			if j.shows(r, children, child) {
				j.test(r, &change{table: children, before: child, after: child, isOfParent: true}, schema.OnUpdate, after)
			}
			if j.verdict.Code == lens.RuleRefused {
				return
			}
		}
	}
}

// childrenOf returns, in order, some ids among which are all that have a parent after the edit.
func (j *Judge) childrenOf(tb *table, parent string) []string {
	ids := slices.Concat(j.adopted[lens.Key{Table: tb.slot, ID: parent}], j.Children(tb.slot, tb.link, parent))
	slices.Sort(ids)
	return slices.Compact(ids)
}

// noteKin notes what [Judge.judgeChildren] will need to know of a change.
func (j *Judge) noteKin(c *change) {
	if key := (lens.Key{Table: c.table.slot, ID: c.before.id}); len(c.table.childRules) > 0 && !j.isParent[key] {
		if j.isParent == nil {
			j.isParent = map[lens.Key]bool{}
		}
		j.isParent[key], j.parents = true, append(j.parents, change{table: c.table, before: c.before})
	}
	if c.after.parent != c.before.parent && len(c.table.parent.childRules) > 0 {
		if j.adopted == nil {
			j.adopted = map[lens.Key][]string{}
		}
		key := lens.Key{Table: c.table.slot, ID: c.after.parent}
		j.adopted[key] = append(j.adopted[key], c.after.id)
	}
}

// kin is that. Its maps are made only when they are needed.
type kin struct {
	parents  []change // the first to each record whose children have such rules
	isParent map[lens.Key]bool
	adopted  map[lens.Key][]string // a table and a parent's id -> the records that the edit has given to it
}
