package reference

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// This file is "Additions" in section 8.2 of the spec. It keeps them in the record, and has no limit on their size.

// An addition says how often a write added each of some words, given as JSON. With no words, it stands for any.
type addition struct {
	Stamp
	slot  schema.Slot
	words map[string]int
}

func copies(counts map[string]int) (sum int) {
	for _, n := range counts {
		sum += n
	}
	return sum
}

// takeAdditions returns the writes whose additions the cell c, which merges, has taken. It notes their words in told.
func (r *record) takeAdditions(t *Translator, c *cell, set Set, met []*cell, onTop bool, from *Origin, told map[string]bool) (taken []Stamp) {
	rule, marks, all := t.rule(c.slot, from), t.marks(c.slot), r.additions
	if rule == schema.MergeSet && onTop {
		all = nil
		for _, s := range r.shares {
			all = append(all, addition{s.Stamp, s.slot, map[string]int{s.piece: 1}})
		}
	} else if rule != schema.MergeText {
		return nil
	}
	base, ours := *set.Base, set.Value
	if c.contested != nil {
		base, ours = c.base, c.value
	}
	own, missed := pieces(set.Value), map[*cell][]addition{}
	for _, a := range all {
		i := slices.IndexFunc(met, func(m *cell) bool { return m.Position >= a.Position && slices.Contains(r.alive, m) })
		if !slices.Contains(marks, a.slot) || a.Position <= from.Seen {
			continue
		} else if from.Saw(a.Stamp) {
			for word, n := range a.words {
				own[word] += n
			}
		} else if i >= 0 {
			missed[met[i]] = append(missed[met[i]], a)
		}
	}
	had, has, b, o := pieces(*set.Base), pieces(set.Value), pieces(base), pieces(ours)
	cutsOwn, forgetsOwn := false, slices.ContainsFunc(all, func(a addition) bool {
		return a.words == nil && slices.Contains(marks, a.slot) && a.Position > from.Seen && from.Saw(a.Stamp)
	})
	for word := range b {
		agreed := func(s share) bool { return s.piece == word && slices.Contains(marks, s.slot) && !from.Saw(s.Stamp) }
		cutsOwn = cutsOwn || o[word] < b[word] && has[word] < had[word] && (own[word] > has[word] || forgetsOwn) && !slices.ContainsFunc(r.shares, agreed)
	}
	if i := slices.IndexFunc(all, func(a addition) bool {
		return a.words == nil && slices.Contains(marks, a.slot) && !from.Saw(a.Stamp) && (r.strayFor(t, c, from) != nil || t.unaltered(a.slot) != t.unaltered(c.slot))
	}); i >= 0 && cutsOwn && c.contested != nil {
		taken = append(taken, all[i].Stamp)
	}
	for holder, additions := range missed {
		var merged any
		if _, isText := holder.value.(string); isText && rule == schema.MergeText {
			merged, _ = t.merge(rule, c.slot, base, holder.value, ours)
		}
		th, m, added := pieces(holder.value), pieces(merged), map[string]int{}
		for _, a := range additions {
			for word, n := range a.words {
				added[word] += n
			}
		}
		for word := range b {
			agreed := func(s share) bool { return s.piece == word && slices.Contains(marks, s.slot) && !from.Saw(s.Stamp) }
			if o[word] >= b[word] || had[word] <= has[word] || rule == schema.MergeText && slices.ContainsFunc(r.shares, agreed) {
				continue
			}
			mayBeRejected := onTop && had[word] > own[word]
			i := slices.IndexFunc(additions, func(a addition) bool { return a.words[word] > 0 || added[word] == 0 && a.words == nil && mayBeRejected })
			n := max(added[word], 1)
			if rule == schema.MergeText && i >= 0 && m[word] < th[word] && th[word] < b[word]+n && (mayBeRejected || m[word] < n) {
				taken, told[word] = append(taken, additions[i].Stamp), true
			} else if mayBeRejected && t.unaltered(holder.slot) != t.unaltered(c.slot) && th[word] == 0 && copies(th) < copies(b)+copies(added) {
				taken = append(taken, additions[0].Stamp)
			}
		}
	}
	return taken
}

// add brings the record's additions up to date with a write, whose cell is c, and whose other new shares are fresh.
func (r *record) add(t *Translator, c *cell, set Set, met []*cell, fresh []share, from *Origin, told map[string]bool) {
	if last := len(met) - 1; set.Base == nil && last >= 0 && met[last].slot == c.slot && met[last].contested == nil {
		set.Base = &met[last].value
	}
	var left, others []addition
	gained, isKnown := pieces(set.Value), set.Base != nil && t.rule(c.slot, from) == schema.MergeText
	if isKnown {
		for word, n := range pieces(*set.Base) {
			gained[word] -= n
		}
		own := addition{c.Stamp, c.slot, map[string]int{}}
		for word, n := range gained {
			if n > 0 && !slices.ContainsFunc(fresh, func(s share) bool { return s.piece == word }) {
				own.words[word] = n
			}
		}
		if len(own.words) > 0 {
			left = append(left, own)
		}
	}
	has := pieces(c.value)
	for _, a := range r.additions {
		if !slices.Contains(t.marks(c.slot), a.slot) {
			others = append(others, a)
			continue
		}
		for word, n := range a.words {
			if isKnown && gained[word] < 0 && (told[word] || from.Saw(a.Stamp)) {
				gone := min(n, -gained[word])
				a.words[word], gained[word] = n-gone, gained[word]+gone
			}
			if a.words[word] == 0 || !isKnown && a.slot == c.slot && has[word] == 0 {
				delete(a.words, word)
			}
		}
		if a.words == nil || len(a.words) > 0 {
			left = append(left, a)
		}
	}
	for len(left) > 64 {
		left = joinTwo(left)
	}
	r.additions = append(left, others...)
}

func joinTwo(all []addition) []addition {
	older, later, least := -1, -1, uint64(0)
	for i := 16; i < len(all); i++ {
		for j, b := range slices.Backward(all[:i]) {
			if a := all[i]; a.Author == b.Author && a.slot == b.slot {
				cost := uint64(max(copies(a.words), 1)+max(copies(b.words), 1)) * (b.Position - a.Position)
				if (a.words == nil) == (b.words == nil) && b.Position >= a.Position && (older < 0 || cost <= least) {
					older, later, least = i, j, cost
				}
				break
			}
		}
	}
	if last := len(all) - 1; older < 0 {
		all[last-2].words, all[last-1].words = nil, nil
		return all[:last]
	}
	for word, n := range all[older].words {
		all[later].words[word] += n
	}
	return slices.Delete(all, older, older+1)
}
