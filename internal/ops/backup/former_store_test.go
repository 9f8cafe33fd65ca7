package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
)

// A cluster that is started on copies of another's disk and store has the live store among its former ones.
func TestAnErasureNamesAFormerStoreOutsideTheNodeAndDeletesNothingThere(t *testing.T) {
	t.Parallel()
	live, copied, schema := t.TempDir(), t.TempDir(), t.TempDir()
	must.Do(t, os.WriteFile(schema+"/0001_jobs.yaml", []byte("version: 1\nsteps: [{create: inspections, fields: {photo: file}}]"), 0o600))
	s := start(t, local.Config{Shards: 1, Migrations: schema, Args: []string{"--files", live}})
	s.awaitSeal(live)
	s.uploadPhoto(crew)
	reference := fmt.Sprintf("sha256:%s:%d:image/jpeg", photoHash, len(photo))
	s.write(crew, "ana", edit(1, "create", "a", fields{"photo": reference}), edit(2, "create", "b", fields{}))
	node := s.cluster.Nodes[0]
	node.Args = append(node.Args, "--files", copied)
	must.Do(t, errors.Join(node.Kill(), os.CopyFS(copied, os.DirFS(live)), node.Start(), node.WaitReady(s.ctx)))

	s.run(true, "Erased files stay in "+live, "erase", "record", crew, "inspections", "a", "--version", "1")
	copiesIn := func(store string) int { return len(must.Get(filepath.Glob(store + "/*/" + photoHash + "-*"))) }
	if copiesIn(copied) != 0 || copiesIn(live) != 1 {
		t.Errorf("the copy has the photo %d times, and the live store %d", copiesIn(copied), copiesIn(live))
	}
	must.Do(t, os.RemoveAll(live))
	if done := must.Get(s.EraseRecord(s.ctx, crew, "inspections", "b", 1, model.Erase{})); len(done.FormerStores) > 0 {
		t.Errorf("it still names %v", done.FormerStores)
	}
}
