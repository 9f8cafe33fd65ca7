package lens_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// These tests show bugs that are still open. See the known issues in the README.

// An old app and a new one take turns on an address, and each write misses the one before. None ends the chain, so the server
// comes to reject them, and keeps them to be retried.
func TestAChainThatNobodyEndsStaysWithinItsQuota(t *testing.T) {
	const turns, quota = 4000, 16 << 20
	c := newCrew(map[string]any{"s": "0,b,0"}, splits[:2]...)
	for n := range uint64(turns) {
		op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"p2": fmt.Sprint(n + 1)}, Base: map[string]any{"p2": fmt.Sprint(max(n, 1) - 1)}}
		if n%2 == 1 {
			op.Set, op.Base = map[string]any{"s": fmt.Sprint(n+1, ",b,", max(n, 2)-2)}, map[string]any{"s": fmt.Sprint(n-1, ",b,", max(n, 2)-2)}
		}
		from := &lens.Origin{Seen: n, Revision: 2, Stamp: lens.Stamp{Position: n + 2, Version: uint32(2 - n%2), Author: fmt.Sprint(n % 2), Launch: 1}}
		c.Translator().Update(c.record(), &must.Get(c.Translator().Resolve(from.Version, []lens.NamedOp{op}))[0], 0, from)
	}
	if size := c.Translator().SizeOf(c.record()); size.Reaches(quota) {
		must.KnownBug(t, "%d turns leave %d merged cells, which fill the record's quota", turns, size.Cells)
	}
}

// The mover has missed a write to the array, whose cells must therefore stay.
func TestAnAmendmentRepairsManyItemsWhoseMoverHadMissedAWrite(t *testing.T) {
	t.Parallel()
	d := &stockroom{State: lens.NewState(measuredJobs("id: string, ", "1.0")), left: map[string][]lens.Departure{}}
	d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "b"}, false)
	var ana *tablet
	want := moveMany(d, 40, true, func() *tablet {
		if ana == nil {
			ana = d.copy("ana", 2)
			d.log(d.copy("bo", 2), lens.NamedOp{Op: "create", Collection: "parts", ID: "his", Parent: "b"}, false)
		}
		return ana
	})
	d.SetTranslator(measuredJobs("id: string, ", "10.0"))
	if got := measures(d.State); len(got) != len(want)+1 {
		t.Errorf("the parts are %q", got)
	} else if !slices.Equal(got[:len(want)], want) && !d.isUnrestated("b") {
		t.Errorf("the job has no note, and its parts are %q", got)
	} else if !slices.Equal(got[:len(want)], want) {
		must.KnownBug(t, "the last parts read %q, want %q", got[len(want)-3:len(want)], want[len(want)-3:])
	}
}

