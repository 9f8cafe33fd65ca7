package upgrade

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
)

// copyBackup puts a copy beside a backup, with pairs of texts replaced in its manifest.
func copyBackup(t *testing.T, dir, name string, pairs ...string) string {
	to := filepath.Join(filepath.Dir(dir), name)
	must.Do(t, os.CopyFS(to, os.DirFS(dir)))
	path := filepath.Join(to, "manifest.json")
	var sealed struct{ Manifest json.RawMessage }
	must.Do(t, json.Unmarshal(must.Get(os.ReadFile(path)), &sealed))
	for pair := range slices.Chunk(pairs, 2) {
		sealed.Manifest = bytes.Replace(sealed.Manifest, []byte(pair[0]), []byte(pair[1]), 1)
	}
	must.Do(t, os.WriteFile(path, fmt.Appendf(nil, `{"sha256":"%x","manifest":%s}`, sha256.Sum256(sealed.Manifest), sealed.Manifest), 0o600))
	return to
}

func TestARestoreLearnsFromLaterBackupsOfTheRelease(t *testing.T) {
	dir := unpack(t, "backup")
	copyBackup(t, dir, "later", `"finished":"2`, `"finished":"3`, `"thief"`, `"bo"`)
	damaged := copyBackup(t, dir, "damaged", `"finished":"2`, `"finished":"4`, `"thief"`, `"cy"`)
	must.Do(t, os.Truncate(backup.PartPath(damaged, 0), 10))
	copyBackup(t, dir, "foreign", `"cluster":`, `"cluster":1,"former":`, `"thief"`, `"di"`)

	b := must.Get(Backup(t.Context(), dir, t.TempDir(), func(Report) {}))
	if found, unread := LearnLists(t.Context(), b, b.Neighbours()...); found != 3 || len(unread) != 1 {
		t.Errorf("it found %d backups, and could not read %v", found, unread)
	}
	if b.Revoked["bo"] == 0 || b.Revoked["cy"] == 0 || b.Revoked["di"] != 0 {
		t.Errorf("the revocations are %v", b.Revoked)
	}
	hasField := slices.ContainsFunc(b.Erased, func(e model.Erasure) bool { return e.Field != "" })
	hasRecord := slices.ContainsFunc(b.Erased, func(e model.Erasure) bool { return e.ID != "" })
	if !hasField || !hasRecord || b.ListsAsOf.Year()/1000 != 3 {
		t.Errorf("the erasures until %v are %v", b.ListsAsOf, b.Erased)
	}
}
