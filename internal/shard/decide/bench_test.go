package decide_test

import (
	"context"
	"flag"
	"fmt"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

var (
	crewCount = flag.Int("crews", 30, "how many spaces a benchmark has")
	fullOnly  = flag.Bool("full", false, "turn the shortcuts off, to time that or to tell whose fault a difference is")
	awaited   = flag.Bool("awaited", false, "resolve every run ahead, as a leader does while others wait for the space")
	coldStart = flag.Bool("cold", false, "benchmark a leader that has just taken over")
	wasDeputy = flag.Bool("deputy", false, "with -cold, have it warm up first, as a deputy does")
)

// BenchmarkLeader times a leader from a request's bytes to its proposal's, without the replicas. Run it with -cpu 1 -benchtime 1x, so that
// the time includes the garbage collector's. A profile has the label phase=timed.
func BenchmarkLeader(b *testing.B) {
	for _, load := range []load{
		{name: "storm", returning: 0.37, backlogs: []int{2000, 600, 600, 600}, folded: 6000, tail: 3000, gap: 4.5},
		{name: "weeks", returning: 0.28, backlogs: []int{2000}, folded: 9500, tail: 6000, gap: 4.5, isLongAway: true},
		{name: "live", folded: 6000, tail: 3000, gap: 1},
		{name: "hot", crew: 200, folded: 6000, tail: 3000, gap: 1, merges: true},
		{name: "storm-merging", returning: 0.37, backlogs: []int{2000, 600, 600, 600}, folded: 6000, tail: 3000, gap: 4.5, merges: true},
		{name: "weeks-merging", returning: 0.28, backlogs: []int{2000}, folded: 9500, tail: 6000, gap: 4.5, isLongAway: true, merges: true},
		{name: "live-rules", folded: 6000, tail: 3000, gap: 1, merges: true, hasRules: true},
		{name: "storm-rules", returning: 0.37, backlogs: []int{2000, 600, 600, 600}, folded: 6000, tail: 3000, gap: 4.5, merges: true, hasRules: true},
		{name: "hot-crew", crew: 150, returning: 1, backlogs: []int{1500}, rarelyDeletes: true},
		{name: "hot-crew-merging", crew: 150, returning: 1, backlogs: []int{1500}, rarelyDeletes: true, merges: true},
	} {
		b.Run(load.name, func(b *testing.B) {
			crews := *crewCount
			if load.crew > 0 {
				crews = 1
			}
			for range b.N {
				load.measure(b, crews)
			}
		})
	}
}

// A bench is one shard, whose cache is too small to keep a space's pages from one backlog to the next.
type bench struct {
	*shardtest.Shard
	decider  *decide.Decider
	standbys *marks.Standbys
}

func newBench(b *testing.B, load *load) bench {
	config := machine.Config{CacheBytes: 16 << 20}
	if load.hasRules { // as much for each space as a node has that leads 1,700
		config.CacheBytes = int64(*crewCount) * store.DefaultCacheBytes / 1700
	}
	s := shardtest.New(b, load.catalog(), shardtest.Config{Store: config})
	standbys := marks.NewStandbys(1 << 30)
	return bench{s, decide.New(decide.Config{Leader: s.Leader, Quotas: quota.Default, Standbys: standbys}), standbys}
}

// takeOver leaves the leader as a new one would be for a space.
func (b bench) takeOver(name string) {
	b.Do(name, (*lead.Tx).DropMemos)
	b.Leading().Store.Replica(shardtest.ID).Cache.Forget(name)
	if *wasDeputy {
		b.View(name, func(v *space.View) {
			b.standbys.Follow(v)
			v.UnpackAhead(func(int) bool { return true })
		})
	}
}

func (b bench) call(request []byte) {
	if reply := must.Get(decide.DecodeReply(must.Get(b.Leader.Call(context.Background(), shardtest.ID, decide.Method, request)))); reply.Stop != decide.NotStopped {
		panic(fmt.Sprint("stopped by ", reply.Stop))
	}
}

// measure plays each crew's history on a shard, while it makes the pushes that follow. Those go to a copy, which is then dropped.
func (l *load) measure(b *testing.B, crews int) {
	timed := newBench(b, l)
	var pushes []push
	for i := range crews {
		pushes = append(pushes, l.play(b, timed, i)...)
	}
	slices.SortFunc(pushes, func(a, b push) int { return int(1e6 * (a.at - b.at)) })
	if *fullOnly {
		timed.decider.TakeFullSteps()
	}
	if *awaited {
		timed.decider.AlwaysForecast()
	}
	for i := 0; *coldStart && i < crews; i++ {
		timed.takeOver(crewName(i))
	}
	var replicas, leader, live, first time.Duration
	var edits, lives, proposed int
	timed.Intercept = func(proposal []byte) (result []byte, err error) {
		began := time.Now()
		pprof.Do(context.Background(), pprof.Labels("phase", "replicas"), func(context.Context) { result, err = timed.Propose(proposal) })
		replicas, proposed = replicas+time.Since(began), proposed+len(proposal)
		return result, err
	}
	begun := map[string]bool{}
	shortcuts, _ := timed.decider.Applied()
	runtime.GC()
	pprof.Do(context.Background(), pprof.Labels("phase", "timed"), func(context.Context) {
		for _, p := range pushes {
			began, before := time.Now(), replicas
			timed.call(p.request)
			took := time.Since(began) - (replicas - before)
			if leader, edits = leader+took, edits+p.edits; p.edits == 1 {
				live, lives = live+took, lives+1
			}
			if !begun[p.space] {
				begun[p.space], first = true, first+took
			}
		}
	})
	after, _ := timed.decider.Applied()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(leader.Seconds()*1e6/float64(edits), "µs/edit")
	b.ReportMetric(live.Seconds()*1e6/float64(max(lives, 1)), "µs/live")
	b.ReportMetric((leader-live).Seconds()*1e6/float64(max(edits-lives, 1)), "µs/backlog")
	b.ReportMetric(first.Seconds()*1e6/float64(crews), "µs/first")
	b.ReportMetric(100-100*float64(after-shortcuts)/float64(edits), "%read")
	b.ReportMetric(float64(proposed)/float64(edits), "B/edit")
	b.ReportMetric(float64(timed.Leader.MemoBytes())/1024/float64(crews), "KB/space")
}
