package array_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestShowing(t *testing.T) {
	tell(t, "an older form does not hide its own device's newer edits", three, func(w *world) {
		ana := w.tablet(1)
		shown := ana.get("j")
		ana.edit(add(task("Vent"))).save(shown, tick(0))
		w.expect(ana.list("j"), ana.sync().list("j"))("Valve+, Seal, Meter, Vent", "Valve+, Seal, Meter, Vent")
	})
	tell(t, "a moved item shows its hidden values at once", three, func(w *world) {
		w.tablet(2).row("j", "Seal", "photo", "a").sync()
		ana := w.tablet(2).send("Seal", "j", "k")
		w.expect(ana.list("k"), ana.sync().list("k"))("Seal [a]", "Seal [a]")
	})
	tell(t, "a remark that arrives beside a pending tick has been seen, and one that arrives under a pending remark has not", three, func(w *world) {
		ana := w.tablet(1).edit(tick(0), set(2, "remark", "mine"))
		w.tablet(1).edit(all(set(1, "remark", "worn"), set(2, "remark", "theirs"))).sync()
		ana.Send(ana.Edits[0], "")
		ana.Pull()
		ana.edit(set(1, "remark", "replaced")).sync()
		conflicts := ana.conflicts()
		w.expect(w.list("j"), len(conflicts), conflicts[0].Won.Op)(`Valve+, Seal "replaced", Meter "mine"`, 1, ana.Edits[1].Key(0))
	})
}

func TestRemovedItems(t *testing.T) {
	takeOut := func(t *tablet, i int) object {
		draft, _ := t.draftOf("j")
		t.draft("j", remove(i))
		return itemsOf(draft)[i].(object)
	}
	tell(t, "an undone removal keeps hidden values, and to overwrite one that was not on show is a conflict", three, func(w *world) {
		ana := w.tablet(1)
		seal, bo := takeOut(ana, 1), w.tablet(2)
		w.sync(bo.row("j", "Seal", "photo", "a"), ana)
		ana.keep(ana.conflicts()[0], false)
		w.office.sync().draft("j", tick(0))
		w.sync(w.office, ana)
		ana.draft("j", add(seal))
		ana.version = 2
		w.expect(ana.sync().list("j"))("Valve+, Meter, Seal [a]")

		seal, bo = takeOut(ana, 2), bo.sync()
		w.sync(ana, bo.row("j", "Seal", "photo", "b"), ana)
		ana.draft("j", add(seal))
		ana.row("j", "Seal", "photo", "c").sync()
		w.expect(bo.lost(), w.told())(1, "overwrite")
		bo.keepAll()
		w.expect(w.list("j"))("Valve+, Meter, Seal [b]")
	})
	tell(t, "an item that is changed while it is out of the array comes back with that change, and a colleague's", three, func(w *world) {
		ana, bo := w.tablet(1), w.tablet(1).edit(set(1, "remark", "worn"))
		seal := takeOut(ana, 1)
		seal["done"] = true
		w.sync(ana, bo)
		ana.draft("j", add(seal))
		ana.sync()
		w.expect(w.list("j"), w.told())(`Valve, Meter, Seal+ "worn"`, "")
	})
	tell(t, "such a change is a conflict if the removal was rejected", three, func(w *world) {
		ana := w.tablet(1)
		seal := takeOut(ana, 1)
		ana.risk()
		seal["done"] = true
		ana.draft("j", add(seal))
		w.expect(ana.lost(), w.list("j"))(1, "Valve, Meter, Seal")
		ana.keepAll()
		w.expect(w.list("j"))("Valve, Meter, Seal+")
	})
	tell(t, "a kept item comes back to its place, with a field that was published since", setting{checklist[:1], four.items}, func(w *world) {
		ana := w.tablet(1).edit(tick(1))
		w.sync(w.tablet(1).edit(remove(1)), ana)
		publish(w.Space, `{add: jobs.items.photo, type: string, default: none}`)
		ana.keepAll()
		w.expect(w.list("j"), w.told())("Valve [none], Seal+ [none], Meter [none], Vent [none]", "")
	})
	tell(t, "after the retention, a change to a removed item is a stray, and keeping it adds the item", three, func(w *world) {
		ana := w.tablet(1).edit(tick(1))
		w.tablet(1).edit(remove(1)).sync()
		w.Expire(w.Head().Position)
		w.expect(ana.lost(), w.list("j"), w.told())(1, "Valve, Meter", "stray")
		ana.keepAll()
		w.expect(w.list("j"))("Valve, Meter, Seal+")
	})
	tell(t, "after the retention, a late write conflicts only where it meets another value", three, func(w *world) {
		ana := w.tablet(1).edit(tick(0), set(1, "remark", "mine"))
		w.tablet(1).edit(set(1, "remark", "theirs")).sync()
		w.Expire(w.Head().Position)
		ana.sync()
		w.expect(w.list("j"), w.told())(`Valve+, Seal "mine", Meter`, "overwrite")
		ana.edit(tick(2)).sync()
		w.Expire(w.Head().Position)
		ana.keepAll()
		w.expect(w.list("j"), w.told())(`Valve+, Seal "theirs", Meter+`, "")
	})
	tell(t, "to delete a job is a conflict with an unseen tick", three, func(w *world) {
		ana, bo := w.tablet(1).edit(tick(0)), w.tablet(1)
		bo.apply(1, lens.NamedOp{Op: "delete", Collection: "jobs", ID: "j"})
		w.sync(ana, bo)
		w.expect(ana.lost(), w.told())(1, "hidden")
	})
}

