package lens_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lens/lenstest"
	"github.com/shapeshift-sync/shapeshift/model/lens/story"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Two additions race through a lens, and their total is too large for an int, so the later one stands and both writers are told. An
// old app that has seen all this then writes, with or without a pending edit of its own.
func TestAWriteAfterARacedSumReadsAsWritten(t *testing.T) {
	for _, written := range []any{1.0, nil} {
		for _, follows := range []lens.Follows{"", lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})} {
			for _, first := range []any{3, nil} {
				c := newCrew(map[string]any{"n": first}, "{create: c, fields: {n: {type: int, merge: sum}}}", "{convert: c.n, to: {m: int}, up: -n, down: -m}")
				ana := c.tablet("ana", 1)
				c.write(c.tablet("bo", 2), "update", map[string]any{"m": -(1<<53 - 1)})
				c.write(ana, "update", map[string]any{"n": 5})
				op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"n": written}, Base: c.tablet("", 1).read()}
				ops := must.Get(c.Translator().Resolve(1, []lens.NamedOp{op}))
				ops[0].Follows = follows
				must.Get(c.Edit(ops, &lens.Origin{Seen: c.position, Revision: 2, Stamp: lens.Stamp{Position: c.position + 1, Version: 1, Author: "cy", Launch: 1}}))
				if got := c.tablet("", 1).read()["n"]; got != written {
					t.Errorf("from %v, a write of %v that follows %q reads %v", first, written, follows, got)
				}
			}
		}
	}
}

// Version 1 counts single items. Later ones count in ever larger packs.
func TestEveryAdditionInPacksKeepsTheLooseItems(t *testing.T) {
	packs := map[uint32]float64{1: 1, 2: 12, 3: 24, 4: 72}
	for seed := range uint64(40) {
		want := 1_000_003.0
		c := newCrew(map[string]any{"n": want}, "{create: c, fields: {n: {type: int, merge: sum}}}",
			"{convert: c.n, to: {n: int}, up: n / 12, down: n * 12}",
			"{convert: c.n, to: {n: int}, up: n / 2, down: n * 2}",
			"{convert: c.n, to: {n: int}, up: n / 3, down: n * 3}")
		random := rand.New(rand.NewPCG(seed, 8))
		tablets := make([]*tablet, 4)
		for range 100 {
			who := random.IntN(len(tablets))
			if tablets[who] == nil || random.IntN(3) == 0 {
				tablets[who] = c.tablet(string(rune('a'+who)), 1+random.Uint32N(4))
			}
			version, count := tablets[who].version, float64(random.IntN(9)-3)
			c.write(tablets[who], "update", map[string]any{"n": tablets[who].read()["n"].(float64) + count})
			want += count * packs[version]
			if got := c.tablet("", 1).read()["n"]; got != want || len(c.shown) > 0 || len(c.record().Cells) > 5 {
				t.Fatalf("seed %d: the sum is %v with %d conflicts and %d cells, want %v", seed, got, len(c.shown), len(c.record().Cells), want)
			}
		}
	}
}

// Ana's first edit is rejected. Her second adds to a figure that a lens has made huge, and overflows. She syncs, and writes once more.
func TestAWriteAfterAnOverflowOnTopReadsAsWritten(t *testing.T) {
	c := newCrew(map[string]any{"n": 1}, "{create: c, fields: {n: {type: int, merge: sum}}}",
		`{convert: c.n, to: {m: int}, up: "n == 1 ? 9007199254740990 : n", down: "m == 9007199254740990 ? 1 : m"}`)
	for _, change := range [][2]float64{{0, 5}, {5, 0}} {
		op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"m": change[1]}, Base: map[string]any{"m": change[0]}}
		ops := must.Get(c.Translator().Resolve(2, []lens.NamedOp{op}))
		ops[0].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
		c.position++
		must.Get(c.Edit(ops, &lens.Origin{Seen: c.position - 1, Revision: 2, Stamp: lens.Stamp{Position: c.position, Version: 2, Author: "ana", Launch: 1}}))
		if got := c.tablet("", 2).read()["m"]; got != change[1] {
			t.Errorf("a write of %v reads %v", change[1], got)
		}
	}
}

