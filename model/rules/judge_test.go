package rules_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A leader's copy of a busy record has every value that was written since the log was last folded.
func TestAnEditPaysOnlyForValuesThatStillStand(t *testing.T) {
	catalog := must.Get(migration.Catalog("../../examples/fernhollow/migrations"))
	entry, _, err := migration.Rules(catalog, "rules", []byte(`{version: 1, rules: [{name: noted, collection: inspections, valid: "notes != null"}]}`))
	must.Do(t, err)
	translator := must.Get(lens.New(catalog))
	update := func(notes string) []lens.Op {
		return must.Get(lower.Resolve(translator, 1, []lens.NamedOp{{Op: "update", Collection: "inspections", ID: "pump", Set: map[string]any{"notes": notes}}}))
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

// Version 1 has one inspector, who is the first of version 5's. So the list after an old app's write depends on the list before it.
func TestASummaryFollowsAnOldAppsWriteWithoutTheRecord(t *testing.T) {
	catalog := must.Get(migration.Catalog("../../examples/fernhollow/migrations"))
	entry, _, err := migration.Rules(catalog, "rules", []byte(`{version: 5, rules: [{name: own, collection: inspections, on: update, allow: auth.sub in before.inspectors}]}`))
	must.Do(t, err)
	book, translator := must.Get(rules.After(catalog, entry)), must.Get(lens.New(catalog))
	update := func(version uint32, field string, to any) []lens.Op {
		return must.Get(lower.Resolve(translator, version, []lens.NamedOp{{Op: "update", Collection: "inspections", ID: "pump", Set: map[string]any{field: to}}}))
	}
	crew, handOver := update(5, "inspectors", []any{"ana", "ben"})[0], update(1, "inspector", "cleo")[0]
	summary := book.Summarize(crew.Key, &lens.Record{Born: 1, Cells: []lens.Cell{{Set: crew.Writes[0].Set}}})
	summary = book.Advance(crew.Table, summary, []lens.Cell{{Set: handOver.Writes[0].Set}})
	for subject, isAllowed := range map[string]bool{"ana": false, "ben": true, "cleo": true} {
		isRead := false
		judge := rules.Judge{Book: book, Claims: map[string]any{"sub": subject}}
		judge.Summary = func(lens.Key) rules.Summary { return summary }
		judge.Record = func(lens.Key) *lens.Record { isRead = true; return nil }
		if judge.Edit(update(1, "notes", "done"), nil, lens.Stamp{}); isRead == isAllowed {
			t.Errorf("to judge an edit by %s, the record was read: %t", subject, isRead)
		}
	}
}

// Random histories have no such result. But the rules judge results, and must not depend on which ones the resolver gives.
func TestAnUpdateWhoseResultDeletesOrRestoresIsJudgedAsThat(t *testing.T) {
	catalog := must.Get(migration.Catalog("../../examples/fernhollow/migrations"))
	entry, _, err := migration.Rules(catalog, "rules", []byte(`{version: 1, rules: [{name: fixed, collection: inspections, on: [create, delete], allow: id == "other"}]}`))
	must.Do(t, err)
	book := must.Get(rules.After(catalog, entry))
	ops := must.Get(lower.Resolve(must.Get(lens.New(catalog)), 1, []lens.NamedOp{{Op: "update", Collection: "inspections", ID: "pump", Set: map[string]any{"notes": "done"}}}))
	deleted := func(is value.Raw) []lens.Cell { return []lens.Cell{{Set: lens.Set{Slot: lens.DeletedSlot, Value: is}}} }
	for was, becomes := range map[value.Raw]value.Raw{lens.False: lens.True, lens.True: lens.False} {
		record := &lens.Record{Born: 1, Cells: deleted(was)}
		judge := rules.Judge{Book: book, Record: func(lens.Key) *lens.Record { return record }}
		judge.Summary = func(key lens.Key) rules.Summary { return book.Summarize(key, record) }
		if verdict := judge.Edit(ops, nil, lens.Stamp{}); verdict.Code != "" {
			t.Errorf("the update alone: %+v", verdict)
		}
		if verdict := judge.Edit(ops, []lens.Effect{{Cells: deleted(becomes)}}, lens.Stamp{}); verdict.Code != lens.RuleRefused {
			t.Errorf("an update whose result sets deleted to %v: %+v", becomes.Decode(), verdict)
		}
	}
}
