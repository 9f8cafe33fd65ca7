package lead_test

import (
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
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const depot = "north:depot"

func addToAll(txs []*lead.Tx) error {
	for _, tx := range txs {
		increment(tx)
	}
	return nil
}

func counts(s *shardtest.Shard, names ...string) (all []int) {
	for _, name := range names {
		s.Digest(name)
		s.View(name, func(v *space.View) { all = append(all, stored(v)) })
	}
	return all
}

// queue starts some work, and returns once it waits.
func queue(t *testing.T, all *sync.WaitGroup, s *shardtest.Shard, work func([]*lead.Tx) error, names ...string) {
	queued := make(chan struct{})
	all.Go(func() {
		if err := s.Leader.DoAcross(waiting{t.Context(), queued}, shardtest.ID, names, work); err != nil {
			t.Error(err)
		}
	})
	<-queued
}

func TestWorkAcrossSpacesIsInstalledWholeOrNotAtAll(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{Replicas: 2})
	s.Do(crew, func(*lead.Tx) {})
	var between []int
	s.Intercept = func(proposal []byte) ([]byte, error) {
		s.Intercept = nil
		s.Execute(foreign(s, "10")...)
		defer func() { between = counts(s, depot, crew) }()
		return s.Propose(proposal)
	}
	must.Do(t, s.Leader.DoAcross(t.Context(), shardtest.ID, []string{depot, crew}, addToAll))
	if after := counts(s, depot, crew); !slices.Equal(between, []int{0, 10}) || !slices.Equal(after, []int{1, 11}) {
		t.Errorf("the counts were %v when one space had changed, and then %v", between, after)
	}
}

func TestLargeWorkAcrossSpacesGoesInPartsAndSurvivesACrash(t *testing.T) {
	s, names := shardtest.New(t, nil, shardtest.Config{Replicas: 2}), []string{crew, depot, "north:a", "north:b"}
	must.Do(t, s.Leader.DoAcross(t.Context(), shardtest.ID, names, func(txs []*lead.Tx) error {
		for i, tx := range txs {
			tx.Put(counterRows, "large", strings.Repeat("x", i*3<<20))
		}
		return addToAll(txs)
	}))
	must.Do(t, s.Node(1).Machine.Sync())
	s.Crash(1)
	if got := counts(s, names...); !slices.Equal(got, []int{1, 1, 1, 1}) {
		t.Errorf("the counts are %v", got)
	}
}

// The first transaction fills the store's buffer, which must not be written back before the second is in it.
func TestTheDiskNeverHasPartOfAnEntry(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	must.Do(t, s.Leader.DoAcross(t.Context(), shardtest.ID, []string{crew, depot}, func(txs []*lead.Tx) error {
		txs[0].Put(counterRows, "large", strings.Repeat("x", 3<<20))
		return addToAll(txs)
	}))
	must.Do(t, s.Leading().Store.Replica(shardtest.ID).ReadStored(func(r *space.Reader) error {
		if first, second := stored(r.Space(crew)), stored(r.Space(depot)); first != second {
			t.Errorf("the disk has the counts %d and %d", first, second)
		}
		return nil
	}))
}

func TestOneProposalTakesTheWorkOfAllCrewsThatHasWaitedForTheirDepot(t *testing.T) {
	s, proposals := shardtest.New(t, nil, shardtest.Config{}), 0
	var all sync.WaitGroup
	s.Do(depot, func(*lead.Tx) {})
	s.Intercept = func(proposal []byte) ([]byte, error) {
		if proposals++; proposals == 1 {
			for i := range 100 {
				queue(t, &all, s, addToAll, fmt.Sprint(crew, i%50), depot)
			}
		}
		return s.Propose(proposal)
	}
	s.Do(depot, func(*lead.Tx) {})
	all.Wait()
	if got := counts(s, crew+"7", depot); !slices.Equal(got, []int{2, 100}) || proposals > 20 { // a busy machine may run out of time for a few
		t.Errorf("the counts are %v, after %d proposals", got, proposals)
	}
}

