package array_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// TestOrdinaryUse has the stories of ordinary use that release 0.1 got wrong.
func TestOrdinaryUse(t *testing.T) {
	tell(t, "a form does not apply a rejected removal", plain, func(w *world) {
		ana := w.tablet(1).edit(tick(0))
		first := ana.save(ana.get("j"), all(field("status", "closed"), remove(1)))
		ana.risk()
		ana.sync().save(first, set(1, "remark", "rusty"))
		ana.sync()
		w.expect(w.list("j"))(`Valve+, Seal, Meter "rusty"`)
	})
	tell(t, "the retry of a whole save does not undo a correction", three, func(w *world) {
		ana := w.tablet(2)
		refused := ana.edit(field("street", "6 Hihg St"), field("status", "closed")).risk()
		ana.edit(field("street", "6 High St")).sync().Retry(refused, 1)
		ana.sync()
		w.expect(w.job()["address"], w.job()["status"], w.told())("6 High St, Leeds, LS1", "closed", "")
	})
	tell(t, "a whole save does not repeat a refused value", three, func(w *world) {
		ana := w.tablet(1)
		ana.edit(field("status", "closed")).risk()
		w.expect(ana.edit(field("notes", "Smell of gas")).sync().rejected(), w.job()["status"], w.job()["notes"])(1, "open", "Smell of gas")
	})
	tell(t, "the removal of the first item leaves a reordering", four, func(w *world) {
		w.sync(w.tablet(1).edit(shift(3, 1)), w.tablet(1).edit(remove(0)))
		w.expect(w.list("j"), w.told())("Vent, Seal, Meter", "")
	})
	tell(t, "a new app's removal finds a reworded item", three, func(w *world) {
		ana, di, bo := w.tablet(1).edit(tick(1)), w.tablet(1).edit(set(1, "text", "Seal, outer")), w.tablet(2)
		bo.drop("Seal")
		w.sync(di, ana, bo)
		w.expect(w.list("j"), di.lost() > 0, ana.lost())("Valve, Meter", true, 1)
	})
	tell(t, "a removal does not overwrite an unseen change in silence", three, func(w *world) {
		w.office.edit(tick(1)).sync()
		cy := w.tablet(1).edit(add(task("Vent")), tick(0), remove(1))
		di := w.tablet(1).edit(set(1, "done", false), tick(0), set(0, "text", "Valve, main"))
		w.sync(di, cy)
		w.expect(len(slices.DeleteFunc(di.sync().conflicts(), func(c conflict) bool { return c.Kind != lens.Hidden || c.Lost.Author != di.Name })))(1)
	})
	tell(t, "an upgrade after a refusal misplaces no item", four, func(w *world) {
		ana := w.tablet(1)
		ana.edit(all(set(2, "remark", "worn"), field("status", "closed"))).risk()
		ana.version = 2
		ana.row("j", "Meter", "done", true).draft("j", shift(1, 0))
		ana.sync()
		w.expect(w.list("j"))("Seal, Valve, Meter+, Vent")
	})
	tell(t, "a shared removal takes no new item", three, func(w *world) {
		ana := w.tablet(1).edit(all(tick(0), remove(2)))
		w.sync(w.tablet(1).edit(set(0, "remark", "rusty"), add(task("Vent")), remove(2)), ana)
		w.expect(w.list("j"), w.told())(`Valve+ "rusty", Seal, Vent`, "")
	})
	tell(t, "one conflict hides no other", three, func(w *world) {
		bo := w.tablet(1).edit(set(1, "remark", "by Bo"), add(task("Vent")))
		w.sync(w.tablet(1).edit(remove(2)), bo, w.tablet(1).edit(tick(2), set(1, "remark", "by Di")))
		bo.keepAll()
		w.expect(w.list("j"))(`Valve, Seal "by Bo", Meter+, Vent`)
	})
	tell(t, "a rollback omits no earlier change", three, func(w *world) {
		ana, bo := w.tablet(1).edit(tick(0), add(task("Vent"))), w.tablet(1).edit(tick(2))
		e, _, err := migration.Rollback(w.Translator().Catalog(), rows, nil)
		must.Get(0, w.Migrate(must.Get(e, err)))
		w.sync(ana, bo)
		w.expect(w.list("j"), w.told())("Valve+, Seal, Meter+, Vent", "")
	})
	tell(t, "the loser of a postcode is told", three, func(w *world) {
		ana, bo, di := w.tablet(2).edit(field("postcode", "LS2")), w.tablet(2).edit(field("postcode", "LS3")), w.tablet(1)
		w.sync(ana, di)
		w.sync(di.edit(field("address", "7 High St, Leeds, LS2")), bo)
		w.expect(ana.lost(), di.lost())(1, 0)
	})
	tell(t, "the loser of a removed item is told", three, func(w *world) {
		ana, bo, di := w.tablet(2), w.tablet(2), w.tablet(1).edit(tick(0))
		bo.drop("Valve")
		w.sync(di, ana)
		w.sync(ana.row("j", "Meter", "done", true), bo)
		w.expect(di.lost(), ana.lost())(1, 0)
	})
	tell(t, "three taps do not double an item", three, func(w *world) {
		w.sync(w.tablet(1).edit(set(1, "remark", "worn")), w.tablet(1).edit(tick(2)), w.tablet(2).row("j", "Seal", "done", true))
		w.expect(w.list("j"), w.told())(`Valve, Seal+ "worn", Meter+`, "")
	})
	tell(t, "two ticks do not double an item", three, func(w *world) {
		w.sync(w.tablet(1).edit(tick(1), set(1, "text", "Seal, outer")), w.tablet(1).edit(tick(1)))
		w.expect(w.list("j"), w.told())("Valve, Seal, outer+, Meter", map[bool]string{true: "guess"}[w.byForm])
	})
	tell(t, "an open form keeps its item", three, func(w *world) {
		ana := w.tablet(2)
		shown := ana.get("j")
		w.sync(w.tablet(1).edit(tick(1)), ana)
		ana.save(shown, set(1, "remark", "worn"))
		ana.sync()
		w.expect(w.list("j"), w.told())(`Valve, Seal+ "worn", Meter`, "")
	})
	tell(t, "a form does not conflict with a value that it showed", three, func(w *world) {
		di, ana, bo := w.tablet(2), w.tablet(1).edit(tick(0)), w.tablet(1)
		di.draft("j", all(field("city", "York"), set(0, "remark", "rusty")))
		w.sync(di, ana, bo)
		bo.edit(set(0, "done", false))
		first := ana.save(ana.get("j"), shift(1, 2))
		w.sync(bo, ana)
		ana.save(first, all(field("address", "5 High St, Hull, LS1"), set(2, "remark", "worn")))
		ana.sync()
		w.expect(w.job()["address"], w.told())("5 High St, Hull, LS1", "")
	})
	var twenty []string
	for i := range 20 {
		twenty = append(twenty, fmt.Sprint("Task ", i))
	}
	tell(t, "the conflicts of long backlogs each have one item", setting{checklist, tasks(twenty...)}, func(w *world) {
		tablets := []*tablet{w.tablet(1), w.tablet(1), w.tablet(2)}
		for k, t := range tablets {
			for i := range 40 {
				t.edit([]func(object){set((i*7+k*3)%20, "done", i < 20), set((i*7+k*3)%20, "remark", fmt.Sprint("remark ", k, i))}[i%2])
			}
		}
		w.sync(tablets...)
		conflicts := tablets[0].sync().conflicts()
		w.expect(len(conflicts) > 10)(true)
		for _, c := range conflicts {
			w.expect(len(c.Lost.Sets), len(c.Lost.Sets[0].Value.Decode().([]any)))(1, 1)
		}
	})
}

