package space

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// shows checks a field of an inspection at version 2, and how many conflicts the space shows.
func (d depot) shows(name, want string, conflicts int) {
	d.t.Helper()
	d.view(crew, func(v *View) {
		t := d.translator.Load()
		doc, _ := t.Get(2, "inspections", "j", v)
		if got, told := fmt.Sprint(doc[name]), len(t.Unmerged(slices.Collect(v.Conflicts(0))...)); got != want || told != conflicts {
			d.t.Fatalf("%s is %s with %d conflicts, want %s with %d", name, got, told, want, conflicts)
		}
	})
}

func TestAWriteOnTopChangesTheValueThatItsFieldStartsFrom(t *testing.T) {
	for _, c := range []struct {
		old, field       string
		start, one, both any
		onlySecond       string
	}{
		{"int", "type: int, merge: sum", 44, 50, 51, "45"},
		{"string", "type: string, merge: text", "Main valve", "Old Main valve", "Old Main valve north", "Main valve north"},
		{"{type: array, of: string}", "type: array, of: string, merge: set", []any{"a"}, []any{"a", "b"}, []any{"a", "b", "c"}, "[a c]"},
		{"{type: array, of: string}", "type: array, of: string", []any{"a"}, []any{"a", "b"}, []any{"a", "b", "c"}, "[a c]"},
	} {
		d := depot{startYardOf(t, "{create: inspections, fields: {old: "+c.old+"}}", "{add: inspections.new, from: old, "+c.field+"}")}
		d.send(office, crew, d.edit(crew, op("create", "inspections", "j", map[string]any{"old": c.start})))
		write := func(from, to any) lens.NamedOp {
			named := change("j", map[string]any{"new": to})
			named.Base = map[string]any{"new": from}
			return named
		}
		first, second := d.lowered(write(c.start, c.one), change("none", nil)), onTopOf(1, d.lowered(write(c.one, c.both)))
		if d.sendNew(ana, first) != lens.RecordMissing || d.sendNew(ana, second) != "" {
			t.Fatal("only the first edit should be rejected")
		}
		d.send(office, crew, d.edit(crew, change("j", map[string]any{"old": nil}))) // which it no longer follows
		d.shows("new", c.onlySecond, 0)
	}
}

func TestARetriedWriteToAFieldThatStartsFromAnotherIsWhole(t *testing.T) {
	d := depot{startYardOf(t, "{create: inspections, fields: {stock: int}}", "{add: inspections.left, type: int, from: stock, merge: sum}")}
	d.send(office, crew, d.edit(crew, op("create", "inspections", "j", map[string]any{"stock": 44})))
	named := change("j", map[string]any{"left": 51})
	named.Base = map[string]any{"left": 44}
	edit := d.lowered(named)
	edit.Ops = d.translator.Load().Again(edit.Ops, 2, 7)
	for _, w := range []Writer{ana, bo} {
		d.sendNew(w, edit)
		d.shows("left", "51", 0)
	}
}

