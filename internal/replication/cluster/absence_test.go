package cluster_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

const logAge = 15 * time.Second

// An absence is a follower that is away for many times as long as the log usually lasts, in bytes and in time.
type absence struct {
	*fleet
	away, leader, third int
	erased              time.Time
	copies              atomic.Int32
}

func playAbsence(t *testing.T, absenceBytes uint64, story func(a *absence)) {
	simulated(t, 3, cluster.Config{Shards: 2, TrimBytes: 8 << 10, AbsenceBytes: absenceBytes, LogAge: logAge}, func(f *fleet) {
		a := &absence{fleet: f, erased: time.Now()}
		a.leader, a.away, a.third = f.roles(0)
		a.pass(3 * logAge)
		f.crash(a.away)
		f.toys[a.away] = &toys{files: f.disks[a.away]}
		f.toys[a.away].whileRestoring.Store(new(func() { a.copies.Add(1) }))
		story(a)
	})
}

// pass writes for a while, and vouches for the logs as a node's eraser does.
func (a *absence) pass(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second) {
		a.write(a.leader, 5)
		for _, i := range a.running() {
			a.node(i).VouchForLog(a.erased, time.Now())
		}
	}
}

// comeBack returns how many shards the follower has copied whole.
func (a *absence) comeBack() int32 {
	a.start(a.away)
	a.pass(logAge)
	a.settle()
	a.verifyReplicas()
	return a.copies.Load()
}

func (a *absence) logFiles(node int) (all [][]byte) {
	for _, name := range must.Get(a.disks[node].List("/data/log")) {
		content, _ := readFile(a.disks[node], "/data/log/"+name)
		all = append(all, content)
	}
	return all
}

func (a *absence) hasSecret() bool {
	return bytes.Contains(slices.Concat(slices.Concat(a.logFiles(a.leader), a.logFiles(a.third))...), []byte("secret"))
}

func TestAReplicaThatWasLongAwayCatchesUpFromTheLog(t *testing.T) {
	playAbsence(t, 1<<30, func(a *absence) {
		a.pass(5 * logAge)
		a.crash(a.leader)
		a.start(a.leader)
		a.pass(5 * logAge)
		kept := len(slices.Concat(a.logFiles(a.third)...))
		if copies := a.comeBack(); copies > 0 {
			a.t.Errorf("it has copied %d shards", copies)
		}
		if left := len(slices.Concat(a.logFiles(a.third)...)); left > kept/4 {
			a.t.Errorf("of the %d bytes that were kept for it, %d are left", kept, left)
		}
	})
}

func TestTheLogThatIsKeptForAnAbsentReplicaIsBounded(t *testing.T) {
	playAbsence(t, 64<<10, func(a *absence) {
		a.pass(10 * logAge)
		if size := len(slices.Concat(a.logFiles(a.leader)...)); size > 32<<10 {
			a.t.Errorf("the log is of no use to it any more, and has %d bytes", size)
		}
		if a.comeBack() == 0 {
			a.t.Error("it has copied no shard")
		}
	})
}

func TestAnErasedValueLeavesTheLogAlthoughAReplicaIsAway(t *testing.T) {
	for name, then := range map[string]func(*absence){
		"it is erased":   func(a *absence) { a.erased = time.Now(); a.pass(2*logAge + time.Second) },
		"nobody vouches": func(a *absence) { time.Sleep(logAge) },
	} {
		t.Run(name, func(t *testing.T) {
			playAbsence(t, 1<<30, func(a *absence) {
				a.pass(logAge)
				must.Get(a.node(a.leader).Propose(a.context(), 0, []byte("a secret")))
				if a.pass(3 * logAge); !a.hasSecret() {
					a.t.Fatal("the entry was not kept")
				}
				if then(a); a.hasSecret() {
					a.t.Error("the entry is still in a log")
				}
				a.comeBack()
			})
		})
	}
}
