package space

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// mistype has the van take a sum from 10 to 500, in an edit that is rejected. It returns the retry of that edit.
func mistype(t *testing.T) (*yard, wire.Edit) {
	y := startYard(t, "j")
	y.publishRules(closedNotes)
	first := y.edit(crew, add("j", 10, 500, "notes", "refused"))
	retry := y.retried(van, crew, y.gets(lens.RuleRefused, van, crew, first), first)
	y.publishRules()
	return y, retry
}

// sidesIn lists the conflicts of a space, each as its lost value and its winner.
func (y *yard) sidesIn(space string) (sides []string) {
	for _, c := range y.conflictsIn(space) {
		sides = append(sides, fmt.Sprint(c.Lost.Value.Decode(), " ", c.Won.Value.Decode()))
	}
	return sides
}

func TestToTakeBackSomeOfARejectedAdditionIsAConflictWithTheFigureAsWritten(t *testing.T) {
	for name, c := range map[string]struct {
		figures    []int
		colleagues int
		want       []string
	}{
		"a correction":      {[]int{500, 12}, 0, []string{"12 -478"}},
		"after an addition": {[]int{500, 501, 12}, 0, []string{"12 -478"}},
		"after a colleague": {[]int{500, 12}, 3, []string{"12 -475"}},
		"after no change":   {[]int{500, 500, 12}, 0, []string{"12 -478"}},
		"an addition":       {[]int{500, 501}, 3, nil},
		"after an undo":     {[]int{500, 10, 9}, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			y, retry := mistype(t)
			if c.colleagues != 0 {
				y.gets("", office, crew, y.edit(crew, add("j", 10, 10+c.colleagues)))
			}
			for i := 1; i < len(c.figures); i++ {
				later := onTopOf(uint64(i), y.edit(crew, add("j", c.figures[i-1], c.figures[i])))
				later.Seen = retry.Seen
				y.gets("", van, crew, later)
			}
			if got := y.sidesIn(crew); !slices.Equal(got, c.want) {
				t.Errorf("the conflicts are %q, want %q", got, c.want)
			}
			y.gets("", van, crew, retry)
			y.holds(crew, "j", "used", fmt.Sprint(c.figures[len(c.figures)-1]+c.colleagues))
		})
	}
}

func TestARejectedCorrectionIsAConflictOnlyIfItIsRetriedAlone(t *testing.T) {
	for isAlone, want := range map[bool][]string{true: {"12 -478"}, false: nil} {
		y, first := mistype(t)
		y.publishRules(closedNotes)
		second := onTopOf(1, y.edit(crew, add("j", 500, 12, "notes", "refused too")))
		second = y.retried(van, crew, y.gets(lens.RuleRefused, van, crew, second), second)
		if y.publishRules(); !isAlone {
			y.gets("", van, crew, first)
		}
		if y.gets("", van, crew, second); !slices.Equal(y.sidesIn(crew), want) {
			t.Errorf("the conflicts are %q, want %q", y.sidesIn(crew), want)
		}
	}
}

func TestAnUndoCancelsARejectedAddition(t *testing.T) {
	for _, order := range []string{"undo retry", "undo admin", "admin undo retry"} {
		t.Run(order, func(t *testing.T) {
			y, retry := mistype(t)
			undo := onTopOf(1, y.edit(crew, add("j", 500, 10)))
			for _, step := range strings.Fields(order) {
				switch step {
				case "admin":
					y.reapply(crew, y.keptIn(crew)[0])
				case "retry":
					y.gets("", van, crew, retry)
				default:
					y.gets("", van, crew, undo)
					y.holds(crew, "j", "used", "10")
				}
			}
			y.holds(crew, "j", "notes", "refused")
			if y.holds(crew, "j", "used", "10"); y.sidesIn(crew) != nil {
				t.Errorf("the conflicts are %q", y.sidesIn(crew))
			}
		})
	}
}

// Without a conflict the sum is never outside the figures that the device wrote, if just one edit is rejected. With every retry it is the last of them.
func TestABacklogOfAdditionsEndsWithItsLastFigureOnceAllAreRetried(t *testing.T) {
	for seed := range *backlogs {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			y, random := startYard(t, "j"), rand.New(rand.NewPCG(seed, 9880))
			y.publishRules(closedNotes)
			seen, figure := y.edit(crew).Seen, 10
			var retries []wire.Edit
			for i := range uint64(2 + random.IntN(5)) {
				next, want, others := 8+random.IntN(5), lens.Code(""), []any(nil)
				if random.IntN(3) == 0 {
					want, others = lens.RuleRefused, []any{"notes", "refused"}
				}
				edit := y.edit(crew, add("j", figure, next, others...))
				if edit.Seen, figure = seen, next; i > 0 {
					edit = onTopOf(i, edit)
				}
				if verdict := y.gets(want, van, crew, edit); want != "" {
					retries = append(retries, y.retried(van, crew, verdict, edit))
				}
			}
			used := must.Get(strconv.Atoi(y.field(crew, "j", "used")))
			if len(retries) == 0 && y.sidesIn(crew) != nil || len(retries) == 1 && (used < 8 || used > 12) && y.sidesIn(crew) == nil {
				t.Errorf("the sum is %d after %d rejections, and the conflicts are %q", used, len(retries), y.sidesIn(crew))
			}
			y.publishRules()
			for _, retry := range retries {
				y.gets("", van, crew, retry)
			}
			y.holds(crew, "j", "used", fmt.Sprint(figure))
		})
	}
}

// correctElsewhere has the van correct its figure in the space to which the record has moved, before or after the first edit is rejected.
func correctElsewhere(t *testing.T, movesFirst bool) *yard {
	y := startYard(t, "j")
	first := y.edit(crew, add("j", 10, 500), note("never made", "n"))
	if movesFirst {
		y.tour("j", crew, otherCrew)
	}
	if y.gets(lens.RecordMissing, van, crew, first); !movesFirst {
		y.tour("j", crew, otherCrew)
	}
	second := y.edit(otherCrew, add("j", 500, 12))
	second.Ops[0].Follows = lens.MakeFollows(lens.Followed{Launch: van.Launch, Seq: lens.Retag(van.Launch, 1, crew, otherCrew), Shown: true})
	y.gets("", van, otherCrew, second)
	return y
}

func TestARejectedAdditionIsRememberedWhenItsRecordMoves(t *testing.T) {
	if got := correctElsewhere(t, false).sidesIn(otherCrew); !slices.Equal(got, []string{"12 -478"}) {
		t.Errorf("the conflicts are %q", got)
	}
}
