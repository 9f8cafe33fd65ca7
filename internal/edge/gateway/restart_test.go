package gateway_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/gateway"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAStoppingNodeDoesNotAskADeviceToWait(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	must.Do(t, s.Drain(t.Context()))
	if closed := s.dial(t, hello("ana:north", 1)).awaitClose(wire.Busy); closed.Wait != 0 {
		t.Errorf("closed with a wait of %d ms", closed.Wait)
	}
}

func TestAStoppingNodeSendsADeviceAfterItsShard(t *testing.T) {
	t.Parallel()
	servers := startNodes(t, 3, func(config *node.Config) { config.Steer = gateway.SteerDirect })
	awaitSettled(t, servers[0])
	leader := servers[slices.IndexFunc(servers, func(s server) bool { return s.Cluster.Leads(s.Shards.Of(crew)) })]
	d := leader.dial(t, hello("ana:north", 5), &wire.Follow{Space: crew})
	await[*wire.CaughtUp](d)
	must.Do(t, leader.Drain(t.Context()))
	moved := d.awaitClose(wire.Moved)
	if moved.URL == leader.URL || !slices.ContainsFunc(servers, func(s server) bool { return s.URL == moved.URL }) {
		t.Errorf("%s sent its device to %q", leader.URL, moved.URL)
	}
}

func TestAPushThatWasDecidedInPartGoesOnWithoutAWait(t *testing.T) {
	t.Parallel()
	s := startNodes(t, 1, nil)[0]
	s.dial(t, hello("ana:north", 1)).push(backlogRun(crew, 1, 5))
	d := s.dial(t, hello("ana:north", 1), pushOf(backlogRun(crew, 1, 5), backlogRun("north:later", 1, 5)))
	if got := await[*wire.Verdicts](d); len(got.Outcomes) != 1 || got.Wait != 0 {
		t.Errorf("got %+v", got)
	}
}
