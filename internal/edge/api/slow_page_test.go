package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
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

// A page in the middle of a log begins by replaying its records up to there, which may take longer than its asker waits.
func TestASlowReplayIsDoneInSteps(t *testing.T) {
	t.Parallel()
	const edits = 40
	s := start(t)
	for i, id := range []string{"a", "b"} {
		ops := []string{create(id, `{"title": "Pump"}`)}
		for n := range edits - 1 {
			ops = append(ops, update(id, fmt.Sprintf(`{"address": "%d High St, Leeds, LS1"}`, n)))
		}
		s.write(1, "w", 1+i*edits, ops...)
	}
	slow := reads.Question{Space: "north:crew", Version: 5, Epoch: s.node.Cluster.Identity().Epoch, Limit: 1, Wait: time.Nanosecond, Collection: "inspections", ID: "a", After: edits - 2}
	steps := 0
	for ; must.Get(routing.AskAbout(t.Context(), s.node.Shards, slow.Space, reads.History, slow)).Problem != nil; steps++ {
		if steps > edits {
			t.Fatal("the history gets no further")
		}
		s.get(crew + "/records/inspections/a/history?version=5&limit=1&after=2").has(`{}`) // another reader is at another place
	}
	page := must.Get(routing.AskAbout(t.Context(), s.node.Shards, slow.Space, reads.History, slow)).Body
	if steps == 0 || fmt.Sprint(page.History[0].Previous) != "map[site:map[city:Leeds postcode:LS1 street:36 High St]]" {
		t.Errorf("after %d steps, the history is %+v", steps, page.History)
	}

	slow.After, slow.Collection, slow.ID = 2*edits-2, "", ""
	for steps = 0; ; steps++ {
		answer := must.Get(routing.AskAbout(t.Context(), s.node.Shards, slow.Space, reads.Changes, slow))
		if answer.Problem != nil || steps > edits {
			t.Fatalf("the changes get no further: %v", answer.Problem)
		} else if answer.Body.Through == slow.After {
			continue
		}
		if want := s.get(fmt.Sprint(crew, "/changes?version=5&follow=false&limit=1&after=", slow.After)).body; steps == 0 || string(answer.Bytes) != string(want) {
			t.Errorf("after %d steps, the change is %s, want %s", steps, answer.Bytes, want)
		}
		break
	}
}

func TestAReplayThatTheCacheCannotHoldIsNotGivenUp(t *testing.T) {
	t.Parallel()
	s := start(t, func(config *node.Config) { config.CacheBytes = 64 << 10 })
	s.write(1, "w", 1, create("a", fmt.Sprintf(`{"title": %q}`, strings.Repeat("x", 100_000)))).verdicts("applied")
	for n := range 9 {
		s.write(1, "w", 2+n, update("a", fmt.Sprintf(`{"address": "%d High St, Leeds, LS1"}`, n)))
	}
	q := reads.Question{Space: "north:crew", Version: 5, Epoch: s.node.Cluster.Identity().Epoch, Limit: 1, Wait: time.Nanosecond, Collection: "inspections", ID: "a", After: 8}
	for steps := 0; ; steps++ {
		if problem := must.Get(routing.AskAbout(t.Context(), s.node.Shards, q.Space, reads.History, q)).Problem; problem == nil {
			break
		} else if steps > 10 {
			t.Fatalf("the history gets no further: %v", problem)
		}
	}
}

// The cache has room for any one of the records, but not for all.
func TestAReplayOfMoreRecordsThanTheCacheHoldsEnds(t *testing.T) {
	t.Parallel()
	const records, rounds = 8, 6
	s := start(t, func(config *node.Config) { config.CacheBytes = 256 << 10 })
	for n := range records {
		s.write(1, "w", 1+n, create(fmt.Sprint(n), fmt.Sprintf(`{"title": %q}`, strings.Repeat("x", 50_000)))).verdicts("applied")
	}
	for round := range rounds {
		var ops []string
		for n := range records {
			ops = append(ops, update(fmt.Sprint(n), fmt.Sprintf(`{"address": "%d High St, Leeds, LS1"}`, round)))
		}
		s.write(1, "w", 1+records+round, strings.Join(ops, ",")).verdicts("applied")
	}
	q := reads.Question{Space: "north:crew", Version: 5, Epoch: s.node.Cluster.Identity().Epoch, Limit: 1, Wait: time.Nanosecond, After: records + rounds - 2}
	steps := 0
	for ; must.Get(routing.AskAbout(t.Context(), s.node.Shards, q.Space, reads.Changes, q)).Body.Through == q.After; steps++ {
		if steps > records*(rounds+1) {
			t.Fatal("the changes get no further")
		}
	}
	if steps == 0 {
		t.Error("the replay has not stopped even once")
	}
}
