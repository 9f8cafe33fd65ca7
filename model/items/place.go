package items

import "math/bits"

// Place puts each of the moving ids where it disagrees least with the order that its author wanted, and as late as it can.
// They are placed in that order, and no other id moves. A moving id that is not wanted is left out.
func Place(order, moving, wanted []string) []string {
	ranks, moves := PlacesIn(wanted), PlacesIn(moving)
	staying := make([]string, 0, len(order))
	for _, id := range order {
		if !moves.Has(id) {
			staying = append(staying, id)
		}
	}
	// An id that stays counts for the places after it if the moving one is wanted after it, and otherwise against them.
	votes, at := newTally(len(staying)), make([]int, len(wanted))
	for i, id := range staying {
		if rank, ok := ranks.Of(id); ok {
			at[rank] = i + 1
			votes.set(i, -1)
		}
	}
	result, done, isPlaced := make([]string, 0, len(order)+len(moving)), 0, make([]bool, len(moving))
	for rank, left := 0, len(moving); rank < len(wanted) && left > 0; rank++ {
		if i, ok := moves.Of(wanted[rank]); ok && !isPlaced[i] {
			isPlaced[i], left = true, left-1
			best := min(votes.best(), len(staying)) // it never goes back, since votes only rise
			result, done = append(append(result, staying[done:best]...), wanted[rank]), best
		} else if at[rank] > 0 {
			votes.set(at[rank]-1, 1)
		}
	}
	return append(result, staying[done:]...)
}

// A tally is a list of numbers, as the leaves of a binary tree. Each node has the sum of its part, and the highest sum of a start of that.
type tally []struct{ sum, peak int32 }

func newTally(length int) tally { return make(tally, 2<<bits.Len(uint(length))) }

func (t tally) set(i int, number int32) {
	i += len(t) / 2
	t[i].sum, t[i].peak = number, max(number, 0)
	for i /= 2; i > 0; i /= 2 {
		left, right := t[2*i], t[2*i+1]
		t[i].sum, t[i].peak = left.sum+right.sum, max(left.peak, left.sum+right.peak)
	}
}

// best returns the length of the longest start with the highest sum. That may include zeros beyond the end.
func (t tally) best() int {
	i := 1
	for i < len(t)/2 {
		if i *= 2; t[i].sum+t[i+1].peak >= t[i].peak {
			i++
		}
	}
	if t[i].sum >= 0 {
		i++
	}
	return i - len(t)/2
}
