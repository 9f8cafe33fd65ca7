package upkeep

import (
	"runtime"
	"time"
)

const (
	// measureEvery is how often the load is measured.
	measureEvery = time.Second

	// A storm begins when a node applies more than stormEditsPerCore each second, and ends at half of that, so that a lull does not
	// start every fold. A fold meanwhile waits until the tail is stormTail intervals long.
	stormEditsPerCore = 8000
	stormTail         = 1.5

	// People are at work while more than busyChangesPerCore small changes are applied each second.
	busyChangesPerCore = 50
	// Crowding rises from 0 to 1 between these rates of them. A few writers who each wait for their last edit never reach the first.
	calmChangesPerCore, crowdedChangesPerCore = 1000, 2500

	// Folds lag when the tails that wait for one are more than easyTail intervals long on average. A tail
	// counts for no more than longTail, and the average is over at least fewTails, so that a few
	// spaces cannot slow down everybody's backlogs.
	easyTail, longTail = stormTail + 1, 16
	fewTails           = 32
)

// A tally counts events, and keeps a moving average of their rate.
type tally struct {
	count uint64 // since it was last measured
	rate  float64
}

// measure returns how many there have lately been each second.
func (t *tally) measure(elapsed time.Duration) float64 {
	t.count, t.rate = 0, (t.rate+float64(t.count)/elapsed.Seconds())/2
	return t.rate
}

// A Load says how busy a node is, so that other work can yield to it.
type Load struct {
	// Storm says that edits are arriving so fast that work which nobody waits for should be put off.
	Storm bool
	// Busy says that people are at work, whose edits should not wait for the CPU.
	Busy bool
	// Crowding says, from 0 to 1, how much is to be saved by making their edits wait for one another.
	Crowding float64
	// Pressure says how short of CPU the node is while they work. It is 0 if nothing waits for a core, and at most 1.
	Pressure float64
	// FoldLag is 0 while folds keep up, and then 1 for each further interval by which the tails that wait
	// for one have grown.
	FoldLag float64
}

// Load returns how hard the node is pressed. It can be a second old.
func (u *Upkeep) Load() Load { return *u.load.Load() }

// measureLoad is called at intervals, with the time since the last call.
func (u *Upkeep) measureLoad(elapsed time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.measures++
	u.unwatch(u.isAtRest)
	u.measureShortage(u.memory())
	var tails, intervals float64
	for _, s := range u.watched {
		if u.foldIsDue(s) && u.mayWorkOn(s) {
			tails, intervals = tails+1, intervals+min(u.tailIntervals(s, stormFoldBytes), longTail)
		}
	}
	cores := float64(runtime.GOMAXPROCS(0))
	stormRate := stormEditsPerCore * cores
	if u.Load().Storm {
		stormRate /= 2
	}
	changesPerCore := u.small.measure(elapsed) / cores
	load := Load{
		Storm:    u.edits.measure(elapsed) > stormRate,
		Busy:     changesPerCore > busyChangesPerCore,
		Crowding: min(max(changesPerCore-calmChangesPerCore, 0)/(crowdedChangesPerCore-calmChangesPerCore), 1),
		FoldLag:  max(intervals/max(tails, fewTails)+u.shortage.lag-easyTail, 0),
	}
	if load.Busy {
		load.Pressure = u.gauge.pressure()
	}
	u.load.Store(&load)
}
