package lens_test

import (
	"math/rand/v2"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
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
