package api_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
)

func TestARevocationOutlivesARestore(t *testing.T) {
	t.Parallel()
	for _, knownTo := range []string{"the backup", "a later backup beside it", "the old cluster", "an old data directory", "its file store", "nothing that is left", "nothing in a new data directory",
		"nothing in that of a lagging node"} {
		t.Run(knownTo, func(t *testing.T) {
			t.Parallel()
			key, backups, data, quiet := newKey(t), t.TempDir(), "", func(backup.Progress) {}
			withKey := func(c *node.Config) { c.Verifier = must.Get(auth.NewVerifier(auth.Config{KeyFile: key + ".pub"})) }
			old := start(t, withKey, func(c *node.Config) { data, c.Files.Store = c.Cluster.Dir, filestore.Dir{Path: t.TempDir()} })
			var newData string
			restored := start(t, withKey, func(c *node.Config) { newData, c.Migrations = c.Cluster.Dir, nil })
			for _, s := range []*server{old, restored} {
				s.signer = must.Get(auth.NewSigner(key))
				*s = *s.as(auth.Grant{Subject: "ops", Admin: true})
			}
			take := func(name string) *backup.Backup {
				must.Get(backup.Take(t.Context(), old.client(), filepath.Join(backups, name), quiet))
				return must.Get(backup.Open(filepath.Join(backups, name)))
			}
			stolen, other, b := restored.as(ana), restored.as(auth.Grant{Subject: "bo", Admin: true}), take("monday")
			lagging := t.TempDir()
			if strings.Contains(knownTo, "lagging") {
				old.do("POST", "/v1/admin/tokens/revoke", `{"subject": "cy"}`).has(`{}`)
				must.Do(t, os.Mkdir(lagging+"/state", 0o700))
				must.Do(t, os.WriteFile(lagging+"/revocations.json", must.Get(os.ReadFile(data+"/revocations.json")), 0o600))
			}
			old.do("POST", "/v1/admin/tokens/revoke", `{"subject": "ana"}`).has(`{}`)
			switch knownTo {
			case "the backup":
				b = take("tuesday")
			case "a later backup beside it":
				take("tuesday")
				must.Do(t, b.LearnFromNeighbours(t.Output()))
			case "the old cluster":
				must.Do(t, b.LearnFromCluster(t.Context(), old.client()))
			case "an old data directory":
				must.Do(t, b.LearnFromDirectory(data))
			case "nothing in a new data directory":
				must.Do(t, b.LearnFromDirectory(newData))
			case "nothing in that of a lagging node":
				must.Do(t, b.LearnFromDirectory(lagging))
			case "its file store":
				must.Do(t, b.LearnFromFileStores(t.Context(), restored.client()))
			}
			b.KeepTokens = strings.Contains(knownTo, "backup") || knownTo == "an old data directory"
			must.Do(t, b.Restore(t.Context(), restored.client(), quiet))
			if restored.get(crew + "/log").has(`{}`); strings.HasPrefix(knownTo, "nothing") {
				other.get(crew + "/log").fails(model.NeedsAuth)
			} else {
				other.get(crew + "/log").has(`{}`)
			}
			stolen.get(crew + "/log").fails(model.NeedsAuth)
			restored.as(ana).get(crew + "/log").has(`{}`)
		})
	}
}