func TestAWriteToTheFirstRowShowsThoughAnotherHasBecomeTheFirst(t *testing.T) {
	posting := func(kind, id string, set map[string]any) lens.NamedOp {
		if kind == "create" {
			set["job"] = "j"
		}
		return op(kind, "postings", id, set)
	}
	york, ends := posting("create", "a", map[string]any{"site": "York", "current": true}), posting("update", "a", map[string]any{"current": false})
	bath := posting("create", "b", map[string]any{"site": "Bath", "current": true})
	past, resumes := posting("create", "c", map[string]any{"site": "Ely", "current": false}), posting("update", "c", map[string]any{"current": true})
	for name, c := range map[string]struct {
		seen, unseen []lens.NamedOp
		value        any
		conflicts    int
		sites        string // of all the rows, by id
	}{
		"a row is added":            {nil, []lens.NamedOp{bath}, "Hull", 1, "[Hull]"},
		"a row takes its place":     {[]lens.NamedOp{york}, []lens.NamedOp{ends, bath}, "Hull", 1, "[York Hull]"},
		"the write clears it":       {[]lens.NamedOp{york}, []lens.NamedOp{ends, bath}, nil, 1, "[York <nil>]"},
		"its row is ended":          {[]lens.NamedOp{york}, []lens.NamedOp{ends}, "Hull", 1, "[Hull]"},
		"an older row is resumed":   {[]lens.NamedOp{past}, []lens.NamedOp{resumes}, "Hull", 0, "[Ely Hull]"},
		"a row is added behind its": {[]lens.NamedOp{york}, []lens.NamedOp{bath}, "Hull", 0, "[Hull Bath]"},
	} {
		t.Run(name, func(t *testing.T) {
			d := depot{startYardOf(t, "{create: inspections}, {create: postings, fields: {job: string, site: string, current: bool}}",
				"{embed: postings, into: inspections, parent: job}, {filter: inspections.postings, where: current == true}, {unwrap: inspections.postings, field: site, into: site}")}
			d.send(office, crew, d.edit(crew, append([]lens.NamedOp{op("create", "inspections", "j", nil)}, c.seen...)...))
			var edit wire.Edit
			d.view(crew, func(v *View) {
				ops := must.Get(d.translator.Load().ResolveIn(2, []lens.NamedOp{change("j", map[string]any{"site": c.value})}, v, false))
				d.check(edit.Decode(string((&wire.Edit{Seen: v.head, Ops: ops}).Append(nil))))
			})
			d.gets("", office, crew, d.edit(crew, c.unseen...))
			d.sendNew(ana, edit)
			d.shows("site", fmt.Sprint(c.value), c.conflicts)
			d.view(crew, func(v *View) {
				var sites []any
				for _, row := range d.translator.Load().List(1, "postings", v) {
					sites = append(sites, row["site"])
				}
				if fmt.Sprint(sites) != c.sites {
					t.Errorf("the rows have %v, want %s", sites, c.sites)
				}
			})
		})
	}
}

// sendAt sends an edit at a version, and checks that it applies.
func (d depot) sendAt(version uint32, w Writer, edit wire.Edit) {
	d.t.Helper()
	d.sent[yardWriter{w, crew}]++
	run := Run{Space: crew, Seq: d.sent[yardWriter{w, crew}], Version: version, Edits: wire.MakeEdits(string(edit.Append(nil)))}
	if rejections := d.follow(batchOf(w, run)).Rejections; len(rejections) > 0 {
		d.t.Fatalf("the edit is rejected: %v", rejections)
	}
}

// madeAt returns an edit of one op by an author who has seen the whole space.
func (d depot) madeAt(version uint32, named lens.NamedOp) (edit wire.Edit) {
	d.view(crew, func(v *View) {
		ops := must.Get(d.translator.Load().ResolveIn(version, []lens.NamedOp{named}, v, false))
		d.check(edit.Decode(string((&wire.Edit{Seen: v.head, Ops: ops}).Append(nil))))
	})
	return edit
}

// Of 29 units an app sees 2 boxes of 12. Its third box must make 41, though only a formula has ever given the 29.
func TestAFirstAdditionInBoxesKeepsTheLooseItemsThatAFormulaGave(t *testing.T) {
	for _, isOnTop := range []bool{false, true} {
		d := depot{startYardOf(t, "{create: inspections, fields: {stock: int}}", "{add: inspections.left, type: int, from: stock, merge: sum}",
			"{convert: inspections, from: [left], to: {boxes: {type: int, merge: sum}}, up: {boxes: left / 12}, down: {left: boxes * 12}}")}
		d.send(office, crew, d.edit(crew, op("create", "inspections", "j", map[string]any{"stock": 29})))
		named := change("j", map[string]any{"boxes": 3})
		named.Base = map[string]any{"boxes": 2}
		edit := d.madeAt(3, named)
		if isOnTop {
			edit = onTopOf(1, edit)
		}
		d.sendAt(3, ana, edit)
		d.send(office, crew, d.edit(crew, change("j", map[string]any{"stock": 100}))) // which it no longer follows
		d.shows("left", "41", 0)
		d.view(crew, func(v *View) {
			for change := range v.Log(0) {
				for _, logged := range v.edits(change) {
					d.check(d.translator.Load().Validate(change.Version, logged.Ops))
				}
			}
		})
	}
}

