package array_test

import "testing"

func TestAWholeCopyMovesAnItemThatAColleagueHadMoved(t *testing.T) {
	tell(t, "a copy that takes it further is no conflict", three, func(w *world) {
		w.tablet(1).edit(add(task("Vent"))).edit(add(task("Pump"))).sync()
		w.tablet(1).edit(shift(4, 2)).sync()
		ana := w.tablet(1)
		fresh := deepCopy(ana.get("j"))
		shift(2, 0)(fresh)
		ana.copy(fresh)
		ana.sync()
		w.expect(w.list("j"), w.told())("Pump, Valve, Seal, Meter, Vent", "")
	})
	for name, drags := range map[string][]func(object){
		"one drag":                       {shift(4, 2)},
		"a drag up, and one partly back": {shift(4, 0), shift(0, 2)},
	} {
		tell(t, "a stale copy that undoes "+name+" is a conflict", three, func(w *world) {
			ana := w.tablet(1).edit(add(task("Vent"))).edit(add(task("Pump"))).sync()
			stale, bo := deepCopy(ana.get("j")), w.tablet(1)
			for _, drag := range drags {
				bo.edit(drag).sync()
			}
			ana.sync().copy(stale)
			ana.sync()
			w.expect(w.list("j"), bo.lost())("Valve, Seal, Meter, Vent, Pump", 1)
			bo.keepAll()
			w.expect(w.list("j"))("Valve, Seal, Pump, Meter, Vent")
		})
	}
}
