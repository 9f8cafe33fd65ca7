package decide_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Backlogs and live edits arrive at once, so rounds are decided ahead of commits, of which some fail. A second shard then takes the
// same edits one change at a time, in the order of the first one's log, by the full steps.
func TestRoundsThatAreDecidedAheadGiveTheResultsOfTheFullSteps(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/8, 1); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			hot, full := newRace(t, seed), newRace(t, seed)
			hot.decider.AlwaysForecast()
			full.decider.TakeFullSteps()
			told := hot.sendAtOnce()

			logged := map[editID]string{}
			for _, change := range hot.changes()[1:] {
				b := full.backlogs[change.Subject]
				b.push(b.edits[change.Seq-1:][:change.Edits.Count]...)
				must.Do(t, change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
					logged[editID{change.Subject, e.Stamp.Op.Seq}] += fmt.Sprint(e.Stamp.Position, e.Code)
					return nil
				}))
			}
			hot.expect(told, logged)
			got, want := hot.results(), full.results()
			for i := range want {
				hot.expect(got[i], want[i])
			}
			hot.Digest(crew)
		})
	}
}

// A race is some tablets with edits to three jobs, which have long notes.
type race struct {
	*rig
	backlogs map[string]*backlog
}

type backlog struct {
	*tablet
	edits []*pending.Edit
	// perRun and perPush are how it cuts them up.
	perRun, perPush int
}

type editID struct {
	subject string
	seq     uint64
}

func newRace(t *testing.T, seed uint64) race {
	r, dice := race{newRig(t, quota.Quotas{}), map[string]*backlog{}}, rand.New(rand.NewPCG(seed, 4)).IntN
	r.evolve(migration.Rules(r.t.Catalog(), "rules.yaml", []byte(`{version: 1, rules: [{name: luck, collection: jobs, valid: "count % 11 != 0"}]}`)))
	words := make([]string, 400)
	for i := range words {
		words[i] = fmt.Sprintf("w%x", dice(1<<30))
	}
	office, creates := r.tablet("office"), []string{}
	for id := range 3 {
		creates = append(creates, create(fmt.Sprint(id), fmt.Sprintf(`"notes": %q, "count": 1`, strings.Join(words, " "))))
	}
	first := office.edit(creates...)
	first.Time = 1
	office.push(first)
	for i, name := range []string{"ana", "bo", "cleo", "dev", "eli"} {
		b, own := &backlog{tablet: r.tablet(name), perRun: []int{1, 10, 40}[i%3], perPush: 1 + dice(3)}, [3][]string{}
		for n := range 120 {
			id := dice(3)
			set := []string{fmt.Sprintf(`"count": %d`, n+2), fmt.Sprintf(`"title": "%s%d"`, name, n), "", ""}[dice(4)]
			if set == "" {
				own[id] = append(own[id], fmt.Sprint(name, n))
				set = fmt.Sprintf(`"notes": %q`, strings.Join(slices.Insert(slices.Clone(words), 50*i, own[id]...), " "))
			}
			e := b.edit(update(fmt.Sprint(id), set))
			e.Time, b.edits = e.Seq, append(b.edits, e)
		}
		r.backlogs[name] = b
	}
	return r
}

// sendAtOnce returns the verdict that each edit's tablet was given.
func (r race) sendAtOnce() map[editID]string {
	r.Intercept = r.proposeUnreliably
	defer func() { r.Intercept = nil }()
	told := map[editID]string{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, b := range r.backlogs {
		all.Go(func() {
			for rest := b.edits; len(rest) > 0 && !r.Failed(); {
				for _, outcome := range b.tryFront(rest).Outcomes {
					mu.Lock()
					for v := range outcome.Each {
						told[editID{b.Subject, v.Seq}], rest = fmt.Sprint(v.At.Position, v.Code), rest[1:]
					}
					mu.Unlock()
				}
			}
		})
	}
	all.Wait()
	return told
}

// proposeUnreliably now and then loses a proposal or its answer, and may have the other replica lead by then.
func (r race) proposeUnreliably(proposal []byte) ([]byte, error) {
	time.Sleep(rand.N(4 * time.Millisecond))
	if rand.N(8) > 0 {
		return r.Propose(proposal)
	} else if rand.N(2) == 0 {
		_, _ = r.Propose(proposal)
	}
	r.Lead(rand.N(2))
	return nil, cluster.ErrNotLeader
}

// tryFront sends the first few of some edits. The reply is empty if they must be sent again.
func (b *backlog) tryFront(edits []*pending.Edit) decide.Reply {
	q := decide.Request{Caller: b.Caller, AppVersion: 1}
	for some := range slices.Chunk(edits[:min(len(edits), b.perRun*b.perPush)], b.perRun) {
		q.Runs = append(q.Runs, b.run(some...))
	}
	encoded, err := b.Leader.Call(b.Context(), shardtest.ID, decide.Method, q.Encode())
	if err == nil {
		return must.Get(decide.DecodeReply(encoded))
	} else if !errors.Is(err, cluster.ErrNotLeader) && !errors.Is(err, cluster.ErrBusy) {
		b.Error(err)
	}
	return decide.Reply{}
}