func TestAWriteToTheFirstRowShowsThoughAnotherHasTheLowestPosition(t *testing.T) {
	d := depot{startYardOf(t, "{create: inspections, fields: {visits: {type: list, of: {who: string}}}}", "{unwrap: inspections.visits, field: who, into: who}")}
	visit := func(id string) any { return map[string]any{"id": id, "who": id} }
	d.sendAt(1, office, d.madeAt(1, op("create", "inspections", "j", map[string]any{"visits": []any{visit("a"), visit("b")}})))
	edit := d.madeAt(2, change("j", map[string]any{"who": "Cy"}))
	d.sendAt(1, office, d.madeAt(1, lens.NamedOp{Op: "update", Collection: "inspections.visits", ID: "b", Position: "d0000"}))
	d.sendAt(2, ana, edit)
	d.shows("who", "Cy", 0)
}

func startWithVisits(t *testing.T, who string) depot {
	d := depot{startYardOf(t, "{create: inspections}, {create: visits, fields: {job: string, note: string, who: "+who+"}}",
		"{embed: visits, into: inspections, parent: job}, {unwrap: inspections.visits, field: who, into: who}")}
	d.sendAt(1, office, d.madeAt(1, op("create", "inspections", "j", nil)))
	return d
}

func (d depot) addVisit(who string) {
	d.sendAt(1, office, d.madeAt(1, op("create", "visits", who, map[string]any{"job": "j", "who": who, "note": "By " + who})))
}

// lists checks one field of all the records of a collection, in order of id.
func (d depot) lists(version uint32, collection, field, want string) {
	d.t.Helper()
	d.view(crew, func(v *View) {
		got := []any{}
		for _, record := range d.translator.Load().List(version, collection, v) {
			got = append(got, record[field])
		}
		if fmt.Sprint(got) != want {
			d.t.Fatalf("the %s have the %s %v, want %s", collection, field, got, want)
		}
	})
}

func TestALateClearingDeletesNoRowThatItsAuthorNeverSaw(t *testing.T) {
	for who, want := range map[string]string{"string": "<nil>", "{type: string, required: true}": "", "{type: string, default: Nobody}": "Nobody"} {
		d := startWithVisits(t, who)
		d.addVisit("Al")
		clearing := d.madeAt(2, change("j", map[string]any{"who": nil}))
		d.addVisit("Bo")
		d.sendAt(2, office, d.madeAt(2, lens.NamedOp{Op: "update", Collection: "inspections.who", ID: "Bo", Position: "d0000"}))
		d.sendAt(2, ana, clearing)
		d.lists(1, "visits", "note", "[By Bo]")
		d.shows("who", want, 1)
	}
}

func TestAWriteToTheFirstRowShowsThoughAnotherHasAHandPickedPosition(t *testing.T) {
	for _, position := range []string{"0", "!", " ", " 0", "  "} {
		d := startWithVisits(t, "string")
		d.addVisit("Al")
		d.addVisit("Bo")
		d.sendAt(2, office, d.madeAt(2, lens.NamedOp{Op: "update", Collection: "inspections.who", ID: "Bo", Position: "d0000"}))
		edit := d.madeAt(2, change("j", map[string]any{"who": "Cy"}))
		d.sendAt(2, office, d.madeAt(2, lens.NamedOp{Op: "update", Collection: "inspections.who", ID: "Al", Position: position}))
		d.sendAt(2, ana, edit)
		d.lists(2, "inspections", "who", "[Cy]")
		d.lists(1, "visits", "who", "[Al Cy]")
	}
}

