package rules_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// A leader's copy of a busy record has every value that was written since the log was last folded.
func TestAnEditPaysOnlyForValuesThatStillStand(t *testing.T) {
	catalog := must.Get(migration.Catalog("../../examples/fernhollow/migrations"))
	entry, _, err := migration.Rules(catalog, "rules", []byte(`{version: 1, rules: [{name: noted, collection: inspections, valid: "notes != null"}]}`))
	must.Do(t, err)
	translator := must.Get(lens.New(catalog))
	update := func(notes string) []lens.Op {
		return must.Get(translator.Resolve(1, []lens.NamedOp{{Op: "update", Collection: "inspections", ID: "pump", Set: map[string]any{"notes": notes}}}))
	}
	record := &lens.Record{Born: 1}
	write := func(notes string) {
		record.Cells = append(record.Cells, lens.Cell{Set: update(notes)[0].Writes[0].Set})
	}
	judge := rules.Judge{Book: must.Get(rules.After(catalog, entry)), Record: func(lens.Key) *lens.Record { return record }}

	for i := range 200 {
		write(fmt.Sprint(i, strings.Repeat("x", expr.Budget/100)))
	}
	if verdict := judge.Edit(update("done"), nil, lens.Stamp{}); verdict.Code != "" || len(record.Cells) != 200 {
		t.Errorf("after 200 writes, of which the record now has %d: %+v", len(record.Cells), verdict)
	}
}
