package ledger

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// An Audit is what a ledger holds once all edits have stopped.
type Audit struct {
	// Checked counts the edits that were found in the log, and Unseen those that every follower
	// passed over by taking a snapshot.
	Checked, Unseen int
	// Deleted is what this run deleted.
	Deleted []lens.Key
}

// Audit compares the verdicts with the log, which ends at head.
func (l *Ledger) Audit(head uint64) (a Audit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	made, decided := 0, 0
	taken := map[uint32]bool{} // the places of the edits that no follower saw
	for _, w := range l.writers {
		made, decided = made+len(w.edits)-len(w.seats), decided+w.decided
		for index := range w.seats {
			if index < w.decided {
				decided--
			}
		}
		w.audit(&a, l.place(head), taken)
		a.Deleted = slices.AppendSeq(a.Deleted, maps.Keys(w.deletes))
	}
	// Each edit takes one place, so the length of the log gives away a lost or repeated edit even
	// where no follower saw it.
	most := made + l.foreign
	if (l.Shared || l.Repairs) && (slices.Contains(l.places, 0) || len(l.places) < int(l.place(head))) {
		most = math.MaxInt
	}
	if grown := int(l.place(head)); head < l.Base || grown < decided+l.foreign || grown > most {
		l.Fail("P1", "%s: the log went from %d to %d, and %d edits got verdicts", l.Space, l.Base, head, decided)
	}
	return a
}

func (w *Writer) audit(a *Audit, head uint32, taken map[uint32]bool) {
	if w.decided < len(w.edits) {
		w.fail("P3", w.decided, "has no verdict, nor have the %d after it", len(w.edits)-w.decided-1)
	}
	previous, places := uint32(0), w.ledger.places
	for i, e := range w.edits[:w.decided] {
		at := e.at()
		if w.seats[i] != "" {
			continue
		} else if e.place != 0 {
			a.Checked++
		} else {
			a.Unseen++
		}
		switch {
		case at == 0:
			continue
		case at > head:
			w.fail("P1", i, "was acknowledged, and the log ends before it")
		case e.place == 0 && (taken[at] || int(at) <= len(places) && places[at-1] != 0):
			w.fail("P1", i, "was acknowledged at a position that another edit has")
		case e.place != 0 && e.rejected != e.logged:
			w.fail("P3", i, "has one verdict in the log and another on the device")
		case at < previous:
			w.fail("P5", i, "is in the log before an earlier edit")
		case at <= e.after:
			w.fail("P2", i, "is in the log before an edit that was acknowledged before it was made")
		case e.told != 0 && e.told != at:
			w.fail("P6", i, "is not where its verdict said")
		}
		if previous = at; e.place == 0 {
			taken[at] = true
		}
	}
}

// EachVerdict calls visit with each edit that has a verdict, and its position. That is 0 if nobody was told it.
func (l *Ledger) EachVerdict(visit func(edit lens.Numbered, position uint64, rejected bool)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range l.writers {
		end := w.decided
		for _, launch := range slices.Backward(w.launches) {
			for i := launch.first; i < end; i++ {
				e, position := &w.edits[i], uint64(0)
				if e.at() != 0 {
					position = l.Base + uint64(e.at())
				}
				visit(lens.Numbered{Writer: launch.number, Seq: uint64(i-launch.first) + 1}, position, e.rejected)
			}
			end = min(end, launch.first)
		}
	}
}

func (w *Writer) fail(promise string, index int, format string, args ...any) {
	at := ""
	if place := w.edits[index].at(); place != 0 {
		at = fmt.Sprintf(", at %d,", w.ledger.Base+uint64(place))
	}
	w.ledger.Fail(promise, "%s: edit %d of %s%s %s", w.ledger.Space, index+1, w.author, at, fmt.Sprintf(format, args...))
}
