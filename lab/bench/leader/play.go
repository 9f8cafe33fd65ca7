package main

import (
	"context"
	"fmt"
	"log"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// spacesLed is how many spaces share the cache of a node of the whole fleet.
	spacesLed = 3400
	// sweptBytes is more than a core's own caches hold.
	sweptBytes = 4 << 20
)

// A shard has one replica, whose clock stands still.
type shard struct {
	*shardtest.Shard
	close func()
}

func newShard(f *fleet, spaces int) *shard {
	s := new(shard)
	s.Shard = shardtest.New(owner{s}, f.catalog, shardtest.Config{
		Store: machine.Config{CacheBytes: int64(spaces) * store.DefaultCacheBytes / spacesLed, ScratchBytes: 8 << 30}, MemoBytes: 8 << 30,
	})
	decide.New(decide.Config{Leader: s.Leader, Quotas: quota.Default, Now: func() time.Time { return time.UnixMilli(shardtest.FirstEpoch) }})
	return s
}

// An owner stands in for the test that would own a shard.
type owner struct{ *shard }

func (owner) Helper()                           {}
func (owner) Fatalf(format string, args ...any) { log.Panicf(format, args...) }
func (o owner) Cleanup(f func())                { o.close = f }

// call fails unless every edit of the request is applied.
func (s *shard) call(request []byte) {
	reply := must(decide.DecodeReply(must(s.Leader.Call(context.Background(), shardtest.ID, decide.Method, request))))
	if reply.Stop != decide.NotStopped {
		log.Panicf("the leader stopped for reason %d", reply.Stop)
	}
	for _, v := range reply.Outcomes[0].Verdicts {
		if v.Code != "" {
			log.Panicf("an edit was rejected as %s: %s", v.Code, v.Reason)
		}
	}
}

// A player has a shard that is ready for the storm.
type player struct {
	*shard
	spaces []string
	storm  []event
	isWarm bool
	swept  []byte
}

// newPlayer plays what comes before the storm. Its leader then has every page in the scratch file, as one has that has led for a while.
func newPlayer(f *fleet, events []event) *player {
	p, before := &player{swept: make([]byte, sweptBytes)}, map[string][]event{}
	for _, e := range events {
		if e.At >= 0 {
			p.storm = append(p.storm, e)
		} else if before[e.Space] = append(before[e.Space], e); len(before[e.Space]) == 1 {
			p.spaces = append(p.spaces, e.Space)
		}
	}
	p.shard = newShard(f, len(p.spaces))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, name := range p.spaces {
		group.Go(func() error { p.prepare(before[name]); return nil })
	}
	check(group.Wait())
	return p
}

func (p *player) prepare(events []event) {
	for _, e := range events {
		if e.Request != nil {
			p.call(e.Request)
			continue
		}
		p.Fold(e.Space)
		p.Do(e.Space, (*lead.Tx).DropMemos)
		p.View(e.Space, func(v *space.View) { v.UnpackAhead(func(int) bool { return true }) })
	}
}

// A cost is what some edits have taken.
type cost struct {
	cpu                             time.Duration
	edits, bytes, objects, proposed int
}

var allocation = []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/allocs:objects"}}

// count adds what the process has used so far, times a sign.
func (c *cost) count(sign int) {
	var now unix.Timespec
	check(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now))
	metrics.Read(allocation)
	c.cpu += time.Duration(int64(sign) * now.Nano())
	c.bytes, c.objects = c.bytes+sign*int(allocation[0].Value.Uint64()), c.objects+sign*int(allocation[1].Value.Uint64())
}

func (c *cost) print(name string) {
	each := func(n int) float64 { return float64(n) / float64(max(c.edits, 1)) }
	fmt.Printf("%-9s%9d%9.2f%9.0f%9.1f%10.0f\n", name, c.edits, each(int(c.cpu))/1e3, each(c.bytes), each(c.objects), each(c.proposed))
}

// sweep empties the core's caches, as a node's other work does between two requests.
//
//go:noinline
func (p *player) sweep() {
	for i := 0; !p.isWarm && i < len(p.swept); i += 64 {
		p.swept[i]++
	}
}

// measure adds the cost of some work, without that of applying its proposals.
func (p *player) measure(c *cost, work func()) {
	p.sweep()
	p.Intercept = func(proposal []byte) ([]byte, error) {
		c.count(+1)
		defer c.count(-1)
		c.proposed += len(proposal)
		return p.Propose(proposal)
	}
	c.count(-1)
	work()
	c.count(+1)
}

// decide plays the storm.
func (p *player) decide() (backlog, live cost) {
	for _, e := range p.storm {
		c := &backlog
		if e.Edits == 1 {
			c = &live
		}
		p.measure(c, func() { p.call(e.Request) })
		c.edits += e.Edits
	}
	return backlog, live
}

// fold folds every space, and charges that to all the edits that were in their tails.
func (p *player) fold() (c cost) {
	for _, name := range p.spaces {
		p.View(name, func(v *space.View) { c.edits += int(v.Head() - v.Folded()) })
		p.measure(&c, func() { p.Fold(name) })
	}
	return c
}

// hashLogs hashes every result and note, however they are packed.
func (p *player) hashLogs() uint64 {
	hash := xxh3.New()
	for _, name := range p.spaces {
		p.View(name, func(v *space.View) {
			for change, notes := range v.Log(0) {
				_, _ = fmt.Fprint(hash, change.Position, must(change.Results.Unpack(wire.MaxUnpackedBytes)), notes)
			}
		})
	}
	return hash.Sum64()
}

// hashPages hashes every record with its ledger and its conflicts, wherever the pages are cut.
func (p *player) hashPages() uint64 {
	hash := xxh3.New()
	for _, name := range p.spaces {
		p.View(name, func(v *space.View) {
			for page := range v.Pages(lens.Key{}) {
				for i, r := range page.Records() {
					conflicts := wire.AppendList(nil, page.Conflicts(r.Key), wire.AppendConflict)
					_, _ = fmt.Fprint(hash, r.Key, r.Body, page.Ledgers()[i], wire.Freeze(conflicts))
				}
			}
		})
	}
	return hash.Sum64()
}
