package node_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

func holds(shard cluster.ShardStatus, n *local.Node) bool {
	return slices.ContainsFunc(shard.Replicas, func(r cluster.ReplicaStatus) bool { return r.Address == n.Peer })
}

// The node that is asked comes back with a disk from before the revocation and the retirement.
func TestShardsServeAfterAPowerCutThatLeavesTheDirectoryWaiting(t *testing.T) {
	t.Parallel()
	key := filepath.Join(t.TempDir(), "key")
	must.Do(t, auth.GenerateKey(key))
	sign := func(grant auth.Grant) string {
		grant.Expires = time.Now().Add(time.Hour)
		return must.Get(must.Get(auth.NewSigner(key)).Sign(auth.Claims{Grant: grant}))
	}
	s := start(t, local.Config{Nodes: 5, Shards: 10, Migrations: migrations, AuthKey: key})
	s.Token = sign(auth.Grant{Subject: "ops", Admin: true})
	anas, stolen := sign(auth.Grant{Subject: "ana", Write: []string{"*"}}), sign(auth.Grant{Subject: "thief", Write: []string{"*"}})
	status, nodes := s.await("the cluster to settle", settled), s.local.Nodes
	missing := nodes[slices.IndexFunc(nodes, func(n *local.Node) bool { return holds(status.Directory, n) })]
	asked := nodes[slices.IndexFunc(nodes, func(n *local.Node) bool { return !holds(status.Directory, n) })]
	space := "a:crew"
	for i := 0; holds(status.Placement[routing.Of(space, 10)], missing); i++ {
		space = fmt.Sprint("a", i, ":crew")
	}
	old := capture(t, asked.Dir)
	must.Get(s.Revoke(s.ctx, "thief"))
	must.Get(s.Retire(s.ctx, 1))

	for _, n := range nodes { // so that none outlives another for long enough to take its vote
		s.check(n.Pause())
	}
	s.check(s.local.Kill())
	old.install(t, asked.Dir)
	s.up(slices.DeleteFunc(slices.Clone(nodes), func(n *local.Node) bool { return n == missing })...)
	submit := func(token string, version uint32) error {
		edits := creations("writer", 1, func() string { return "t" })
		edits.Version = version
		_, err := (&admin.Client{URLs: []string{asked.URL}, Token: token, Patience: patience}).Submit(s.ctx, space, edits)
		return err
	}
	if revoked, retired := submit(stolen, 2), submit(anas, 1); !admin.Is(revoked, model.NeedsAuth) || !admin.Is(retired, model.UpgradeRequired) {
		t.Errorf("a revoked token and a retired version get: %v", errors.Join(revoked, retired))
	}
	s.check(submit(anas, 2))
	if leader := s.await("a status", func(cluster.Status) bool { return true }).Directory.Leader; leader != "" {
		t.Errorf("the directory was to wait, and %s leads it", leader)
	}
}
