package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// withOperator takes the token "ops" for an admin's.
type withOperator struct{ tokens }

func (v withOperator) Verify(ctx context.Context, token string) (*auth.Grant, error) {
	if token == "ops" {
		return &auth.Grant{Subject: token, Admin: true}, nil
	}
	return v.tokens.Verify(ctx, token)
}

func startOperated(t *testing.T, count int) ([]server, *admin.Client) {
	nodes := startNodes(t, count, func(c *node.Config) { c.Verifier = withOperator{} })
	return nodes, &admin.Client{URLs: []string{nodes[0].URL}, Token: "ops", Patience: patience}
}

func awaitText(t *testing.T, want string, get func() string) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		if got := get(); got == want {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

func TestDevicesAreCountedByTheirLastVersion(t *testing.T) {
	t.Parallel()
	nodes, operator := startOperated(t, 3)
	census := func() string {
		var parts []string
		for _, c := range must.Get(operator.Census(t.Context())).Versions {
			parts = append(parts, fmt.Sprintf("v%d: %d, %d refused", c.Version, c.Devices, c.Refused))
		}
		return strings.Join(parts, "; ")
	}
	for i := range 7 {
		await[*wire.Welcome](nodes[i%3].dial(t, hello(fmt.Sprint("d", i, ":north"), 1)))
	}
	nodes[1].dial(t, hello("early:north", 6)).awaitClose(wire.Held)
	nodes[1].dial(t, hello("no token", 2)).awaitClose(wire.NeedsAuth)
	awaitText(t, "v1: 7, 0 refused; v6: 1, 1 refused", census)

	listed := map[string]int{}
	for after := new(string); after != nil; {
		page := must.Get(admin.Get[model.Devices](t.Context(), operator,
			"/v1/admin/catalog/devices?version=1&limit=2&after="+*after))
		for _, d := range page.Devices {
			listed[d.Subject]++
		}
		after = page.Next
	}
	if got := fmt.Sprint(listed); got != "map[d0:1 d1:1 d2:1 d3:1 d4:1 d5:1 d6:1]" {
		t.Errorf("the pages list %s", got)
	}

	// The old connection of d0 is still open elsewhere, and is closed later. That must not move it back.
	await[*wire.Welcome](nodes[2].dial(t, hello("d0:north", 5)))
	awaitText(t, "v1: 6, 0 refused; v5: 1, 0 refused; v6: 1, 1 refused", census)
	must.Get(operator.Retire(t.Context(), 1))
	awaitText(t, "v1: 6, 6 refused; v5: 1, 0 refused; v6: 1, 1 refused", census)
}

func TestThePulseAddsUpEveryNode(t *testing.T) {
	t.Parallel()
	nodes, operator := startOperated(t, 3)
	await[*wire.Welcome](nodes[1].dial(t, hello("idle:north", 5)))
	busy, lives := nodes[2].dial(t, hello("busy:north", 5)), make(chan model.Live, 1)
	measure := func() {
		live, _ := admin.Get[model.Live](t.Context(), operator, "/v1/admin/live")
		lives <- live
	}
	seq := uint64(1)
	awaitText(t, "3 nodes, 2 connections, edits true, acks true", func() string {
		go measure()
		for ; len(lives) == 0; seq++ {
			busy.push(run(crew, seq, 5, create("a", "x")))
		}
		live := <-lives
		return fmt.Sprintf("%d nodes, %v connections, edits %t, acks %t", len(live.Nodes), live.Total.Connections,
			live.Total.EditsPerSecond > 0, live.Total.AckP50Ms > 0 && live.Total.AckP50Ms <= live.Total.AckP99Ms)
	})
}

func TestALateBacklogIsListedForReview(t *testing.T) {
	t.Parallel()
	nodes, operator := startOperated(t, 1)
	const incident = "../../../examples/fernhollow/incident/"
	must.Get(operator.Publish(t.Context(), must.Get(admin.LoadFiles(incident+"006-bad.yaml"))...))
	d := nodes[0].dial(t, hello("ana:north", 6))
	d.push(run(crew, 1, 6, create("a", "x")))
	must.Get(operator.Rollback(t.Context(), 6, &must.Get(admin.LoadFiles(incident + "006-amended.yaml"))[0]))

	epoch := nodes[0].Cluster.Identity().Epoch
	depth := func(seen uint64) string {
		op := lens.NamedOp{Op: "update", Collection: "inspections", ID: "a", Set: map[string]any{"depth_m": 2.0}}
		ops := must.Get(lower.Resolve(apps, 6, []lens.NamedOp{op}))
		ops[0].Seen.Cursor = lens.Cursor{Epoch: epoch, Position: seen}
		return string((&wire.Edit{Ops: ops}).Append(nil))
	}
	d.push(run(crew, 2, 6, depth(1), depth(2)))
	if edits := must.Get(operator.Review(t.Context(), 6, "")).Edits; len(edits) != 1 || edits[0].Seq != 2 || !edits[0].Late {
		t.Errorf("got %+v, want only the edit that had seen nothing since the amendment", edits)
	}
}

func TestADeviceIsKnownToFollowASpaceWhileItIsStillConnected(t *testing.T) {
	t.Parallel()
	nodes, _ := startOperated(t, 1)
	d := nodes[0].dial(t, hello("bo:north", 1))
	await[*wire.Welcome](d)
	d.send(&wire.Follow{Space: "north:crew"})
	awaitText(t, "true", func() string {
		absent := must.Get(presence.AbsentSince(t.Context(), nodes[0].Shards, time.Now().Add(time.Hour)))
		return fmt.Sprint(!absent.Latest("north:crew").IsZero())
	})
}

// A download that took longer than it may wait says nothing either way.
func TestADeviceIsKnownToFollowASpaceBeforeItsFirstDownloadEnds(t *testing.T) {
	t.Parallel()
	nodes, _ := startOperated(t, 1)
	for i := range 5 {
		name, d := fmt.Sprint("north:crew-", i), nodes[0].dial(t, hello(fmt.Sprint("d", i, ":north"), 1))
		await[*wire.Welcome](d)
		began := time.Now()
		d.send(&wire.Follow{Space: name})
		await[*wire.CaughtUp](d)
		hasWaitedInVain := time.Since(began) >= presence.HurryWait
		absent := must.Get(presence.AbsentSince(t.Context(), nodes[0].Shards, time.Now().Add(time.Hour)))
		if absent.Latest(name).IsZero() && !hasWaitedInVain {
			t.Fatalf("device %d has its copy, and the census lacks that", i)
		}
	}
}
