package routing_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/pending"
)

// A deafNode gets no answer to its reads of one shard.
type deafNode struct {
	routing.Node
	silent uint32
}

func (d deafNode) Query(ctx context.Context, shard uint32, query []byte) ([]byte, error) {
	return d.Download(ctx, shard, query, false)
}

func (d deafNode) Download(ctx context.Context, shard uint32, query []byte, atLeader bool) ([]byte, error) {
	if shard == d.silent {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return d.Node.Download(ctx, shard, query, atLeader)
}

func (n *node) silence(name string) {
	n.Client = routing.New(deafNode{n.member, n.Of(name)}, n.Catalog, n.leader)
	n.MayProbe = func() bool { return false } // so it asks by a read whether a shard is prompt
}

// pushUntil sends some runs as a gateway does, with a deadline for each turn, and again after each failure, until a condition holds.
func (d *tablet) pushUntil(isDone func() bool, runs ...routing.Run) {
	const tries, turnTime = 10, 4 * time.Second
	s := d.Submission
	s.Runs = runs
	var err error
	for try := 0; try < tries && !isDone(); try++ {
		_, err = d.SubmitInTurns(s, func(_ string, _ bool, work func(context.Context) error) error {
			if isDone() {
				return context.Canceled
			}
			ctx, cancel := context.WithTimeout(d.Context(), turnTime)
			defer cancel()
			return work(ctx)
		})
	}
	if !isDone() {
		d.Fatalf("%d tries have not been enough, and the last has ended with: %v", tries, err)
	}
}

func TestLateEditsAreDecidedHoweverManySpacesTheirRecordsHavePassed(t *testing.T) {
	const count, moves = 64, 18 // which are over a thousand spaces in all
	n := startNode(t)
	office := n.tablet("office", a)
	for i := range count {
		office.push(office.edit(create(fmt.Sprint(i), `"count": 0`)))
	}
	ana := n.tablet("ana", a)
	var edits []*pending.Edit
	var movers sync.WaitGroup
	for i := range count {
		edits = append(edits, ana.edit(update(fmt.Sprint(i), `"count": 1`)))
		movers.Go(func() {
			for hop, from := 0, a; hop < moves; hop++ {
				to := fmt.Sprintf("job%d:crew%d", i, hop)
				n.moveJob(fmt.Sprint(i), from, to)
				from = to
			}
		})
	}
	movers.Wait()
	n.expect(strings.Count(ana.push(edits...), "ok@job"), count)
}

func TestALateEditDoesNotWaitForTheShardOfALaterOne(t *testing.T) {
	n, ana := withJobs(t)
	var others []string
	for _, name := range n.oneOnEachShard() {
		if n.Of(name) != n.Of(a) {
			others = append(others, name)
		}
	}
	n.moveJob("j", a, others[0])
	n.moveJob("k", a, others[1])
	n.silence(others[1])
	run := ana.run(ana.edit(update("j", `"count": 1`)), ana.edit(update("j", `"count": 2`)), ana.edit(update("k", `"count": 1`)))
	ana.pushUntil(func() bool { return n.field(others[0], "j", "count") == "2" }, run)
}

func TestNoSpaceIsStagedWhileAShardOfThePushIsSilent(t *testing.T) {
	const turns = 5
	for silent, name := range []string{"the first", "the arbiter's"} {
		t.Run(name, func(t *testing.T) {
			n := startPatientNode(t, time.Hour)
			first, second := n.inHashOrder()
			tablets := []*tablet{first, second}
			healthy := tablets[1-silent]
			n.silence(tablets[silent].space)
			before := n.commits(healthy.space)
			first.pushUntil(func() bool { return n.head(healthy.space) == turns }, inTurn(turns, healthy, tablets[silent])...)
			n.expect(n.commits(healthy.space)-before >= turns, true)
		})
	}
}

func TestNoSpaceIsStagedForAnArbiterThatASplitHasFrozen(t *testing.T) {
	n := startPatientNode(t, time.Hour)
	first, second := n.inHashOrder()
	n.handOver(second.space, command.Frozen)
	isStaged := func() bool { return n.leader.Replica(n.Of(first.space)).IsStaged(first.space) }
	first.pushUntil(func() bool { return isStaged() || n.head(first.space) == 1 }, inTurn(5, first, second)...)
	n.expect(isStaged(), false)
}

func TestEachStepOfALargeMoveOffersItsCoreAtEveryRecord(t *testing.T) {
	const readings = 100
	n, ana := withJobs(t)
	for i := range readings {
		ana.push(ana.edit(fmt.Sprintf(`{"op": "create", "collection": "readings", "id": "%d", "set": {"job": "j"}}`, i)))
	}
	var longSteps atomic.Int32
	n.mover.NewYield = func() func() {
		offers := 0
		return func() {
			if offers++; offers == readings {
				longSteps.Add(1)
			}
		}
	}
	n.moveJob("j", a, b)
	n.expect(longSteps.Load() >= 3, true)
}
