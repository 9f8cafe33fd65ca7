package lower

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// positions returns a position for each entry of a saved list that needs one, given which seen entry each is. Those that the author
// has left in their order need none, so a colleague's reordering of them stays. Nor do new ones at the end, which stand in log order.
// The first so many include all that come from elsewhere with an old position. anew asks for a position for every entry.
func positions(found []int, seen []seenEntry, end int, anew bool) []string {
	var kept, order []int
	for i, at := range found {
		if at >= 0 && seen[at].isListed() {
			kept, order = append(kept, i), append(order, at)
		}
	}
	// The place of an unplaced entry that is still pending is known only once it is applied, so nothing can be placed beside it.
	pending := lens.BornKey(lens.PendingPosition * lens.MaxOps)
	last := ""
	for _, i := range kept {
		end, last = max(end, i+1), max(last, seen[found[i]].position)
	}
	if last >= lens.BornKey((draftPosition+1)*lens.MaxOps) {
		end = len(found)
	}
	placed := make([]string, len(found))
	isAsSeen := slices.IsSortedFunc(slices.Sorted(slices.Values(order)), func(a, b int) int { return strings.Compare(seen[a].position, seen[b].position) })
	if anew || !slices.IsSorted(order) && !isAsSeen { // of two orders, the later stands
		return numbered(len(found))
	} else if slices.IsSorted(order) && !slices.ContainsFunc(found[:end], func(at int) bool { return at < 0 }) {
		return placed
	}
	var anchors []int
	var taken []string // sorted. A base may have its entries in another order than they have now
	unmoved := items.Ascending(order)
	for _, i := range kept {
		position := seen[found[i]].position
		_, stays := slices.BinarySearch(unmoved, found[i])
		if at, isShared := slices.BinarySearch(taken, position); stays && !isShared && (position < pending || position[0] != pending[0]) {
			anchors, taken = append(anchors, i), slices.Insert(taken, at, position)
		}
	}
	from, low := 0, ""
	for _, anchor := range append(anchors, end) {
		next, _ := slices.BinarySearch(taken, low+"\x00")
		if !spread(placed[from:anchor], low, append(taken, "")[next]) { // a program may use any text as a position
			return numbered(len(found))
		} else if anchor < end {
			from, low = anchor+1, seen[found[anchor]].position
		}
	}
	return placed
}

// numbered returns so many positions, in order.
func numbered(count int) (keys []string) {
	for i := range count {
		keys = append(keys, "d"+lens.BornKey(uint64(i))[6:]) // in a fractional index, 'd' announces four digits
	}
	return keys
}

// spread fills keys with fractional indexes between two others, of which either may be empty. It reports whether there are any.
func spread(keys []string, low, high string) bool {
	if len(keys) == 0 {
		return true
	}
	middle := len(keys) / 2
	key := between(low, high)
	keys[middle] = key
	return low < key && (high == "" || key < high) && spread(keys[:middle], low, key) && spread(keys[middle+1:], key, high)
}

// between returns a key with the whole number of low, and a fraction that is about halfway to high.
func between(low, high string) string {
	if low == "" {
		low = "Y00" // a negative number, far below any that counting down from zero reaches
	}
	whole := len(low)
	if head := int(low[0]); head >= 'a' {
		whole = min(whole, 2+head-'a')
	} else if head <= 'Z' {
		whole = min(whole, 2+'Z'-head)
	}
	digit := func(key string, i int) int {
		if i >= len(key) {
			return 0
		}
		return max(0, strings.IndexByte(lens.BornDigits, key[i]))
	}
	key, isBounded := low[:whole], strings.HasPrefix(high, low[:whole])
	for i := whole; i <= len(low)+len(high); i++ {
		below, above := digit(low, i), len(lens.BornDigits)
		if isBounded {
			above = digit(high, i)
		}
		if above-below > 1 {
			return key + string(lens.BornDigits[(below+above)/2])
		}
		key, isBounded = key+string(lens.BornDigits[below]), isBounded && below == above
	}
	return ""
}
