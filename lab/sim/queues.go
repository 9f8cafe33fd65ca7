package sim

import (
	"cmp"
	"fmt"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// queues watches every replica of the real shards as it applies edits. It checks that each tablet's are applied once
// (P3) and in order (P5), in whichever spaces that is.
type queues struct {
	byAuthor map[string]*queue
	err      error // the first violation
}

// A queue is the edits of one tablet.
type queue struct {
	owed    []int // for each, how many of its ops have yet to be applied
	done    int   // how many owe none
	applied map[logged]bool
}

type logged struct {
	space    string
	position uint64
}

// expect notes that a tablet has made its next edit.
func (all *queues) expect(author string, ops int) {
	if all.byAuthor == nil {
		all.byAuthor = map[string]*queue{}
	}
	if all.byAuthor[author] == nil {
		all.byAuthor[author] = &queue{applied: map[logged]bool{}}
	}
	all.byAuthor[author].owed = append(all.byAuthor[author].owed, ops)
}

// finished is for a tablet that has all its verdicts.
func (all *queues) finished(author string) error {
	if q := all.byAuthor[author]; all.err == nil && q.done < len(q.owed) {
		return fmt.Errorf("edit %d of %s has a verdict, and has not been applied", q.done+1, author)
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
	if q == nil {
		return
	}
	for i, body := range change.Edits.All {
		var edit wire.Edit
		at, index := logged{change.Space, change.Position + uint64(i)}, int(lens.Untag(change.Launch, change.Seq))+i-1
		if q.applied[at] || edit.Decode(body) != nil { // another replica was first, or it was rejected
			continue
		}
		q.applied[at] = true
		for _, op := range edit.Ops {
			if op.Kind == lens.Forward {
				continue
			} else if index != q.done {
				all.err = cmp.Or(all.err, fmt.Errorf("%+v applies edit %d of %s, whose next is %d", at, index+1, change.Author, q.done+1))
			} else if q.owed[index]--; q.owed[index] == 0 {
				q.done++
			}
		}
	}
}

func (*queues) Skipped(uint32)           {}
func (*queues) Evolved(*lens.Translator) {}
func (*queues) Corrupt(uint32)           {}
