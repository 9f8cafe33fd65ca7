package cluster_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

var (
	firstSeed = flag.Uint64("cluster.seed", 1, "first seed of TestRandomFaults")
	seeds     = flag.Uint64("cluster.seeds", 2, "runs of TestRandomFaults")
	rounds    = flag.Int("cluster.rounds", 4, "rounds of faults in each run of TestRandomFaults")
)

// TestRandomFaults writes and reads through every node while rounds of faults go by. A round may
// crash or cut off any nodes, in the middle of a move, and harms at most one disk. The seed fixes
// the faults, though not the moment at which each lands.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		for _, refuses := range []bool{false, true} {
			name := fmt.Sprint("seed ", seed, " refusing ", refuses)
			t.Run(name, func(t *testing.T) { runStorm(t, seed, refuses, false) })
			t.Run(name+" flushed", func(t *testing.T) { runStorm(t, seed, refuses, true) })
		}
	}
}

func runStorm(t *testing.T, seed uint64, refuses, flushes bool) {
	nodes := 3 + 2*int(seed%2)
	f := newFleet(t, nodes, cluster.Config{Shards: 3, TrimBytes: 8 << 10, DeadAfter: 3 * time.Second})
	f.wires.refuses.Store(refuses)
	s := &storm{fleet: f, random: rand.New(rand.NewPCG(seed, 0)), size: nodes, olds: map[int]*disk{}, flushes: flushes}
	stop := s.load()
	defer stop()
	for range *rounds {
		s.round()
	}
	stop()
	f.verify()
	f.verifyReplicas()
	t.Logf("%d crashes, %d harmed disks, %d partitions, %d removals, %d writes read back",
		s.crashes, s.harmed, s.partitions, s.removals, s.checked.Load())
}

type storm struct {
	*fleet
	random *rand.Rand
	size   int
	olds   map[int]*disk // an earlier copy of each node's disk
	// flushes makes every other node's state durable, unasked, just before its power is cut.
	flushes bool

	crashes, harmed, partitions, removals int
	checked                               atomic.Int64
}

// load runs clients that write through one node and at once read that write through another.
func (s *storm) load() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for client := range 2 * s.base.Shards {
		clients.Go(func() {
			for ctx.Err() == nil {
				s.writeAndRead(ctx, uint32(client%s.base.Shards))
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	return func() { cancel(); clients.Wait() }
}

func (s *storm) writeAndRead(ctx context.Context, shard uint32) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	writer, reader := s.node(rand.IntN(s.size)), s.node(rand.IntN(s.size))
	if writer == nil || reader == nil {
		return
	}
	word, err := s.put(ctx, writer, shard, 100)
	if err == nil {
		var answer []byte
		if answer, err = reader.Query(ctx, shard, []byte("?"+word)); err == nil && string(answer) != word {
			s.t.Errorf("%s did not see %s in shard %d", reader.Self().Address, word, shard)
		} else if err == nil {
			s.checked.Add(1)
		}
	}
	if err != nil && ctx.Err() == nil && !errors.Is(err, cluster.ErrClosed) {
		s.t.Errorf("a fault reached the caller: %v", err)
	}
}

func (s *storm) linger(most time.Duration) { time.Sleep(time.Duration(s.random.Int64N(int64(most)))) }

func (s *storm) round() {
	order := s.random.Perm(s.size)
	victim, lagging := order[0], order[1]
	if s.olds[victim] == nil || s.random.IntN(2) == 0 {
		s.olds[victim] = s.disks[victim].synced()
	}
	leaver := s.random.IntN(s.size)
	removes := s.size > 3 && s.random.IntN(2) == 0
	if removes {
		s.removals++
		must.Do(s.t, s.node(victim).RemoveNodes(s.context(), address(leaver)))
	}
	s.linger(time.Second)
	if s.random.IntN(2) == 0 {
		s.partitions++
		s.wires.isolate(address(lagging), true)
		s.linger(2 * time.Second)
	}

	crashed := append([]int{victim}, order[2:2+s.random.IntN(s.size-1)]...)
	if s.random.IntN(4) == 0 {
		crashed = append(crashed, lagging)
	}
	for _, i := range crashed {
		if s.flushes && i%2 == 0 {
			must.Do(s.t, s.toys[i].flush())
		}
	}
	s.crash(crashed...)
	s.crashes += len(crashed)
	s.wires.isolate(address(lagging), false)
	if names := slices.Sorted(maps.Keys(harms)); s.random.IntN(4) > 0 {
		s.harmed++
		name := names[s.random.IntN(len(names))]
		s.disks[victim] = harms[name](s.t, s.disks[victim], s.olds[victim].synced())
	}
	for _, i := range crashed {
		s.start(i)
		s.linger(time.Second)
	}
	if removes {
		must.Do(s.t, s.node(victim).AddNodes(s.context(), address(leaver)))
	}
	s.settle()
}
