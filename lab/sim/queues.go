package sim

import (
	"cmp"
	"fmt"

	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// queues watches every replica of the real shards as it logs edits. It checks that each tablet's are decided once
// (P3) and in order (P5), in whichever spaces that is.
type queues struct {
	machine.Unobserved
	byAuthor map[string]*queue
	err      error // the first violation
}

// A queue is the edits of one tablet.
type queue struct {
	made    int
	decided map[logged]bool
}

type logged struct {
	space    string
	position uint64
}

// expect notes that a tablet has made its next edit.
func (all *queues) expect(author string) {
	if all.byAuthor == nil {
		all.byAuthor = map[string]*queue{}
	}
	if all.byAuthor[author] == nil {
		all.byAuthor[author] = &queue{decided: map[logged]bool{}}
	}
	all.byAuthor[author].made++
}

// finished is for a tablet that has all its verdicts.
func (all *queues) finished(author string) error {
	if q := all.byAuthor[author]; all.err == nil && len(q.decided) < q.made {
		return fmt.Errorf("edit %d of %s has a verdict, and is in no log", len(q.decided)+1, author)
	}
	return all.err
}

func (all *queues) Appended(_ uint32, _ string, frame []byte) {
	if all.byAuthor == nil {
		return
	}
	var change wire.Change
	sure(wire.DecodeChange(wire.Freeze(frame), &change))
	q := all.byAuthor[change.Author]
	for i := uint64(0); q != nil && i < uint64(change.Edits.Count); i++ {
		at := logged{change.Space, change.Position + i}
		if next := uint64(len(q.decided) + 1); !q.decided[at] && change.Seq+i != next {
			all.err = cmp.Or(all.err, fmt.Errorf("%+v decides edit %d of %s, whose next is %d", at, change.Seq+i, change.Author, next))
		}
		q.decided[at] = true
	}
}
