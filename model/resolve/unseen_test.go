package resolve_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// The fault suite found each of these stories.

type values = map[string]any

func newJobs() *story.Space {
	catalog := schema.NewCatalog()
	for _, source := range []string{
		`{version: 1, steps: [{create: jobs, fields: {title: string, address: string, first: string, last: string, point: string, remark: string,
			hours: {type: int, merge: sum}}}]}`,
		`{version: 2, steps: [{split: jobs.address, into: [street, city], separator: ", "},
			{split: jobs.remark, into: [note, signature], separator: "; "}, {alter: jobs.note, merge: text},
			{merge: jobs, from: [first, last], into: contact, separator: " "},
			{convert: jobs, from: [point], to: {east: number, north: number},
				up: {east: 'double(point.split(",")[0])', north: 'double(point.split(",")[1])'}, down: {point: 'string(east) + "," + string(north)'}}]}`,
		`{version: 3, parent: 1, steps: [{split: jobs.point, into: [x, y], separator: ","}]}`,
	} {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("jobs.yaml", []byte(source))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
		if entry.Number == 2 {
			entry, _, err = migration.Rollback(catalog, 2, nil)
			catalog = must.Get(catalog.Apply(must.Get(entry, err)))
		}
	}
	return story.NewSpace(must.Get(lens.New(catalog)))
}

func saveJob(d *story.Device, version uint32, op string, set values) {
	must.Get(d.Edit(version, []lens.NamedOp{{Op: op, Collection: "jobs", ID: "j", Set: set}}, false))
	d.Sync()
}

func needLoser(t *testing.T, s *story.Space, author string) {
	t.Helper()
	record := s.Public.Record(s.Translator().Catalog().Version(1).Table("jobs").Slot, "j")
	if !slices.ContainsFunc(record.Conflicts, func(c lens.Conflict) bool { return c.Lost.Author == author }) {
		t.Errorf("%s is not told, and the job is %v", author, s.Public.List(1, "jobs"))
	}
}

func TestAWriteByADeviceThatLacksTheRecordIsAConflict(t *testing.T) {
	for _, blind := range []values{{"last": "Jones"}, {"hours": 1}} {
		s := newJobs()
		ana, bo := s.NewDevice("ana"), s.NewDevice("bo")
		saveJob(ana, 2, "create", values{"contact": "Sam Smith", "hours": 2})
		saveJob(ana, 2, "update", values{"hours": 5})
		saveJob(bo, 1, "update", blind)
		needLoser(t, s, "ana")
	}
}

func TestTheOnlyPartOfAValueIsStillItsAuthorsOnceAnotherIsAdded(t *testing.T) {
	s := newJobs()
	ana, cy := s.NewDevice("ana"), s.NewDevice("cy")
	saveJob(ana, 1, "create", values{"address": "12 Elm"})
	saveJob(s.NewDevice("bo"), 2, "update", values{"city": "Hull"})
	saveJob(cy, 2, "create", values{"street": "5 Oak"})
	needLoser(t, s, "ana")
}

func TestAWriteOverAValueThatItsVersionCannotShowIsAConflict(t *testing.T) {
	s := newJobs()
	ana := s.NewDevice("ana")
	saveJob(ana, 1, "create", nil)
	bo := s.NewDevice("bo")
	saveJob(ana, 2, "update", values{"north": 53})
	saveJob(bo, 1, "update", values{"point": "by the gate"})
	needLoser(t, s, "ana")
}

func TestTheWordsOfAPartAreStillThoseOfWhoeverWroteTheWhole(t *testing.T) {
	for _, between := range []values{{"note": "seal leaks badly"}, {"signature": "Bo"}} {
		s := newJobs()
		ana, cy := s.NewDevice("ana"), s.NewDevice("cy")
		saveJob(ana, 1, "create", values{"remark": "seal leaks; Ana"})
		saveJob(s.NewDevice("bo"), 2, "update", between)
		saveJob(cy, 1, "update", values{"remark": fmt.Sprint("fine; ", cmp.Or(between["signature"], "Ana"))})
		needLoser(t, s, "ana")
	}
}