func TestStrays(t *testing.T) {
	tell(t, "a tick does not follow a moved item, until it is kept", three, func(w *world) {
		ana := w.tablet(1).edit(all(tick(1), tick(2)))
		w.sync(w.tablet(2).send("Seal", "j", "k"), ana)
		w.expect(w.list("j"), w.list("k"), w.told(), ana.Edits[0].Verdict.Stray)("Valve, Meter+", "Seal", "stray", true)
		ana.keepAll()
		w.expect(w.list("k"), w.told())("Seal+", "")
	})
	tell(t, "two moves of one item leave one, and are a conflict only if they differ", three, func(w *world) {
		cy := w.tablet(2).send("Seal", "j", "l")
		w.sync(w.tablet(2).send("Seal", "j", "k"), w.tablet(2).send("Seal", "j", "k"), cy)
		w.expect(w.list("k"), w.list("l"), w.told())("Seal", "", "stray")
		cy.keepAll()
		w.expect(w.list("k"), w.list("l"))("", "Seal")
	})
	tell(t, "to keep a change to an item that was removed where it went makes no second item", three, func(w *world) {
		ana, bo := w.tablet(1).edit(tick(1)), w.tablet(2).send("Seal", "j", "k").send("Seal", "k", "l")
		bo.row("l", "Seal", "remark", "worn").draft("l", remove(0))
		w.sync(bo, ana)
		ana.keepAll()
		w.expect(w.list("j"), w.list("l"), w.told())("Valve, Meter", "", "hidden")
		ana.keepAll()
		w.expect(w.list("j"), w.list("l"), w.told())("Valve, Meter", `Seal+ "worn"`, "")
	})
	tell(t, "a move into a deleted job tells whoever has worked on the item unseen", three, func(w *world) {
		ana, bo := w.tablet(1).edit(tick(1)), w.tablet(2).send("Seal", "j", "k")
		w.office.apply(1, lens.NamedOp{Op: "delete", Collection: "jobs", ID: "k"})
		w.sync(w.office, ana, bo)
		w.expect(ana.lost(), bo.lost())(1, 1)
	})
	tell(t, "a move takes the item's conflicts along", three, func(w *world) {
		ana, bo := w.tablet(1).edit(set(1, "remark", "by Ana")), w.tablet(1).edit(set(1, "remark", "by Bo"))
		w.sync(ana, bo, w.tablet(2).send("Seal", "j", "k"))
		w.expect(ana.sync().conflicts()[0].record.ID)("k")
		ana.keepAll()
		w.expect(w.list("j"), w.list("k"), w.told())("Valve, Meter", `Seal "by Ana"`, "")
	})
	tell(t, "a tick on a rejected addition waits for its retry, and the rest of the form does not", three, func(w *world) {
		ana := w.tablet(1)
		refused := ana.edit(add(task("Vent"))).risk()
		ana.edit(all(tick(0), tick(1), tick(2), tick(3))).sync()
		w.expect(w.list("j"), w.told())("Valve+, Seal+, Meter+", "stray")
		ana.Retry(refused, 1)
		ana.sync()
		w.expect(w.list("j"), w.told())("Valve+, Seal+, Meter+, Vent+", "")
	})
	tell(t, "a dismissed stray stays dismissed when its item comes back", three, func(w *world) {
		ana, bo := w.tablet(1).edit(tick(1)), w.tablet(2).send("Seal", "j", "k")
		w.sync(bo, ana)
		ana.keep(ana.conflicts()[0], false)
		w.sync(ana, bo.send("Seal", "k", "j"))
		w.expect(w.list("j"))("Valve, Meter, Seal")
	})
	tell(t, "an item that is pasted into another record is a new one", three, func(w *world) {
		ana := w.tablet(1)
		ana.draft("k", add(itemsOf(ana.get("j"))[0]))
		ana.sync()
		w.expect(w.list("j"), w.list("k"), w.told())("Valve, Seal, Meter", "Valve", "")
	})
	tell(t, "a stray is not counted as seen after a restore", three, func(w *world) {
		backup, ana, bo := w.BackUp(), w.tablet(2).row("j", "Seal", "remark", "by Ana"), w.tablet(2).send("Seal", "j", "k")
		w.sync(bo, ana, bo)
		bo.row("k", "Seal", "remark", "by Bo").sync()
		w.Restore(backup)
		w.sync(ana, bo)
		w.expect(w.told())("overwrite")
	})
	tell(t, "after a restore, ticks return in either order", three, func(w *world) {
		backup, ana := w.BackUp(), w.tablet(1).edit(add(task("Vent")), set(0, "remark", "York")).sync()
		bo := w.tablet(1).edit(tick(3), set(0, "remark", "Hull")).sync()
		w.Restore(backup)
		w.sync(bo, ana)
		w.expect(w.list("j"), w.told())(`Valve "Hull", Seal, Meter, Vent+`, "")
	})
}

