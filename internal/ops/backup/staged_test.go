package backup_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// A tablet pushes to two shards in turn, and the second shard's only node dies while the first has its part staged.
func TestASpaceThatWaitsForALostShardIsFreed(t *testing.T) {
	t.Parallel()
	for name, isDiskLost := range map[string]bool{"by its return": false, "by an unsafe recovery": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, local.Config{Nodes: 3, Shards: 2, Replicas: 1, Migrations: migrations, Args: []string{"--files", ""}})
			all := s.fill()
			var spaces []string
			for shard := range uint32(2) {
				spaces = append(spaces, all[slices.IndexFunc(all, func(name string) bool { return routing.Of(name, 2) == shard })])
			}
			first, second := s.holderOf(0), s.holderOf(1)
			tablet := must.Get(client.Open(client.Config{
				Network: session.Network{URLs: []string{first.URL}}, Bundle: must.Get(migration.Catalog(migrations)).Bundle(1),
				Storage: client.NewMemory(), Spaces: spaces, Offline: true,
			}))
			defer tablet.Close()
			isWaiting := func() bool {
				ctx, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
				defer cancel()
				_, err := admin.Get[any](ctx, admin.New(first.URL, s.Token), "/v1/spaces/"+spaces[0]+"/records/inspections/a?version=1")
				return err != nil
			}
			made := 0
			work := func() {
				for range 100 {
					for _, name := range spaces {
						must.Get(tablet.Space(name).Create("inspections", fmt.Sprint(made), fields{"title": "t"}))
					}
					made++
				}
			}
			for {
				work()
				began := time.Now()
				s.sync(tablet)
				took := time.Since(began)
				work()
				tablet.Connect()
				pause.For(s.ctx, rand.N(took)) // to some moment of a push like the last
				if must.Do(t, second.Pause()); isWaiting() {
					break
				}
				must.Do(t, second.Resume())
				s.sync(tablet)
			}
			must.Do(t, second.Kill())
			if t.Logf("it was caught after %d edits", made); isDiskLost {
				s.putBack(map[*local.Node]string{second: ""})
				s.abandon(true, "No space was found in shard 1:")
				spaces = spaces[:1]
			} else {
				must.Do(t, second.Start())
			}
			s.sync(tablet)
			for _, name := range spaces {
				if got := len(must.Get(s.AllRecords(s.ctx, name, "inspections", 1))); got != 1+made {
					t.Errorf("%s has %d records, want %d", name, got, 1+made)
				}
			}
		})
	}
}

// The rulings on pushes across shards are rows of an annex, whose name no space may have.
func TestABackupWithRulingsIsRestoredToOtherShards(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Shards: 2, Migrations: migrations})
	all := old.fill()
	var spaces []string
	for shard := range uint32(2) {
		spaces = append(spaces, all[slices.IndexFunc(all, func(name string) bool { return routing.Of(name, 2) == shard })])
	}
	tablet := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: old.URLs}, Bundle: must.Get(migration.Catalog(migrations)).Bundle(1),
		Storage: client.NewMemory(), Spaces: spaces, Offline: true,
	}))
	defer tablet.Close()
	for made := 0; !old.hasAnnex(1, spaces[1]); old.sync(tablet) { // a slow space takes part in no such push
		for end := made + 20; made < end; made++ {
			for _, name := range spaces {
				must.Get(tablet.Space(name).Create("inspections", fmt.Sprint(made), fields{"title": "t"}))
			}
		}
	}
	restored := start(t, local.Config{Shards: 5})
	must.Do(t, old.backUp().Restore(restored.ctx, restored.Client, quiet))
	if restored.holds(old.contents()); !restored.hasAnnex(int(routing.Of(spaces[1], 5)), spaces[1]) {
		t.Error("the annex is not in the shard of its space")
	}
}

func (s *site) hasAnnex(shard int, space string) (found bool) {
	body := must.Get(s.BackupShard(s.ctx, shard))
	defer body.Close()
	must.Do(s.t, routing.Unpack(body, func(r io.Reader) error {
		_, err := machine.ReadBackup(r, func(item command.Item) error {
			found = found || item.Space == store.AnnexOf(space)
			return nil
		})
		return err
	}))
	return found
}
