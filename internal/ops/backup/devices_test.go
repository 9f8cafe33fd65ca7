package backup_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/shard/births"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func (s *site) tablet(storage client.Storage) *client.Client { return s.tabletAt(1, storage) }

func (s *site) tabletAt(version uint32, storage client.Storage) *client.Client {
	c := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: s.URLs}, Bundle: must.Get(migration.Catalog(migrations)).Bundle(version),
		Storage: storage, Spaces: []string{crew}, Offline: true,
	}))
	s.t.Cleanup(func() { c.Close() })
	return c
}

func (s *site) sync(c *client.Client) {
	s.t.Helper()
	c.Connect()
	must.Do(s.t, c.Sync(s.ctx))
	c.Disconnect()
}

func (s *site) awaitState(c *client.Client, state session.State) {
	s.t.Helper()
	for changed := c.Changed(); c.Status().State != state; changed = c.Changed() {
		select {
		case <-changed:
		case <-s.ctx.Done():
			s.t.Fatalf("the tablet is %v, not %s", c.Status(), state)
		}
	}
}

func titles(c *client.Client) (all []any) {
	for _, record := range c.Space(crew).List("inspections") {
		all = append(all, record["title"])
	}
	return all
}

func TestADeviceHoldsItsDataAtADifferentClusterUntilTheAppAdoptsIt(t *testing.T) {
	t.Parallel()
	config, storage := local.Config{Shards: 1, Migrations: migrations}, client.NewMemory()
	own, other := start(t, config), start(t, config)
	tablet := own.tablet(storage)
	must.Get(tablet.Space(crew).Create("inspections", "a", fields{"title": "synced"}))
	own.sync(tablet)
	must.Get(tablet.Space(crew).Create("inspections", "b", fields{"title": "pending"}))
	must.Do(t, tablet.Close())

	tablet = other.tablet(storage)
	tablet.Connect()
	other.awaitState(tablet, session.DifferentCluster)
	if len(tablet.Pending()) != 1 || len(titles(tablet)) != 2 {
		t.Errorf("the tablet shows %v with %d pending", titles(tablet), len(tablet.Pending()))
	}
	must.Do(t, tablet.AdoptCluster())
	if other.sync(tablet); !reflect.DeepEqual(titles(tablet), []any{"pending"}) {
		t.Errorf("after adopting the cluster, the tablet shows %v", titles(tablet))
	}
}

func TestDevicesThatAreAheadOfTheBackup(t *testing.T) {
	t.Parallel()
	old, storage := start(t, local.Config{Shards: 1, Migrations: migrations}), client.NewMemory()
	tablet := old.tablet(storage)
	create := func(id, title string) { must.Get(tablet.Space(crew).Create("inspections", id, fields{"title": title})) }
	create("a", "backed up")
	old.sync(tablet)
	b := old.backUp()
	create("b", "acknowledged too late")
	old.sync(tablet)
	create("c", "pending")
	must.Get(tablet.Space(crew).Update("inspections", "b", fields{"title": "of a lost record"}))
	must.Get(tablet.Space(crew).Update("inspections", "a", fields{"title": "changed offline"}))
	epoch := tablet.Epoch()
	must.Do(t, tablet.Close())
	deviceBackup := storage.Clone()

	// The tablet arrives before the restore has begun, and keeps trying while it is under way.
	fresh := start(t, local.Config{Shards: 3})
	tablet = fresh.tablet(storage)
	tablet.Connect()
	fresh.awaitState(tablet, session.Held)
	must.Get(fresh.BeginRestore(fresh.ctx, b.ID, model.BackupFormat, len(b.Parts)))
	tablet.Disconnect()
	tablet.Connect()
	if len(tablet.Pending()) != 3 || len(titles(tablet)) != 3 {
		t.Errorf("while it waits, the tablet shows %v with %d pending", titles(tablet), len(tablet.Pending()))
	}
	must.Do(t, b.Restore(fresh.ctx, fresh.Client, quiet))
	tablet.Disconnect() // so as not to wait for its next attempt
	if fresh.sync(tablet); tablet.Epoch() == epoch {
		t.Error("the tablet was not told of the restore")
	}
	create("d", "new")
	must.Get(tablet.Space(crew).Update("inspections", "c", fields{"title": "finished"}))
	fresh.sync(tablet)

	// A copy of the tablet from before the restore repeats its edits, and undoes nothing.
	twin, newcomer := fresh.tablet(deviceBackup), fresh.tablet(client.NewMemory())
	for _, c := range []*client.Client{twin, tablet, newcomer} {
		if fresh.sync(c); !reflect.DeepEqual(titles(c), []any{"changed offline", "of a lost record", "finished", "new"}) {
			t.Errorf("a device shows %v", titles(c))
		}
	}
	if len(tablet.Rejected()) != 0 || len(twin.Rejected()) != 0 {
		t.Errorf("%d and %d edits are rejected", len(tablet.Rejected()), len(twin.Rejected()))
	}
	if head := must.Get(fresh.Log(fresh.ctx, crew, 0)).Head; head != births.FirstAfterRestore+6 {
		t.Errorf("the log ends at %v, want 6 edits after its skip", head)
	}
}

// The copy's queue starts with an edit that the backup lacks, and that the tablet has sent again.
func TestADeviceGoesBackToACopyThatHoldsALostEdit(t *testing.T) {
	t.Parallel()
	old, storage := start(t, local.Config{Shards: 1, Migrations: migrations}), client.NewMemory()
	b, tablet := old.backUp(), old.tablet(storage)
	write := func(title string) { must.Get(tablet.Space(crew).Create("inspections", "a", fields{"title": title})) }
	write("acknowledged too late")
	deviceBackup := storage.Clone()
	old.sync(tablet)
	write("pending")
	must.Do(t, tablet.Close())
	for key, stored := range must.Get(storage.Load()) {
		if strings.HasPrefix(key, "edit/") { // as if the copy had been made while both were queued
			must.Do(t, deviceBackup.Commit(map[string][]byte{key: stored}))
		}
	}

	fresh := start(t, local.Config{Shards: 1})
	must.Do(t, b.Restore(fresh.ctx, fresh.Client, quiet))
	tablet = fresh.tablet(storage)
	fresh.sync(tablet)
	write("finished")
	fresh.sync(tablet)

	twin := fresh.tablet(deviceBackup)
	fresh.sync(twin)
	head := must.Get(fresh.Log(fresh.ctx, crew, 0)).Head
	if head != 3 || !reflect.DeepEqual(titles(twin), []any{"finished"}) {
		t.Fatalf("the log ends at %v, and the copy shows %v", head, titles(twin))
	}
	if late := twin.Rejected(); len(late) != 0 {
		t.Errorf("%d edits are rejected", len(late))
	}
}

// The collector keeps the files that an absent device may name, and it knows of that device only by its sighting.
func TestARestoredClusterKnowsOfTheDevicesThatAreAway(t *testing.T) {
	t.Parallel()
	const tablets = 6
	devices := func(s *site) (count uint64) {
		for _, version := range must.Get(s.Census(s.ctx)).Versions {
			count += uint64(version.Devices)
		}
		return count
	}
	old := start(t, local.Config{Shards: 2, Migrations: migrations})
	for range tablets {
		old.sync(old.tablet(client.NewMemory()))
	}
	for devices(old) < tablets {
		time.Sleep(20 * time.Millisecond)
	}
	restored := start(t, local.Config{Shards: 3})
	must.Do(t, old.backUp().Restore(restored.ctx, restored.Client, quiet))
	if got := devices(restored); got != tablets {
		t.Errorf("it knows of %d devices, want %d", got, tablets)
	}
}
