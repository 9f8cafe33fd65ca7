package array_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAKeepThatReturnsWritesOnlyThePartOfAListThatItsConflictHad(t *testing.T) {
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
	if itemsOf(w.job())[0].(object)["remark"] != "new" {
		must.KnownBug(t, "the list is %s", w.list("j"))
	}
	t.Error("the bug is gone, so expect Ana's remark")
}
