package history

import (
	"cmp"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A shownEdit is one of a device's own that may lie on top of its copy during a read.
type shownEdit struct {
	*edit
	ops []lens.Op
	// mayBeGone says that the device may have had a verdict that takes it off the show, since it is rejected or the copy has it.
	mayBeGone bool
	// isStray says that it is rejected, and is for a child that the copy lacks. Two pending children with one id show as one,
	// whichever spaces they were sent to.
	isStray    bool
	hasVerdict bool // surely, on the device
}

// pendingOf returns, in order, the edits of a read's device that may have been on show.
func (r *replay) pendingOf(rd *read) (pending []shownEdit) {
	a, t := r.authors[rd.Author], r.versions.latest()
	if rd.Author == "" {
		return nil
	}
	for _, i := range a.touches[r.nameOf(rd.ID)] {
		if i >= rd.made {
			break
		}
		e := a.edits[i]
		// A read that follows a sync has every verdict.
		isKnown := !rd.Local || slices.ContainsFunc(e.told, func(told Time) bool { return told < rd.Start && !a.forgot(told, rd.launches) })
		if e.place == nil && e.Unsure || a.forgot(e.Start, rd.launches) || t.Catalog().Version(e.Version) == nil {
			continue
		}
		shown := shownEdit{edit: e, ops: e.made(), hasVerdict: isKnown}
		shown.mayBeGone = e.rejected() || e.place != nil && !slices.ContainsFunc(shown.ops, func(op lens.Op) bool { return !r.has(rd, e, &op) })
		shown.isStray = e.rejected() && len(r.replays) > 1 && len(shown.ops) == 1 &&
			r.record(shown.ops[0].Key) == nil && r.nameOf(shown.ops[0].ID) != shown.ops[0].ID
		mayLie := func(op lens.Op) bool { return r.record(op.Key) == nil || r.liesHere(e, &op, nil) }
		if (!shown.mayBeGone || !isKnown) && slices.ContainsFunc(shown.ops, mayLie) {
			pending = append(pending, shown)
		}
	}
	return pending
}

// has reports whether the space's copy of an op's record has reached the op's edit, which has a place.
func (r *replay) has(rd *read, e *edit, op *lens.Op) bool {
	if record := r.record(op.Key); record != nil {
		return e.place.Position <= cmp.Or(record.Frozen, r.position)
	}
	return e.place.Position <= r.position || !rd.Local
}

// withoutPassedOps leaves out each op of a rejected edit whose record has had a later edit by its author. A device takes that op off
// the show at once, and the edit's others when it has the verdict.
func (r *replay) withoutPassedOps(pending []shownEdit) []shownEdit {
	pending = slices.Clone(pending)
	for i, e := range pending {
		if e.rejected() && e.place != nil {
			isLater := func(p *place) bool { return p.Author == e.Author && p.Position > e.place.Position }
			pending[i].ops = slices.DeleteFunc(slices.Clone(e.ops), func(op lens.Op) bool { return slices.ContainsFunc(r.touched[op.ID], isLater) })
		}
	}
	return pending
}

// maxDoubts is how many doubts about a read are tried in every combination.
const maxDoubts = 10

// waysToShow ranges over the edits that a device may have on show. Verdicts arrive in order, so it first takes away the earliest.
func waysToShow(pending []shownEdit) iter.Seq[[]shownEdit] {
	return func(yield func([]shownEdit) bool) {
		plain := slices.Clone(pending)
		for i := range plain {
			plain[i].isStray = false
		}
		_ = eachSuffix(plain, yield) && eachSuffix(pending, yield) &&
			eachCombination(nil, plain, maxDoubts, yield) && eachCombination(nil, pending, maxDoubts, yield)
	}
}

func eachSuffix(edits []shownEdit, yield func([]shownEdit) bool) bool {
	for rest := slices.Clone(edits); yield(rest); {
		first := slices.IndexFunc(rest, func(e shownEdit) bool { return e.mayBeGone })
		if first < 0 {
			return true
		}
		rest = slices.Delete(rest, first, first+1)
	}
	return false
}

func eachCombination(shown, rest []shownEdit, doubts int, yield func([]shownEdit) bool) bool {
	next := slices.IndexFunc(rest, func(e shownEdit) bool { return e.mayBeGone })
	if next < 0 || doubts == 0 {
		return yield(slices.Concat(shown, rest))
	}
	return eachCombination(slices.Concat(shown, rest[:next+1]), rest[next+1:], doubts-1, yield) &&
		eachCombination(slices.Concat(shown, rest[:next]), rest[next+1:], doubts-1, yield)
}

// showsTwice reports whether a read of a record shows a sum with a pending difference that the copy has already.
// The figure that an edit typed is no double, and nor is a difference on top of an empty sum.
func (r *replay) showsTwice(rd *read, t *lens.Translator, got map[string]any, pending []shownEdit) bool {
	table := r.versions.latest().Catalog().Version(rd.Version).Table(rd.Collection)
	record, figure := r.record(lens.Key{Table: table.Slot, ID: rd.ID}), func(v any) float64 { n, _ := v.(float64); return n }
	for _, e := range pending {
		for i := 0; record != nil && e.mayBeGone && !e.rejected() && i < len(e.ops); i++ {
			for _, field := range table.Fields {
				w, slot := e.ops[i].Find(field.Slot), t.Slot(field.Slot)
				if e.ops[i].ID != rd.ID || w == nil || slot == nil || !t.ShowsAsDifference(w, e.Version) {
					continue
				}
				held, typed := figure(t.FoldField(slot, record.Cells)[slot.Index].Value), figure(w.Value.Decode())
				doubled := held + (typed - figure(w.Base.Apply(w.Value).Decode()))
				if got[field.Path] == doubled && held != 0 && doubled != typed && doubled != held {
					return true
				}
			}
		}
	}
	return false
}

// liesHere reports whether a pending op is for a record that shows in the space. It adds to homes, which has those of pending records.
func (r *replay) liesHere(e *edit, op *lens.Op, homes map[lens.Key]string) bool {
	isHere := func(a lens.Address) bool {
		if record := r.record(a.Key); record != nil {
			return cmp.Or(record.Home, r.name) == cmp.Or(a.Home, e.Space)
		}
		return homes[a.Key] == cmp.Or(a.Home, e.Space) || homes[a.Key] == "" && e.Space == r.name
	}
	if !op.Create || r.record(op.Key) != nil {
		return isHere(op.Address)
	} else if e.Space == r.name || slices.ContainsFunc(parentsOf(r.versions.latest(), e, op), func(p lens.Parent) bool { return isHere(p.Address) }) {
		homes[op.Key] = cmp.Or(op.Home, e.Space)
		return true
	}
	return false
}

// parentsOf returns the parents that an op names.
func parentsOf(t *lens.Translator, e *edit, op *lens.Op) []lens.Parent {
	parents := slices.Clip(op.Parents)
	for link, id := range op.Links(t.LinksOf(e.Version, op.Table)) {
		if !slices.ContainsFunc(op.Parents, func(p lens.Parent) bool { return p.Slot == link.Slot }) {
			parents = append(parents, lens.Parent{Slot: link.Slot, Address: lens.Address{Key: lens.Key{Table: link.Table, ID: id}}})
		}
	}
	return parents
}

// view returns what a read should give: the log so far, without what its device has a newer copy of, and under some edits.
func (r *replay) view(t *lens.Translator, rd *read, pending []shownEdit) documents {
	shown, homes := lens.Overlay{Under: r.state, Top: lens.NewState(t)}, map[lens.Key]string{}
	for _, e := range pending { // an op that was made before a create of its record shows once that does
		for j := range e.ops {
			if op := &e.ops[j]; !r.liesHere(e.edit, op, homes) && e.isStray && op.Create {
				homes[op.Key] = cmp.Or(op.Home, e.Space)
			}
		}
	}
	for i, e := range pending {
		for j := range e.ops {
			op := &e.ops[j]
			if r.liesHere(e.edit, op, homes) || e.isStray {
				key := lens.OpKey{Writer: e.Launch, Seq: e.Seq, Index: uint32(j)}
				shown.Lay(op, lens.Stamp{Position: lens.PendingPosition + uint64(i) + 1, Version: e.Version, Author: e.Author, Op: key})
			}
		}
	}
	var all []map[string]any
	if rd.ID == "" {
		all = t.List(rd.Version, rd.Collection, shown)
	} else if doc, _ := t.Get(rd.Version, rd.Collection, rd.ID, shown); doc != nil {
		all = append(all, doc)
	}
	found := documents{}
	for _, doc := range all {
		id, _ := doc["id"].(string)
		key := lens.Key{Table: t.Catalog().Version(rd.Version).Table(rd.Collection).Slot, ID: id}
		if r.record(key) == nil || !r.isOutranked(key, rd) {
			found[id] = doc
		}
	}
	return found
}
