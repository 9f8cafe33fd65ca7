package resolve_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// newHistoryOf returns a history whose backup has one job, in a line of versions.
func newHistoryOf(job values, versions ...string) *lostHistory {
	s := story.NewSpace(translator(versions...))
	saveJob(s.NewDevice("office"), 1, "create", job)
	return &lostHistory{s, s.BackUp(), s.NewDevice("ana"), s.NewDevice("bo"), s.NewDevice("cy")}
}

func (h *lostHistory) inEveryVersion() string {
	var all []string
	for version := range h.server.Translator().Catalog().Head() {
		all = append(all, story.Show(h.server.Public.List(version+1, "jobs")))
	}
	return strings.Join(all, " ")
}

// needSameInAnyOrder requires a restore to change neither the jobs of a history nor whether it has a conflict.
func needSameInAnyOrder(t *testing.T, play func() *lostHistory) {
	t.Helper()
	for _, order := range ordersOfReturn {
		h := play()
		jobs, conflicts := h.inEveryVersion(), h.conflicts()
		if h.restore(order); h.inEveryVersion() != jobs || (len(conflicts) == 0) != (len(h.conflicts()) == 0) {
			t.Errorf("%s: the jobs are %s with %q, and were %s with %q", order, h.inEveryVersion(), h.conflicts(), jobs, conflicts)
		}
	}
}

func changeJob(d *story.Device, version uint32, op lens.NamedOp) {
	op.Op, op.Collection, op.ID = "update", "jobs", "j"
	d.Sync()
	must.Get(d.Edit(version, []lens.NamedOp{op}, false))
	d.Sync()
}

func keepLostSides(d *story.Device) {
	d.Sync()
	for key, c := range d.Conflicts {
		must.Get(d.Settle(1, key, c.ID(), true))
	}
	d.Sync()
}

const stockOnly = `{create: jobs, fields: {stock: {type: int, merge: sum}}}`

func TestAWriteThatReturnedBeforeALostMigrationKeepsWhatCameBeforeIt(t *testing.T) {
	const boxes = `{convert: jobs, from: [stock], to: {boxes: int}, up: {boxes: stock / 12}, down: {stock: boxes * 12}}`
	h := newHistoryOf(values{"stock": 600.0}, stockOnly, boxes)
	changeJob(h.ana, 1, lens.NamedOp{Set: values{"stock": 624.0}})
	changeJob(h.bo, 2, lens.NamedOp{Set: values{"boxes": 53.0}})
	changeJob(h.ana, 1, lens.NamedOp{Set: values{"stock": 637.0}})
	*h.server = *story.NewSpace(translator(stockOnly))
	h.server.Restore(h.backup)
	h.ana.Sync()
	must.Get(0, h.server.Migrate(entryOf(migration.Publish(h.server.Translator().Catalog(), migrationFile(2, 1, boxes)))))
	if h.bo.Sync(); h.job() != `{"id":"j","stock":637}` {
		t.Errorf("the job is %s", h.job())
	}
}

// Every history of three writes, each of which empties a field or changes it.
func TestWritesThatEmptyAFieldReturnAsTheyWereInAnyOrder(t *testing.T) {
	const fields = `{create: jobs, fields: {stock: {type: int, merge: sum}, parts: {type: array, of: {name: string}}}}`
	changes := map[string]func(shown any, way, turn int) any{
		"stock": func(shown any, way, turn int) any {
			return [...]any{nil, float64(number(shown) + 100<<turn), 0.0}[way]
		},
		"parts": func(shown any, way, turn int) any {
			parts, _ := shown.([]any)
			return [...]any{nil, append(parts, values{"name": fmt.Sprint(turn)}), []any{}}[way]
		},
	}
	for name, change := range changes {
		for ways := range 27 {
			t.Run(fmt.Sprint(name, ways), func(t *testing.T) {
				needSameInAnyOrder(t, func() *lostHistory {
					h, rest := newHistoryOf(values{"stock": 5.0, "parts": []any{values{"name": "valve"}}}, fields), ways
					for turn, d := range []*story.Device{h.ana, h.bo, h.cy} {
						d.Sync()
						job, _, _ := d.Get(1, "jobs", "j")
						if next := change(job[name], rest%3, turn); story.Show(next) != story.Show(job[name]) {
							saveJob(d, 1, "update", values{name: next})
						}
						rest /= 3
					}
					return h
				})
			})
		}
	}
}

func TestAFigureStillRacesAColleaguesIfItsAuthorsEarlierOneReturnsLate(t *testing.T) {
	needSameInAnyOrder(t, func() *lostHistory {
		h := newHistoryOf(values{"stock": 450.0}, stockOnly)
		saveJob(h.cy, 1, "update", values{"stock": 500.0})
		saveKnowingly(h.bo, "j", values{"stock": 300.0})
		saveJob(h.cy, 1, "update", values{"stock": 300.0})
		return h
	})
}

