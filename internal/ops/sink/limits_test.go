package sink_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// newOfficeWith returns an office with a version for each list of steps.
func newOfficeWith(t *testing.T, versions ...string) *office {
	o := newOffice(t, "")
	for i, steps := range versions {
		must.Get(o.client.Publish(t.Context(), model.File{Name: "m.yaml", Source: fmt.Sprintf("version: %d\nsteps: [%s]", i+1, steps)}))
	}
	return o
}

func create(collection, id string, set fields) lens.NamedOp {
	return lens.NamedOp{Op: "create", Collection: collection, ID: id, Set: set}
}

// selects returns the one value of a query, as text.
func (o *office) selects(query string) (text string) {
	conn := must.Get(pgx.Connect(o.Context(), o.url))
	defer conn.Close(context.Background())
	o.check(conn.QueryRow(o.Context(), "SELECT coalesce(("+query+")::text, '')").Scan(&text))
	return text
}

// fallsShort runs the sink at version 2 once. That must fail, name north:a, and leave as_of where it was.
func (o *office) fallsShort() string {
	o.Helper()
	s, said, before := o.sink(2), "", o.selects("SELECT as_of FROM v2._shapeshift")
	s.Once, s.Trouble = true, func(err error) { said += err.Error() }
	if err := s.Run(o.Context()); err == nil || !strings.Contains(said, "north:a") {
		o.Errorf("got %v, and it said %q", err, said)
	}
	if after := o.selects("SELECT as_of FROM v2._shapeshift"); after != before {
		o.Errorf("as_of went from %s to %s", before, after)
	}
	return said
}

func (o *office) copyOnce() {
	s := o.sink(2)
	s.Once = true
	o.check(s.Run(o.Context()))
}

const (
	orders    = "{create: orders, fields: {item: string, customer: string%s}}"
	customers = "{extract: orders, key: customer, into: customers, reference: customer_id}"
	orderIDs  = "SELECT string_agg(space || '/' || id, ' ' ORDER BY space, id) FROM v2.orders WHERE id NOT LIKE 'bulk%'"

	customerIDs = "SELECT string_agg(id, ' ' ORDER BY id) FROM v2.customers"
)

func (o *office) execute(statement string) {
	conn := must.Get(pgx.Connect(o.Context(), o.url))
	defer conn.Close(context.Background())
	must.Get(conn.Exec(o.Context(), statement))
}

// noise returns 10 KB of text that does not compress.
func noise() (text string) {
	for range 400 {
		text += rand.Text()
	}
	return text
}

func TestARecordWithALongIDHasARow(t *testing.T) {
	t.Parallel()
	o := newOfficeWith(t, fmt.Sprintf(orders, ""), customers)
	o.follow(o.sink(2))
	long := noise()
	for i, name := range []string{long, long + "a", long + `\141`, long + "\x00", "Wile"} {
		o.write("north:a", 1, create("orders", fmt.Sprint(i), fields{"customer": name}))
	}
	o.write("south:a", 1, create("orders", "0", fields{"customer": long}))
	o.agree("", 2)
	if got := o.selects("SELECT count(*) FROM v2.orders o JOIN v2.customers c ON (c.space, c.id) = (o.space, o.customer_id) WHERE o.id <> '3'"); got != "5" {
		t.Errorf("%s orders are joined to their customers", got)
	}
	o.write("north:a", 1, lens.NamedOp{Op: "delete", Collection: "orders", ID: "0"})
	o.agree("", 2)
}

// A value of 23 bytes is the longest that PostgreSQL will not store outside its row.
func TestARecordWithManyFieldsHasARow(t *testing.T) {
	t.Parallel()
	questions, answers := "", fields{}
	for i := range schema.MaxFields - 10 {
		questions, answers[fmt.Sprint("q", i)] = questions+fmt.Sprintf(", q%d: string", i), rand.Text()[:23]
	}
	o := newOfficeWith(t, fmt.Sprintf(orders, questions), customers)
	space := "north:" + strings.Repeat(rand.Text(), 4)
	o.write(space, 1, create("orders", "full", answers), create("orders", "gone", answers), create("orders", "empty", nil))
	o.copyOnce()
	o.follow(o.sink(2))
	o.agree("", 2)
	o.write(space, 1, lens.NamedOp{Op: "update", Collection: "orders", ID: "full", Set: fields{"q0": nil, "q999": "Leaks"}})
	must.Get(o.client.EraseRecord(t.Context(), space, "orders", "gone", 1, model.Erase{}))
	o.agree("", 2)
	if got := o.selects("SELECT count(*) FROM v2._shapeshift_orders_5"); got != "2" {
		t.Errorf("the last part of the table has %s rows", got)
	}
}

func TestTablesOfAnEarlierLayoutAreRefusedAndKept(t *testing.T) {
	t.Parallel()
	o := newOfficeWith(t, fmt.Sprintf(orders, ""), customers)
	o.write("north:a", 1, create("orders", "a", fields{"customer": "Wile"}))
	o.copyOnce()
	o.execute("ALTER TABLE v2._shapeshift DROP COLUMN layout")
	s := o.sink(2)
	s.Once = true
	if err := s.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "earlier release") || o.selects(customerIDs) != "Wile" {
		t.Errorf("got %v, and the customers are %q", err, o.selects(customerIDs))
	}
}

