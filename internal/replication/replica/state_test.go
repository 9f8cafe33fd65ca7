package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// emptyCommands is a log in which every entry is an empty command of term 2.
type emptyCommands struct{}

func (emptyCommands) Entries(_, low, high uint64, maxBytes int) (entries []Entry) {
	for index := low; index < high && len(entries)*entryOverhead < maxBytes; index++ {
		entries = append(entries, Entry{Term: 2, Index: index, Type: EntryCommand})
	}
	return entries
}

// stored returns one replica of three, yet to be opened, whose log is committed up to its end.
func stored(last uint64) *Replica {
	plan := placement.Group{NextID: 4, Members: []placement.Member{
		{ID: 1, Address: "a", Voter: true}, {ID: 2, Address: "b", Voter: true}, {ID: 3, Address: "c", Voter: true},
	}}
	members := founders(&plan, genesis)
	config := Config{
		Address: "a", Process: 1, Log: emptyCommands{}, Barred: func(uint64) uint64 { return 0 },
		Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	}
	return New(config, &placement.Map{Replicas: 3, Groups: []placement.Group{plan}}, map[uint64]Stored{0: {
		Head: Head{ID: 1, Term: 2, Commit: last}, Base: Base{Position: genesis, Members: members}, Last: last, Terms: []Position{{2, 2}},
	}}).Replica(0)
}

func TestAReplicaThatStaysFarBehindItsOwnLogAsksForACopy(t *testing.T) {
	const last = 1_000_000
	r := stored(last)
	r.Opened(genesis.Index, nil)
	r.admit()
	r.Trim(last)
	for range maxSpareTicks + 2*refillTicks {
		r.core.Receive("b", &Message{Kind: kindBeat, Beat: &Beat{Process: 2}})
		r.core.Tick()
		for _, task := range r.core.Take().Tasks {
			if task.Kind == Refill && (r.core.now < maxSpareTicks || task.Index != last) {
				t.Fatalf("at tick %d it asks for a copy that has reached %d", r.core.now, task.Index)
			}
		}
	}
	if !r.refilling {
		t.Fatal("it has asked for no copy")
	}
	if r.Refilled(Base{Position: Position{2, last}, Members: *r.latest()}); r.Status().Trimmed != last {
		t.Errorf("the replica is %+v", r.Status())
	}
}

// After an unsafe recovery, a replica may copy the state of one that has another history.
func TestACopyThatContradictsACommittedEntryIsDistrusted(t *testing.T) {
	r := stored(5)
	r.Opened(0, errForked)
	r.admit()
	r.refilling = true
	r.Refilled(Base{Position: Position{Term: 3, Index: 4}, Members: *r.latest()})
	if s := r.Status(); s.Sound || s.Last != 5 || !r.head.Overruled || r.refilling {
		t.Errorf("the replica is %+v, with the head %+v", s, r.head)
	}
}

func TestMembersAreChangingWhileOneIsHalfwayToItsVote(t *testing.T) {
	r := stored(5)
	if r.Status().Changing {
		t.Error("three voters are changing")
	}
	r.log.base.Members = r.latest().with(Member{3, "c", Interim})
	if s := r.Status(); !s.Changing {
		t.Errorf("the replica is %+v", s)
	}
}
