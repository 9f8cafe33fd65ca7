package threeway

import (
	"math/bits"
	"slices"
)

// A writer's own text is mostly short, while a crowd may have made the present one long. The search of [aligner.matches] then takes the
// product of their lengths. But how far each of its paths gets follows from the lengths of common subsequences, and those of a short list
// take one machine word for each word of the other (Crochemore, Iliopoulos, Pinzon and Reid, 2001).

// maxShortWords is the length of a short list.
const maxShortWords = 64

// A commonTable has the length of a longest common subsequence of each start of a with each start of b.
type commonTable struct {
	// columns has one entry for each start of the longer list. Each word of the short list that adds to the length has a zero there.
	columns  []uint64
	isShortA bool
}

// fill fills the table for two lists, of which one is short.
func (t *commonTable) fill(a, b *wordList) {
	short, long := a, b
	if t.isShortA = len(a.words) <= len(b.words); !t.isShortA {
		short, long = b, a
	}
	// Each bucket has the words of the short list whose sketches fall in it.
	var buckets [256]uint64
	bucketOf := func(sketch uint32) *uint64 { return &buckets[sketch*0x9e3779b1>>24] }
	for i, sketch := range short.sketches {
		*bucketOf(sketch) |= 1 << i
	}
	column := ^uint64(0)
	t.columns = append(slices.Grow(t.columns[:0], len(long.words)+1), column)
	for j, sketch := range long.sketches {
		equal := *bucketOf(sketch)
		for left := equal; left != 0; left &= left - 1 {
			if i := bits.TrailingZeros64(left); short.sketches[i] != sketch || short.words[i] != long.words[j] {
				equal &^= 1 << i
			}
		}
		column = (column + column&equal) | column&^equal
		t.columns = append(t.columns, column)
	}
}

// length returns that of a longest common subsequence of the first x words of a, and the first y of b.
func (t *commonTable) length(x, y int) int {
	if !t.isShortA {
		x, y = y, x
	}
	return x - bits.OnesCount64(t.columns[y]&(1<<x-1))
}

// reaches reports whether the best path of so many deletions and insertions gets as far along a as x.
func (t *commonTable) reaches(deletions, insertions, x int) bool {
	if deletions < 0 || insertions < 0 {
		return x < 0
	}
	return x <= deletions || x-t.length(x, x+insertions-deletions) <= deletions
}

// shortMatches is [aligner.matches] for two lists of which one is short. It gives up if that takes more than so many deletions.
func (d *aligner) shortMatches(most int) [][2]int {
	d.common.fill(&d.a, &d.b)
	x, left := len(d.a.words), d.common.length(len(d.a.words), len(d.b.words))
	i, j := x-left, len(d.b.words)-left
	if i > most {
		return nil
	}
	d.found = slices.Grow(d.found[:0], left)[:left]
	for left > 0 {
		switch {
		case d.common.reaches(i, j-1, x):
			j--
		case d.common.reaches(i-1, j, x-1):
			i, x = i-1, x-1
		default:
			left, x = left-1, x-1
			d.found[left] = [2]int{x, x + j - i}
		}
	}
	return d.found
}
