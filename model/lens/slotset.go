package lens

import (
	"math/bits"
	"slices"
)

// A slotSet is a set of the slots of one graph, a bit each.
type slotSet []uint64

func (g *graph) words() int      { return (len(g.slots) + 63) / 64 }
func (g *graph) newSet() slotSet { return make(slotSet, g.words()) }

func (set slotSet) has(s *Slot) bool { return set[s.Index/64]&(1<<(s.Index%64)) != 0 }

func (set slotSet) hasAny(slots []*Slot) bool {
	for _, s := range slots {
		if set.has(s) {
			return true
		}
	}
	return false
}

func (set slotSet) hasAll(slots []*Slot) bool {
	return !slices.ContainsFunc(slots, func(s *Slot) bool { return !set.has(s) })
}

func (set slotSet) add(slots ...*Slot) {
	for _, s := range slots {
		set[s.Index/64] |= 1 << (s.Index % 64)
	}
}

// remove takes slots out of the set, and reports whether any was in it.
func (set slotSet) remove(slots ...*Slot) bool {
	found := set.hasAny(slots)
	for _, s := range slots {
		set[s.Index/64] &^= 1 << (s.Index % 64)
	}
	return found
}

// fill puts every slot in the set.
func (set slotSet) fill() {
	for i := range set {
		set[i] = ^uint64(0)
	}
}

// indexes ranges over the indexes of the slots in the set.
func (set slotSet) indexes(yield func(int) bool) {
	for i, word := range set {
		for ; word != 0; word &= word - 1 {
			if !yield(i*64 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// rewind turns the slots that are wanted after h into those wanted before it, and reports whether
// h has to run. Reading, pruning and blame are all this one step, taken backwards along routes.
func (wanted slotSet) rewind(h *Hop) bool {
	if !wanted.remove(h.To...) {
		return false
	}
	wanted.add(h.From...)
	return true
}

// rewindWrite rewinds a whole write to some slots, and reports whether any wanted slot depends on it.
func (wanted slotSet) rewindWrite(slots ...*Slot) bool {
	for _, h := range slices.Backward(RouteOf(slots...)) {
		wanted.rewind(h)
	}
	return wanted.remove(slots...)
}
