package node_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/local"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestASingleNodeNoticesALostMigration(t *testing.T) {
	t.Parallel()
	s := start(t, local.Config{Shards: 1, Migrations: migrations})
	only := s.local.Nodes[0]
	s.write("kept", 1)
	innocent := s.tablet()
	innocent.Disconnect()
	putBack := s.copyDisks(only)
	s.up(only)
	must.Get(s.Retire(s.ctx, 2))
	must.Get(s.Retire(s.ctx, 4))
	ahead, overtaken := s.tablet(), s.tablet()
	for i, c := range []*client.Client{ahead, overtaken} {
		c.Disconnect()
		must.Get(c.Space(crew).Create("inspections", fmt.Sprint("offline", i), map[string]any{"title": "t"}))
	}
	putBack()
	s.up(only)

	s.agree("kept0 offline0", ahead)
	must.Get(s.Retire(s.ctx, 3))
	must.Get(s.Retire(s.ctx, 4)) // so that the last entries of the two histories are alike
	s.agree("kept0 offline0 offline1", overtaken, ahead, innocent)
	if told := s.metric(only, "shapeshift_cursors_past_head_total"); told != 2 {
		t.Errorf("%v devices were made to start over, not the 2 that held lost entries", told)
	}

	s.check(only.Kill())
	s.up(only)
	s.agree("kept0 offline0 offline1", overtaken, ahead, innocent)
	if told := s.metric(only, "shapeshift_cursors_past_head_total"); told != 0 {
		t.Errorf("a restart made %v devices start over", told)
	}
}
