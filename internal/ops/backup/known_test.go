package backup_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// These tests show bugs that are still open. See the known issues in the README.

// Jo has read a second job, which took the id of the first after the backup.
func TestAWriteWithABarePositionReachesNoRecordThatARestoreHasBroughtBack(t *testing.T) {
	t.Parallel()
	old, restored := start(t, local.Config{Shards: 1, Migrations: migrations}), start(t, local.Config{Shards: 1})
	old.write(crew, "ana", edit(1, "create", "j", fields{"title": "First"}))
	taken := old.backUp()
	second, write := edit(1, "create", "j", fields{"title": "Second"}), edit(1, "update", "j", fields{"notes": "Leaks"})
	second.Seen = must.Get(old.Move(old.ctx, crew, "inspections", "j", 1, "crew:away")).Left
	old.write(crew, "bo", second)
	write.Seen.Position = second.Seen.Position + 1
	must.Do(t, taken.Restore(restored.ctx, restored.Client, quiet))
	if restored.write(crew, "jo", write)[0].Code == "" {
		must.KnownBug(t, "the write is applied to the first job")
	}
}