// Bo removes the only pipe, which drops the array's cells. Ana's late change brings it back. She has not touched its length.
func TestAnAmendmentRepairsAnItemThatCameBackToAnEmptiedArray(t *testing.T) {
	d := &stockroom{State: lens.NewState(pipes("1.0")), left: map[string][]lens.Departure{}}
	d.log(d.copy("cy", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": greyPipes(200)}}, false)
	ana, bo := d.copy("ana", 2), d.copy("bo", 2)
	row := ana.List(2, "parts")[0]
	d.log(bo, lens.NamedOp{Op: "delete", Collection: "parts", ID: row["id"].(string), Base: row}, false)
	d.log(ana, lens.NamedOp{Op: "update", Collection: "parts", ID: row["id"].(string), Set: map[string]any{"colour": "red"}, Base: row}, false)
	want := []string{"x in a: 200 red"}
	if got := measures(d.State); !slices.Equal(got, want) || len(d.shown) == 0 {
		t.Errorf("before the amendment the pipes are %q, with %d conflicts", got, len(d.shown))
	} else if d.SetTranslator(pipes("1.0", "10.0")); !slices.Equal(measures(d.State), want) && !d.isUnrestated("a") {
		t.Errorf("the job has no note, and its pipes are %q", measures(d.State))
	} else if !slices.Equal(measures(d.State), want) {
		must.KnownBug(t, "the pipes are %q", measures(d.State))
	}
}

// So many parts arrive that the array is written afresh. Bo's cell is of the slot that the rewrite empties.
func TestAnOldAppIsToldOfItsLostValueAlthoughItsArrayWasWrittenAfresh(t *testing.T) {
	t.Parallel()
	if !clashAfterMoves(30, 1) {
		must.KnownBug(t, "Bo is not told")
	}
}

// Bo moves a part back to its first job and removes it. An old app's change and Ana's move then each bring it back.
func TestAnItemThatWasRemovedFromItsFirstRecordComesBackOnce(t *testing.T) {
	d := newTwin("p", "p", "p")
	d.edit(0, "x", map[string]any{"job": "c"}, false)
	d.tablets[1] = d.copy("bo", 2)
	d.edit(1, "x", map[string]any{"job": "a"}, false)
	d.edit(1, "x", nil, false)
	d.edit(2, "x", map[string]any{"size": 7}, false)
	d.edit(0, "x", map[string]any{"job": "e"}, false)
	if got := partsAt(d.State, 1); len(d.shown) == 0 {
		t.Errorf("the parts are %q, with no conflict", got)
	} else if len(got) != 3 {
		must.KnownBug(t, "the parts are %q", got)
	}
}

// Ana removes a part, and moves its namesake into its place, which Bo removes too. An old app's changes bring back the first, and both reach it.
func TestLateChangesToTwoRemovedNamesakesBringBackBoth(t *testing.T) {
	d := newTwin("p", "p", "r")
	d.edit(0, "x", nil, false)
	d.tablets[0] = d.copy("ana", 2)
	d.edit(0, "y", map[string]any{"job": "a"}, false)
	d.edit(1, "y", nil, false)
	d.edit(2, "x", map[string]any{"size": 6}, false)
	d.shown = nil
	d.edit(2, "y", map[string]any{"size": 7}, false)
	if got := partsAt(d.State, 1); len(got) != 3 {
		must.KnownBug(t, "the parts are %q, with %d conflicts", got, len(d.shown))
	}
}

// An id that comes from an item's content may have changed, so the server cannot tell without a fold which item has left.
func TestAnItemWithNoKeyMovesOutOfABusyArrayThatAnotherHasLeft(t *testing.T) {
	b := newBusyJob("with no key", 400)
	bo := b.copy("bo", 2)
	other := slices.DeleteFunc(bo.List(2, "parts"), func(row map[string]any) bool { return row["sku"] != "399" })[0]
	b.log(bo, lens.NamedOp{Op: "update", Collection: "parts", ID: other["id"].(string), Set: map[string]any{"job": "b"}}, false)
	if b.race(40); b.move(t) {
		must.KnownBug(t, "the move is rejected")
	}
}

// A lens truncates a sum's fractions, which are a hair from a whole unit. The sum itself is right.
func TestAnIntOverFractionsReadsAsWrittenOnTopOfAPendingEditAndAcrossZero(t *testing.T) {
	var w world
	onTop := w.play(lenstest.CentsHistory(rand.New(rand.NewPCG(9785, 167)).IntN, 20))[aloneIsPlain]
	w = world{}
	acrossZero := w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(978205931, 0)).IntN, 30))[aloneIsPlain]
	if onTop != "" || acrossZero != "" {
		must.KnownBug(t, "on top: %s; across zero: %s", onTop, acrossZero)
	}
}

// Ana's removal of a seal is rejected, and Bo clears its quantity. Four others then add items, and she adds the seal with a quantity.
func TestWhoeverClearedAFieldIsToldAlthoughManyHaveWrittenTheListSince(t *testing.T) {
	if told := refillAfter(3); !slices.Contains(told, "bo") {
		t.Errorf("after three other writes, only %q are told", told)
	} else if told = refillAfter(4); !slices.Contains(told, "bo") {
		must.KnownBug(t, "only %q are told", told)
	}
}

// Ana's addition of a word is disputed, in a version that cannot show the case of the others' words.
func TestAWriteThatAServerDisputesLeavesWhatItsVersionCannotShow(t *testing.T) {
	if got, want := disputeAfter(4); got != want {
		t.Errorf("after four other writes the text is %q, want %q", got, want)
	} else if got, want = disputeAfter(5); got != want {
		must.KnownBug(t, "the text is %q, want %q", got, want)
	}
}

func TestTheAuthorOfAnItemsValueIsToldAfterManyOtherChanges(t *testing.T) {
	d := newOrder()
	bo := d.copy("bo", 2)
	d.setPart(d.copy("ana", 2), "0", "qty", 2, false)
	for n := range 40 {
		d.setPart(d.copy("cy", 2), strconv.Itoa(10+n), "qty", 1, false)
	}
	if losers := d.setPart(bo, "0", "qty", 3, false); !slices.Contains(losers, "ana") {
		must.KnownBug(t, "the losers are %q", losers)
	}
}

