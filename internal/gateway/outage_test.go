package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/wire"
)

func TestAShardWithNoQuorumDoesNotStopADevicesOtherFeeds(t *testing.T) {
	t.Parallel()
	servers := startNodes(t, 5, nil)
	replicasOf := func(group string) []string {
		_, replicas := servers[0].Cluster.Route(servers[0].Shards.Of(group + ":x"))
		return slices.Sorted(slices.Values(replicas))
	}
	healthy := "a"
	for slices.Equal(replicasOf(healthy), replicasOf("north")) {
		healthy += "a"
	}
	// Of north's replicas, those that the healthy group can spare come first.
	doomed, needed := replicasOf("north"), replicasOf(healthy)
	slices.SortFunc(doomed, func(a, b string) int { return slices.Index(needed, a) - slices.Index(needed, b) })
	var survivor server
	for _, s := range servers {
		if !slices.Contains(doomed[:2], s.Cluster.Self().Address) {
			survivor = s
		} else if err := s.Cluster.Close(); err != nil {
			t.Fatal(err)
		}
	}

	d := survivor.dial(t, hello("ana:*", 5))
	for i := range 6 {
		d.send(&wire.Follow{Space: fmt.Sprint("north:crew-", i)}, &wire.Ping{})
		await[*wire.Pong](d)
	}
	d.send(&wire.Follow{Space: healthy + ":crew"})
	await[*wire.CaughtUp](d)
}