// Versions 1 and 3 count single items, and version 2 between them counts boxes. Each end has loose items of its own.
func TestLooseItemsStayOnBothSidesOfBoxes(t *testing.T) {
	for seed := range uint64(40) {
		c := newCrew(map[string]any{"n": 100_003}, "{create: c, fields: {n: {type: int, merge: sum}}}",
			"{convert: c.n, to: {n: int}, up: n / 12, down: n * 12}",
			"{convert: c.n, to: {n: int}, up: n * 12, down: n / 12}")
		random := rand.New(rand.NewPCG(seed, 9))
		read := func(version uint32) int { return int(c.tablet("", version).read()["n"].(float64)) }
		tablets := make([]*tablet, 4)
		for range 30 {
			who := random.IntN(len(tablets))
			if tablets[who] == nil || random.IntN(3) == 0 {
				tablets[who] = c.tablet(string(rune('a'+who)), 1+random.Uint32N(3))
			}
			version, count := tablets[who].version, random.IntN(30)-9
			before := map[uint32]int{1: read(1), 2: read(2), 3: read(3)}
			c.write(tablets[who], "update", map[string]any{"n": tablets[who].read()["n"].(float64) + float64(count)})
			for other, was := range before {
				want := was + count
				if other != version {
					want = was + (read(2)-before[2])*map[uint32]int{1: 12, 2: 1, 3: 12}[other]
				}
				if got := read(other); got != want || len(c.shown) > 0 {
					t.Fatalf("seed %d: after %+d at version %d, version %d reads %d with %d conflicts, want %d", seed, count, version, other, got, len(c.shown), want)
				}
			}
		}
	}
}

// Two versions add to one sum in turn, and now and then two additions race. The record must not grow, or its quota would come to reject them.
func TestYearsOfAdditionsLeaveAFewCells(t *testing.T) {
	const boxes, items = "{convert: c.n, to: {n: int}, up: n / 12, down: n * 12}", "{convert: c.n, to: {n: int}, up: n * 12, down: n / 12}"
	const roundedUp, defaulted = "{convert: c.n, to: {n: int}, up: (n + 11) / 12, down: n * 12}", "{alter: c.n, default: 0}"
	for name, s := range map[string]struct {
		lenses   []string
		versions [2]uint32
		first    float64
		units    [2]float64 // what one is worth in version 1, or 0 if that depends on the loose items
	}{
		"items and boxes":         {[]string{boxes}, [2]uint32{1, 2}, 29, [2]float64{1, 12}},
		"boxes and crates":        {[]string{boxes, boxes}, [2]uint32{2, 3}, 29, [2]float64{12, 144}},
		"both sides of boxes":     {[]string{boxes, items}, [2]uint32{1, 3}, 29, [2]float64{}},
		"one side of boxes":       {[]string{boxes, items}, [2]uint32{3, 3}, 29, [2]float64{}},
		"a lens with no scale":    {[]string{roundedUp}, [2]uint32{2, 2}, 29, [2]float64{12, 12}},
		"two versions beyond it":  {[]string{roundedUp, defaulted}, [2]uint32{2, 3}, 29, [2]float64{12, 12}},
		"twelfths and then boxes": {[]string{"{convert: c.n, to: {n: number}, up: double(n) / 12.0, down: int(n * 12.0)}", "{convert: c.n, to: {n: int}, up: int(n), down: double(n)}"}, [2]uint32{1, 3}, 29, [2]float64{1, 12}},
		"gigabytes in megabytes":  {[]string{"{convert: c.n, to: {n: int}, up: n / 1000000, down: n * 1000000}"}, [2]uint32{2, 2}, 5e9 + 29, [2]float64{1e6, 1e6}},
	} {
		c := newCrew(map[string]any{"n": s.first}, append([]string{"{create: c, fields: {n: {type: int, merge: sum}}}"}, s.lenses...)...)
		random, want, added := rand.New(rand.NewPCG(1, 13)), s.first, 0.0
		for n := 0; n < *additions; n++ {
			who := []int{n % 2}
			if random.IntN(5) == 0 {
				who = append(who, random.IntN(2))
			}
			tablets := []*tablet{c.tablet("ana", s.versions[who[0]]), c.tablet("bo", s.versions[who[len(who)-1]])}
			for i, side := range who {
				count := float64(1 + random.IntN(9))
				c.write(tablets[i], "update", map[string]any{"n": tablets[i].read()["n"].(float64) + count})
				want, added = want+count*s.units[side], added+count
			}
			got := c.tablet("", 1).read()["n"].(float64)
			if s.units[0] == 0 { // version 3 has the other loose items
				got, want = got+math.Mod(c.tablet("", 3).read()["n"].(float64), 12), s.first+added
			}
			if got != want || len(c.shown) > 0 || len(c.record().Cells) > 48 {
				t.Errorf("%s: after %d turns the sum is %v with %d conflicts and %d cells, want %v", name, n, got, len(c.shown), len(c.record().Cells), want)
				break
			}
		}
	}
}

