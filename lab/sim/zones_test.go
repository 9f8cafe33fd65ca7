package sim

import (
	"slices"
	"testing"
	"time"
)

// A node hands its replicas to another in its zone. A second zone goes down before that, or at some moment of it.
func TestNoZoneBecomesAQuorumWhileAReplicaMovesWithinIt(t *testing.T) {
	for changes := range 8 {
		w := newWorld(Config{Seed: 1, Shards: 1, Replicas: 3, Nodes: 4, Founders: 3, Zones: true, DeadAfter: 10 * time.Second, KeepBytes: 1 << 20})
		leaver, other, away, heir := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]
		err := w.guard(func() {
			w.check(w.await(recoveryLimit, w.whole))
			w.load(50 * time.Millisecond)
			if changes == 0 {
				away.crash(false)
				w.run(5 * time.Second)
			}
			heir.start()
			for w.newestMap().Node(heir.address) == nil {
				w.run(time.Millisecond)
			}
			w.setLeaving(leaver, true)
			w.onChange = func(n *node, group uint64) { w.interrupted = w.interrupted || n == other && group == shard }
			for range changes {
				w.run(5 * time.Second)
			}
			w.onChange = nil
			away.crash(false)
			w.run(5 * time.Second)
			w.mustServe(20*time.Second, "a zone is down")
			w.check(heir.process.core.CatchingUp())
			r := other.process.core.Replica(shard)
			voters := r.Status().Voters
			w.must(len(voters) == 2 && slices.Contains(voters, r.ID), "the voters are %v, and only %d is in another zone", voters, r.ID)
			away.start()
			w.check(w.await(recoveryLimit, w.whole))
		})
		if err != nil {
			t.Errorf("after %d changes of members: %v", changes, err)
		}
	}
}
