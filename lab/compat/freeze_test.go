package compat

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

var freezeAs = flag.String("freeze", "", "first record the fixture of this `release`, from this build")

const rules = `
version: 1
rules:
  - {name: no-drafts, collection: jobs, valid: title != "draft"}
`

// freeze records a fixture.
func freeze(t *testing.T, archive string) {
	f := fixture{dir: t.TempDir(), Devices: map[string]*frozenDevice{}}
	n := startNode(t, f.dir, "--migrations", migrations)
	f.work(t, n)
	for _, library := range libraries {
		f.Devices[library] = &frozenDevice{Offline: f.device(library, 1).launch(t, "", map[string]fields{
			"valve": {"notes": "valve leaks rusty, says " + library, "hours": 9, "tags": []any{"red", "wet", library}},
			library: {"title": "Made offline", "address": "3 Ash Way, York"},
		})}
	}
	run(t, n.binary, "backup", f.dir+"/backup", "--url", n.URL)
	f.Reads = n.read(t)
	must.Do(t, n.Kill()) // so that the last commands are only in the log
	f.shrinkReserves(t)

	// The rest happens to a copy.
	later := f.copy(t)
	n = startNode(t, later.dir)
	for _, library := range libraries {
		d := f.Devices[library]
		d.Return.Frames = record(t, n.URL, func(url string) { d.Return.Shown = later.device(library, 2).launch(t, url, nil) })
		d.Download.Frames = record(t, n.URL, func(url string) { d.Download.Shown = newDevice(t, library).launch(t, url, nil) })
	}
	must.Do(t, os.WriteFile(f.dir+"/expected.json", []byte(asJSON(f)), 0o644))
	run(t, "tar", "-czf", archive, "-C", f.dir, "expected.json", "data", "files", "backup", "go.store", "js.store")
}

// work leaves in a node and two devices as many kinds of thing as it briefly can.
func (f fixture) work(t *testing.T, n node) {
	ctx, ana, bo := t.Context(), f.device("go", 1), f.device("js", 1)
	must.Get(n.api.PublishRules(ctx, model.File{Name: "rules.yaml", Source: rules}))
	bolts := fields{"name": "bolt", "count": 4}
	ana.launch(t, n.URL, map[string]fields{
		"valve": {"title": "Valve", "address": "12 Elm St, Dover", "notes": "valve", "hours": 1, "parts": []any{bolts}},
		"moved": {"title": "Pump"}, "erased": {"title": "Private"}, "deleted": {"title": "Old"},
	})
	bo.launch(t, n.URL, nil)
	ana.launch(t, n.URL, map[string]fields{"valve": {"title": "Ana's", "notes": "valve leaks", "hours": 3, "tags": []any{"wet"}}})
	must.Get(n.api.Move(ctx, crew, "jobs", "moved", 1, otherCrew))
	must.Get(n.api.EraseRecord(ctx, crew, "jobs", "erased", 1, model.Erase{}))
	bo.launch(t, n.URL, map[string]fields{
		"valve": {"title": "Bo's", "notes": "valve rusty", "hours": 5, "tags": []any{"red"}, "parts": []any{bolts, fields{"name": "nut", "count": 2}}},
		"moved": {"notes": "a late edit"},
	})

	photo, hash := filepath.Join(t.TempDir(), "photo"), fmt.Sprintf("%x", sha256.Sum256([]byte(photoBytes)))
	must.Do(t, errors.Join(os.WriteFile(photo, []byte(photoBytes), 0o644), n.api.UploadFile(ctx, crew, hash, photo)))
	seq := uint64(0)
	submit := func(op, id string, set fields) lens.Code {
		seq++
		edit := model.Edit{Seq: seq, Ops: []lens.NamedOp{{Op: op, Collection: "jobs", ID: id, Set: set}}}
		return must.Get(n.api.Submit(ctx, crew, model.Edits{Version: 2, Writer: "office", Edits: []model.Edit{edit}}))[0].Code
	}
	reference := fmt.Sprintf("sha256:%s:%d:image/jpeg", hash, len(photoBytes))
	wantAll(t, "the office's verdicts", []lens.Code{
		submit("update", "valve", fields{"photo": reference}), submit("delete", "deleted", nil), submit("update", "valve", fields{"title": "draft"}),
	}, []lens.Code{"", "", lens.RuleRefused})
	localtest.Quiesce(t, n.api)                                    // so that the records are in pages
	must.Do(t, errors.Join(n.Stop(), n.Start(), n.WaitReady(ctx))) // so that all of that is in the store's tables
	submit("update", "valve", fields{"city": "Hull"})
	ana.launch(t, n.URL, nil)
}

// shrinkReserves cuts down the megabyte of random bytes with which each store holds some room free.
func (f fixture) shrinkReserves(t *testing.T) {
	store := must.Get(client.OpenFile(f.device("go", 1).store))
	for key := range must.Get(store.Load()) {
		if strings.HasPrefix(key, "~reserve") {
			must.Do(t, store.Commit(map[string][]byte{key: {0}}))
		}
	}
	must.Do(t, errors.Join(store.Compact(), store.Close()))
	run(t, "node", "-e", `require("../../js/node_modules/better-sqlite3")(process.argv[1]).exec(process.argv[2]).close()`,
		f.device("js", 1).store, "UPDATE shapeshift_files SET part = x'00' WHERE key = 'reserve'; VACUUM")
}
