package reference

import (
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// A PastSet is an earlier write that has its verdict.
type PastSet struct {
	Set
	IsRejected bool
}

// IsWithoutRejected reports whether a logged set is a made one from which a server has taken rejected changes, as section 8.9 lets it.
// The past sets are of the same device, record and slot, oldest first. A form that an applied one has given to a piece must stay.
func IsWithoutRejected(made, logged Set, past []PastSet) bool {
	if made.Base == nil || logged.Base == nil || made.Slot != logged.Slot {
		return false
	}
	base, ours := shallow(*made.Base), shallow(made.Value)
	for _, c := range changedPieces(made) {
		form := c.was
		for _, set := range slices.Backward(past) {
			earlier := changedPieces(set.Set)
			at := slices.IndexFunc(earlier, func(e pieceChange) bool {
				_, isMember := e.to.(string)
				return (!isMember || e.to == c.to) && reflect.DeepEqual(e.is, form)
			})
			if at < 0 {
				continue
			} else if !set.IsRejected {
				break
			}
			form = earlier[at].was
			is, _ := threeway.Changes(c.was, form, c.is)
			if was, _ := threeway.Changes(c.is, is, c.was); reflect.DeepEqual(is, pieceAt(logged.Value, c.to)) {
				putPiece(base, c.from, was)
				putPiece(ours, c.to, is)
			}
		}
	}
	return reflect.DeepEqual(base, *logged.Base) && reflect.DeepEqual(ours, logged.Value)
}

// A pieceChange is a change to an item or a member. Its places in the base and in the value are indexes or names.
type pieceChange struct{ from, to, was, is any }

func changedPieces(set Set) (all []pieceChange) {
	if set.Base == nil {
		return nil
	}
	if ours, ok := set.Value.([]any); ok {
		base, _ := (*set.Base).([]any)
		for to, from := range threeway.Pair(ours, base) {
			all = append(all, pieceChange{from, to, pieceAt(base, from), ours[to]})
		}
	} else if ours, ok := set.Value.(object); ok {
		for name, is := range ours {
			all = append(all, pieceChange{name, name, pieceAt(*set.Base, name), is})
		}
	}
	return slices.DeleteFunc(all, func(c pieceChange) bool { return c.was == nil || reflect.DeepEqual(c.was, c.is) })
}

func pieceAt(whole, at any) any {
	items, _ := whole.([]any)
	members, _ := whole.(object)
	if name, ok := at.(string); ok {
		return members[name]
	} else if i := at.(int); i >= 0 && i < len(items) {
		return items[i]
	}
	return nil
}

func putPiece(whole, at, piece any) {
	if name, ok := at.(string); ok {
		whole.(object)[name] = piece
	} else {
		whole.([]any)[at.(int)] = piece
	}
}

func shallow(whole any) any {
	if items, ok := whole.([]any); ok {
		return slices.Clone(items)
	} else if members, ok := whole.(object); ok {
		return maps.Clone(members)
	}
	return whole
}
