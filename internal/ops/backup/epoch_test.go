package backup_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
)

// emptyPart writes the backup of a shard that has had one epoch and no edits, and returns its path.
func emptyPart(t *testing.T, epoch uint64) string {
	store := must.Get(machine.Open(machine.Config{Dir: t.TempDir()}))
	defer store.Close()
	replica := store.Machine(0)
	must.Get(replica.Open())
	defer replica.Close()
	must.Do(t, replica.Apply([]cluster.Entry{{Index: 1, Command: new(command.Epochs{epoch}).Encode()}}))
	var part bytes.Buffer
	packer := must.Get(zstd.NewWriter(&part, zstd.WithWindowSize(zstd.MinWindowSize)))
	must.Do(t, store.Backup(0, 1, packer))
	must.Do(t, packer.Close())
	path := backup.PartPath(t.TempDir(), 0)
	must.Do(t, os.WriteFile(path, part.Bytes(), 0o600))
	return path
}

// Two clusters that are founded in one millisecond have one epoch. Devices would not hear of a restore from one into the other.
func TestARestoreRefusesAClusterThatHasTheEpochOfTheBackup(t *testing.T) {
	twin := start(t, local.Config{Shards: 1})
	part := emptyPart(t, must.Get(twin.BackupInfo(twin.ctx)).Epoch)
	must.Get(twin.BeginRestore(twin.ctx, "monday", model.BackupFormat, 1))
	must.Do(t, twin.RestorePart(twin.ctx, "monday", 0, part))
	err := twin.FinishRestore(twin.ctx, model.RestoreEnd{Backup: "monday"})
	if !admin.Is(err, model.Refused) || !strings.Contains(err.Error(), "same epoch") {
		t.Fatalf("the restore ends with %v", err)
	}
}
