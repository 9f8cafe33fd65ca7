package backup_test

import (
	"testing"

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
