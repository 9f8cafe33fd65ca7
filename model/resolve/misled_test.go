package resolve_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// A sumEntry is a figure that was typed over another, in some unit.
type sumEntry struct {
	at                 uint64
	unit, shown, typed int
}

// total adds up the differences that were typed into a sum. After a wrong lens, a figure may stand as typed if it is the right one, or if
// its difference would take the sum below zero. A conflict must then say that it stands, unless both are so.
func (j *valuesJudge) total(sum *fact) (total int) {
	for _, e := range j.of(sum).entries {
		now := total / e.unit
		overdraws := min(now, e.typed) >= 0 && now+e.typed-e.shown < 0
		switch {
		case j.lenient && now == e.typed && overdraws && j.isKept(e):
		case j.lenient && now == e.typed && j.isSaidToStand(e, total):
		case j.lenient && overdraws && j.isSaidToStand(e, total):
			total = e.typed*e.unit + total%e.unit // finer units keep their remainder
		default:
			total += (e.typed - e.shown) * e.unit
		}
	}
	return total
}

// wonSides returns the figures that won the conflicts which an entry has opened.
func (j *valuesJudge) wonSides(e sumEntry) (sides []lens.Set) {
	for _, c := range j.server.Record(j.server.Keys()[0].Table, "r").Conflicts {
		for _, set := range c.Won.Sets {
			if _, isFigure := set.Value.Decode().(float64); isFigure && c.Won.Position == e.at {
				sides = append(sides, set)
			}
		}
	}
	return sides
}

// isKept reports whether an overdraft has no conflict. One whose difference is added must have one.
func (j *valuesJudge) isKept(e sumEntry) bool { return len(j.wonSides(e)) == 0 }

// isSaidToStand reports whether a conflict has an entry's figure, in any unit, as its winning side. A finer unit has the total's remainder too.
func (j *valuesJudge) isSaidToStand(e sumEntry, total int) bool {
	return slices.ContainsFunc(j.wonSides(e), func(set lens.Set) bool {
		name := j.server.Translator().NameWrite(&lens.Stamp{}, set).Field
		return number(set.Value.Decode()) == (e.typed*e.unit+total%e.unit)/j.fields[name].unit
	})
}

// In each, somebody types over a wrongly shown sum. The figure is the right one, or its difference would take the sum below zero.
func TestHistoriesInWhichAFigureStandsAsTypedHoldToTheLaws(t *testing.T) {
	for _, seed := range []int{1356, 6000291, 8200044, 8200530, 8200725, 8200803, 9400473} {
		if broken := try(&trial{seed: seed}, playValues); broken != nil {
			t.Error(seed, broken.law, broken.detail)
		}
	}
}

// A wrong lens shows 14 items as 4 boxes. To type the right figure, which is 1, once threw away the 2 loose items.
func TestToTypeTheRightFigureOverAWrongOneKeepsTheRemainder(t *testing.T) {
	const boxes = `{convert: c.n, to: {boxes: int}, up: n / 12, down: boxes * 12}`
	for _, isAmendedFirst := range []bool{false, true} {
		s := story.NewSpace(translator(`{create: c, fields: {n: {type: int, merge: sum}}}`, strings.ReplaceAll(boxes, "12", "3")))
		ana := s.NewDevice("ana")
		must.Get(ana.Edit(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: values{"n": 14}}}, false))
		ana.Sync()
		must.Get(ana.Edit(2, update("c", "r", values{"boxes": 1}), false))
		if !isAmendedFirst {
			ana.Sync()
		}
		must.Get(0, s.Migrate(entryOf(migration.Amend(s.Translator().Catalog(), migrationFile(2, 1, boxes)))))
		ana.Sync()
		if doc, _ := s.Public.Get(1, "c", "r"); number(doc["n"]) != 14 {
			t.Errorf("there are %v items, when the amendment came first: %v", doc["n"], isAmendedFirst)
		}
	}
}
