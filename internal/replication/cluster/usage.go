package cluster

import (
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

const (
	// pushWork is what a push costs besides its edits, in edits of a backlog: its own packets, its transaction and its part of a commit.
	pushWork = 7
	// A push is late by as much as it takes over promptAnswer, up to mostLateness. That shows a queue which is too short to be there at each look.
	promptAnswer, mostLateness = 150 * time.Millisecond, time.Second
	// usageSamples is over how many seconds a node's usage is averaged.
	usageSamples = 3
	// A node that uses strainedBusy of its CPU is strained. It then turns away the devices of a shard that the map has given to another within givenAwayFor.
	strainedBusy = 0.8
	givenAwayFor = 3 * time.Minute
)

// A workCount counts the work that this node's devices have brought for one shard, and how much of that has been answered.
type workCount struct {
	asked, done atomic.Uint64
	// late is the sum of the answered work times the milliseconds by which it was late.
	late atomic.Uint64
	// ownAt is when the map last had this node lead the shard.
	ownAt atomic.Pointer[time.Time]
}

// Work is that of one push. The zero value is none.
type Work struct {
	count *workCount
	units uint64
	began time.Time
}

// BeginWork notes that a push has arrived for a shard, so that leaders can be spread by their load. The caller must end it once.
func (n *Node) BeginWork(shard uint32, edits int) Work {
	group, ok := n.groupOf(shard)
	if !ok {
		return Work{}
	}
	w := Work{&n.groups[group].work, uint64(pushWork + edits), time.Now()}
	w.count.asked.Add(w.units)
	return w
}

// End notes that the push has been answered, or given up.
func (w Work) End() {
	if w.count == nil {
		return
	}
	w.count.done.Add(w.units)
	if late := time.Since(w.began) - promptAnswer; late > 0 {
		w.count.late.Add(w.units * uint64(min(late, mostLateness).Milliseconds()))
	}
}

// IsRidOf reports whether a shard is led elsewhere in order to spare this node, which is slow or short of CPU. Its devices are then
// better off with a second handshake than with having their work forwarded.
func (n *Node) IsRidOf(shard uint32) bool {
	group, ok := n.groupOf(shard)
	if !ok || n.Leads(shard) {
		return false
	}
	m := n.layout.Load()
	if self := m.Node(n.config.Advertise); self != nil && self.Slow {
		return true
	}
	ownAt := n.groups[group].work.ownAt.Load()
	wasOwn := m.Groups[group].Leader != n.config.Advertise && ownAt != nil && time.Since(*ownAt) < givenAwayFor
	return wasOwn && n.isStrained()
}

func (n *Node) isStrained() bool {
	usage := n.usage.Load()
	return usage != nil && usage.Busy >= strainedBusy
}

func (n *Node) totalWork(read func(*workCount) uint64) (sum uint64) {
	if isClosed(n.formed) {
		for group := range n.layout.Load().Groups {
			sum += read(&n.groups[group].work)
		}
	}
	return sum
}

// A workSample is a node's totals at one moment.
type workSample struct {
	at     time.Time
	cores  CoreTimes
	shards map[int]shardSample // by group
}

type shardSample struct {
	asked, done, late uint64
	leads             bool
}

func (n *Node) sampleWork(cores CoreTimes) workSample {
	s := workSample{time.Now(), cores, map[int]shardSample{}}
	for group, v := range n.views {
		if count := &n.groups[group].work; group != placement.Directory {
			done := count.done.Load() // first, so that it is no more than what is asked
			s.shards[int(group)] = shardSample{count.asked.Load(), done, count.late.Load(), v.leads()}
			if n.layout.Load().Groups[group].Leader == n.config.Advertise {
				count.ownAt.Store(new(s.at))
			}
		}
	}
	return s
}

// usageOver describes the time between the first of some samples and the last. It leaves out a replica that is newer than that.
func usageOver(samples []workSample) *placement.Usage {
	first, before, last := samples[0], samples[len(samples)-2], samples[len(samples)-1]
	seconds := last.at.Sub(first.at).Seconds()
	usage := &placement.Usage{Busy: busyBetween(first.cores, last.cores), Stolen: useBetween(first.cores, last.cores).Stolen}
	for group, to := range last.shards {
		from, isOld := first.shards[group]
		if !isOld {
			continue
		}
		led := 0
		for _, s := range samples[1:] {
			if s.shards[group].leads {
				led++
			}
		}
		lasting := min(to.asked-to.done, before.shards[group].asked-before.shards[group].done)
		usage.Shards = append(usage.Shards, placement.ShardUsage{
			Group: group, Asked: int(float64(to.asked-from.asked) / seconds), Done: int(float64(to.done-from.done) / seconds),
			Queued: max(int(lasting), int(float64(to.late-from.late)/1000/seconds)), Led: float64(led) / float64(len(samples)-1),
		})
	}
	return usage
}
