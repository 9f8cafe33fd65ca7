package check_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/services/check"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestARollbackNamesWhatOthersSeeInPart(t *testing.T) {
	catalog := schema.NewCatalog()
	for _, text := range []string{
		`{version: 1, steps: [{create: jobs, fields: {urgent: bool, hours: int, cm: number, lead: string, address: string, status: {type: enum, values: [open]},
    photos: {type: array, of: {url: string}}}}]}`,
		`{version: 2, steps: [{wrap: jobs.lead, into: crew}, {split: jobs.address, into: [street, city], separator: ","},
    {enum: jobs.status, values: {open: [open], urgent: [open]}}, {add: jobs.risk, type: int},
    {convert: jobs.urgent, to: {pace: {type: enum, values: [normal, fast, emergency]}}, up: 'urgent ? "fast" : "normal"', down: 'pace != "normal"'},
    {convert: jobs.hours, to: {minutes: int}, up: hours * 60, down: minutes / 60}, {convert: jobs.cm, to: {m: number}, up: cm / 100.0, down: m * 100.0},
    {extract: jobs.photos, into: photos, parent: job, key: url}, {add: photos.caption, type: string}]}`,
	} {
		v := must.Get(migration.Compile(catalog, must.Get(migration.Parse("m.yaml", []byte(text)))))
		catalog = must.Get(catalog.Apply(schema.Entry{Revision: catalog.Revision() + 1, Kind: schema.Publish, Number: v.Number, Version: v}))
	}
	var named []string
	for _, f := range check.Partly(must.Get(lens.New(catalog)), 2) {
		named = append(named, f.Path)
	}
	if slices.Sort(named); !slices.Equal(named, []string{"jobs.crew", "jobs.minutes", "jobs.pace", "jobs.status", "photos"}) {
		t.Errorf("the report names %v", named)
	}
}
