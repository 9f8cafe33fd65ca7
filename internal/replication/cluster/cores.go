package cluster

import (
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

// How far back a coreUse looks. Most hosts steal for a few seconds now and then, which is over before
// shards and devices could move.
const (
	idleSeconds   = 10
	stolenSeconds = 30
)

// CoreTimes are the seconds that the cores which a node may run on have spent so far: at work, with nothing to
// do, and kept waiting by the host of a virtual machine.
type CoreTimes struct {
	Busy, Idle, Stolen float64
	// Own is what this process has used, and Share is the part of the cores that it may use, as in a container. Zero means all.
	Own, Share float64
	// Waited is for how long its threads have been ready to run, and have had no core.
	Waited float64
}

// readCoreTimes returns zeros on any system but Linux.
func readCoreTimes() CoreTimes {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return CoreTimes{}
	}
	stat, _ := proc.Stat()
	self, err := proc.Self()
	if err != nil {
		return CoreTimes{}
	}
	status, _ := self.NewStatus()
	times, cores := CoreTimes{Own: pause.ProcessorTime().Seconds()}, 0
	for core, t := range stat.CPU {
		// Some containers number the cores anew, and list only their own.
		if len(stat.CPU) <= len(status.CpusAllowedList) || slices.Contains(status.CpusAllowedList, uint64(core)) {
			times.Busy += t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ
			times.Idle, times.Stolen, cores = times.Idle+t.Idle+t.Iowait, times.Stolen+t.Steal, cores+1
		}
	}
	times.Share = float64(runtime.GOMAXPROCS(0)) / float64(max(cores, 1))
	threads, _ := proc.AllThreads(self.PID)
	for _, thread := range threads {
		waits, _ := thread.Schedstat() // the thread may have ended, or the kernel may not count
		times.Waited += time.Duration(waits.WaitingNanoseconds).Seconds()
	}
	return times
}

// A coreUse says how a machine's cores have fared lately.
type coreUse struct {
	// Stolen is the share of the time that it asked for and did not get. Unlike a delay, that does not
	// rise with its own work or fall when it sheds some.
	Stolen float64
	// Idle is the share of its time that it had no use for.
	Idle float64
}

func useBetween(from, to CoreTimes) coreUse {
	busy, idle, stolen := to.Busy-from.Busy, to.Idle-from.Idle, to.Stolen-from.Stolen
	total := busy + idle + stolen
	if total <= 0 {
		return coreUse{}
	}
	// A machine that asks for very little says little of its host.
	use := coreUse{Stolen: stolen / max(busy+stolen, total/4), Idle: idle / total}
	if allowed := to.Share * total; allowed > 0 { // idle cores that the node may not use are of no help to it
		use.Idle = max(min(use.Idle, 1-(to.Own-from.Own)/allowed-stolen/total), 0)
	}
	return use
}

// busyBetween returns the share that a node has used of the CPU that it could get. Two figures bound that. The time for which its threads
// ran or waited to run is too much on a machine with idle cores, since each wakes late. The time that was not idle is too much
// beside a process that would have given way.
func busyBetween(from, to CoreTimes) float64 {
	busy, stolen := to.Busy-from.Busy, to.Stolen-from.Stolen
	allowed := to.Share * (busy + stolen + to.Idle - from.Idle)
	if allowed <= 0 || busy <= 0 {
		return 0
	}
	wanted := (to.Own-from.Own)*(1+stolen/busy) + max(to.Waited-from.Waited, 0)
	return min(wanted/allowed, 1-useBetween(from, to).Idle)
}

func (n *Node) coreUse() coreUse {
	if use := n.cores.Load(); use != nil {
		return *use
	}
	return coreUse{}
}

func (n *Node) watchCores() {
	var recent []CoreTimes
	var samples []workSample
	for live := true; live; live = pause.For(n.ctx, time.Second) {
		times := n.config.Cores()
		recent, samples = append(recent, times), append(samples[max(len(samples)-usageSamples, 0):], n.sampleWork(times))
		if len(samples) > usageSamples {
			n.usage.Store(usageOver(samples))
		}
		if len(recent) > idleSeconds {
			recent = recent[max(0, len(recent)-1-stolenSeconds):]
			last := len(recent) - 1
			use := useBetween(recent[last-idleSeconds], recent[last])
			use.Stolen = useBetween(recent[0], recent[last]).Stolen
			n.cores.Store(&use)
		}
	}
}
