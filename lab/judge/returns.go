package judge

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// undoesReturn reports whether o has replaced a plain list, and so removed an item that was not on show to its author, since an op
// that it had not seen brought the item back. Earlier work on that item then goes unseen, although the cursor of o has passed it.
func (r *record) undoesReturn(o, work *op, item string) bool {
	has := func(list value.Raw) bool { return items.Index(list.Decode(), item) >= 0 }
	merges := func(s *lens.Slot) bool { return s.Def.Type.Keyed || r.t.MergeRule(s, o.version) != "" }
	return slices.ContainsFunc(r.changesOf(o), func(c change) bool {
		if c.base == "" || has(c.base) || has(c.value) || slices.ContainsFunc(c.slot.Field(), merges) || !c.relists() {
			return false
		}
		isListed, isBack := false, false
		for _, other := range r.life {
			if other.position < work.position || other.position >= o.position {
				continue
			}
			for _, d := range r.changesOf(other) {
				switch {
				case d.field() != c.field():
				case other == work:
					isListed = isListed || has(d.value)
				case d.relists(): // the last such change says what the list has
					isBack = has(d.value) && !o.saw(other, c.slot.Field()...)
				}
			}
		}
		return isListed && isBack
	})
}

// relists reports whether a change adds, removes or reorders items, as one with no base may.
func (c change) relists() bool {
	return c.base == "" || !slices.Equal(items.IDs(c.base.Decode()), items.IDs(c.value.Decode()))
}
