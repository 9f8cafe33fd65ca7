package node_test

import (
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// P18. The others keep their logs for the node that is away, for longer than an erased value may stay.
func TestAnErasureReachesTheLogThatIsKeptForANodeThatIsAway(t *testing.T) {
	t.Parallel()
	const within = 4 * time.Second
	s := start(t, local.Config{Nodes: 3, Shards: 2, Migrations: migrations, Args: []string{"--erase-within", within.String()}})
	s.await("the cluster to settle", settled)
	time.Sleep(within / 2) // a start counts as an erasure
	all, away := s.local, s.local.Nodes[2]
	s.check(away.Kill())
	s.check(s.edit(crew, "ana", "", titled("create", "x", "gone-x."), titled("create", "y", "kept-y.")))
	time.Sleep(2 * within)

	must.Get(s.EraseRecord(s.ctx, crew, "inspections", "x", 1, model.Erase{}))
	s.local = s.only(all.Nodes[:2]...)
	s.holdOnly([]string{"kept-y."})
	s.local = all
	s.up(away)
	s.holdOnly([]string{"kept-y."})
}
