package reference

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// This file is "Shares" in section 8.2 of the spec. It keeps them in the record, and has no limit on their number or size.

// A share says that a write added a word or a member, given as JSON, which another added too.
type share struct {
	Stamp
	slot  schema.Slot
	piece string
}

// pieces counts the words of a text, or the members of a set.
func pieces(v any) map[string]int {
	all, _ := v.([]any)
	text, _ := v.(string)
	for word := range threeway.ContentWords(text) {
		all = append(all, word)
	}
	counts := map[string]int{}
	for _, piece := range all {
		key, _ := json.Marshal(piece)
		counts[string(key)]++
	}
	return counts
}

// share brings the record's shares up to date with a write, whose cell is c. It returns the writes whose shares that removed unseen.
func (r *record) share(t *Translator, c *cell, set Set, met []*cell, from *Origin) (taken []Stamp) {
	marks := t.marks(c.slot)
	if c.with == nil && c.contested == nil || c.tracked() {
		r.shares = slices.DeleteFunc(r.shares, func(s share) bool { return s.slot == c.slot && pieces(c.value)[s.piece] == 0 })
		return nil
	}
	b, o := pieces(*set.Base), pieces(set.Value)
	fresh := t.newShares(c, set, met, from)
	r.shares = slices.DeleteFunc(r.shares, func(s share) bool {
		removed := o[s.piece] < b[s.piece]
		undone := removed && (c.contested == nil || pieces(c.value)[s.piece] < pieces(c.base)[s.piece])
		if !slices.Contains(marks, s.slot) {
			return false
		} else if undone && !from.Saw(s.Stamp) && !slices.Contains(taken, s.Stamp) {
			taken = append(taken, s.Stamp)
		}
		return removed || slices.ContainsFunc(fresh, func(f share) bool { return f.piece == s.piece })
	})
	r.shares = append(fresh, r.shares...)
	return taken
}

func (t *Translator) newShares(c *cell, set Set, met []*cell, from *Origin) (shares []share) {
	rule, def := t.rule(c.slot, from), t.slot(c.slot)
	if rule != schema.MergeText && rule != schema.MergeSet || def.Type.Keyed {
		return nil
	}
	b, o, compared := pieces(*set.Base), pieces(set.Value), 0
	for _, other := range slices.Backward(met) {
		unseen := slices.DeleteFunc([]*Stamp{other.with, &other.Stamp}, func(s *Stamp) bool { return s == nil || from.Saw(*s) })
		if len(unseen) > 0 {
			merged, _ := t.merge(rule, c.slot, *set.Base, other.value, set.Value)
			th, m := pieces(other.value), pieces(merged)
			compared++
			alike := t.unaltered(other.slot) == t.unaltered(c.slot) ||
				t.slot(other.slot).Type.Kind == def.Type.Kind && slices.ContainsFunc(slices.Collect(maps.Keys(b)), func(p string) bool { return th[p] > 0 })
			for _, p := range slices.Sorted(maps.Keys(o)) {
				if o[p] > b[p] && (compared > 32 || !alike || th[p] > b[p] && m[p] < th[p]+o[p]-b[p]) {
					shares = append(shares, share{c.Stamp, c.slot, p}, share{*unseen[len(unseen)-1], c.slot, p})
					delete(o, p)
				}
			}
		}
		if other.contested == nil || other.Position <= from.Seen {
			break
		}
	}
	return shares
}

// unaltered follows alters back from a slot.
func (t *Translator) unaltered(slot schema.Slot) schema.Slot {
	for _, l := range slices.Backward(t.lenses) {
		if l.Kind == schema.Alter && l.Introduces[0] == slot {
			slot = l.Consumes[0]
		}
	}
	return slot
}

// include names in c the other unseen writes that it includes, because it has taken the place of a cell.
func (c *cell) include(replaced *cell, from *Origin) {
	for _, s := range append(slices.Clip(replaced.earlier), replaced.with) {
		if s != nil && c.with != nil && !from.Saw(*s) && s.Author != c.with.Author {
			c.earlier = append(c.earlier, s)
		}
	}
}
