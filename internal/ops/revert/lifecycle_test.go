package revert_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
)

func withoutMigrations(c *node.Config) { c.Migrations = nil }

func TestFormerValuesSurviveAWrongLens(t *testing.T) {
	first := model.File{Name: "001.yaml", Source: `{version: 1, steps: [{create: jobs, fields: {cm: number, address: string, g: {type: number, merge: sum}}}]}`}
	right := model.File{Name: "002.yaml", Source: `{version: 2, steps: [
  {convert: jobs.cm, to: {m: number}, up: cm / 100.0, down: m * 100.0},
  {convert: jobs.g, to: {hg: number}, up: g / 100.0, down: hg * 100.0},
  {split: jobs.address, into: [street, city], separator: "; "}]}`}
	wrong := model.File{Name: right.Name, Source: strings.NewReplacer("100.0", "10.0", `"; "`, `" "`).Replace(right.Source)}
	for _, order := range []string{"revert amend", "amend revert", "revert rollback", "rollback revert"} {
		t.Run(order, func(t *testing.T) {
			s := start(t, withoutMigrations)
			must.Get(s.as("admin").Publish(t.Context(), first, wrong))
			s.do(`ana v1 create jobs/old {"cm": 120, "g": 300, "address": "5 High St; Leeds"}
				ana v2 create jobs/new {"m": 3}
				ana v1 create jobs/both {"address": "5 High St; Leeds"}
				bo v2 update jobs/both {"city": "Hull"}
				bot v1 update jobs/old {"cm": 900, "g": 900, "address": "a b"}
				bot v1 update jobs/new {"cm": 900}
				bot v1 update jobs/both {"address": "a b"}`)
			for step := range strings.FieldsSeq(order) {
				switch step {
				case "revert":
					s.do("revert bot")
				case "amend":
					must.Get(s.as("admin").Amend(t.Context(), right))
				case "rollback":
					must.Get(s.as("admin").Rollback(t.Context(), 2, &right))
				}
			}
			s.do(`ana v1 sees jobs/old {"cm": 120, "g": 300, "address": "5 High St; Leeds"}
				ana v1 sees jobs/new {"cm": 300}
				ana v1 sees jobs/both {"address": "5 High St; Hull"}`)
		})
	}
}

func TestARevertThatARestoreHasLostIsMadeAgain(t *testing.T) {
	s, restored, dir, quiet := start(t), start(t, withoutMigrations), t.TempDir(), func(backup.Progress) {}
	s.do(valve)
	send := s.offline(`bo v1 update jobs/j {"checks": [{"name": "seal", "result": "ok"}, {"name": "bolt", "result": "new"}]}`)
	s.do(`bot v1 update jobs/j {"parts": 500, "checks": []}`)
	send()
	must.Get(backup.Take(t.Context(), s.as("admin"), dir, quiet))
	s.do("revert bot j.checks:changed")
	saved := must.Get(backup.Open(dir))
	saved.KeepTokens = true
	must.Do(t, saved.Restore(t.Context(), restored.as("admin"), quiet))
	restored.do(`ana v1 sees jobs/j {"parts": 500}` + "\nrevert bot j.checks:changed")
	restored.shows(s.everything())
	restored.hasConflicts(1)
}

func TestAFileComesBackWithItsBytes(t *testing.T) {
	s := start(t, func(c *node.Config) { c.Files.Store = filestore.Dir{Path: t.TempDir()} })
	path, content := filepath.Join(t.TempDir(), "plan"), []byte("ground floor")
	hash := fmt.Sprintf("%x", sha256.Sum256(content))
	plan := fmt.Sprintf(`jobs/j {"plan": "sha256:%s:%d:text/plain"}`, hash, len(content))
	must.Do(t, os.WriteFile(path, content, 0o600))
	s.do("ana v1 create " + plan)
	must.Do(t, s.as("ana").UploadFile(t.Context(), s.space, hash, path))
	s.do(`bot v2 update jobs/j {"plan": null}` + "\nrevert bot\nana v1 sees " + plan)
	answer := must.Get(s.as("ana").Do(t.Context(), http.MethodGet, "/v1/spaces/"+s.space+"/files/"+hash, nil))
	defer answer.Body.Close()
	if got := must.Get(io.ReadAll(answer.Body)); string(got) != string(content) {
		t.Errorf("the file has %q", got)
	}
}
