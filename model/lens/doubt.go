package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// An old app writes an array in which one part has gone, and another rather like it has come. If the items have no key, a lens
// can only guess whether that is the same part, and so whether it is still the one that a newer app has marked as tested.
//
// Such a doubt is a conflict with the other version's last write. Apply cannot know the lens's key or what it remembers,
// so it stores the conflict, and that is hidden when it is read unless the guess decided the fate of something.

// findDoubt appends the conflict of a write whose items cannot be followed for sure. Its winner is a tracked cell, as no other's is.
func (w *write) findDoubt(cells []Cell, conflicts []Conflict) []Conflict {
	s, won := w.slot, w.cell
	if !won.contested() || !s.remembered(won.Merge.Horizon) {
		return conflicts
	}
	i := len(cells) - 1
	for i >= 0 && (cells[i].Slot == s.id || !w.overwrites(&cells[i])) {
		i--
	}
	if i < 0 {
		return conflicts
	} else if _, doubt := threeway.Sure(won.Base.Apply(won.Value).Decode(), won.Value.Decode()); !doubt {
		return conflicts
	}
	won.Merge = &Merge{Contested: []Contest{{s.id, tracking}}, Horizon: won.Merge.Horizon}
	c := w.overwrite(&cells[i], cells[i].Stamp)
	c.Won = won
	allowance := allowanceBytes + allowanceFactor*(len(won.Value)+len(won.Base))
	if allowance -= len(c.Lost.Value); allowance < 0 {
		c.Lost.Value = ""
	}
	before := w.lastDependencies(w.Translator.contest(s, won.Merge).from, cells, listedCells+1)
	for i := range before {
		allowance -= before[i].bytes()
	}
	if allowance >= 0 && len(before) <= listedCells {
		c.Before = unmarked(before)
	}
	return append(conflicts, c)
}

// guessed reports whether a lens had to guess at an item that held something which the write's author could not
// see. If the conflict had no room for the record's cells, any item may have.
func (t *Translator) guessed(c *Conflict) bool {
	k := t.contest(t.slot(c.Won.Slot), c.Won.Merge)
	tr := trial{contest: k, f: t.foldSlots(k.from, c.Before)}
	defer tr.f.release()
	base, ours := c.Won.Base.Apply(c.Won.Value).Decode(), c.Won.Value.Decode()
	tr.base = tr.write(tr.save(), k.own, base)
	keys := map[*slot]string{} // those by which items were given their ids
	for _, h := range k.own.route {
		from, to := h.from[0], h.to[0]
		if !slices.Contains(k.items, to) {
			continue
		} else if keys[to] = keys[from]; h.items != nil && to.def.Type.Keyed && !from.def.Type.Keyed {
			keys[to] = h.items.Key
		}
		if !h.remembers() {
			continue
		}
		if sure, doubt := threeway.Sure(base, ours, h.items.Key, keys[from]); doubt {
			if tr.ours = tr.write(tr.base, k.own, sure); len(c.Before) == 0 || slices.ContainsFunc(k.items, tr.destroys()) {
				return true
			}
		}
	}
	return false
}
