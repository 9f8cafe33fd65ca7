package backup_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// These tests back up a cluster whose shards have been put back to different moments, as by an unsafe recovery.

func TestAClusterThatHasLostHalfOfAMoveCanBeBackedUp(t *testing.T) {
	t.Parallel()
	kept, lost := oneOnEachShard(2, "kept"), oneOnEachShard(2, "lost")
	old := start(t, local.Config{Shards: 2, Migrations: migrations})
	old.write(kept[0], "ana", edit(1, "create", "x", fields{"title": "Pump"}))
	before := old.backUpTo()
	old.write(lost[0], "ana", edit(1, "create", "y", fields{"title": "Valve"}))
	must.Get(old.Move(old.ctx, kept[0], "inspections", "x", 1, kept[1]))
	must.Get(old.Move(old.ctx, lost[0], "inspections", "y", 1, lost[1]))

	torn, restored := start(t, local.Config{Shards: 2}), start(t, local.Config{Shards: 1})
	torn.restoreTorn(before, old.backUpTo())
	must.Do(t, torn.backUp().Restore(restored.ctx, restored.Client, quiet))
	for space, count := range map[string]int{kept[0]: 0, kept[1]: 1, lost[0]: 0, lost[1]: 1} {
		if jobs := must.Get(restored.AllRecords(restored.ctx, space, "inspections", 1)); len(jobs) != count {
			t.Errorf("%s has %v, want %d jobs", space, jobs, count)
		}
	}
}

// The first shard has heard of a position in the second that has been lost, so later moves have lower positions.
// The backup's hold on moves has no effect here, as when they were under way before it.
func TestAMoveBelowALostPositionIsNotMissed(t *testing.T) {
	t.Parallel()
	spaces := oneOnEachShard(2, "crew")
	old := start(t, local.Config{Shards: 2, Migrations: migrations})
	for i := range 2 {
		old.write(spaces[0], "ana", edit(i+1, "create", fmt.Sprint(i), fields{"title": "Pump"}))
	}
	old.write(spaces[1], "bo", edit(1, "create", "own", fields{"title": "Valve"}))
	before := old.backUpTo()
	for i := range 20 {
		old.write(spaces[1], "bo", edit(i+2, "update", "own", fields{"title": "lost"}))
	}
	must.Get(old.Move(old.ctx, spaces[0], "inspections", "0", 1, spaces[1]))
	after := old.backUpTo()

	// The second job moves after one shard has been copied, and before the other is.
	for first := range 2 {
		torn := start(t, local.Config{Shards: 2})
		torn.restoreTorn(after, before)
		moved := make(chan struct{})
		move := sync.OnceFunc(func() {
			defer close(moved)
			if _, err := torn.Move(torn.ctx, spaces[0], "inspections", "1", 1, spaces[1]); err != nil {
				t.Error(err)
			}
		})
		node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(torn.URLs[0])))
		mux := http.NewServeMux()
		mux.Handle("/", node)
		mux.HandleFunc("/v1/admin/moves/hold", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") })
		mux.HandleFunc(fmt.Sprint("/v1/admin/backup/", first), func(w http.ResponseWriter, r *http.Request) {
			node.ServeHTTP(w, r)
			move()
		})
		mux.HandleFunc(fmt.Sprint("/v1/admin/backup/", 1-first), func(w http.ResponseWriter, r *http.Request) {
			<-moved
			node.ServeHTTP(w, r)
		})
		proxy := httptest.NewServer(mux)
		t.Cleanup(proxy.Close)
		through := *torn
		through.Client = &admin.Client{URLs: []string{proxy.URL}, Patience: patience}
		restored := start(t, local.Config{Shards: 1})
		must.Do(t, through.backUp().Restore(restored.ctx, restored.Client, quiet))
		var ids []string
		for _, space := range spaces {
			for _, job := range must.Get(restored.AllRecords(restored.ctx, space, "inspections", 1)) {
				ids = append(ids, job["id"].(string))
			}
		}
		if slices.Sort(ids); !slices.Equal(ids, []string{"0", "1", "own"}) {
			t.Errorf("with shard %d copied first, the two spaces have the jobs %v", first, ids)
		}
	}
}
