package rules

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The guards are refusals in the name of these two rules.
const ScopeGuard, HideGuard = "scope", "hide"

// A Guard judges the edits of one token that holds only a part of a space. Its user may have worked offline on a record that has
// since left her. Four things would give her more than she has had, and no rule can allow them:
//
//  1. To change who reads a record or an item, unless she could read it, or only undoes her own change: see scope_undo.go (P21).
//  2. To write a hidden field, except in a new record.
//  3. To have the leader copy values into her record through a formula: see scope_borrow.go.
//  4. To change a record that she has never held: see scope_tenure.go.
//
// A verdict must not confirm a guess either. So the guards go by what an op asks for and by what the resolver has read, as well as by the
// result. Each op is judged against the space as it was before the edit.
type Guard struct {
	*Audience
	Subject string
	// Record, Children and History are those of a [Judge].
	Record   func(lens.Key) *lens.Record
	Children func(table, link schema.Slot, parent string) []string
	History  History
	Tenures  Tenures
	// HasHadArrivals says that the edit has followed its records from a space of which the token holds all.
	HasHadArrivals bool
	// Departed, if set, returns a record as it left the space, with the position at which it did, or 0. History then has its past too.
	Departed func(lens.Key) (_ *lens.Record, left uint64)
	// Conflicts returns the open ones of a record.
	Conflicts func(lens.Key) []lens.Conflict

	guarded
	cells []lens.Cell
	// probing is the result of [Guard.Probing], once that has been asked.
	probing *Probing
}

// guarded is what a guard knows of the edit that is being decided.
type guarded struct {
	// taken are the records that items have left.
	taken []lens.Key
	// farthest is from how far away the leader has fetched values, and borrower the record for which it did.
	farthest borrowing
	borrower lens.Key
	// mayRelabels has the answers of [Guard.mayRelabel] that needed histories.
	mayRelabels map[lens.Key]bool
	// held has records of which [Guard.mayChange] has been true.
	held map[lens.Key]bool
}

// Begin comes before each edit is resolved. The guard is then the witness of that.
func (g *Guard) Begin() { g.guarded = guarded{} }

// Takes notes that an item has left a record.
func (g *Guard) Takes(from lens.Key) { g.taken = append(g.taken, from) }

// Edit judges the ops of an edit, with the effects that resolving them has given.
func (g *Guard) Edit(ops []lens.Op, effects []lens.Effect, edit lens.Stamp) Verdict {
	if verdict := g.judgeSettlements(ops, edit); verdict.Code != "" {
		return verdict
	}
	// An edit that puts a record below another's, and then takes it or a child of it back, could bring what was computed there with it.
	var relabelled []lens.Key
	returnsChild := false
	for step := range lens.Steps(ops, effects, edit) {
		if verdict := g.judgeStep(step); verdict.Code != "" {
			return verdict
		} else if g.noteBorrowed(step); len(g.scopes.borrowings) > 0 && g.relabels(step) {
			returnsChild = returnsChild || len(relabelled) > 0 && g.isChild(step.Key) && (g.Record(step.Key).Exists() || slices.Contains(relabelled, step.Key))
			relabelled = append(relabelled, step.Key)
		}
	}
	return g.judgeReads(returnsChild || len(relabelled) > 0 && len(g.taken) > 0)
}

// Rejected judges the ops that came before one which the resolver has rejected. Its reason could depend on what they have done.
func (g *Guard) Rejected(ops []lens.Op, rejected int, edit lens.Stamp) Verdict {
	if verdict := g.judgeSettlements(ops[:min(rejected+1, len(ops))], edit); verdict.Code != "" {
		return verdict
	}
	for i := range ops[:rejected] {
		step := lens.Step{Key: ops[i].Key, Op: &ops[i], Effect: &lens.Effect{}}
		for _, w := range ops[i].Writes { // what they would have become is not known, so only the asking counts
			step.Effect.Omitted = append(step.Effect.Omitted, w.Slot)
		}
		if verdict := g.judgeStep(&step); verdict.Code != "" && ops[i].Again == nil { // an op that comes again may have been skipped
			return verdict
		}
	}
	return g.judgeReads(false)
}

func (g *Guard) judgeStep(step *lens.Step) Verdict {
	g.cells = step.AppendCells(g.cells[:0])
	switch {
	case g.writesHidden(step) && g.Record(step.Key).Exists():
		return g.judgeHidden(step)
	case g.relabels(step) && !g.mayRelabel(step.Key) && !g.keepsParent(step):
		return g.refusal(ScopeGuard, step.Key, "it changes who reads a record that this user cannot read")
	case step.Op != nil && step.Op.Create && g.adoptsOthers(step.Key):
		return g.refusal(ScopeGuard, step.Key, "other users' records belong to that id")
	case g.trespasses(step):
		return g.judgeTrespass(step)
	}
	return Verdict{}
}

// judgeReads judges what the resolver has carried between records. mayComeHome says that the edit could take a value from one parent to another.
func (g *Guard) judgeReads(mayComeHome bool) Verdict {
	for _, from := range g.taken {
		if !g.mayRelabel(from) {
			return g.refusal(ScopeGuard, from, "it takes an item out of a record that this user cannot read")
		}
	}
	if g.farthest == fromStrangers || g.farthest == fromKin && mayComeHome {
		return g.refusal(ScopeGuard, g.borrower, "it builds on a value that is computed from records which this user may not be able to read")
	}
	return Verdict{}
}

