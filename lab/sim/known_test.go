package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests show where the promises end. docs/promises.md lists both cases.

// Node C of three is away for a few seconds, and loses its vote. A dies, and then C returns. Two of the three nodes are up on their own
// disks, and B has every edit. Yet the shard takes none until A is back, or an operator runs `shapeshift cluster destroyed`. That breaks P14.
func TestTwoNodesOfThreeServeAlthoughOneHadLostItsVote(t *testing.T) {
	var s story
	s.found(Config{Seed: 1, Shards: 1, Replicas: 3, Nodes: 3, Founders: 3, DeadAfter: time.Hour, KeepBytes: 1 << 20})
	for action := range strings.SplitSeq("crash C; wait 4s; write 5; crash A; start C; wait 2m; write 1", ";") {
		s.act(strings.Fields(action))
	}
	var symptom error
	if !strings.HasSuffix(s.said.String(), "1 of 1 writes acknowledged\n") {
		symptom = fmt.Errorf("after two minutes the shard still takes no write:\n%s", s.describeReplicas())
	}
	must.KnownBug(t, symptom)
}

// A cluster begins on A, B and C, and grows to S and T. The first three are put back to copies from before that, and start while they
// cannot hear S or T. They take themselves for the whole cluster, and acknowledge edits on top of old data.
func TestFoundersThatArePutBackWhileCutOffAcknowledgeNothing(t *testing.T) {
	var s story
	s.found(Config{Seed: 1, Shards: 1, Replicas: 3, Nodes: 5, Founders: 3, DeadAfter: time.Hour, KeepBytes: 1 << 20})
	const script = `write 5; copy-disk A B C; start S T; remove B; wait 5s; remove C; wait 10s; write 5;
		crash A B C; put-back-disk A B C; isolate A B C; mend A B C; mend B C; start A B C; wait 5s; write 1`
	must.KnownBug(t, s.guard(func() {
		for action := range strings.SplitSeq(script, ";") {
			s.act(strings.Fields(action))
		}
	}))
}
