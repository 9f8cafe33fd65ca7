package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
)

func TestADeputyTakesOverWithoutUnpackingAPage(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 1, Migrations: migrations})
	s.await("a settled cluster", settled)
	must.Get(s.Submit(s.ctx, crew, creations("ana", 200, func() string { return strings.Repeat("pump ", 100) })))
	localtest.Quiesce(t, s.Client)
	var leader, deputy *local.Node
	has := func(n *local.Node, what string) bool { return s.metric(n, "shapeshift_"+what+"_bytes") > 0 }
	for _, n := range s.local.Nodes {
		if has(n, "scratch") && has(n, "marks") {
			leader = n
		} else if has(n, "scratch") && has(n, "standby") {
			deputy = n
		}
	}
	if leader == nil || deputy == nil {
		t.Fatal("the leader or its deputy is cold")
	}
	s.check(leader.Kill())
	writers := 0
	s.eventually(func() error {
		writers++
		if s.write(fmt.Sprint("bo", writers, "-"), 1); has(deputy, "standby") {
			return errors.New("the deputy has not used its marks")
		}
		return nil
	})
	if misses := s.metric(deputy, "shapeshift_scratch_misses_total"); misses != 0 {
		t.Errorf("it has unpacked %v pages for its first edits", misses)
	}
}