// judgeSettlements refuses one of a conflict that its own edit would open, since that tests a guess and need leave no trace.
// Of a conflict in a hidden field, the user may only give up her own side.
func (g *Guard) judgeSettlements(ops []lens.Op, edit lens.Stamp) Verdict {
	var earlier map[lens.OpKey]bool
	for i := range ops {
		op := &ops[i]
		if op.Settle == nil {
			continue
		} else if earlier == nil {
			earlier = map[lens.OpKey]bool{}
			for j := range ops {
				earlier[edit.Of(&ops[j], j).Op] = true
			}
		}
		if id := op.Settle.Conflict; earlier[id.Lost] || earlier[id.Won] {
			return g.refusal(ScopeGuard, op.Key, "it settles a conflict of the same edit")
		} else if g.Alters(op.Table) && slices.ContainsFunc(g.Conflicts(op.Key), func(c lens.Conflict) bool { return g.decidesHidden(op.Settle, &c) }) {
			return g.refusal(HideGuard, op.Key, "it settles a conflict in a field that is hidden from this user")
		}
	}
	return Verdict{}
}

func (g *Guard) decidesHidden(settle *lens.Settlement, c *lens.Conflict) bool {
	isUndelete := c.Kind == lens.Hidden && c.Item == "" && !c.Unapplied // it writes none of the values that it shows
	isOwn := c.Lost.Subject == g.Subject && (!settle.Lost || isUndelete)
	return c.ID() == settle.Conflict && g.HidesConflict(c) && !isOwn
}

func (g *Guard) refusal(rule string, key lens.Key, why string) Verdict {
	reason := fmt.Sprintf("rule %s refuses the update of %s %.60q: %s", rule, g.scopes.book().nameOf(key.Table), key.ID, why)
	return Verdict{Code: lens.RuleRefused, Rule: rule, Reason: reason}
}

func (g *Guard) hold(rule string, key lens.Key, why string) Verdict {
	reason := fmt.Sprintf("rule %s cannot judge the update of %s %.60q: %s", rule, g.scopes.book().nameOf(key.Table), key.ID, why)
	return Verdict{Code: lens.RuleUndecided, Rule: rule, Reason: reason}
}

// touches reports whether a step gives a cell to any of some slots, or its op asks to. If a write that adds no cell did not count,
// the verdict would say whether its value was the present one.
func (g *Guard) touches(step *lens.Step, isAmong func(schema.Slot) bool) bool {
	if op := step.Op; op != nil {
		if slices.ContainsFunc(op.Writes, func(w lens.Write) bool { return !w.Fill && isAmong(w.Slot) }) || op.Move != nil && isAmong(op.Move.Slot) {
			return true
		}
	}
	return slices.ContainsFunc(g.cells, func(c lens.Cell) bool { return isAmong(c.Slot) })
}

func (g *Guard) writesHidden(step *lens.Step) bool { return g.touches(step, g.hides) }

// judgeHidden holds a step that writes only what is hidden because the rules do not fit the schema, and refuses any other.
func (g *Guard) judgeHidden(step *lens.Step) Verdict {
	if g.touches(step, func(slot schema.Slot) bool { return slices.Contains(g.secret, slot) }) {
		return g.refusal(HideGuard, step.Key, "it writes a field that is hidden from this user")
	}
	return g.hold(HideGuard, step.Key, "it writes a field that is hidden until the rules are published again")
}

// relabels goes by slots, and not by values. Otherwise a write that changed nothing would make its writer the author of the last change.
func (g *Guard) relabels(step *lens.Step) bool {
	tb := g.scopes.tables[step.Key.Table]
	return tb != nil && g.touches(step, tb.isLabelling)
}

func (tb *scopedTable) isLabelling(slot schema.Slot) bool { return slices.Contains(tb.labelling, slot) }

func (g *Guard) isChild(key lens.Key) bool { return g.scopes.tables[key.Table].scopes == nil }

func (g *Guard) mayRelabel(key lens.Key) bool {
	if !g.Record(key).Exists() {
		return true
	}
	line := g.scopes.lineageOf(key, g.Record)
	if g.shares(g.scopes.labelsOf(line)) {
		return true
	}
	may, isKnown := g.mayRelabels[key]
	if !isKnown {
		if may = !slices.ContainsFunc(line, g.mayHaveBorrowed) && g.onlyUndoes(line); g.mayRelabels == nil {
			g.mayRelabels = map[lens.Key]bool{}
		}
		g.mayRelabels[key] = may
	}
	return may
}

// mayHaveBorrowed reports whether a child, or what is below it, may hold values of its parent's that the leader has computed.
func (g *Guard) mayHaveBorrowed(r ancestor) bool {
	return g.scopes.tables[r.Table].borrows && g.isChild(r.Key)
}

// adoptsOthers reports whether a record is new, and somebody else has put or changed records below its id. They would take its labels.
func (g *Guard) adoptsOthers(key lens.Key) bool {
	return g.scopes.HasChildren(key.Table) && !g.Record(key).Exists() && !g.isAllOwnBelow(key, &PastStep{})
}
