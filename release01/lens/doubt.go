package lens

import (
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// An old app writes an array in which one part has gone, and another rather like it has come. If the items have no key, a lens
// can only guess whether that is the same part, and so whether it is still the one that a newer app has marked as tested. If they have
// one, the same question arises when only the key has changed: a serial number was mistyped, or the part has been replaced.
//
// Such a doubt is a conflict with the other version's last write. Apply cannot know what a lens remembers, or what key an amendment
// will give it. So it stores the conflict, and that is hidden when it is read unless the guess decided the fate of something.

// withKeys returns the keys of the lenses over items, once a version has been published or amended.
func withKeys(earlier map[schema.Slot]string, v *schema.Version) map[schema.Slot]string {
	all := map[schema.Slot]string{}
	maps.Copy(all, earlier)
	for _, l := range v.Lenses {
		if l.Items != nil {
			all[l.Introduces[0]] = l.Items.Key
		}
	}
	return all
}

// keys returns those by which the lenses that read a memory find the write's items, at its place in the log.
func (w *write) keys(horizon uint32) (keys []string) {
	for _, h := range w.slot.route {
		if h.remembers() && h.version() <= horizon {
			if key := w.era(&w.from).keys[max(h.from[0].id, h.to[0].id)]; key != "" && !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
	}
	return keys
}

// isInDoubt reports whether some item of a base cannot be followed for sure, with no key or with one of those given.
func isInDoubt(base, ours any, keys []string) bool {
	return slices.ContainsFunc(append([]string{""}, keys...), func(key string) bool {
		_, doubt := threeway.Sure(base, ours, key)
		return doubt
	})
}

// findDoubt appends the conflict of a write whose items cannot be followed for sure. Its winner is a tracked cell, as no other's is.
// If the write has kept no base, the winner's is null, and the array that it replaced is worked out when the conflict is read.
func (w *write) findDoubt(cells []Cell, conflicts []Conflict) []Conflict {
	s, won := w.slot, w.cell
	if s.def.Type.Of == nil {
		return conflicts
	}
	horizon := max(w.era(&w.from).latest, w.from.Version)
	if won.contested() {
		horizon = won.Merge.Horizon
	}
	if !s.remembered(horizon) {
		return conflicts
	}
	i := len(cells) - 1
	for i >= 0 && (cells[i].Slot == s.id || !w.overwrites(&cells[i])) {
		i--
	}
	if i < 0 {
		return conflicts
	} else if keys := w.keys(horizon); !won.contested() {
		if won.Base = value.MakeDiff(value.Null, won.Value); len(keys) == 0 && !threeway.HasStrangers(won.Value.Decode()) {
			return conflicts
		}
	} else if !isInDoubt(won.Base.Apply(won.Value).Decode(), won.Value.Decode(), keys) {
		return conflicts
	}
	won.Merge = &Merge{Contested: []Contest{{s.id, tracking}}, Horizon: horizon}
	return append(conflicts, w.inDoubt(cells, &cells[i], won))
}

// inDoubt returns a conflict with a cell that the write's author may have seen. It has its context if the allowance can pay for that.
func (w *write) inDoubt(cells []Cell, lost *Cell, won Cell) Conflict {
	c := w.overwrite(lost, lost.Stamp)
	c.Won = won
	allowance := allowanceBytes + allowanceFactor*(len(won.Value)+len(won.Base))
	if allowance -= len(c.Lost.Value); allowance < 0 {
		c.Lost.Value = ""
	}
	fits := func(before []Cell) bool {
		bytes := 0
		for i := range before {
			bytes += before[i].bytes()
		}
		return bytes <= allowance && len(before) <= listedCells
	}
	if before := w.lastDependencies(w.Translator.contest(w.slot, won.Merge).from, cells, listedCells+1); fits(before) {
		c.Before = unmarked(before)
	} else if before = w.recent(cells); fits(before) {
		c.Before = before
	}
	return c
}

// recent returns a shorter context: the cells that the write overwrites, from where each of their slots is written for the last
// time. The first of each slot is made plain, since it has all that only its version shows. There is none if such a cell had raced.
func (w *write) recent(cells []Cell) []Cell {
	met, start := slices.DeleteFunc(slices.Clone(cells), func(c Cell) bool { return !w.overwrites(&c) }), 0
	pending := map[schema.Slot]bool{}
	for i := range slices.Backward(met) {
		if !pending[met[i].Slot] {
			pending[met[i].Slot], start = true, i
		}
	}
	met = unmarked(met[start:])
	for i := range met {
		if c := &met[i]; pending[c.Slot] && c.contested() && !c.tracked() {
			return nil
		} else if pending[c.Slot] {
			pending[c.Slot], c.Base, c.Merge = false, "", nil
		}
	}
	return met
}

// guessed reports whether a lens had to guess at an item that held something which the write's author could not
// see. If the conflict had no room for the record's cells, any item may have.
func (t *Translator) guessed(c *Conflict) bool {
	k := t.contest(t.slot(c.Won.Slot), c.Won.Merge)
	tr := trial{contest: k, f: t.foldSlots(k.from, c.Before)}
	defer tr.f.release()
	base, ours := c.Won.Base.Apply(c.Won.Value).Decode(), c.Won.Value.Decode()
	if tr.before = tr.save(); base == nil {
		base = tr.at(tr.before, k.own).value
	}
	tr.base = tr.write(tr.before, k.own, base)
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
		if len(c.Before) == 0 && base == nil && h.items.Key+keys[from] == "" {
			return true
		} else if sure, doubt := threeway.Sure(base, ours, h.items.Key, keys[from]); doubt {
			if tr.ours = tr.write(tr.base, k.own, sure); len(c.Before) == 0 || slices.ContainsFunc(k.items, tr.destroys()) {
				return true
			}
		}
	}
	return false
}
