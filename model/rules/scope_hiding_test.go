package rules_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A depot is a catalog that an operator changes, step by step.
type depot struct{ *schema.Catalog }

const byAssignee = "{collection: jobs, match: [{record: assignee, token: auth.sub}]}"

func newDepot(steps string) *depot { return (&depot{schema.NewCatalog()}).migrate("1", steps) }

func (d *depot) apply(e schema.Entry, _ bool, err error) *depot {
	d.Catalog = must.Get(d.Apply(must.Get(e, err)))
	return d
}

// migrate is given the version's number, and anything else that comes before its steps.
func (d *depot) migrate(version, steps string) *depot {
	return d.apply(migration.Publish(d.Catalog, must.Get(migration.Parse("m.yaml", []byte("{version: "+version+", steps: ["+steps+"]}")))))
}

func (d *depot) amend(version, steps string) *depot {
	return d.apply(migration.Amend(d.Catalog, must.Get(migration.Parse("m.yaml", []byte("{version: "+version+", steps: ["+steps+"]}")))))
}

func (d *depot) publish(version, scopes, hide string) *depot {
	return d.apply(migration.Rules(d.Catalog, "rules.yaml", []byte("{version: "+version+", scopes: ["+scopes+"], hide: ["+hide+"]}")))
}

func (d *depot) hide(version, fields string) *depot {
	return d.publish(version, byAssignee, "{collection: jobs, fields: ["+fields+"]}")
}

// store appends the present rules with a change, as release 0.4 would have stored them.
func (d *depot) store(change func(*schema.Rules)) *depot {
	stored := *d.Rules()
	change(&stored)
	return d.apply(schema.Entry{Revision: d.Revision() + 1, Kind: schema.SetRules, Number: stored.Version, Rules: &stored}, true, nil)
}

func (d *depot) scopes() *rules.Scopes { return must.Get(rules.After(d.Catalog)).Scopes }

func (d *depot) table(version uint32, name string) *schema.Table {
	return d.Version(version).Table(name)
}

