package lead_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

const crew = "north:crew-12"

var counterRows = space.NewKind('Z', "counters")

// A counter is a memo of a row.
type counter struct{ count, uses int }

func (*counter) Bytes() int { return 1000 }

func stored(v *space.View) int {
	value, _ := v.Get(counterRows, "")
	count, _ := strconv.Atoi(value)
	return count
}

// increment trusts its memo, so the count goes wrong if a memo outlives its truth.
func increment(tx *lead.Tx) *counter {
	c := lead.Memo(tx, func() *counter { return &counter{count: stored(tx.View)} })
	c.count, c.uses = c.count+1, c.uses+1
	tx.Put(counterRows, "", strconv.Itoa(c.count))
	return c
}

func expectCount(t *testing.T, s *shardtest.Shard, want int) {
	t.Helper()
	s.View(crew, func(v *space.View) {
		if got := stored(v); got != want {
			t.Errorf("the count is %d, want %d", got, want)
		}
	})
}

// together queues work in order behind a proposal that is in flight, and returns the errors and how many proposals followed.
func together(t *testing.T, s *shardtest.Shard, works ...func(*lead.Tx) error) (errs []error, proposals int) {
	var all sync.WaitGroup
	errs = make([]error, len(works))
	s.Do(crew, func(*lead.Tx) {}) // which gives the shard its epoch
	s.Intercept = func(proposal []byte) ([]byte, error) {
		if proposals++; proposals == 1 {
			for i, work := range works {
				queued := make(chan struct{})
				all.Go(func() { errs[i] = s.Leader.Do(waiting{t.Context(), queued}, shardtest.ID, crew, work) })
				<-queued
			}
		}
		return s.Propose(proposal)
	}
	s.Do(crew, func(*lead.Tx) {})
	all.Wait()
	s.Intercept = nil
	return errs, proposals - 1
}

// A waiting context says when somebody begins to wait for it.
type waiting struct {
	context.Context
	began chan struct{}
}

func (w waiting) Done() <-chan struct{} {
	close(w.began)
	return w.Context.Done()
}

func add(tx *lead.Tx) error { increment(tx); return nil }

func TestOneProposalTakesTheWorkThatHasWaited(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	errs, proposals := together(t, s, slices.Repeat([]func(*lead.Tx) error{add}, 100)...)
	if expectCount(t, s, 100); errors.Join(errs...) != nil || proposals > 10 { // a busy machine may run out of time for a few
		t.Errorf("it took %d proposals: %v", proposals, errors.Join(errs...))
	}
}

func TestWorkThatFailsOrPanicsLeavesNothingAndHarmsNoOther(t *testing.T) {
	s, refused, runs := shardtest.New(t, nil, shardtest.Config{Contained: true}), errors.New("refused"), 0
	counted := func(tx *lead.Tx) error { runs++; return add(tx) }
	fails := func(tx *lead.Tx) error { increment(tx); return refused }
	panics := func(tx *lead.Tx) error { increment(tx); panic("a bug") }
	errs, _ := together(t, s, slices.Repeat([]func(*lead.Tx) error{counted, fails, counted, panics}, 10)...)
	for i, err := range errs {
		if want := []error{nil, refused, nil, space.ErrFault}[i%4]; !errors.Is(err, want) {
			t.Errorf("work %d ends with %v, want %v", i, err, want)
		}
	}
	if expectCount(t, s, 20); runs > 2*20 {
		t.Errorf("20 pieces of work ran %d times", runs)
	}
}

func TestAMemoLastsExactlyAsLongAsItIsTrue(t *testing.T) {
	failing := func(applied bool) func(*shardtest.Shard) {
		return func(s *shardtest.Shard) {
			s.Intercept = func(proposal []byte) ([]byte, error) {
				if s.Intercept = nil; applied {
					must.Get(s.Propose(proposal))
				}
				return nil, cluster.ErrNotLeader
			}
			if err := s.Leader.Do(t.Context(), shardtest.ID, crew, add); err != cluster.ErrNotLeader {
				t.Errorf("the error is %v", err)
			}
		}
	}
	for name, c := range map[string]struct {
		meanwhile   func(*shardtest.Shard)
		count, uses int
	}{
		"other work":                        {func(s *shardtest.Shard) { s.Do(crew, func(tx *lead.Tx) { tx.Put(counterRows, "other", "") }) }, 2, 2},
		"work that writes nothing":          {func(s *shardtest.Shard) { s.Do(crew, func(*lead.Tx) {}) }, 2, 2},
		"a proposal that is lost":           {failing(false), 2, 1},
		"a proposal whose answer is lost":   {failing(true), 3, 1},
		"somebody else's transaction":       {func(s *shardtest.Shard) { s.Execute(foreign(s, "10")...) }, 11, 1},
		"a new epoch":                       {func(s *shardtest.Shard) { s.NewEpoch() }, 2, 1},
		"a replica that has been refilled":  {func(s *shardtest.Shard) { s.Refill(0, 0) }, 2, 1},
		"the memos of more than can be had": {func(s *shardtest.Shard) { fillMemory(s, 10) }, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := shardtest.New(t, nil, shardtest.Config{MemoBytes: 4000})
			s.Do(crew, func(tx *lead.Tx) { increment(tx) })
			c.meanwhile(s)
			var got counter
			if s.Do(crew, func(tx *lead.Tx) { got = *increment(tx) }); got != (counter{c.count, c.uses}) || s.Leader.MemoBytes() > 4000 {
				t.Errorf("the memo is %+v, and all take %d bytes", got, s.Leader.MemoBytes())
			}
		})
	}
}

