package cluster_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

func TestOneBrokenLinkLeavesNoShardOutOfReach(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 6})
	f.wires.sever(address(0), address(1), true)
	f.eventually(func() error {
		if !f.node(0).Peers().Down(address(1)) {
			return errors.New("the link is not yet down")
		}
		return nil
	})
	for i := range 3 {
		f.write(i, 1)
		must.Do(t, f.node(i).Append(f.context(), address(i), 0, nil))
		for shard := range uint32(f.base.Shards) {
			must.Do(t, f.complete(shard, func() ([]byte, error) { return f.node(i).Download(f.context(), shard, nil, true) }))
		}
	}
	f.verify()
}

// A large answer waits for all those of its own method, so downloads may share none with other queries.
func TestDownloadsDoNotUseTheMethodOfOtherQueries(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	for i := range 3 {
		f.node(i).Peers().Handle("cluster.query", func(context.Context, []byte) ([]byte, error) { return nil, errors.New("a query") })
	}
	for i := range 3 {
		if _, err := f.node(i).Download(f.context(), 0, nil, true); err != nil {
			t.Errorf("node %d: %v", i, err)
		}
	}
}

func TestASplitIsPlacedOnlyOnNodesThatAnswerAndHaveRoom(t *testing.T) {
	f := newFleet(t, 5, cluster.Config{Shards: 4})
	f.disks[3].full.Store(true)
	status := f.awaitStatus("a full disk", func(s cluster.Status) bool { return s.Nodes[3].Problem != "" })
	dead := 4
	if status.Directory.Leader == address(dead) {
		dead = 2
	}
	f.crash(dead)
	must.Do(t, f.node(0).BeginSplit(f.context(), 0))
	if _, placed := f.node(0).Route(4); slices.Contains(placed, address(3)) || slices.Contains(placed, address(dead)) {
		t.Errorf("node 3 is full and node %d is dead, and the new shard is on %v", dead, placed)
	}
}

func TestASplitBeginsAlthoughANodeDiesJustAfterItIsChosen(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	via := indexOf(f.settle().Directory.Leader)
	victim := (via + 1) % 3
	f.disks[victim].hang.Lock() // so that it answers, but cannot store the map
	begun := f.node(via).BeginSplit(f.context(), 0)
	f.wires.isolate(address(victim), true)
	f.disks[victim].hang.Unlock()
	must.Do(t, begun)
	split, _ := f.node(via).Splitting()
	f.eventually(func() error {
		if !f.node(via).Established(split) && !f.node((via+2)%3).Established(split) {
			return fmt.Errorf("the new shard still waits for node %d", victim)
		}
		return nil
	})
}

// simulated runs a test on a cluster with a simulated clock, so that long waits cost nothing. That clock stands still
// while anything waits for a mutex, so the test must not move replicas or change the map.
func simulated(t *testing.T, founders int, base cluster.Config, test func(f *fleet)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := planFleet(t, founders, base)
		defer func() {
			f.crash(f.running()...)
			time.Sleep(time.Minute) // for what the nodes left to time out
		}()
		for i := range founders {
			f.start(i)
		}
		f.settle()
		test(f)
	})
}

// leaveBehind takes a node down for so long that it must copy every shard, and has hook run as each copy begins.
func (f *fleet) leaveBehind(i int, hook func()) {
	f.write(i, 1)
	f.verifyReplicas()
	must.Do(f.t, f.toys[i].flush())
	f.crash(i)
	time.Sleep(5 * time.Second)
	for range 3 {
		f.write((i+1)%3, 40)
		time.Sleep(time.Second)
	}
	f.toys[i] = &toys{files: f.disks[i]}
	f.toys[i].beforeRestore.Store(&hook)
}

func TestANodeThatReturnsReplacesOnlyAFewStatesAtOnce(t *testing.T) {
	simulated(t, 3, cluster.Config{Shards: 6, TrimBytes: 1 << 10}, func(f *fleet) {
		var copying, copies atomic.Int32
		f.leaveBehind(0, func() {
			if copies.Add(1); copying.Add(1) > 2 {
				f.t.Error("a third copy has begun")
			}
			time.Sleep(time.Second)
			copying.Add(-1)
		})
		f.start(0)
		f.settle()
		if f.verifyReplicas(); copies.Load() < 6 {
			f.t.Errorf("only %d shards were copied", copies.Load())
		}
	})
}

func TestAStateThatLeavesNoRoomForItsCopyIsDeletedFirst(t *testing.T) {
	simulated(t, 3, cluster.Config{Shards: 1, TrimBytes: 1 << 10}, func(f *fleet) {
		f.leaveBehind(0, func() {})
		f.toys[0].restoreError.Store(new(error(syscall.ENOSPC)))
		f.start(0)
		f.settle()
		f.verifyReplicas()
	})
}

