package decide_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const billing = "north:billing"

// stopClock gives a rig a decider whose time stands still, so that it never ends a call early.
func (r *rig) stopClock() *rig {
	r.decider = decide.New(decide.Config{Leader: r.Leader, Now: func() time.Time { return time.Unix(1_800_000_000, 0) }})
	r.Do(crew, func(*lead.Tx) {}) // which gives the shard its epoch
	return r
}

func (r *rig) countProposals() (count *int) {
	count = new(int)
	r.Intercept = func(proposal []byte) ([]byte, error) {
		*count++
		return r.Propose(proposal)
	}
	return count
}

// changeSizes returns how many edits each change in a space's log has.
func (r *rig) changeSizes(name string) (counts []int) {
	r.View(name, func(v *space.View) {
		for change := range v.Log(0) {
			counts = append(counts, change.Edits.Count)
		}
	})
	return counts
}

func TestRunsThatGoToAndFroTakeOneCommitAndMakeOneChangeInEachSpace(t *testing.T) {
	r := newRig(t, quota.Default).stopClock()
	runs, proposals := r.toAndFro(7), r.countProposals()
	r.expect(verdicts(r.tablet("ana").sendRuns(runs...)), "1 1 2 2 3 3 4")
	r.expect([]any{*proposals, r.changeSizes(crew), r.changeSizes(billing)}, []any{1, []int{4}, []int{3}})
}

func TestLongJoinedRunsAreLoggedPacked(t *testing.T) {
	r := newRig(t, quota.Default).stopClock()
	r.tablet("ana").sendRuns(r.toAndFro(1000)...)
	r.expect([]any{r.changeSizes(crew), r.changeSizes(billing)}, []any{[]int{500}, []int{500}})
	edits := r.changes()[len(r.changes())-1].Edits
	if edits.Size() <= 8<<10 || edits.PackedSize() > edits.Size()/2 {
		t.Errorf("%d bytes of edits were logged in %d", edits.Size(), edits.PackedSize())
	}
}

func TestNothingAfterAStopIsDecidedInAnySpace(t *testing.T) {
	r := newRig(t, quota.Default).stopClock()
	ana, runs := r.tablet("ana"), r.toAndFro(8)
	unpublished := slices.Clone(runs)
	unpublished[3].Version = 9
	r.expect(verdicts(ana.sendRuns(unpublished...)), "1 1 2 "+stopped(decide.Behind))
	r.expect([]any{r.changeSizes(crew), r.changeSizes(billing)}, []any{[]int{2}, []int{1}})

	runs[6].Space, runs[6].Seq = "north:closed", 1
	r.Do("north:closed", func(tx *lead.Tx) { tx.SetQuarantined(true) })
	r.expect(verdicts(ana.sendRuns(runs...)), "1 1 2 2 3 3 "+stopped(decide.Quarantined))
	r.expect([]any{r.changeSizes(crew), r.changeSizes(billing)}, []any{[]int{2, 1}, []int{1, 2}})
}

func TestAForbiddenRunSharesNoPassWithAnotherGroup(t *testing.T) {
	for name, want := range map[string]int{billing: 1, "south:crew": 4} {
		r := newRig(t, quota.Default).stopClock()
		runs, proposals := r.toAndFro(4), r.countProposals()
		for i := 1; i < len(runs); i += 2 {
			runs[i].Space, runs[i].Forbidden = name, true
		}
		r.expect([]any{verdicts(r.tablet("ana").sendRuns(runs...)), *proposals}, []any{"1 0:forbidden 2 0:forbidden", want})
	}
}

