package history

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// Ana has seen everything, and changes 5 kilos to 7 where the record has 1,000 grams. That is an addition only if the very op
// is on top of a pending edit, and not if another op of her edit is.
func TestEachOpIsOnTopOrNotByItself(t *testing.T) {
	catalog := schema.NewCatalog()
	for _, source := range []string{
		"{version: 1, steps: [{create: c, fields: {title: string, kilos: {type: number, merge: sum}}}]}",
		"{version: 2, steps: [{convert: c, from: [kilos], to: {grams: number}, up: {grams: kilos * 1000.0}, down: {kilos: grams / 1000.0}}]}",
	} {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", []byte(source))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	for onTop, want := range []float64{3, 7} {
		for _, kilos := range []float64{3, 7} {
			s := &story{events: map[string]*Event{}}
			for _, entry := range catalog.Entries() {
				s.add(fmt.Sprint(entry.Number), Event{Catalog: &Catalog{Entry: entry}})
			}
			edit := func(position uint64, version uint32, made, logged []Op) {
				id, at := EditID{north, "ana", 7, position}, Time(10*position)
				s.add(fmt.Sprint("edit ", position), Event{Edit: &Edit{EditID: id, Version: version, Ops: made, Seen: position - 1, Start: at}})
				s.add(fmt.Sprint("logged ", position), Event{Logged: &Logged{
					EditID: id, Position: position, Version: version, Revision: 2, Seen: position - 1, Ops: logged, Time: at + 5}})
			}
			create := []Op{{Op: "create", Collection: "c", ID: "r", Set: fields{"grams": 1000}}}
			edit(1, 2, create, create)
			logged := []Op{
				{Op: "update", Collection: "c", ID: "r", Set: fields{"kilos": 7}, Base: fields{"kilos": 5}},
				{Op: "update", Collection: "c", ID: "r", Set: fields{"title": "Valve"}},
			}
			made := []Op{logged[0], logged[1]}
			made[onTop].OnTop = true
			edit(2, 1, made, logged)
			s.add("read", Event{Read: &Read{Space: north, Version: 1, Collection: "c", Cursor: 2, Start: 30, End: 35,
				Records: []fields{{"id": "r", "title": "Valve", "kilos": kilos}}}})
			s.add("settled", Event{Settled: &Settled{Author: "ana", Time: 40}})
			s.add("audit", Event{Audit: &Audit{Space: north, Head: 2, Revision: 2}})
			if report := s.check(t, 1); report.OK() != (kilos == want) {
				t.Errorf("with op %d on top, a read of %v kilos gives: %v", onTop, kilos, report)
			}
		}
	}
}

// An office gives a record 1 kilo and then 2, and writes it again, perhaps in the same request. The log has that edit without its set.
func TestTheLogMayLackOnlyWhatWasSentBack(t *testing.T) {
	catalog := schema.NewCatalog()
	for _, source := range []string{
		"{version: 1, steps: [{create: c, fields: {kilos: number}}]}",
		"{version: 2, steps: [{convert: c, from: [kilos], to: {grams: number}, up: {grams: kilos * 1000.0}, down: {kilos: grams / 1000.0}}]}",
	} {
		entry, _, err := migration.Publish(catalog, must.Get(migration.Parse("test.yaml", []byte(source))))
		catalog = must.Get(catalog.Apply(must.Get(entry, err)))
	}
	for _, c := range []struct {
		kilos int
		base  fields
		ok    bool
		start Time
	}{
		{2, nil, true, 30}, {1, nil, false, 30}, {3, nil, false, 30}, {3, fields{"kilos": 3}, true, 30}, {2, fields{"kilos": 1}, false, 30},
		{1, nil, false, 20},
	} {
		s := &story{events: map[string]*Event{}}
		for _, entry := range catalog.Entries() {
			s.add(fmt.Sprint(entry.Number), Event{Catalog: &Catalog{Entry: entry}})
		}
		edit := func(position uint64, kind string, made, base, logged fields) {
			id, at := EditID{north, "office", 0, position}, Time(10*position)
			s.add(fmt.Sprint("edit ", position), Event{Edit: &Edit{
				EditID: id, Version: 1, Ops: []Op{{Op: kind, Collection: "c", ID: "r", Set: made, Base: base}}, Start: min(at, c.start)}})
			s.add(fmt.Sprint("logged ", position), Event{Logged: &Logged{
				EditID: id, Position: position, Version: 1, Revision: 2, Ops: []Op{{Op: kind, Collection: "c", ID: "r", Set: logged}}, Time: at + 5}})
		}
		edit(1, "create", fields{"kilos": 1}, nil, fields{"kilos": 1})
		edit(2, "update", fields{"kilos": 2}, nil, fields{"kilos": 2})
		edit(3, "update", fields{"kilos": c.kilos}, c.base, nil)
		s.add("settled", Event{Settled: &Settled{Author: "office", Time: 40}})
		s.add("audit", Event{Audit: &Audit{Space: north, Head: 3, Revision: 2}})
		if report := s.check(t, 1); report.OK() != c.ok {
			t.Errorf("a write of %d kilos with the base %v gives: %v", c.kilos, c.base, report)
		}
	}
}

