package importer

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A cell that needs no write must still reach the base. Otherwise the next import would compare it with a default, a formula's
// value or another subject's cell, which can all change while the source does not. An op of the kind [lens.Said] carries it.

// isUnsaid reports whether the base of a record or an item has a field's value from a default or a formula.
func (it *item) isUnsaid(of *node, path string) bool {
	return slices.Contains(it.unsaid[of.key()].Paths, path)
}

// lacks reports whether no row of the subject has given that field a value.
func (it *item) lacks(of *node, path string) bool {
	return it.unsaid[of.key()].Borrowed || it.isUnsaid(of, path)
}

// canSay reports whether such an op can carry a field by itself. Lists and arrays reach the base by ops of their own.
func (n *node) canSay(path string) bool {
	f := n.fields[path]
	return (n.table != nil || n.isUnion) && f.slot != nil && !f.slot.HasItems() && !items.IsCut(f.Type) && !slices.Contains(n.implied, path)
}

func (p *plan) say(of *node, cells map[string]any) {
	if len(cells) > 0 {
		p.said = append(p.said, lens.NamedOp{Op: lens.Said, Collection: of.name, ID: of.id, Set: cells})
	}
}

// pin writes a value that is on show, so that it no longer follows a formula. Only an op that sets nothing else surely does that.
func (p *plan) pin(stored *node, path string) {
	op := stored.op(lens.Update)
	op.Set = map[string]any{path: stored.values[path]}
	p.ops = append(p.ops, op)
}

// pinUnsaid writes the cells of a row that its record shows by a default. The record so stays its own base.
// A cell that a formula gives is only said. It is left to the formula until [plan.toPin] finds that its value would change.
//
// If an earlier release has written the base, the cell may be nothing new, and a write would conflict with offline work.
// It counts as unchanged while that release's cells last, so it is only said, and only by a row that may replace those.
func (p *plan) pinUnsaid(row, stored *node) {
	unsaid, cells := p.it.unsaid[stored.key()], map[string]any{}
	for _, path := range unsaid.Paths {
		v, f := row.values[path], row.fields[path]
		switch {
		case v == nil || !row.canSay(path) || f.readsOthers || !f.has(stored.values[path], v):
		case unsaid.Sure && f.isComputed():
			cells[path] = stored.values[path]
		case unsaid.Sure:
			p.pin(stored, path)
			p.repeats++
		case !row.agrees(stored):
			cells[path] = stored.values[path]
		}
	}
	p.say(stored, cells)
	for _, path := range slices.Sorted(maps.Keys(row.items)) {
		for i, item := range stored.items[path] {
			if at := slices.IndexFunc(row.items[path], func(given *node) bool { return given.id == item.id }); at >= 0 {
				p.pinUnsaid(row.items[path][at], item)
			} else if i < len(row.items[path]) && row.items[path][i].agrees(item) {
				p.pinUnsaid(row.items[path][i], item)
			}
		}
	}
}

// sayItem says the whole of a merged row for an array's item, if both it and the item have changed. Its writes alone would leave
// the base with the item wherever somebody has put it, and with her values.
func (p *plan) sayItem() {
	row, base, source := p.it.unmerged, p.it.baseOfRecord(), p.shape.source
	if source == nil || row == nil {
		return
	}
	isAsInBase := func(n *node) bool { // that lacks the items which others have added, so its indexes may differ for good
		return base != nil && !slices.ContainsFunc(n.differences(base), func(path string) bool { return path != source.Position })
	}
	if isAsInBase(p.it.record) || isAsInBase(row) && len(p.it.differs) == 0 {
		return
	}
	op := lens.NamedOp{Op: lens.Said, Collection: row.name, ID: row.id, Set: map[string]any{source.Parent: p.it.record.values[source.Parent]}}
	if base != nil {
		op.Parent, _ = base.values[source.Parent].(string)
		maps.Copy(op.Set, base.filled())
	}
	for path, v := range row.values {
		if v != nil || path != source.Parent {
			op.Set[path] = row.fields[path].wanted(op.Set[path], v, nil)
		}
	}
	p.said, p.hasNews = append(p.said, op), true
}

// canDoWithout reports whether a row is as good as imported although a rule has refused its edit, since that would have changed nothing.
func (it *item) canDoWithout(verdict model.Verdict) bool {
	return it.onlyRepeats && len(it.differs)+len(it.dropped) == 0 && verdict.Code == model.Code(lens.RuleRefused)
}
