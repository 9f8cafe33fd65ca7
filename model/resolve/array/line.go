package array

import "slices"

// A pair is the indexes of two items, of which the first should precede the second.
type pair [2]int

// A line is an order of the numbers from 0, with pairs that must stay true.
type line struct {
	items, at []int
	// partners has, for each side of a pair, the items on the other side of those pairs in which an item has it.
	partners [2][][]int
	// isFree says which items may be moved without surprising anybody.
	isFree []bool
	// moves counts those that may still be made. Each takes a pass over the line.
	moves int
}

// maxLineSteps bounds the items that those passes go over.
const maxLineSteps = 1 << 22

func newLine(isFree []bool) *line {
	n := len(isFree)
	l := &line{make([]int, n), make([]int, n), [2][][]int{make([][]int, n), make([][]int, n)}, isFree, maxLineSteps / max(n, 1)}
	for i := range n {
		l.items[i], l.at[i] = i, i
	}
	return l
}

// require makes a pair true, unless that would break an earlier one or no move is left. It moves the first item up or the second down,
// whichever disturbs less.
func (l *line) require(p pair) {
	if start, end := l.at[p[1]], l.at[p[0]]; start < end {
		if l.moves--; l.moves < 0 {
			return
		}
		between := l.items[start : end+1]
		down, passedDown := l.drag(p[1], between, l.partners[0])
		if slices.Contains(down, p[0]) {
			return
		}
		result := slices.Concat(passedDown, down)
		slices.Reverse(between)
		if up, passedUp := l.drag(p[0], between, l.partners[1]); l.fixed(up)*l.fixed(passedUp) < l.fixed(down)*l.fixed(passedDown) {
			result = slices.Concat(passedUp, up)
			slices.Reverse(result)
		}
		for offset, i := range result {
			between[offset], l.at[i] = i, start+offset
		}
	}
	l.partners[0][p[0]], l.partners[1][p[1]] = append(l.partners[0][p[0]], p[1]), append(l.partners[1][p[1]], p[0])
}

// drag divides the items on one's way into those that must come along with it, and those that it passes.
func (l *line) drag(item int, way []int, partners [][]int) (moving, passed []int) {
	comes := make([]bool, len(l.items))
	comes[item] = true
	for _, i := range way {
		if !comes[i] {
			passed = append(passed, i)
			continue
		}
		moving = append(moving, i)
		for _, partner := range partners[i] {
			comes[partner] = true
		}
	}
	return moving, passed
}

func (l *line) fixed(items []int) (count int) {
	for _, i := range items {
		if !l.isFree[i] {
			count++
		}
	}
	return count
}
