package field

import (
	"slices"
	"strings"
	"unicode"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A lens cuts a whole by position, which says what an author changed only while each piece stays in its part. If Tom takes Ana
// out of [Ana, Bo, Cy], he has not changed the first item to Bo and the rest to [Cy]. So such a write stays whole.

// cuts reports whether the outputs of a hop count as parts in this write.
func (r *resolution) cuts(h *hop) bool { return h.fansOut && r.heeds(h.from[0]) && r.heeds(h.to[0]) }

// heeds reports whether a part has a say in this write. One that has been rolled back has only where an app that still shows it
// is involved: that makes the write, or has made one which the author had not seen.
func (r *resolution) heeds(part int) bool {
	knows := r.slots[part].KnownTo
	return knows == nil || knows(r.w.By.Version) || slices.ContainsFunc(r.book.claims, func(c claim) bool { return knows(c.by.Version) && r.misses(&c) })
}

// parts returns the changes of the parts into which a hop cuts a slot, or nil if the write must stay whole.
// shifts says that it must because pieces may have moved between the parts.
func (r *resolution) parts(h *hop, slot int, from, to State) (parts []change, shifts bool) {
	g, now := r.Graph, r.now
	if g.cutLike(h, from, r.cutOf(h, from)); !g.cutLike(h, to, from) {
		g.cutLike(h, to, now)
	}
	theirs, isBase := from, g.same(slot, from, now)
	if !isBase {
		theirs = g.alone(slot, now[slot].Value)
		g.cutLike(h, theirs, now)
	}
	if h.shifts(from, to) || !isBase && (h.shifts(from, now) || h.wraps() && h.shifts(to, now)) {
		return nil, true
	} else if first := h.to[0]; h.wraps() && from[first].Value != nil && now[first].Value == nil && !r.missesAny() {
		return nil, false // the base's first item was never applied, so the next must take its place
	} else if !g.agree(h.to, theirs, now) || !g.rebuilds(h, slot, from) || !g.rebuilds(h, slot, to) || !isBase && !g.rebuilds(h, slot, now) {
		return nil, false
	}
	for i, s := range h.to {
		if g.same(s, from, to) {
			continue
		}
		c := change{slot: s, base: from[s].Value, value: to[s].Value}
		if to[s].Untranslated {
			return nil, false
		} else if r.clashes(c) && r.mayMeanAnotherPiece(h, i, from, to) {
			return nil, true
		}
		parts = append(parts, r.changes(s, c.base, c.value)...)
	}
	if r.leavesGap(h, from, parts) {
		return []change{{slot: slot, base: now[slot].Value, value: r.make(now, parts[0])[slot].Value, closesGap: true}}, false
	}
	for i := range parts {
		parts[i].ragged = parts[i].ragged || h.hasSurplus(from)
	}
	return parts, false
}

// leavesGap reports whether the changes of a wrapped array fill only its rest, although somebody has meanwhile cleared its first item.
// The next must then take that place, as it would if the author had seen that.
func (r *resolution) leavesGap(h *hop, base State, parts []change) bool {
	first := h.to[0]
	return h.wraps() && base[first].Value != nil && r.now[first].Value == nil && len(r.laterClaims()) == 0 &&
		len(parts) == 1 && parts[0].slot == h.to[1] && !isEmptyArray(parts[0].value)
}

// refill returns the change of somebody who fills the cleared first item of a wrapped array, and has not seen the next take its place.
// Hers is another item even if the two are equal, or else her next change would replace her colleague's.
func (r *resolution) refill(slot int, base, v any) (_ change, ok bool) {
	hasMovedUp := func(c claim) bool { return c.slid && c.slot == r.slots[slot].ID && r.misses(&c) }
	if slot != r.w.Slot || base != nil || v == nil || r.w.Keeps || len(r.laterClaims()) > 0 || !slices.ContainsFunc(r.book.claims, hasMovedUp) {
		return change{}, false
	}
	for _, h := range r.slots[slot].route {
		if all, _ := r.now[h.to[0]].Value.([]any); h.wraps() && len(h.from) > 1 && h.from[0] == slot && r.slots[h.to[0]].rule == "" {
			return change{slot: h.to[0], base: all, value: append([]any{v}, all...), reopensGap: true, rest: h.from[1]}, len(all) > 0
		}
	}
	return change{}, false
}

// fillsGap reports whether the write's one change is a [resolution.refill].
func (r *resolution) fillsGap() bool { return len(r.made) == 1 && r.made[0].reopensGap }

// shifts reports whether a piece has gone from one part to another between two states. Two parts of a text may well be equal,
// as two figures are, so there the number of pieces must have changed too.
func (h *hop) shifts(from, to State) bool {
	if !h.wraps() && h.literals == nil {
		return false
	}
	was, is := h.pieces(from), h.pieces(to)
	return (h.wraps() || count(was) != count(is)) && hasMoved(was, is)
}

// hasMoved reports whether one part has lost a piece that another has gained.
func hasMoved(was, is [][]string) bool {
	var lost, gained []string
	for i := range was {
		lost, gained = append(lost, surplus(was[i], is[i], true)...), append(gained, surplus(is[i], was[i], true)...)
	}
	return len(surplus(lost, gained, true)) < len(lost)
}

// mayMeanAnotherPiece reports whether a change that clashes in a part may not be about what that part now holds.
func (r *resolution) mayMeanAnotherPiece(h *hop, part int, from, to State) bool {
	if s := h.to[part]; r.slots[s].rule == schema.MergeText && h.literals != nil { // a merge of its words drops none
		return h.separators(part, from[s].Value) != h.separators(part, r.now[s].Value)
	}
	return h.maySlide(part, from, r.now) || (h.maySlide(part, from, to) || h.reorders(from, to) || r.wasReordered(h, from)) && !r.missesAPart()
}

// wasReordered reports whether an unseen or a rejected edit has given a base's pieces another order than the present one.
// If neither has, the base was read through a lens that has been amended, and position is what counts.
func (r *resolution) wasReordered(h *hop, base State) bool {
	return h.reorders(base, r.now) && (r.missesAny() || r.rejectionUnder(change{slot: r.w.Slot, base: r.w.Base, value: r.w.Value}) != NotRejected)
}

// reorders reports whether two states of a text have the same pieces in other parts. Mere figures often do so by chance.
func (h *hop) reorders(from, to State) bool {
	if h.literals == nil || !strings.ContainsFunc(text(from[h.from[0]].Value), unicode.IsLetter) {
		return false
	}
	was, is := h.pieces(from), h.pieces(to)
	return hasMoved(was, is) && len(surplus(slices.Concat(was...), slices.Concat(is...), true)) == 0
}

// maySlide reports whether a part that differs between two states may have exchanged content with its neighbours.
func (h *hop) maySlide(part int, from, to State) bool {
	if h.literals == nil {
		return h.wraps()
	}
	was, is := h.pieces(from), h.pieces(to)
	areFilled := count(was) > 0 && count(is) > 0
	for _, step := range [...]int{-1, 1} {
		for i := part; i >= 0 && i < len(was) && !slices.Equal(was[i], is[i]); i += step {
			if len(was[i]) != len(is[i]) && (i != part && areFilled || max(len(was[i]), len(is[i])) > 1) {
				return true
			}
		}
	}
	return false
}

// losesWhole reports whether the author of an unseen claim on a part has lost the whole, because the write replaces all of that.
// The part alone, among the winner's others, would make a value that neither of them had.
func (r *resolution) losesWhole(c *claim) bool {
	if c.kind != exact || !r.slots[r.w.Slot].fansOut || len(r.made) == 0 || r.made[0].closesGap {
		return false
	}
	w, part := r.w, r.Index(c.slot)
	isCut := r.made[0].slot != w.Slot
	if isCut && w.Value != nil || r.made[0].rule != "" || !r.isPartOf(w.Slot, part) || r.now[w.Slot].Untranslated ||
		len(r.undoing) == 0 && !r.clashes(change{slot: w.Slot, base: w.Base, value: w.Value}) || !r.misses(c) {
		return false
	} else if !r.after.stands(c) {
		return c.ofWhole || r.Plain(r.after.state, part, r.now[part].Value)[w.Slot].Value == nil && c.value != value.Null
	}
	// Once pieces have shifted, a part can hold the claimed value by chance, although what its author removed is back in another.
	return r.made[0].shifts && w.Value != nil && (c.ofWhole || c.value == value.Null)
}

// loseWhole reports that an op has lost the present value of the written slot. If a lens would cut that into other parts than the
// present ones, the lost side has those.
func (r *resolution) loseWhole(by *Actor) {
	whole := r.w.Slot
	recut := r.alone(whole, r.now[whole].Value)
	for _, h := range r.cutters {
		if !r.isForm(whole, h.from[0]) || r.agree(h.to, recut, r.now) || r.agree(h.to, r.now, r.after.state) {
			continue
		}
		for _, s := range h.to {
			if !r.same(s, r.now, r.after.state) {
				r.lose(by, s, r.before.raw(s))
			}
		}
		return
	}
	r.lose(by, whole, r.before.raw(whole))
}

// isPartOf reports whether lenses cut a slot from a whole, and from nothing else.
func (g *Graph) isPartOf(whole, slot int) bool {
	within := append(make([]int, 0, 16), whole)
	for _, h := range g.slots[whole].route {
		if len(h.from) == 1 && slices.Contains(within, h.from[0]) {
			within = append(within, h.to...)
		}
	}
	return slices.Contains(within, slot) && !g.isForm(whole, slot)
}

// reportShiftedRemoval reports a write that clears a part which is empty already, because an unseen write of the whole has moved
// its text into another.
func (r *resolution) reportShiftedRemoval() {
	w := r.w
	for _, h := range r.cutters {
		isWhole := func(c claim) bool { return c.kind == exact && r.isForm(h.from[0], r.Index(c.slot)) && r.misses(&c) }
		if w.Value != nil || w.Base == nil || r.now[w.Slot].Value != nil || !slices.Contains(h.to, w.Slot) || !slices.ContainsFunc(r.book.claims, isWhole) {
			continue
		} else if i := slices.IndexFunc(h.to, func(s int) bool { return equal(r.now[s].Value, w.Base) }); i >= 0 {
			r.report(Loss{Lost: Side{w.By, h.to[i], value.Null}, Won: Side{By: w.By, Slot: h.to[i]}})
		}
	}
}

// showedThrough reports whether a claimed part was on show beside its author's pending write of the whole, which holds back the
// cursor of every part. It was if the record's cursor had reached it, the base has it, and that write has changed only other parts.
func (r *resolution) showedThrough(c *claim) bool {
	view, part := &r.w.View, r.Index(c.slot)
	if len(view.older) == 0 || c.kind != exact || !view.lineage.shows(r.w.By.Seen.Cursor, c.by) {
		return false
	}
	isPending := func(slot int) bool {
		return slices.ContainsFunc(r.book.claims, func(own claim) bool {
			return r.Index(own.slot) == slot && (own.ofWhole || slot == part) && view.made(own.by) && !view.lineage.shows(r.w.By.Seen.Cursor, own.by)
		})
	}
	return slices.ContainsFunc(r.cutters, func(h *hop) bool {
		return h.from[0] == r.w.Slot && slices.Contains(h.to, part) && r.baseShows(c) && !isPending(part) && slices.ContainsFunc(h.to, isPending)
	})
}

// missesAPart reports whether the author had not seen a write that was made to one part alone.
func (r *resolution) missesAPart() bool {
	return slices.ContainsFunc(r.book.claims, func(c claim) bool {
		return c.kind == exact && !c.ofWhole && !r.isForm(r.w.Slot, r.Index(c.slot)) && r.misses(&c)
	})
}

// rebuilds reports whether the parts of a state give back its slot exactly.
func (g *Graph) rebuilds(h *hop, slot int, state State) bool {
	rebuilt := slices.Clone(g.initial)
	for _, s := range h.to {
		rebuilt[s] = lens.Value{Value: state[s].Value}
	}
	for _, next := range h.rebuild {
		if next.run(rebuilt); slices.Contains(next.to, slot) {
			break
		}
	}
	return g.same(slot, rebuilt, state)
}

// cutOf returns a state whose parts show where a base was cut when it was on show.
func (r *resolution) cutOf(h *hop, base State) State {
	whole := text(base[h.from[0]].Value)
	for _, cut := range slices.Backward(r.book.cuts) {
		if cut.whole == whole && cut.slot == r.slots[h.to[0]].ID && len(cut.parts) == len(h.to) && whole != text(r.now[h.from[0]].Value) {
			like := slices.Clone(base)
			for i, s := range h.to {
				like[s].Value = cut.parts[i]
			}
			return like
		}
	}
	return r.now
}
