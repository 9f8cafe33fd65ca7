package history

import (
	"maps"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const never = Time(math.MaxInt64)

// A sighting is a time, and the event that proves something of it.
type sighting struct {
	time  Time
	event any
}

// bounds say between which times each position of a log was decided, by one part's clock. Both are
// indexed by position. The log fits what was seen if absent is never later than present.
type bounds struct {
	absent  []sighting // the last time at which the position was surely not decided
	present []sighting // the first time at which it surely was
}

func newBounds(head int) *bounds {
	return &bounds{make([]sighting, head+2), slices.Repeat([]sighting{{time: never}}, head+2)}
}

func (b *bounds) wasAbsent(position uint64, s sighting) {
	if s.time > b.absent[position].time {
		b.absent[position] = s
	}
}

func (b *bounds) wasPresent(position uint64, s sighting) {
	if s.time != 0 && s.time < b.present[position].time {
		b.present[position] = s
	}
}

// spread uses the order of the log: what follows an absent position is absent, and what precedes a
// present one is present. It returns a position that is both, or 0.
func (b *bounds) spread() uint64 {
	head := uint64(len(b.absent) - 2)
	for p := uint64(1); p < head; p++ {
		b.wasAbsent(p+1, b.absent[p])
		b.wasPresent(head-p, b.present[head-p+1])
	}
	for p := uint64(1); p <= head; p++ {
		if b.absent[p].time > b.present[p].time {
			return p
		}
	}
	return 0
}

func (c *checker) dropReadsPastEnd(s *space) {
	s.reads = slices.DeleteFunc(s.reads, func(r *read) bool {
		if r.Cursor > s.audit.Head {
			c.fail(Durable, "a read saw more of the log than there was at the end", r, s.audit)
		}
		return r.Cursor > s.audit.Head
	})
}

// checkTiming checks that a space's edits and reads are linearizable, and that no device's view went back.
func (c *checker) checkTiming(s *space) {
	c.checkCursors(s)
	s.boundByEdits()
	for part, b := range s.bounds {
		if p := b.spread(); p != 0 {
			c.fail(Visible, "an edit is logged before one that was decided before it was made",
				b.present[p].event, b.absent[p].event, s.log[p-1])
			continue
		}
		reads := slices.DeleteFunc(slices.Clone(s.reads), func(r *read) bool { return r.part != part })
		linearizable := porcupine.CheckOperations(logModel, b.operations(reads))
		// Porcupine judges. The bounds, narrowed by the reads, find the two events to show.
		for _, r := range reads {
			b.wasPresent(r.Cursor, sighting{r.End, r})
			if !r.Local {
				b.wasAbsent(r.Cursor+1, sighting{r.Start, r})
			}
		}
		if p := b.spread(); p != 0 {
			c.fail(Visible, "reads are not linearizable: an edit was seen to be decided, and later not to be",
				s.log[p-1], b.present[p].event, b.absent[p].event)
		} else if !linearizable {
			c.fail(Visible, "the reads of "+s.name+" are not linearizable")
		}
	}
}

// boundByEdits gives s bounds for each part that has an event in it.
func (s *space) boundByEdits() {
	of := func(part int) *bounds {
		if s.bounds[part] == nil {
			s.bounds[part] = newBounds(len(s.log))
		}
		return s.bounds[part]
	}
	for _, p := range s.log {
		of(p.part).wasPresent(p.Position, sighting{p.Time, p})
		if e := p.edit; e != nil {
			of(e.part).wasAbsent(p.Position, sighting{e.Start, e})
			if e.verdict != nil {
				of(e.part).wasPresent(p.Position, sighting{e.verdict.Time, e.verdict})
			}
		}
	}
	for _, r := range s.reads {
		of(r.part)
	}
	for _, e := range s.edits {
		of(e.part)
	}
}

// To Porcupine a space is a register that holds the position of its last edit. The replay has
// checked that each answer is the view at the position that it claims.
type (
	// An advance takes the log from one position that somebody read to the next. Edits between
	// the two are told apart by no read. It waits for the reads of the position that it leaves,
	// as it must in any legal order, which spares the search from trying each subset of them.
	advance struct {
		from register
		to   uint64
	}
	register struct {
		position uint64
		reads    int
	}
)

var logModel = porcupine.Model{
	Init: func() any { return register{} },
	Step: func(state, input, output any) (bool, any) {
		now := state.(register)
		if a, ok := input.(advance); ok {
			return now == a.from, register{position: a.to}
		}
		return output == now.position, register{now.position, now.reads + 1}
	},
}

// operations returns the linearizable reads, and the edits on either side of each.
func (b *bounds) operations(reads []*read) (ops []porcupine.Operation) {
	readsAt := map[uint64]int{0: 0}
	for _, r := range reads {
		if r.Local {
			continue
		}
		ops = append(ops, porcupine.Operation{Call: int64(r.Start), Output: r.Cursor, Return: int64(r.End)})
		readsAt[r.Cursor]++
		if next := r.Cursor + 1; next < uint64(len(b.absent)-1) {
			readsAt[next] += 0
		}
	}
	positions := slices.Sorted(maps.Keys(readsAt))
	for i, to := range positions[1:] {
		step := advance{register{positions[i], readsAt[positions[i]]}, to}
		ops = append(ops, porcupine.Operation{
			Call: int64(b.absent[to].time), Input: step, Return: int64(b.present[to].time),
		})
	}
	return ops
}

// checkCursors checks that a device's view went back only when the device was put back.
func (c *checker) checkCursors(s *space) {
	last := map[string]*read{}
	for _, r := range s.reads {
		if r.Author == "" {
			continue
		}
		before := last[r.Author]
		if before != nil && r.Cursor < before.Cursor && !c.authors[r.Author].forgot(before.End, r.launches) {
			c.fail(Visible, "a device's view went back", before, r)
		}
		last[r.Author] = r
	}
}

// checkSeen checks that no edit claims to have seen more of the log than its device showed when it next read, nor any edit as
// its own that is not. A device that claimed too much would overwrite others' work with no conflict.
func (c *checker) checkSeen(a *author) {
	reads, made := map[string][]*read{}, map[uint64]uint64{}
	for i, e := range a.edits {
		if reads[e.Space] == nil {
			reads[e.Space] = slices.DeleteFunc(slices.Clone(c.spaces[e.Space].reads), func(r *read) bool { return r.Author != e.Author })
		}
		later := reads[e.Space]
		for len(later) > 0 && later[0].made <= i {
			later = later[1:]
		}
		reads[e.Space], made[e.Launch] = later, e.Seq
		for _, op := range e.made() {
			if len(later) > 0 && op.Seen.Cursor.Position > max(later[0].Cursor, later[0].CursorAfter) && !a.forgot(e.Start, later[0].launches) {
				c.fail(NoQuietOverwrite, "an edit claims to have seen more than its device showed afterwards", e, e.place, later[0])
			}
			if slices.ContainsFunc(op.Seen.Mine, func(n lens.Numbered) bool { return n.Seq > made[n.Writer] }) {
				c.fail(NoQuietOverwrite, "an edit claims to follow one that its device had not made", e, e.place)
			}
		}
	}
}

// checkOrder checks that a client's edits were decided in the order made, in whichever spaces that was. Within a space the log
// shows it. Across spaces, no edit may have been absent after a later one was present.
func (c *checker) checkOrder(a *author, edits []*edit) {
	queues := map[string]map[string]*place{} // by queue and space, the first place of a later edit
	for _, e := range slices.Backward(edits) {
		// A push may still be on its way when the device that sent it goes back to an old copy.
		if a.forgot(e.Start, len(a.launches)) || e.Unsure && e.place == nil || e.forbidden() {
			continue
		}
		queue, p := "", e.place // a device has one queue, and an HTTP writer has one for each space
		if e.Launch == 0 {
			queue = e.Space
		}
		for name, later := range queues[queue] {
			switch present := c.spaces[name].bounds[e.part].present[later.Position]; {
			case p == nil:
				c.fail(Ordered, "an edit was decided, and an earlier one never was", e, later)
			case name == p.In && later.Position < p.Position:
				c.fail(Ordered, "two edits are logged in the wrong order", p, later)
			case name != p.In && c.spaces[p.In].bounds[e.part].absent[p.Position].time > present.time:
				c.fail(Ordered, "an edit was decided before an earlier one in another space",
					p, later, "the second was seen to be decided:", present.event,
					"and after that the first was not:", c.spaces[p.In].bounds[e.part].absent[p.Position].event)
			}
		}
		if queues[queue] == nil {
			queues[queue] = map[string]*place{}
		}
		if p != nil {
			queues[queue][p.In] = p
		}
	}
}
