package sink_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func newOrders(t *testing.T) *office {
	t.Parallel()
	o := newOffice(t, "")
	for _, source := range []string{
		"version: 1\nsteps: [{create: orders, fields: {customer: string, at: timestamp}}]",
		"version: 2\nsteps: [{extract: orders, key: customer, into: customers, reference: customer_id}]",
	} {
		must.Get(o.client.Publish(t.Context(), model.File{Name: "m.yaml", Source: source}))
	}
	o.write("north:a", 1, lens.NamedOp{Op: "create", Collection: "orders", ID: "o", Set: map[string]any{"customer": "Acme", "at": "2027-12-31T23:59:59.9999999Z"}})
	return o
}

func (o *office) copyOrders() {
	s := o.sink(2)
	s.Once, s.Trouble = true, func(err error) { o.Fatal(err) }
	o.check(s.Run(o.Context()))
}

func TestTheSinkWritesToADatabaseThatPublishesAllItsTables(t *testing.T) {
	o := newOrders(t)
	o.copyOrders()
	o.execute("CREATE PUBLICATION everything FOR ALL TABLES")
	o.write("north:a", 1, lens.NamedOp{Op: "update", Collection: "orders", ID: "o", Set: map[string]any{"customer": "Bolt"}})
	o.copyOrders()
	if got := o.selects("SELECT string_agg(id, ' ') FROM v2.customers"); got != "Bolt" {
		t.Errorf("the customers are %s", got)
	}
}

func TestATimeIsNotRoundedIntoTheNextYear(t *testing.T) {
	o := newOrders(t)
	o.copyOrders()
	if got := o.selects("SELECT (at AT TIME ZONE 'UTC')::text FROM v2.orders"); got != "2027-12-31 23:59:59.999999" {
		t.Errorf("got %s", got)
	}
}