func TestAWriteMakesTheFirstRowIfTheEditThatMadeItWasRejected(t *testing.T) {
	for _, isRaced := range []bool{false, true} {
		d := startWithVisits(t, "{type: string, required: true}")
		first := d.madeAt(2, change("j", map[string]any{"who": "Al"}))
		second := onTopOf(1, d.madeAt(2, op("update", "inspections.who", first.Ops[len(first.Ops)-1].ID, map[string]any{"value": "Cy"})))
		if isRaced {
			d.addVisit("Bo")
		}
		first.Ops = append(first.Ops, d.lowered(change("none", nil)).Ops...)
		if a, b := d.sendNew(ana, first), d.sendNew(ana, second); a != lens.RecordMissing || b != "" {
			t.Fatalf("the verdicts are %q and %q", a, b)
		}
		d.lists(2, "inspections", "who", "[Cy]")
		d.lists(1, "visits", "who", "[Cy]")
	}
}

func TestADeletedEntityStaysForAReferenceThatItsDeleterHadNotSeen(t *testing.T) {
	order := func(kind, id, customer string) lens.NamedOp {
		return op(kind, "orders", id, map[string]any{"customer": customer})
	}
	api := Writer{"api", "script", 0}
	for name, c := range map[string]struct {
		meanwhile   []lens.NamedOp
		by, deleter Writer
		hasNoCursor bool
		want        string
	}{
		"a new order":                      {[]lens.NamedOp{order("create", "c", "Wile")}, bo, ana, false, "[<nil> Pays late]"},
		"an order that is given to it":     {[]lens.NamedOp{order("update", "b", "Wile")}, bo, ana, false, "[Pays late]"},
		"another customer's order":         {[]lens.NamedOp{order("create", "c", "Daffy")}, bo, ana, false, "[<nil>]"},
		"an order that was cancelled":      {[]lens.NamedOp{order("create", "c", "Wile"), op("delete", "orders", "c", nil)}, bo, ana, false, "[<nil>]"},
		"a change to an order's item":      {[]lens.NamedOp{op("update", "orders", "a", map[string]any{"item": "net"})}, bo, ana, false, "[<nil>]"},
		"the deleter's own order":          {[]lens.NamedOp{order("create", "c", "Wile")}, ana, ana, false, "[<nil>]"},
		"an HTTP writer with no cursor":    {[]lens.NamedOp{order("create", "c", "Wile")}, bo, api, true, "[<nil>]"},
		"an HTTP writer with an older one": {[]lens.NamedOp{order("create", "c", "Wile")}, bo, api, false, "[<nil> Pays late]"},
	} {
		t.Run(name, func(t *testing.T) {
			d := depot{startYardOf(t, "{create: orders, fields: {customer: string, item: string}}",
				"{extract: orders, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}")}
			d.send(office, crew, d.edit(crew, order("create", "a", "Wile"), order("create", "b", "Daffy")))
			d.sendAt(2, office, d.madeAt(2, op("update", "customers", "Wile", map[string]any{"note": "Pays late"})))
			deletion := d.madeAt(2, op("delete", "customers", "Wile", nil))
			if c.hasNoCursor {
				deletion.Seen = 0
			}
			d.gets("", c.by, crew, d.edit(crew, c.meanwhile...))
			d.sendAt(2, c.deleter, deletion)
			d.lists(2, "customers", "note", c.want)
		})
	}
}

const ordersCascade = "{alter: orders.customer_id, on_delete: cascade}"

// startWithCustomers makes customers from orders. Wile has a note, and the order a.
func startWithCustomers(t *testing.T, later ...string) depot {
	d := depot{startYardOf(t, append([]string{"{create: orders, fields: {customer: string, item: string}}",
		"{extract: orders, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}"}, later...)...)}
	d.takeOrder("a", "Wile")
	d.sendAt(2, office, d.madeAt(2, op("update", "customers", "Wile", map[string]any{"note": "Pays late"})))
	return d
}

