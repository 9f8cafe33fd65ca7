package lead_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// addMuch is addToAll, in a round that is large enough to fly.
func addMuch(txs []*lead.Tx) error {
	txs[0].Put(counterRows, "large", strings.Repeat(fmt.Sprint(rand.Uint64()), 500))
	return addToAll(txs)
}

// ahead has a large round add to the crew's count, and some work run while that is proposed. propose then deals with the proposal.
// It returns the errors of both, and the counts that the work has found.
func ahead(t *testing.T, s *shardtest.Shard, work func([]*lead.Tx) error, propose func([]byte) ([]byte, error)) (errs [2]error, found []int) {
	s.Do(crew, func(*lead.Tx) {})
	var second sync.WaitGroup
	var isFirst atomic.Bool
	hasRun := make(chan struct{})
	noteRun := sync.OnceFunc(func() { close(hasRun) })
	s.Intercept = func(proposal []byte) ([]byte, error) {
		if !isFirst.CompareAndSwap(false, true) {
			return s.Propose(proposal)
		}
		second.Go(func() {
			errs[1] = s.Leader.DoAcross(t.Context(), shardtest.ID, []string{depot, crew}, func(txs []*lead.Tx) error {
				defer noteRun()
				found = append(found, stored(txs[1].View))
				return work(txs)
			})
		})
		select {
		case <-hasRun:
		case <-time.After(time.Minute):
			t.Error("no work has run during the commit")
		}
		if got := counts(s, depot, crew); !slices.Equal(got, []int{0, 0}) {
			t.Errorf("a read has found the counts %v before any commit", got)
		}
		return propose(proposal)
	}
	errs[0] = s.Leader.DoAcross(t.Context(), shardtest.ID, []string{crew}, addMuch)
	second.Wait()
	return errs, found
}

func TestWorkRunsAheadOfALargeCommit(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{Replicas: 2})
	errs, found := ahead(t, s, addToAll, s.Propose)
	if got := counts(s, depot, crew); errs != [2]error{} || !slices.Equal(found, []int{1}) || !slices.Equal(got, []int{1, 2}) {
		t.Errorf("the errors are %v, the work found %v, and the counts are %v", errs, found, got)
	}
}

// The rival leaves the very revision that the work ahead has counted on.
func TestWorkAheadRunsAgainIfARivalGetsInFirst(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{Replicas: 2})
	errs, found := ahead(t, s, addToAll, func([]byte) ([]byte, error) {
		s.Execute(foreign(s, "10")...)
		return nil, cluster.ErrNotLeader
	})
	if got := counts(s, depot, crew); errs != [2]error{cluster.ErrNotLeader} || !slices.Equal(found, []int{1, 10}) || !slices.Equal(got, []int{1, 11}) {
		t.Errorf("the errors are %v, the work found %v, and the counts are %v", errs, found, got)
	}
}

func TestNoErrorComesFromAStateThatWasNeverTrue(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	errs, found := ahead(t, s, func(txs []*lead.Tx) error {
		if stored(txs[1].View) > 0 {
			return errors.New("the count has risen")
		}
		return nil
	}, func([]byte) ([]byte, error) { return nil, cluster.ErrBusy })
	if errs != [2]error{cluster.ErrBusy} || !slices.Equal(found, []int{1, 0}) {
		t.Errorf("the errors are %v, and the work found %v", errs, found)
	}
}

// link appends an entry that names the one before it, and keeps its own name in a row. It returns that name.
func link(tx *space.Tx, size int) string {
	before, _ := tx.Get(counterRows, "last")
	name := strconv.FormatUint(rand.Uint64(), 36)
	var filler []byte
	for len(filler) < size {
		filler = strconv.AppendUint(filler, rand.Uint64(), 36)
	}
	tx.Append(&wire.Change{Subject: name, Author: before, Version: 1, Edits: wire.MakeEdits(string(filler))})
	tx.Put(counterRows, "last", name)
	tx.Put(counterRows, "of "+name, "")
	tx.Delete(counterRows, "of "+before)
	return name
}

