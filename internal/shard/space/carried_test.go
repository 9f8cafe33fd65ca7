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
			for _, offices := range []string{"Ada", "Anne", "?"} {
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

// The van's quantity of 7 is rejected. It then removes the part, and adds it again with that quantity, which is applied.
func TestAnItemThatWasAddedAgainComesBackWithItsAppliedQuantity(t *testing.T) {
	b := startBench(t, "type: array, of: {id: string, qty: int, bin: string}", sawIn(1, "A"))
	b.write(sawIn(7, "A"), true)
	b.write([]any{}, false)
	b.write(sawIn(7, "A"), false)
	b.holds(crew, "j", "f", fmt.Sprint(sawIn(7, "A")))
	b.gets("", office, crew, b.edit(crew, change("j", map[string]any{"f": []any{}})))
	b.write(sawIn(7, "B"), false)
	if got := b.field(crew, "j", "f"); got != fmt.Sprint(sawIn(7, "B")) {
		t.Errorf("the parts are %s", got)
	}
}

// The van's rejected edit makes the first part like the last. The office removes the last, and the van changes its bin.
func TestAnItemComesBackWithoutTheEarlierQuantityOfOneThatIsLikeIt(t *testing.T) {
	part := func(qty int, bin string) any { return map[string]any{"qty": qty, "bin": bin} }
	b := startBench(t, "type: array, of: {qty: int, bin: string}", []any{part(1, "A"), part(5, "Z"), part(7, "A")})
	b.write([]any{part(7, "A"), part(5, "Z"), part(7, "A")}, true)
	b.gets("", office, crew, b.edit(crew, change("j", map[string]any{"f": []any{part(1, "A"), part(5, "Z")}})))
	b.write([]any{part(7, "A"), part(5, "Z"), part(7, "B")}, false)
	if got := b.field(crew, "j", "f"); !strings.Contains(got, fmt.Sprint(part(7, "B"))) {
		t.Errorf("the parts are %s", got)
	}
}

func TestAnItemThatWasWrittenWithNoBaseComesBackWithItsAppliedQuantity(t *testing.T) {
	b := startBench(t, "type: array, of: {id: string, qty: int, bin: string}", sawIn(1, "A"))
	b.write(sawIn(7, "A"), true)
	whole := wire.Edit{Seen: b.seen, Ops: b.edit(crew, change("j", map[string]any{"f": sawIn(7, "A")})).Ops}
	whole.Ops[0].Sets[0].Base = ""
	b.gets("", van, crew, whole)
	b.gets("", office, crew, b.edit(crew, change("j", map[string]any{"f": []any{}})))
	b.write(sawIn(7, "B"), false)
	b.holds(crew, "j", "f", fmt.Sprint(sawIn(7, "B")))
}

// bringBackAfterReading has the van change a quantity to 7, which is rejected. It then reads an edit that the office had made before.
// The office removes the part, and the van changes its bin.
func bringBackAfterReading(t *testing.T, read map[string]any) string {
	b := startBench(t, "type: array, of: {id: string, qty: int, bin: string}", sawIn(1, "A"))
	b.gets("", office, crew, b.edit(crew, change("j", read)))
	removal := b.edit(crew, change("j", map[string]any{"f": []any{}}))
	b.write(sawIn(7, "A"), true)
	b.seen = removal.Seen
	b.gets("", office, crew, removal)
	b.write(sawIn(7, "B"), false)
	return b.field(crew, "j", "f")
}

func TestARejectedChangeIsTakenOutAlthoughItsDeviceHasReadAnotherEdit(t *testing.T) {
	if got := bringBackAfterReading(t, map[string]any{"title": "Boiler"}); got != fmt.Sprint(sawIn(1, "B")) {
		t.Errorf("the parts are %s", got)
	}
}

// The van changes, removes and adds a part at random, and the office may remove it before each edit.
// Whenever the part is there, it must be as it was last added, with the applied changes since then.
func TestAnItemThatIsAddedAgainComesBackWithItsAppliedChanges(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			shown := map[string]any{"id": "saw", "a": 0, "b": 0}
			b, r := startBench(t, "type: array, of: {id: string, a: int, b: int}", []any{shown}), rand.New(rand.NewPCG(seed, 10403))
			want := maps.Clone(shown)
			for range 5 {
				name, isRejected := string(rune('a'+r.IntN(2))), r.IntN(2) == 0
				if r.IntN(3) == 0 {
					b.write([]any{}, false)
					b.write([]any{shown}, isRejected)
					want = maps.Clone(shown)
					continue
				}
				shown = maps.Clone(shown)
				if shown[name] = 1 - shown[name].(int); isRejected {
					b.write([]any{shown}, true)
					continue
				}
				b.gets("", office, crew, b.edit(crew, change("j", map[string]any{"f": []any{}})))
				b.write([]any{shown}, false)
				want[name] = shown[name]
				b.holds(crew, "j", "f", fmt.Sprint([]any{want}))
				return
			}
		})
	}
}