func (d depot) takeOrder(id, customer string) {
	d.gets("", office, crew, d.edit(crew, op("create", "orders", id, map[string]any{"customer": customer})))
}

func (d depot) ruleOnCustomers(rest string) {
	file := "{version: 2, rules: [{name: only, collection: customers.source, " + rest + "}]}"
	entry, _, err := migration.Rules(d.catalog(), "rules", []byte(file))
	d.check(err)
	d.execute(must.Get(CatalogCommand(entry)))
}

func TestToSpareAnEntityTakesNoRightToCreateOne(t *testing.T) {
	d := startWithCustomers(t)
	deletion := d.madeAt(2, op("delete", "customers", "Wile", nil))
	d.takeOrder("b", "Wile")
	d.ruleOnCustomers(`on: create, allow: "false"`)
	d.sendAt(2, ana, deletion)
	d.lists(2, "customers", "note", "[Pays late]")
}

func TestALateDeleteOfAnEntityFollowsItAndTheOrdersThatItsAuthorSaw(t *testing.T) {
	for _, hasNewOrder := range []bool{false, true} {
		d := startWithCustomers(t, ordersCascade)
		deletion := d.madeAt(2, op("delete", "customers", "Wile", nil))
		if hasNewOrder {
			d.takeOrder("b", "Wile")
		}
		d.carry(d.begin(&Move{From: crew, To: otherCrew, Record: recordOf(&deletion.Ops[0])}))
		d.sendAt(2, van, deletion)
		d.view(otherCrew, func(v *View) {
			if shown := d.translator.Load().List(2, "customers", v); len(shown) > 0 != hasNewOrder {
				t.Errorf("with a new order %t, the customers are %v", hasNewOrder, shown)
			}
		})
	}
}

func TestANamesakesOrderDoesNotSpareAnEntityThatHasMoved(t *testing.T) {
	d := startWithCustomers(t, ordersCascade)
	deletion := d.madeAt(2, op("delete", "customers", "Wile", nil))
	d.carry(d.begin(&Move{From: crew, To: otherCrew, Record: recordOf(&deletion.Ops[0])}))
	d.sendAt(2, office, d.madeAt(2, op("create", "customers", "Wile", map[string]any{"note": "New"})))
	d.takeOrder("b", "Wile")
	d.sendAt(2, van, deletion)
	d.lists(2, "customers", "note", "[New]")
	d.view(otherCrew, func(v *View) {
		if shown := d.translator.Load().List(2, "customers", v); len(shown) > 0 {
			t.Errorf("the customers are %v", shown)
		}
	})
}

// A countedSpace counts the bytes of the records that a sweep yields.
type countedSpace struct {
	*View
	bytes *int
}

func (s countedSpace) Sweep(table schema.Slot) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		for id, r := range s.View.Sweep(table) {
			if *s.bytes += r.Weight(); !yield(id, r) {
				return
			}
		}
	}
}

// startWithManyOrders has 50 MB of them, and then one for Wile. It returns a delete of Wile that has not seen that one.
func startWithManyOrders(t *testing.T) (depot, wire.Edit) {
	d := startWithCustomers(t)
	for i := range 100 {
		d.gets("", office, crew, d.edit(crew, op("create", "orders", fmt.Sprint("m", i), map[string]any{"item": strings.Repeat("x", 500_000)})))
		d.fold(crew)
	}
	deletion := d.madeAt(2, op("delete", "customers", "Wile", nil))
	d.takeOrder("z", "Wile")
	return d, deletion
}

func TestTheSearchForAnEntitysOrdersIsBounded(t *testing.T) {
	d, deletion := startWithManyOrders(t)
	d.view(crew, func(v *View) {
		from, bytes := &lens.Origin{Stamp: lens.Stamp{Version: 2, Launch: 1}, Seen: deletion.Seen}, 0
		d.translator.Load().Aim(deletion.Ops, from, countedSpace{v, &bytes}, func(*lens.Op) bool { return false })
		if bytes == 0 || bytes > 45e6 {
			t.Errorf("it read %d bytes", bytes)
		}
	})
}