// chainOf returns the names in a space's log, unless an entry or a row does not follow from the entries before it.
func chainOf(v *space.View) (names []string, _ error) {
	last := ""
	for change := range v.Log(0) {
		if change.Author != last {
			return nil, fmt.Errorf("entry %d of %s follows %q, but names %q", change.Position, v.Name(), last, change.Author)
		}
		names, last = append(names, change.Subject), change.Subject
	}
	for key := range v.Rows(counterRows, "of ", "") {
		if key != "of "+last {
			return nil, fmt.Errorf("%s has the row %q, and its last entry is %q", v.Name(), key, last)
		}
	}
	return names, nil
}

// unreliably proposes as a leader does that now and then loses its place, and gets it back after a rival has written.
func unreliably(s *shardtest.Shard, names []string) func([]byte) ([]byte, error) {
	return func(proposal []byte) ([]byte, error) {
		time.Sleep(rand.N(time.Millisecond))
		switch rand.N(24) {
		case 0:
			_, _ = s.Propose(proposal)
			return nil, cluster.ErrNotLeader
		case 1:
			return nil, cluster.ErrNotLeader
		case 2, 3:
			rival := must.Get(s.Leading().Store.Replica(shardtest.ID).Begin(names[rand.N(len(names))]))
			link(rival, 1)
			if t, err := rival.Finish(); err == nil {
				s.Execute(t.Encode())
			}
		}
		return s.Propose(proposal)
	}
}

// Large and small jobs race on three spaces, whose logs are sealed often.
func TestEveryLogIsOneChainWhateverBecomesOfTheFlights(t *testing.T) {
	const writers, jobs = 6, 60
	s := shardtest.New(t, nil, shardtest.Config{Replicas: 2, Store: machine.Config{SegmentBytes: 8 << 10}})
	names := []string{crew, depot, "north:a"}
	s.Do(crew, func(*lead.Tx) {})
	s.Intercept = unreliably(s, names)
	var acknowledged sync.Map // an entry's name -> its space
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			for range jobs {
				some, size := names[rand.N(2):][:1+rand.N(2)], []int{100, 1000, 6000}[rand.N(3)]
				linked := make([]string, len(some))
				work := func(txs []*lead.Tx) error {
					for i, tx := range txs {
						if _, err := chainOf(tx.View); err != nil && tx.Err() == nil {
							t.Error("in a transaction,", err)
						}
						linked[i] = link(tx.Tx, size)
					}
					return nil
				}
				if err := doEitherWay(t.Context(), s, some, work); err == nil {
					for i, name := range linked {
						acknowledged.Store(name, some[i])
					}
				} else if !errors.Is(err, cluster.ErrNotLeader) && !errors.Is(err, cluster.ErrBusy) {
					t.Error(err)
				}
			}
		})
	}
	all.Wait()
	for _, name := range names {
		s.Digest(name)
		s.View(name, func(v *space.View) {
			for _, entry := range must.Get(chainOf(v)) {
				acknowledged.CompareAndDelete(entry, name)
			}
		})
	}
	for entry, name := range acknowledged.Range {
		t.Errorf("%s lacks %s, which was acknowledged", name, entry)
	}
}

// doEitherWay sometimes has work done as one that may not run ahead, and that seals the log.
func doEitherWay(ctx context.Context, s *shardtest.Shard, names []string, work func([]*lead.Tx) error) error {
	if len(names) > 1 || rand.N(4) > 0 {
		return s.Leader.DoAcross(ctx, shardtest.ID, names, work)
	}
	return s.Leader.Do(ctx, shardtest.ID, names[0], func(tx *lead.Tx) error {
		tx.Seal()
		return work([]*lead.Tx{tx})
	})
}

func TestASpaceIsAwaitedAfterLongWorkUntilItRests(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	s.Do(crew, func(*lead.Tx) {})
	isAwaited := func() bool { return s.Leader.IsAwaited(shardtest.ID, crew) }
	var atFirst, inFlight bool
	s.Intercept = func(proposal []byte) ([]byte, error) {
		inFlight = isAwaited()
		return s.Propose(proposal)
	}
	must.Do(t, s.Leader.DoAcross(t.Context(), shardtest.ID, []string{crew}, func(txs []*lead.Tx) error {
		for began := time.Now(); time.Since(began) < 30*time.Millisecond; {
			atFirst = atFirst || isAwaited()
		}
		return addMuch(txs)
	}))
	if atFirst || !inFlight || isAwaited() {
		t.Errorf("it is %v during the work, %v during its commit, and %v at rest", atFirst, inFlight, isAwaited())
	}
}
