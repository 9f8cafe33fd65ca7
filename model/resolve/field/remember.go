package field

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// addClaims adds the claims of the changes that were made.
func (r *resolution) addClaims() {
	merges := false
	for _, c := range r.made {
		id := r.slots[c.slot].ID
		if c.rule == "" {
			r.addClaim(claim{slot: id, value: r.after.raw(c.slot), ofWhole: c.slot != r.w.Slot})
			continue
		}
		merges = true
		onRejected := r.mayBeOnRejected(c)
		if onRejected {
			r.notePassed(c)
		}
		if r.addClaim(claim{slot: id, kind: share, onRejected: onRejected}); c.rule != schema.MergeSum {
			r.claimPieces(c)
		}
	}
	if !merges && len(r.made) > 0 {
		r.claimSideEffects()
	}
}

// mayBeOnRejected reports whether a text differs from a change's base by more than what colleagues have added in one place.
func (r *resolution) mayBeOnRejected(c change) bool {
	base, now := text(c.base), text(r.now[c.slot].Value)
	if c.rule != schema.MergeText || base == now {
		return false
	}
	start, _ := value.SharedWords(base, now)
	for start < min(len(base), len(now)) && base[start] == now[start] {
		start++
	}
	return !strings.HasSuffix(now[start:], base[start:]) || !r.missesAny()
}

// addClaim adds a claim of the write. That takes the place of its writer's earlier claim on the same thing, or among many, of its like.
func (r *resolution) addClaim(c claim) {
	c.by, r.book.hasMetRevert = r.w.By, r.book.hasMetRevert || r.w.By.IsRevert()
	displaced, oldest, own, count := -1, -1, -1, 0
	for i := range r.book.claims {
		other := &r.book.claims[i]
		if other.kind != c.kind || other.slot != c.slot || other.from != c.from || other.to != c.to || other.value != c.value {
			continue
		} else if r.supersedes(other) {
			displaced, c.onRejected = i, c.onRejected || other.onRejected
			break
		}
		if count++; oldest < 0 && c.by.IsLikeProgram(other.by) {
			oldest = i
		}
		if own < 0 && !other.by.IsColleague(c.by) && other.by.Subject == c.by.Subject {
			own = i
		}
	}
	if displaced < 0 && count >= maxClaimants && own >= 0 {
		displaced = own
	} else if displaced < 0 && count >= maxPrograms {
		displaced = oldest
	}
	if displaced >= 0 {
		r.book.claims = slices.Delete(r.book.claims, displaced, displaced+1)
	}
	r.book.claims = append(r.book.claims, c)
}

// addShared adds claims on pieces that others may have claimed. If they are many, each is set only beside those on its own piece.
func (r *resolution) addShared(shared []claim) {
	if len(shared) <= few {
		for _, c := range shared {
			r.addClaim(c)
		}
		return
	}
	pieceOf := func(c claim) claim { return claim{kind: c.kind, slot: c.slot, from: c.from, to: c.to, value: c.value} }
	onPiece := make(map[claim][]claim, len(shared))
	for _, c := range shared {
		onPiece[pieceOf(c)] = nil
	}
	var all []claim
	for _, c := range r.book.claims {
		if others, ok := onPiece[pieceOf(c)]; ok {
			onPiece[pieceOf(c)] = append(others, c)
		} else {
			all = append(all, c)
		}
	}
	for _, c := range shared {
		if others, ok := onPiece[pieceOf(c)]; ok {
			r.book.claims = others
			r.addClaim(c)
			all = append(all, r.book.claims...)
			delete(onPiece, pieceOf(c))
		}
	}
	r.book.claims = all
}

// supersedes reports whether the write's claim on a thing protects it against every op that an earlier claim on it does.
func (r *resolution) supersedes(earlier *claim) bool {
	by, other := r.w.By, earlier.by
	if other.Op.Writer != by.Op.Writer || other.Op.Seq > by.Op.Seq || by.First.Before(other.First) {
		return false
	}
	// Across a restore, which ops give way to a claim depends on how far its author had read, and in which history.
	read, before := by.Seen.Cursor, other.Seen.Cursor
	if (by.CrossesRestore() || other.CrossesRestore()) && (read.Epoch != before.Epoch || read.Position < before.Position) {
		return false
	}
	// Two shares are different work, and a lost history may have shown the second without the first.
	return earlier.kind != share || !slices.ContainsFunc(by.Former, func(at lens.Cursor) bool { return !r.w.View.lineage.shows(at, other) })
}