func TestACreateHasSeenItsAuthorsPendingCreate(t *testing.T) {
	s := newJobs()
	ana := s.NewDevice("ana")
	saveJob(s.NewDevice("bo"), 1, "create", nil)
	for _, op := range []string{"update", "create"} {
		must.Get(ana.Edit(1, []lens.NamedOp{{Op: op, Collection: "jobs", ID: "j", Set: values{"title": "Pump"}}}, false))
	}
	saveJob(ana, 1, "create", values{"title": "Valve"})
	for _, record := range s.Public.All {
		if len(record.Conflicts) > 0 {
			t.Errorf("she has the conflicts %v", record.Conflicts)
		}
	}
}

func TestWhatAnotherLensLeavesOfAPartIsStillItsAuthors(t *testing.T) {
	s := newJobs()
	ana := s.NewDevice("ana")
	saveJob(ana, 1, "create", nil)
	cy := s.NewDevice("cy")
	saveJob(ana, 3, "update", values{"x": "88, by the gate"})
	saveJob(s.NewDevice("bo"), 2, "update", values{"north": 53})
	saveJob(cy, 1, "update", values{"point": "elsewhere"})
	needLoser(t, s, "ana")
}

func draftJob(d *story.Device, op string, set values) *pending.Edit {
	return must.Get(d.Edit(1, []lens.NamedOp{{Op: op, Collection: "jobs", ID: "j", Set: set}}, false))
}

func TestACreateHasSeenItsAuthorsEditsUnderARejectedOne(t *testing.T) {
	s := newJobs()
	ana := s.NewDevice("ana")
	saveJob(s.NewDevice("bo"), 1, "create", nil)
	blind, first := draftJob(ana, "update", values{"title": "Pump"}), draftJob(ana, "create", values{"title": "Pump"})
	refused, second := draftJob(ana, "update", values{"title": "Tap"}), draftJob(ana, "create", values{"title": "Valve"})
	ana.Send(blind, "")
	ana.Send(first, "")
	ana.Send(refused, lens.RuleRefused)
	ana.Send(second, "")
	if job, _ := s.Public.Get(1, "jobs", "j"); job["title"] != "Valve" {
		t.Errorf("the job is %v", job)
	}
	for _, record := range s.Public.All {
		if len(record.Conflicts) > 0 {
			t.Errorf("she has the conflicts %v", record.Conflicts)
		}
	}
}

func TestAValueThatIsTypedAgainAfterARejectedCreateIsItsAuthors(t *testing.T) {
	s := newJobs()
	ana, bo := s.NewDevice("ana"), s.NewDevice("bo")
	refused, second := draftJob(ana, "create", values{"title": "Pump"}), draftJob(ana, "create", values{"title": "Pump"})
	ana.Send(refused, lens.RuleRefused)
	ana.Send(second, "")
	saveJob(bo, 1, "create", values{"title": "Valve"})
	needLoser(t, s, "ana")
}

func newAddresses() *story.Space {
	return story.NewSpace(translator(`{create: jobs, fields: {address: string}}`,
		`{split: jobs.address, into: [street, city, postcode], separator: ", "}`,
		`{split: jobs.postcode, into: [district, sector], pattern: '^(?P<district>[a-z]+)-(?P<sector>[0-9]+)$'}`))
}

func TestAPartOfAPartIsStillItsAuthorsOnceAnotherIsAdded(t *testing.T) {
	s := newAddresses()
	ana, cy := s.NewDevice("ana"), s.NewDevice("cy")
	saveJob(ana, 1, "create", values{"address": "12 Elm, Hull, 7"})
	saveJob(s.NewDevice("bo"), 3, "update", values{"district": "hu"})
	saveJob(cy, 2, "update", values{"postcode": "ls-1"})
	needLoser(t, s, "ana")
}

