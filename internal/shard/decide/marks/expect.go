package marks

import (
	"github.com/shapeshift-sync/shapeshift/internal/prefetch"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ExpectedEdits is how many edits [Space.Expect] looks at.
const ExpectedEdits = 16

// Expect has the processor fetch the marks that the first few of some edits will need. It changes nothing.
//
// A space has left the processor's caches by the time that a backlog comes, and each edit would wait for memory several times in a row:
// for a bucket, for a record, and for each of its marks. Here each of those waits is shared by all the edits.
func (s *Space) Expect(bodies wire.Reader) {
	var room [ExpectedEdits]uint32
	places := room[:0]
	for len(places) < len(room) && bodies.More() {
		bucket := hashOfKey(wire.FirstKey(bodies.Text())) & uint32(len(s.buckets)-1)
		prefetch.Of(&s.buckets[bucket])
		places = append(places, bucket)
	}
	for i, bucket := range places {
		places[i] = s.buckets[bucket] // which is usually the record, and otherwise does no harm
		prefetch.Of(&s.records[places[i]])
	}
	marks := places[:0]
	for _, n := range places {
		if r := &s.records[n]; n != 0 {
			if prefetch.Around(&s.ids[r.id], 0, usualIDBytes); r.summary != 0 {
				prefetch.Around(&s.summaries.bytes[r.summary-1], 0, usualSummaryBytes)
			}
			prefetch.Of(&s.marks[r.firstMark])
			marks = append(marks, r.firstMark)
		}
	}
	for depth := 0; depth < expectedMarks && len(marks) > 0; depth++ {
		later := marks[:0]
		for _, m := range marks {
			if next := s.marks[m].next; next != 0 {
				prefetch.Of(&s.marks[next])
				later = append(later, next)
			}
		}
		marks = later
	}
}

// expectedMarks is how many of a record's marks are fetched.
const expectedMarks = 12

const usualIDBytes, usualSummaryBytes = 24, 48
