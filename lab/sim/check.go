package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// A violation is something that must never happen. It is raised as a panic, which ends the run where it went wrong.
type violation struct{ error }

func (w *world) must(holds bool, format string, args ...any) {
	if !holds {
		panic(violation{fmt.Errorf(format, args...)})
	}
}

func (w *world) check(err error) {
	if err != nil {
		panic(violation{err})
	}
}

// Counts say how much a run did.
type Counts struct{ Writes, Reads, Faults, BadDisks, Elections, Changes, Copies int }

// Add adds other to the counts.
func (c *Counts) Add(other Counts) {
	*c = Counts{
		c.Writes + other.Writes, c.Reads + other.Reads, c.Faults + other.Faults, c.BadDisks + other.BadDisks,
		c.Elections + other.Elections, c.Changes + other.Changes, c.Copies + other.Copies,
	}
}

// checker sees all that every node does.
type checker struct {
	Counts
	histories []history // by group
	idle      bool      // the clients have paused
	// forgiving is set during an unsafe recovery, when a replica may apply entries that are then given up.
	forgiving bool
	// recovered is set from the first unsafe recovery on.
	recovered bool
	repeats   map[repeatKey]*repeat
}

// A history is what is known to be true of one group.
type history struct {
	// entries are those that any replica has applied, by index.
	entries []replica.Entry
	// answers are checksums of the commands' results, by index.
	answers map[uint64]uint64
	// visible is the most commands that any client has been told of.
	visible uint64
	leaders map[uint64]uint64 // by term
	// numbered is how many of the client's commands have been acknowledged. Only the next is ever proposed.
	numbered uint64
	ackedAt  time.Duration
}

// requests are the clients that wait on one replica.
type requests struct {
	proposals []proposal
	reads     []read
}

type proposal struct {
	at     replica.Position
	number uint64
	answer func([]byte) // set instead of number, for a client with a command of its own
}

type read struct {
	replica *replica.Replica
	ticket  uint64
	// least is how many commands had been acknowledged or read when it began.
	least uint64
	// These are set instead, for a client with a query of its own.
	query  []byte
	answer func([]byte, error)
}

// write proposes a group's next command at a node, if that leads. A command is repeated until it is acknowledged,
// and sometimes after that, so the state machine must count each only once.
func (w *world) write(n *node, group uint64) {
	p := n.process
	if !n.running() || p.core.Replica(group) == nil {
		return
	}
	p.after(0, func() {
		r, number := p.core.Replica(group), w.histories[group].numbered+1
		if number > 1 && w.oneIn(8) {
			number--
		}
		if r == nil {
			return
		} else if at, err := r.Propose(p.machines.command(group, number)); err == nil {
			p.worker(group).proposals = append(p.worker(group).proposals, proposal{at: at, number: number})
		}
	})
}

// read begins a linearizable read at a node.
func (w *world) read(n *node, group uint64) {
	p := n.process
	if !n.running() || p.core.Replica(group) == nil {
		return
	}
	p.after(0, func() {
		if r := p.core.Replica(group); r == nil {
			return
		} else if ticket, err := r.Read(); err == nil {
			p.worker(group).reads = append(p.worker(group).reads, read{replica: r, ticket: ticket, least: w.histories[group].visible})
		}
	})
}

// load has clients write and read through every node, at about this interval.
func (w *world) load(interval time.Duration) {
	w.every(func() time.Duration {
		if w.idle {
			return time.Second
		}
		group := uint64(w.random.IntN(len(w.histories)))
		for _, n := range w.nodes {
			if n.running() && n.process.core.Replica(group) != nil && n.process.core.Replica(group).Status().Leads {
				w.write(n, group)
			}
		}
		w.read(w.nodes[w.random.IntN(len(w.nodes))], group)
		return w.between(0, 2*interval)
	})
}

// noteOutcome checks what came of a task, and answers the clients that waited for it.
func (w *world) noteOutcome(p *process, k *worker, t replica.Task, outcome cluster.Outcome) {
	group := t.Replica.Group
	h := &w.histories[group]
	if t.Kind == replica.Answer && outcome.Generation != 0 {
		k.reads = slices.DeleteFunc(k.reads, func(r read) bool {
			if r.replica == t.Replica && r.ticket > t.Index {
				return false
			}
			if r.answer != nil {
				if answer, err := k.Query(outcome.Generation, r.query); r.replica == t.Replica && (err == nil || isDelay(err)) {
					r.answer(answer, err)
				}
			} else if count, err := p.machines.count(k.Applier, outcome.Generation, group); err == nil && r.replica == t.Replica {
				w.must(count >= r.least, "%s read %d commands of group %d, after %d had been acknowledged", p.address, count, group, r.least)
				w.must(count <= h.numbered+1, "%s read %d commands of group %d, which has had %d", p.address, count, group, h.numbered+1)
				h.visible, w.Reads = max(h.visible, count), w.Reads+1
			}
			return true
		})
	}
	if t.Kind != replica.Apply || outcome.Results == nil || w.forgiving {
		return
	}
	for _, e := range t.Entries {
		if missing := int(e.Index) + 1 - len(h.entries); missing > 0 {
			h.entries = append(h.entries, make([]replica.Entry, missing)...)
		}
		known := &h.entries[e.Index]
		if known.Index == 0 {
			if *known = e; e.Type == replica.EntryMembers {
				w.Changes++
			}
		}
		w.must(known.Term == e.Term && bytes.Equal(known.Data, e.Data),
			"%s applies entry %d of group %d from term %d, where another replica applied one from term %d", p.address, e.Index, group, e.Term, known.Term)
		k.proposals = slices.DeleteFunc(k.proposals, func(waiting proposal) bool {
			if applied := waiting.at == (replica.Position{Term: e.Term, Index: e.Index}); applied && waiting.answer != nil {
				if i := slices.IndexFunc(outcome.Results, func(done cluster.Entry) bool { return done.Index == e.Index }); i >= 0 {
					waiting.answer(outcome.Results[i].Result)
				}
			} else if applied {
				h.numbered, h.visible, h.ackedAt, w.Writes = max(h.numbered, waiting.number), max(h.visible, waiting.number), w.now, w.Writes+1
			}
			return waiting.at.Index <= e.Index
		})
	}
	for _, e := range outcome.Results {
		if h.answers == nil {
			h.answers = map[uint64]uint64{}
		}
		sum := checksum(0, e.Result)
		if _, ok := h.answers[e.Index]; !ok {
			h.answers[e.Index] = sum
		}
		w.must(h.answers[e.Index] == sum, "%s gets another result than other replicas from entry %d of group %d", p.address, e.Index, group)
	}
}

