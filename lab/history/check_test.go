package history

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	fernhollow  = "../../examples/fernhollow/"
	north, east = "north:crew", "east:crew"
)

type fields = map[string]any

// A story is a history that keeps every promise, with a name for each event so that a
// test can spoil one.
//
// Ana is on version 1 and Bo on version 2. Each writes the address without seeing the other's
// write. Version 6 is amended, version 1 is retired, and Ana upgrades with an edit pending.
type story struct {
	names  []string
	events map[string]*Event
	// log has what becomes the frame of each logged event.
	log map[string]*entry
}

type entry struct {
	wire.Change
	wire.Result
	ops []lens.Op
}

var apps = must.Get(lens.New(must.Get(migration.Catalog(fernhollow + "migrations"))))

func (s *story) add(name string, e Event) {
	s.names, s.events[name] = append(s.names, name), &e
}

func (s *story) drop(names ...string) {
	s.names = slices.DeleteFunc(s.names, func(name string) bool { return slices.Contains(names, name) })
}

// edit adds an edit made at one time, and its verdict and its place in the log at another.
func (s *story) edit(name string, id EditID, version uint32, op Op, position, seen uint64, made, told Time) {
	op.Collection = cmp.Or(op.Collection, "inspections")
	s.add(name, Event{Edit: &Edit{EditID: id, Version: version, Start: made}})
	s.add(name+" verdict", Event{Verdict: &Verdict{EditID: id, Time: told}})
	s.logged(name, wire.Change{Space: id.Space, Position: position, Author: id.Author, Writer: id.Launch, Seq: id.Seq, Version: version})
	s.rewrite(name, op, seen)
}

// rewrite gives an edit another op, both on its device and in the log.
func (s *story) rewrite(name string, op Op, seen uint64) {
	e := s.events[name].Edit
	ops := must.Get(lower.Resolve(apps, e.Version, []Op{op}))
	ops[0].Seen = lens.Sight{Cursor: lens.Cursor{Position: seen}}
	e.Ops, e.Body, s.log[name].ops = []Op{op}, (&wire.Edit{Ops: ops}).Append(nil), ops
}

func (s *story) logged(name string, change wire.Change, effects ...lens.Effect) {
	change.Revision = 6
	s.add(name+" logged", Event{Logged: &Logged{Time: 900}})
	s.log[name] = &entry{Change: change, Result: wire.Result{Effects: effects}}
}

// again logs an edit a second time.
func (s *story) again(name string) *entry {
	s.logged("again", s.log[name].Change)
	s.log["again"].ops = s.log[name].ops
	return s.log["again"]
}

func (e *entry) frame() []byte {
	change, body := e.Change, ""
	if e.ops != nil {
		body = string((&wire.Edit{Ops: e.ops}).Append(nil))
	}
	change.Edits, change.Results = wire.MakeEdits(body), wire.PackResults(e.Result)
	return wire.AppendFrame(nil, &change)
}

func setOf(version uint32, path string, v any) lens.Set {
	return lens.Set{Slot: apps.Catalog().Version(version).Table("inspections").Field(path).Slot, Value: must.Get(value.Encode(v))}
}

func (s *story) read(name, author string, version uint32, cursor uint64, start Time, docs ...fields) {
	s.add(name, Event{Read: &Read{Space: north, Author: author, Version: version, Collection: "inspections",
		Records: docs, Cursor: cursor, Start: start, End: start + 5}})
}

func (s *story) doc(name string) fields { return s.events[name].Read.Records[0] }

func atVersion1(address string) fields {
	return fields{"id": "i1", "title": "Valve", "address": address, "status": nil, "notes": nil, "inspector": nil,
		"pressure_psi": nil, "depth_cm": 250.0, "location": nil, "fax": nil, "photos": []any{}}
}

func atVersion2(street, city string) fields {
	doc := atVersion1("")
	delete(doc, "address")
	doc["street"], doc["city"], doc["postcode"], doc["priority"] = street, city, nil, 1.0
	return doc
}

