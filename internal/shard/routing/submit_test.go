package routing_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A change to the hash would strand every space that a cluster already holds.
func TestAGroupKeepsItsShard(t *testing.T) {
	var got []uint32
	for _, name := range []string{"north:crew-12", "north:depot", "south:crew-12", "a:b"} {
		got = append(got, routing.Of(name, 4096))
	}
	if want := []uint32{1749, 1749, 3916, 3692}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func (n *node) head(name string) uint64 {
	return must.Get(n.Pull(n.Context(), &query.Pull{Space: name, Tail: true})).Head
}

// apart returns two tablets of one author, whose spaces are on different shards.
func (n *node) apart() (here, there *tablet) {
	name := "b:crew"
	for n.Of(name) == n.Of("a:crew") {
		name = "b" + name
	}
	return n.tablet("ana", "a:crew"), n.tablet("ana", name)
}

func TestNoRunIsDecidedBeforeAnEarlierOneOnAnotherShard(t *testing.T) {
	n := startNode(t)
	here, there := n.apart()
	runs := []routing.Run{here.run(here.edit(create("a", ``))), here.run(here.edit(create("b", ``))), there.run(there.edit(create("c", ``)))}
	unpublished := slices.Clone(runs)
	unpublished[1].Version = 99
	outcomes := here.submit(unpublished...)
	n.expect([]any{len(outcomes), outcomes[0].Status, outcomes[1].Status, n.head(there.space)}, []any{2, wire.Decided, wire.Unpublished, uint64(0)})

	must.Get(0, n.Quarantine(n.Context(), here.space, true))
	here.Runs = runs[1:]
	outcomes, err := n.Submit(n.Context(), here.Submission)
	n.expect([]any{len(outcomes), errors.Is(err, space.ErrQuarantined), n.head(there.space)}, []any{0, true, uint64(0)})
}

func TestRunsThatGoToAndFroAreRepeatedWithoutACommit(t *testing.T) {
	n := startNode(t)
	here, there := n.apart()
	var runs []routing.Run
	for i := range 10 {
		runs = append(runs, here.run(here.edit(create(fmt.Sprint(i), ``))), there.run(there.edit(update("missing", `"risk": 1`), create(fmt.Sprint(i), ``))))
	}
	first := here.submit(runs[:15]...)
	here.Runs = runs
	repeated := must.Get(n.Repeated(n.Context(), here.Submission))
	n.expect(len(repeated), 15)
	for i := range first {
		n.expect(repeated[i].Verdicts, first[i].Verdicts)
	}
}

func TestARunThatCannotBeUnpackedIsMalformed(t *testing.T) {
	ana := startNode(t).tablet("ana", a)
	run := ana.run(ana.edit(create("a", ``)))
	run.Edits.Count++
	ana.Runs = []routing.Run{run}
	_, err := ana.Submit(t.Context(), ana.Submission)
	ana.expect(errors.Is(err, wire.ErrMalformed), true)
}

func TestAnEditThatDeletesARecordAndCreatesItAgainHasSeenIt(t *testing.T) {
	n, ana := withJobs(t)
	n.expect(ana.push(ana.edit(update("j", `"count": 5`))), "ok")
	bo := n.tablet("bo", a)
	n.expect(bo.push(bo.edit(`{"op": "delete", "collection": "jobs", "id": "j"}`, create("j", `"count": 2`), `{"op": "restore", "collection": "jobs", "id": "j"}`)), "ok")
	n.expect(n.field(a, "j", "count"), "2")
}

func TestASlowSubmissionTakesATurnForEachCall(t *testing.T) {
	n := startNode(t)
	n.isGateShut = true
	decide.New(decide.Config{Leader: n.leader, Now: func() time.Time { // so that each commit seems slow
		time.Sleep(60 * time.Millisecond)
		return time.Now()
	}})
	ana, billing := n.tablet("ana", a), n.tablet("ana", "a:billing")
	for _, d := range []*tablet{ana, billing, ana} {
		ana.Runs = append(ana.Runs, d.run(d.edit(create(fmt.Sprint(d.seq), ``))))
	}
	var turns []string
	outcomes := must.Get(n.SubmitInTurns(ana.Submission, func(space string, _ bool, work func(context.Context) error) error {
		before := n.head(space)
		err := work(t.Context())
		if n.head(space) > before {
			turns = append(turns, space)
		}
		return err
	}))
	n.expect([]any{codes(outcomes), turns}, []any{"ok ok ok", []string{a, "a:billing", a}})
}
