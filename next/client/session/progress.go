package session

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

// An Amount is edits, and the bytes that they take on the link. A record of a snapshot counts as one edit.
type Amount struct{ Edits, Bytes int }

func (a Amount) plus(b Amount) Amount { return Amount{a.Edits + b.Edits, a.Bytes + b.Bytes} }

// stretchedTo estimates what so many edits would take, if they are like these.
func (a Amount) stretchedTo(edits int) Amount {
	if a.Edits == 0 {
		return Amount{edits, a.Bytes}
	}
	return Amount{edits, a.Bytes * edits / a.Edits}
}

// A Transfer says how far a backlog or a download has got, through any number of connections. The total is an
// estimate. It is all zero while there is nothing to do.
type Transfer struct{ Done, Total Amount }

// Progress returns how far the session has got, given how many of the device's edits have no verdict.
func (s *Session) Progress(pending int) (sending, receiving Transfer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if packed := s.pushes.decided; pending > 0 {
		sending.Done = packed
		for _, f := range s.pushes.flights {
			packed, sending.Done.Bytes = packed.plus(Amount{f.edits, len(f.Frame)}), sending.Done.Bytes+f.acked
		}
		sending.Total = packed.stretchedTo(max(sending.Done.Edits+pending, packed.Edits))
	}
	left := 0
	for _, f := range s.feeds {
		if f.behind != nil {
			left += f.behind.left
		}
	}
	return sending, Transfer{s.received, s.received.stretchedTo(s.received.Edits + left)}
}

// A lag is what a feed has yet to bring.
type lag struct {
	head  uint64
	left  int  // edits, or records
	paged bool // a snapshot is under way
}

func (s *Session) noteBehind(f *wire.Behind) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteHead(f.Space, f.Head, f.Moving)
	if feed := s.feed(f.Space); feed != nil && feed.open && feed.behind == nil {
		feed.behind = &lag{head: f.Head, left: int(f.Head - min(feed.cursor, f.Head))}
	}
}

// countBytes takes note of a message. Like countEdits, it is called with s.mu held.
func (s *Session) countBytes(size int) {
	if s.received.Bytes += size; !slices.ContainsFunc(s.feeds, func(f *feed) bool { return f.behind != nil }) {
		s.received = Amount{}
	}
}

// countEdits takes note of a frame that has moved a feed on from a cursor.
func (s *Session) countEdits(f *feed, frame any, before uint64) {
	l := f.behind
	if l == nil || f.caughtUp || f.denied {
		f.behind = nil
		return
	}
	edits := int(f.cursor - before)
	if step, ok := frame.(*wire.Snapshot); ok {
		if step.First {
			l.left = int(step.Total)
		}
		page, _ := wire.DecodePage(step.Page) // a step with no whole page counts for nothing
		edits, l.paged = page.Count, step.Resume != ""
	}
	if s.received.Edits, l.left = s.received.Edits+edits, max(l.left-edits, 0); !l.paged {
		l.left = int(l.head - min(f.cursor, l.head))
	}
}
