package scope

import (
	"slices"
	"sort"
)

// A label has the records that bear it, and a short history of them.
type label struct {
	interest
	roots map[*row]struct{}
	// count is that of its rows, children included, and digest the sum of the hashes of their keys.
	count  int
	digest uint64
	// events has all that a device at floor or later needs to know, in order.
	events []event
	floor  uint64
}

// An event is something that has happened to one row of a label.
type event struct {
	position uint64
	before   uint64 // the label's digest
	row      *row
	kind     eventKind
}

type eventKind uint8

const (
	entered eventKind = iota
	changed
	left
)

// eventsPerRow is how many events a label may have for each of its rows, beyond [Tuning.Events].
const eventsPerRow = 4

// record makes an event take effect. One at position 0 leaves no history.
func (x *Index) record(l *label, r *row, kind eventKind, position uint64) {
	if position != 0 {
		l.events, x.otherBytes = append(l.events, event{position, l.digest, r, kind}), x.otherBytes+eventBytes
		x.news.stir(&l.interest)
	}
	switch kind {
	case entered:
		if l.digest, l.count = l.digest+hashOf(r.key), l.count+1; x.isRoot(r) {
			l.roots[r], x.otherBytes = struct{}{}, x.otherBytes+memberBytes
		}
	case left:
		if l.digest, l.count = l.digest-hashOf(r.key), l.count-1; x.isRoot(r) {
			delete(l.roots, r)
			x.otherBytes -= memberBytes
		}
	}
	if had, most := len(l.events), x.tuning.Events+eventsPerRow*l.count; had > most {
		l.shorten(most / 2)
		x.otherBytes -= eventBytes * (had - len(l.events))
	}
}

func (x *Index) isRoot(r *row) bool {
	_, hasParent := x.scopes.Parent(r.key.Table)
	return !hasParent
}

// shorten leaves at most so many events. It first drops each change to a row that has a later event, which loses nothing.
// So edits alone never make a device download, however long it is away.
func (l *label) shorten(most int) {
	hasLater, first := make(map[*row]bool, l.count), len(l.events)
	for _, e := range slices.Backward(l.events) {
		if e.kind != changed || !hasLater[e.row] {
			first--
			l.events[first], hasLater[e.row] = e, true
		}
	}
	if len(l.events)-first > most {
		first = len(l.events) - most
		l.floor = l.events[first-1].position
	}
	l.events = slices.Clone(l.events[first:])
}

// after returns the events after a position, which is not before the floor, and the digest at that position.
func (l *label) after(position uint64) (events []event, digest uint64) {
	events = l.events[sort.Search(len(l.events), func(i int) bool { return l.events[i].position > position }):]
	if len(events) == 0 {
		return nil, l.digest
	}
	return events, events[0].before
}
