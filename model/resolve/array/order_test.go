package array_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func insert(i int, text string) func(object) {
	return func(job object) { job["items"] = slices.Insert(itemsOf(job), i, task(text)) }
}

func TestOrderAfterARestore(t *testing.T) {
	for kind, with := range map[string]setting{"a plain list": plain, "a list that merges": three} {
		for name, c := range map[string]struct{ ana, bo func(object) }{
			"an addition follows another":       {insert(1, "Vent"), insert(2, "Pipe")},
			"an addition follows a reordering":  {shift(2, 0), insert(2, "Pipe")},
			"a new item is reordered":           {insert(0, "Vent"), shift(0, 3)},
			"two neighbours are swapped back":   {shift(0, 1), shift(0, 1)},
			"an addition's neighbour is moved":  {insert(1, "Vent"), shift(0, 3)},
			"a reordering is partly taken back": {shift(0, 2), shift(1, 2)},
		} {
			tell(t, "in "+kind+", "+name, with, func(w *world) {
				backup, ana := w.BackUp(), w.tablet(1).edit(c.ana).sync()
				bo := w.tablet(1).edit(c.bo).sync()
				want := bo.list("j")
				w.Restore(backup)
				w.sync(bo, ana)
				w.expect(w.list("j"), w.told())(want, "")
			})
		}
	}
	tell(t, "an addition follows an item from another record", three, func(w *world) {
		backup, ana := w.BackUp(), w.tablet(2).send("Seal", "j", "k").sync()
		bo := w.tablet(1)
		bo.draft("k", add(task("Vent")))
		bo.sync()
		w.Restore(backup)
		w.sync(bo, ana)
		w.expect(w.list("k"), w.told())("Seal, Vent", "")
	})
}

// In half of these histories everybody adds, removes and reorders in turn, and the list must come back exactly. In the others
// people add and remove while offline, and each item must stand to those that its author saw as she put it.
func TestEditsMayReturnFromARestoreInAnyOrder(t *testing.T) {
	doubts := 0 // an order may be out of reach while other edits have yet to return, and its author is then told
	for seed := *firstSeed; seed < *firstSeed+uint64(*seeds); seed++ {
		r, w, inTurn := rand.New(rand.NewPCG(seed, 1)), newWorld(t, four, false), seed%2 == 0
		backup, crew := w.BackUp(), []*tablet{w.tablet(1), w.tablet(1), w.tablet(2), w.tablet(2)}
		var wishes [][2]string
		for i := range 16 {
			who, text := crew[r.IntN(len(crew))], fmt.Sprint("new ", i)
			if inTurn || r.IntN(2) == 0 {
				who.sync()
			}
			shown := strings.Split(who.list("j"), ", ")
			switch roll, at := r.IntN(6), r.IntN(len(shown)+1); {
			case roll == 0 && len(shown) > 3:
				who.edit(remove(at % len(shown)))
			case roll < 3 && inTurn:
				who.edit(shift(at%len(shown), r.IntN(len(shown))))
			default:
				who.edit(insert(min(at, len(itemsOf(who.get("j")))), text))
				for j, other := range shown {
					wishes = append(wishes, map[bool][2]string{true: {other, text}, false: {text, other}}[j < at])
				}
			}
			if inTurn || r.IntN(2) == 0 {
				who.sync()
			}
		}
		w.sync(crew...)
		before := w.list("j")
		w.Restore(backup)
		r.Shuffle(len(crew), func(i, j int) { crew[i], crew[j] = crew[j], crew[i] })
		w.sync(crew...)
		after := strings.Split(w.list("j"), ", ")
		isBroken := func(pair [2]string) bool { return len(flips(pair[:], after)) > 0 }
		if strings.Contains(w.told(), "overwrite") {
			doubts++
		}
		if inTurn && w.list("j") != before || !inTurn && slices.ContainsFunc(wishes, isBroken) {
			t.Errorf("seed %d:\nbefore %s\n after %s", seed, before, w.list("j"))
		}
	}
	if t.Log(doubts, "histories have a conflict over the order"); doubts > 1+*seeds/30 {
		t.Error("that is too many")
	}
}

func TestReorderingsThatMeet(t *testing.T) {
	tell(t, "to undo a swap by moving the other item is a conflict", three, func(w *world) {
		ana := w.tablet(1).edit(shift(0, 1))
		w.sync(ana, w.tablet(1).edit(shift(1, 2)))
		w.expect(w.list("j"), ana.lost())("Valve, Meter, Seal", 1)
		ana.keepAll()
		w.expect(w.list("j"))("Seal, Valve, Meter")
	})
	tell(t, "a swap that a colleague has made too stays, although its neighbours have moved", four, func(w *world) {
		ana, bo := w.tablet(1).edit(shift(0, 1)), w.tablet(1).edit(shift(1, 2), shift(0, 2))
		w.sync(bo, ana)
		w.expect(w.list("j"))("Meter, Seal, Valve, Vent")
	})
	tell(t, "a swap that a colleague's reordering leaves with no effect is a conflict", four, func(w *world) {
		ana := w.tablet(1).edit(shift(0, 1))
		w.sync(w.tablet(1).edit(shift(1, 3)), ana)
		w.expect(w.list("j"), ana.lost())("Valve, Meter, Vent, Seal", 1)
		ana.keepAll()
		w.expect(w.list("j"), ana.lost())("Seal, Valve, Meter, Vent", 0)
	})
	tell(t, "two reorderings that can both hold are no conflict", four, func(w *world) {
		ana := w.tablet(1).edit(shift(0, 2))
		w.sync(w.tablet(1).edit(shift(1, 3)), ana)
		w.expect(w.list("j"), w.told())("Meter, Vent, Seal, Valve", "")
	})
	tell(t, "a retried addition to a plain list leaves its author's later work", plain, func(w *world) {
		ana := w.tablet(1)
		refused := ana.edit(insert(1, "Vent")).risk()
		w.sync(ana, w.tablet(1).edit(remove(0)), ana)
		ana.edit(add(task("Pipe"))).Retry(refused, 1)
		w.expect(ana.sync().list("j"))("Valve, Vent, Seal, Meter, Pipe")
	})
}

// Ed removes an item, Cy's keep brings it back, and Bo, who knows of neither, adds Pipe.
func TestAnAdditionKeepsItsSideOfAnItemThatAKeepBringsBack(t *testing.T) {
	for gone := range 4 {
		for at := range 5 {
			for _, when := range []string{"before the keep", "after the keep", "before the keep returns"} {
				tell(t, fmt.Sprintf("item %d, with an addition at %d %s", gone, at, when), four, func(w *world) {
					bo, cy := w.tablet(1).edit(insert(at, "Pipe")), w.tablet(1).edit(tick(gone))
					w.tablet(1).edit(remove(gone)).sync()
					want, backup := bo.list("j"), w.BackUp()
					if when == "before the keep" {
						bo.sync()
					}
					if cy.keepOwn(); when == "before the keep returns" {
						w.Restore(backup)
					}
					w.sync(bo, cy)
					w.expect(strings.Replace(w.list("j"), "+", "", 1), w.told())(want, "")
				})
			}
		}
	}
}