func TestAChangeOnTopOfAGuess(t *testing.T) {
	for name, change := range map[string]func(object){"tick": tick(1), "rewording": set(1, "text", "Vent, upper"), "removal": remove(1), "reordering": shift(1, 3)} {
		for _, isRejected := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", rejected: ", isRejected), func(t *testing.T) {
				w := newWorld(t, four, true)
				ana := w.tablet(1).edit(all(remove(1), add(task("Pump")), shift(3, 1)))
				if isRejected {
					ana.risk()
				}
				ana.edit(change).sync()
				w.expect(w.told())(map[bool]string{true: "guess"}[isRejected])
				if ana.keepAll(); isRejected {
					w.expect(len(itemsOf(w.job())), indexOf(w.job(), "Seal") >= 0, strings.Contains(w.list("j"), "+"))(4, true, false)
				}
			})
		}
	}
	for isRejected, want := range map[bool][]any{false: {"Valve, Meter", "Pump", ""}, true: {"Valve, Seal, Meter", "", "stray"}} {
		t.Run(fmt.Sprint("move, rejected: ", isRejected), func(t *testing.T) {
			w := newWorld(t, three, true)
			ana := w.tablet(1).edit(set(1, "text", "Pump"))
			ana.risk()
			w.isStrict = isRejected
			ana.send("Pump", "j", "k").sync()
			w.expect(w.list("j"), w.list("k"), w.told())(want...)
		})
	}
	t.Run("an older guess at the item does not stand for a rejected one", func(t *testing.T) {
		w := newWorld(t, three, true)
		ana := w.tablet(1).edit(set(1, "text", "Gasket")).sync()
		ana.edit(set(1, "text", "Pump")).risk()
		ana.edit(tick(1)).sync()
		w.expect(w.told())("guess")
	})
}
