package importer_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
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

var seeds = flag.Uint64("seeds", 12, "how many seeds each law of imports is played with")

type object = map[string]any

// A desk imports rows into one collection of a space.
type desk struct {
	embeddedBy string // the field that names a parent, if a migration has an embed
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

// run imports rows, and returns why each bad one is bad, by its index.
func (d *desk) run(rows []object, upsert bool) (importer.Counts, map[int]error) {
	var file bytes.Buffer
	for _, row := range rows {
		must.Do(d, json.NewEncoder(&file).Encode(row))
	}
	im, bad := d.Import, map[int]error{}
	im.Upsert, im.Bad = upsert, func(line int, reason error) { bad[line-1] = reason }
	counts, err := im.Run(d.Context(), importer.NDJSON(&importer.File{SectionReader: io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len()))}))
	must.Do(d, err)
	return counts, bad
}

func (d *desk) cursor() model.Cursor {
	_, at, err := d.Client.Records(d.Context(), d.Space, d.Collection, d.Version, "")
	must.Do(d, err)
	return at.Cursor
}

// write edits as a colleague who has seen everything.
func (d *desk) write(version uint32, op lens.NamedOp) model.Verdict {
	d.edits++
	edit := model.Edit{Seq: d.edits, Seen: d.cursor(), Ops: []lens.NamedOp{op}}
	return must.Get(d.Client.Submit(d.Context(), d.Space, model.Edits{Version: version, Writer: "technician", Edits: []model.Edit{edit}}))[0]
}

