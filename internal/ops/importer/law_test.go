package importer_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/importer"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

var (
	seeds     = flag.Uint64("seeds", 12, "how many seeds each law of imports is played with")
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the laws of nightly upserts")
)

type object = map[string]any

// A desk imports rows into one collection of a space.
type desk struct {
	embeddedBy string // the field that names a parent, if a migration has an embed
	embeddedIn string // the collection of those parents
	isShared   bool   // technicians also write what the file has
	*testing.T
	importer.Import
	*rand.Rand
	edits uint64
}

func startNode(t *testing.T, migrations ...string) *admin.Client {
	client := &admin.Client{URLs: localtest.Start(t, local.Config{Shards: 1}).URLs(), Patience: time.Minute, AllowLoss: true}
	for i, source := range migrations {
		must.Get(client.Publish(t.Context(), model.File{Name: fmt.Sprintf("%03d.yaml", i+1), Source: source}))
	}
	return client
}

func sourceOf(rows []object) importer.Source {
	var file []byte
	for _, row := range rows {
		file = append(file, show(row)+"\n"...)
	}
	return importer.NDJSON(&importer.File{SectionReader: io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file)))})
}

// run imports rows, and returns why each bad one is bad, by its index.
func (d *desk) run(rows []object, upsert bool) (importer.Counts, map[int]error) {
	im, bad := d.Import, map[int]error{}
	im.Upsert, im.Bad = upsert, func(line int, reason error) { bad[line-1] = reason }
	counts, err := im.Run(d.Context(), sourceOf(rows))
	must.Do(d, err)
	return counts, bad
}

func (d *desk) cursor() model.Cursor {
	_, at, err := d.Client.Records(d.Context(), d.Space, d.Collection, d.Version, "")
	must.Do(d, err)
	return at.Cursor
}

// write edits as a colleague who has seen everything.
func (d *desk) write(version uint32, op lens.NamedOp) {
	d.submit(version, model.Edit{Ops: []lens.NamedOp{op}})
}

func (d *desk) submit(version uint32, edit model.Edit) {
	d.edits++
	edit.Seq, edit.Seen = d.edits, d.cursor()
	verdict := must.Get(d.Client.Submit(d.Context(), d.Space, model.Edits{Version: version, Writer: "technician", Edits: []model.Edit{edit}}))[0]
	if verdict.Status != model.Applied {
		d.Fatalf("%s gave %s", show(edit), show(verdict))
	}
}

// checkRepeat checks that rows which have just been imported succeed again, write nothing, and have left no conflict.
func (d *desk) checkRepeat(rows []object) {
	before := d.cursor().Position
	for _, upsert := range []bool{false, true} {
		counts, bad := d.run(rows, upsert)
		if d.isShared {
			counts.Differing, counts.Kept = 0, 0
		}
		if counts != (importer.Counts{Existing: uint64(len(rows))}) || d.cursor().Position != before {
			d.Fatalf("the same file gave %+v %v: %s", counts, bad, show(rows))
		}
	}
	path := fmt.Sprintf("/v1/spaces/%s/conflicts?version=%d", d.Space, d.Version)
	open := must.Get(admin.Get[struct{ Conflicts []object }](d.Context(), d.Client, path)).Conflicts
	if open = slices.DeleteFunc(open, d.tellsOfOrphan); len(open) > 0 {
		d.Fatalf("nobody raced, but there are conflicts: %s", show(open))
	}
}

// tellsOfOrphan reports whether a conflict is an edit's with itself, for a record that has no parent although a version embeds it.
func (d *desk) tellsOfOrphan(conflict object) bool {
	lost := conflict["lost"].(object)
	if d.embeddedBy == "" || lost["field"] != d.embeddedBy || show(lost) != show(conflict["won"]) {
		return false
	}
	parent, _ := lost["value"].(string)
	return parent == "" || len(must.Get(d.Client.Known(d.Context(), d.Space, d.embeddedIn, d.Version, []string{parent}))) == 0
}

func show(v any) string { return string(must.Get(json.Marshal(v))) }

func pick[T any](r *rand.Rand, all ...T) T { return all[r.IntN(len(all))] }

// In these migrations the office knows each item's name and count. Technicians write its note, and its secret at version 2.
const (
	jobsMigration = `version: 1
steps:
  - create: jobs
    fields:
      name: {type: string, required: true}
      count: int
      note: string
      tags: {type: list, of: string}
      parts: {type: array, of: {name: string, count: int, note: string}}
      checks: {type: list, of: {name: string, count: int, note: string}}
      visits:
        type: list
        of:
          name: string
          count: int
          note: string
          parts: {type: array, of: {name: string, count: int, note: string}}
          photos: {type: list, of: {name: string, count: int, note: string}}
`
	secretsMigration = `version: 2
steps:
  - {add: jobs.secret, type: string}
  - {add: jobs.parts.secret, type: string}
  - {add: jobs.checks.secret, type: string}
  - {add: jobs.visits.secret, type: string}
  - {add: jobs.visits.parts.secret, type: string}
  - {add: jobs.visits.photos.secret, type: string}
`
)

func TestRowsGiveAnArrayItsOrderHoweverTheyAreSorted(t *testing.T) {
	t.Parallel()
	client := startNode(t, jobsMigration, "version: 2\nsteps: [{extract: jobs.parts, parent: job, position: rank}]")
	for seed := range *seeds {
		im := importer.Import{Client: client, Version: 2, Collection: "parts", Space: fmt.Sprint("ranks:", seed), Twins: importer.NewRecord}
		d := &desk{T: t, Import: im, Rand: rand.New(rand.NewPCG(seed, 0))}
		for _, job := range []string{"a", "b"} {
			d.write(1, lens.NamedOp{Op: "create", Collection: "jobs", ID: job, Set: object{"name": job}})
		}
		jobs := map[int]string{} // by part
		for parts := 4; parts < 9; parts++ {
			var rows []object
			counts := map[string]int{}
			for _, part := range d.Perm(parts) {
				if jobs[part] == "" || d.IntN(4) > 0 { // the file lacks some
					jobs[part] = pick(d.Rand, "a", "b")
					rows = append(rows, object{"id": fmt.Sprint(part), "job": jobs[part], "rank": counts[jobs[part]]})
				}
				counts[jobs[part]]++
			}
			d.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			if _, bad := d.run(append(rows, object{"id": "far", "job": "a", "rank": parts + 1}), parts > 4); len(bad) != 1 || bad[len(rows)] == nil {
				t.Fatalf("seed %d: only the row with a gap should be bad: %v", seed, bad)
			}
			d.checkRepeat(rows)
		}
	}
}
