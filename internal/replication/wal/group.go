package wal

import (
	"slices"
	"sort"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// A group is one replica's log.
type group struct {
	head replica.Head
	base replica.Base
	// It has the entries from first up to next. The spans cover just those, in order, and none is empty.
	first, next uint64
	spans       []span
	terms       []replica.Position // the first of those entries in each term
	changes     []replica.Entry
}

// A span is the entries of one group that are in one file.
type span struct {
	segment     uint64 // where that file begins in the log
	first, next uint64
	// slots is nil once the file is shelved. The slots are then in its index, from the place that is called shelf.
	slots []slot
	shelf uint64
}

// A slot is the place in the log of one entry's type and data.
type slot struct {
	offset    uint64
	size, sum uint32
}

// spanOf returns the place among the spans of the one that has an index, or else their number.
func (g *group) spanOf(index uint64) int {
	return sort.Search(len(g.spans), func(i int) bool { return g.spans[i].next > index })
}

// termsAfter returns the place among the terms of the first that begins after an index.
func (g *group) termsAfter(index uint64) int {
	return sort.Search(len(g.terms), func(i int) bool { return g.terms[i].Index > index })
}

func (g *group) termOf(index uint64) uint64 { return g.terms[g.termsAfter(index)-1].Term }

// noteTerm takes note that the entries from an index on are of a term.
func (g *group) noteTerm(p replica.Position) {
	if len(g.terms) == 0 || g.terms[len(g.terms)-1].Term != p.Term {
		g.terms = append(g.terms, p)
	}
}

func (g *group) append(segment, term uint64, s slot) {
	g.noteTerm(replica.Position{Term: term, Index: g.next})
	if len(g.spans) == 0 || g.spans[len(g.spans)-1].segment != segment {
		g.spans = append(g.spans, span{segment: segment, first: g.next})
	}
	g.next++
	last := &g.spans[len(g.spans)-1]
	last.slots, last.next = append(last.slots, s), g.next
}

// continueAt makes an index the next. It drops any entries from there on, and all of them if there would be a gap.
func (g *group) continueAt(next uint64) {
	switch {
	case next <= g.first || next > g.next:
		*g = group{head: g.head, base: g.base, first: next, next: next}
	case next < g.next:
		g.next, g.spans, g.terms = next, g.spans[:g.spanOf(next-1)+1], g.terms[:g.termsAfter(next-1)]
		last := &g.spans[len(g.spans)-1]
		if last.next = next; last.slots != nil {
			last.slots = last.slots[:next-last.first]
		}
		g.changes = slices.DeleteFunc(g.changes, func(e replica.Entry) bool { return e.Index >= next })
	}
}

// beginAt drops the entries before an index.
func (g *group) beginAt(first uint64) {
	switch {
	case first <= g.first:
	case first >= g.next:
		*g = group{head: g.head, base: g.base, first: g.next, next: g.next}
	default:
		gone := g.spanOf(first)
		clear(g.spans[:gone])
		g.first, g.spans, g.terms = first, g.spans[gone:], g.terms[g.termsAfter(first)-1:]
		g.terms[0].Index = first
		oldest := &g.spans[0]
		if dropped := first - oldest.first; oldest.slots != nil {
			oldest.slots = oldest.slots[dropped:]
		} else {
			oldest.shelf += dropped
		}
		oldest.first = first
		g.changes = slices.DeleteFunc(g.changes, func(e replica.Entry) bool { return e.Index < first })
	}
}