func TestAKeptFigureOverrulesAnAdditionThatReturnsAfterIt(t *testing.T) {
	h := newHistoryOf(values{"stock": 50.0}, stockOnly)
	saveJob(h.bo, 1, "update", values{"stock": 150.0})
	changeJob(h.cy, 1, lens.NamedOp{Increment: map[string]float64{"stock": 1000}})
	saveJob(h.ana, 1, "update", values{"stock": 60.0})
	keepLostSides(h.ana)
	if h.restore("bac"); h.job() != `{"id":"j","stock":60}` || len(h.conflicts()) > 0 {
		t.Errorf("the job is %s, and the conflicts are %q", h.job(), h.conflicts())
	}
}

func TestAnOldAppThatRefillsAWrappedFieldKeepsTheNextItemAfterARestore(t *testing.T) {
	needSameInAnyOrder(t, func() *lostHistory {
		h := newHistoryOf(values{"lead": "Al"}, `{create: jobs, fields: {lead: string}}`, `{wrap: jobs.lead, into: crew}`)
		saveJob(h.bo, 1, "update", values{"lead": nil})
		saveJob(h.ana, 2, "update", values{"crew": []any{"Al", "Dee"}})
		saveJob(h.bo, 1, "update", values{"lead": "Cy"})
		return h
	})
}

func TestChangesUnderAWrongLensKeepTheirMeaningInAnyOrderOfReturn(t *testing.T) {
	const mm = `{convert: jobs.cm, to: {mm: {type: array, of: int}}, up: 'cm.map(d, d * %[1]d)', down: 'mm.map(d, d / %[1]d)'}`
	for rule, saves := range map[string][][]any{
		", merge: set": {{100, 300, 400}, {100, 400}, {400}},
		"":             {{100, 7000, 300, 400}, {100, 7000, 9000, 400}, {100, 7000, 9000}},
	} {
		needSameInAnyOrder(t, func() *lostHistory {
			h := newHistoryOf(values{"cm": []any{1, 2, 3, 4}}, `{create: jobs, fields: {cm: {type: array, of: int`+rule+`}}}`, fmt.Sprintf(mm, 100))
			for i, d := range []*story.Device{h.cy, h.bo, h.cy} {
				changeJob(d, 2, lens.NamedOp{Set: values{"mm": saves[i]}})
			}
			must.Get(0, h.server.Migrate(entryOf(migration.Amend(h.server.Translator().Catalog(), migrationFile(2, 1, fmt.Sprintf(mm, 10))))))
			return h
		})
	}
}

func TestAJobThatWasKeptAndThenWorkedOnIsKeptAgain(t *testing.T) {
	h := newLostHistory()
	saveJob(h.bo, 1, "delete", nil)
	saveJob(h.ana, 1, "update", values{"status": "leaks"})
	keepLostSides(h.bo)
	saveKnowingly(h.ana, "j", values{"status": "mended"})
	job := h.job()
	if h.restore("ab"); h.job() != job || len(h.conflicts()) > 0 {
		t.Errorf("the job is %s, and the conflicts are %q", h.job(), h.conflicts())
	}
}

func TestAReferenceThatReturnsAfterItsEntitysDeleteDoesNotBringThatBack(t *testing.T) {
	for _, onDelete := range []string{"", ", {alter: jobs.customer_id, on_delete: cascade}"} {
		for _, order := range ordersOfReturn {
			h := newDeletedCustomer(onDelete)
			jobs := h.inEveryVersion()
			h.restore(order)
			if customers := h.server.Public.List(2, "customers"); len(customers) > 0 || h.inEveryVersion() != jobs || len(h.conflicts()) > 0 {
				t.Errorf("%s%s: the customers are %v, the jobs %s, and the conflicts %q", order, onDelete, customers, h.inEveryVersion(), h.conflicts())
			}
		}
	}
}

func TestAnEntityThatWasRestoredStaysSoIfAnEarlierReferenceReturnsAfterItsDelete(t *testing.T) {
	for _, onDelete := range []string{"", ", {alter: jobs.customer_id, on_delete: cascade}"} {
		for _, order := range []string{"abc", "acb", "bac"} {
			h := newDeletedCustomer(onDelete)
			h.cy.Sync()
			must.Get(h.cy.Edit(2, []lens.NamedOp{{Op: "restore", Collection: "customers", ID: "Acme"}}, false))
			h.cy.Sync()
			jobs := h.inEveryVersion()
			h.restore(order)
			if customers := h.server.Public.List(2, "customers"); len(customers) != 1 || h.inEveryVersion() != jobs || len(h.conflicts()) > 0 {
				t.Errorf("%s%s: the customers are %v, the jobs %s, and the conflicts %q", order, onDelete, customers, h.inEveryVersion(), h.conflicts())
			}
		}
	}
}