// An index that the database's owner has added cannot hold a long value.
func TestARecordThatPostgreSQLRefusesStopsNoOther(t *testing.T) {
	t.Parallel()
	for want, set := range map[string]fields{"north:a/a north:a/b north:a/c south:a/a": {"customer": noise()}, "north:a/a north:a/c south:a/a": {"item": noise()}} {
		o := newOfficeWith(t, fmt.Sprintf(orders, ""), customers)
		o.write("north:a", 1, create("orders", "b", nil))
		o.copyOnce()
		o.execute("CREATE INDEX ON v2.orders (item); CREATE INDEX ON v2.customers (id)")
		o.write("north:a", 1, create("orders", "a", nil), create("orders", "b", set), create("orders", "c", nil))
		o.write("south:a", 1, create("orders", "a", nil))
		o.fallsShort()
		o.fallsShort() // the next run finds it again
		if got := o.selects(orderIDs); got != want {
			t.Errorf("the rows are %s, want %s", got, want)
		}

		named := make(chan error, 1)
		s := o.sink(2)
		s.Trouble = func(err error) {
			select {
			case named <- err:
			default:
			}
		}
		o.follow(s)
		select {
		case <-named:
		case <-time.After(patience):
			t.Fatal("a sink that follows has not named the space")
		}
		o.write("north:a", 1, lens.NamedOp{Op: "delete", Collection: "orders", ID: "b"})
		o.agree("", 2)
	}
}

func TestACollectionThatIsMadeFromManyLargeRecordsIsCopied(t *testing.T) {
	t.Parallel()
	o := newOfficeWith(t, fmt.Sprintf(orders, ""), customers)
	for i := range 75 {
		o.write("north:a", 1, create("orders", fmt.Sprint("bulk", i), fields{"item": strings.Repeat("x", 950_000), "customer": fmt.Sprint("c", i%2)}))
	}
	if o.copyOnce(); o.selects(customerIDs) != "c0 c1" {
		t.Errorf("the customers are %q", o.selects(customerIDs))
	}
}

func TestACollectionThatIsTooLargeToReadStopsNoOther(t *testing.T) {
	t.Parallel()
	o := newOfficeWith(t, fmt.Sprintf(orders, ""), customers+
		", {add: customers.notes, type: list, of: {label: string}}, {add: customers.notes.summary, type: string, from: label}")
	o.write("north:a", 1, create("orders", "erased", fields{"customer": "Wile"}))
	o.copyOnce()
	o.write("north:a", 2, create("customers", "bulk", nil))
	deletes := []lens.NamedOp{{Op: "delete", Collection: "customers", ID: "bulk"}}
	for i := range 12 { // JSON takes six bytes for each of these, and shows them twice
		note := create("customers.source.notes", fmt.Sprint(i), fields{"label": strings.Repeat("\x01", 950_000)})
		note.Parent = "bulk"
		o.write("north:a", 2, note)
	}
	if o.fallsShort(); o.selects(customerIDs) != "Wile" {
		t.Errorf("with no erasure, the customers are %q", o.selects(customerIDs))
	}
	must.Get(o.client.EraseRecord(t.Context(), "north:a", "orders", "erased", 1, model.Erase{}))
	o.write("north:a", 1, create("orders", "later", nil))
	if o.fallsShort(); o.selects(orderIDs) != "north:a/later" {
		t.Errorf("the rows are %s", o.selects(orderIDs))
	} else if o.selects(customerIDs) != "" {
		t.Errorf("after the erasure, the customers are %q", o.selects(customerIDs))
	}
	o.write("north:a", 2, deletes...)
	o.follow(o.sink(2))
	o.agree("", 2)
}

func TestARecordThatIsTooLargeToSendStopsNoOther(t *testing.T) {
	t.Parallel()
	o := newOfficeWith(t, "{create: orders, fields: {steps: {type: list, of: {label: string}}}}", "{add: orders.steps.summary, type: string, from: label}")
	o.write("north:a", 1, create("orders", "large", nil))
	o.copyOnce()
	for i := range 12 { // JSON takes six bytes for each of these, and version 2 shows them twice
		step := create("orders.steps", fmt.Sprint(i), fields{"label": strings.Repeat("\x01", 950_000)})
		step.Parent = "large"
		o.write("north:a", 1, step)
	}
	o.write("north:a", 1, create("orders", "a", nil), create("orders", "z", nil))
	if _, _, err := o.client.Record(t.Context(), "north:a", "orders", "large", 2); !admin.Is(err, model.TooLarge) {
		t.Fatalf("a read of more than one node may send another got %v", err)
	}
	if o.fallsShort(); o.selects(orderIDs) != "north:a/a north:a/large north:a/z" {
		t.Errorf("the rows are %s", o.selects(orderIDs))
	}
	// One edit changes the large record, so the space is copied again, and that must not pass over an erasure.
	o.write("north:a", 1, lens.NamedOp{Op: "update", Collection: "orders.steps", ID: "0", Set: fields{"label": strings.Repeat("\x02", 950_000)}})
	must.Get(o.client.EraseRecord(t.Context(), "north:a", "orders", "a", 1, model.Erase{}))
	if o.fallsShort(); o.selects(orderIDs) != "north:a/z" {
		t.Errorf("after the erasure, the rows are %s", o.selects(orderIDs))
	}
}

// PostgreSQL names an index after its table, and tables and indexes share their names.
func TestACollectionMayHaveTheNameThatAnIndexWouldGet(t *testing.T) {
	t.Parallel()
	steps, name := customers+", {create: customers_id_idx}", "orders"
	for range 9 { // the tables are made in any order
		name += "_pkey"
		steps += ", {create: " + name + "}"
	}
	o := newOfficeWith(t, fmt.Sprintf(orders, ""), steps)
	o.write("north:a", 1, create("orders", "a", fields{"customer": "Wile"}))
	o.copyOnce()
}