// The log of a random history is played into three spaces at once, in runs that are cut and shuffled at random. One shard has a
// transaction for each change of space, and the other has passes.
func TestAPassGivesTheResultsOfOneTransactionForEachRun(t *testing.T) {
	t.Parallel()
	names, joined := []string{crew, billing, "south:crew"}, 0
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
		h := newHistory(t, seed)
		h.play()
		serial, together := emptyRig(t, quota.Quotas{}).stopClock(), emptyRig(t, quota.Quotas{}).stopClock()
		serial.IsGateShut = true
		if seed%2 == 1 {
			together.decider.AlwaysForecast()
		}
		both := func(f func(*rig)) { f(serial); f(together) }
		h.View(crew, func(v *space.View) {
			for change := range v.Log(0) {
				for _, entry := range h.t.Catalog().Entries()[serial.t.Catalog().Revision():change.Revision] {
					both(func(r *rig) { r.evolve(entry, true, nil) })
				}
				if change.IsOwn() {
					for _, name := range names {
						both(func(r *rig) { r.Do(name, func(tx *lead.Tx) { tx.Append(new(wire.OwnChange())) }) })
					}
					continue
				}
				q := decide.Request{Caller: decide.Caller{Subject: change.Subject, Author: change.Author}, Runs: h.shuffled(change, names)}
				if front := q; h.oneIn(4) { // so some of the runs are repeats
					front.Runs = slices.Clone(q.Runs[:1+h.dice(len(q.Runs))])
					front.Runs[h.dice(len(front.Runs))].Version += uint32(100 * h.dice(2))
					h.expect(everyVerdict(together.send(front)), everyVerdict(serial.send(front)))
				}
				h.expect(everyVerdict(together.send(q)), everyVerdict(serial.send(q)))
				if name := names[h.dice(len(names))]; h.oneIn(15) {
					both(func(r *rig) { r.Fold(name) })
				}
			}
		})
		for _, name := range names {
			got, want := together.contents(name), serial.contents(name)
			for i := range max(len(got), len(want)) {
				if i == min(len(got), len(want)) || got[i] != want[i] {
					t.Fatalf("seed %d: from item %d, %s has\n%.300q, want\n%.300q", seed, i, name, got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
				}
			}
			joined += len(serial.changeSizes(name)) - len(together.changeSizes(name))
			together.Digest(name)
		}
	}
	if joined < 10 {
		t.Errorf("only %d runs were joined", joined)
	}
}

// shuffled returns runs that send the edits of a change to each of some spaces.
func (h *history) shuffled(change *wire.Change, names []string) (runs []decide.Run) {
	whole := decide.Run{Run: wire.Run{
		Writer: change.Writer, Seq: change.Seq, Version: change.Version, Edits: must.Get(change.Edits.Unpack()),
		Fingerprint: h.t.Catalog().Version(change.Version).Fingerprint,
	}}
	for sent := make([]int, len(names)); slices.Min(sent) < whole.Count(); {
		if i := h.dice(len(names)); sent[i] < whole.Count() {
			run := must.Get(whole.Slice(sent[i], min(sent[i]+1+h.dice(2), whole.Count())))
			run.Space, sent[i] = names[i], sent[i]+run.Count()
			runs = append(runs, run)
		}
	}
	return runs
}

func everyVerdict(reply decide.Reply) (all []any) {
	for _, outcome := range reply.Outcomes {
		all = append(all, slices.Collect(outcome.Each))
	}
	return append(all, reply.Stop)
}

// contents describes each edit in a space's log with its result and its notes, and each record with its conflicts.
func (r *rig) contents(name string) (all []string) {
	r.View(name, func(v *space.View) {
		for change, notes := range v.Log(0) {
			must.Get(0, change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
				if change.IsOwn() { // which has the time of the machine's own clock
					e.Stamp.Time = 0
				}
				all = append(all, fmt.Sprint(e.Stamp, []byte(e.Body), canonical(wire.Result{Code: e.Code, Effects: e.Effects})))
				for step := range e.Steps() {
					all = append(all, notes.Of(e.Index, step))
				}
				return nil
			}))
		}
		for key := range v.Keys(lens.Key{}) {
			all = append(all, string(must.Get(json.Marshal(v.WithConflicts(key).Clone()))))
		}
	})
	return all
}
