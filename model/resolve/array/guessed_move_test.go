package array_test

import "testing"

// Cy's copy drops Valve and rewords Seal, which is taken for a rewording of Valve. Di moves Valve.
func TestAMoveThatHadNotSeenAGuessAtItsItemIsAConflict(t *testing.T) {
	for hasSeen, want := range map[bool]string{false: "guess", true: ""} {
		w := newWorld(t, three, true)
		di, shown := w.tablet(rows), "Valve"
		w.tablet(1).edit(all(remove(0), set(0, "text", "Valve cap"))).sync()
		if hasSeen {
			di.sync()
			shown = "Valve cap"
		}
		di.send(shown, "j", "k").sync()
		w.expect(w.list("j"), w.list("k"), w.told())("Meter", "Valve cap", want)
		di.keepAll()
		w.expect(w.list("k"), w.told())("Valve cap", "")
	}
}
