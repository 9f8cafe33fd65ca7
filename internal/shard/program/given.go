package program

import (
	"encoding/json"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// maxGifts is how many moves of one item an edit follows.
const maxGifts = 16

// hasFollowedItems reports whether the edit reaches a record only by items that have come to it from records which the edit has followed.
// Their histories say so, and a stranger's item that merely has the same id is not in those.
func (l *lowering) hasFollowedItems(holder lens.Key) (hasAny bool) {
	var names []lens.Name
	_ = json.Unmarshal([]byte(l.draft.Ops), &names) // a keep has none
	if slices.ContainsFunc(names, func(name lens.Name) bool { return name.ID == holder.ID && !l.hasItems(name.Collection) }) {
		return false
	}
	for _, item := range l.itemsOf(names) {
		if item.holder != holder {
			continue
		} else if hasAny = slices.ContainsFunc(l.Named, func(from lens.Address) bool { return l.wasGiven(item.id, from.Key, holder) }); !hasAny {
			return false
		}
	}
	return hasAny
}

func (l *lowering) wasGiven(row string, from, to lens.Key) bool {
	hasGone := true
	for i := 0; i < maxGifts && hasGone && from != to; i++ {
		from, hasGone = l.WentTo(from, row)
	}
	return from == to
}