func TestAConflictHasALostPartThatIsCutFurther(t *testing.T) {
	s := newAddresses()
	ana, bo := s.NewDevice("ana"), s.NewDevice("bo")
	saveJob(ana, 1, "create", values{"address": "12 Elm, Hull, HU1"})
	saveJob(bo, 1, "update", values{"address": "5 Oak"})
	for _, record := range s.Public.All {
		for _, set := range record.Conflicts[0].Lost.Sets {
			record.Cells = append(record.Cells, lens.Cell{Set: set})
		}
	}
	if job, _ := s.Public.Get(1, "jobs", "j"); job["address"] != "12 Elm, Hull, HU1" {
		t.Errorf("her side is %v", job)
	}
}

// Ana first wrote to the job when she lacked it, so her later writes there inherit the zero cursor.
func TestACreateHasSeenItsAuthorsWordsBesideAColleagues(t *testing.T) {
	s := newJobs()
	ana, bo := s.NewDevice("ana"), s.NewDevice("bo")
	write := func(op, note string) *pending.Edit {
		return must.Get(ana.Edit(2, []lens.NamedOp{{Op: op, Collection: "jobs", ID: "j", Set: values{"note": note}}}, false))
	}
	blind := write("update", "leaks")
	saveJob(bo, 2, "create", nil)
	ana.Pull()
	write("create", "drips")
	write("create", "dry")
	ana.Send(blind, "")
	saveJob(bo, 2, "update", values{"note": "today"})
	ana.Sync()
	for _, record := range s.Public.All {
		if job, _ := s.Public.Get(2, "jobs", "j"); job["note"] != "dry today" || len(record.Conflicts) > 0 {
			t.Errorf("the job is %v, with the conflicts %v", job, record.Conflicts)
		}
	}
}

func TestANullThatIsTypedAgainAfterARejectedCreateIsItsAuthors(t *testing.T) {
	s := newJobs()
	ana, bo := s.NewDevice("ana"), s.NewDevice("bo")
	refused, second := draftJob(ana, "create", values{"title": nil}), draftJob(ana, "create", values{"title": nil})
	ana.Send(refused, lens.RuleRefused)
	ana.Send(second, "")
	saveJob(bo, 1, "create", values{"title": "Valve"})
	needLoser(t, s, "ana")
}

func TestACreateThatChangesNoValueLosesToADeleteInEitherOrder(t *testing.T) {
	for _, order := range []string{"create, delete", "create, trim, delete", "delete, create"} {
		t.Run(order, func(t *testing.T) {
			s := newJobs()
			saveJob(s.NewDevice("office"), 1, "create", values{"title": "Roof"})
			ana, bo := s.NewDevice("ana"), s.NewDevice("bo")
			ana.Sync()
			bo.Sync()
			for step := range strings.SplitSeq(order, ", ") {
				switch step {
				case "create":
					saveJob(ana, 1, step, values{"title": "Roof"})
				case "delete":
					saveJob(bo, 1, step, nil)
				default:
					s.Trim(s.Head().Position)
					key := s.Keys()[0]
					record := s.Record(key.Table, key.ID)
					ledger := s.Resolver().Pack(key.Table, record)
					*record = *must.Get(resolve.Open(record.Record, ledger))
				}
			}
			needLoser(t, s, "ana")
		})
	}
}

func TestTheCreateOfAnEmptyRecordLosesToADeleteThatHadNotSeenIt(t *testing.T) {
	s := newJobs()
	ana, bo := s.NewDevice("ana"), s.NewDevice("bo")
	saveJob(ana, 1, "create", nil)
	must.Get(bo.Edit(1, []lens.NamedOp{{Op: "create", Collection: "jobs", ID: "j"}}, false))
	saveJob(bo, 1, "delete", nil)
	needLoser(t, s, "ana")
}
