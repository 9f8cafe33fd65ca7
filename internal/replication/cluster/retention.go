package cluster

import (
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
	"github.com/shapeshift-sync/shapeshift/internal/replication/wal"
)

// A node usually keeps a minute or so of its log. While a replica is away it keeps all that the replica will need, as far as
// the disk and erasures allow. journal/long-absences.md has the measurements.
const (
	// maxKeptLogBytes bounds the log that a node usually keeps for followers that lag, since a start reads all of that.
	maxKeptLogBytes = 512 << 20
	// lowDiskLogBytes is what it keeps while its disk is low.
	lowDiskLogBytes = 1 << 20

	// For a replica that is away it takes one part in absenceShare of the room that the disk would have with no log. It also stops at
	// absenceStates times the size of the state, since a copy of that is then quicker.
	absenceShare, absenceStates = 4, 2
	// stateInterval is how often it measures the state meanwhile.
	stateInterval = 10 * time.Second

	// The loop spends one part in readShare of its time at most on reading old entries for others, and readBurst on end.
	readShare = 4
	readBurst = 10 * time.Millisecond
)

// retention is what a node knows for deciding how much of its log to keep.
type retention struct {
	mu                    sync.Mutex
	freeBytes, stateBytes uint64
	measured              time.Time // when the state last was
	isAwaiting            bool      // a replica is away
	// The log that was written from clean until checked is known to have no erased value.
	clean, checked time.Time
}

// VouchForLog says that nothing was erased from the node's replicas between two times. While a replica is away, the entries from
// after the first may then outlive [Config.LogAge]. The caller must repeat this several times in each LogAge.
func (n *Node) VouchForLog(since, until time.Time) {
	r := &n.retention
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.checked = until; since.After(r.clean) {
		r.clean = since
	}
}

// noteDropped is for a replica that has moved away. Its entries stay in the log, and no erasure of their values would be seen here.
func (r *retention) noteDropped() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clean = time.Now()
}

// noteRoom takes the free space on the disk, and measures the state if that is needed and due.
func (n *Node) noteRoom(freeBytes uint64) {
	r := &n.retention
	r.mu.Lock()
	r.freeBytes = freeBytes
	isDue := r.measured.IsZero() || r.isAwaiting && time.Since(r.measured) > stateInterval
	r.mu.Unlock()
	if !isDue {
		return
	}
	var bytes uint64
	names, _ := n.config.FS.List(n.config.path(stateDir)) // not every Machine has one
	for _, name := range names {
		if info, err := n.config.FS.Stat(n.config.FS.PathJoin(n.config.path(stateDir), name)); err == nil {
			bytes += uint64(info.Size())
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stateBytes, r.measured = bytes, time.Now()
}

func (l *loop) keptLogBytes() uint64 {
	n := l.node
	switch {
	case n.room.Load() != roomy:
		return min(n.config.TrimBytes, lowDiskLogBytes)
	case n.layout.Load().Replicas == 1:
		return 2 * n.config.TrimBytes // nobody follows, so this only spares the state a flush
	}
	return min(n.config.TrimBytes*uint64(max(len(l.core.Replicas()), 1)), max(maxKeptLogBytes, n.config.TrimBytes))
}

// expiries returns how far each group's log is to be trimmed. Of two for one group, the later stands.
func (l *loop) expiries() []wal.Expiry {
	n, r, log, now := l.node, &l.node.retention, l.node.storage.log, time.Now()
	usual, shelved, doubted := l.keptLogBytes(), uint64(0), now
	r.mu.Lock()
	if r.isAwaiting = n.room.Load() == roomy && l.core.AwaitsAbsentee(); r.isAwaiting {
		shelved = min(n.config.AbsenceBytes, (r.freeBytes+log.Size())/absenceShare, absenceStates*(r.stateBytes+maxKeptLogBytes))
		if shelved > usual && now.Sub(r.checked) < n.config.LogAge/3 {
			doubted = r.clean
		}
	}
	r.mu.Unlock()
	trims := log.Expire(usual, shelved)
	// After a long outage all of the log is old, so the other replicas are first given a while to catch up from it.
	if age := n.config.LogAge; age > 0 && now.Sub(n.storage.began) > age/3 {
		trims = append(log.Outdated(now.Add(-age), doubted), trims...)
	}
	return trims
}

// A logReader lets the core read the log, and keeps a follower that is far behind from taking all of the loop's time. Only the loop uses it.
type logReader struct {
	*wal.Log
	paid time.Time // when the reads so far will have had their share
}

func (r *logReader) Entries(group, low, high uint64, maxBytes int) []replica.Entry {
	began := time.Now()
	entries := r.Log.Entries(group, low, high, maxBytes)
	// A read during which the process was paused must not hold up the next for long.
	r.paid = began.Add(min(max(r.paid.Sub(began), 0)+readShare*time.Since(began), time.Second))
	return entries
}

func (r *logReader) hasTime() bool { return time.Until(r.paid) < readShare*readBurst }
