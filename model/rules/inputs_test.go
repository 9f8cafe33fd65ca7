package rules_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A docket has a book and one record, and judges edits with summaries.
type docket struct {
	*lens.Translator
	book   *rules.Book
	key    lens.Key
	record *lens.Record
}

func newDocket(rule string, migrations ...string) *docket {
	var files []migration.File
	for i, steps := range migrations {
		files = append(files, must.Get(migration.Parse(fmt.Sprint(i+1, ".yaml"), fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps))))
	}
	_, catalog, err := migration.Plan(schema.NewCatalog(), files)
	entry, _, err := migration.Rules(must.Get(catalog, err), "rules", fmt.Appendf(nil, "{version: %d, rules: [{name: r, %s}]}", len(files), rule))
	key := lens.Key{Table: catalog.Version(1).Table("jobs").Slot, ID: "j"}
	return &docket{must.Get(lens.New(catalog)), must.Get(rules.After(catalog, must.Get(entry, err))), key, &lens.Record{Born: 1}}
}

func (d *docket) set(version uint32, field string, to any) lens.Set {
	return lens.Set{Slot: d.Catalog().Version(version).Table("jobs").Field(field).Slot, Value: must.Get(value.Encode(to))}
}

// expect judges an op, and checks its code and whether that has read the record.
func (d *docket) expect(t *testing.T, op lens.Op, code lens.Code, reads bool) {
	t.Helper()
	isRead := false
	judge := rules.Judge{Book: d.book, Summary: func(key lens.Key) rules.Summary { return d.book.Summarize(key, d.record) }}
	judge.Record = func(key lens.Key) *lens.Record {
		if key != d.key {
			return nil
		}
		isRead = true
		return d.record
	}
	if verdict := judge.Edit([]lens.Op{op}, nil, lens.Stamp{Position: 2}); verdict.Code != code || isRead != reads {
		t.Errorf("the verdict is %+v, and the record was read: %t", verdict, isRead)
	}
}

func TestANewChildIsJudgedByItsParentsSummaryUnlessThatIsDeleted(t *testing.T) {
	d := newDocket(`collection: photos, on: create, allow: parent.status != null`,
		`{create: jobs, fields: {status: string, photos: {type: list, of: {url: string}}}}`, `{extract: jobs.photos, into: photos, parent: job}`)
	d.record.Cells = []lens.Cell{{Set: d.set(1, "status", "open")}}
	photo := must.Get(lower.Resolve(d.Translator, 2, []lens.NamedOp{{Op: "create", Collection: "photos", ID: "p", Set: map[string]any{"job": "j"}}}))[0]
	d.expect(t, photo, "", false)
	d.record.Cells = append(d.record.Cells, lens.Cell{Set: lens.Set{Slot: lens.DeletedSlot, Value: lens.True}})
	d.expect(t, photo, lens.RuleRefused, true)
}

const (
	readings     = `{create: jobs, fields: {checks: {type: array, of: {reading: number}}}}`
	remarks      = `{add: jobs.checks.remark, type: string}`
	nonNegatives = `collection: jobs, valid: "checks.all(c, c.reading >= 0.0)"`
)

func (d *docket) writeReading(reading float64) lens.Op {
	checks := []any{map[string]any{"$id": "a", "reading": reading}}
	return lens.Op{Address: lens.Address{Key: d.key}, Writes: []lens.Write{{Set: d.set(1, "checks", checks)}}}
}

// No lens over items fails as a whole, so random histories have no such cell.
func TestAnArrayIsJudgedFromItsWriteUnlessAnEarlierCellIsUntranslated(t *testing.T) {
	d := newDocket(nonNegatives, readings, remarks)
	d.expect(t, d.writeReading(1), "", false)
	d.expect(t, d.writeReading(-1), lens.RuleRefused, true)

	newer := d.set(2, "checks", nil)
	failed := lens.Cell{Set: newer, Wide: &lens.Wide{Untranslated: []lens.Failure{{Slot: newer.Slot}}}}
	d.record.Cells = []lens.Cell{failed}
	d.expect(t, d.writeReading(1), lens.RuleUndecided, true)
	if !d.book.Outdates(d.key.Table, &failed) {
		t.Error("the cell leaves its record's summary as it was")
	}
}

// A convert that has failed leaves the memory of a later lens untranslated, and with it whatever that lens gives next.
func TestAnArrayThatHasBeenConvertedIsReadThroughItsLenses(t *testing.T) {
	d := newDocket(nonNegatives, readings, remarks, `{convert: jobs, from: [checks], to: {copies: {type: array, of: {reading: number, remark: string}}},
		up: {copies: checks}, down: {checks: copies}}`, `{rename: jobs.copies, to: checks}`)
	if d.Projection(d.set(2, "checks", nil).Slot, []string{"reading"}) != nil {
		t.Error("the array has a projection")
	}
}
