package rules

import (
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A rule about a child's values may read its parent, so a change to the parent can break it. Such children are tested after the edit's
// last op, which lets one edit change a parent first and then its children. A child that was invalid before the edit, as one that is older than
// the rule may be, refuses nothing.

// childSteps is what an edit gains for each child that it must test, beside [stepsPerByte] for the child's values. Without that, a record
// with enough children could never be changed.
const childSteps = 1024

// judgeChildren tests the children of each record in which the edit has changed what their rules read.
func (j *Judge) judgeChildren() {
	type trial struct {
		*rule
		parent string
	}
	isDone := map[trial]bool{}
	for _, c := range j.parents {
		differs := func(in schema.RuleInput) bool {
			slot := c.table.index(in.Slot)
			return in.From == schema.FromParent && !reflect.DeepEqual(j.value(c.table, c.before, slot), j.value(c.table, c.after, slot))
		}
		for _, r := range c.table.childRules {
			if t := (trial{r, c.after.id}); !isDone[t] && (!c.before.exists || slices.ContainsFunc(r.Inputs, differs)) {
				isDone[t] = true
				j.testChildren(r, c.after.id)
			}
		}
	}
}

func (j *Judge) testChildren(r *rule, parentID string) {
	tb := j.Book.tables[r.collection.Slot]
	verdictOn := func(id string, read func(*table, string) version) (verdict Verdict) {
		child, parent := read(tb, id), read(tb.parent, parentID)
		j.steps += childSteps
		for _, cell := range slices.Concat(child.Cells, parent.Cells) {
			j.steps += stepsPerByte * len(cell.Value)
		}
		if child.parent == parentID && j.shows(r, tb, child) {
			verdict, j.verdict = j.verdict, verdict
			j.test(r, &change{table: tb, before: child, after: child, isOfParent: true}, schema.OnUpdate, parent)
			verdict, j.verdict = j.verdict, verdict
		}
		return verdict
	}
	for _, id := range j.childrenOf(tb, parentID) {
		if j.verdict.Code == lens.RuleRefused {
			return
		} else if now := verdictOn(id, j.current); now.Code != "" && now.Code != j.verdict.Code && verdictOn(id, j.stored).Code == "" {
			j.verdict = now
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
	if len(c.table.childRules) > 0 && c.before.excerpt != c.after.excerpt {
		j.parents = append(j.parents, *c)
	}
	if c.after.parent != c.before.parent && len(c.table.parent.childRules) > 0 {
		if j.adopted == nil {
			j.adopted = map[lens.Key][]string{}
		}
		key := lens.Key{Table: c.table.slot, ID: c.after.parent}
		j.adopted[key] = append(j.adopted[key], c.after.id)
	}
}

// kin is that.
type kin struct {
	parents []change              // to the records whose children have such rules
	adopted map[lens.Key][]string // a table and a parent's id -> the records that the edit has given to it
}
