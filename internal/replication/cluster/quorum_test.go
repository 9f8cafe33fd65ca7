package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
)

// loseQuorumOfAWrite leaves some acknowledged words on the leader alone, and the leader down: one
// follower never had them, and the other has come back with a harmed disk.
func loseQuorumOfAWrite(t *testing.T, harm harm) (f *fleet, leader, harmed int) {
	f = newFleet(t, 3, cluster.Config{Shards: 1})
	leader, harmed, lagging := f.roles(0)
	f.write(leader, 10)
	old := f.disks[harmed].synced()
	f.wires.isolate(address(lagging), true)
	f.write(leader, 10)
	f.crash(leader, harmed)
	f.disks[harmed] = harm(t, f.disks[harmed], old)
	f.wires.isolate(address(lagging), false)
	f.start(harmed)
	f.awaitUnready(harmed, address(leader))
	return f, leader, harmed
}

// refusesFor checks that no query and no proposal succeeds for a while.
func (f *fleet) refusesFor(d time.Duration, via int) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), d)
	defer cancel()
	var query sync.WaitGroup
	query.Go(func() {
		if answer, err := f.node(via).Query(ctx, 0, nil); err == nil {
			f.t.Errorf("node %d answered %s", via, answer)
		}
	})
	if _, err := f.put(ctx, f.node(via), 0, 0); !errors.Is(err, context.DeadlineExceeded) {
		f.t.Errorf("a proposal at node %d gave %v", via, err)
	}
	query.Wait()
}

func TestHarmedReplicaWaitsForTheOnlyFullCopy(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"old disk", "empty disk"} {
		t.Run(name, func(t *testing.T) {
			f, leader, harmed := loseQuorumOfAWrite(t, harms[name])
			f.refusesFor(3*time.Second, harmed)
			f.start(leader)
			f.verify()
			f.verifyReplicas()
		})
	}
}

// The only full copy answers the fence, but cannot be elected or heard after that. The harmed
// replica is running, and must still not help the lagging one to win.
func TestFloorHoldsWhenTheOnlyFullCopyLeavesAgain(t *testing.T) {
	f, leader, harmed := loseQuorumOfAWrite(t, harms["old disk"])
	lagging := 0 + 1 + 2 - leader - harmed
	f.wires.sever(address(leader), address(lagging), true) // so the leader stays at its own fence
	f.start(leader)
	f.eventually(func() error {
		_, err := f.node(harmed).QueryReplica(context.Background(), address(harmed), 0, nil)
		return err
	})
	f.refusesFor(5*time.Second, lagging)
	f.wires.sever(address(leader), address(lagging), false)
	f.verify()
}

// The only full copy of the log is on a node whose state turns out to be damaged, at its start or as
// soon as it applies anything.
func TestDamagedStateDoesNotTakeTheOnlyFullLogWithIt(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(f *fleet, i int){
		"at the start": (*fleet).spoilState,
		"while running": func(f *fleet, i int) {
			f.toys[i] = &toys{files: f.disks[i]}
			f.toys[i].rotten.Store(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, leader, _ := loseQuorumOfAWrite(t, harms["old disk"])
			damage(f, leader)
			f.start(leader)
			f.verify()
			f.settle()
			f.verifyReplicas()
		})
	}
}

// The others have the lender's log as their floor, and cannot lower it while a voter is down. Nor
// could the lender pass the fence again, if it stopped.
func TestALogIsStillLentWhenAVoterGoesDown(t *testing.T) {
	f := newFleet(t, 5, cluster.Config{Shards: 1, Replicas: 5})
	leader, second, third := f.roles(0)
	f.write(leader, 5)
	disks := map[int]*disk{}
	for _, i := range f.running() {
		disks[i] = f.disks[i].synced()
	}
	f.write(leader, 1)
	f.crash(f.running()...)
	disks[leader] = f.disks[leader] // as if nobody else had got the last word
	f.disks = disks
	f.spoilState(leader)
	f.start(0, 1, 2, 3, 4)
	for _, i := range f.running() {
		f.eventually(func() error {
			if !f.node(i).Running(0) {
				return errors.New("a replica is still at the fence")
			}
			return nil
		})
	}
	f.crash(second)
	f.write(third, 1)
	f.start(second)
	f.settle()
	f.verifyReplicas()
}

// The others now need a snapshot, which it cannot give. That costs time, and not an answer.
func TestDamagedStateWhoseLogIsTrimmedPastTheOthersWaitsForTheOperator(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1, TrimBytes: 4 << 10})
	leader, second, lagging := f.roles(0)
	old := f.disks[second].synced()
	f.crash(lagging)
	f.eventually(func() error {
		_, err := f.put(f.context(), f.node(leader), 0, 8<<10)
		if first, _ := f.node(leader).LogRange(0); err == nil && first < 6 {
			err = errors.New("the log is not yet trimmed")
		}
		return err
	})
	f.crash(leader, second)
	f.disks[second] = old
	f.spoilState(leader)
	f.start(0, 1, 2)
	f.awaitUnready(leader, "have lost their data")
	f.refusesFor(3*time.Second, lagging)
	clear(f.acked)
	must.Do(t, f.node(second).Abandon(f.context(), nil))
	f.settle()
	f.write(second, 1)
	f.verifyReplicas()
}

