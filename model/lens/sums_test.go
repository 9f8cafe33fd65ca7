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
