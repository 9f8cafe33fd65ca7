package api_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/story/storytest"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var followerSeed = flag.Uint64("follower-seed", 1, "the seed of the edits that followers of changes are tried on")

// A follower keeps a copy of one space at one version, as docs/reference/http.md says to.
type follower struct {
	*server
	space   string
	version uint32
	cursor  string
	copy    map[lens.Place]flatRecord
	// trusting says that it goes by the ops alone.
	trusting bool
	last     []byte // the changes that it has last applied
}

// A flatRecord has a record's values by their paths. It leaves out nulls and empty lists, as a create may.
type flatRecord map[string]any

func (s *server) follower(space string, version uint32) *follower {
	return &follower{server: s, space: space, version: version, cursor: "0", copy: map[lens.Place]flatRecord{}}
}

func (f *follower) collections() []string {
	return f.node.Shards.Translator().Catalog().Version(f.version).Collections()
}

func (f *follower) put(record flatRecord, collection string, set model.Document) flatRecord {
	catalog := f.node.Shards.Translator().Catalog()
	for _, column := range catalog.Columns(catalog.Version(f.version), collection) {
		v, found := any(set), true
		for key := range strings.SplitSeq(column.Path, ".") {
			object, _ := v.(model.Document)
			v, found = object[key]
		}
		if items, isList := v.([]any); found && (v == nil || isList && len(items) == 0) {
			delete(record, column.Path)
		} else if found {
			record[column.Path] = v
		}
	}
	return record
}

// read puts one record in a copy, or a whole collection, as it is now.
func (f *follower) read(into map[lens.Place]flatRecord, place lens.Place) {
	maps.DeleteFunc(into, func(p lens.Place, _ flatRecord) bool {
		return p == place || place == lens.Place{Collection: p.Collection}
	})
	var records []model.Document
	if place.ID == "" {
		records = must.Get(f.client().AllRecords(f.t.Context(), f.space, place.Collection, f.version))
	} else if record, _, err := f.client().Record(f.t.Context(), f.space, place.Collection, place.ID, f.version); record != nil || err != nil {
		records = append(records, must.Get(record, err))
	}
	for _, record := range records {
		into[lens.Place{Collection: place.Collection, ID: record["id"].(string)}] = f.put(flatRecord{}, place.Collection, record)
	}
}

func (f *follower) view() map[lens.Place]flatRecord {
	view := map[lens.Place]flatRecord{}
	for _, collection := range f.collections() {
		f.read(view, lens.Place{Collection: collection})
	}
	return view
}

// begin reads the records, to follow from there.
func (f *follower) begin() *follower {
	response := f.open("GET", fmt.Sprintf("/v1/spaces/%s/records/%s?version=%d", f.space, f.collections()[0], f.version), "")
	must.Get(io.ReadAll(response.Body))
	f.cursor, f.copy = response.Header.Get(model.CursorHeader), f.view()
	return f
}

// agrees applies the changes so far, and checks the copy against a view of the records.
func (f *follower) agrees(view map[lens.Place]flatRecord, who string) {
	f.t.Helper()
	f.catchUp()
	f.equals(view, who)
}

func (f *follower) catchUp() {
	path := fmt.Sprintf("/v1/spaces/%s/changes?version=%d&follow=false&after=%s", f.space, f.version, f.cursor)
	f.last = must.Get(io.ReadAll(must.Get(f.client().Do(f.t.Context(), "GET", path, nil)).Body))
	for line := range bytes.Lines(f.last) {
		change := decode[model.Change](line)
		for _, op := range change.Ops {
			place := lens.Place{Collection: op.Collection, ID: op.ID}
			if op.Op == "create" && f.copy[place] == nil && slices.Contains(f.collections(), op.Collection) {
				f.copy[place] = flatRecord{}
			}
			if op.Op == "delete" {
				delete(f.copy, place)
			} else if f.copy[place] != nil {
				f.put(f.copy[place], op.Collection, op.Set)
			}
		}
		for i := 0; i < len(change.Stale) && !f.trusting; i++ {
			f.read(f.copy, change.Stale[i])
		}
		f.cursor = change.Cursor.String()
	}
}

func (f *follower) equals(view map[lens.Place]flatRecord, who string) {
	f.t.Helper()
	for _, place := range slices.Concat(slices.Collect(maps.Keys(view)), slices.Collect(maps.Keys(f.copy))) {
		if !reflect.DeepEqual(f.copy[place], view[place]) {
			f.t.Fatalf("%s, at version %d of %s, has %v as\n%#v, and it reads\n%#v, after\n%s",
				who, f.version, f.space, place, f.copy[place], view[place], f.last[max(len(f.last)-3000, 0):])
		}
	}
}

