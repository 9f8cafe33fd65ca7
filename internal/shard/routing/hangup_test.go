package routing_test

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

// Only the leader's answer says what some work has cost. A caller who could leave before it came would never pay (P17).

func TestAnEditIsSeenThroughIfItsPayerHangsUp(t *testing.T) {
	n, ana := withJobs(t)
	ctx, hangUp := context.WithTimeout(t.Context(), time.Minute)
	s := ana.Submission
	s.Runs, s.Account = []routing.Run{ana.run(ana.edit(update("j", `"count": 1`)))}, budget.New(budget.MinBytes).Open("ana")
	hangUp()
	outcomes, err := n.Submit(ctx, s)
	must.Do(t, err)
	n.expect(codes(outcomes), "ok")
}

func TestAMoveIsSeenThroughIfItsPayerHangsUp(t *testing.T) {
	n, _ := withJobs(t)
	ctx, hangUp := context.WithTimeout(t.Context(), time.Minute)
	n.moveJob("k", a, b) // so that its shard has a leader
	stalled, moved := make(chan struct{}, 1), make(chan error)
	go n.leader.Do(t.Context(), n.Of(b), b, func(*lead.Tx) error {
		if ctx.Err() == nil {
			stalled <- struct{}{}
		}
		<-ctx.Done()
		return nil
	})
	<-stalled
	go func() {
		_, err := n.Move(ctx, routing.Move{From: a, To: b, Record: n.key("j"), Seen: math.MaxUint32}, budget.New(budget.MinBytes).Open("ana"))
		moved <- err
	}()
	for isFrozen := false; !isFrozen && ctx.Err() == nil; {
		n.do(a, func(tx *lead.Tx) { isFrozen = move.Leaving(tx.View).Number != 0 })
	}
	hangUp()
	must.Do(t, <-moved)
}