var additions = flag.Int("additions", 1000, "how many turns two versions take on one sum")

// Single items became boxes, and then single items again. The newest app takes away more than there are.
func TestLooseItemsStayWhenASumGoesBelowZeroBeyondBoxes(t *testing.T) {
	c := newCrew(map[string]any{"n": 29}, "{create: c, fields: {n: {type: int, merge: sum}}}",
		"{convert: c.n, to: {n: int}, up: n / 12, down: n * 12}", "{convert: c.n, to: {n: int}, up: n * 12, down: n / 12}")
	c.write(c.tablet("ana", 3), "update", map[string]any{"n": 24 - 36})
	if got := c.tablet("", 1).read()["n"]; got != -7.0 || len(c.shown) > 0 {
		t.Errorf("29 less 36 are %v", got)
	}
}

// A lens makes twelfths of a count, and truncates on the way back. After two races, somebody who has seen everything writes -757.
func TestAnAdditionReadsAsWrittenBehindALensThatTruncatesFractions(t *testing.T) {
	var w world
	if evidence, broken := w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(12190, 0)).IntN, 30))[aloneIsPlain]; broken {
		t.Error(evidence)
	}
}

// Version 2 counts in twelfths, and its lens truncates on the way back. An old app adds to a figure that is a hair from a whole number.
func TestEveryAdditionCountsInFullBehindALensThatTruncatesFractions(t *testing.T) {
	for seed := range uint64(40) {
		c := newCrew(map[string]any{"n": 29}, "{create: c, fields: {n: {type: int, merge: sum}}}",
			"{convert: c.n, to: {n: number}, up: double(n) / 12.0, down: int(n * 12.0)}")
		random, ana := rand.New(rand.NewPCG(seed, 14)), c.tablet("ana", 1)
		bo := c.tablet("bo", 2)
		c.write(bo, "update", map[string]any{"n": bo.read()["n"].(float64) + float64(1+random.IntN(99))/12})
		for range 20 {
			count := float64(1 + random.IntN(99))
			want := c.tablet("", 1).read()["n"].(float64) + count
			c.write(ana, "update", map[string]any{"n": ana.read()["n"].(float64) + count})
			if got := c.tablet("", 1).read()["n"]; got != want || len(c.shown) > 0 {
				t.Fatalf("seed %d: the sum is %v with %d conflicts, want %v", seed, got, len(c.shown), want)
			}
		}
	}
}

// A sum is too large for the int of one version. Somebody there who has seen everything writes it, on top of a pending edit.
func TestAWriteOnTopOfAnUntranslatedSumReadsAsWritten(t *testing.T) {
	var w world
	if evidence, broken := w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(7708, 0)).IntN, 30))[aloneIsPlain]; broken {
		t.Error(evidence)
	}
}

// A sum is held in fractions and in whole numbers. Somebody who has seen everything writes 383.312 on top of a pending edit.
func TestAWriteInFractionsOnTopOfAPendingEditReadsAsWritten(t *testing.T) {
	var w world
	if evidence, broken := w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(1109, 0)).IntN, 30))[aloneIsPlain]; broken {
		t.Error(evidence)
	}
}

