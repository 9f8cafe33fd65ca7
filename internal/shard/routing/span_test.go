package routing_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// inTurn returns so many runs of each of some tablets in turn, which each create a job.
func inTurn(count int, tablets ...*tablet) (runs []routing.Run) {
	for range count {
		for _, d := range tablets {
			runs = append(runs, d.run(d.edit(create(fmt.Sprint(d.seq), ``))))
		}
	}
	return runs
}

// commits returns how many transactions have changed a space.
func (n *node) commits(name string) (count uint64) {
	n.do(name, func(tx *lead.Tx) { count = tx.Revision() })
	return count
}

// inHashOrder is apart, with the tablet whose shard would be staged first.
func (n *node) inHashOrder() (staged, arbiter *tablet) {
	if staged, arbiter = n.apart(); space.Hash(staged.space) > space.Hash(arbiter.space) {
		return arbiter, staged
	}
	return staged, arbiter
}

func TestAPushTakesThreeCommitsHoweverOftenItChangesBetweenTwoShards(t *testing.T) {
	for name, c := range map[string]struct {
		turns      int
		isGateShut bool
		commits    []uint64
	}{
		"often":              {200, false, []uint64{2, 1}},
		"seldom":             {1, false, []uint64{1, 1}},
		"with a node of 0.3": {20, true, []uint64{20, 20}},
	} {
		t.Run(name, func(t *testing.T) {
			n := startPatientNode(t, time.Hour)
			first, second := n.inHashOrder()
			n.isGateShut = c.isGateShut
			before := []uint64{n.commits(first.space), n.commits(second.space)}
			n.expect(codes(first.submit(inTurn(c.turns, second, first)...)), strings.TrimSpace(strings.Repeat("ok ", 2*c.turns)))
			n.expect([]uint64{n.commits(first.space) - before[0], n.commits(second.space) - before[1]}, c.commits)
			n.expect([]uint64{n.head(first.space), n.head(second.space)}, []uint64{uint64(c.turns), uint64(c.turns)})
		})
	}
}

// The first shard has staged edits from beyond the obstacle by the time that the second meets it.
func TestASpanThatStopsDecidesOnlyWhatIsBeforeTheObstacle(t *testing.T) {
	n := startNode(t)
	first, second := n.inHashOrder()
	closed := n.tablet("ana", second.space+"-closed")
	must.Get(0, n.Quarantine(n.Context(), closed.space, true))
	first.Runs = append(append(inTurn(5, first, second), inTurn(1, closed)...), inTurn(5, first, second)...)
	outcomes, err := n.Submit(n.Context(), first.Submission)
	n.expect([]any{len(outcomes), err, n.head(first.space), n.head(second.space)}, []any{10, space.ErrQuarantined, uint64(5), uint64(5)})

	must.Get(0, n.Quarantine(n.Context(), closed.space, false))
	n.expect(codes(first.submit(first.Runs...)), strings.TrimSpace(strings.Repeat("ok ", 21)))
	n.expect([]uint64{n.head(first.space), n.head(second.space)}, []uint64{10, 10})
}

func (d *tablet) share(s decide.Share, runs ...routing.Run) decide.ShareReply {
	s.Request = decide.Request{Caller: decide.Caller{Subject: d.Subject, Author: d.Author}, AppVersion: 1, Runs: runs}
	return must.Get(decide.DecodeShareReply(must.Get(d.leader.Call(d.Context(), d.Of(d.space), decide.ShareMethod, s.Encode()))))
}

func TestAReadWaitsForAStagedSpaceWhoseSenderHasGone(t *testing.T) {
	for name, isAffirmed := range map[string]bool{"before the last share": false, "after it": true} {
		t.Run(name, func(t *testing.T) {
			n := startNode(t)
			first, second := n.inHashOrder()
			runs := inTurn(1, first, second)
			staged := first.share(decide.Share{Staging: lead.Staging{Arbiter: second.space}}, runs[0]).Staged
			last := func() int { return len(second.share(decide.Share{Staged: staged}, runs[1]).Outcomes) }
			want := 0
			if isAffirmed {
				want = last()
				n.expect(want, 1)
			}
			go n.RunReleases(t.Context(), slog.New(slog.DiscardHandler))
			n.expect([]any{n.head(first.space), last(), n.head(second.space)}, []any{uint64(want), want, uint64(want)})

			// The leader's marks must not remember a create that has not taken effect.
			bo := n.tablet("bo", first.space)
			bo.OnlyNew = true
			bo.device = first.node.tablet("bo", "empty:crew").device
			n.expect(bo.push(bo.edit(create("0", ``))), []string{"ok", "id_taken"}[want])
		})
	}
}

