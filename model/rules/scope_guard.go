package rules

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The guards are refusals in the name of these two rules.
const ScopeGuard, HideGuard = "scope", "hide"

// A Guard judges the edits of one token that holds only a part of a space. Such a token may write to any record, since its user may have
// worked offline on one that has since left her. Three things would give her more than she has, and no rule can allow them:
//
//  1. To change who reads a record, unless she could read it, or made the last such change (P21).
//  2. To write a hidden field, except in a new record.
//  3. To have the leader copy values into her record through a formula: see scope_borrow.go.
//
// Each op is judged against the space as it was before the edit. An edit that writes none of those slots reads no record.
type Guard struct {
	*Audience
	Subject string
	// Record and Children are those of a [Judge].
	Record   func(lens.Key) *lens.Record
	Children func(table, link schema.Slot, parent string) []string

	cells []lens.Cell
}

// Edit judges the ops of an edit, with the effects that resolving them has given.
func (g *Guard) Edit(ops []lens.Op, effects []lens.Effect, edit lens.Stamp) Verdict {
	// An edit that puts a record below another's, and then takes it back, could bring what was computed there with it.
	var relabelled []lens.Key
	farthest, isRelabelledTwice := fromOwnRecord, false
	for step := range lens.Steps(ops, effects, edit) {
		op := step.Op
		if op == nil {
			op = &ops[step.Effect.Op]
		}
		g.cells = step.AppendCells(g.cells[:0])
		relabels := g.relabels(step.Key)
		if farthest = max(farthest, g.borrowed(step)); relabels && len(g.scopes.borrowings) > 0 {
			isRelabelledTwice, relabelled = isRelabelledTwice || slices.Contains(relabelled, step.Key), append(relabelled, step.Key)
		}
		switch {
		case g.writesHidden(step) && g.Record(step.Key).Exists():
			return g.refusal(HideGuard, step.Key, "it writes a field that is hidden from this user")
		case relabels && !g.mayRelabel(step.Key):
			return g.refusal(ScopeGuard, step.Key, "it changes who reads a record that this user cannot read")
		case op.Create && g.adoptsOthers(step.Key):
			return g.refusal(ScopeGuard, step.Key, "other users' records belong to that id")
		case farthest == fromStrangers || farthest == fromKin && isRelabelledTwice:
			return g.refusal(ScopeGuard, step.Key, "it builds on a value that is computed from records which this user may not be able to read")
		case g.takesItem(op, step.Key) && (!g.mayRelabel(op.Key) || farthest == fromKin && len(relabelled) > 0):
			return g.refusal(ScopeGuard, op.Key, "it takes an item out of a record that this user cannot read")
		}
	}
	return Verdict{}
}

func (g *Guard) refusal(rule string, key lens.Key, why string) Verdict {
	reason := fmt.Sprintf("rule %s refuses the update of %s %.60q: %s", rule, g.scopes.book().nameOf(key.Table), key.ID, why)
	return Verdict{Code: lens.RuleRefused, Rule: rule, Reason: reason}
}

// writesHidden counts a write that adds no cell too. Otherwise the verdict would say whether its value was the hidden one.
func (g *Guard) writesHidden(step *lens.Step) bool {
	if op := step.Op; op != nil {
		isChosen := func(w lens.Write) bool { return !w.Fill && g.hides(w.Slot) }
		if slices.ContainsFunc(op.Writes, isChosen) || op.Move != nil && g.hides(op.Move.Slot) {
			return true
		}
	}
	return slices.ContainsFunc(g.cells, g.hidesCell)
}

// relabels goes by the slots of the new cells, and not by their values. Otherwise a write that changed nothing would make
// its writer the author of the last change.
func (g *Guard) relabels(key lens.Key) bool {
	tb := g.scopes.tables[key.Table]
	return tb != nil && slices.ContainsFunc(g.cells, func(c lens.Cell) bool { return slices.Contains(tb.labelling, c.Slot) })
}

func (g *Guard) mayRelabel(key lens.Key) bool {
	if !g.Record(key).Exists() {
		return true
	}
	line := g.scopes.lineageOf(key, g.Record)
	if g.shares(g.scopes.labelsOf(line)) {
		return true
	} else if slices.ContainsFunc(line, g.mayHaveBorrowed) {
		return false
	} else if subject, found := g.lastLabeller(line); found {
		return subject == g.Subject
	}
	return len(line) > 0 && g.isMaker(line[0])
}

// mayHaveBorrowed reports whether a child, or what is below it, may hold values of its parent's that the leader has computed.
func (g *Guard) mayHaveBorrowed(r ancestor) bool {
	tb := g.scopes.tables[r.Table]
	return tb.borrows && tb.scopes == nil
}

// isMaker is for a record that has never been given a label. It reports whether the user created that, or else has written all that is left of it.
func (g *Guard) isMaker(r ancestor) bool {
	if len(r.Cells) > 0 && r.Cells[0].Position == r.CreatedAt() {
		return r.Cells[0].Subject == g.Subject
	}
	return !slices.ContainsFunc(r.Cells, func(c lens.Cell) bool { return c.Subject != g.Subject }) && !g.hasOthersBelow(r.Key)
}

// lastLabeller returns the subject who last wrote anything that has a say in the labels of a lineage, if anybody has.
func (g *Guard) lastLabeller(line lineage) (subject string, found bool) {
	var last uint64
	for _, r := range line {
		for _, c := range r.Cells {
			if c.Position >= last && slices.Contains(g.scopes.tables[r.Table].labelling, c.Slot) {
				last, subject = c.Position, c.Subject
			}
		}
	}
	return subject, last != 0
}

// adoptsOthers reports whether a record is new, and somebody else has put records below its id. They would take its labels.
func (g *Guard) adoptsOthers(key lens.Key) bool {
	return g.scopes.HasChildren(key.Table) && !g.Record(key).Exists() && g.hasOthersBelow(key)
}

// hasOthersBelow reports whether anybody else has put a record below an id, at any depth.
func (g *Guard) hasOthersBelow(key lens.Key) bool {
	for _, link := range g.scopes.tables[key.Table].children {
		for _, id := range g.Children(link.Table, link.Slot, key.ID) {
			child := lens.Key{Table: link.Table, ID: id}
			tie := g.Record(child).Last(link.Slot)
			if tie != nil && tie.Value.Text() == key.ID && (tie.Subject != g.Subject || g.hasOthersBelow(child)) {
				return true
			}
		}
	}
	return false
}

// takesItem reports whether an op carries values from its own record into another, as a move of an item does, and may a settlement.
func (g *Guard) takesItem(op *lens.Op, into lens.Key) bool {
	return (op.Move != nil || op.Settle != nil) && into != op.Key && len(g.cells) > 0
}