func TestOrder(t *testing.T) {
	tell(t, "an appended item stays last, and the same reordering twice is no conflict", three, func(w *world) {
		w.sync(w.tablet(1).edit(shift(2, 0)), w.tablet(1).edit(add(task("Vent"))), w.tablet(1).edit(shift(2, 0), add(task("Pipe"))))
		w.expect(w.list("j"), w.told())("Meter, Valve, Seal, Vent, Pipe", "")
	})
	tell(t, "two places for one item are a conflict", four, func(w *world) {
		ana := w.tablet(1).edit(shift(3, 0))
		w.sync(ana, w.tablet(1).edit(shift(3, 1)))
		w.expect(w.list("j"), ana.lost())("Valve, Vent, Seal, Meter", 1)
		ana.keepAll()
		w.expect(w.list("j"), w.told())("Vent, Valve, Seal, Meter", "")
	})
}

func TestGuesses(t *testing.T) {
	t.Run("a guess is a conflict only if it matters", func(t *testing.T) {
		w := newWorld(t, three, true)
		w.tablet(2).row("j", "Seal", "photo", "a").sync()
		ana := w.tablet(1).edit(all(set(0, "text", "Valve, main"), tick(1), set(1, "remark", "worn"), func(job object) { slices.Reverse(itemsOf(job)) })).sync()
		w.expect(w.list("j"), w.told())(`Meter, Seal+ "worn" [a], Valve, main`, "")
		ana.edit(set(1, "text", "Seal, outer")).sync()
		w.expect(w.told())("guess")
	})
	t.Run("to tick one of three twins is sure, and to remove one is a guess", func(t *testing.T) {
		w := newWorld(t, setting{checklist, tasks("Spare", "Spare", "Spare")}, true)
		w.tablet(2).row("j", "Spare", "photo", "a").sync()
		ana := w.tablet(1).edit(tick(2)).sync()
		w.expect(w.list("j"), w.told())("Spare [a], Spare, Spare+", "")
		ana.edit(remove(0)).sync()
		w.expect(w.told())("guess")
	})
	t.Run("a guess that an item was removed crosses its reordering", func(t *testing.T) {
		w := newWorld(t, three, true)
		ana := w.tablet(1).edit(shift(2, 0))
		w.sync(ana, w.tablet(1).edit(all(set(2, "text", "Dial"), tick(2))))
		w.expect(w.list("j"), ana.lost())("Valve, Seal, Dial+", 1)
	})
	t.Run("an item that is wrongly taken as removed can be brought back", func(t *testing.T) {
		w := newWorld(t, three, true)
		bo := w.tablet(2).row("j", "Meter", "photo", "a").sync()
		w.tablet(1).edit(all(set(2, "text", "Dial"), tick(2))).sync()
		w.expect(w.list("j"), bo.lost())("Valve, Seal, Dial+", 1)
		bo.keepAll()
		w.expect(w.list("j"))("Valve, Seal, Meter [a], Dial+")
	})
}

