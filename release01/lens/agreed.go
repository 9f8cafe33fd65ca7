package lens

import (
	"maps"
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// Ana and Bo each add the hazard "gas", and the merge keeps it once. If Bo then takes his back, unaware of hers, the only
// copy goes. So the field remembers that each of them has a share in it, however many others write there meanwhile, and to
// remove it without having seen a share is a conflict with whoever has that.
//
// Every addition to a set has a share, since Bo may also have the member from an edit that was rejected, or from before somebody
// removed it. A text repeats its words, so there only those have such a share that a merge has kept once. See additions.go for the others.

// A Share says that a write added some words or members.
type Share struct {
	Stamp
	Slot schema.Slot
	// Pieces is an array of those words or members. It is null if there was no room for them, and then stands for any.
	// In an addition to a text it is a string, in a cut it is true, in a stray it is false, and in a note it is an object.
	Pieces value.Raw
}

// Shares are those of one field, the latest first. They pass from each of its cells to the next, and are never changed.
type Shares []Share

// All returns the shares. s may be nil.
func (s *Shares) All() []Share {
	if s == nil {
		return nil
	}
	return *s
}

const (
	maxShares     = 256
	maxShareBytes = 16 << 10 // for the pieces of all of them
	// maxTakenShares is how many conflicts over shares one write can have. Each holds its base and its value.
	maxTakenShares = 4
)

// newShares returns the shares that come of a write over some cells, once it has been merged or contested. It takes all that
// the write adds to be shared with a value that it cannot compare, unless a lens will: see [write.mayRespell].
func (w *write) newShares(cells []Cell, set *Set, index int) (shares []Share) {
	s, rule := w.slot, w.rule(w.slot, &w.from)
	if rule != Members && (rule != Text || !w.cell.merges()) || s.def.Type.Keyed {
		return nil
	}
	base, isKnown := w.knownBase(cells, set)
	if !isKnown {
		return nil
	}
	ours := set.Value.Decode()
	b, o := count(base), count(ours)
	added := piecesOf(ours)
	seen := map[any]bool{}
	added = slices.DeleteFunc(added, func(p any) bool {
		key := keyOf(p)
		isOld := seen[key] || o[key] <= b[key]
		seen[key] = true
		return isOld
	})
	room := slackOf(index) + bulk(base) + 2*bulk(ours)
	for i, met := len(cells)-1, 0; i >= 0 && len(added) > 0 && w.cell.merges(); i-- {
		c := &cells[i]
		if !w.overwrites(c) {
			continue
		}
		hasShares := rule == Members && s.unaltered() == w.Translator.slot(c.Slot).unaltered()
		if unseen := w.unseen(c); len(unseen) > 0 && !hasShares {
			isShared := func(any) bool { return !w.mayRespell(c.Slot) }
			if met, room = met+1, room-len(c.Value); met <= listedCells && room >= 0 {
				theirs := c.Value.Decode()
				t, m := count(theirs), sync.OnceValue(func() map[any]int {
					merged, _, _ := rule.merge(s, base, theirs, ours)
					return count(merged)
				})
				if s.spellsLike(w.Translator.slot(c.Slot), b, t) {
					isShared = func(p any) bool { key := keyOf(p); return t[key] > b[key] && m()[key] < t[key]+o[key]-b[key] }
				}
			}
			if both := slices.DeleteFunc(slices.Clone(added), func(p any) bool { return !isShared(p) }); len(both) > 0 {
				raw, _ := value.Encode(both) // they are parts of a value
				shares = append(shares, Share{w.cell.Stamp, w.slot.id, raw}, Share{unseen[len(unseen)-1], w.slot.id, raw})
				added = slices.DeleteFunc(added, isShared)
			}
		}
		if !c.contested() || c.Position <= w.from.Seen {
			break
		}
	}
	if rule == Members && len(added) > 0 {
		raw, _ := value.Encode(added)
		shares = append(shares, Share{w.cell.Stamp, s.id, raw})
	}
	return shares
}

// knownBase returns the value that a write changes: its base, or else what its slot holds, if that takes no lens to tell.
func (w *write) knownBase(cells []Cell, set *Set) (base any, isKnown bool) {
	if set.Base != "" {
		return set.Base.Apply(set.Value).Decode(), true
	} else if i := w.lastOverwritten(cells, w.slot); i >= 0 && cells[i].Slot == w.slot.id && !cells[i].contested() {
		return cells[i].Value.Decode(), true
	}
	return nil, false
}

// spellsLike reports whether two slots hold the same pieces, given those of a value of each. They do if only alters lie between
// them, and are taken to if the values share a piece.
func (s *slot) spellsLike(other *slot, ours, theirs map[any]int) bool {
	for key := range ours {
		if theirs[key] > 0 && s.def.Type.Kind == other.def.Type.Kind {
			return true
		}
	}
	return s.unaltered() == other.unaltered()
}

func (s *slot) unaltered() *slot {
	for s.altered {
		s = s.source
	}
	return s
}

// mayRespell reports whether another slot may spell the write's pieces otherwise, so that [write.listRespelled] answers for them.
func (w *write) mayRespell(id schema.Slot) bool {
	other := w.Translator.slot(id)
	return w.from.Launch != 0 && other.unaltered() != w.slot.unaltered() && other.def.Type.Kind == w.slot.def.Type.Kind
}

// merges reports whether c has been merged with writes that its author had not seen, or will be in the fold.
func (c *Cell) merges() bool { return c.Merge != nil && !c.tracked() }

// takeShares removes from some cells the shares that pass to the write's, and returns them.
func (w *write) takeShares(cells []Cell) (taken []Share) {
	for i := len(cells) - 1; i >= 0; i-- {
		c := &cells[i]
		if c.Shares != nil && w.overwrites(c) {
			var left []Share
			for _, share := range *c.Shares {
				if w.slot.sets(w.Translator.slot(share.Slot)) {
					taken = append(taken, share)
				} else {
					left = append(left, share)
				}
			}
			c.Shares = sharesOf(left)
		}
		if c.Slot == w.slot.id {
			break // it has taken all the earlier ones
		}
	}
	return taken
}

func sharesOf(all []Share) *Shares {
	if len(all) == 0 {
		return nil
	}
	return new(Shares(all))
}

// sharesLeft returns the shares of a write's cell: its new ones, and what is left of the old. set is as it was written.
func (w *write) sharesLeft(c *Cell, set *Set, fresh, old []Share) []Share {
	if len(fresh)+len(old) == 0 {
		return nil
	}
	ended, undone, has := map[any]bool{}, map[any]bool{}, map[any]int(nil)
	if c.merges() {
		ended, undone = takenBack(c, set), removedBy(set)
	} else {
		has = countWithNames(c.Value.Decode())
	}
	for i := 0; i < len(fresh) && w.slot.def.Type.Kind == schema.String; i++ { // the last two who add a word answer for the others
		for key := range count(fresh[i].Pieces.Decode()) {
			ended[key] = true
		}
	}
	left := slices.Clone(fresh)
	for _, share := range old {
		pieces, isNamed := share.Pieces.Decode().([]any)
		isOwn := share.Position > w.from.Seen && w.saw(&share.Stamp)
		pieces = slices.DeleteFunc(pieces, func(p any) bool {
			key := keyOf(p)
			return ended[key] || isOwn && undone[key] || has != nil && share.Slot == c.Slot && has[key] == 0
		})
		if len(pieces) > 0 {
			share.Pieces, _ = value.Encode(pieces)
		}
		if len(pieces) > 0 || !isNamed {
			left = append(left, share)
		}
	}
	if len(left) > maxShares {
		left = left[:maxShares]
		left[maxShares-2].Pieces, left[maxShares-1].Pieces = value.Null, value.Null // two, since one may be the remover's own
	}
	for i, room := 0, maxShareBytes; i < len(left); i++ {
		if room -= len(left[i].Pieces); room < 0 {
			left[i].Pieces = value.Null
		}
	}
	return left
}

// takenShares returns the shares that the write's author has removed unseen.
func (w *write) takenShares(c *Cell, set *Set, shares []Share) (found []Share) {
	if !c.merges() || len(shares) == 0 {
		return nil
	}
	removed := takenBack(c, set)
	if len(removed) == 0 {
		return nil
	}
	taken, holders, takesBack := make([][]any, len(shares)), map[any]int{}, false
	for i, share := range shares {
		taken[i] = slices.DeleteFunc(piecesOf(share.Pieces.Decode()), func(p any) bool { return !removed[keyOf(p)] })
		for _, p := range taken[i] {
			holders[keyOf(p)]++
		}
		takesBack = takesBack || len(taken[i]) > 0 && share.Position > w.from.Seen && w.saw(&share.Stamp)
	}
	// An HTTP writer may have given no cursor. If only one write has added a piece, its base shows that it saw that one.
	isMissed := func(p any) bool { return w.from.Launch != 0 || holders[keyOf(p)] > 1 }
	for i, share := range shares {
		isRespelled := takesBack && w.slot.def.Type.Kind == schema.Array && w.Translator.slot(share.Slot).unaltered() != w.slot.unaltered() &&
			!w.mayRespell(share.Slot)
		isTaken := share.Pieces == value.Null || isRespelled || slices.ContainsFunc(taken[i], isMissed)
		if isTaken && !w.saw(&share.Stamp) {
			found = append(found, share)
		}
	}
	return found
}

// listTaken appends a conflict for each of some shares that the write has taken, unless one from the index first on is sure to tell
// of that already. The lost side is the write's base, so to keep it puts back just what was removed.
func (w *write) listTaken(c *Cell, set *Set, shares []Share, conflicts []Conflict, first int) []Conflict {
	most := len(conflicts) + maxTakenShares
	for _, share := range shares {
		if len(conflicts) < most && !tellsOf(conflicts[first:], share.Position) {
			conflicts = append(conflicts, w.takenFrom(&share, set))
		}
	}
	return conflicts
}

func (w *write) takenFrom(share *Share, set *Set) Conflict {
	return Conflict{
		Table: w.op.Table, ID: w.op.ID,
		Lost: Cell{Stamp: share.Stamp, Set: Set{Slot: set.Slot, Value: set.Base.Apply(set.Value)}},
		Won:  Cell{Stamp: w.cell.Stamp, Set: Set{Slot: set.Slot, Value: set.Value}},
	}
}

// tellsOf reports whether one of some conflicts is with the edit at a position, and no merge can hide it.
func tellsOf(conflicts []Conflict, position uint64) bool {
	return slices.ContainsFunc(conflicts, func(c Conflict) bool { return c.Lost.Position == position && !c.Won.contested() })
}

// A respelling is some pieces that were added unseen, in a slot whose lens may spell them otherwise.
type respelling struct {
	Share
	// holder is, for words, the first cell that includes them. A text repeats its words, so it takes that to tell which copy has gone.
	holder *Cell
	words  []any
}

// respellings returns those of some shares. The words that one writer has added to one cell count as one, with the latest stamp.
// The last cell is the write's.
func (w *write) respellings(cells []Cell, shares []Share, told []Conflict) (found []respelling) {
	isText := func(id schema.Slot) bool { return w.Translator.slot(id).def.Type.Kind == schema.String }
	for _, share := range shares {
		other := w.Translator.slot(share.Slot)
		if w.saw(&share.Stamp) || other.unaltered() == w.slot.unaltered() || tellsOf(told, share.Position) {
			continue
		} else if other.def.Type.Kind == schema.Array {
			found = append(found, respelling{Share: share})
			continue
		}
		holder, words := &cells[w.holderOf(cells, &share)], piecesOf(share.Pieces.Decode())
		if holder == &cells[len(cells)-1] || !isText(holder.Slot) || !isText(w.slot.id) || len(words) == 0 {
			continue
		}
		if i := slices.IndexFunc(found, func(r respelling) bool {
			return r.holder == holder && r.Slot == share.Slot && r.Subject == share.Subject && r.Author == share.Author
		}); i < 0 {
			found = append(found, respelling{share, holder, words})
		} else if found[i].words = append(found[i].words, words...); share.Position > found[i].Position {
			found[i].Share = share
		}
	}
	return found
}

// unaccounted returns, if the write takes back pieces that its own backlog has added since, the last plain cell, if it has missed that
// and its slot may spell them otherwise. That may include a write with no base, of whose additions no share tells.
func (w *write) unaccounted(cells []Cell, set *Set, shares []Share, told []Conflict) []respelling {
	i := len(cells) - 2
	for i >= 0 && (!w.overwrites(&cells[i]) || cells[i].contested()) {
		i--
	}
	if i < 0 || w.saw(&cells[i].Stamp) || !w.mayRespell(cells[i].Slot) || tellsOf(told, cells[i].Position) {
		return nil
	}
	holder, removed, words := &cells[i], takenBack(&cells[len(cells)-1], set), []any(nil)
	for _, share := range shares {
		if share.Position == holder.Position && share.Slot == holder.Slot && 2*len(holder.Value) > allowanceBytes+allowanceFactor*len(set.Value) {
			return nil // it had a base, and the room is better spent on what it added
		} else if share.Position > holder.Position && w.saw(&share.Stamp) {
			words = append(words, slices.DeleteFunc(piecesOf(share.Pieces.Decode()), func(p any) bool { return !removed[keyOf(p)] })...)
		}
	}
	if len(words) == 0 {
		return nil
	} else if w.slot.def.Type.Kind == schema.Array {
		return []respelling{{Share: Share{holder.Stamp, holder.Slot, holder.Value}}}
	}
	return []respelling{{Share{Stamp: holder.Stamp, Slot: w.slot.id}, holder, words}}
}

// listRespelled appends conflicts with the unseen shares whose pieces a lens may spell otherwise, if the write removes anything. Only
// that lens can tell whether "gas" is "GAS". So each holds the pieces, and is hidden when it is read unless the write has removed one.
// The last holds all that are left over. A text that the write has not paid for gives way to the words that are at risk in it.
func (w *write) listRespelled(cells []Cell, set *Set, index int, shares []Share, conflicts []Conflict, first int) []Conflict {
	if c := &cells[len(cells)-1]; !c.merges() || w.from.Launch == 0 || len(shares) == 0 || len(takenBack(c, set)) == 0 {
		return conflicts
	}
	start, room := len(conflicts), allowanceBytes+allowanceFactor*len(set.Value)
	risks := risks{set: set, spare: slackOf(index) / 2, work: slackOf(index) + allowanceFactor*len(set.Value)}
	for _, r := range append(w.unaccounted(cells, set, shares, conflicts[first:]), w.respellings(cells, shares, conflicts[first:])...) {
		sets := []Set{{Slot: r.Slot, Value: r.Pieces}}
		if r.holder != nil {
			sets[0].Value, _ = value.Encode(r.words) // they are parts of a value
			sets = []Set{{Slot: r.holder.Slot, Value: r.holder.Value}, sets[0]}
		}
		cost := 0
		for _, set := range sets {
			cost += len(set.Value)
		}
		if cost > room && r.holder != nil {
			words := risks.wordsAtRisk(&r)
			if len(words) == 0 {
				continue
			}
			raw, _ := value.Encode(words)
			sets, cost, risks.spare = []Set{{Slot: r.Slot, Value: raw}}, 0, risks.spare-len(raw)
		}
		i := slices.IndexFunc(conflicts[start:], func(c Conflict) bool { return c.Lost.Position == r.Position })
		if i < 0 && len(conflicts) < start+maxTakenShares {
			conflicts = append(conflicts, w.takenFrom(&r.Share, set))
		}
		last := &conflicts[len(conflicts)-1]
		if i >= 0 {
			last = &conflicts[start+i]
		}
		if room -= cost; room < 0 || risks.spare < 0 || r.Pieces == value.Null {
			last.Before = nil // so it is shown
			break
		}
		for _, set := range sets {
			last.Before = append(last.Before, Cell{Stamp: last.Lost.Stamp, Set: set})
		}
	}
	return conflicts
}

// risks is the work of finding which unseen words a write can have cut, in texts that are too large for its conflicts.
type risks struct {
	set         *Set
	spare, work int // the bytes that may still be stored, and counted
	cuts        int
	counts      map[*Cell]map[any]int
}

// wordsAtRisk returns each word of a respelling as often as the write must cut it before it takes one of those copies: once more
// than the holder has other copies. It leaves out a word if the write has not cut so many in all.
func (k *risks) wordsAtRisk(r *respelling) (words []any) {
	if k.counts == nil {
		k.counts = map[*Cell]map[any]int{}
		k.cuts = total(rewordingOf(k.set.Base.Apply(k.set.Value).Text(), k.set.Value.Text()).removed)
	}
	if _, isKnown := k.counts[r.holder]; !isKnown {
		k.counts[r.holder] = nil
		if k.work -= len(r.holder.Value); k.work >= 0 {
			k.counts[r.holder] = count(r.holder.Value.Decode())
		}
	}
	added := count(r.words)
	for _, word := range r.words {
		if others := max(k.counts[r.holder][word]-added[word], 0); added[word] > 0 && others < k.cuts {
			words = append(words, slices.Repeat([]any{word}, others+1)...)
		}
		added[word] = 0
	}
	return words
}

// removesRespelled reports whether the winner of a conflict from [write.listRespelled] has removed one of the pieces that it holds.
func (t *Translator) removesRespelled(c *Conflict) bool {
	for i, share := range c.Before {
		s := t.slot(share.Slot)
		added, isPieces := share.Value.Decode().([]any)
		if s == nil || !isPieces {
			continue
		}
		read := func(cell Cell) any { return t.stateOf(s, []Cell{cell}).value }
		base, ours := read(c.Lost), read(c.Won)
		had, has := count(base), count(ours)
		isTaken := func(key any, copies int) bool { return had[key]-has[key] >= copies }
		if i > 0 && s.def.Type.Kind == schema.String && c.Before[i-1].Value.Tag() != value.TagArray {
			theirs := read(c.Before[i-1])
			merged, _, _ := Text.merge(s, base, theirs, ours)
			held, left := count(theirs), count(merged)
			isTaken = func(key any, copies int) bool {
				return left[key] < min(held[key], copies) && held[key] < had[key]+copies
			}
		}
		for key, copies := range count(added) {
			if has[key] < had[key] && isTaken(key, copies) {
				return true
			}
		}
	}
	return false
}

// takenBack returns the keys of the pieces that a write removes. A backlog that adds a piece and removes it again may have become
// one cell, which removes nothing.
func takenBack(c *Cell, set *Set) map[any]bool {
	removed := removedBy(set)
	if c.contested() {
		net := removedBy(&c.Set)
		maps.DeleteFunc(removed, func(key any, _ bool) bool { return !net[key] })
	}
	return removed
}

// removedBy returns the keys of the pieces that a value has less often than its base.
func removedBy(set *Set) map[any]bool {
	removed, has := map[any]bool{}, count(set.Value.Decode())
	for key, had := range count(set.Base.Apply(set.Value).Decode()) {
		if has[key] < had {
			removed[key] = true
		}
	}
	return removed
}

// piecesOf returns the words of a text, or the members of a set.
func piecesOf(v any) (pieces []any) {
	for word := range threeway.ContentWords(text(v)) {
		pieces = append(pieces, word)
	}
	members, _ := v.([]any)
	return append(pieces, members...)
}

// keyOf returns a key that equal pieces share.
func keyOf(piece any) any {
	if _, isText := piece.(string); isText {
		return piece
	}
	raw, _ := value.Encode(piece) // it came from a cell
	return raw
}

// count counts the pieces of a value, by their keys.
func count(v any) map[any]int {
	counts := map[any]int{}
	for _, p := range piecesOf(v) {
		counts[keyOf(p)]++
	}
	return counts
}