// checkRepeat checks that rows which have just been imported succeed again, write nothing, and have left no conflict.
func (d *desk) checkRepeat(rows []object) {
	before := d.cursor().Position
	for _, upsert := range []bool{false, true} {
		if counts, bad := d.run(rows, upsert); counts != (importer.Counts{Existing: uint64(len(rows))}) || d.cursor().Position != before {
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
	return d.embeddedBy != "" && lost["field"] == d.embeddedBy && lost["value"] == nil && show(lost) == show(conflict["won"])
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

// holds has the lists and arrays of each kind of thing. The office gives ids to those that are in it as keys.
var holds = map[string][]string{"jobs": {"checks", "parts", "visits"}, "visits": {"parts", "photos"}, "photos": {}}

// A thing is a job or an item, as the office knows it.
type thing struct {
	kind, name string
	count      any
	tags       []string
	parent     *thing // nil for a job, and for an item that has been dropped
	rank       int
	isStored   bool
}

// An office changes its jobs at random, and upserts them every night.
type office struct {
	desk
	things  []*thing
	isNoted map[any]bool // by name
}

func (o *office) itemsOf(parent *thing, kind string) []*thing {
	items := slices.DeleteFunc(slices.Clone(o.things), func(t *thing) bool { return t.parent != parent || t.kind != kind })
	slices.SortFunc(items, func(a, b *thing) int { return a.rank - b.rank })
	return items
}

func (o *office) add(kind string, parent *thing) {
	o.things = append(o.things, &thing{kind: kind, name: fmt.Sprint(kind, len(o.things)), parent: parent, rank: o.Int()})
}

// change makes one change. An item with no id is never dropped beside a new one, since the two could be taken for one.
func (o *office) change(drops bool) {
	t, other := pick(o.Rand, o.things...), pick(o.Rand, o.things...)
	switch hasID := holds[t.kind] != nil; o.IntN(8) {
	case 0:
		t.count, t.tags = pick[any](o.Rand, nil, 1, 2), []string{pick(o.Rand, "a", "b"), "a", pick(o.Rand, "b", "c")}[o.IntN(4):]
	case 1:
		t.rank = o.Int()
	case 2:
		if hasID || drops && !slices.ContainsFunc(o.itemsOf(t.parent, t.kind), func(t *thing) bool { return !t.isStored }) {
			t.parent = nil
		}
	case 3, 4:
		for _, kind := range holds[t.kind] {
			if holds[kind] != nil || !drops {
				o.add(kind, t)
			}
		}
	default: // it moves, or comes back
		if hasID && slices.Contains(holds[other.kind], t.kind) {
			t.parent = other
		}
	}
}

// row returns a thing as the file has it. An empty list is null, as PostgreSQL's json_agg gives it.
func (o *office) row(t *thing) object {
	row := object{"name": t.name, "count": t.count}
	if holds[t.kind] != nil {
		row["id"] = t.name
	}
	if t.kind == "jobs" {
		row["tags"] = t.tags
	}
	for _, kind := range holds[t.kind] {
		var items []object
		for _, item := range o.itemsOf(t, kind) {
			items = append(items, o.row(item))
		}
		row[kind] = items
	}
	return row
}

// check compares a stored thing with what the office and the technicians have said of it.
func (o *office) check(t *thing, stored object) {
	var note any
	t.isStored = true
	if o.isNoted[t.name] {
		note = "on " + t.name
	}
	if show([]any{stored["name"], stored["count"], stored["note"], stored["secret"]}) != show([]any{t.name, t.count, note, note}) ||
		holds[t.kind] != nil && stored["id"] != t.name || t.kind == "jobs" && fmt.Sprint(stored["tags"]) != fmt.Sprint(t.tags) {
		o.Fatalf("%s with the note %v is stored as %s", show(o.row(t)), note, show(stored))
	}
	for _, kind := range holds[t.kind] {
		items, _ := stored[kind].([]any)
		if len(items) != len(o.itemsOf(t, kind)) {
			o.Fatalf("%s is stored as %s", show(o.row(t)), show(stored))
		}
		for i, item := range o.itemsOf(t, kind) {
			o.check(item, items[i].(object))
		}
	}
}

// annotate has a technician write on some of a stored thing and its items.
func (o *office) annotate(collection string, stored object) {
	note := func(item object) object {
		if o.IntN(3) == 0 {
			o.isNoted[item["name"]], item["note"], item["secret"] = true, fmt.Sprint("on ", item["name"]), fmt.Sprint("on ", item["name"])
		}
		return object{"note": item["note"], "secret": item["secret"]}
	}
	before, set := show(stored), note(stored)
	parts, _ := stored["parts"].([]any)
	for _, part := range parts {
		note(part.(object))
		set["parts"] = parts
	}
	if show(stored) != before {
		o.write(2, lens.NamedOp{Op: "update", Collection: collection, ID: stored["id"].(string), Set: set})
	}
	for _, kind := range []string{"checks", "visits", "photos"} {
		items, _ := stored[kind].([]any)
		for _, item := range items {
			o.annotate(collection+"."+kind, item.(object))
		}
	}
}

func (o *office) night(number int) {
	for range 25 {
		o.change(number >= 5)
	}
	jobs := o.itemsOf(nil, "jobs")
	var rows []object
	for _, job := range jobs {
		rows = append(rows, o.row(job))
	}
	if at := o.IntN(2 * len(rows)); at < len(rows) { // the first try has a mistake
		mistaken := slices.Clone(rows)
		mistaken[at] = maps.Clone(rows[at])
		maps.Copy(mistaken[at], pick(o.Rand, object{"count": "lots"}, object{"count": -1}, object{"id": "typo", "name": nil}))
		if _, bad := o.run(mistaken, true); bad[at] == nil {
			o.Fatalf("%s was not reported", show(mistaken[at]))
		}
	}
	if _, bad := o.run(rows, true); len(bad) > 0 {
		o.Fatalf("night %d has the bad rows %v: %s", number, bad, show(rows))
	}
	for _, job := range jobs {
		stored, _, err := o.Client.Record(o.Context(), o.Space, "jobs", job.name, 2)
		must.Do(o, err)
		o.check(job, stored)
		o.annotate("jobs", stored)
	}
	o.checkRepeat(rows)
}

func TestNightlyUpsertsMakeTheRecordsEqualTheFileAndTouchNothingElse(t *testing.T) {
	t.Parallel()
	client := startNode(t, jobsMigration, secretsMigration)
	must.Get(client.PublishRules(t.Context(), model.File{Name: "rules.yaml", Source: "version: 1\nrules: [{name: count, collection: jobs, valid: count != -1}]"}))
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			im := importer.Import{Client: client, Version: 1, Collection: "jobs", Space: fmt.Sprint("office:", seed)}
			o := &office{desk: desk{T: t, Import: im, Rand: rand.New(rand.NewPCG(seed, 0))}, isNoted: map[any]bool{}}
			for range 3 {
				o.add("jobs", nil)
			}
			for night := range 10 {
				o.night(night)
			}
		})
	}
}

func TestRowsGiveAnArrayItsOrderHoweverTheyAreSorted(t *testing.T) {
	t.Parallel()
	client := startNode(t, jobsMigration, "version: 2\nsteps: [{extract: jobs.parts, parent: job, position: rank}]")
	for seed := range *seeds {
		im := importer.Import{Client: client, Version: 2, Collection: "parts", Space: fmt.Sprint("ranks:", seed)}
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
