package space

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Each of these rules refuses to take the sum from 10 to 500.
const (
	cappedSum     = `{name: cap, collection: inspections, valid: used <= 100}`
	guardedSum    = `{name: guard, collection: inspections, on: update, allow: "after.used <= 100 || has(auth.role)"}`
	smallAddition = `{name: step, collection: inspections, on: update, allow: after.used - before.used <= 50}`
)

// sidesIn lists the conflicts of a space, each as its lost value and its winner.
func (y *yard) sidesIn(space string) (sides []string) {
	for _, c := range y.conflictsIn(space) {
		sides = append(sides, fmt.Sprint(c.Lost.Value.Decode(), " ", c.Won.Value.Decode()))
	}
	return sides
}

func (y *yard) hasSides(space string, want ...string) {
	y.t.Helper()
	if got := y.sidesIn(space); !slices.Equal(got, want) {
		y.t.Fatalf("the conflicts are %q, want %q", got, want)
	}
}

func TestToCorrectAFigureThatTheRulesRefuseIsAConflict(t *testing.T) {
	const onlyGrows = `{name: grow, collection: inspections, on: update, allow: after.used >= before.used}`
	for name, c := range map[string]struct {
		rule       string
		figures    []int // that the van writes offline, after 10
		colleagues int
		want       []string
	}{
		"a correction":            {cappedSum, []int{500, 12}, 0, []string{"12 -478"}},
		"an undo":                 {cappedSum, []int{500, 10}, 0, []string{"10 -480"}},
		"a second mistake":        {cappedSum, []int{5000, 4900}, 0, []string{"4900 -90"}},
		"after an addition":       {cappedSum, []int{500, 501, 12}, 0, []string{"12 -478"}},
		"after a colleague":       {cappedSum, []int{500, 12}, 3, []string{"12 -475"}},
		"after no change":         {cappedSum, []int{500, 500, 12}, 0, []string{"12 -478"}},
		"before a subtraction":    {cappedSum, []int{500, 12, 11}, 0, []string{"12 -478"}},
		"an addition":             {cappedSum, []int{500, 501}, 3, nil},
		"a rule about the writer": {guardedSum, []int{500, 12}, 3, []string{"12 -475"}},
		"a rule about the step":   {smallAddition, []int{500, 12}, 0, []string{"12 -478"}},
		"a figure that is small":  {onlyGrows, []int{1, 12}, 0, []string{"12 21"}},
		"steps beside a larger":   {onlyGrows, []int{11, 12, 40}, 20, nil},
		"steps beside a fall":     {smallAddition, []int{11, 12, 9}, -60, nil},
	} {
		t.Run(name, func(t *testing.T) {
			y := startYard(t, "j")
			y.publishRules(c.rule)
			seen, figure := y.edit(crew).Seen, 10
			if c.colleagues != 0 {
				y.gets("", office, crew, y.edit(crew, add("j", 10, 10+c.colleagues)))
			}
			for i, next := range c.figures {
				edit := y.edit(crew, add("j", figure, next))
				if edit.Seen, figure = seen, next; i > 0 {
					edit = onTopOf(uint64(i), edit)
				}
				y.send(van, crew, edit)
			}
			y.hasSides(crew, c.want...)
		})
	}
}

func TestAnAdditionCountsThoughItReversesOneThatWasRejectedForAnotherReason(t *testing.T) {
	for _, rules := range [][]string{nil, {cappedSum}} {
		y := startYard(t, "j")
		y.publishRules(rules...)
		first := y.edit(crew, add("j", 10, 3), note("never made", "n"))
		y.gets(lens.RecordMissing, van, crew, first)
		y.gets("", van, crew, onTopOf(1, y.edit(crew, add("j", 3, 10))))
		y.holds(crew, "j", "used", "17")
		y.hasSides(crew)
	}
}

func TestAFigureIsNotBlamedForTheOpsOtherWrites(t *testing.T) {
	for _, rule := range []string{
		`{name: within, collection: inspections, valid: used <= 20 + risk}`,
		`{name: signed, collection: inspections, on: update, allow: "after.used == 7 || after.risk != before.risk"}`,
	} {
		y := startYard(t, "j")
		y.publishRules(rule)
		first, second := y.edit(crew, add("j", 10, 50, "risk", 40)), onTopOf(1, y.edit(crew, add("j", 50, 15, "risk", 0)))
		y.gets("", office, crew, y.edit(crew, add("j", 10, 7)))
		y.gets("", van, crew, first)
		y.gets("", van, crew, second)
		y.hasSides(crew)
	}
}