func TestWorkThatWaitsForABusySpaceLeavesItsOthersFreeUntilItIsDue(t *testing.T) {
	s, release := shardtest.New(t, nil, shardtest.Config{}), make(chan struct{})
	var all sync.WaitGroup
	var order []string
	noting := func(name string) func([]*lead.Tx) error {
		return func([]*lead.Tx) error { order = append(order, name); return nil }
	}
	s.Do(crew, func(*lead.Tx) {})
	queue(t, &all, s, func([]*lead.Tx) error { <-release; return nil }, depot)
	queue(t, &all, s, func([]*lead.Tx) error { return nil }, depot)
	queue(t, &all, s, noting("behind another"), crew, depot)
	must.Do(t, s.Leader.DoAcross(t.Context(), shardtest.ID, []string{crew}, noting("passes")))
	close(release)
	all.Wait()

	release = make(chan struct{})
	queue(t, &all, s, func([]*lead.Tx) error { <-release; return nil }, depot)
	queue(t, &all, s, noting("due"), crew, depot)
	queue(t, &all, s, noting("waits"), crew)
	close(release)
	all.Wait()
	if want := []string{"passes", "behind another", "due", "waits"}; !slices.Equal(order, want) {
		t.Errorf("the order is %q, want %q", order, want)
	}
}

func TestWorkOnRandomSpacesAllEndsAndCountsOnce(t *testing.T) {
	const spaces = 6
	s, refused := shardtest.New(t, nil, shardtest.Config{Replicas: 2}), errors.New("refused")
	var want [spaces]atomic.Int64
	var all sync.WaitGroup
	for seed := range uint64(24) {
		all.Go(func() {
			dice := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				chosen, outcome := dice.Perm(spaces)[:1+dice.IntN(3)], []error{refused, nil}[min(dice.IntN(10), 1)]
				var names []string
				for _, i := range chosen {
					if names = append(names, "north:"+strconv.Itoa(i)); outcome == nil {
						want[i].Add(1)
					}
				}
				work := func(txs []*lead.Tx) error { return errors.Join(addToAll(txs), outcome) }
				if err := s.Leader.DoAcross(t.Context(), shardtest.ID, names, work); !errors.Is(err, outcome) {
					t.Errorf("it ends with %v, want %v", err, outcome)
				}
			}
		})
	}
	all.Wait()
	for i := range want {
		if got := counts(s, "north:"+strconv.Itoa(i))[0]; got != int(want[i].Load()) {
			t.Errorf("space %d counts %d, want %d", i, got, want[i].Load())
		}
	}
}

// Each proposal is held until all the work has been computed, as on a shard whose commits are slow.
func TestSmallTransactionsShareAnEntryOnceEveryNodeCanInstallThat(t *testing.T) {
	const spaces = 200
	for _, isGateShut := range []bool{false, true} {
		s := shardtest.New(t, nil, shardtest.Config{Replicas: 2})
		s.Do(crew, func(*lead.Tx) {})
		var all, computed sync.WaitGroup
		var proposals, batches, runs atomic.Int64
		stale := foreign(s, "10")
		computed.Add(spaces)
		s.IsGateShut, s.Intercept = isGateShut, func(proposal []byte) ([]byte, error) {
			computed.Wait()
			if _, ok := must.Get(command.Decode(proposal)).(*command.Batch); ok {
				batches.Add(1)
			}
			proposals.Add(1)
			return s.Propose(proposal)
		}
		for i := range spaces {
			name, once := fmt.Sprint(crew, i), sync.OnceFunc(computed.Done)
			if i == spaces/2 {
				name = crew
			}
			queue(t, &all, s, func(txs []*lead.Tx) error {
				defer once()
				if runs.Add(1); name == crew && stored(txs[0].View) == 0 { // so that one group of a batch is refused
					s.Execute(stale...)
				}
				return addToAll(txs)
			}, name)
		}
		all.Wait()
		if got := counts(s, crew, crew+"1"); !slices.Equal(got, []int{11, 1}) || runs.Load() != spaces+1 {
			t.Errorf("the counts are %v, after %d runs", got, runs.Load())
		}
		if isGateShut && batches.Load() > 0 || !isGateShut && proposals.Load() > spaces/2 {
			t.Errorf("with the gate shut %t, it took %d proposals, and %d were batches", isGateShut, proposals.Load(), batches.Load())
		}
	}
}

