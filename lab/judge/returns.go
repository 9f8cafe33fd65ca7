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
		if c.base == "" || has(c.base) || has(c.value) || slices.ContainsFunc(c.slot.Field(), merges) ||
			slices.Equal(items.IDs(c.base.Decode()), items.IDs(c.value.Decode())) {
			return false
		}
		lists := func(other *op) bool {
			return slices.ContainsFunc(r.changesOf(other), func(d change) bool { return d.field() == c.field() && has(d.value) })
		}
		return lists(work) && slices.ContainsFunc(r.life, func(back *op) bool {
			return work.position < back.position && back.position < o.position && !o.saw(back, c.slot.Field()...) && lists(back)
		})
	})
}
