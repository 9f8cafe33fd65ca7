package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/examples/go/jobs"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/model/schema/codegen"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const migrations = "001-jobs.yaml"

func TestTheProgramSyncsWhatItMadeOffline(t *testing.T) {
	url := nodetest.Start(t, 1, func(config *node.Config) {
		config.Files.Store = filestore.Dir{Path: t.TempDir()}
		config.Cluster.Shards, config.Migrations = 2, must(migration.Load(migrations))
	})[0].URL
	var out strings.Builder
	run(t.Context(), &out, url, filepath.Join(t.TempDir(), "device.db"))
	if want := "ops: 2 changed: [pump-7]\ndone: true edits left: 0 files left: 0\n"; out.String() != want {
		t.Errorf("it prints %q", &out)
	}

	other := must(client.Open(client.Config{Network: session.Network{URLs: []string{url}}, Bundle: jobs.Bundle(), Storage: client.NewMemory(), Spaces: []string{"north:crew"}}))
	defer other.Close()
	must(other.SyncOnce(t.Context()))
	shown, _ := other.Space("north:crew").Record(jobs.Jobs, "pump-7")
	job := must(client.Decode[jobs.JobsRecord](shown))[0]
	edit, _, err := other.Space("north:crew").Save(jobs.Jobs, shown, must(client.Encode(job)))
	if ops := must(edit, err).Ops(); len(job.Steps) != 1 || job.Photo == nil || len(ops) != 1 || len(ops[0].Set) > 0 {
		t.Errorf("a colleague has %+v, and to save that unchanged writes %+v", job, ops)
	}
}

func TestTheTypesAreThoseThatGenWrites(t *testing.T) {
	written := must(codegen.Generate(must(migration.Catalog(migrations)), 1, "jobs/schema.go"))[0]
	if !bytes.Equal(must(os.ReadFile(written.Path)), written.Data) {
		t.Errorf("run: shapeshift gen --migrations %s --out %s", migrations, written.Path)
	}
}

func TestTheGuideQuotesTheProgram(t *testing.T) {
	program := strings.ReplaceAll(string(must(os.ReadFile("main.go"))), "\n\t", "\n")
	for _, block := range strings.Split(string(must(os.ReadFile("../../docs/go.md"))), "```go\n")[1:] {
		if code, _, _ := strings.Cut(block, "```"); !strings.Contains(program, code) {
			t.Errorf("the program lacks:\n%s", code)
		}
	}
}