// A wrong lens shows 1 kilo as 100 grams. Ana's 500 grams are refused, and she corrects them. The lens is amended only afterwards.
func TestACorrectionIsJudgedByTheLensesOfItsTime(t *testing.T) {
	parse := func(factor string) migration.File {
		return must.Get(migration.Parse("test.yaml", []byte("{version: 2, steps: [{convert: c, from: [kilos], to: {grams: number}, "+
			"up: {grams: kilos * "+factor+"}, down: {kilos: grams / "+factor+"}}]}")))
	}
	catalog := schema.NewCatalog()
	apply := func(entry schema.Entry, _ any, err error) { catalog = must.Get(catalog.Apply(must.Get(entry, err))) }
	apply(migration.Publish(catalog, must.Get(migration.Parse("test.yaml", []byte("{version: 1, steps: [{create: c, fields: {kilos: number}}]}")))))
	apply(migration.Publish(catalog, parse("100.0")))
	apply(migration.Amend(catalog, parse("1000.0")))
	for _, base := range []int{100, 1000} {
		s := &story{events: map[string]*Event{}}
		for _, entry := range catalog.Entries() {
			s.add(fmt.Sprint(entry.Revision), Event{Catalog: &Catalog{Entry: entry}})
		}
		edit := func(position uint64, version uint32, made Op, logged ...Op) {
			id, at := EditID{north, "ana", 7, position}, Time(10*position)
			s.add(fmt.Sprint("edit ", position), Event{Edit: &Edit{EditID: id, Version: version, Ops: []Op{made}, Seen: min(position-1, 1), Start: at}})
			s.add(fmt.Sprint("logged ", position), Event{Logged: &Logged{
				EditID: id, Position: position, Version: version, Revision: 2, Seen: min(position-1, 1), Ops: logged, Time: at + 5}})
		}
		grams := func(from, to int, onTop bool) Op {
			return Op{Op: "update", Collection: "c", ID: "r", Set: fields{"grams": to}, Base: fields{"grams": from}, OnTop: onTop}
		}
		create := Op{Op: "create", Collection: "c", ID: "r", Set: fields{"kilos": 1}}
		edit(1, 1, create, create)
		edit(2, 2, grams(base, 500, false))
		s.events["edit 2"].Edit.Expect = "rule_refused"
		edit(3, 2, grams(500, 50, true), grams(base, 50, false))
		s.add("settled", Event{Settled: &Settled{Author: "ana", Time: 40}})
		s.add("audit", Event{Audit: &Audit{Space: north, Head: 3, Revision: 3}})
		if report := s.check(t, 1); report.OK() != (base == 100) {
			t.Errorf("a correction that is logged with the base %d gives: %v", base, report)
		}
	}
}