// claimPieces claims the words or members that a change adds, even if they were there already, and notes those that it removes.
func (r *resolution) claimPieces(c change) {
	id := r.slots[c.slot].ID
	added, removed := difference(c)
	removed = distinct(removed)
	wasPresent, isLeft := r.before.hasEach(c.slot, removed), []bool(nil)
	if c.rule == schema.MergeText && len(removed) > 0 {
		isLeft = r.lexiconOf(c.value).hasEach(removed)
	}
	for i, piece := range removed {
		gone := removal{hashOf(id, piece), r.w.By, everyCopy}
		if isLeft != nil && isLeft[i] {
			gone.extent = r.extentOf(c, piece)
		}
		if gone.extent == absentCopy {
			r.notePairs(c, piece)
		}
		if gone.by.mayGiveWay() { // a late op does not take the place of a later one
			if last, ok := r.book.removed.last(gone.hash); ok && r.isLater(last.by) {
				r.book.removed.add(gone)
				gone = last
			}
		}
		r.book.removed.add(gone)
		if wasPresent[i] {
			r.book.replaced.add(replacement{gone.hash, r.w.By.Position})
		}
	}
	if c.rule == schema.MergeText {
		r.claimWords(c.slot, added)
		return
	}
	var shared []claim
	for _, piece := range added {
		if own := (claim{by: r.w.By, slot: id, kind: member, value: value.Raw(piece)}); r.before.has(c.slot, piece) {
			shared = append(shared, own)
		} else if r.after.has(c.slot, piece) {
			r.book.claims = append(r.book.claims, own)
		}
	}
	r.addShared(shared)
}

// extentOf says which copy of a word a change has removed, if it has left another.
func (r *resolution) extentOf(c change, word string) extent {
	if r.reworded(&r.after, c.slot).cuts(word) {
		return presentCopy
	}
	return absentCopy
}

// claimWords claims the words that are new in a text. An added word that is not new is one that somebody else had added in the same place.
func (r *resolution) claimWords(slot int, added []string) {
	if len(added) == 0 {
		return
	}
	change, own := r.reworded(&r.after, slot), claim{by: r.w.By, slot: r.slots[slot].ID, kind: words}
	older := r.book.claims
	fresh, texts := runs{claims: older, first: len(older), like: own, text: change.newText}, make([]string, 0, 32)
	for _, j := range change.added {
		fresh.add(change.newAt[j], change.newAt[j]+len(change.new[j].Text))
		texts = append(texts, change.new[j].Text)
	}
	wanted, shared := map[string]int{}, runs{like: own, text: change.newText}
	for _, word := range surplus(added, texts, true) {
		wanted[word]++
	}
	for i := len(older) - 1; i >= 0 && len(wanted) > 0; i-- {
		if older[i].kind != words || older[i].slot != own.slot {
			continue
		}
		mark := r.room.mark()
		claimed, offsets := r.room.wordsIn(change.newText, int(older[i].from), int(older[i].to))
		for j, word := range claimed {
			if wanted[word.Text] > 0 {
				if wanted[word.Text]--; wanted[word.Text] == 0 {
					delete(wanted, word.Text)
				}
				shared.add(offsets[j], offsets[j]+len(word.Text))
			}
		}
		r.room.freeSince(mark)
	}
	r.book.claims = fresh.claims
	r.addShared(shared.claims)
}

// claimSideEffects claims the parts that the write has altered without meaning to, since text can slide from one part to another.
func (r *resolution) claimSideEffects() {
	w, next := r.w, r.after.state
	for _, h := range r.slots[w.Slot].route {
		for _, s := range h.to {
			if !h.fansOut || next[s].Untranslated && next[s].Value == nil || r.same(s, r.now, next) || slices.ContainsFunc(r.made, func(c change) bool { return c.slot == s }) {
				continue
			}
			slid := !equal(next[w.Slot].Value, w.Value) && !r.same(s, next, r.Plain(r.now, w.Slot, w.Value))
			r.addClaim(claim{slot: r.slots[s].ID, kind: side, value: r.after.raw(s), slid: slid})
		}
	}
}

// remember notes what later writes may need to know of the state that this one replaces.
func (r *resolution) remember() {
	next := r.after.state
	for s := range r.slots {
		if slot := &r.slots[s]; (slot.rule == "" || slot.rule == schema.MergeSum) && !slot.Memory && !slot.Quiet && !r.same(s, r.now, next) {
			r.book.replaced.add(replacement{hashOfValue(slot.ID, r.before.value(s)), r.w.By.Position})
		}
	}
	for _, h := range r.cutters {
		if !r.agree(h.to, r.now, next) && h.hasSurplus(r.now) {
			cut := oddCut{slot: r.slots[h.to[0]].ID, whole: text(r.now[h.from[0]].Value)}
			for _, s := range h.to {
				cut.parts = append(cut.parts, text(r.now[s].Value))
			}
			r.book.cuts = append(slices.Clip(r.book.cuts[max(len(r.book.cuts)+1-maxOddCuts, 0):]), cut)
		}
	}
	r.tally(next)
}