// A trial plays edits on one space. At each version one follower keeps up, and another lags.
type trial struct {
	*server
	dice          storytest.Dice
	space         string
	keen, lagging []*follower
}

// restart is for a change to the catalog, after which followers read the records again.
func (tr *trial) restart() {
	tr.keen, tr.lagging = nil, nil
	catalog := tr.node.Shards.Translator().Catalog()
	for _, version := range catalog.Versions() {
		if !catalog.Retired(version.Number) && len(version.Tables) > 0 {
			tr.keen = append(tr.keen, tr.follower(tr.space, version.Number).begin())
			tr.lagging = append(tr.lagging, tr.follower(tr.space, version.Number).begin())
		}
	}
}

func (tr *trial) check(last bool) {
	tr.t.Helper()
	for i, f := range tr.keen {
		followers := map[string]*follower{"a follower that keeps up": f}
		if last || tr.dice(8) == 0 {
			followers["a follower that lags"] = tr.lagging[i]
		}
		if last {
			followers["a follower that starts from the beginning"] = tr.follower(tr.space, f.version)
		}
		view := tr.level(f, followers)
		for who, each := range followers {
			each.equals(view, who)
		}
	}
}

// level brings followers to the end of the log, and returns the records as a reader finds them at that same position.
// The repairs that follow an amendment can be logged at any moment.
func (tr *trial) level(reader *follower, followers map[string]*follower) map[lens.Place]flatRecord {
	head := func() uint64 { return decode[model.Log](tr.get("/v1/spaces/" + tr.space + "/log").body).Head }
	for {
		before, view := head(), reader.view()
		for _, f := range followers {
			f.catchUp()
		}
		if head() == before {
			return view
		}
	}
}

// play sends a story's edits as its devices did, and returns the values that they write, by slot.
func (tr *trial) play(steps []story.Step) map[schema.Slot][]any {
	values := map[schema.Slot][]any{}
	for _, step := range must.Get(storytest.Answered("", steps)).Steps {
		if step.Do == story.Migrate {
			must.Do(tr.t, tr.node.Shards.Evolve(tr.t.Context(), func(*schema.Catalog) (schema.Entry, bool, error) { return *step.Entry, true, nil }))
			tr.restart()
		}
		for i := 0; step.Do.IsEdit() && i < len(step.Log); i++ {
			must.Do(tr.t, wire.EachChange(string(step.Log[i]), func(c *wire.Change) error { return tr.resend(c, values) }))
		}
	}
	return values
}

func (tr *trial) resend(c *wire.Change, values map[schema.Slot][]any) error {
	if c.IsOwn() {
		return nil
	}
	t := tr.node.Shards.Translator()
	run := wire.Run{Space: tr.space, Writer: c.Writer, Seq: c.Seq, Version: c.Version, Fingerprint: t.Catalog().Version(c.Version).Fingerprint, Edits: c.Edits}
	must.Get(tr.node.Shards.Submit(tr.t.Context(), routing.Submission{Subject: c.Subject, Author: c.Author, Caller: t.Catalog().Head(), Runs: []routing.Run{{Run: run}}}))
	tr.check(false)
	return c.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
		for _, op := range e.Ops {
			for _, w := range op.Writes {
				if slot := t.Slot(w.Slot); slot != nil {
					values[w.Slot] = append(values[w.Slot], slot.Bare(w.Value.Decode()))
				}
			}
		}
		return nil
	})
}

// stir makes a random edit. values has, by slot, some that mean something to the migrations.
func (tr *trial) stir(values map[schema.Slot][]any) {
	catalog := tr.node.Shards.Translator().Catalog()
	version := catalog.Version(tr.keen[tr.dice(len(tr.keen))].version)
	id := func() string { return []string{"r", "s", "t"}[tr.dice(3)] }
	table := &version.Tables[tr.dice(len(version.Tables))]
	n := tr.dice(8)
	if move := tr.dice(12); move < 2 {
		way := []string{tr.space, "south:away", tr.space}[move:]
		if _, err := tr.client().Move(tr.t.Context(), way[0], table.Collection(), id(), version.Number, way[1]); err != nil && !admin.IsFinal(err) {
			tr.t.Fatal(err) // there may be nothing to move
		}
		tr.check(false)
		return
	}
	op := lens.NamedOp{Op: []string{"create", "create", "create", "update", "update", "update", "delete", "restore"}[n], Collection: table.Name, ID: id()}
	if op.Set = (model.Document{}); table.List != nil && (op.Op == "create" || op.Op == "update" && tr.dice(3) == 0) {
		op.Parent = id()
	}
	for _, f := range table.Fields {
		def, known := catalog.Slot(f.Slot), values[f.Slot]
		switch {
		case n >= 6 || tr.dice(2) == 0 && !(op.Op == "create" && def.Required):
		case !def.Required && tr.dice(6) == 0:
			op.Set[f.Path] = nil
		case table.Link != nil && table.Link.Slot == f.Slot, slices.ContainsFunc(table.Refs, func(r schema.Ref) bool { return r.Slot == f.Slot }):
			op.Set[f.Path] = id()
		case len(known) > 0 && tr.dice(4) > 0:
			op.Set[f.Path] = known[tr.dice(len(known))]
		default:
			op.Set[f.Path] = tr.dice.Value(def.Type)
		}
	}
	edits := model.Edits{Version: version.Number, Writer: fmt.Sprint("w", tr.dice(1<<30)), Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{op}}}}
	tr.submit(tr.space, edits)
	tr.check(false)
}

