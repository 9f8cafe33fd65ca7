package cluster_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// Rule 2 of the fence. Raft would commit the promotion, though neither follower could tell a
// restarting replica that there is one more voter to ask.
func TestNoPromotionUntilAQuorumHasStoredTheList(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 3, DeadAfter: time.Hour})
	status := f.settle()
	withDirectory := func(s cluster.ShardStatus) bool { return s.Leader == status.Directory.Leader }
	shard := uint32(slices.IndexFunc(status.Placement, withDirectory))
	leader, second, third := f.roles(shard)
	thawSecond, thawThird := f.node(second).FreezeMap(), f.node(third).FreezeMap()
	thaw := sync.OnceFunc(func() { thawSecond(); thawThird() })
	defer thaw()

	f.replace(second, 3)
	f.eventually(func() error {
		if _, voters := f.node(leader).Route(shard); !slices.Contains(voters, address(3)) {
			return errors.New("the map does not list the new voter")
		}
		return nil
	})
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if f.node(leader).Votes(shard, f.node(3).MemberID(shard)) {
			t.Fatal("the new voter was promoted, and only the leader has stored the list that names it")
		}
	}
	thaw()
	f.awaitGone(second)
	f.write(leader, 1)
	f.verifyReplicas()
}

// Rule 2 again. A member that has been dropped is not asked what it was promised, so it could hold
// a vote that a replica has forgotten, and lead on the strength of it.
func TestADroppedMemberIsNotHeard(t *testing.T) {
	f := newFleet(t, 3, cluster.Config{Shards: 1})
	dropped := f.node(2).MemberID(0)
	f.replace(2, 5)
	f.awaitGone(2)
	f.crash(2) // once it learns that it was removed it is never ready, and roles would wait for it
	leader, follower, _ := f.roles(0)
	f.node(follower).HearFromLeader(0, dropped, "phantom ")
	f.write(leader, 3)
	f.verifyReplicas()
	for _, addr := range []string{address(leader), address(follower)} {
		answer, err := f.node(leader).QueryReplica(f.context(), addr, 0, []byte("?phantom"))
		if must.Do(t, err); string(answer) == "phantom" {
			t.Errorf("%s has applied an entry that no quorum holds", addr)
		}
	}
}
