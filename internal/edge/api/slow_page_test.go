package api_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

// A page that outlasts its asker's wait would be asked for again for ever. With a wait of next to nothing, every edit is slow.
func TestASlowPageEndsEarlyAndStillAdvances(t *testing.T) {
	t.Parallel()
	const edits = 500
	s := start(t)
	ops := append([]string{create("a", `{"title": "Pump"}`)}, slices.Repeat([]string{update("a", `{"notes": "Leaks"}`)}, edits-1)...)
	s.write(1, "w", 1, ops...)
	q := reads.Question{Space: "north:crew", Version: 1, Wait: 100 * time.Nanosecond}

	history := q
	history.Collection, history.ID = "inspections", "a"
	page := must.Get(routing.AskAbout(t.Context(), s.node.Shards, q.Space, reads.History, history)).Body
	if n := len(page.History); n == 0 || page.Next == nil || page.Next.Position != uint64(n) {
		t.Errorf("a slow page of history has %d events, and goes on from %v", n, page.Next)
	}

	pages := 0
	for ; q.After < edits; pages++ {
		page := must.Get(routing.AskAbout(t.Context(), s.node.Shards, q.Space, reads.Changes, q)).Body
		if n := len(page.Cursors); n == 0 || page.Through != q.After+uint64(n) {
			t.Fatalf("the page after %d has %d changes, through %d", q.After, n, page.Through)
		}
		q.After = page.Through
	}
	if pages == 1 {
		t.Error("all the slow changes were in one page")
	}
}
