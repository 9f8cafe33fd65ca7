package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// queues watches every replica of the real shards as it logs edits. It checks that each tablet's are decided once
// (P3) and in order (P5), in whichever spaces that is.
//
// An edit may be logged after a later one only if the two take effect together. They were then proposed in one entry, or else the
// earlier had been committed, as a staged part, before the later was logged. [RunSpans] checks that no reader can tell.
type queues struct {
	machine.Unobserved
	byAuthor map[string]*queue
	err      error // the first violation
	// proposals has each that was made. committed are those of them whose answers have come, in that order.
	proposals, committed [][]byte
}

// A queue is the edits of one tablet.
type queue struct {
	made     int
	decided  map[logged]bool
	isLogged map[uint64]bool // by number
	// passers has, for each number that is not logged, the later edits that are.
	passers map[uint64][]passer
}

// A passer is an edit that was logged before an earlier one.
type passer struct {
	logged
	seq       uint64
	frame     []byte
	committed int // the length of queues.committed at the time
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
		all.byAuthor[author] = &queue{decided: map[logged]bool{}, isLogged: map[uint64]bool{}, passers: map[uint64][]passer{}}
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
		at, seq := logged{change.Space, change.Position + i}, change.Seq+i
		if q.decided[at] {
			continue
		} else if q.isLogged[seq] {
			all.err = cmp.Or(all.err, fmt.Errorf("%+v decides edit %d of %s again", at, seq, change.Author))
		}
		q.decided[at], q.isLogged[seq] = true, true
		for _, p := range q.passers[seq] {
			if !all.areTogether(frame, &p) {
				all.err = cmp.Or(all.err, fmt.Errorf("%+v decides edit %d of %s, whose next is %d", p.logged, p.seq, change.Author, seq))
			}
		}
		for earlier := range seq {
			if earlier > 0 && !q.isLogged[earlier] {
				q.passers[earlier] = append(q.passers[earlier], passer{at, seq, bytes.Clone(frame), len(all.committed)})
			}
		}
	}
}

// areTogether reports whether the change in a frame took effect no later than an edit that was logged before it.
func (all *queues) areTogether(frame []byte, p *passer) bool {
	hasFrame := func(proposal []byte) bool { return bytes.Contains(proposal, frame) }
	hasBoth := func(proposal []byte) bool { return hasFrame(proposal) && bytes.Contains(proposal, p.frame) }
	return slices.ContainsFunc(all.proposals, hasBoth) || slices.ContainsFunc(all.committed[:p.committed], hasFrame)
}

// note keeps a proposal while propose makes it.
func (all *queues) note(proposal []byte, propose func() ([]byte, error)) ([]byte, error) {
	if all.byAuthor == nil {
		return propose()
	}
	all.proposals = append(all.proposals, proposal)
	answer, err := propose()
	if err == nil {
		all.committed = append(all.committed, proposal)
	}
	return answer, err
}
