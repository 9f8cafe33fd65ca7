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
		shown := shownEdit{edit: e, ops: e.made()}
		shown.mayBeGone = e.rejected() || e.place != nil && !slices.ContainsFunc(shown.ops, func(op lens.Op) bool { return !r.has(rd, e, &op) })
		shown.ops = slices.DeleteFunc(shown.ops, func(op lens.Op) bool {
			record := r.record(op.Key)
			isTaken := op.Create && record != nil && record.Arrived != 0 // it can only be rejected, but may be lost before that
			return isTaken || rd.ID != "" && r.nameOf(op.ID) != r.nameOf(rd.ID) ||
				record != nil && (cmp.Or(record.Home, r.name) != cmp.Or(op.Home, e.Space) || r.hasPassed(e, &op))
		})
		if (!shown.mayBeGone || !isKnown) && len(shown.ops) > 0 {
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

// hasPassed reports whether the space's copy of an op's record holds the op, or one that its author made on top of that.
// The op must then be off the show, whether or not its device has had the verdict.
func (r *replay) hasPassed(e *edit, op *lens.Op) bool {
	covers := func(n lens.Numbered) bool { return n.Writer == e.Launch && n.Seq >= e.Seq }
	isOnTop := func(later lens.Op) bool { return later.Key == op.Key && slices.ContainsFunc(later.Seen.Mine, covers) }
	return slices.ContainsFunc(r.touched[op.ID], func(p *place) bool {
		return p.Author == e.Author && p.Position <= cmp.Or(r.record(op.Key).Frozen, r.position) &&
			(covers(lens.Numbered{Writer: p.Launch, Seq: p.Seq}) || slices.ContainsFunc(opsIn(p.body), isOnTop))
	})
}

// maxDoubts is how many doubts about a read are tried in every combination.
const maxDoubts = 10

// waysToShow ranges over the edits that a device may have on show. Verdicts arrive in order, so it first takes away the earliest.
func waysToShow(pending []shownEdit) iter.Seq[[]shownEdit] {
	return func(yield func([]shownEdit) bool) {
		_ = eachSuffix(pending, yield) && eachCombination(nil, pending, maxDoubts, yield)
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

// pendingHomes returns the home of each record that shows in the space although the copy lacks it. The first create takes its id.
func (r *replay) pendingHomes(pending []shownEdit) map[lens.Key]string {
	homes := map[lens.Key]string{}
	for _, e := range pending {
		isHere := func(p lens.Parent) bool { return r.homeOf(p.Key, homes) == cmp.Or(p.Home, e.Space) }
		for _, op := range e.ops {
			if op.Create && r.homeOf(op.Key, homes) == "" && (e.Space == r.name || slices.ContainsFunc(parentsOf(r.versions.latest(), e.edit, &op), isHere)) {
				homes[op.Key] = cmp.Or(op.Home, e.Space)
			}
		}
	}
	return homes
}

// homeOf returns the home of a record that is in the copy or is pending, or else "".
func (r *replay) homeOf(key lens.Key, pending map[lens.Key]string) string {
	if record := r.record(key); record != nil {
		return cmp.Or(record.Home, r.name)
	}
	return pending[key]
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
	shown, homes := lens.Overlay{Under: r.state, Top: lens.NewState(t)}, r.pendingHomes(pending)
	for i, e := range pending {
		for j := range e.ops {
			op := &e.ops[j]
			if r.homeOf(op.Key, homes) == cmp.Or(op.Home, e.Space) {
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