// The search gives up before it comes to the order that Ana had not seen.
func TestADeleteOfAnEntityIsRejectedIfItsOrdersAreTooManyToSearch(t *testing.T) {
	d, deletion := startWithManyOrders(t)
	if code := d.sendNew(ana, deletion); code != lens.TooLarge {
		t.Fatalf("the verdict is %q", code)
	}
	d.lists(2, "customers", "note", "[Pays late]")
	d.takeOrder("b", "Wile") // which the search does reach
	d.sendAt(2, ana, deletion)
	d.lists(2, "customers", "note", "[Pays late]")
	d.sendAt(2, ana, d.madeAt(2, op("delete", "customers", "Wile", nil)))
	d.lists(2, "customers", "note", "[]")
}

// Version 3 hides a customer's orders with the customer. Version 1 has no customers, and version 2 has no cascade.
func TestAnOrderFromADeletedEntityShowsInAVersionThatCascades(t *testing.T) {
	order := func(kind, id, field string) lens.NamedOp {
		return op(kind, "orders", id, map[string]any{field: "Wile"})
	}
	for name, c := range map[string]struct {
		version uint32
		ops     []lens.NamedOp
		want    string
	}{
		"a new order":             {1, []lens.NamedOp{order("create", "c", "customer")}, "[a b c]"},
		"one at version 2":        {2, []lens.NamedOp{order("create", "c", "customer_id")}, "[a b c]"},
		"two in one edit":         {1, []lens.NamedOp{order("create", "c", "customer"), order("create", "d", "customer")}, "[a b c d]"},
		"one that is given to it": {1, []lens.NamedOp{order("update", "b", "customer")}, "[a b]"},
		"one that is cancelled":   {1, []lens.NamedOp{order("create", "c", "customer"), op("delete", "orders", "c", nil)}, "[b]"},
		"a change to an old one":  {1, []lens.NamedOp{order("update", "a", "item")}, "[b]"},
	} {
		t.Run(name, func(t *testing.T) {
			d := startWithCustomers(t, ordersCascade)
			d.takeOrder("b", "Daffy")
			edit := d.edit(crew, op("delete", "orders", "a", nil))
			edit.Ops = must.Get(d.translator.Load().Resolve(c.version, c.ops))
			d.sendAt(3, office, d.madeAt(3, op("delete", "customers", "Wile", nil)))
			d.ruleOnCustomers(`on: [create, update], allow: 'after.note == "Paid"'`)
			d.sendAt(c.version, van, edit)
			if d.lists(3, "orders", "id", c.want); c.want != "[b]" {
				d.crash()
				d.sendAt(3, ana, d.madeAt(3, op("update", "orders", "a", map[string]any{"item": "net"})))
				d.sendAt(3, ana, d.madeAt(3, op("update", "customers", "Wile", map[string]any{"note": "Paid"})))
			}
		})
	}
}

func TestAnEditThatRefersToAnEntityAndDeletesItLeavesItDeleted(t *testing.T) {
	d := startWithCustomers(t, ordersCascade)
	edit := d.madeAt(2, op("create", "orders", "b", map[string]any{"customer_id": "Wile"}))
	edit.Ops = append(edit.Ops, d.madeAt(2, op("delete", "customers", "Wile", nil)).Ops...)
	d.sendAt(2, ana, edit)
	d.lists(3, "customers", "id", "[]")
}

