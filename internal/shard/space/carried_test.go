package space

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A bench is a yard in which the van writes the field f of a job offline, each time on top of its last edit.
type bench struct {
	*yard
	seen  uint64
	shown any
}

func startBench(t *testing.T, field string, start any) *bench {
	y := startYardOf(t, "{create: inspections, fields: {title: string, f: {"+field+"}}}")
	y.gets("", office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"f": start})))
	return &bench{y, y.edit(crew, change("j", map[string]any{"title": ""})).Seen, start}
}

func (b *bench) write(to any, isRejected bool) {
	ops, want := []lens.NamedOp{change("j", map[string]any{"f": to})}, lens.Code("")
	ops[0].Base, b.shown = map[string]any{"f": b.shown}, to
	if isRejected {
		ops, want = append(ops, change("missing", map[string]any{"title": "x"})), lens.RecordMissing
	}
	edit := wire.Edit{Seen: b.seen, Ops: b.edit(crew, ops...).Ops}
	if last := b.sent[yardWriter{van, crew}]; last > 0 {
		edit.Ops[0].Follows = lens.MakeFollows(lens.Followed{Launch: van.Launch, Seq: last, Shown: true})
	}
	b.gets(want, van, crew, edit)
}

// The van adds a part in an edit that is rejected, and then changes it at random. The part must end as it was added, with the applied changes alone.
func TestAnItemComesAlongWithoutTheRejectedChangesToIt(t *testing.T) {
	const part = "{id: string, a: int, b: int, c: int}"
	inArray := func(part map[string]any) any { return []any{part} }
	for field, kind := range map[string]struct {
		empty any
		hold  func(map[string]any) any
	}{
		"type: array, of: " + part: {[]any{}, inArray},
		"type: json":               {map[string]any{}, func(part map[string]any) any { return map[string]any{"saw": part} }},
	} {
		for seed := range uint64(40) {
			t.Run(fmt.Sprint(field, " ", seed), func(t *testing.T) {
				b, r := startBench(t, field, kind.empty), rand.New(rand.NewPCG(seed, 0))
				shown := map[string]any{"id": "saw", "a": 0, "b": 0, "c": 0}
				want, ends := maps.Clone(shown), kind.empty
				b.write(kind.hold(shown), true)
				for range 6 {
					name, isRejected := string(rune('a'+r.IntN(3))), r.IntN(3) > 0
					shown = maps.Clone(shown)
					shown[name] = (shown[name].(int) + 1 + r.IntN(2)) % 3 // so that it often returns to an earlier form
					if b.write(kind.hold(shown), isRejected); !isRejected {
						want[name], ends = shown[name], kind.hold(want)
					}
					b.holds(crew, "j", "f", fmt.Sprint(ends))
				}
			})
		}
	}
}

func TestAnItemThatAColleagueHasRemovedComesBackWithoutARejectedChange(t *testing.T) {
	parts := func(qty int, bin string) any { return []any{map[string]any{"id": "saw", "qty": qty, "bin": bin}} }
	for _, isRepeated := range []bool{false, true} {
		b, want := startBench(t, "type: array, of: {id: string, qty: int, bin: string}", parts(1, "A")), parts(1, "B")
		b.write(parts(7, "A"), true)
		if isRepeated {
			b.write(parts(8, "A"), false)
			b.write(parts(7, "A"), false)
			want = parts(7, "B")
		}
		b.gets("", office, crew, b.edit(crew, change("j", map[string]any{"f": []any{}})))
		b.write(parts(7, "B"), false)
		b.holds(crew, "j", "f", fmt.Sprint(want))
	}
}