// occupy begins work on a space, and returns once that has paused. The work goes on when resume is called, which waits for its end.
func (n *node) occupy(name string, work func(*lead.Tx)) (resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	var worker sync.WaitGroup
	pause := sync.OnceFunc(func() { close(paused); <-resumed })
	worker.Go(func() { n.do(name, func(tx *lead.Tx) { work(tx); pause() }) })
	<-paused
	resume = sync.OnceFunc(func() { close(resumed); worker.Wait() })
	n.Cleanup(resume)
	return resume
}

// A repair after an amendment can hold a space for many seconds.
func TestARulingDoesNotWaitForABusyArbiter(t *testing.T) {
	for name, want := range map[string]int{"before the last share": 0, "after it": 1} {
		t.Run(name, func(t *testing.T) {
			n := startPatientNode(t, time.Hour)
			first, second := n.inHashOrder()
			runs := inTurn(1, first, second)
			staged := first.share(decide.Share{Staging: lead.Staging{Arbiter: second.space}}, runs[0]).Staged
			last := func() int { return len(second.share(decide.Share{Staged: staged}, runs[1]).Outcomes) }
			if want == 1 {
				last()
			}
			resume := n.occupy(second.space, func(*lead.Tx) {})
			n.releaseOverdue(first.space)
			n.expect(n.head(first.space), uint64(want))
			resume()
			n.expect([]any{last(), n.head(second.space)}, []any{want, uint64(want)})
		})
	}
}

// releaseOverdue has a staged space ruled on now. One try may run out of time on a busy machine.
func (n *node) releaseOverdue(name string) {
	err := errors.New("not tried")
	for tries := 0; err != nil && tries < 15; tries++ {
		err = n.leader.ReleaseOverdue(n.Context(), n.Of(name), name)
	}
	must.Do(n.T, err)
}

func TestWorkThatHasAffirmedAStageRunsAgainIfThatIsRuledOutFirst(t *testing.T) {
	n := startPatientNode(t, time.Hour)
	first, second := n.inHashOrder()
	staged := first.share(decide.Share{Staging: lead.Staging{Arbiter: second.space}}, inTurn(1, first)...).Staged
	var answers []bool
	resume := n.occupy(second.space, func(tx *lead.Tx) { answers = append(answers, lead.Affirm(tx, staged)) })
	n.releaseOverdue(first.space)
	resume()
	n.expect([]any{answers, n.head(first.space)}, []any{[]bool{true, false}, uint64(0)})
}

func TestASlowSpaceTakesPartInNoSpan(t *testing.T) {
	const turns = 10
	for name, slowDown := range map[string]func(n *node, first, second *tablet){
		"a stage was ruled out": func(n *node, first, second *tablet) {
			bo := n.tablet("bo", first.space)
			bo.share(decide.Share{Staging: lead.Staging{Arbiter: second.space}}, inTurn(1, bo)...)
			n.releaseOverdue(first.space)
		},
		"the arbiter's work took long": func(n *node, _, second *tablet) {
			n.leader.Replica(n.Of(second.space)).NoteWork(second.space, time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startPatientNode(t, time.Hour)
			first, second := n.inHashOrder()
			slowDown(n, first, second)
			before := n.commits(first.space)
			n.expect(codes(first.submit(inTurn(turns, second, first)...)), strings.TrimSpace(strings.Repeat("ok ", 2*turns)))
			n.expect(n.commits(first.space)-before, uint64(turns))
		})
	}
}