// newDeletedCustomer returns a history in which Bo has raised a job for a customer, and Ana has then deleted that.
func newDeletedCustomer(moreSteps string) *lostHistory {
	h := newHistoryOf(values{"customer": "Acme"}, `{create: jobs, fields: {customer: string}}`,
		`{extract: jobs, key: customer, into: customers, reference: customer_id}`+moreSteps)
	must.Get(h.bo.Edit(1, []lens.NamedOp{{Op: "create", Collection: "jobs", ID: "k", Set: values{"customer": "Acme"}}}, false))
	h.bo.Sync()
	h.ana.Sync()
	must.Get(h.ana.Edit(2, []lens.NamedOp{{Op: "delete", Collection: "customers", ID: "Acme"}}, false))
	h.ana.Sync()
	return h
}

func TestAJobThatWasKeptAndThenWorkedOnByAColleagueIsKeptAgain(t *testing.T) {
	for _, order := range []string{"abc", "acb", "cab"} { // in the others the keep must be held, which only a node does
		h := newLostHistory()
		saveJob(h.bo, 1, "delete", nil)
		saveJob(h.ana, 1, "update", values{"status": "leaks"})
		keepLostSides(h.bo)
		saveKnowingly(h.cy, "j", values{"status": "mended"})
		job := h.job()
		if h.restore(order); h.job() != job || len(h.conflicts()) > 0 {
			t.Errorf("%s: the job is %s, and the conflicts are %q", order, h.job(), h.conflicts())
		}
	}
}

// The create that returns first has its words first, so Ana's own are no longer where she saw them. A merge once took that for a move.
func TestWordsStayCutIfTheyReturnInAnotherOrder(t *testing.T) {
	for _, order := range []string{"abc", "bac"} {
		h := newLostHistory()
		must.Get(h.ana.Edit(1, []lens.NamedOp{{Op: "create", Collection: "jobs", ID: "n", Set: values{"notes": "seal"}}}, false))
		must.Get(h.bo.Edit(1, []lens.NamedOp{{Op: "create", Collection: "jobs", ID: "n", Set: values{"notes": "valve"}}}, false))
		h.bo.Sync()
		saveKnowingly(h.ana, "n", values{"notes": "mended"})
		h.restore(order)
		if job, _ := h.server.Public.Get(1, "jobs", "n"); job["notes"] != "mended" {
			t.Errorf("in the order %s the notes are %q, and the conflicts are %q", order, job["notes"], h.conflicts())
		}
	}
}

// Ana has seen Cy's addition, and not Bo's. His side of the conflict is the total of all three.
func TestATotalThatLostToAClearingIsTheSameAfterARestore(t *testing.T) {
	for _, keeper := range []int{0, 1, 2, -1} {
		for _, order := range ordersOfReturn {
			h := newHistoryOf(values{"stock": 5.0}, stockOnly)
			changeJob(h.cy, 1, lens.NamedOp{Increment: map[string]float64{"stock": 1000}})
			changeJob(h.ana, 1, lens.NamedOp{Increment: map[string]float64{"stock": 100}})
			changeJob(h.bo, 1, lens.NamedOp{Increment: map[string]float64{"stock": 10}})
			must.Get(h.ana.Edit(1, update("jobs", "j", values{"stock": nil}), false))
			if h.ana.Sync(); keeper >= 0 {
				keepLostSides([]*story.Device{h.ana, h.bo, h.cy}[keeper])
			}
			h.restore(order)
			keepLostSides(h.bo) // if nobody has done so, or the keep has returned before its conflict
			if h.job() != `{"id":"j","stock":1115}` || len(h.conflicts()) > 0 {
				t.Errorf("with keeper %d in the order %s, the job is %s, and the conflicts are %q", keeper, order, h.job(), h.conflicts())
			}
		}
	}
}

// Ana's figure arrives while the addition that she had read is still lost, so it is in doubt. She keeps it before Cy returns.
func TestAKeptFigureOverrulesALostAdditionThatItsTypistHadSeen(t *testing.T) {
	h := newHistoryOf(values{"stock": 50.0}, stockOnly)
	changeJob(h.cy, 1, lens.NamedOp{Increment: map[string]float64{"stock": 1000}})
	h.ana.Sync()
	must.Get(h.ana.Edit(1, update("jobs", "j", values{"stock": 1060.0}), false))
	h.restore("a")
	keepLostSides(h.ana)
	if h.cy.Sync(); h.job() != `{"id":"j","stock":1060}` || len(h.conflicts()) > 0 {
		t.Errorf("the job is %s, and the conflicts are %q", h.job(), h.conflicts())
	}
}
