package lens_test

import (
	"fmt"
	"iter"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// countingSource counts how often the children of a record are listed.
type countingSource struct {
	lens.Source
	lists int
}

func (s *countingSource) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	s.lists++
	return s.Source.Children(table, link, parent)
}

func TestAChainOfFormulasReadsEachRecordAFewTimes(t *testing.T) {
	c := newCrew(map[string]any{}, "{create: c}, {create: readings, fields: {site: {type: ref, to: c, on_delete: cascade}, value: number}}",
		`{add: c.mean, type: number, from: "readings.value.sum() / double(size(readings.value))"},
		{add: readings.gap, type: number, from: "math.abs(value - site.mean)"},
		{add: c.spread, type: number, from: "readings.gap.sum() / double(size(readings.gap))"}`)
	var creates []lens.NamedOp
	for i := range 100 {
		creates = append(creates, lens.NamedOp{Op: "create", Collection: "readings", ID: fmt.Sprint(i), Set: map[string]any{"site": "r", "value": i}})
	}
	must.Get(c.Edit(must.Get(c.Translator().Resolve(1, creates)), &lens.Origin{Stamp: lens.Stamp{Position: 2, Version: 1}}))
	table, src := c.Translator().Catalog().Version(1).Table("c").Slot, &countingSource{Source: c.State}
	if site, _ := c.Translator().Document(2, table, "r", c.Record(table, "r"), src); site["spread"] != 25.0 || src.lists > 5 {
		t.Errorf("the site is %v, and its readings were listed %d times", site, src.lists)
	}
}

// A device holds the cells of its pending edits in a record that a restore has left missing. Its next write is based on them.
func TestAnImpliedEntityShowsPendingWrites(t *testing.T) {
	translator := extend(schema.NewCatalog(), "{create: orders, fields: {customer: string}}",
		"{extract: orders, key: customer, into: customers, reference: customer_id}, {add: customers.points, type: int}")
	state := lens.NewState(translator)
	show := func(position uint64, named string) {
		ops := must.Get(translator.ResolveIn(2, []lens.NamedOp{parse[lens.NamedOp](named)}, state, false))
		state.ApplyOp(&ops[len(ops)-1], 0, &lens.Origin{Revision: 2, Stamp: lens.Stamp{Position: position, Version: 2, Launch: 1}}, nil)
	}
	show(1, `{"op": "create", "collection": "orders", "id": "a", "set": {"customer_id": "Wile"}}`)
	show(2, `{"op": "update", "collection": "customers", "id": "Wile", "set": {"points": 25}}`) // without the create before it
	if customer, _ := translator.Get(2, "customers", "Wile", state); customer["points"] != 25.0 {
		t.Errorf("the customer is %v", customer)
	}
}
