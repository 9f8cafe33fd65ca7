package cluster

import (
	"runtime"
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

// CoreTimes are the seconds that all of a machine's cores have spent so far: at work, with nothing to
// do, and kept waiting by the host of a virtual machine.
type CoreTimes struct {
	Busy, Idle, Stolen float64
	// Own is what this process has used, and Share is the part of the cores that it may use, as in a container. Zero means all.
	Own, Share float64
}

// readCoreTimes returns zeros on any system but Linux.
func readCoreTimes() CoreTimes {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return CoreTimes{}
	}
	stat, _ := proc.Stat()
	t := stat.CPUTotal
	return CoreTimes{
		Busy: t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ, Idle: t.Idle + t.Iowait, Stolen: t.Steal,
		Own: pause.ProcessorTime().Seconds(), Share: float64(runtime.GOMAXPROCS(0)) / float64(max(len(stat.CPU), 1)),
	}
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

func (n *Node) coreUse() coreUse {
	if use := n.cores.Load(); use != nil {
		return *use
	}
	return coreUse{}
}

func (n *Node) watchCores() {
	var recent []CoreTimes
	for live := true; live; live = pause.For(n.ctx, time.Second) {
		if recent = append(recent, n.config.Cores()); len(recent) > idleSeconds {
			recent = recent[max(0, len(recent)-1-stolenSeconds):]
			last := len(recent) - 1
			use := useBetween(recent[last-idleSeconds], recent[last])
			use.Stolen = useBetween(recent[0], recent[last]).Stolen
			n.cores.Store(&use)
		}
	}
}
