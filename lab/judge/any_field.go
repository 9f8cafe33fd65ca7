package judge

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// judgeAnyField judges a race that no narrower rule covers. Whatever the lenses and merge settings are, each piece that an author has
// added stays until somebody who had it changes the field, or else that author has lost a conflict about the field.
func (r *record) judgeAnyField(field []*lens.Slot, writes []change) {
	if slices.ContainsFunc(writes, func(c change) bool { return r.t.MergeRule(c.slot, c.by.version) == schema.MergeSum }) {
		if r.watched[r.key] == nil { // otherwise each addition has been judged in its step
			r.fail(Incomplete, "the edits alone do not give the sum %s, so it cannot be judged", field[0].Def.Name)
		}
		return
	}
	r.tally.Others++
	for i, w := range writes {
		isAboutField := func(s lens.Set) bool { return slices.ContainsFunc(field, isSlot(s.Slot)) }
		if slices.ContainsFunc(r.lost[w.by.key], func(c *conflict) bool { return slices.ContainsFunc(c.Lost.Sets, isAboutField) }) {
			continue
		}
		owed := without(leavesOf(w.value), w.base, r.read(w.slot))
		for _, c := range r.conflicts[r.key] { // a conflict over an array may name her earlier edit, and then has her later values too
			if len(owed) > 0 && c.Lost.Author == w.by.author && slices.ContainsFunc(c.Lost.Sets, isAboutField) {
				owed = without(owed, r.read(w.slot, c.Lost.Sets...))
			}
		}
		for _, later := range writes[i+1:] {
			if len(owed) == 0 || later.by.saw(w.by, later.slot) {
				owed = nil
				break
			}
			owed = without(owed, later.base, r.inFormOf(w.slot, later))
		}
		if len(owed) > 0 && !w.slot.IsOrder() {
			r.fail("P12", "%v put %q in %s, which reads %s, and nobody replaced that knowingly, and there is no conflict",
				w.by, owed, w.slot.Def.Name, show(r.read(w.slot)))
		}
	}
}

// without leaves out the pieces that any of some values has.
func without(pieces []string, values ...value.Raw) []string {
	for _, v := range values {
		has := leavesOf(v)
		pieces = slices.DeleteFunc(pieces, func(piece string) bool { return slices.Contains(has, piece) })
	}
	return pieces
}

// leavesOf is like [piecesOf], but also cuts up objects, whose fields may merge.
func leavesOf(v value.Raw) []string {
	if v == "" {
		return nil
	}
	return appendLeaves(nil, v.Decode())
}

func appendLeaves(leaves []string, v any) []string {
	switch v := v.(type) {
	case map[string]any:
		for _, member := range v {
			leaves = appendLeaves(leaves, member)
		}
	case []any:
		for _, member := range v {
			leaves = appendLeaves(leaves, member)
		}
	default:
		leaves = appendPieces(leaves, v)
	}
	return leaves
}
