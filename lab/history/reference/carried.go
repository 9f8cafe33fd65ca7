package reference

import (
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// A PastSet is an earlier write that has its verdict.
type PastSet struct {
	Set
	IsRejected bool
}

// A Past is what had become of a slot before a write to it.
type Past struct {
	Sets    []PastSet // by the same device, oldest first
	Read    any       // its value after the applied edits that the device had read or made
	Present any
}

// Value returns what a slot of a record holds.
func (s *Space) Value(t *Translator, k Key, slot schema.Slot) any {
	if s.record(k) == nil {
		return nil
	}
	return s.values(t, k, len(t.formulas))[slot].value
}

// Shows reports whether a lens touches a set's slot, and a record shows the set's value there.
func (s *Space) Shows(t *Translator, k Key, set Set) bool {
	shown, def := s.Value(t, k, set.Slot), t.slot(set.Slot)
	if shown == nil {
		shown = def.Default
	}
	if shown == nil && def.Required {
		shown = def.Type.Zero()
	}
	return s.record(k) != nil && len(t.marks(set.Slot)) > 1 && reflect.DeepEqual(shown, set.Value)
}

// IsWithoutRejected reports whether a logged set is a made one from which a server has taken rejected changes, as section 8.9 lets it.
// That is only for a piece that the record lacks. A form must stay if an applied write that its author knew of has given it.
func IsWithoutRejected(made, logged Set, past Past) bool {
	if made.Base == nil || made.Slot != logged.Slot {
		return false
	} else if is := isCorrection(made, logged, past); is || logged.Base == nil {
		return is
	}
	base, ours := shallow(*made.Base), shallow(made.Value)
	for _, c := range givenPieces(made) {
		form := c.was
		if form == nil || twinOf(*made.Base, c.from, past.Present) != nil || reflect.DeepEqual(form, twinOf(*made.Base, c.from, past.Read)) {
			continue
		}
		for _, set := range slices.Backward(past.Sets) {
			earlier := givenPieces(set.Set)
			at := slices.IndexFunc(earlier, func(e pieceChange) bool {
				_, isMember := e.to.(string)
				return (!isMember || e.to == c.to) && reflect.DeepEqual(e.is, form)
			})
			if at < 0 || set.IsRejected && earlier[at].was == nil {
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

// isCorrection reports whether a logged set is a made one that has no pieces, with the base of a rejected write that had led to its own.
// The slot must still have that value. Or it has no base, if the slot holds the value of that write, which somebody else must have given it.
func isCorrection(made, logged Set, past Past) bool {
	switch made.Value.(type) {
	case []any, object:
		return false
	}
	form := *made.Base
	for _, set := range slices.Backward(past.Sets) {
		if set.Base == nil || !reflect.DeepEqual(set.Value, form) || reflect.DeepEqual(*set.Base, form) {
			continue
		} else if !set.IsRejected {
			break
		} else if logged.Base == nil {
			return reflect.DeepEqual(form, past.Present) && reflect.DeepEqual(made.Value, logged.Value)
		} else if form = *set.Base; reflect.DeepEqual(form, *logged.Base) {
			return reflect.DeepEqual(form, past.Present) && reflect.DeepEqual(made.Value, logged.Value)
		}
	}
	return false
}

// A pieceChange is a change to an item or a member. Its places in the base and in the value are indexes or names.
type pieceChange struct{ from, to, was, is any }

// givenPieces returns the pieces that a set changes or adds. One with no base gives all that it holds.
func givenPieces(set Set) (all []pieceChange) {
	var base any
	if set.Base != nil {
		base = *set.Base
	}
	if ours, ok := set.Value.([]any); ok {
		items, _ := base.([]any)
		for to, from := range pair(ours, items) {
			all = append(all, pieceChange{from, to, pieceAt(items, from), ours[to]})
		}
	} else if ours, ok := set.Value.(object); ok {
		for name, is := range ours {
			all = append(all, pieceChange{name, name, pieceAt(base, name), is})
		}
	}
	return slices.DeleteFunc(all, func(c pieceChange) bool { return reflect.DeepEqual(c.was, c.is) })
}

// twinOf returns what another value has for a piece of a base, or nil.
func twinOf(base, at, other any) any {
	if items, ok := base.([]any); ok {
		others, _ := other.([]any)
		at = slices.Index(pair(others, items), at.(int))
	}
	return pieceAt(other, at)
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