func TestAFollowerCatchesUpWithOneCopyHoweverLongThatTakes(t *testing.T) {
	simulated(t, 3, cluster.Config{Shards: 1, TrimBytes: 1 << 10}, func(f *fleet) {
		leader, follower, _ := f.roles(0)
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		var copies atomic.Int32
		f.leaveBehind(follower, func() {
			copies.Add(1)
			select {
			case <-time.After(6 * time.Minute):
			case <-ctx.Done():
			}
		})
		f.start(follower)
		for range 13 * 6 {
			f.write(leader, 2)
			time.Sleep(5 * time.Second)
		}
		if !f.node(follower).Current(0) || copies.Load() != 1 {
			f.t.Errorf("it has begun %d copies, and has not caught up", copies.Load())
		}
	})
}

// The toy panics if it is given an entry that its state includes.
func TestACopyGoesOnFromALaterStateAndTheLeaderLetsGoOfWhatIsOlder(t *testing.T) {
	simulated(t, 3, cluster.Config{Shards: 1, TrimBytes: 1 << 10, LogAge: 10 * time.Second}, func(f *fleet) {
		leader, follower, _ := f.roles(0)
		ctx, stop := context.WithCancel(context.Background())
		defer stop()
		var copies atomic.Int32
		f.leaveBehind(follower, func() { copies.Add(1) })
		f.toys[leader].outdated.Store(new(func() { pause.For(ctx, 30*time.Second) }))
		f.toys[follower].whileRestoring.Store(new(func() { pause.For(ctx, 3*time.Minute) }))
		f.start(follower)
		time.Sleep(15 * time.Second)
		must.Get(f.node(leader).Propose(ctx, 0, []byte("before secret")))
		for range 30 {
			f.write(leader, 2)
			time.Sleep(5 * time.Second)
		}
		logs := "/data/log"
		for _, name := range must.Get(f.disks[leader].List(logs)) {
			if content, _ := readFile(f.disks[leader], logs+"/"+name); bytes.Contains(content, []byte("secret")) {
				f.t.Errorf("the leader's %s has an entry from before the later state", name)
			}
		}
		time.Sleep(2 * time.Minute)
		if f.verifyReplicas(); !f.node(follower).Current(0) || copies.Load() != 1 || f.toys[leader].outdated.Load() != nil {
			f.t.Errorf("it has begun %d copies, and has not caught up", copies.Load())
		}
	})
}

// Either of the two others may be the sender, and the leader must hear of it.
func TestALeaderHoldsBackTheCommandsThatOutpaceACopy(t *testing.T) {
	mayWait := func(command []byte) bool { return bytes.HasPrefix(command, []byte("edit")) }
	for name, senderLeads := range map[string]bool{"it is the sender": true, "a follower is": false} {
		t.Run(name, func(t *testing.T) {
			simulated(t, 3, cluster.Config{Shards: 1, TrimBytes: 1 << 10, MayWait: mayWait}, func(f *fleet) {
				leader, follower, third := f.roles(0)
				f.leaveBehind(follower, func() {})
				copying, finish := context.WithCancel(context.Background())
				defer finish()
				sender := leader
				if !senderLeads {
					sender = third
				}
				f.toys[sender].outdated.Store(new(func() { <-copying.Done() }))
				f.toys[leader+third-sender].refusesCopies.Store(true)
				f.start(follower)
				time.Sleep(15 * time.Second)
				expect := func(word string, passes bool) {
					time.Sleep(2 * time.Second)
					ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
					defer cancel()
					if _, err := f.node(third).Propose(ctx, 0, []byte(word)); (err == nil) != passes {
						f.t.Errorf("%s ends with %v", word, err)
					}
				}
				expect("edit-before", true)
				f.toys[sender].outpaced.Store(true)
				expect("edit-that-outpaces", false)
				expect("erasure", true)
				f.toys[sender].outpaced.Store(false)
				expect("edit-in-step", true)
				f.toys[sender].outpaced.Store(true)
				finish()
				expect("edit-after-the-copy", true)
			})
		})
	}
}

// The sender's own state is replaced while its copy waits to go on. The toy panics if it is given an entry that its state includes.
func TestACopyWhoseSenderIsReplacedBeforeItGoesOnIsBegunAgain(t *testing.T) {
	simulated(t, 3, cluster.Config{Shards: 1, TrimBytes: 1 << 10, LogAge: 10 * time.Second}, func(f *fleet) {
		leader, follower, third := f.roles(0)
		var copies atomic.Int32
		f.leaveBehind(follower, func() { copies.Add(1) })
		sender := f.node(leader)
		f.toys[leader].outdated.Store(new(func() { must.Do(f.t, sender.Rebuild(0)) }))
		f.start(follower)
		time.Sleep(2 * time.Minute)
		f.write(third, 10)
		f.settle()
		if f.verifyReplicas(); copies.Load() < 2 || f.toys[leader].outdated.Load() != nil {
			f.t.Errorf("it has begun %d copies", copies.Load())
		}
	})
}
