package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// A record may have a chain of thousands of cells, and one edit may write to it thousands of times. Those writes change only the
// end of the chain. So the rest is surveyed once for the edit, and each write looks at the survey. That changes no result.

// A new survey leaves out the last leastTail cells, and is made again once there are more than mostTail.
const leastTail, mostTail = 32, 128

// keptMeetings bounds the memory of a survey.
const keptMeetings = 64

// A survey is what is known of the first cells of a record. A nil one is of no cells.
type survey struct {
	length int
	last   Cell
	edit   Origin

	slots     []schema.Slot
	waiting   []schema.Slot       // the slots that have a contested cell
	lastPlain map[schema.Slot]int // the index of each slot's last cell that is not contested
	meetings  map[sight]*meeting
	// chosen are the cells of the slots that a chained conflict last needed.
	chosen      []Cell
	chosenSlots []schema.Slot
}

// A sight is all that tells two writes of one edit apart, as to which cells they meet.
type sight struct {
	slot    *slot
	follows Follows
}

// A meeting is what a write meets among the surveyed cells.
type meeting struct {
	hasRival bool
	unseen   []int // the indexes of the cells that it overwrites, and that have a write which its author had not seen
}

// resurvey returns a survey of all but the last of some cells, which is s if that still holds. Cells are only ever
// removed or appended, so none has gone if the last is in its place.
func (s *survey) resurvey(cells []Cell, from *Origin) *survey {
	if len(cells) <= mostTail {
		return nil
	} else if s != nil && s.edit == *from && s.length <= len(cells) && len(cells)-s.length <= mostTail && cells[s.length-1] == s.last {
		return s
	}
	n := len(cells) - leastTail
	s = &survey{length: n, last: cells[n-1], edit: *from, lastPlain: map[schema.Slot]int{}, meetings: map[sight]*meeting{}}
	for i := range cells[:n] {
		c := &cells[i]
		if !slices.Contains(s.slots, c.Slot) {
			s.slots = append(s.slots, c.Slot)
		}
		if !c.contested() {
			s.lastPlain[c.Slot] = i
		} else if !slices.Contains(s.waiting, c.Slot) {
			s.waiting = append(s.waiting, c.Slot)
		}
	}
	return s
}

// size returns how many cells have been surveyed.
func (s *survey) size() int {
	if s == nil {
		return 0
	}
	return s.length
}

// surveyed returns what the write meets among the surveyed cells.
func (w *write) surveyed(cells []Cell) meeting {
	if w.survey == nil {
		return meeting{}
	}
	at := sight{w.slot, w.op.Follows}
	if w.survey.meetings[at] == nil {
		if len(w.survey.meetings) >= keptMeetings {
			clear(w.survey.meetings)
		}
		m := new(meeting)
		for i := range cells[:w.survey.length] {
			if m.hasRival = m.hasRival || w.rivals(&cells[i]); w.misses(&cells[i]) {
				m.unseen = append(m.unseen, i)
			}
		}
		w.survey.meetings[at] = m
	}
	return *w.survey.meetings[at]
}

// choose returns the surveyed cells of some slots. It returns the very same slice for as long as those are the same.
func (s *survey) choose(cells []Cell, matters func(schema.Slot) bool) []Cell {
	if s == nil {
		return nil
	}
	slots := slices.DeleteFunc(slices.Clone(s.slots), func(slot schema.Slot) bool { return !matters(slot) })
	if !slices.Equal(slots, s.chosenSlots) {
		s.chosenSlots = slots
		s.chosen = slices.DeleteFunc(slices.Clone(cells[:s.length]), func(c Cell) bool { return !slices.Contains(slots, c.Slot) })
	}
	return s.chosen
}