// noteChange checks a replica that may have become the leader.
func (w *world) noteChange(p *process, r *replica.Replica) {
	s, h := r.Status(), &w.histories[r.Group]
	w.tracef("%s group %d is %+v", p.address, r.Group, s)
	if !s.Leads {
		return
	}
	if h.leaders == nil {
		h.leaders = map[uint64]uint64{}
	}
	if h.leaders[s.Term] == 0 {
		h.leaders[s.Term], w.Elections = r.ID, w.Elections+1
		// One that was elected long ago and has only now heard so may lack what later leaders have committed.
		if last := len(h.entries) - 1; last > 0 && h.entries[last].Term < s.Term {
			w.must(s.Last > uint64(last), "%s leads group %d with a log that ends at %d, and entry %d has been applied", p.address, r.Group, s.Last-1, last)
		}
	}
	w.must(h.leaders[s.Term] == r.ID, "group %d has two leaders in term %d", r.Group, s.Term)
}

type repeatKey struct {
	from  *node
	group uint64
	to    uint64
}

// A repeat counts how often a leader has lately sent the same entries to one follower.
type repeat struct {
	term, index uint64
	since       time.Duration
	count       int
}

// maxRepeats is how often in a second a leader may send a follower the same entries.
const maxRepeats = 7

// noteSent checks that a leader does not spend itself on a follower that is slow to answer.
func (w *world) noteSent(from *node, e *replica.Envelope) {
	if len(e.Raft.Entries) == 0 {
		return
	}
	if w.repeats == nil {
		w.repeats = map[repeatKey]*repeat{}
	}
	key := repeatKey{from, e.Group, e.Message.To}
	r := w.repeats[key]
	if r == nil || r.term != e.Raft.Term || r.index != e.Raft.Index || w.now-r.since > time.Second {
		r = &repeat{term: e.Raft.Term, index: e.Raft.Index, since: w.now}
		w.repeats[key] = r
	}
	r.count++
	w.must(r.count <= maxRepeats, "%s has sent %s the entries of group %d after %d, %d times in a second", from.address, e.To, e.Group, r.index, r.count)
}

// whole returns nil if every group has all its replicas, as voters that keep up, and the leader that it should.
func (w *world) whole() error {
	m := w.newestMap()
	for group, plan := range m.Groups {
		if plan.Moving() || len(plan.Members) != m.Replicas {
			return fmt.Errorf("group %d is still moving: %+v", group, plan)
		}
		for _, member := range plan.Members {
			s, err := w.status(member, uint64(group))
			if err != nil {
				return err
			} else if !s.Current || s.Changing || len(s.Voters) != m.Replicas || s.Leader != plan.Leader {
				return fmt.Errorf("group %d should be led by %s, and at %s it is %+v", group, plan.Leader, member.Address, s)
			}
		}
	}
	return nil
}

func (w *world) status(member placement.Member, group uint64) (replica.Status, error) {
	if p := w.byAddress[member.Address].process; p != nil {
		if r := p.core.Replica(group); r != nil && r.ID == member.ID {
			return r.Status(), nil
		}
	}
	return replica.Status{}, fmt.Errorf("%s does not have its replica of group %d", member.Address, group)
}

// describe says what each replica of a group is doing.
func (w *world) describe(group uint64) (text string) {
	for _, member := range w.newestMap().Groups[group].Members {
		s, err := w.status(member, group)
		text += fmt.Sprintf("\n%s: %+v %v", member.Address, s, err)
	}
	return text
}

// ackedSince returns nil if every group has acknowledged a write since a moment.
func (w *world) ackedSince(moment time.Duration) error {
	for group := range w.histories {
		if w.histories[group].ackedAt <= moment {
			return fmt.Errorf("group %d has taken no write since %v:%s", group, moment, w.describe(uint64(group)))
		}
	}
	return nil
}

// complete returns nil if every replica's own state has every command that was acknowledged so far.
func (w *world) complete() func() error {
	var want []uint64
	for _, h := range w.histories {
		want = append(want, h.visible)
	}
	return func() error {
		for group, plan := range w.newestMap().Groups {
			for _, member := range plan.Members {
				p := w.byAddress[member.Address].process
				if p == nil {
					return fmt.Errorf("%s is down", member.Address)
				}
				if count, err := p.machines.count(p.worker(uint64(group)).Applier, 0, uint64(group)); err != nil || count < want[group] {
					return fmt.Errorf("%s has %d of the %d commands of group %d, and the error is %v", member.Address, count, want[group], group, err)
				}
			}
		}
		return nil
	}
}