// A count of boxes leaves the range that an old app can show, and comes back. No later addition may then change its loose items.
func TestLooseItemsOutlastAClampHoweverLongTheChain(t *testing.T) {
	for name, s := range map[string]struct {
		down  string
		first float64
		away  []float64
	}{
		"none below zero":        {"n < 0 ? 0 : n * 12", 29, []float64{-5, 1, 4}},
		"a ceiling":              {"n > 10 ? 120 : n * 12", 29, []float64{12, 1, -13}},
		"a start at the ceiling": {"n > 10 ? 120 : n * 12", 125, []float64{2, 1, -11}},
		"a failure below zero":   {"n * 12 + 0 / (n < 0 ? 0 : 1)", 29, []float64{-5, 1, 4}},
		"an overflow":            {"n > 10 ? n * 9007199254740991 : n * 12", 29, []float64{12, 1, -13}},
		"null below zero":        {"n < 0 ? null : n * 12", 29, []float64{-5, 1, 4}},
	} {
		c := newCrew(map[string]any{"n": s.first}, "{create: c, fields: {n: {type: int, merge: sum}}}",
			`{convert: c.n, to: {n: int}, up: n / 12, down: "`+s.down+`"}`, "{alter: c.n, default: 0}")
		for n, count := range slices.Concat(s.away, slices.Repeat([]float64{1, 1, -2}, 30)) {
			tablet := c.tablet("ana", uint32(2+n%2))
			boxes := tablet.read()["n"].(float64) + count
			c.write(tablet, "update", map[string]any{"n": boxes})
			if got := c.tablet("", 1).read()["n"]; n >= 2 && got != boxes*12+5 {
				t.Errorf("%s: after %d additions, %v boxes and 5 loose items make %v", name, n+1, boxes, got)
				break
			}
		}
	}
}

// What lies beyond a clamp is no remainder, however many additions there have been.
func TestItemsBeyondAClampAreNotLoose(t *testing.T) {
	c := newCrew(map[string]any{"n": 500}, "{create: c, fields: {n: {type: int, merge: sum}}}",
		`{convert: c.n, to: {n: int}, up: n / 12, down: "n > 10 ? 120 : n * 12"}`, "{alter: c.n, default: 0}")
	for n, boxes := range []int{42, 43, 3} {
		c.write(c.tablet("ana", uint32(2+n%2)), "update", map[string]any{"n": boxes})
	}
	if got := c.tablet("", 1).read()["n"]; got != 36.0 {
		t.Errorf("3 boxes are %v items", got)
	}
}

// A later version goes below zero, which the boxes between it and the single items cannot follow. The loose items stay all the same.
func TestLooseItemsStayThoughAnotherVersionLosesItsFigure(t *testing.T) {
	c := newCrew(map[string]any{"n": 29}, "{create: c, fields: {n: {type: int, merge: sum}}}",
		"{convert: c.n, to: {n: int}, up: n / 12, down: n * 12}", `{convert: c.n, to: {n: int}, up: n, down: "n < 0 ? 0 : n"}`)
	c.write(c.tablet("ana", 3), "update", map[string]any{"n": -8})
	c.write(c.tablet("bo", 2), "update", map[string]any{"n": 3})
	if got := c.tablet("", 1).read()["n"]; got != 41.0 {
		t.Errorf("3 boxes and 5 loose items make %v", got)
	}
}

// A sum is cleared, and written again on top of that edit. Another version then has no remainder.
func TestAWriteOnTopOfAClearedSumBringsBackNoRemainder(t *testing.T) {
	var w world
	if evidence, broken := w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(901129, 0)).IntN, 30))[aloneIsPlain]; broken {
		t.Error(evidence)
	}
}

// A sum is held in fractions, and two versions count it in different whole units. Somebody who has seen everything writes 789.
func TestAnAdditionToAnIntReadsAsWrittenOverFractionsThatRound(t *testing.T) {
	var w world
	if evidence, broken := w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(900710, 0)).IntN, 30))[aloneIsPlain]; broken {
		t.Error(evidence)
	}
}

// A sum is cleared, and a racing addition of 0 leaves it empty. The next addition so replaces its default, and must stay before those of other versions.
func TestTheFirstAdditionToAnEmptySumStaysFirstAfterOneOfZero(t *testing.T) {
	var w world
	if evidence, broken := w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(9400355, 0)).IntN, 30))[aloneIsPlain]; broken {
		t.Error(evidence)
	}
}

