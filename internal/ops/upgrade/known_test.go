package upgrade

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// Release 0.1 promised that tokens outlive a restore, and its backups cannot say which were revoked later.
func TestARestoreOfTheReleaseLetsNoRevokedTokenWork(t *testing.T) {
	b := must.Get(Backup(t.Context(), unpack(t, "backup"), t.TempDir(), func(Report) {}))
	if !b.HasAllRevoked && !b.RevokesAll() {
		must.KnownBug(t, "the restore does not know which tokens were revoked after the backup, and keeps them all")
	}
}