func (d *depot) hidden() string {
	var names []string
	for _, slot := range d.scopes().Audience(map[string]any{"sub": "ana"}).Hidden {
		names = append(names, strings.TrimPrefix(d.Slot(slot).Name, "jobs."))
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

func TestWhatHasBeenHiddenStaysHidden(t *testing.T) {
	const replace, inCents = "{remove: jobs.price}, {add: jobs.cost, type: int}", "{add: jobs.cents, type: int, from: price * 100}"
	const unrelated = "{add: jobs.cents, type: int, from: size(status)}"
	for name, c := range map[string]struct {
		story func(*depot)
		want  string
	}{
		"an ordinary new field": {func(d *depot) { d.migrate("2", "{add: jobs.notes, type: string}") }, "price"},
		"a replacement":         {func(d *depot) { d.migrate("2", replace) }, "cost price"},
		"a list that replaces it": {func(d *depot) {
			d.migrate("2", "{remove: jobs.price}, {add: jobs.charges, type: list, of: {amount: int}}")
		}, "charges.amount price"},
		"a field that a lens makes from a visible one": {func(d *depot) {
			d.migrate("2", "{remove: jobs.price}, {enum: jobs.status, values: {open: [open], other: [other]}, fallback: other}")
		}, "price"},
		"a replacement that is rolled back": {func(d *depot) { d.migrate("2", replace).apply(migration.Rollback(d.Catalog, 2, nil)) }, "cost price"},
		"and then rules for another branch": {func(d *depot) {
			d.migrate("2", replace).apply(migration.Rollback(d.Catalog, 2, nil)).migrate("3, parent: 1", "{add: jobs.notes, type: string}").hide("3", "price")
		}, "cost price"},
		"rules that cannot name it": {func(d *depot) { d.migrate("2", replace).hide("2", "cost") }, "cost price"},
		"and two more such files, with a new field": {func(d *depot) {
			d.migrate("2", replace).hide("2", "cost").publish("2", byAssignee, "").migrate("3", "{add: jobs.notes, type: string}")
		}, "price"},
		"rules that can name it, and leave it out": {func(d *depot) {
			d.migrate("2", "{convert: jobs.price, to: {cents: int}, up: price * 100, down: cents / 100}").publish("2", byAssignee, "")
		}, ""},
		"the input of a hidden formula": {func(d *depot) {
			d.publish("1", byAssignee, "").migrate("2", inCents+", {remove: jobs.price}").hide("2", "cents")
		}, "cents price"},
		"a stored file that hides only a formula's result": {func(d *depot) {
			d.migrate("2", inCents).hide("2", "cents, price").store(func(r *schema.Rules) {
				r.Hide = []schema.Hiding{{Table: r.Hide[0].Table, Fields: r.Hide[0].Fields[:1]}}
			})
		}, "cents price"},
		"a formula's result that is shown to some": {func(d *depot) {
			d.migrate("2", inCents+", {remove: jobs.price}").publish("2", byAssignee, `{collection: jobs, fields: [cents], unless: auth.sub == "ana"}`)
		}, "price"},
		"a formula that is amended, and no longer reads it": {func(d *depot) { d.migrate("2", inCents).amend("2", unrelated) }, "cents price"},
		"and the same rules are confirmed": {func(d *depot) {
			d.migrate("2", inCents).amend("2", unrelated).store(func(*schema.Rules) {})
		}, "cents price"},
		"and new rules leave it out": {func(d *depot) { d.migrate("2", inCents).amend("2", unrelated).hide("2", "price") }, "price"},
		"such a formula, if the rules can no longer name its input": {func(d *depot) {
			d.migrate("2", inCents).migrate("3", "{remove: jobs.price}").publish("3", byAssignee, "").amend("2", unrelated)
		}, "cents price"},
		"what is added inside a hidden object": {func(d *depot) {
			d.hide("1", "billing").migrate("2", "{add: jobs.billing.margin, type: int}, {add: jobs.billing.lines, type: list, of: {sum: int}}")
		}, "billing.lines.sum billing.margin billing.rate"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDepot("{create: jobs, fields: {assignee: string, status: string, price: int, billing: {type: object, fields: {rate: int}}}}").hide("1", "price")
			if c.story(d); d.hidden() != c.want {
				t.Errorf("hidden are %q, want %q", d.hidden(), c.want)
			}
		})
	}
}

func TestWhichParentAChildGoesWith(t *testing.T) {
	const (
		forAll, byArea = ", {collection: assets, match: all}", ", {collection: assets, match: [{record: area, token: auth.areas}]}"
		withJob        = ", {collection: photos, with: job}"
	)
	for name, c := range map[string]struct {
		story func(*depot)
		want  string
	}{
		"one that everybody holds does not count": {func(d *depot) { d.publish("1", byAssignee+forAll, "") }, "jobs"},
		"the one that the file names":             {func(d *depot) { d.publish("1", byAssignee+byArea+withJob, "") }, "jobs"},
		"none, if a stored file names none": {func(d *depot) {
			d.publish("1", byAssignee+byArea+withJob, "").store(func(r *schema.Rules) { r.Scopes = r.Scopes[:2] })
		}, ""},
		"none, once rules cannot name a collection that had its own scope": {func(d *depot) {
			d.publish("1", byAssignee+forAll+", {collection: photos, match: [{record: url, token: auth.sub}]}", "")
			d.migrate("2", "{drop: photos}").publish("2", byAssignee+forAll, "")
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDepot(`{create: jobs, fields: {assignee: string}}, {create: assets, fields: {area: string}},
			  {create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}, asset: {type: ref, to: assets, on_delete: cascade}, url: string}}`)
			c.story(d)
			got := ""
			if link, ok := d.scopes().Parent(d.table(1, "photos").Slot); ok {
				got = d.Slot(link.Table).Name
			}
			if got != c.want {
				t.Errorf("photos go with %q, want %q", got, c.want)
			}
		})
	}
}

func (d *depot) place(fields map[string]string, now time.Time) []rules.Label {
	jobs, record := d.table(1, "jobs"), &lens.Record{Born: 1}
	for path, text := range fields {
		record.Cells = append(record.Cells, lens.Cell{Set: lens.Set{Slot: jobs.Field(path).Slot, Value: must.Get(value.Encode(text))}})
	}
	labels, _ := d.scopes().Place(nil, lens.Key{Table: jobs.Slot, ID: "j"}, record, now.UnixMilli())
	return labels
}

func TestErasingAFieldThatAScopeReadsOpensNoRecord(t *testing.T) {
	d := newDepot("{create: jobs, fields: {crew: string, person: string}}")
	d.publish("1", `{collection: jobs, match: [{record: "person == null ? crew : null", token: auth.crew}]}`, "")
	d.migrate("2", "{remove: jobs.person}").apply(migration.Retire(d.Catalog, 1))
	if _, _, err := migration.Erase(d.Catalog, 1, "jobs.person"); err == nil || !strings.Contains(err.Error(), "the scope of jobs") {
		t.Errorf("the erasure gives %v", err)
	}
	d.apply(schema.Entry{Revision: d.Revision() + 1, Kind: schema.Erase, Number: 1, Slots: d.SlotsOf(1, "jobs.person")}, true, nil) // as 0.4 did
	if labels := d.place(map[string]string{"crew": "12"}, time.Now()); len(labels) > 0 {
		t.Errorf("a job whose person has been erased has the labels %v", labels)
	}
}

func TestARecordLeavesAtTheMidnightOfADate(t *testing.T) {
	d := newDepot("{create: jobs, fields: {due: date}}").publish("1", "{collection: jobs, match: all, until: due}", "")
	midnight, job := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC), map[string]string{"due": "2027-03-01"}
	if before, after := d.place(job, midnight.Add(-time.Second)), d.place(job, midnight); len(before) != 1 || len(after) != 0 {
		t.Errorf("it has the labels %v before, and %v after", before, after)
	}
}