// An old app replaces a part by one much like it, in two edits, while a new app paints the first. No new app has written the array.
func TestANewAppsLateChangeSparesThePartThatAnOldAppHasAddedInPlaceOfItsOwn(t *testing.T) {
	d := newShelf(shelves()["as they are"], "x", "y")
	ana, cy := d.copy("ana", 1), d.copy("cy", 2)
	d.do(ana, "delete", "x", nil)
	d.do(ana, "create", "twin", nil)
	if d.do(cy, "update", "x", map[string]any{"colour": "red"}); d.colours()["twin"] != "grey" && len(d.shown) == 0 {
		must.KnownBug(t, "the colours are %v, and nobody is told", d.colours())
	}
}

// A colleague changes every value of a part, and an old app removes it unaware. If one value stays, that is a conflict.
func TestAnOldAppsLateRemovalOfAWhollyChangedPartIsAConflict(t *testing.T) {
	d := newShelf(shelves()["as they are"], "x")
	d.do(d.copy("bo", 2), "update", "x", map[string]any{"note": "seen"})
	bo, cy := d.copy("bo", 2), d.copy("cy", 1)
	d.do(bo, "update", "x", map[string]any{"sku": "y", "maker": "Bolt", "lot": "7", "bin": "9", "note": "worn", "colour": "red"})
	if d.do(cy, "delete", "x", nil); len(d.shown) == 0 {
		must.KnownBug(t, "the colours are %v, and nobody is told", d.colours())
	}
}

// A colleague changes two values of a part, and adds another that is more like the first as it was. An old app paints the first.
func TestAnOldAppsLateChangeSparesANewPartThatIsMoreAlikeThanItsOwn(t *testing.T) {
	d := newShelf(shelves()["as they are"], "x")
	bo, cy := d.copy("bo", 2), d.copy("cy", 1)
	d.do(bo, "update", "x", map[string]any{"bin": "9", "note": "worn"})
	d.do(bo, "create", "twin", nil)
	if d.do(cy, "update", "x", map[string]any{"colour": "red"}); d.colours()["twin"] != "grey" && len(d.shown) == 0 {
		must.KnownBug(t, "the colours are %v, and nobody is told", d.colours())
	}
}

// The server takes the rejected part z, which the array lacks, for the one that Bo has removed. So it does not doubt that w is x.
func TestAnOldAppsChangeOnTopOfARejectedAdditionReachesNoOtherItem(t *testing.T) {
	if got, told := playKeyless("bo 2 w create, bo 1 x delete, ana 1 z create rejected, ana 1 x 5"); !told {
		must.KnownBug(t, "the parts are %s, with no conflict", got)
	}
}

// Bo's write makes the server keep the id that y had at first. Ana's device makes one from what y holds now.
func TestAnItemWithNoKeyIsFoundAfterAnUpgradeAndARace(t *testing.T) {
	if got, told := playKeyless("bo 1 x 2, ana 1 y 3, ana 2 y 4"); got != "[x: 2 y: 4]" && !told {
		t.Errorf("the parts are %s, with no conflict", got)
	} else if got != "[x: 2 y: 4]" {
		must.KnownBug(t, "the parts are %s", got)
	}
}

// The server doubts only z, which a lens would take for y. With z set aside, the lens takes w for it.
func TestANewAppsChangeToARemovedItemReachesNeitherOfTwoNewOnes(t *testing.T) {
	if got, told := playKeyless("bo 1 y delete, bo 1 z create, bo 1 w create, ana 2 y 3"); !told {
		must.KnownBug(t, "the parts are %s, with no conflict", got)
	}
}

// Bo changes half of x's values and replaces y. The server takes x, too, for a replacement, so Ana's removal finds nothing.
func TestANewAppRemovesAMuchChangedItemThoughAnotherHasBeenReplaced(t *testing.T) {
	const jobs = "{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, size: string, colour: string}}}}"
	part := func(sku string) map[string]any {
		return map[string]any{"sku": sku, "maker": "of " + sku, "size": "0", "colour": "0"}
	}
	d := &stockroom{State: lens.NewState(extend(schema.NewCatalog(), jobs, "{extract: jobs.parts, into: parts, parent: job}")), left: map[string][]lens.Departure{}}
	d.log(d.copy("office", 1), lens.NamedOp{Op: "create", Collection: "jobs", ID: "a", Set: map[string]any{"parts": []any{part("x"), part("y")}}}, false)
	ana, bo := d.copy("ana", 2), d.copy("bo", 1)
	d.log(bo, editOfPart(bo, "update", "x", map[string]any{"size": "1", "colour": "1"}), false)
	d.log(bo, editOfPart(bo, "create", "z", part("z")), false)
	d.log(bo, editOfPart(bo, "delete", "y", nil), false)
	d.log(ana, editOfPart(ana, "delete", "x", nil), false)
	if parts := partsAt(d.State, 1); len(parts) > 1 && len(d.shown) == 0 {
		must.KnownBug(t, "the parts are %q, with no conflict", parts)
	}
}