func atVersion6(depth float64) fields {
	return fields{"id": "i1", "title": "Valve", "site": fields{"street": "9 Low Rd", "city": "Hull", "postcode": nil},
		"status": nil, "notes": nil, "inspectors": nil, "pressure_kpa": nil, "depth_m": depth, "lat": nil, "lon": nil,
		"priority": 1.0, "risk": nil}
}

func newStory(t *testing.T) *story {
	s := &story{events: map[string]*Event{}, log: map[string]*entry{}}
	for i, entry := range incident(t) {
		made := &Catalog{Entry: entry, Start: 1, End: 2}
		if i >= 6 {
			made.Start, made.End = Time(100*i-300), Time(100*i-290) // the amendment at 300, the retirement at 400
		}
		s.add(fmt.Sprint(entry.Kind, " ", entry.Number), Event{Catalog: made})
	}
	ana := func(space string, seq uint64) EditID { return EditID{space, "ana", uint64(10 * len(space)), seq} }
	bo := func(seq uint64) EditID { return EditID{north, "bo", 8, seq} }
	update := func(set fields) Op { return Op{Op: "update", ID: "i1", Set: set} }

	s.add("ana launch", Event{Launch: &Launch{Author: "ana", Version: 1, Time: 5}})
	s.add("bo launch", Event{Launch: &Launch{Author: "bo", Version: 2, Time: 5}})
	valve := fields{"title": "Valve", "depth_cm": 250, "address": "5 High St, Leeds"}
	s.edit("create", ana(north, 1), 1, Op{Op: "create", ID: "i1", Set: valve}, 1, 0, 10, 20)
	s.read("first read", "", 1, 1, 30, atVersion1("5 High St, Leeds"))
	s.edit("city", bo(1), 2, update(fields{"city": "York", "priority": 1}), 2, 1, 40, 50)
	s.edit("address", ana(north, 2), 1, update(fields{"address": "9 Low Rd, Hull"}), 3, 1, 60, 120)
	s.log["address"].Effects = []lens.Effect{{Opened: []lens.Conflict{{
		Lost: lens.Side{Stamp: lens.Stamp{Position: 2, Version: 2, Author: "bo", Op: lens.OpKey{Writer: 8, Seq: 1}}, Sets: []lens.Set{setOf(2, "city", "York")}},
		Won:  lens.Side{Sets: []lens.Set{setOf(2, "city", "Hull")}},
	}}}}
	s.read("own read", "ana", 1, 1, 70, atVersion1("9 Low Rd, Hull"))
	s.events["own read"].Read.Local = true
	s.edit("elsewhere", ana(east, 1), 1, Op{Op: "create", ID: "i2", Set: fields{"title": "Pump"}}, 1, 0, 80, 120)
	s.read("second read", "", 2, 2, 100, atVersion2("5 High St", "York"))
	s.edit("missing", bo(2), 2, Op{Op: "delete", ID: "i9"}, 4, 3, 130, 140)
	s.events["missing verdict"].Verdict.Code, s.events["missing verdict"].Verdict.Reason = "record_missing", "no i9"
	s.log["missing"].Code = lens.RecordMissing
	s.read("before amend", "", 6, 4, 200, atVersion6(25))
	s.read("after amend", "", 6, 4, 350, atVersion6(2.5))
	s.edit("offline", ana(east, 2), 1, Op{Op: "delete", ID: "i2"}, 2, 1, 450, 520)
	s.add("refusal", Event{Refusal: &Refusal{Author: "ana", Version: 1, Time: 460}})
	s.add("upgrade", Event{Launch: &Launch{Author: "ana", Version: 2, Time: 500}})

	conflict := Conflict{Space: north, ID: "i1", Lost: 2, Won: 3, Value: "York"}
	s.add("ana settled", Event{Settled: &Settled{Author: "ana", Time: 600, Kept: &Kept{Conflicts: []Conflict{conflict}}}})
	s.add("bo settled", Event{Settled: &Settled{Author: "bo", Time: 600, Kept: &Kept{[]EditID{bo(2)}, []Conflict{conflict}}}})
	s.read("ana final", "ana", 2, 4, 610, atVersion2("9 Low Rd", "Hull"))
	s.read("bo final", "bo", 2, 4, 610, atVersion2("9 Low Rd", "Hull"))
	s.add("north audit", Event{Audit: &Audit{Space: north, Head: 4, Revision: 8, Version: 2, Conflicts: []Conflict{conflict}}})
	s.add("east audit", Event{Audit: &Audit{Space: east, Head: 2, Revision: 8}})
	return s
}

