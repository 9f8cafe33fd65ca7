package array_test

import "testing"

func TestAKeepThatReturnsIsRejectedIfItsConflictHasGainedAFieldOfTheItem(t *testing.T) {
	w := newWorld(t, three, false)
	cy := w.tablet(1).edit(set(0, "remark", "worn"))
	ana := w.tablet(1).edit(all(set(0, "remark", "new"), set(0, "text", "Tap")))
	bo := w.tablet(1).edit(all(set(0, "remark", "stiff"), set(0, "text", "Stopcock")))
	backup := w.BackUp()
	w.sync(bo, cy, ana, bo)
	for _, c := range bo.conflicts() {
		if c.Lost.Author == bo.Name && c.Won.Author == ana.Name { // it has only the text, since his remark had lost to Cy's
			bo.keep(c, true)
		}
	}
	bo.sync()
	const want = `Stopcock "new", Seal, Meter`
	w.expect(w.list("j"))(want)
	w.Restore(backup)
	w.sync(cy, ana, bo)
	w.expect(w.list("j"), bo.rejected(), bo.lost())(`Tap "new", Seal, Meter`, 1, 1)
}

func TestAKeepThatReturnsIsRejectedIfItsListHasGainedAValue(t *testing.T) {
	w := newWorld(t, plain, false)
	cy := w.tablet(1).edit(set(0, "remark", "worn"))
	ana := w.tablet(1).edit(all(set(0, "remark", "new"), add(task("Tap"))))
	bo := w.tablet(1).edit(all(set(0, "remark", "stiff"), add(task("Stopcock"))))
	backup := w.BackUp()
	w.sync(bo, cy, ana, bo)
	for _, c := range bo.conflicts() {
		if c.Lost.Author == bo.Name && c.Won.Author == ana.Name { // it has only his addition, since his remark had lost to Cy's
			bo.keep(c, true)
		}
	}
	bo.sync()
	const want = `Valve "new", Seal, Meter, Stopcock`
	w.expect(w.list("j"))(want)
	w.Restore(backup)
	w.sync(cy, ana, bo)
	w.expect(itemsOf(w.job())[0].(object)["remark"], bo.rejected())("new", 1)
}
