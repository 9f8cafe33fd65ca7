package cluster

import (
	"runtime"
	"time"
)

// A pass of the loop and a sync of the log each cost about the same whatever they carry. So busy ones are held to an interval, and
// what arrives meanwhile shares one sync, one packet to each peer and one call of each Machine. The intervals lengthen with
// [Config.Crowding]. journal/fixed-costs.md has the measurements.
const (
	passInterval, crowdedPassInterval = 2 * time.Millisecond, 5 * time.Millisecond

	syncInterval = 5 * time.Millisecond
	// crowdedSyncInterval is for a node of one core, and keeps syncs to a hundredth of its time. More cores can afford more.
	crowdedSyncInterval = 20 * time.Millisecond
	// A shard has few large commands in flight, so waiting would limit how fast backlogs are taken in. A write that has one waits
	// only for largeSyncInterval.
	largeSyncInterval = 2 * time.Millisecond

	// burstTurns is how many turns may be taken after a quiet spell before the pace applies.
	burstTurns = 8
)

func (n *Node) passInterval() time.Duration { return n.stretch(passInterval, crowdedPassInterval) }

func (n *Node) syncInterval() time.Duration {
	return n.stretch(syncInterval, max(syncInterval, crowdedSyncInterval/time.Duration(runtime.GOMAXPROCS(0))))
}

func (n *Node) stretch(usual, crowded time.Duration) time.Duration {
	return usual + time.Duration(n.config.Crowding()*float64(crowded-usual))
}

// A pacer lets a goroutine that is seldom busy go at once, and holds a busy one to an interval on average. The interval may differ
// from turn to turn.
type pacer struct {
	last  time.Time // of its last turn
	saved float64   // how many turns it then had left to take at once
}

// delay returns how long the next turn must wait.
func (p *pacer) delay(interval time.Duration) time.Duration {
	return max(time.Duration((1-p.saved)*float64(interval)), 0) - time.Since(p.last)
}

// wait takes the next turn once it is due.
func (p *pacer) wait(interval time.Duration) {
	time.Sleep(p.delay(interval))
	p.take(interval)
}

// take takes the next turn now. One that is early does not delay those after it.
func (p *pacer) take(interval time.Duration) {
	now := time.Now()
	p.last, p.saved = now, max(min(p.saved+float64(now.Sub(p.last))/float64(interval), burstTurns)-1, 0)
}
