package array_test

import (
	"fmt"
	"strings"
	"testing"
)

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

// In each story, Bo's conflict with Ana lacks the change that he had already lost to Cy. After the restore it has that too.
func TestAKeepOfEitherSideIsRejectedIfItsConflictHasGrown(t *testing.T) {
	nested := setting{
		[]string{`{create: jobs, fields: {items: {type: array, of: {text: string, steps: {type: array, of: {text: string, remark: string}}}}}}`},
		[]any{object{"text": "Valve", "steps": []any{object{"text": "Open", "remark": ""}}}},
	}
	step := func(text, remark string) func(*tablet) {
		return func(t *tablet) { t.edit(inside(0, all(set(0, "text", text), set(0, "remark", remark)))) }
	}
	write := func(field string, v any) func(*tablet) {
		return func(t *tablet) { t.draft("j", func(job object) { job[field] = v }) }
	}
	for name, story := range map[string]struct {
		with        setting
		cy, ana, bo func(*tablet)
	}{
		"a nested item": {nested, step("Open", "worn"), step("Shut", "new"), step("Turn", "stiff")},
		"a split text":  {three, write("address", "5 High St, York, LS1"), write("address", "Ash, Hull, LS1"), write("address", "Oak, Ely, LS1")},
		"a text and its parts": {three, write("address", "5 High St, York, LS1"), func(t *tablet) {
			t.version = 2
			t.draft("j", func(job object) { job["street"], job["city"] = "Ash", "Hull" })
		}, write("address", "Oak, Ely, LS1")},
	} {
		for side, lost := range map[string]bool{"lost": true, "won": false} {
			t.Run(name+"/"+side, func(t *testing.T) {
				w := newWorld(t, story.with, false)
				cy, ana, bo := w.tablet(1), w.tablet(1), w.tablet(1)
				story.cy(cy)
				story.ana(ana)
				story.bo(bo)
				backup := w.BackUp()
				w.sync(bo, cy, ana, bo)
				for _, c := range bo.conflicts() {
					if c.Lost.Author == bo.Name && c.Won.Author == ana.Name {
						bo.keep(c, lost)
					}
				}
				w.expect(bo.sync().rejected())(0)
				w.Restore(backup)
				w.sync(cy, ana)
				hers := deepCopy(w.job())
				bo.sync()
				w.expect(deepCopy(w.job()), bo.rejected(), bo.lost())(hers, 1, 1)
			})
		}
	}
}

func TestAnAmendmentOpensASettledConflictThatItWidens(t *testing.T) {
	const split = `{split: jobs.address, into: [street, city, postcode], separator: %q}`
	w := newWorld(t, setting{[]string{checklist[0], fmt.Sprintf(split, ", ")}, nil}, false)
	ana, bo := w.tablet(1), w.tablet(1)
	bo.draft("j", func(job object) { job["status"], job["address"] = "begun", "5 High St, York, LS1" })
	ana.draft("j", func(job object) { job["status"], job["address"] = "done", "Ash, Leeds, LS1" })
	w.sync(bo, ana, bo)
	bo.keepAll() // the addresses have merged, so it has only the status
	w.expect(w.job()["status"], w.job()["address"], w.told())("begun", "Ash, York, LS1", "")
	amend(w.Space, 2, fmt.Sprintf(split, ";"))
	w.expect(w.job()["status"], w.job()["address"], w.told())("begun", "Ash, Leeds, LS1", "overwrite")
}

func TestAKeepThatReturnsIsRejectedIfAWholeArrayHasGainedAChange(t *testing.T) {
	w := textWorld(t, []string{converted[0], strings.Split(converted[1], ",\n")[0]})
	ana, bo, cy := w.tablet(1).edit(asText(tick(0))), w.tablet(2).edit(tick(1)), w.tablet(2).edit(tick(2))
	backup := w.BackUp()
	w.sync(bo, ana)
	ana.keep(ana.conflicts()[0], true)
	w.expect(ana.sync().rejected(), w.list("j"))(0, "Valve, Seal+, Meter")
	w.Restore(backup)
	w.sync(cy, bo, ana)
	w.expect(ana.rejected(), w.list("j"), bo.lost())(1, "Valve+, Seal, Meter", 1)
}

func TestAnAmendmentLeavesTheKeepOfAConflictFromBeforeItsLens(t *testing.T) {
	const split = `{split: jobs.address, into: [street, city, postcode], separator: %q}`
	w := newWorld(t, setting{checklist[:1], nil}, false)
	ana, bo := w.tablet(1).edit(field("address", "Ash, Hull, HU1")), w.tablet(1).edit(field("address", "Oak, York, YO1"))
	w.sync(bo, ana)
	publish(w.Space, fmt.Sprintf(split, ";"))
	bo.keepOwn()
	amend(w.Space, 2, fmt.Sprintf(split, ", "))
	w.expect(w.job()["address"], w.told())("Oak, York, YO1", "")
}