// For each recipe of the cookbook, and for random migrations, a copy that is kept from a space's changes equals its records.
func TestACopyThatFollowsChangesEqualsTheRecords(t *testing.T) {
	t.Parallel()
	recipes := map[string][]story.Script{}
	for _, script := range must.Get(storytest.Vectors("../../..")) {
		if words := strings.SplitN(script.Name, ": ", 3); words[0] == "cookbook" {
			recipes[words[1]] = append(recipes[words[1]], script)
		}
	}
	if len(recipes) < 20 {
		t.Fatalf("found only %d recipes", len(recipes))
	}
	for i, most := range storytest.WideStepKinds {
		steps := storytest.WideHistory(rand.New(rand.NewPCG(*followerSeed, uint64(i))).IntN, 25, most)
		recipes["random "+most] = []story.Script{{Steps: steps}}
	}
	for name, scripts := range recipes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, func(c *node.Config) { c.Migrations, c.Cluster.Shards = nil, 1 })
			tr := &trial{server: s, dice: rand.New(rand.NewPCG(*followerSeed, uint64(len(name)))).IntN, space: "north:crew"}
			values := tr.play(scripts[0].Steps)
			for range 50 {
				if tr.stir(values); tr.dice(10) == 0 {
					must.Do(t, s.node.Fold(t.Context(), tr.space))
				}
			}
			tr.check(true)
		})
	}
}

// startTwoVersions returns a server with two versions, each given by its steps.
func startTwoVersions(t *testing.T, first, second string, adjust ...func(*node.Config)) *server {
	s := start(t, append(adjust, func(c *node.Config) { c.Migrations = nil })...)
	operator := s.client()
	operator.AllowLoss = true
	for i, steps := range []string{first, second} {
		must.Get(operator.Publish(t.Context(), model.File{Name: "m.yaml", Source: fmt.Sprintf("version: %d\nsteps: [%s]", i+1, steps)}))
	}
	return s
}

const jobs = `{create: jobs, fields: {title: string, kind: string, photos: {type: array, of: {url: string}}}}`

var comparingSteps = []struct{ step, first, second string }{
	{`{filter: jobs, where: 'kind == "open"'}`, `{"kind": "open"}`, `{"kind": "done"}`},
	{`{filter: jobs, where: 'kind != "draft"'}`, `{"title": "Valve", "kind": "draft"}`, `{"kind": "open"}`},
	{`{partition: jobs, into: repairs, where: 'kind == "repair"'}`, `{"title": "Valve", "kind": "repair"}`, `{"kind": "survey"}`},
	{`{extract: jobs.photos, into: photos, parent: job, key: url}`, `{"photos": [{"url": "a"}, {"url": "b"}]}`, `{"photos": [{"url": "b"}]}`},
	{`{add: jobs.label, type: string, from: 'kind == null ? "none" : kind'}`, `{"kind": "open"}`, `{"kind": null}`},
}

func TestTheOpsOfTheLatestEditSayWhatLeavesAndEnters(t *testing.T) {
	t.Parallel()
	for _, c := range comparingSteps {
		s := startTwoVersions(t, jobs, c.step)
		s.write(1, "w", 1, op("create", "jobs", "j", c.first)).verdicts("applied")
		f := s.follower("north:crew", 2).begin()
		s.write(1, "w", 2, op("update", "jobs", "j", c.second)).verdicts("applied")
		f.trusting = true
		if f.agrees(f.view(), c.step); bytes.Contains(f.last, []byte("stale")) {
			t.Errorf("the ops are enough, but got %s", f.last)
		}
	}
}

func TestARecordIsStaleIfWhatAnEditOverwroteHasBeenTrimmed(t *testing.T) {
	t.Parallel()
	for i, c := range comparingSteps {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			s := startTwoVersions(t, jobs, c.step, func(c *node.Config) { c.LogBytes = 1 })
			s.write(1, "w", 1, op("create", "jobs", "j", c.first)).verdicts("applied")
			s.write(1, "w", 2, op("create", "jobs", "other", "")).verdicts("applied")
			eventually(t, "the log to be trimmed", func() bool { return decode[model.Log](s.get(crew+"/log").body).Floor > 0 })
			f := s.follower("north:crew", 2).begin()
			s.write(1, "w", 3, op("update", "jobs", "j", c.second)).verdicts("applied")
			f.cursor = "2" // a bare position is good even at the floor
			f.agrees(f.view(), c.step)
		})
	}
}