func TestAPendingKeepDoesNotShowAPartOfARemovedItem(t *testing.T) {
	w := newWorld(t, three, false)
	ana, bo := w.tablet(1).edit(set(1, "remark", "worn")), w.tablet(1).edit(set(1, "remark", "dry"))
	w.sync(ana, bo)
	bo.edit(remove(1)).sync()
	ana.sync().keep(ana.conflicts()[0], true)
	w.expect(ana.list("j"))("Valve, Meter")
}

func TestWholeCopies(t *testing.T) {
	for name, c := range map[string]struct {
		change     func(object)
		told, kept string
	}{
		"unticks":             {tick(1), "overwrite", "Valve+, Seal+ [a], Meter"},
		"removes an addition": {add(task("Vent")), "hidden", "Valve+, Seal [a], Meter, Vent"},
		"undoes a removal":    {remove(1), "overwrite", "Valve+, Meter"},
	} {
		tell(t, "a stale copy that "+name+" is a conflict", three, func(w *world) {
			w.tablet(2).row("j", "Seal", "photo", "a").sync()
			ana := w.tablet(1)
			stale := deepCopy(ana.get("j"))
			bo := w.tablet(1).edit(c.change).sync()
			tick(0)(stale)
			ana.sync().copy(stale)
			ana.sync()
			w.expect(w.list("j"), w.told(), bo.lost())("Valve+, Seal [a], Meter", c.told, 1)
			bo.keepAll()
			w.expect(w.list("j"))(c.kept)
		})
	}
	t.Run("a new item that is like a removed one which the copy also has", func(t *testing.T) {
		w := newWorld(t, three, false)
		ana := w.tablet(1)
		w.tablet(1).edit(remove(1)).sync()
		values := deepCopy(ana.get("j"))
		all(add(task("Seal")), shift(0, 2))(values)
		ana.copy(values)
		ana.sync()
		w.expect(w.list("j"))("Meter, Valve, Seal")
	})
	tell(t, "a fresh copy is none", three, func(w *world) {
		w.tablet(1).edit(set(1, "remark", "worn")).sync()
		ana := w.tablet(1)
		fresh := deepCopy(ana.get("j"))
		all(set(1, "remark", "replaced"), remove(2))(fresh)
		ana.copy(fresh)
		ana.sync()
		w.expect(w.list("j"), w.told())(`Valve, Seal "replaced"`, "")
	})
}

func TestAProgramsStaleBase(t *testing.T) {
	for name, c := range map[string]struct {
		change     func(object)
		list, told string
	}{
		"finds an item that has been reworded":        {set(0, "text", "Tap"), "Tap+, Seal, Meter", ""},
		"does not take a newcomer for a removed item": {all(remove(0), add(task("Tap")), shift(2, 0)), "Tap, Seal, Meter", "hidden"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, three, false)
			program := w.tablet(1)
			base := program.get("j")
			w.tablet(1).edit(c.change).sync()
			values := deepCopy(base)
			tick(0)(values)
			must.Get(program.Post(1, []lens.NamedOp{{Op: "update", Collection: "jobs", ID: "j", Set: values, Base: base}}))
			w.expect(w.list("j"), w.told())(c.list, c.told)
		})
	}
}

func polygon(from, corners int) (points []any) {
	for i := range corners {
		points = append(points, object{"x": from + i, "y": from + 2*i})
	}
	return points
}

