package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/gateway"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// backlogEdits are too many for a live push.
const backlogEdits = 40

func lateRun(seq uint64, count int, title string) wire.Run {
	return run(crew, seq, 1, slices.Repeat([]string{bodyOf("update", "a", title)}, count)...)
}

// stall keeps a space from deciding anything until release is called.
func (s server) stall(t *testing.T, space string) (release func()) {
	stalled, release := context.WithCancel(t.Context())
	begun, begin := context.WithCancel(t.Context())
	go s.Leader.Do(t.Context(), s.Shards.Of(space), space, func(*lead.Tx) error { begin(); <-stalled.Done(); return nil })
	<-begun.Done()
	return release
}

// allowIf publishes one rule for all creates and updates.
func (s server) allowIf(t *testing.T, condition string) {
	s.evolve(t, func(c *schema.Catalog) (schema.Entry, bool, error) {
		return migration.Rules(c, "rules", fmt.Appendf(nil, `{version: 1, rules: [{name: n, collection: inspections, on: [create, update], allow: %q}]}`, condition))
	})
}

// undecidable holds every edit that gives the title "late".
const undecidable = "1 / (size(after.title) - 4) > 0"

// The old space keeps no verdict of a held edit, so a push that began again would get no further than the last.
func TestHeldLateEditsGetVerdictsHoweverLongTheyTakeTogether(t *testing.T) {
	t.Parallel()
	s, d := startWithMovedRecord(t)
	s.allowIf(t, undecidable)
	var slowing sync.WaitGroup
	t.Cleanup(slowing.Wait)
	for range 2 { // so that one is always in front of the next edit
		slowing.Go(func() {
			for t.Context().Err() == nil {
				_ = s.Leader.Do(t.Context(), s.Shards.Of(away), away, func(*lead.Tx) error {
					pause.For(t.Context(), gateway.ShardTimeout*3/4/backlogEdits)
					return nil
				})
			}
		})
	}
	d.send(pushOf(lateRun(2, backlogEdits, "late")))
	outcomes := await[*wire.Verdicts](d).Outcomes
	if expectCarriedAway(t, outcomes, backlogEdits); !t.Failed() && outcomes[0].Verdicts[0].Code != lens.RuleUndecided {
		t.Errorf("the first verdict is %+v", outcomes[0].Verdicts[0])
	}
}

func TestBacklogsPassThoseThatWaitForAnotherSpace(t *testing.T) {
	t.Parallel()
	s, _ := startWithMovedRecord(t)
	defer s.stall(t, away)()
	const stuck = 8
	for i := range stuck {
		await[*wire.Synced](s.dial(t, hello(fmt.Sprint("late", i, ":north"), 1), pushOf(lateRun(1, backlogEdits, "late")), &wire.Sync{ID: 1}))
	}
	ordinary := run(crew, 1, 1, slices.Repeat([]string{create("b", "here")}, backlogEdits)...)
	if answer := await[*wire.Verdicts](s.dial(t, hello("bo:north", 1), pushOf(ordinary))); len(answer.Outcomes) != 1 {
		t.Errorf("a backlog that needs nothing of that space is told to wait %d ms", answer.Wait)
	}
}

func TestLiveEditsPassThoseThatWaitForAnotherSpace(t *testing.T) {
	t.Parallel()
	s, d := startWithMovedRecord(t)
	s.Gateway.LeaveOneLivePlace(crew)
	defer s.stall(t, away)()
	d.send(pushOf(lateRun(2, 1, "late")))
	awaitText(t, "1", func() string { pushes, _ := s.Gateway.Inspect(); return fmt.Sprint(pushes) })
	bo := s.dial(t, hello("bo:north", 1))
	for seq := range uint64(10) { // so that some come after the late edit has its place
		bo.push(run(crew, seq+1, 1, create("b", "here")))
	}
	if s.Gateway.PushesOf("ana") == 0 {
		t.Error("an edit that needs nothing of that space has waited until the late one was given up")
	}
}

// sendAndDrop has a push decided only once the node knows that its link has dropped.
func (s server) sendAndDrop(t *testing.T, d *device, push *wire.Push) {
	awaitPushes := func(want string) {
		awaitText(t, want, func() string { pushes, _ := s.Gateway.Inspect(); return fmt.Sprint(pushes) })
	}
	awaitPushes("0")
	release := s.stall(t, away)
	defer release()
	d.send(push)
	awaitPushes("1")
	must.Do(t, d.socket.CloseNow())
	<-s.Gateway.Closing()
	release()
	awaitText(t, "0 0", func() string { return fmt.Sprint(s.Gateway.Connections()) })
}

// To carry the edits again would take as long as it did before, so a device whose connections are shorter would never hear (P13).
func TestVerdictsOnLateEditsWaitForADeviceWhoseLinkHasDropped(t *testing.T) {
	t.Parallel()
	for name, title := range map[string]string{"live": "late", "held": "late", "backlog": strings.Repeat("x", gateway.LiveBytes)} {
		t.Run(name, func(t *testing.T) {
			const count = 3
			s, d := startWithMovedRecord(t)
			if name == "held" {
				s.allowIf(t, undecidable)
			}
			late := pushOf(lateRun(2, count, title))
			s.sendAndDrop(t, d, late)
			must.Do(t, s.Shards.Quarantine(t.Context(), away, true)) // so nothing can be carried there
			expectCarriedAway(t, await[*wire.Verdicts](s.dial(t, hello("ana:north", 1), late)).Outcomes, count)
		})
	}
}

func TestVerdictsOnLateEditsWaitForADeviceWhoseLinkDropsSilently(t *testing.T) {
	t.Parallel()
	const count = 3
	s, _ := startWithMovedRecord(t)
	late := pushOf(lateRun(2, count, "late"))
	await[*wire.Verdicts](s.dial(t, hello("ana:north", 1), &wire.Brief{}, late)) // for all that the node knows, these are lost
	must.Do(t, s.Shards.Quarantine(t.Context(), away, true))
	expectCarriedAway(t, await[*wire.Verdicts](s.dial(t, hello("ana:north", 1), &wire.Brief{}, late)).Outcomes, count)
}

func TestAnUnheardHoldIsNotToldOnceTheRulesHaveChanged(t *testing.T) {
	t.Parallel()
	s, d := startWithMovedRecord(t)
	s.allowIf(t, undecidable)
	late := pushOf(lateRun(2, 1, "late"))
	s.sendAndDrop(t, d, late)
	held := s.head(t, away)
	s.allowIf(t, "true")
	awaitText(t, "true", func() string { return fmt.Sprint(s.head(t, away) > held) })
	if v := await[*wire.Verdicts](s.dial(t, hello("ana:north", 1), late)).Outcomes[0].Verdicts[0]; v.Code != "" {
		t.Errorf("the verdict on an edit that has been released is %+v", v)
	}
}

func TestALongRunOfLateEditsGetsItsVerdicts(t *testing.T) {
	t.Parallel()
	const count = 300
	_, d := startWithMovedRecord(t)
	expectCarriedAway(t, d.push(lateRun(2, count, "late")), count)
}