func TestANewRecordIsStaleIfItsItemsCameFirst(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {title: string}}, {create: visits, fields: {job: string, note: string}}`, `{embed: visits, into: jobs.visits, parent: job}`)
	s.write(1, "w", 1, op("create", "visits", "v", `{"job": "j", "note": "early"}`)).verdicts("applied")
	f := s.follower("north:crew", 2).begin()
	s.write(1, "w", 2, op("create", "jobs", "j", `{"title": "Valve"}`)).verdicts("applied")
	f.agrees(f.view(), "a follower")
}

func TestAMergeIsShownThoughItsEditWritesTheRecordAgain(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {title: string, tags: {type: array, of: string, merge: set}}}`, `{add: jobs.cost, type: int}`)
	s.write(1, "w", 1, op("create", "jobs", "j", ""), op("update", "jobs", "j", `{"tags": ["gas"]}`)).verdicts("applied", "applied")
	f := s.follower("north:crew", 1).begin()
	s.do("POST", crew+"/edits", `{"version": 1, "writer": "w", "edits": [{"seq": 3, "ops": [
		{"op": "update", "collection": "jobs", "id": "j", "set": {"tags": ["urgent"]}, "base": {"tags": null}},
		{"op": "update", "collection": "jobs", "id": "j", "set": {"title": "Valve"}}]}]}`).verdicts("applied")
	s.get(crew + "/records/jobs/j?version=1").has(`{"tags": ["gas", "urgent"]}`)
	f.agrees(f.view(), "a follower")
}

func TestAChangeNamesTheRecordsThatComputeFromItsOwn(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: sites, fields: {town: string}}, {create: jobs, fields: {site: {type: ref, to: sites}}}`, `{add: jobs.town, type: string, from: site.town}`)
	s.write(1, "w", 1, op("create", "sites", "s", `{"town": "Leeds"}`), op("create", "jobs", "j", `{"site": "s"}`), op("update", "sites", "s", `{"town": "York"}`))
	s.get(crew + "/changes?version=2&follow=false&after=2").has(`{"ops": [{"id": "s"}], "stale": [{"collection": "jobs"}]}`)
}

// The id of an entity is a value that somebody has written, so it can be too long for a URL.
func TestEveryPageOfACollectionWithLongIDsCanBeAskedFor(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: orders, fields: {customer: string}}`, `{extract: orders, key: customer, into: customers, reference: customer_id}`)
	long := strings.Repeat("é", 300_000)
	want := []string{"a" + long, "b", "c" + long + "1", "c" + long + "2", "ça" + long, "è" + long, "é"}
	for i, id := range want {
		s.write(1, "w", i+1, op("create", "orders", fmt.Sprint(i), fmt.Sprintf(`{"customer": %q}`, id))).verdicts("applied")
	}
	var got []string
	for after := new(string); after != nil; {
		page := must.Get(admin.Get[model.Records](t.Context(), s.client(), crew+"/records/customers?version=2&limit=1&after="+url.QueryEscape(*after)))
		for _, record := range page.Records {
			got = append(got, record["id"].(string))
		}
		after = page.Next
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %.5q", got)
	}
}

// A follower reads what is stale by its id.
func TestARecordWhoseIDIsASlashCanBeRead(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("/", `{"title": "Root"}`)).verdicts("applied")
	s.get(crew + "/records/inspections/%2f?version=1").has(`{"id": "/", "title": "Root"}`)
	s.write(1, "w", 2, op("delete", "inspections", "/", "")).verdicts("applied")
	s.get(crew + "/records/inspections/%2F?version=1").fails(model.NoRecord)
}

func TestNoKeyOfAMapCanSpoilTheHeaderThatNamesUntranslatedFields(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: jobs, fields: {parts: {type: map, of: {size: string}}}}`, `{convert: jobs.parts, from: [size], to: {mm: int}, up: {mm: int(size)}, down: {size: string(mm)}}`)
	for i, key := range []string{`\u0000`, strings.Repeat("k", 100_000)} {
		s.write(1, "w", i+1, op("create", "jobs", "j", fmt.Sprintf(`{"parts": {"%s": {"size": "large"}}}`, key))).verdicts("applied")
		if got := s.get(crew + "/records/jobs/j?version=2").header.Get(model.UntranslatedHeader); !strings.HasPrefix(got, "parts.") || len(got) > 1000 {
			t.Errorf("got %.100q", got)
		}
	}
}