// Versions take turns at a sum in fractions, which starts on a whole unit or a hair from one, and each author has seen everything.
func TestAdditionsInTurnToASumInFractionsReadAsWritten(t *testing.T) {
	for seed := range uint64(*additions / 4) {
		var player story.Player
		for _, step := range lenstest.FractionsHistory(rand.New(rand.NewPCG(seed, 9)).IntN, 20) {
			if must.Get(player.Do(step)); step.Do != story.Edit {
				continue
			}
			op := step.Ops[0]
			record := player.State.Record(op.Table, op.ID)
			got := player.State.Translator().Values(op.ID, record, nil, []schema.Slot{op.Sets[0].Slot})[0]
			if want := op.Sets[0].Value.Decode(); got != want || len(record.Cells) > 5 {
				t.Fatalf("seed %d: the write of %v at %d reads %v, and leaves %d cells", seed, want, step.Position, got, len(record.Cells))
			}
		}
	}
}

// The items have been cleared. Ana writes 5 boxes in an edit that is rejected, and adds one on top of that.
func TestAnAdditionOnTopOfARejectedOneStartsFromASumThatWasClearedInFinerUnits(t *testing.T) {
	c := newCrew(map[string]any{"f": 29}, "{create: c, fields: {f: {type: int, merge: sum}}}", "{convert: c.f, to: {f: int}, up: f / 12, down: f * 12}")
	c.write(c.tablet("bo", 1), "update", map[string]any{"f": nil})
	ana := c.tablet("ana", 2)
	c.draft(ana, 5, true)
	if c.draft(ana, 6, false); c.tablet("", 2).read()["f"] != 1.0 {
		t.Errorf("there are %v boxes", c.tablet("", 2).read()["f"])
	}
}

// A sum is empty in finer units, and arbitrary lenses make a figure of that. Somebody who has seen everything adds to it, on top of a pending edit.
func TestAnAdditionOnTopGivesOtherVersionsTheSameThoughALensMakesAFigureOfNothing(t *testing.T) {
	w := world{arbitrary: true}
	if evidence, broken := w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(9407700, 0)).IntN, 30))[aloneIsPlain]; broken {
		t.Error(evidence)
	}
}

// A lens reads 297.34 as 29,733 cents. Whoever adds to those, and whatever they have missed, the sum must not lose the other cent.
func TestNoAdditionInCentsLosesOne(t *testing.T) {
	for seed := range uint64(*additions / 4) {
		var player story.Player
		want := 0.0
		for _, step := range lenstest.CentsHistory(rand.New(rand.NewPCG(seed, 0)).IntN, 20) {
			if must.Get(player.Do(step)); step.Do != story.Edit {
				continue
			}
			op, translator := step.Ops[0], player.State.Translator()
			set, base := op.Sets[0], 0.0
			if set.Base != "" {
				base = set.Base.Apply(set.Value).Decode().(float64)
			}
			want += math.Round((set.Value.Decode().(float64) - base) * []float64{100, 1, 10}[step.Version-1])
			oldest := translator.Catalog().Version(1).Tables[0].Fields[0].Slot
			read := translator.Values(op.ID, player.State.Record(op.Table, op.ID), nil, []schema.Slot{oldest, set.Slot})
			isShown := slices.ContainsFunc(player.Conflicts, func(c lens.Conflict) bool { return len(translator.Unmerged(c)) > 0 })
			if math.Abs(read[0].(float64)*100-want) > 1e-6 || isShown {
				t.Fatalf("seed %d: the sum at %d is %v, want %v cents; a conflict is shown: %v", seed, step.Position, read[0], want, isShown)
			} else if step.Version > 1 && step.Seen+1 == step.Position && op.Follows == "" && read[1] != set.Value.Decode() {
				t.Fatalf("seed %d: the write of %v at %d reads %v", seed, set.Value.Decode(), step.Position, read[1])
			}
		}
	}
}

// An amendment makes a version's units twelve times as large as another's, where they had been a quarter. Ana then reads 48, and writes 51.
func TestAnAdditionOnTopReadsAsWrittenAfterAnAmendmentHasMadeUnitsCoarser(t *testing.T) {
	var w world
	if broken := w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(10000010271, 0)).IntN, 30))[aloneIsPlain]; broken != "" {
		t.Error(broken)
	}
}