func TestARejectedCorrectionIsAConflictOnlyIfItIsRetriedAlone(t *testing.T) {
	for isAlone, want := range map[bool][]string{true: {"12 -478"}, false: nil} {
		y := startYard(t, "j")
		y.publishRules(guardedSum, closedNotes)
		first, second := y.edit(crew, add("j", 10, 500)), onTopOf(1, y.edit(crew, add("j", 500, 12, "notes", "refused")))
		y.gets(lens.RuleRefused, van, crew, first)
		second = y.retried(van, crew, y.gets(lens.RuleRefused, van, crew, second), second)
		if y.publishRules(guardedSum); !isAlone {
			y.reapply(crew, y.keptIn(crew)[0])
		}
		y.gets("", van, crew, second)
		y.hasSides(crew, want...)
	}
}

// In these letters the record moves, the van's mistake arrives, and its correction does, in the old space or the new.
func TestACorrectionIsAConflictWheneverItsRecordMoves(t *testing.T) {
	for _, order := range []string{"mxN", "xmN", "mNx", "mxO", "xmO"} {
		t.Run(order, func(t *testing.T) {
			y := startYard(t, "j")
			y.publishRules(cappedSum)
			first, second := y.edit(crew, add("j", 10, 500), note("never made", "n")), onTopOf(1, y.edit(crew, add("j", 500, 12)))
			for _, step := range order {
				switch step {
				case 'm':
					y.tour("j", crew, otherCrew)
				case 'x':
					y.gets(lens.RecordMissing, van, crew, first)
				case 'O':
					y.gets("", van, crew, second)
				case 'N':
					second = y.edit(otherCrew, add("j", 500, 12))
					second.Ops[0].Follows = lens.MakeFollows(lens.Followed{Launch: van.Launch, Seq: lens.Retag(van.Launch, 1, crew, otherCrew), Shown: true})
					y.gets("", van, otherCrew, second)
				}
			}
			y.hasSides(otherCrew, "12 -478")
		})
	}
}

// The van's edits are rejected for their figures or their notes, while a colleague adds. Every applied difference counts once.
func TestABacklogOfAdditionsHasAConflictForEachCorrectionAndNoOther(t *testing.T) {
	for seed := range *backlogs {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			y, random := startYard(t, "j"), rand.New(rand.NewPCG(seed, 10300))
			y.publishRules(cappedSum, closedNotes)
			seen, figure, sum := y.edit(crew).Seen, 10, 10
			var want []string
			var retries []wire.Edit
			colleagues := 0
			for i := range uint64(2 + random.IntN(6)) {
				if by := random.IntN(9) - 4; random.IntN(3) == 0 && sum+by <= 100 {
					y.gets("", office, crew, y.edit(crew, add("j", sum, sum+by)))
					sum, colleagues = sum+by, colleagues+by
				}
				next, code, others := 8+random.IntN(5), lens.Code(""), []any(nil)
				if random.IntN(4) == 0 {
					next += 200
				}
				if random.IntN(4) == 0 {
					others = []any{"notes", "refused"}
				}
				if others != nil || sum+next-figure > 100 {
					code = lens.RuleRefused
				} else if sum += next - figure; figure > 100 && next < figure {
					want = append(want, fmt.Sprint(next, " ", sum))
				}
				edit := y.edit(crew, add("j", figure, next, others...))
				if edit.Seen, figure = seen, next; i > 0 {
					edit = onTopOf(i, edit)
				}
				if verdict := y.gets(code, van, crew, edit); code != "" {
					retries = append(retries, y.retried(van, crew, verdict, edit))
				}
				y.holds(crew, "j", "used", fmt.Sprint(sum))
			}
			y.hasSides(crew, want...)
			y.publishRules()
			for _, retry := range slices.Concat(retries, retries) {
				y.gets("", van, crew, retry)
			}
			y.holds(crew, "j", "used", fmt.Sprint(figure+colleagues))
		})
	}
}