func TestAWriteAfterARejectedFirstRowFollowsItsParent(t *testing.T) {
	for _, isRejected := range []bool{true, false} {
		d := startWithVisits(t, "string")
		first := d.madeAt(2, change("j", map[string]any{"who": "Al"}))
		second := onTopOf(1, d.madeAt(2, op("update", "inspections.who", first.Ops[len(first.Ops)-1].ID, map[string]any{"value": "Cy"})))
		if isRejected {
			first.Ops = append(first.Ops, d.lowered(change("none", nil)).Ops...)
		}
		d.sendNew(van, first)
		d.carry(d.begin(d.moveOf("j", crew, otherCrew)))
		d.sendAt(2, van, second)
		d.view(otherCrew, func(v *View) {
			if shown := d.translator.Load().List(1, "visits", v); len(shown) != 1 || shown[0]["who"] != "Cy" {
				t.Errorf("the visits are %v", shown)
			}
		})
	}
}

// Ana fills in an empty field, in an edit that is held or rejected, and then changes it. It must end as an ordinary field does.
func TestAFirstRowThatComesLateMergesWithWhatWasWrittenSince(t *testing.T) {
	for field, c := range map[string]struct {
		first, second any
		want          string
	}{
		"{type: int, merge: sum}":               {5, 7, "7"},
		"{type: array, of: string, merge: set}": {[]any{"a"}, []any{"a", "b"}, "[a b]"},
		"{type: string, merge: text}":           {"Main valve", "Main valve north", "Main valve north"},
	} {
		for _, rule := range []string{riskyNotes, closedNotes} {
			d := depot{startYardOf(t, "{create: inspections, fields: {risk: int, notes: string, plain: "+field+"}}, {create: visits, fields: {job: string, who: "+field+"}}",
				"{embed: visits, into: inspections, parent: job}, {unwrap: inspections.visits, field: who, into: who}")}
			d.sendAt(1, office, d.madeAt(1, op("create", "inspections", "j", map[string]any{"risk": 0})))
			write := func(collection, id, name string, from, to any) wire.Edit {
				named := op("update", collection, id, map[string]any{name: to})
				named.Base = map[string]any{name: from}
				return d.madeAt(2, named)
			}
			first := write("inspections", "j", "who", nil, c.first)
			second := write("inspections.who", first.Ops[len(first.Ops)-1].ID, "value", c.first, c.second)
			first.Ops = slices.Concat(first.Ops, write("inspections", "j", "plain", nil, c.first).Ops, d.madeAt(2, note("j", "x")).Ops)
			second.Ops = append(second.Ops, write("inspections", "j", "plain", c.first, c.second).Ops...)
			d.publishRules(rule)
			verdict := d.sendNew(van, first)
			d.sendNew(van, onTopOf(1, second))
			if d.mend(); verdict == lens.RuleRefused {
				first.Ops = d.translator.Load().Again(first.Ops, 2, lens.Ticket(crew, van.Launch, 1, 0))
				d.sendAt(2, van, first)
			}
			d.view(crew, func(v *View) {
				if job, _ := d.translator.Load().Get(2, "inspections", "j", v); fmt.Sprint(job["who"]) != fmt.Sprint(job["plain"]) ||
					verdict == lens.RuleUndecided && fmt.Sprint(job["who"]) != c.want {
					t.Errorf("after %s, the job is %v", verdict, job)
				}
			})
		}
	}
}

func TestAnEditToAnEntityWhoseFirstWriteWasLostIsAppliedIfTheEntityShows(t *testing.T) {
	for _, c := range []struct {
		kind, id string
		code     lens.Code
		want     string
	}{
		{"update", "Daffy", "", "[Pays cash Pays late]"},
		{"delete", "Daffy", "", "[Pays late]"},
		{"update", "Elmer", lens.RecordMissing, "[<nil> Pays late]"},
	} {
		d := startWithCustomers(t)
		d.takeOrder("b", "Daffy")
		named := op(c.kind, "customers", "Wile", nil)
		if c.kind == "update" {
			named.Set = map[string]any{"note": "Pays cash"}
		}
		edit := d.madeAt(2, named)
		edit.Ops[0].ID = c.id // as if its author had seen a record
		if code := d.sendNew(ana, edit); code != c.code {
			t.Errorf("to %s %s gets %q", c.kind, c.id, code)
		}
		d.lists(2, "customers", "note", c.want)
	}
}