func TestPlainArrays(t *testing.T) {
	shapes := []string{`{create: jobs, fields: {items: {type: array, of: {x: int, y: int}}}}`}
	tell(t, "ticks merge, also with one person's addition", plain, func(w *world) {
		w.sync(w.tablet(1).edit(tick(0)), w.tablet(1).edit(add(task("Vent"))), w.tablet(1).edit(set(0, "remark", "worn")))
		w.expect(w.list("j"), w.told())(`Valve+ "worn", Seal, Meter, Vent`, "")
	})
	tell(t, "of two additions the later wins, with a conflict, and ticks stay", plain, func(w *world) {
		w.sync(w.tablet(1).edit(all(tick(0), add(task("Pipe")))), w.tablet(1).edit(add(task("Vent"))))
		w.expect(w.list("j"), w.told())("Valve+, Seal, Meter, Vent", "list")
	})
	for name, first := range map[string][]any{"redrawn": polygon(0, 3), "first": {}} {
		tell(t, "of two "+name+" triangles the later wins, and the other can be kept", setting{shapes, first}, func(w *world) {
			ana := w.tablet(1).edit(field("items", polygon(10, 3)))
			w.sync(ana, w.tablet(1).edit(field("items", polygon(20, 3))))
			w.expect(w.list("j"), ana.lost())("20 20, 21 22, 22 24", 1)
			ana.keepAll()
			w.expect(w.list("j"), w.told())("10 10, 11 12, 12 14", "")
		})
	}
	tell(t, "two people who each take a corner from a square do not leave a line", setting{shapes, polygon(0, 4)}, func(w *world) {
		w.sync(w.tablet(1).edit(remove(0)), w.tablet(1).edit(remove(3)))
		w.expect(w.list("j"), w.told())("0 0, 1 2, 2 4", "list")
	})
	tell(t, "two strokes of 4,096 points are one conflict", setting{shapes, polygon(0, 4096)}, func(w *world) {
		ana := w.tablet(1).edit(field("items", polygon(10_000, 4096)))
		w.sync(ana, w.tablet(1).edit(field("items", polygon(20_000, 4096))))
		w.expect(w.list("j") == spell(polygon(20_000, 4096)), ana.lost())(true, 1)
		ana.keepAll()
		w.expect(w.list("j") == spell(polygon(10_000, 4096)), w.told())(true, "")
	})
	for name, with := range map[string]setting{"a plain": plain, "an extracted": three} {
		tell(t, "three devices that create one id share its items, in "+name+" array", with, func(w *world) {
			tablets := []*tablet{w.tablet(1), w.tablet(1), w.tablet(2)}
			for _, t := range tablets {
				t.create("monday", object{"items": tasks("Valve", "Seal")})
			}
			tablets[0].row("monday", "Valve", "done", true)
			tablets[2].row("monday", "Seal", "done", true)
			w.sync(tablets...)
			w.expect(w.list("monday"), w.told())("Valve+, Seal+", "")
		})
	}
	tell(t, "a second create does not bring back an item that has moved away", three, func(w *world) {
		ana, bo := w.tablet(1), w.tablet(1)
		ana.create("monday", object{"items": tasks("Valve", "Seal")})
		bo.create("monday", object{"items": tasks("Valve", "Seal")})
		w.sync(ana.send("Seal", "monday", "k"), bo)
		w.expect(w.list("monday"), w.list("k"))("Valve", "Seal")
	})
}

func TestTwoAdditionsOfOneItem(t *testing.T) {
	keyed := setting{[]string{checklist[0], checklist[1], strings.Replace(checklist[2], "parent: job", "parent: job, key: text", 1)}, three.items}
	tell(t, "with one key they are one item, which both devices' later edits find", keyed, func(w *world) {
		ana, bo := w.tablet(2).edit(add(task("Vent")), set(3, "photo", "a")), w.tablet(1).edit(add(task("Vent")), tick(3))
		w.sync(ana, bo.send("Vent", "j", "k"))
		w.expect(w.list("j"), w.list("k"), w.told())("Valve, Seal, Meter", "Vent+ [a]", "overwrite") // Ana's item was not ticked
	})
	for _, twin := range []int{3, 4} {
		t.Run("whoever sees both for a while, and removes one, keeps the other", func(t *testing.T) {
			w := newWorld(t, keyed, false)
			ana := w.tablet(1).edit(add(task("Vent")))
			w.tablet(1).edit(add(task("Vent"))).sync()
			ana.Pull()
			w.expect(ana.list("j"))("Valve, Seal, Meter, Vent, Vent")
			ana.edit(remove(twin)).sync()
			w.expect(w.list("j"), w.told())("Valve, Seal, Meter, Vent", "")
		})
	}
	tell(t, "whoever adds a key that is on show has made a second item", keyed, func(w *world) {
		w.tablet(1).edit(add(task("Seal"))).sync()
		w.expect(w.list("j"))("Valve, Seal, Meter, Seal")
	})
	tell(t, "in a set, equal objects are one item", setting{[]string{strings.Replace(checklist[0], "type: array,", "type: array, merge: set,", 1)}, three.items}, func(w *world) {
		w.sync(w.tablet(1).edit(add(task("Vent"))), w.tablet(1).edit(all(add(task("Vent")), add(task("Pipe")))))
		w.expect(w.list("j"), w.told())("Valve, Seal, Meter, Vent, Pipe", "")
	})
}
