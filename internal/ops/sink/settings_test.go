package sink_test

import (
	"crypto/rand"
	"fmt"
	"net/url"
	"strings"
	"sync"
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

func TestARecordThatATriggerRefusesHoldsUpNoOther(t *testing.T) {
	for name, refusal := range map[string]string{"a plain exception": "RAISE 'no'", "a code of its own": "RAISE SQLSTATE '45000'", "an assertion": "ASSERT false"} {
		t.Run(name, func(t *testing.T) {
			o := newOrders(t)
			o.copyOrders()
			o.execute("CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + refusal + "; END $$;" +
				"CREATE TRIGGER inserts BEFORE INSERT ON v2.orders FOR EACH ROW WHEN (new.id = 'bad') EXECUTE FUNCTION refuse()")
			o.write("north:a", 1, create("orders", "bad", nil), create("orders", "good", nil))
			s := o.sink(2)
			s.Once, s.Trouble = true, func(err error) {
				if !strings.Contains(err.Error(), "north:a lacks") {
					t.Fatal(err)
				}
			}
			if err := s.Run(t.Context()); err == nil || o.selects(orderIDs) != "north:a/good north:a/o" {
				t.Errorf("got %v, with the orders %s", err, o.selects(orderIDs))
			}
			o.execute("CREATE TRIGGER deletes BEFORE DELETE ON v2.orders FOR EACH ROW EXECUTE FUNCTION refuse()")
			o.write("north:a", 1, lens.NamedOp{Op: "delete", Collection: "orders", ID: "good"}, create("orders", "next", nil))
			if err := s.Run(t.Context()); err == nil || o.selects(orderIDs) != "north:a/good north:a/next north:a/o" {
				t.Errorf("a row could not be removed, and the sink ended with %v", err)
			}
		})
	}
}

func TestADeferredTriggerHoldsUpNoOtherRecord(t *testing.T) {
	o := newOrders(t)
	o.copyOrders()
	o.execute(`CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$;
		CREATE CONSTRAINT TRIGGER late AFTER INSERT ON v2.orders INITIALLY DEFERRED FOR EACH ROW WHEN (new.id = 'bad') EXECUTE FUNCTION refuse()`)
	o.write("north:a", 1, create("orders", "bad", nil), create("orders", "good", nil))
	s := o.sink(2)
	s.Once, s.Trouble = true, func(err error) {
		if !strings.Contains(err.Error(), "north:a lacks") {
			t.Fatal(err)
		}
	}
	if err := s.Run(t.Context()); err == nil || o.selects(orderIDs) != "north:a/good north:a/o" {
		t.Errorf("got %v, with the orders %s", err, o.selects(orderIDs))
	}
}

// A trigger is deferred so that it can judge several rows together, which a trial may have parted.
func TestARefusedRecordHoldsUpNoneThatADeferredTriggerTakesTogether(t *testing.T) {
	o := newOrders(t)
	o.copyOrders()
	o.execute(`CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$;
		CREATE TRIGGER inserts BEFORE INSERT ON v2.orders FOR EACH ROW WHEN (new.id = 'bad') EXECUTE FUNCTION refuse();
		CREATE FUNCTION balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF (SELECT count(*) FROM v2.orders WHERE id IN ('credit', 'debit')) = 1 THEN RAISE 'unbalanced'; END IF; RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER late AFTER INSERT ON v2.orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balance()`)
	o.write("north:a", 1, create("orders", "bad", nil), create("orders", "credit", nil), create("orders", "debit", nil), create("orders", "next", nil))
	o.fallsShort()
	if got := o.selects(orderIDs); got != "north:a/credit north:a/debit north:a/next north:a/o" {
		t.Errorf("the orders are %q", got)
	}
}

func TestARowThatATriggerKeepsKeepsNoOther(t *testing.T) {
	o := newOrders(t)
	o.write("north:a", 1, create("orders", "deleted", nil), create("orders", "erased", nil), create("orders", "held", nil))
	o.copyOrders()
	o.execute(`CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'on hold'; END $$;
		CREATE TRIGGER hold BEFORE DELETE ON v2.orders FOR EACH ROW WHEN (old.id = 'held') EXECUTE FUNCTION refuse()`)
	o.write("north:a", 1, lens.NamedOp{Op: "delete", Collection: "orders", ID: "deleted"}, lens.NamedOp{Op: "delete", Collection: "orders", ID: "held"})
	o.fallsShort()
	if got := o.selects(orderIDs); got != "north:a/erased north:a/held north:a/o" {
		t.Errorf("after an edit, the orders are %q", got)
	}
	must.Get(o.client.EraseRecord(t.Context(), "north:a", "orders", "erased", 1, model.Erase{}))
	o.fallsShort() // which copies the space again
	if got := o.selects(orderIDs); got != "north:a/held north:a/o" {
		t.Errorf("after a copy, the orders are %q", got)
	}
	o.execute("DROP FUNCTION refuse CASCADE")
	o.copyOrders()
	if got := o.selects(orderIDs); got != "north:a/o" {
		t.Errorf("without the trigger, the orders are %q", got)
	}
}

func TestATriggerThatRefusesForAWhileCostsNoRow(t *testing.T) {
	t.Parallel()
	o := newOfficeWith(t, fmt.Sprintf(orders, ""), customers)
	o.write("north:a", 1, create("orders", "gone", nil), create("orders", "o", nil))
	o.copyOrders()
	o.execute(`CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'closed'; END $$;
		CREATE TRIGGER writes BEFORE INSERT ON v2.orders FOR EACH ROW EXECUTE FUNCTION refuse()`)
	o.write("north:a", 1, lens.NamedOp{Op: "update", Collection: "orders", ID: "o", Set: fields{"customer": "Bolt"}})
	o.fallsShort()
	o.fallsShort() // which copies the space again
	if got := o.selects(orderIDs); got != "north:a/gone north:a/o" {
		t.Fatalf("the orders are %q", got)
	}
	o.execute("CREATE TRIGGER deletes BEFORE DELETE ON v2.orders FOR EACH ROW EXECUTE FUNCTION refuse()")
	o.write("north:a", 1, lens.NamedOp{Op: "delete", Collection: "orders", ID: "gone"})
	s, reopen := o.sink(2), sync.OnceFunc(func() { o.execute("DROP FUNCTION refuse CASCADE") })
	s.Trouble = func(error) { reopen() }
	o.follow(s)
	o.agree("", 2)
}

// withRefusedErasure erases an item of an order, whose row a trigger then refuses with an exception.
func withRefusedErasure(t *testing.T, exception string) *office {
	t.Parallel()
	o := newOfficeWith(t, fmt.Sprintf(orders, ", contacts: {type: list, of: {name: string}}"), customers)
	o.write("north:a", 1, create("orders", "o", fields{"contacts": []any{fields{"id": "c", "name": "Ana"}}}), create("orders", "unchanged", fields{"customer": "Acme"}))
	o.copyOrders()
	o.execute("CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE " + exception + "; END $$;" +
		"CREATE TRIGGER writes BEFORE INSERT ON v2.orders FOR EACH ROW EXECUTE FUNCTION refuse()")
	must.Get(o.client.EraseRecord(t.Context(), "north:a", "orders.contacts", "c", 1, model.Erase{}))
	return o
}

func (o *office) hasErasedItem() bool {
	return strings.Contains(o.selects("SELECT contacts FROM v2.orders WHERE id = 'o'"), "Ana")
}

func TestARecordThatATriggerCallsBadDataLosesItsOldRow(t *testing.T) {
	o := withRefusedErasure(t, "data_exception")
	if said := o.fallsShort(); o.hasErasedItem() || strings.Contains(said, "erased") {
		t.Errorf("the erased item is still there, or is said to be: %s", said)
	}
}

func TestARowThatATriggerKeepsIsNamedUntilItsErasedItemHasGone(t *testing.T) {
	o := withRefusedErasure(t, "'no contact'")
	o.execute("CREATE TRIGGER deletes BEFORE DELETE ON v2.orders FOR EACH ROW EXECUTE FUNCTION refuse()")
	for range 2 {
		if said := o.fallsShort(); !strings.Contains(said, `orders "o"`) || !strings.Contains(said, "values that have been erased") {
			t.Errorf("the sink said %q", said)
		}
	}
	o.execute("DROP FUNCTION refuse CASCADE")
	if o.copyOrders(); o.hasErasedItem() {
		t.Error("the erased item is still there")
	}
}

func TestAnErasedItemLeavesARowThatATriggerKeepsRefusing(t *testing.T) {
	o := withRefusedErasure(t, "'no contact'")
	for range 2 { // the second run copies the space again, so that the trigger refuses every row
		if said := o.fallsShort(); o.hasErasedItem() || !strings.Contains(said, `orders "o"`) {
			t.Errorf("the erased item is still there, or its record is not named: %s", said)
		} else if got := o.selects(orderIDs); got != "north:a/unchanged" {
			t.Errorf("the orders are %q", got)
		}
	}
	o.execute("DROP FUNCTION refuse CASCADE")
	if o.copyOrders(); o.hasErasedItem() || o.selects(orderIDs) != "north:a/o north:a/unchanged" {
		t.Errorf("the orders are %q", o.selects(orderIDs))
	}
}

func TestAnErasureThatTheTablesHaveLongHadCostsNoRefusedRow(t *testing.T) {
	o := withRefusedErasure(t, "'no contact'")
	o.execute("ALTER TABLE v2.orders DISABLE TRIGGER writes")
	o.copyOrders()
	o.execute("ALTER TABLE v2.orders ENABLE TRIGGER writes; UPDATE v2._shapeshift SET as_of = as_of + interval '1 hour'")
	o.write("north:a", 1, lens.NamedOp{Op: "update", Collection: "orders", ID: "unchanged", Set: fields{"customer": "Bolt"}})
	if o.fallsShort(); o.selects(orderIDs) != "north:a/o north:a/unchanged" {
		t.Errorf("the orders are %q", o.selects(orderIDs))
	}
}

// Windows-1252 has no Ł. It also puts € before é, where the feed's pages have it after.
func TestIDsInADatabaseWithAnotherEncoding(t *testing.T) {
	o := newOrders(t)
	name, address := strings.ToLower("db"+rand.Text()), must.Get(url.Parse(o.url))
	o.execute("CREATE DATABASE " + name + " ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0")
	address.Path = "/" + name
	o.url = address.String()
	o.copyOrders()
	o.execute("DELETE FROM v2._shapeshift_cursors") // so that the space is copied in ranges
	const each = 150                                // several pages
	for i := range each {
		set := fields{"customer": strings.Repeat("x", 50_000)}
		o.write("north:a", 1, create("orders", fmt.Sprint("é", i), set), create("orders", fmt.Sprint("Ł", i), set), create("orders", fmt.Sprint("€", i), set))
	}
	o.fallsShort()
	if got := o.selects("SELECT count(*) FROM v2.orders"); got != fmt.Sprint(1+2*each) {
		t.Errorf("there are %s orders", got)
	}
}

func TestAnErasureNeverCostsARefusedRowTheOwnersColumn(t *testing.T) {
	t.Parallel()
	o := newOfficeWith(t, fmt.Sprintf(orders, ""), customers)
	o.write("north:a", 1, create("orders", "invoiced", fields{"item": "Valve"}), create("orders", "other", nil))
	o.copyOrders()
	o.execute(`ALTER TABLE v2.orders ADD invoice text; UPDATE v2.orders SET invoice = 'INV-1' WHERE id = 'invoiced';
		CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'invoiced'; END $$;
		CREATE TRIGGER frozen BEFORE UPDATE ON v2.orders FOR EACH ROW WHEN (old.invoice IS NOT NULL) EXECUTE FUNCTION refuse()`)
	must.Get(o.client.EraseRecord(t.Context(), "north:a", "orders", "other", 1, model.Erase{}))
	o.write("north:a", 1, lens.NamedOp{Op: "update", Collection: "orders", ID: "invoiced", Set: fields{"item": "Pump"}})
	for range 2 {
		said := o.fallsShort()
		if got := o.selects("SELECT item || invoice FROM v2.orders"); got != "ValveINV-1" || !strings.Contains(said, `orders "invoiced"`) {
			t.Fatalf("the orders are %q, and the sink said %q", got, said)
		}
	}
}

func TestAColumnThatIsEmptyOrGeneratedKeepsNoErasedItem(t *testing.T) {
	o := withRefusedErasure(t, "'no contact'")
	o.execute("ALTER TABLE v2.orders ADD invoice text, ADD label text GENERATED ALWAYS AS (id || '!') STORED")
	if said := o.fallsShort(); o.hasErasedItem() {
		t.Errorf("the erased item is still there: %s", said)
	}
}

func TestAnErasedItemLeavesAFrozenRowThatKeepsTheOwnersColumns(t *testing.T) {
	o := withRefusedErasure(t, "'invoiced'")
	o.execute(`DROP TRIGGER writes ON v2.orders; ALTER TABLE v2.orders ADD dropped int, ADD "Invoice no" text DEFAULT 'INV-1',
		ADD c0 int GENERATED ALWAYS AS IDENTITY, ADD label text GENERATED ALWAYS AS (id || '!') STORED;
		ALTER TABLE v2.orders DROP dropped, ALTER "Invoice no" DROP DEFAULT;
		CREATE TRIGGER frozen BEFORE UPDATE ON v2.orders FOR EACH ROW EXECUTE FUNCTION refuse()`)
	const owners = `SELECT "Invoice no" || c0 || label FROM v2.orders WHERE id = 'o'`
	want := o.selects(owners)
	if said := o.fallsShort(); o.hasErasedItem() || o.selects(owners) != want {
		t.Fatalf("the erased item is still there, or %q has become %q: %s", want, o.selects(owners), said)
	}
	o.copyOrders()
}

func TestARowThatCannotBeWrittenAtAllKeepsTheOwnersColumnAndIsNamed(t *testing.T) {
	o := withRefusedErasure(t, "'no contact'")
	o.execute("ALTER TABLE v2.orders ADD invoice text DEFAULT 'INV-1'; CREATE TRIGGER updates BEFORE UPDATE ON v2.orders FOR EACH ROW EXECUTE FUNCTION refuse()")
	if said := o.fallsShort(); o.selects("SELECT invoice FROM v2.orders WHERE id = 'o'") != "INV-1" || !strings.Contains(said, "values that have been erased") {
		t.Errorf("the row has gone, or the sink does not warn of it: %s", said)
	}
}

func TestAnErasedItemGivesWayToNullIfATriggerRefusesTheRowsNewValues(t *testing.T) {
	const triggers = "DROP TRIGGER writes ON v2.orders; CREATE TRIGGER writes BEFORE INSERT OR UPDATE ON v2.orders FOR EACH ROW WHEN (new.contacts = '[]') EXECUTE FUNCTION refuse();"
	for name, setUp := range map[string]string{
		"any insert":                  "",
		"an empty list":               triggers,
		"an empty list or any update": triggers + "CREATE TRIGGER updates BEFORE UPDATE ON v2.orders FOR EACH ROW EXECUTE FUNCTION refuse();",
	} {
		t.Run(name, func(t *testing.T) {
			o := withRefusedErasure(t, "'no contact'")
			o.execute(setUp + "ALTER TABLE v2.orders ADD invoice text DEFAULT 'INV-1'; ALTER TABLE v2.orders ALTER invoice DROP DEFAULT")
			const row = "SELECT invoice || coalesce(contacts::text, ' null') FROM v2.orders WHERE id = 'o'"
			for range 2 {
				if said := o.fallsShort(); o.selects(row) != "INV-1 null" || !strings.Contains(said, `orders "o"`) {
					t.Fatalf("the row has %q, and the sink said %q", o.selects(row), said)
				}
			}
			o.execute("DROP FUNCTION refuse CASCADE")
			if o.copyOrders(); o.selects(row) != "INV-1[]" {
				t.Errorf("the row has %q", o.selects(row))
			}
		})
	}
}
