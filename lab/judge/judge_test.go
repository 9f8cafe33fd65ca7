package judge_test

import (
	"fmt"
	"go/build"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/judge"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

const inspections = "inspections"

type set = map[string]any

// A trial is a story on an honest server, whose outcome a test may then spoil.
type trial struct {
	*story.Space
	devices []*story.Device
	// kept has the conflicts that each author is sent, if not all of those that concern it.
	kept map[string]func(lens.Conflict) bool
}

func newTrial(moreMigrations ...string) *trial {
	catalog := must.Get(migration.Catalog(append([]string{"../../examples/fernhollow/migrations", "../../lab/scenarios/merging"}, moreMigrations...)...))
	return &trial{Space: story.NewSpace(must.Get(lens.New(catalog))), kept: map[string]func(lens.Conflict) bool{}}
}

func (r *trial) device(name string) *story.Device {
	r.devices = append(r.devices, r.NewDevice(name))
	return r.devices[len(r.devices)-1]
}

func edit(d *story.Device, version uint32, op, id string, fields set) *pending.Edit {
	return must.Get(d.Edit(version, []lens.NamedOp{{Op: op, Collection: inspections, ID: id, Set: fields}}, false))
}

// race has Ana and Bo change one pump without seeing each other, and Cy change it afterwards.
func race() *trial {
	r := newTrial()
	office := r.device("office")
	edit(office, 1, "create", "pump", set{"title": "Pump", "address": "4 Elm, York, YO1", "notes": "seal leaks badly", "status": "new"})
	edit(office, 1, "create", "valve", set{"title": "Valve"})
	office.Sync()
	ana, bo := r.device("ana"), r.device("bo")
	edit(ana, 1, "update", "pump", set{"title": "Ana's", "depth_cm": 10, "status": "wip"})
	edit(ana, 1, "update", "pump", set{"address": "14 Elm, York, YO2", "notes": "old seal leaks"})
	edit(ana, 2, "update", "pump", set{"priority": 5})
	edit(ana, 2, "delete", "valve", nil)
	ana.Sync()
	edit(bo, 3, "update", "pump", set{"title": "Bo's", "city": "Hull", "postcode": "HU1", "status": "done"})
	edit(bo, 3, "update", "pump", set{"priority": 4, "notes": "seal leaks badly again"})
	edit(bo, 3, "update", "valve", set{"title": "Seized"})
	bo.Sync()
	bo.Send(edit(bo, 3, "update", "pump", set{"location": "refused"}), lens.RuleRefused)
	cy := r.device("cy")
	edit(cy, 1, "update", "pump", set{"depth_cm": 20})
	cy.Sync()
	return r
}

func (r *trial) judge() ([]string, judge.Tally) {
	j, found := r.newJudge()
	tally := j.Judge(r.Public)
	return *found, tally
}

// newJudge returns a judge that has been told of the story, and the list to which it adds its findings.
func (r *trial) newJudge() (*judge.Judge, *[]string) {
	var found []string
	j := judge.New(judge.Config{First: r.Translator(), Last: r.Translator(), Fail: func(promise, format string, args ...any) {
		found = append(found, promise+fmt.Sprintf(format, args...))
	}})
	for _, d := range r.devices {
		for _, e := range d.Edits {
			number, v := lens.Numbered{Writer: e.Writer, Seq: e.Seq}, r.Receipt(e)
			j.Made(d.Name, number, e.Version, string(e.Body()))
			j.Decided(number, v.At.Position, v.Code != "")
		}
		copied := lens.NewState(r.Translator())
		for key, record := range r.Public.All {
			record = record.Clone()
			record.Conflicts = slices.DeleteFunc(record.Conflicts, func(c lens.Conflict) bool {
				return !c.Concerns(d.Name) || r.kept[d.Name] != nil && !r.kept[d.Name](c)
			})
			copied.Put(key, record)
		}
		j.Told(d.Name, copied)
	}
	return j, &found
}

func (r *trial) key(id string) lens.Key {
	return lens.Key{Table: r.Translator().Catalog().Version(1).Table(inspections).Slot, ID: id}
}

func (r *trial) record(id string) *lens.Record { return r.Public.Record(r.key(id).Table, id) }

// set returns a value of a field of version 2.
func (r *trial) set(path string, v any) lens.Set {
	ops := must.Get(lower.Resolve(r.Translator(), 2, []lens.NamedOp{{Op: "update", Collection: inspections, ID: "any", Set: set{path: v}}}))
	return ops[0].Writes[0].Set
}

func (r *trial) spoil(id string, with lens.Set) {
	r.record(id).Cells = append(r.record(id).Cells, lens.Cell{Set: with})
}

// eachConflict spoils the pump's conflicts.
func (r *trial) eachConflict(spoil func(*lens.Conflict)) {
	for i := range r.record("pump").Conflicts {
		spoil(&r.record("pump").Conflicts[i])
	}
}

// forget takes the lost value of a field out of the pump's conflicts.
func (r *trial) forget(paths ...string) {
	r.eachConflict(func(c *lens.Conflict) {
		c.Lost.Sets = slices.DeleteFunc(slices.Clone(c.Lost.Sets), func(s lens.Set) bool {
			return slices.ContainsFunc(paths, func(path string) bool { return s.Slot == r.set(path, "").Slot })
		})
	})
}

// invent adds a conflict between two edits, each given by its device and its index there.
func (r *trial) invent(kind lens.ConflictKind, id string, lost, lostIndex, won, wonIndex int) {
	side := func(device, index int) lens.Side {
		return lens.Side{Stamp: lens.Stamp{Author: r.devices[device].Name, Op: r.devices[device].Edits[index].Key(0)}}
	}
	r.record(id).Conflicts = append(r.record(id).Conflicts, lens.Conflict{Kind: kind, Lost: side(lost, lostIndex), Won: side(won, wonIndex)})
}

func TestAnHonestServerPassesEveryRule(t *testing.T) {
	found, tally := race().judge()
	if len(found) > 0 || min(tally.Values, tally.Replaced, tally.Hidden, tally.Parts, tally.Sums, tally.Words) == 0 || tally.Others > 0 {
		t.Errorf("found %q, in %v", found, tally)
	}
}

func TestEachPlantedFaultIsFound(t *testing.T) {
	const office, ana, bo, cy = 0, 1, 2, 3
	for name, c := range map[string]struct {
		want  string
		plant func(*trial)
	}{
		"an earlier write stands":          {"last changed inspections.title", func(r *trial) { r.spoil("pump", r.set("title", "Ana's")) }},
		"a write that met no race is lost": {"last changed inspections.depth_cm", func(r *trial) { r.spoil("pump", r.set("depth_cm", 10)) }},
		"another form of a value stands":   {"last changed inspections.status", func(r *trial) { r.spoil("pump", r.set("status", "wip")) }},
		"a colleague's part is undone":     {"last changed inspections.street", func(r *trial) { r.spoil("pump", r.set("street", "4 Elm")) }},
		"an overwrite is silent":           {"there is no conflict", func(r *trial) { r.record("pump").Conflicts = nil }},
		"a conflict lacks the lost value":  {"does not have that value", func(r *trial) { r.forget("title") }},
		"a conflict lacks the lost part":   {"does not have that value", func(r *trial) { r.forget("postcode") }},
		"a conflict lacks the lost form":   {"does not have that value", func(r *trial) { r.forget("status") }},
		"the loser is not told":            {"only one author", func(r *trial) { r.kept["ana"] = func(lens.Conflict) bool { return false } }},
		"the winner is not told":           {"only one author", func(r *trial) { r.kept["bo"] = func(lens.Conflict) bool { return false } }},
		"a seen write is in a conflict":    {"unseen, and has not", func(r *trial) { r.invent(lens.Overwrite, "pump", ana, 0, cy, 0) }},
		"other fields are in a conflict":   {"unseen, and has not", func(r *trial) { r.invent(lens.Overwrite, "pump", ana, 2, bo, 0) }},
		"a true figure is doubted":         {"is in doubt", func(r *trial) { r.invent(lens.Overwrite, "pump", ana, 2, ana, 2) }},
		"a difference is lost":             {"add up to 6", func(r *trial) { r.spoil("pump", r.set("priority", 4)) }},
		"a difference counts twice":        {"add up to 6", func(r *trial) { r.spoil("pump", r.set("priority", 7)) }},
		"a word is lost":                   {`"old" to inspections.notes`, func(r *trial) { r.spoil("pump", r.set("notes", "seal leaks again")) }},
		"the later text wins, with a conflict": {`"old" to inspections.notes`, func(r *trial) {
			r.spoil("pump", r.set("notes", "seal leaks badly again"))
			r.invent(lens.Overwrite, "pump", ana, 1, bo, 1)
			r.eachConflict(func(c *lens.Conflict) {
				c.Lost.Sets = append(slices.Clip(c.Lost.Sets), r.set("notes", "old seal leaks"))
			})
		}},
		"a removed word comes back":        {`"badly" 1 times`, func(r *trial) { r.spoil("pump", r.set("notes", "old seal leaks badly again")) }},
		"a word is doubled":                {`"old" 2 times`, func(r *trial) { r.spoil("pump", r.set("notes", "old old seal leaks again")) }},
		"a word is made up":                {"no applied edit wrote", func(r *trial) { r.spoil("pump", r.set("notes", "old seal leaks again now")) }},
		"a rejected edit has an effect":    {"no applied edit wrote", func(r *trial) { r.spoil("pump", r.set("location", "refused")) }},
		"a rejected edit is in a conflict": {"was not applied", func(r *trial) { r.invent(lens.Overwrite, "pump", ana, 0, bo, 3) }},
		"a record is lost":                 {"does not exist", func(r *trial) { r.Public.Put(r.key("pump"), nil) }},
		"a record is made up":              {"no applied edit created", func(r *trial) { r.Public.Put(r.key("tap"), r.record("pump").Clone()) }},
		"a delete is lost":                 {"is not deleted", func(r *trial) { r.spoil("valve", deleted(lens.False)) }},
		"a delete is made up":              {"no applied edit did", func(r *trial) { r.spoil("pump", deleted(lens.True)) }},
		"hidden work is silent":            {"hides the edit of bo", func(r *trial) { r.record("valve").Conflicts = nil }},
		"seen work is said to be hidden":   {"unseen, and does not", func(r *trial) { r.invent(lens.Hidden, "valve", office, 1, ana, 3) }},
	} {
		r := race()
		c.plant(r)
		if found, _ := r.judge(); !slices.ContainsFunc(found, func(f string) bool { return strings.Contains(f, c.want) }) {
			t.Errorf("%s: found %q, want %q", name, found, c.want)
		}
	}
}

func deleted(v value.Raw) lens.Set { return lens.Set{Slot: lens.DeletedSlot, Value: v} }

// Ana takes Bo off the list. Cy, who sees only its first name, changes that. Di then adds a name, on the list as it first was.
func TestAListThatIsCutShortAndThenChangedByAnOlderApp(t *testing.T) {
	for _, cySawAna := range []bool{false, true} {
		for _, first := range []string{"Al", "Di"} {
			r := newTrial()
			office := r.device("office")
			edit(office, 5, "create", "pump", set{"title": "Pump", "inspectors": []any{"Al", "Bo"}})
			office.Sync()
			ana, cy, di, ed := r.device("ana"), r.device("cy"), r.device("di"), r.device("ed")
			edit(ed, 1, "update", "pump", set{"inspector": "Ed"})
			ed.Sync()
			edit(ana, 5, "update", "pump", set{"inspectors": []any{"Ana"}})
			if ana.Sync(); cySawAna {
				cy.Pull()
			}
			edit(cy, 1, "update", "pump", set{"inspector": "Cy"})
			cy.Sync()
			edit(di, 5, "update", "pump", set{"inspectors": []any{first, "Bo", "Flo"}})
			di.Sync()
			if found, _ := r.judge(); len(found) > 0 {
				t.Errorf("%t, %s: %q", cySawAna, first, found)
			}
		}
	}
}

func TestAWordStaysRemovedThoughAColleagueHasWrittenMuchAroundIt(t *testing.T) {
	for _, count := range []int{100, 150} {
		r, spread := newTrial(), ""
		for gap, word := range []string{"seal", "leaks", "badly", "today"} {
			for i := range count {
				spread += fmt.Sprintf("w%d-%d ", gap, i)
			}
			spread += word + " "
		}
		office := r.device("office")
		edit(office, 1, "create", "pump", set{"title": "Pump", "notes": "seal leaks badly"})
		office.Sync()
		ana, bo := r.device("ana"), r.device("bo")
		edit(ana, 1, "update", "pump", set{"notes": spread})
		ana.Sync()
		edit(bo, 1, "update", "pump", set{"notes": "all fine"})
		bo.Sync()
		if found, tally := r.judge(); len(found) > 0 || tally.Reported > 0 {
			t.Errorf("with %d words in each gap: %q, in %v", count, found, tally)
		}
	}
}

func TestTheJudgeSharesNoCodeWithTheResolver(t *testing.T) {
	for _, path := range must.Get(build.ImportDir(".", 0)).Imports {
		if strings.Contains(path, "/resolve") || strings.Contains(path, "/threeway") || strings.Contains(path, "/pending") {
			t.Errorf("it imports %s", path)
		}
	}
}