// With so little patience every share runs out of time after its first run, and no space is slow for long.
func TestSharesThatRunOutOfTime(t *testing.T) {
	const turns = 10
	for name, c := range map[string]struct {
		isArbiterFirst bool
		leastCommits   uint64
	}{
		"the first cuts its span short": {false, 2*(turns-2) + 2}, // the last two turns are too few for a span
		"the last fails its span":       {true, turns + 2},
	} {
		t.Run(name, func(t *testing.T) {
			n := startPatientNode(t, time.Nanosecond)
			first, second := n.inHashOrder()
			before, order := n.commits(first.space), []*tablet{first, second}
			if c.isArbiterFirst {
				slices.Reverse(order)
			}
			n.expect(codes(first.submit(inTurn(turns, order...)...)), strings.TrimSpace(strings.Repeat("ok ", 2*turns)))
			commits := min(n.commits(first.space)-before, c.leastCommits)
			n.expect([]uint64{commits, n.head(first.space), n.head(second.space)}, []uint64{c.leastCommits, turns, turns})
		})
	}
}

func (n *node) oneOnEachShard() []string {
	names := make([]string, n.Count())
	for i := 0; slices.Contains(names, ""); i++ {
		names[n.Of(fmt.Sprint(i, ":crew"))] = fmt.Sprint(i, ":crew")
	}
	return names
}

// The senders stage the same spaces at once, among plain edits to those. If two waited for each other, nothing here would end that.
func TestRivalSpansOnManyShardsAllTakeEffect(t *testing.T) {
	const senders, pushes, turns = 6, 5, 4
	n := startPatientNode(t, time.Hour)
	names := n.oneOnEachShard()
	var all sync.WaitGroup
	for sender := range senders {
		var tablets []*tablet
		for _, name := range names {
			tablets = append(tablets, n.tablet(fmt.Sprint("user ", sender), name))
		}
		all.Go(func() {
			for range pushes {
				tablets[0].submit(inTurn(turns, tablets...)...)
				tablets[0].submit(inTurn(1, tablets...)...)
			}
		})
	}
	all.Wait()
	for _, name := range names {
		n.expect(n.head(name), uint64(senders*pushes*(turns+1)))
	}
}

// A subject's large shares are computed one at a time. One that waits for a staged space must not keep out the share that would free it.
func TestLargeRivalSpansOfOneSubjectAllTakeEffect(t *testing.T) {
	const senders, pushes, turns = 4, 2, 4
	title := fmt.Sprintf(`"title": %q`, strings.Repeat("t", quota.LargeValueBytes/turns))
	for shards := 2; shards <= 4; shards++ {
		t.Run(fmt.Sprint(shards, " shards"), func(t *testing.T) {
			n := startPatientNode(t, time.Hour)
			names, account := n.oneOnEachShard()[:shards], budget.New(budget.MinBytes).Open("crew")
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var devices [senders][]*tablet
			for i := range devices {
				for _, name := range names {
					devices[i] = append(devices[i], n.tablet("crew", name))
				}
			}
			var all sync.WaitGroup
			for _, tablets := range devices {
				all.Go(func() {
					for range pushes {
						s := tablets[0].Submission
						s.Account = account
						for i := range turns * shards {
							d := tablets[i%shards]
							s.Runs = append(s.Runs, d.run(d.edit(create(fmt.Sprint(d.writer, "-", d.seq), title))))
						}
						if _, err := n.Submit(ctx, s); err != nil {
							t.Error(err)
						}
					}
				})
			}
			all.Wait()
			for _, name := range names {
				n.expect(n.head(name), uint64(senders*pushes*turns))
			}
		})
	}
}

func TestAQuarantineLeavesNoSpaceStaged(t *testing.T) {
	for name, want := range map[string]int{"before the last share": 0, "after it": 1} {
		t.Run(name, func(t *testing.T) {
			n := startNode(t)
			first, second := n.inHashOrder()
			runs := inTurn(1, first, second)
			staged := first.share(decide.Share{Staging: lead.Staging{Arbiter: second.space}}, runs[0]).Staged
			if want == 1 {
				second.share(decide.Share{Staged: staged}, runs[1])
			}
			for _, isQuarantined := range []bool{true, false} {
				must.Do(t, n.Quarantine(n.Context(), second.space, isQuarantined))
				must.Do(t, n.Quarantine(n.Context(), first.space, isQuarantined))
			}
			n.expect([]uint64{n.head(first.space), n.head(second.space)}, []uint64{uint64(want), uint64(want)})
			n.expect(codes(first.submit(runs...)), "ok ok")
			n.expect([]uint64{n.head(first.space), n.head(second.space)}, []uint64{1, 1})
		})
	}
}
