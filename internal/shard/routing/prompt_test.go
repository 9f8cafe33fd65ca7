package routing_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A lowDisk is a cluster whose shards in node.lowShards answer reads, but take only the proposals that may use the reserve.
type lowDisk struct {
	*cluster.Node
	n *node
}

func (d lowDisk) ProposeHere(ctx context.Context, shard uint32, epoch uint64, cmd []byte) ([]byte, error) {
	if _, isLow := d.n.lowShards.Load(shard); isLow && !cluster.HasReserve(ctx) {
		return nil, errors.New("no room")
	}
	return d.Node.ProposeHere(ctx, shard, epoch, cmd)
}

func (n *node) handOver(name string, stage command.Stage) {
	must.Get(n.member.Propose(n.Context(), n.Of(name), (&command.HandOver{Stage: stage, From: space.Hash(name)}).Encode()))
}

func TestNoSpaceIsStagedForAnArbiterThatAnswersButCannotCommit(t *testing.T) {
	n := startNode(t)
	first, second := n.inHashOrder()
	n.lowShards.Store(n.Of(second.space), true)
	for n.leader.Replica(n.Of(second.space)).HasJustCommitted() {
		time.Sleep(time.Millisecond)
	}
	before := n.commits(first.space)
	first.Runs = inTurn(5, first, second)
	outcomes, _ := n.Submit(n.Context(), first.Submission)
	n.expect([]any{len(outcomes), n.commits(first.space) - before}, []any{1, uint64(1)})
}

func TestAStageEndsWhateverStopsItsShardsMeanwhile(t *testing.T) {
	obstacles := map[string]func(n *node, first, second *tablet){
		"a split freezes the arbiter": func(n *node, _, second *tablet) { n.handOver(second.space, command.Frozen) },
		"both disks are low": func(n *node, first, second *tablet) {
			n.lowShards.Store(n.Of(first.space), true)
			n.lowShards.Store(n.Of(second.space), true)
		},
	}
	for name, obstruct := range obstacles {
		for when, want := range map[string]uint64{" before the last share": 0, " after it": 1} {
			t.Run(name+when, func(t *testing.T) {
				n := startPatientNode(t, time.Hour)
				first, second := n.inHashOrder()
				runs := inTurn(1, first, second)
				staged := first.share(decide.Share{Staging: lead.Staging{Arbiter: second.space}}, runs[0]).Staged
				if want == 1 {
					second.share(decide.Share{Staged: staged}, runs[1])
				}
				obstruct(n, first, second)
				n.releaseOverdue(first.space)
				n.lowShards.Clear()
				n.expect(n.head(first.space), want)
				if want == 0 {
					n.expect(len(second.share(decide.Share{Staged: staged}, runs[1]).Outcomes), 0)
				}
			})
		}
	}
}

// The new shard may by then have been sent the last share.
func TestAnArbiterThatASplitHasClosedGivesNoRuling(t *testing.T) {
	n := startPatientNode(t, time.Hour)
	first, second := n.inHashOrder()
	first.share(decide.Share{Staging: lead.Staging{Arbiter: second.space}}, inTurn(1, first)...)
	n.handOver(second.space, command.Closed)
	err := n.leader.ReleaseOverdue(n.Context(), n.Of(first.space), first.space)
	n.expect([]bool{errors.Is(err, cluster.ErrBusy), n.leader.Replica(n.Of(first.space)).IsStaged(first.space)}, []bool{true, true})
}

func TestWorkDoesNotWaitTheUsualTimeForTheStageOfAnotherGroup(t *testing.T) {
	const patience = 40 * time.Second
	n := startPatientNode(t, patience)
	office, contractor := n.inHashOrder()
	contractor.push(contractor.edit(create("pump", `"count": 0`)))
	n.moveJob("pump", contractor.space, office.space)
	pump := lens.Address{Key: n.key("pump"), Home: contractor.space}
	place := must.Get(n.Locate(n.Context(), nil, contractor.space, pump))[0]
	late := contractor.run(contractor.edit(update("pump", `"count": 1`)))
	late.Visits = []decide.Visit{{Space: office.space, Stay: place.Stay, Allowed: true, Named: []lens.Address{pump}}}

	guest, began := *contractor, time.Now()
	guest.space = office.space
	n.expect(len(guest.share(decide.Share{Staging: lead.Staging{Arbiter: contractor.space}}, late).Staged), 1)
	n.expect([]any{n.field(office.space, "pump", "count"), time.Since(began) < patience}, []any{"0", true})
}
