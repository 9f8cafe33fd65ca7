package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// The records are folded into one page. A fold may first take only some of them, so the deputy has the last page once its scratch
// file is large enough for them all.
func TestADeputyTakesOverWithoutUnpackingAPage(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Nodes: 3, Shards: 1, Migrations: migrations})
	s.await("a settled cluster", settled)
	const records = 200
	title := strings.Repeat("pump ", 100)
	must.Get(s.Submit(s.ctx, crew, creations("ana", records, func() string { return title })))
	var leader, deputy *local.Node
	has := func(n *local.Node, what string) bool { return s.metric(n, "shapeshift_"+what+"_bytes") > 0 }
	hasAll := func(n *local.Node) bool {
		return s.metric(n, "shapeshift_scratch_bytes") >= float64(records*len(title))
	}
	s.eventually(func() error {
		leader, deputy = nil, nil
		for _, n := range s.local.Nodes {
			if hasAll(n) && has(n, "marks") {
				leader = n
			} else if hasAll(n) && has(n, "standby") {
				deputy = n
			}
		}
		if leader == nil || deputy == nil {
			return errors.New("the leader or its deputy is cold")
		}
		return nil
	})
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