func TestAbandonGoesOnWithoutWhatIsLost(t *testing.T) {
	f, leader, harmed := loseQuorumOfAWrite(t, harms["old disk"])
	must.Do(t, f.node(harmed).Abandon(f.context(), []string{address(leader)}))
	err := f.complete(0, func() ([]byte, error) { return f.node(harmed).Query(f.context(), 0, nil) })
	must.Do(t, wantError(err, "lacks the acknowledged"))
	clear(f.acked)
	f.write(harmed, 1)
	f.verify()
}

func TestLostQuorumOfDisksWaitsForTheOperator(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.write(0, 5)
	must.Do(t, f.node(0).Append(f.context(), "catalog", 0, []byte("a")))
	f.verifyReplicas()
	f.crash(0, 1)
	f.disks[0], f.disks[1] = emptyDisk(), emptyDisk()
	f.start(0, 1)
	f.awaitUnready(0, "have lost their data")
	f.awaitUnready(1, "have lost their data")
	f.refusesFor(time.Second, 0)
	must.Do(t, f.node(1).Abandon(f.context(), nil))
	f.settle()
	f.verifyReplicas()
}

func TestAbandonIsRefusedWhileANodeMayRunTheFormerRelease(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1, Protocols: peer.Protocols{Oldest: 20, Newest: 21}})
	f.write(0, 5)
	f.crash(0, 1)
	f.base.Protocols = peer.ThisRelease
	f.start(0, 1)
	f.settle()
	refusal := "start this release on " + address(2) + ", or"
	must.Do(t, wantError(f.node(0).Abandon(f.context(), []string{address(2)}), refusal))
	f.crash(2)
	must.Do(t, wantError(f.node(0).Abandon(f.context(), nil), refusal))
	if f.node(0).Overridden() {
		t.Error("a recovery has begun")
	}
	must.Do(t, f.node(0).Abandon(f.context(), []string{address(2)}))
}

func TestAbandonReachesNodesThatWereStillStarting(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.write(0, 5)
	f.verifyReplicas()
	f.crash(0, 1)
	f.disks[0], f.disks[1] = emptyDisk(), emptyDisk()
	must.Do(t, f.node(2).Abandon(f.context(), nil))
	f.start(0, 1)
	f.settle()
	f.verifyReplicas()
}

func TestADirectiveThatComesLateLastsNoLongerAndReplacesNoNewerOne(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	f.settle()
	if _, until := f.node(0).HearDirective(1, 8*time.Second); time.Until(until) > 2*time.Second {
		t.Errorf("it lasts for %v more", time.Until(until))
	}
	if held, _ := f.node(0).HearDirective(2, 0); held != 2 {
		t.Error("a newer one was not taken")
	}
	if held, _ := f.node(0).HearDirective(1, 9*time.Second); held != 2 {
		t.Error("the older one came back")
	}
}

func TestShardWithNoCopyLeftBeginsAgainOnlyWhenAllowed(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1, TrimBytes: 100})
	f.write(0, 5)
	f.crash(0, 1, 2)
	for i := range 3 {
		f.spoilState(i)
	}
	f.start(0, 1, 2)
	f.awaitUnready(0, "have lost their data")
	clear(f.acked)
	f.eventually(func() error {
		must.Do(t, f.node(0).Abandon(f.context(), nil))
		return errors.Join(f.node(0).Ready(), f.node(1).Ready(), f.node(2).Ready())
	})
	f.write(2, 1)
	f.verifyReplicas()
}

// Both followers need a snapshot from a leader that has restarted, and whose state is ahead of the
// commit index in its log. It cannot commit anything until one of them has that snapshot.
func TestRestartedLeaderRefillsBothFollowers(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1, TrimBytes: 4 << 10})
	leader, emptied, lagging := f.roles(0)
	f.crash(lagging)
	f.eventually(func() error {
		_, err := f.put(f.context(), f.node(leader), 0, 8<<10)
		return errors.Join(err, f.trimmed(leader))
	})
	f.write(leader, 3)
	must.Do(t, f.toys[leader].flush())
	f.crash(leader, emptied)
	f.disks[emptied] = emptyDisk()
	f.start(0, 1, 2)
	f.verify()
	f.verifyReplicas()
}

// Upkeep proposes commands too, and may be the first to do so in the new epoch.
func TestAShardHearsOfARecoveryBeforeAnyProposal(t *testing.T) {
	recovered := func(epoch uint64) []byte { return fmt.Appendf(nil, "recovered-%d", epoch) }
	simulated(t, 3, cluster.Config{Shards: 1, Recovered: recovered}, func(f *fleet) {
		hasHeard := func(via int) bool {
			must.Get(f.node(via).Propose(f.context(), 0, []byte("expiry")))
			question := append([]byte("?"), recovered(f.node(via).Identity().Epoch)...)
			return len(must.Get(f.node(via).Query(f.context(), 0, question))) > 0
		}
		if hasHeard(0) {
			f.t.Error("the shard has heard of a recovery, and there has been none")
		}
		for via := range 3 {
			must.Do(f.t, f.node(0).Abandon(f.context(), nil))
			time.Sleep(2 * cluster.DirectiveLifetime)
			if !hasHeard(via) {
				f.t.Errorf("the shard has not heard of recovery %d", via+1)
			}
		}
	})
}
