package space

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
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

// The van gives the field f one or two values that are rejected, and then corrects it. Meanwhile the office writes the whole of which f is a part.
func TestACorrectionConflictsOnlyWithAChangeToItsOwnPart(t *testing.T) {
	type lensCase struct {
		field, step                 string
		vansVersion, officesVersion uint32
		whole                       func(f, rest string) any
	}
	for name, c := range map[string]lensCase{
		"a split": {"whole", `{split: inspections.whole, into: [f, rest], separator: " "}`, 2, 1, func(f, rest string) any { return f + " " + rest }},
		"a wrap":  {"f", "{wrap: inspections.f, into: whole, merge: set}", 1, 2, func(f, rest string) any { return []any{f, rest} }},
	} {
		for _, values := range [][]string{{"?", "Augusta"}, {"?", "??", "Augusta"}, {"?", "Ada"}, {"?", "Ada", "?", "Augusta"}} {
			for _, offices := range []string{"Ada", "Anne"} {
				t.Run(fmt.Sprint(name, values, offices), func(t *testing.T) {
					y := startYardOf(t, "{create: inspections, fields: {"+c.field+": string}}", c.step)
					send := func(w Writer, version uint32, edit wire.Edit, named ...lens.NamedOp) {
						ops := must.Get(y.translator.Load().Resolve(version, named))
						if y.sent[yardWriter{w, crew}]++; w == van && y.sent[yardWriter{w, crew}] > 1 {
							ops[0].Follows = lens.MakeFollows(lens.Followed{Launch: van.Launch, Seq: y.sent[yardWriter{w, crew}] - 1, Shown: true})
						}
						edit.Ops = ops
						y.follow(batchOf(w, Run{Space: crew, Seq: y.sent[yardWriter{w, crew}], Version: version, Edits: wire.MakeEdits(string(edit.Append(nil)))}))
					}
					send(office, c.officesVersion, y.edit(crew), op("create", "inspections", "j", map[string]any{"whole": c.whole("Ada", "Byron")}))
					offline, shown := y.edit(crew), "Ada"
					theirs := change("j", map[string]any{"whole": c.whole(offices, "King")})
					theirs.Base = map[string]any{"whole": c.whole("Ada", "Byron")}
					send(office, c.officesVersion, offline, theirs)
					for i, v := range values {
						named := []lens.NamedOp{rewriting(shown, v)}
						if shown = v; i < len(values)-1 {
							named = append(named, change("missing", map[string]any{"f": v}))
						}
						send(van, c.vansVersion, offline, named...)
					}
					told := y.translator.Load().Unmerged(y.conflictsIn(crew)...)
					f, whole := y.fieldAt(c.vansVersion, crew, "j", "f"), y.fieldAt(c.officesVersion, crew, "j", "whole")
					if offices == "Ada" && (len(told) > 0 || whole != fmt.Sprint(c.whole(shown, "King"))) {
						t.Errorf("the whole is %s, with %d conflicts", whole, len(told))
					} else if f != shown || len(told) == 0 && !strings.Contains(whole, offices) && offices != "Ada" {
						t.Errorf("f is %s and the whole is %s, with %d conflicts", f, whole, len(told))
					}
				})
			}
		}
	}
}