func TestWorkThatIsOutOfOrderWaitsForNoRelease(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{Store: machine.Config{StagePatience: time.Hour}})
	stage := func(isOutOfOrder bool, names ...string) ([]lead.Part, error) {
		return s.Leader.Stage(t.Context(), shardtest.ID, names, lead.Staging{Arbiter: "south:crew", IsOutOfOrder: isOutOfOrder}, addToAll)
	}
	parts := must.Get(stage(true, crew))
	_, onTheSpace := stage(true, crew)
	var all sync.WaitGroup
	queue(t, &all, s, addToAll, depot, crew)
	_, behindAnother := stage(true, depot)
	if onTheSpace != space.ErrStaged || behindAnother != space.ErrStaged {
		t.Errorf("it ends with %v, and with %v behind other work", onTheSpace, behindAnother)
	}
	must.Get(lead.ReleaseMethod.Call(t.Context(), s.Leader, shardtest.ID, lead.Release{Parts: parts, Fate: lead.Affirmed}))
	all.Wait()
	if got := counts(s, crew, depot); !slices.Equal(got, []int{2, 1}) {
		t.Errorf("the counts are %v", got)
	}
}

func TestAMemoOutlastsAStageOnlyIfThatTakesEffect(t *testing.T) {
	for fate, want := range map[lead.Fate]counter{lead.Affirmed: {2, 2}, lead.Withdrawn: {1, 1}} {
		s := shardtest.New(t, nil, shardtest.Config{})
		parts := must.Get(s.Leader.Stage(t.Context(), shardtest.ID, []string{crew}, lead.Staging{Arbiter: "south:crew"}, func(txs []*lead.Tx) error {
			txs[0].Append(new(wire.OwnChange()))
			return addToAll(txs)
		}))
		must.Get(lead.ReleaseMethod.Call(t.Context(), s.Leader, shardtest.ID, lead.Release{Parts: parts, Fate: fate}))
		var got counter
		if s.Do(crew, func(tx *lead.Tx) { got = *increment(tx) }); got != want {
			t.Errorf("once it is %s the memo is %+v, want %+v", fate, got, want)
		}
	}
}

func TestAStageOfAnEarlierEpochIsDroppedAndNotAnswered(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{Store: machine.Config{StagePatience: -1}})
	parts := must.Get(s.Leader.Stage(t.Context(), shardtest.ID, []string{crew}, lead.Staging{Arbiter: "south:crew"}, addToAll))
	s.NewEpoch()
	s.Do(crew, func(*lead.Tx) {})
	_, err := lead.ReleaseMethod.Call(t.Context(), s.Leader, shardtest.ID, lead.Release{Parts: parts, Fate: lead.Affirmed})
	if got := counts(s, crew)[0]; err == nil || got != 0 {
		t.Errorf("the count is %d, and the release ends with %v", got, err)
	}
}

func TestRivalReleasesOfALargeStageSendItOnce(t *testing.T) {
	const size = 6 << 20
	s := shardtest.New(t, nil, shardtest.Config{Store: machine.Config{StagePatience: time.Hour}})
	parts := must.Get(s.Leader.Stage(t.Context(), shardtest.ID, []string{crew}, lead.Staging{Arbiter: "south:crew"}, func(txs []*lead.Tx) error {
		txs[0].Put(counterRows, "large", strings.Repeat("x", size))
		return addToAll(txs)
	}))
	var sent atomic.Int64
	s.Intercept = func(proposal []byte) ([]byte, error) {
		sent.Add(int64(len(proposal)))
		time.Sleep(50 * time.Millisecond) // a slow link
		return s.Propose(proposal)
	}
	var rivals sync.WaitGroup
	for range 3 {
		rivals.Go(func() { // those that lose are told to ask again
			_, _ = lead.ReleaseMethod.Call(t.Context(), s.Leader, shardtest.ID, lead.Release{Parts: parts, Fate: lead.Affirmed})
		})
	}
	rivals.Wait()
	if expectCount(t, s, 1); sent.Load() > size*3/2 {
		t.Errorf("a stage of %d bytes has taken proposals of %d", size, sent.Load())
	}
}
