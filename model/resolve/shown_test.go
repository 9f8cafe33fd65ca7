package resolve_test

import (
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

func TestASavedFormShowsWhatItsVerdictWillGive(t *testing.T) {
	s := story.NewSpace(translator(`{create: c, fields: {address: string, notes: {type: string, merge: text}, stock: {type: map, of: int}}}`,
		`{split: c.address, into: [street, city], separator: ", "}`))
	ana := s.NewDevice("ana")
	first := values{"address": "1 Elm, York", "notes": "Valve is worn", "stock": values{"bolts": 1, "seals": 1, "pins": 1}}
	must.Get(ana.Edit(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: first}}, false))
	_, _, form := ana.Get(1, "c", "r")
	must.Get(ana.Edit(1, update("c", "r", values{"address": "2 Elm, York", "notes": "Old Valve is worn", "stock": values{"bolts": 9, "seals": 1, "pins": 1}}), false))
	ana.Sync()
	must.Get(ana.Edit(1, update("c", "r", values{"address": "1 Elm, Hull", "notes": "Valve is worn out", "stock": values{"bolts": 1, "seals": 2}}), false, form))
	pending, _, _ := ana.Get(1, "c", "r")
	ana.Sync()
	if decided, _, _ := ana.Get(1, "c", "r"); !reflect.DeepEqual(pending, decided) || decided["address"] != "2 Elm, Hull" {
		t.Errorf("it showed %v, and is now %v", pending, decided)
	}
}

func TestNoWordThatHasShownVanishesUnderPendingWrites(t *testing.T) {
	s := story.NewSpace(translator(`{create: c, fields: {notes: {type: string, merge: text}}}`))
	ana := s.NewDevice("ana")
	must.Get(ana.Edit(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: values{"notes": "tap is worn"}}}, false))
	ana.Sync()
	bo := s.NewDevice("bo")
	write := func(d *story.Device, notes string) {
		must.Get(d.Edit(1, update("c", "r", values{"notes": notes}), false))
	}
	arrives := func(notes string) string {
		write(ana, notes)
		ana.Sync()
		bo.Pull()
		shown, _, _ := bo.Get(1, "c", "r")
		return shown["notes"].(string)
	}
	write(bo, "old tap is worn")
	typed := arrives("tap is not worn") + " out"
	write(bo, typed)
	if shown := arrives("The tap is not worn"); shown != typed {
		t.Errorf("he typed %q, and it shows as %q", typed, shown)
	}
}

func TestARetryDoesNotBringBackTheWordsThatWereOnShow(t *testing.T) {
	ana := story.NewSpace(translator(`{create: c, fields: {notes: {type: string, merge: text}}}`)).NewDevice("ana")
	must.Get(ana.Edit(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: values{"notes": "tap is worn"}}}, false))
	_, _, form := ana.Get(1, "c", "r")
	must.Get(ana.Edit(1, update("c", "r", values{"notes": "tap is worn URGENT"}), false))
	ana.Sync()
	refused := must.Get(ana.Edit(1, update("c", "r", values{"notes": "old tap is worn"}), false, form))
	ana.Send(refused, lens.RuleRefused)
	must.Get(ana.Edit(1, update("c", "r", values{"notes": "tap is worn"}), false))
	ana.Sync()
	ana.Retry(refused, 1)
	if shown, _, _ := ana.Get(1, "c", "r"); shown["notes"] != "old tap is worn" {
		t.Errorf("it shows %v", shown)
	}
}

func TestAColleaguesPartStaysOnShowWhenAnEarlierWriteIsRejected(t *testing.T) {
	f := cutFields[2]
	r := f.start([]string{"Elm", "York", "YO1"})
	r.save(r.ana, f.whole, values{"w": "Oak York YO1"})
	r.save(r.ana, f.whole, values{"w": "Ash York YO1"})
	r.save(r.bo, f.apart, values{"b": "Hull"})
	r.bo.Sync()
	r.ana.Send(r.ana.Unsent(), lens.RuleRefused)
	r.ana.Pull()
	if shown, _, _ := r.ana.Get(f.whole, "c", "r"); shown["w"] != "Ash Hull YO1" {
		t.Errorf("Ana sees %v", shown["w"])
	}
}

// The op's cursor for the whole stays where the pending write was made.
func TestToChangeAPartThatShowsThroughAPendingWriteIsNoConflict(t *testing.T) {
	f := cutFields[2]
	r := f.start([]string{"Elm", "York", "YO1"})
	r.save(r.ana, f.whole, values{"w": "Oak York YO1"})
	r.save(r.bo, f.apart, values{"b": "Hull"})
	r.bo.Sync()
	r.ana.Pull()
	if shown, _, _ := r.ana.Get(f.whole, "c", "r"); shown["w"] != "Oak Hull YO1" {
		t.Fatalf("Ana sees %v", shown["w"])
	}
	r.save(r.ana, f.whole, values{"w": "Oak Leeds YO1"})
	r.ana.Sync()
	if got, conflicts := r.read(); !sameMembers(got, []string{"oak", "leeds", "yo1"}) {
		t.Errorf("it reads %v", got)
	} else if len(conflicts) > 0 {
		t.Error("Bo has lost a city that Ana had on show")
	}
}

func TestToChangeAPartThatAPendingWriteHidesIsAConflict(t *testing.T) {
	f := cutFields[2]
	r := f.start([]string{"Elm", "York", "YO1"})
	r.save(r.ana, f.whole, values{"w": "Oak Hull YO1"})
	r.save(r.bo, f.apart, values{"b": "Hull"})
	r.bo.Sync()
	r.ana.Pull()
	r.save(r.ana, f.whole, values{"w": "Oak Leeds YO1"})
	r.ana.Sync()
	if _, conflicts := r.read(); len(conflicts) != 1 || conflicts[0].Lost.Author != "bo" {
		t.Errorf("the conflicts are %v", conflicts)
	}
}
