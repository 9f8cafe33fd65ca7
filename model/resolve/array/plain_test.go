package array_test

import "testing"

// Bo changes a plain list, and Di adds Vent to his. Ana's list, which knows of neither, arrives between theirs, and last after a restore.
func TestAPlainListThatALaterOneReplacedUndoesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		change func(object)
		want   string
	}{
		"a reordering": {shift(2, 1), "Valve, Meter, Vent, Seal"},
		"an addition":  {insert(1, "Fan"), "Valve, Fan, Vent, Seal, Meter"},
		"a removal":    {remove(0), "Seal, Meter, Vent"},
	} {
		tell(t, name, plain, func(w *world) {
			ana := w.tablet(1).edit(add(task("Pump")))
			bo := w.tablet(1).edit(c.change).sync()
			di, backup := w.tablet(1).edit(insert(2, "Vent")), w.BackUp()
			w.sync(ana, di)
			w.expect(w.list("j"))(c.want)
			w.Restore(backup)
			w.sync(di, ana)
			w.expect(w.list("j"), ana.lost(), bo.lost(), di.lost())(c.want+", Pump", 1, 0, 0)
		})
	}
}
