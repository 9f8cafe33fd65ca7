package lead

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// leading is a cluster that counts how often it is asked what the node leads.
type leading struct {
	Cluster
	shards map[uint32]bool
	asked  int
}

func (c *leading) Leads(shard uint32) bool            { c.asked++; return c.shards[shard] }
func (*leading) HandleAtLeader(cluster.LeaderHandler) {}

func TestIdleSpacesAreCountedAndTidiedWithoutBeingWalked(t *testing.T) {
	c := &leading{shards: map[uint32]bool{0: true, 1: true}}
	l := New(Config{Cluster: c})
	use := func(i int, at time.Time) {
		q := l.queueOf(spaceID{uint32(i % 2), fmt.Sprint("north:", i)})
		q.memos.bytes, q.memos.measured = 10, at
		l.count(q)
		l.rest(q)
	}
	expect := func(when string, all, busy int) {
		t.Helper()
		if got, _ := l.BusyMemoBytes(); got != busy || l.MemoBytes() != all {
			t.Errorf("%s, %d bytes of %d are busy, and not %d of %d", when, got, l.MemoBytes(), busy, all)
		}
	}
	for i := range 1000 {
		use(i, time.Now().Add(-time.Hour))
	}
	expect("after an hour", 10000, 0)
	if l.Tidy(); c.asked > 2 || l.idle.recent.Len() > 0 {
		t.Errorf("it has asked %d times about two shards, and would look at %d queues again", c.asked, l.idle.recent.Len())
	}
	use(0, time.Now().Add(time.Hour))
	use(1, time.Now().Add(time.Hour))
	expect("with two in use", 10000, 20)
	c.shards[1] = false
	l.Tidy()
	expect("with one shard left", 5000, 10)
}
