package judge

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// undoesAgain reports whether o has replaced a plain list, and so undone an earlier op's wish that an item be listed, or that it be gone.
// The author of o saw that wish undone already, and an op that she had not seen then fulfilled it again. So she never chose against it,
// although her cursor has passed it.
func (r *record) undoesAgain(o, wisher *op, about *conflict) bool {
	wantsListed := about.Kind == lens.Hidden
	if !wantsListed && about.Kind != lens.Overwrite {
		return false
	}
	fulfils := func(list value.Raw) bool { return (items.Index(list.Decode(), about.Item) >= 0) == wantsListed }
	merges := func(s *lens.Slot) bool { return s.Def.Type.Keyed || r.t.MergeRule(s, o.version) != "" }
	return slices.ContainsFunc(r.changesOf(o), func(c change) bool {
		if c.base == "" || fulfils(c.base) || fulfils(c.value) || slices.ContainsFunc(c.slot.Field(), merges) || !c.relists() {
			return false
		}
		isWished, isFulfilled := false, false
		for _, other := range r.life {
			if other.position < wisher.position || other.position >= o.position {
				continue
			}
			for _, d := range r.changesOf(other) {
				switch {
				case d.field() != c.field():
				case other == wisher: // only an author who had the item on show can want it gone
					isWished = isWished || fulfils(d.value) && (wantsListed || d.base != "" && !fulfils(d.base))
				case d.relists(): // the last such change says what the list has
					isFulfilled = fulfils(d.value) && !o.saw(other, c.slot.Field()...)
				}
			}
		}
		return isWished && isFulfilled
	})
}

// relists reports whether a change adds, removes or reorders items, as one with no base may.
func (c change) relists() bool {
	return c.base == "" || !slices.Equal(items.IDs(c.base.Decode()), items.IDs(c.value.Decode()))
}