// incident returns Fernhollow's catalog: five versions, the bad sixth, its amendment and a retirement.
func incident(t *testing.T) []schema.Entry {
	catalog, err := migration.Catalog(fernhollow+"migrations", fernhollow+"incident/006-bad.yaml")
	must.Do(t, err)
	files, err := migration.Load(fernhollow + "incident/006-amended.yaml")
	must.Do(t, err)
	amend, _, err := migration.Amend(catalog, files[0])
	must.Do(t, err)
	return append(catalog.Entries(), amend, schema.Entry{Revision: 8, Kind: schema.Retire, Number: 1})
}

// check records the story, as one part or with the witness's events in a second, and checks it.
func (s *story) check(t *testing.T, parts int) *Report {
	dir := t.TempDir()
	clients, err := Create(filepath.Join(dir, "clients.jsonl.zst"))
	must.Do(t, err)
	must.Do(t, os.Mkdir(filepath.Join(dir, "node1"), 0o755))
	witness, err := Create(filepath.Join(dir, "node1", "witness.jsonl"))
	must.Do(t, err)
	for name, e := range s.log {
		s.events[name+" logged"].Logged.Frame = e.frame()
	}
	for _, name := range s.names {
		if e := s.events[name]; parts > 1 && (e.Logged != nil || e.Audit != nil) {
			witness.Record(*e)
		} else {
			clients.Record(*e)
		}
	}
	must.Do(t, clients.Close())
	must.Do(t, witness.Close())
	h, err := Load(dir)
	must.Do(t, err)
	return Check(h)
}

func TestGoodHistoriesPass(t *testing.T) {
	for name, change := range map[string]func(s *story){
		"as it is":                  func(s *story) {},
		"a verdict is told twice":   func(s *story) { s.add("again", *s.events["city verdict"]) },
		"a verdict is never told":   func(s *story) { s.drop("address verdict") },
		"a read overlaps the amend": func(s *story) { r := s.events["before amend"].Read; r.Start, r.End = 305, 320 },
		"a local read is stale": func(s *story) {
			r := s.events["first read"].Read
			r.Author, r.Local, r.Start, r.End = "cy", true, 250, 255
		},
		"a device is killed while saving": func(s *story) {
			s.drop("offline verdict", "offline logged")
			s.events["offline"].Edit.Unsure, s.events["east audit"].Audit.Head = true, 1
		},
		"a device goes back to a backup": func(s *story) {
			s.drop("offline verdict", "offline logged")
			s.events["upgrade"].Launch.Backup, s.events["east audit"].Audit.Head = 440, 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			change(s)
			if report := s.check(t, 1); !report.OK() || report.Edits < 5 || report.Conflicts != 1 {
				t.Error(report)
			}
		})
	}
}

