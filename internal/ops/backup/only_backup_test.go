package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// The backup has the same bytes whether or not the record was erased afterwards, so a restore can only say what it cannot know.
func TestARestoreWithOnlyABackupSaysThatLaterErasuresAreUndone(t *testing.T) {
	t.Parallel()
	old := start(t, local.Config{Shards: 1, Migrations: migrations, Args: []string{"--files", ""}})
	old.write(crew, "office", edit(1, "create", "a", fields{"title": "Dover"}))
	dir, list := old.backUpTo(), filepath.Join(t.TempDir(), "erased")
	must.Get(old.EraseRecord(old.ctx, crew, "inspections", "a", 1, model.Erase{}))
	must.Do(t, os.WriteFile(list, old.output("erase", "list"), 0o600))
	must.Do(t, old.cluster.Kill())
	must.Do(t, os.RemoveAll(old.cluster.Nodes[0].Dir))

	fresh, until := start(t, local.Config{Shards: 1}), must.Get(backup.Open(dir)).Finished.UTC().Format(time.RFC3339)
	fresh.run(true, fmt.Sprintf("What was erased until %s stays erased. Whatever was erased later is back.", until), "restore", dir)
	if back := must.Get(fresh.AllRecords(fresh.ctx, crew, "inspections", 1)); len(back) != 1 {
		t.Errorf("the command says that the record is back, and the space has %v", back)
	}
	fresh.output("erase", "again", list)
	if back := must.Get(fresh.AllRecords(fresh.ctx, crew, "inspections", 1)); len(back) > 0 {
		t.Errorf("after the step that the command asks for, the space has %v", back)
	}
}
