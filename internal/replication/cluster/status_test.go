package cluster

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
)

// A member that is halfway to its vote is listed among the voters, but its group cannot yet lose another.
func TestAGroupIsNotSettledWhileItsVotesAreChanging(t *testing.T) {
	g := placement.Group{Leader: "a"}
	for i, address := range []string{"a", "b", "c"} {
		g.Members = append(g.Members, placement.Member{ID: uint64(i + 1), Address: address, Voter: true})
	}
	for _, changing := range []bool{false, true} {
		states := map[string]state{}
		for _, member := range g.Members {
			r := replicaState{Group: 1, ID: member.ID, Term: 2, Running: true, Current: true}
			if member.Address == g.Leader {
				r.Leads, r.Voters, r.Changing = true, []uint64{1, 2, 3}, changing
			}
			states[member.Address] = state{Replicas: []replicaState{r}}
		}
		if _, settled := describeGroup(1, g, states); settled == changing {
			t.Errorf("while changing is %t, settled is %t", changing, settled)
		}
	}
}
