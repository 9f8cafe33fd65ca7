package backup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

func TestARecordStaysErasedWhenOnlyABackupIsLeft(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Shards: 1, Migrations: migrations, Args: []string{"--files", ""}})
	old.write(crew, "office", edit(1, "create", "a", fields{"title": "Dover"}))
	b := old.backUp()
	must.Get(old.EraseRecord(old.ctx, crew, "inspections", "a", 1, model.Erase{}))
	must.Do(t, old.cluster.Kill())

	fresh := start(t, local.Config{Shards: 1})
	must.Do(t, b.Restore(fresh.ctx, fresh.Client, quiet))
	if len(must.Get(fresh.AllRecords(fresh.ctx, crew, "inspections", 1))) > 0 {
		must.KnownBug(t, "the erased record is back")
	}
}

func TestDamageThatWasMadeOfflineStaysAsideWhenAnOlderBackupIsRestored(t *testing.T) {
	old, storages, ana, bo := withRecord(t)
	monday := old.backUpTo()
	old.retitle(bo, "Kept")
	old.sync(ana)
	must.Get(ana.Space(crew).Update("inspections", "a", fields{"title": "Damage"}))
	time.Sleep(time.Millisecond) // which is how finely edits are dated
	tuesday := old.backUpTo()
	old.sync(ana)
	second := start(t, local.Config{Shards: 1})
	second.run(true, "Restored backup", "restore", tuesday, "--set-aside")
	second.setsAside(second.tablet(clones(storages, 0)[0]), "Kept")

	third := start(t, local.Config{Shards: 1})
	third.run(true, "Restored backup", "restore", monday, "--since", second.URLs[0])
	ana = third.tablet(clones(storages, 0)[0])
	if third.sync(ana); slices.Contains(titles(ana), any("Damage")) {
		must.KnownBug(t, "the damage is back")
	}
}
