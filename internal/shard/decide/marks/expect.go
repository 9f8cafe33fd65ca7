package marks

import (
	"github.com/shapeshift-sync/shapeshift/internal/prefetch"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ExpectedEdits is how many edits [Space.Expect] looks at.
const ExpectedEdits = 16

// Expect has the processor fetch the marks that the first few of some edits will need. It changes nothing.
//
// A space has left the processor's caches by the time that a backlog comes, and each edit would wait for memory three times in a row:
// for a bucket, for a record, and for what that points to. Here each of those waits is shared by all the edits.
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
	for _, n := range places {
		if r := &s.records[n]; n != 0 {
			prefetch.Around(&s.ids[r.id], 0, usualIDBytes)
			if prefetch.Of(&s.marks[r.firstMark]); r.summary != 0 {
				prefetch.Around(&s.summaries.bytes[r.summary-1], 0, usualSummaryBytes)
			}
		}
	}
}

const usualIDBytes, usualSummaryBytes = 24, 48