func TestTheLogMayLackOnlyWhatWouldChangeNothing(t *testing.T) {
	title := func(v string) Op {
		return Op{Op: "update", Collection: "inspections", ID: "i2", Set: fields{"title": v}}
	}
	deleting, empty := Op{Op: "delete", Collection: "inspections", ID: "i2"}, Op{Op: "update", Collection: "inspections", ID: "i2"}
	for name, test := range map[string]struct {
		asked  []Op
		logged Op
		ok     bool
	}{
		"a value that is on show": {[]Op{title("Pump")}, empty, true},
		"an op with only that":    {[]Op{title("Pump"), deleting}, deleting, true},
		"a new value":             {[]Op{title("Gate")}, empty, false},
		"an op with a new value":  {[]Op{title("Gate"), deleting}, deleting, false},
		"a delete":                {[]Op{title("Gate"), deleting}, title("Gate"), false},
		"a value that is undone":  {[]Op{title("Gate"), title("Pump")}, title("Gate"), false},
		"an invalid op":           {[]Op{{Op: "update", Collection: "none", ID: "gone"}}, empty, false},
	} {
		s := newStory(t)
		s.rewrite("offline", test.logged, 1)
		s.events["offline"].Edit.Ops = test.asked
		if report := s.check(t, 1); report.OK() != test.ok {
			t.Errorf("%s: %s", name, report)
		}
	}
}

func TestAPositionForAMissingEntryMustBeSkipped(t *testing.T) {
	for _, outcome := range []string{"skipped", "installed", "rejected"} {
		s := newStory(t)
		s.rewrite("offline", Op{Op: "update", Collection: "inspections.photos", ID: "gone", Position: "m"}, 1)
		switch verdict := s.events["offline verdict"].Verdict; outcome {
		case "skipped":
			s.log["offline"].Effects = []lens.Effect{{Kind: lens.Skip}}
		case "rejected":
			s.log["offline"].Code, verdict.Code, verdict.Reason = lens.RecordMissing, string(lens.RecordMissing), "it is gone"
			s.events["ana settled"].Settled.Kept.Rejected = []EditID{verdict.EditID}
		}
		if report := s.check(t, 1); report.OK() != (outcome == "skipped") {
			t.Errorf("%s: %s", outcome, report)
		}
	}
}

func TestAReadThatAChangeOverlapsMustShowOnePosition(t *testing.T) {
	s := newStory(t)
	r := s.events["bo final"].Read
	r.Cursor, r.CursorAfter, r.Local = 1, 4, true
	if report := s.check(t, 1); !report.OK() {
		t.Error(report)
	}
	s.doc("bo final")["city"] = "York" // with the street of the edit that replaced it
	if report := s.check(t, 1); report.Broken[Visible] == 0 {
		t.Error(report)
	}
}

func TestTimesAreComparedOnlyWithinAPart(t *testing.T) {
	s := newStory(t)
	s.events["missing logged"].Logged.Time = 1
	if report := s.check(t, 2); !report.OK() {
		t.Error(report)
	}
	if s.check(t, 1).OK() {
		t.Error("an edit was seen before it was made, and the history passed")
	}
}

func TestBadHistoriesFail(t *testing.T) {
	for _, test := range badHistories {
		t.Run(string(test.breaks)+": "+test.name, func(t *testing.T) {
			s := newStory(t)
			test.spoil(s)
			report := s.check(t, 1)
			if report.Broken[test.breaks] == 0 {
				t.Fatal(report)
			}
			for _, v := range report.Violations {
				if len(v.Events) > 7 {
					t.Errorf("too many events to read:\n%s", v)
				}
			}
		})
	}
}

func TestAViolationShowsItsEvents(t *testing.T) {
	s := newStory(t)
	s.doc("second read")["city"] = "Leeds"
	text := s.check(t, 1).String()
	for _, want := range []string{
		`"author":"bo"`, `city of "i1" reads as "Leeds", and should read as "York"`, "FAILED P2 Visible (1)",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("the report lacks %s:\n%s", want, text)
		}
	}
}

func TestADamagedHistoryIsAnError(t *testing.T) {
	edit := `{"edit":{"space":"a:b","author":"ana","seq":1}}`
	for _, text := range []string{`{"edit":{"space"`, `{"edits":{}}`, edit + edit} {
		if New().AddPart(strings.NewReader(text)) == nil {
			t.Errorf("%s was taken", text)
		}
	}
	if Check(New()).OK() {
		t.Error("an empty history passed")
	}
}