func fillMemory(s *shardtest.Shard, spaces int) {
	for i := range spaces {
		s.Do(fmt.Sprint("other:", i), func(tx *lead.Tx) { increment(tx) })
	}
}

// foreign returns a transaction that another leader has computed.
func foreign(s *shardtest.Shard, count string) [][]byte {
	tx := must.Get(s.Leading().Store.Replica(shardtest.ID).Begin(crew))
	tx.Put(counterRows, "", count)
	return [][]byte{must.Get(tx.Finish()).Encode()}
}

func TestWorkRunsAgainIfAFormerLeadersProposalGetsInFirst(t *testing.T) {
	for name, writes := range map[string]bool{"writing": true, "only reading": false} {
		t.Run(name, func(t *testing.T) {
			s := shardtest.New(t, nil, shardtest.Config{})
			s.Do(crew, func(tx *lead.Tx) { increment(tx) })
			s.Intercept = func(proposal []byte) ([]byte, error) {
				s.Intercept = nil
				s.Execute(foreign(s, "10")...)
				return s.Propose(proposal)
			}
			read := 0
			s.Do(crew, func(tx *lead.Tx) {
				if read = stored(tx.View); writes {
					increment(tx)
				}
			})
			if expectCount(t, s, map[bool]int{true: 11, false: 10}[writes]); read != 10 {
				t.Errorf("it read %d", read)
			}
		})
	}
}

func TestWorkNeverRunsOnceItsCallerHasGone(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	s.Do(crew, func(*lead.Tx) {})
	s.Intercept = func(proposal []byte) ([]byte, error) {
		s.Intercept = nil
		ctx, cancel := context.WithCancel(t.Context())
		queued := make(chan struct{})
		go func() { <-queued; cancel() }()
		if err := s.Leader.Do(waiting{ctx, queued}, shardtest.ID, crew, add); err != context.Canceled {
			t.Errorf("the error is %v", err)
		}
		return s.Propose(proposal)
	}
	s.Do(crew, func(tx *lead.Tx) { increment(tx) })
	s.Do(crew, func(tx *lead.Tx) { increment(tx) })
	expectCount(t, s, 2)
}

func TestATransactionHasTheClustersWholeLineage(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	s.Do(crew, func(*lead.Tx) {})
	want := []uint64{shardtest.FirstEpoch, s.NewEpoch(), s.NewEpoch()}
	s.Do(crew, func(*lead.Tx) {})
	s.Execute(command.Recovered(want[1])) // from a node that is behind
	s.Crash(0)
	s.Do(crew, func(tx *lead.Tx) {
		if !slices.Equal(tx.Epochs(), want) || tx.Epoch() != want[2] {
			t.Errorf("the lineage is %v, want %v", tx.Epochs(), want)
		}
	})
	s.Execute(command.Recovered(want[2] + 1))
	if err := s.Leader.Do(t.Context(), shardtest.ID, crew, add); err != cluster.ErrBusy {
		t.Errorf("a leader that has missed a recovery gets %v", err)
	}
}

func TestAPanicInAHandlerFailsOneCall(t *testing.T) {
	s, half := shardtest.New(t, nil, shardtest.Config{Contained: true}), lead.Method[int, int]{Name: "half"}
	half.Handle(s.Leader, func(_ context.Context, _ uint32, n int) (int, error) { return 100 / n, nil })
	if _, err := half.Call(t.Context(), s.Leader, shardtest.ID, 0); !errors.Is(err, space.ErrFault) {
		t.Errorf("the error is %v", err)
	}
	if got := must.Get(half.Call(t.Context(), s.Leader, shardtest.ID, 4)); got != 25 {
		t.Errorf("the answer is %d", got)
	}
}
