package lens_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These tests know what each person meant to change, and check that the record ends with just that,
// without saying how. laws_test.go has the laws that hold for any lenses at all.

// A crew is devices that edit one record, c/r, each from a copy that is as old as its last sync.
type crew struct {
	*lens.State
	position uint64
	shown    []lens.Conflict
}

type tablet struct {
	*lens.State
	name    string
	version uint32
	seen    uint64
}

func newCrew(created map[string]any, versions ...string) *crew {
	c := &crew{State: lens.NewState(extend(schema.NewCatalog(), versions...))}
	c.write(c.tablet("office", 1), "create", created)
	return c
}

func (c *crew) record() *lens.Record {
	return c.Record(c.Translator().Catalog().Version(1).Tables[0].Slot, "r")
}

func (c *crew) tablet(name string, version uint32) *tablet {
	t := &tablet{lens.NewState(c.Translator()), name, version, c.position}
	t.Put(c.Translator().Catalog().Version(1).Tables[0].Slot, "r", c.record().Clone())
	return t
}

func (t *tablet) read() map[string]any {
	doc, _ := t.Get(t.version, "c", "r")
	return doc
}

// write makes an edit on a tablet, and logs it. It returns the conflicts that are stored.
func (c *crew) write(t *tablet, op string, set map[string]any) []lens.Conflict {
	ops := must.Get(c.Translator().Resolve(t.version, []lens.NamedOp{{Op: op, Collection: "c", ID: "r", Set: set, Base: t.read()}}))
	c.position++
	from := &lens.Origin{Seen: t.seen, Revision: c.Translator().Catalog().Revision(),
		Stamp: lens.Stamp{Position: c.position, Version: t.version, Author: t.name, Launch: 1}}
	must.Get(t.Edit(ops, from))
	conflicts := must.Get(c.Edit(ops, from))
	for _, conflict := range conflicts {
		c.shown = append(c.shown, c.Translator().Unmerged(conflict)...)
	}
	return conflicts
}

// play has tablets of random versions make edits, and sync now and then. Each makes its first edit just after a sync.
func (c *crew) play(random *rand.Rand, tablets, edits int, edit func(who int, t *tablet, n int) map[string]any) {
	c.playOn(make([]*tablet, tablets), random, edits, edit)
}

// playOn is play with tablets that may have been away already.
func (c *crew) playOn(all []*tablet, random *rand.Rand, edits int, edit func(who int, t *tablet, n int) map[string]any) {
	for n := range edits {
		who := random.IntN(len(all))
		if all[who] == nil || random.IntN(8) == 0 {
			all[who] = c.tablet(fmt.Sprint("tablet-", who), 1+random.Uint32N(c.Translator().Catalog().Latest()))
		}
		c.write(all[who], "update", edit(who, all[who], n))
	}
}

// One string is split, merged and split again, in two ways. Versions 1 and 3 see it whole.
var splits = []string{
	"{create: c, fields: {s: string}}",
	`{split: c.s, into: [p0, p1, p2], separator: ","}`,
	`{merge: c, from: [p0, p1, p2], into: s, separator: ","}`,
	`{split: c.s, into: [p0, p1, p2], pattern: "^(?P<p0>[^,]*),(?P<p1>[^,]*),(?P<p2>[^,]*)$"}`,
}

func changePart(t *tablet, part int, text string) map[string]any {
	whole, isWhole := t.read()["s"].(string)
	if !isWhole {
		return map[string]any{fmt.Sprint("p", part): text}
	}
	parts := strings.Split(whole, ",")
	parts[part] = text
	return map[string]any{"s": strings.Join(parts, ",")}
}

// This is P15. Each tablet looks after one part, so whatever their versions, nothing may be lost.
func TestChangesToDifferentPartsAllStay(t *testing.T) {
	for seed := range uint64(300) {
		c, want := newCrew(map[string]any{"s": "a,b,c"}, splits...), []string{"a", "b", "c"}
		c.play(rand.New(rand.NewPCG(seed, 0)), 3, 12, func(who int, t *tablet, n int) map[string]any {
			want[who] = fmt.Sprint("x", n)
			return changePart(t, who, want[who])
		})
		if got := c.tablet("", 1).read()["s"]; got != strings.Join(want, ",") || len(c.shown) > 0 {
			t.Fatalf("seed %d: the record has %q and %d conflicts, want %q and none", seed, got, len(c.shown), want)
		}
	}
}

// Now any tablet changes any part. The last change to each part stands, and one that it replaced
// unseen is in a conflict that is shown.
func TestNoMergeLosesAPartInSilence(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		c, want := newCrew(map[string]any{"s": "a,b,c"}, splits...), []string{"a", "b", "c"}
		var lost []string
		c.play(random, 4, 12, func(_ int, t *tablet, n int) map[string]any {
			part := random.IntN(len(want))
			if !strings.Contains(fmt.Sprint(t.read()), want[part]) {
				lost = append(lost, want[part])
			}
			want[part] = fmt.Sprintf("x%02d", n)
			return changePart(t, part, want[part])
		})
		if got := c.tablet("", 1).read()["s"]; got != strings.Join(want, ",") {
			t.Fatalf("seed %d: the record has %q, want %q", seed, got, want)
		}
		for _, text := range lost {
			if !slices.ContainsFunc(c.shown, func(c lens.Conflict) bool { return strings.Contains(c.Lost.Value.Text(), text) }) {
				t.Fatalf("seed %d: %q was replaced unseen, and no conflict shows it", seed, text)
			}
		}
	}
}

// Tablets that have been away together change one part each. Whoever's change still stands at the end has not been told of a conflict.
func TestOnlyThoseWhoLoseAPartAreTold(t *testing.T) {
	for seed := range uint64(300) {
		random, c := rand.New(rand.NewPCG(seed, 5)), newCrew(map[string]any{"s": "a,b,c"}, splits...)
		var tablets []*tablet
		for i := range 5 {
			tablets = append(tablets, c.tablet(fmt.Sprint("t", i), 1+random.Uint32N(4)))
		}
		for _, tablet := range tablets {
			c.write(tablet, "update", changePart(tablet, random.IntN(3), tablet.name))
		}
		final := c.tablet("", 1).read()["s"].(string)
		for _, tablet := range tablets {
			told := slices.ContainsFunc(c.shown, func(c lens.Conflict) bool { return c.Lost.Author == tablet.name })
			if told == strings.Contains(final, tablet.name) {
				t.Errorf("seed %d: the record is %q, and that %s has lost is %v", seed, final, tablet.name, told)
			}
		}
	}
}

func TestSumsCountEveryAdditionOnceInAnyUnits(t *testing.T) {
	units := map[uint32]float64{1: 1, 2: 1, 3: 8, 4: 8 * 4}
	for seed := range uint64(20) {
		c := newCrew(map[string]any{"n": 0}, "{create: c, fields: {n: number}}", "{alter: c.n, merge: sum}",
			"{convert: c, from: [n], to: {n: number}, up: {n: n / 8.0}, down: {n: n * 8.0}}",
			"{convert: c, from: [n], to: {n: number}, up: {n: n / 4.0}, down: {n: n * 4.0}}")
		want, most := 0.0, 0
		c.play(rand.New(rand.NewPCG(seed, 2)), 40, 500, func(_ int, t *tablet, n int) map[string]any {
			want, most = want+float64(n)*units[t.version], max(most, len(c.record().Cells))
			return map[string]any{"n": t.read()["n"].(float64) + float64(n)}
		})
		if got := c.tablet("", 1).read()["n"]; got != want || len(c.shown) > 0 || most > 4 {
			t.Fatalf("seed %d: the sum is %v with %d conflicts and up to %d cells, want %v", seed, got, len(c.shown), most, want)
		}
	}
}

// Bo takes 3 from a sum, and puts it back. Ana adds 3 before she has heard of either, and 3 more, in other units, once she has heard
// of the first. Her first edit finds its base in the record, but has still been merged with a write that her second has not seen.
func TestASumThatComesBackToItsBaseHasStillChanged(t *testing.T) {
	c := newCrew(map[string]any{"n": 0}, "{create: c, fields: {n: {type: number, merge: sum}}}",
		"{convert: c, from: [n], to: {n: number}, up: {n: n * 2.0}, down: {n: n / 2.0}}")
	for i, e := range []struct {
		author      string
		version     uint32
		base, value float64
		seen        uint64
	}{{"bo", 1, 0, -3, 1}, {"bo", 1, -3, 0, 2}, {"ana", 1, 0, 3, 1}, {"ana", 2, 0, 6, 2}} {
		op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"n": e.value}, Base: map[string]any{"n": e.base}}
		stamp := lens.Stamp{Position: uint64(i + 2), Version: e.version, Author: e.author, Launch: 1}
		must.Get(c.Edit(must.Get(c.Translator().Resolve(e.version, []lens.NamedOp{op})), &lens.Origin{Stamp: stamp, Seen: e.seen, Revision: 2}))
	}
	if got := c.tablet("", 1).read()["n"]; got != 6.0 {
		t.Errorf("the sum is %v", got)
	}
}

// Each edit adds a word that nobody else has, and sometimes removes one that its author can see.
func TestTextAndSetsKeepEveryAdditionAndRemoval(t *testing.T) {
	for seed := range uint64(100) {
		random, want := rand.New(rand.NewPCG(seed, 3)), map[string]bool{}
		c := newCrew(map[string]any{"text": "", "set": []any{}}, "{create: c, fields: {text: string, set: {type: array, of: string}}}",
			"{alter: c.text, merge: text}, {alter: c.set, merge: set}")
		c.play(random, 4, 40, func(_ int, t *tablet, n int) map[string]any {
			words, members, word := strings.Fields(t.read()["text"].(string)), t.read()["set"].([]any), fmt.Sprint("é", n, "👍")
			if len(words) > 0 && random.IntN(3) == 0 {
				gone := words[random.IntN(len(words))]
				words = slices.DeleteFunc(words, func(w string) bool { return w == gone })
				members = slices.DeleteFunc(members, func(m any) bool { return m == gone })
				delete(want, gone)
			}
			want[word] = true
			words = slices.Insert(words, random.IntN(len(words)+1), word)
			return map[string]any{"text": strings.Join(words, " "), "set": append(members, word)}
		})
		got, wanted := c.tablet("", 1).read(), slices.Sorted(maps.Keys(want))
		for _, field := range []string{"text", "set"} {
			words := strings.Fields(strings.Trim(fmt.Sprint(got[field]), "[]"))
			if slices.Sort(words); !slices.Equal(words, wanted) || len(c.shown) > 0 || len(c.record().Cells) != 2 {
				t.Fatalf("seed %d: the %s has\n%q, want\n%q", seed, field, words, wanted)
			}
		}
	}
}

// A tablet that is online shows the server's text merged with its own edits that are still on their way. The server merges
// those later, with a text that has changed again, so the two may put concurrent insertions in different orders. Only an edit
// that removes a word, and that saw the words in another order than the server has, leaves a doubt. No other is a conflict.
func TestTextKeepsEveryChangeThatIsMadeOnTopOfAnUnconfirmedMerge(t *testing.T) {
	type edit struct {
		ops     []lens.Op
		from    lens.Origin
		saw     []string
		removes bool
	}
	among := func(words, others []string) []string {
		return slices.DeleteFunc(slices.Clone(words), func(w string) bool { return !slices.Contains(others, w) })
	}
	for seed := range uint64(300) {
		random, want := rand.New(rand.NewPCG(seed, 4)), map[string]bool{}
		c := newCrew(map[string]any{"text": ""}, "{create: c, fields: {text: {type: string, merge: text}}}")
		var queues [3][]edit
		send := func(who int) {
			e := queues[who][0]
			queues[who], c.position, e.from.Position = queues[who][1:], c.position+1, c.position+1
			has := strings.Fields(c.tablet("", 1).read()["text"].(string))
			if conflicts := must.Get(c.Edit(e.ops, &e.from)); !e.removes || slices.Equal(among(has, e.saw), among(e.saw, has)) {
				c.shown = append(c.shown, conflicts...)
			}
		}
		for n := range 60 {
			who := random.IntN(len(queues))
			if len(queues[who]) > 0 && random.IntN(2) == 0 {
				send(who)
				continue
			}
			tablet := c.tablet(fmt.Sprint("tablet-", who), 1)
			for i, e := range queues[who] {
				e.from.Position = c.position + 1 + uint64(i)
				must.Get(tablet.Edit(e.ops, &e.from))
			}
			// The edit removes a word, adds one, or does both.
			words, kind := strings.Fields(tablet.read()["text"].(string)), random.IntN(5)
			i := random.IntN(len(words) + 1)
			saw, removes := slices.Clone(words), i < len(words) && kind < 2
			if removes {
				delete(want, words[i])
				words = slices.Delete(words, i, i+1)
			}
			if word := fmt.Sprint("w", n); kind > 0 {
				want[word], words = true, slices.Insert(words, i, word)
			}
			op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"text": strings.Join(words, " ")}, Base: tablet.read()}
			from := lens.Origin{Seen: c.position, Revision: 1, Stamp: lens.Stamp{Version: 1, Author: tablet.name, Launch: 1}}
			queues[who] = append(queues[who], edit{must.Get(c.Translator().Resolve(1, []lens.NamedOp{op})), from, saw, removes})
		}
		for who := range queues {
			for len(queues[who]) > 0 {
				send(who)
			}
		}
		got, wanted := strings.Fields(c.tablet("", 1).read()["text"].(string)), slices.Sorted(maps.Keys(want))
		if slices.Sort(got); !slices.Equal(got, wanted) || len(c.shown) > 0 {
			t.Errorf("seed %d: with %d conflicts, the text has\n%q, want\n%q", seed, len(c.shown), got, wanted)
		}
	}
}

// Many tablets have been away together, so each of their writes meets all the earlier ones.
func TestALongLineOfMergesShowsNoConflict(t *testing.T) {
	c := newCrew(map[string]any{"s": "a,b,c", "text": "", "set": []any{}},
		"{create: c, fields: {s: string, text: {type: string, merge: text}, set: {type: array, of: string, merge: set}}}",
		`{split: c.s, into: [p0, p1, p2], separator: ","}, {alter: c.text, default: ""}, {alter: c.set, default: []}`)
	var tablets []*tablet
	for i := range 30 {
		tablets = append(tablets, c.tablet(fmt.Sprint("tablet-", i), uint32(1+i%2)))
	}
	var words []string
	for n, tablet := range tablets {
		words = append(words, fmt.Sprint("w", n))
		c.write(tablet, "update", map[string]any{"text": words[n], "set": []any{words[n]}})
		c.write(tablets[n%3*2], "update", changePart(tablets[n%3*2], n%3, words[n]))
	}
	got := c.tablet("", 1).read()
	if all := strings.Join(words, " "); got["s"] != "w27,w28,w29" || got["text"] != all || fmt.Sprint(got["set"]) != "["+all+"]" || len(c.shown) > 0 {
		t.Errorf("the record is %v, with %d conflicts", got, len(c.shown))
	}
	// A write that does lose something tells every author, although one conflict is stored.
	stored := c.write(tablets[0], "update", map[string]any{"s": "x,y,z"})
	if len(stored) != 1 || !slices.Equal(stored[0].Authors(), []string{"tablet-0", "tablet-2", "tablet-4"}) || len(c.shown) != 20 {
		t.Errorf("%d conflicts are stored and %d shown", len(stored), len(c.shown))
	}
}

// A merge reads the value that it meets, which a small write has not paid for. So an edit gets only so much of that.
func TestOneSmallEditCannotMakeManyLargeMerges(t *testing.T) {
	many := make([]any, 900)
	for i := range many {
		many[i] = fmt.Sprint(i)
	}
	for field, values := range map[string][3]any{
		"text": {strings.Repeat("a ", 30_000), "p", "q"},
		"set":  {many, []any{"p"}, []any{"q"}},
	} {
		c := newCrew(map[string]any{field: values[0]}, "{create: c, fields: {text: {type: string, merge: text}, set: {type: array, of: string, merge: set}}}")
		op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{field: values[1]}, Base: map[string]any{field: values[2]}}
		ops := must.Get(c.Translator().Resolve(1, []lens.NamedOp{op}))
		edit := func(ops []lens.Op) (conflicts, bytes int) {
			c.position++
			from := &lens.Origin{Revision: 1, Stamp: lens.Stamp{Position: c.position, Version: 1, Author: "ana", Launch: 1}}
			return len(must.Get(c.Edit(ops, from))), len(c.record().Cells[0].Value)
		}
		for range 3 {
			if conflicts, bytes := edit(ops); conflicts > 0 || bytes < 4000 || len(c.record().Cells) > 1 {
				t.Errorf("an edit of one op does not merge at once into the %s", field)
			}
		}
		// The later ops of a long edit wait to be merged when the record is read.
		if _, bytes := edit(slices.Repeat(ops, 100)); bytes < 4000 || len(c.record().Cells) < 85 {
			t.Errorf("a long edit leaves %d bytes of the %s, and %d cells", bytes, field, len(c.record().Cells))
		}
		if first, last := c.Translator().MergeSlack(&ops[0], 0), c.Translator().MergeSlack(&ops[0], 100); first != 64<<10 || last != 4<<10 {
			t.Errorf("the ops are charged for %d and %d bytes", first, last)
		}
	}
}

// Each small write clashes with a large text, and leaves it large for the next. Every conflict has both sides, and yet
// they store the large text only once.
func TestClashesHaveBothSidesAndAreBoundedByTheirEdits(t *testing.T) {
	const edits = 100
	c := newCrew(map[string]any{"t": "a. b."}, "{create: c, fields: {t: {type: string, merge: text}}}")
	c.Chains = lens.Chains{}
	large := ". b. a " + strings.Repeat("x ", 20_000)
	var tablets []*tablet
	for i := range edits {
		tablets = append(tablets, c.tablet(fmt.Sprint("tablet-", i), 1))
	}
	c.write(c.tablet("bo", 1), "update", map[string]any{"t": large})
	var stored []byte
	var all []lens.Conflict
	for _, tablet := range tablets {
		for _, conflict := range c.write(tablet, "update", map[string]any{"t": ". b."}) {
			stored, all = wire.AppendConflict(&conflict, stored), append(all, conflict)
		}
	}
	if len(stored) > len(large)+edits*1000 {
		t.Errorf("%d small edits store %d bytes of conflicts", edits, len(stored))
	}
	shown := c.Translator().Unmerged(all...)
	if len(shown) < edits || shown[0].Lost.Value.Text() != large || slices.ContainsFunc(shown, func(c lens.Conflict) bool { return c.Lost.Value == "" || c.Won.Value == "" }) {
		t.Errorf("%d conflicts are shown, or one lacks a side", len(shown))
	}
}

// Forty people write in one field, and none has seen another's. One who has seen none of them then deletes the record, or replaces the field.
func TestEverybodyWhoseMergedWorkIsLostIsTold(t *testing.T) {
	for _, field := range []string{"notes", "n", "units"} {
		for _, op := range []lens.NamedOp{{Op: "delete"}, {Op: "update", Set: map[string]any{field: nil}}} {
			c := newCrew(map[string]any{"notes": "Pump.", "n": 0, "units": 0},
				"{create: c, fields: {notes: {type: string, merge: text}, n: {type: int, merge: sum}, units: {type: number, merge: sum}}}",
				"{convert: c.units, to: {units: number}, up: units * 2.0, down: units / 2.0}")
			var tablets []*tablet
			for i := range 40 {
				tablets = append(tablets, c.tablet(fmt.Sprint("tablet-", i), uint32(1+i%2)))
			}
			for _, tablet := range tablets {
				c.write(tablet, "update", map[string]any{field: map[string]any{"notes": "Pump. " + tablet.name, "n": 1, "units": 1}[field]})
			}
			op.Collection, op.ID = "c", "r"
			from := &lens.Origin{Seen: 1, Revision: 2, Stamp: lens.Stamp{Position: c.position + 1, Version: 1, Author: "dee", Launch: 1}}
			told := map[string]bool{}
			for _, conflict := range must.Get(c.Edit(must.Get(c.Translator().Resolve(1, []lens.NamedOp{op})), from)) {
				for loss := range c.Translator().Expand(conflict, c.State) {
					told[loss.Lost.Author] = conflict.Concerns(loss.Lost.Author)
				}
			}
			if slices.ContainsFunc(tablets, func(t *tablet) bool { return !told[t.name] }) {
				t.Errorf("%s of %s: only %d are told", op.Op, field, len(told))
			}
		}
	}
}

// Bo adds a tag in an edit that is rejected, and has removed it again before he learns that. Ana has added the same tag.
func TestToTakeBackARejectedAdditionIsAConflictWithAColleagues(t *testing.T) {
	c := newCrew(map[string]any{"tags": []any{"old"}}, "{create: c, fields: {tags: {type: array, of: string, merge: set}}}")
	bo := c.tablet("bo", 1)
	c.write(c.tablet("ana", 1), "update", map[string]any{"tags": []any{"old", "gas"}})
	c.write(c.tablet("cy", 1), "update", map[string]any{"tags": []any{"old", "gas", "ice"}})
	rejected := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"tags": []any{"old", "gas"}}}
	must.Get(bo.Edit(must.Get(c.Translator().Resolve(1, []lens.NamedOp{rejected})), &lens.Origin{Seen: 1, Stamp: lens.Stamp{Position: 2, Version: 1, Author: "bo", Launch: 1}}))
	if c.write(bo, "update", map[string]any{"tags": []any{"old"}}); len(c.shown) != 1 || c.shown[0].Lost.Author != "ana" {
		t.Errorf("the conflicts are %v", c.shown)
	}
}

// There is no room to name all that two people have both added. To take any of it back is still a conflict.
func TestALargeSharedAdditionIsNotTakenBackInSilence(t *testing.T) {
	c := newCrew(map[string]any{"tags": []any{}}, "{create: c, fields: {tags: {type: array, of: string, merge: set}}}")
	var tags []any
	ana, bo := c.tablet("ana", 1), c.tablet("bo", 1)
	for i := range 200 {
		tags = append(tags, fmt.Sprint(i, strings.Repeat("x", 100)))
		c.write(ana, "update", map[string]any{"tags": tags})
		c.write(bo, "update", map[string]any{"tags": tags})
	}
	c.write(c.tablet("cy", 1), "update", map[string]any{"tags": append(slices.Clip(tags), "ice")})
	bytes := 0
	for _, share := range c.record().Cells[0].Shares.All() {
		bytes += len(share.Pieces) + 24
	}
	if c.write(bo, "update", map[string]any{"tags": tags[1:]}); len(c.shown) == 0 || c.shown[0].Lost.Author != "ana" || bytes > 24<<10 {
		t.Errorf("there are %d conflicts, and the shares took %d bytes", len(c.shown), bytes)
	}
}

func TestABacklogKeepsOneContestedCell(t *testing.T) {
	c := newCrew(map[string]any{"s": "a,b,c"}, splits...)
	ana := c.tablet("ana", 1)
	c.write(c.tablet("new", 2), "update", map[string]any{"p2": "z"})
	for n := range 200 {
		c.write(ana, "update", changePart(ana, 0, fmt.Sprint(n)))
	}
	if cells := len(c.record().Cells); cells != 3 || c.tablet("", 1).read()["s"] != "199,b,z" || len(c.shown) > 0 {
		t.Errorf("one tablet's backlog leaves %d cells and %d conflicts", cells, len(c.shown))
	}
}

// Two old apps take turns, and neither hears of the other.
func TestAFieldMergesAnyNumberOfTurnsInARow(t *testing.T) {
	c := newCrew(map[string]any{"s": "a,b,c"}, splits[:2]...)
	tablets := []*tablet{c.tablet("ana", 1), c.tablet("bo", 1)}
	c.write(c.tablet("cy", 2), "update", map[string]any{"p2": "z"})
	for turn := range 100 {
		who := turn % 2
		c.write(tablets[who], "update", changePart(tablets[who], who, fmt.Sprint(turn)))
	}
	if got := c.tablet("", 1).read()["s"]; got != "98,99,z" || len(c.shown) > 0 {
		t.Fatalf("the record has %q, with %d conflicts", got, len(c.shown))
	}
	// A write that has missed nothing ends the chain.
	if c.write(c.tablet("office", 1), "update", map[string]any{"s": "a,b,c"}); len(c.record().Cells) != 1 {
		t.Errorf("%d cells are left", len(c.record().Cells))
	}
}

// A large value is overwritten in part, unseen, by many small edits: of one tablet, and of many.
func TestConflictsAreBoundedByTheirEdits(t *testing.T) {
	const edits, large = 300, 200_000
	for _, tablets := range []int{1, edits} {
		c := newCrew(map[string]any{"s": "a,b,c"}, splits...)
		c.Chains = lens.Chains{}
		var all []*tablet
		for i := range tablets {
			all = append(all, c.tablet(fmt.Sprint("tablet-", i), 2))
		}
		c.write(c.tablet("old", 1), "update", map[string]any{"s": strings.Repeat("a", large) + ",b,c"})
		var stored []byte
		for n := range edits {
			tablet := all[n%tablets]
			ops := must.Get(c.Translator().Resolve(2, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r",
				Set: map[string]any{"p1": fmt.Sprint(n)}, Base: map[string]any{"p1": "b"}}}))
			c.position++
			from := &lens.Origin{Seen: tablet.seen, Stamp: lens.Stamp{Position: c.position, Version: 2, Author: tablet.name, Launch: 1}}
			for _, conflict := range must.Get(c.Edit(ops, from)) {
				stored = wire.AppendConflict(&conflict, stored)
			}
		}
		if len(stored) < large || len(stored) > large+edits*1000 {
			t.Errorf("%d small edits by %d tablets store %d bytes of conflicts", edits, tablets, len(stored))
		}
	}
}

// An HTTP writer with no cursor and no base has seen nothing of the field that it writes, however old that is.
func TestFirstUnseenIsTheOldestWriteInTheField(t *testing.T) {
	c := newCrew(map[string]any{"other": "x"}, "{create: c, fields: {other: string, t: {type: string, merge: text}}}")
	ana, bo := c.tablet("ana", 1), c.tablet("bo", 1)
	c.write(ana, "update", map[string]any{"t": "a"})
	c.write(bo, "update", map[string]any{"t": "b"})
	ops := must.Get(c.Translator().Resolve(1, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"t": "c"}}}))
	if position := c.Translator().FirstUnseen(c.record(), &ops[0], &ops[0].Sets[0], &lens.Stamp{Author: "office"}); position != 2 {
		t.Errorf("the first unseen write is at %d", position)
	}
}

func TestOnlyADeletedRecordHasADeletedDocument(t *testing.T) {
	c := newCrew(map[string]any{"s": strings.Repeat("x", 1000)}, splits[0])
	table := c.Translator().Catalog().Version(1).Tables[0].Slot
	has := func(r *lens.Record) bool {
		document, _ := c.Translator().DeletedDocument(1, table, "r", r, c.State)
		return document != nil
	}
	deleted := c.record().Clone()
	if deleted.Deleted = true; has(nil) || has(c.record()) || !has(deleted) {
		t.Error("the wrong records have one")
	}
	if deleted.Weight() < 1000 || (*lens.Record)(nil).Weight() != 0 {
		t.Errorf("a record of 1,000 bytes weighs %d", deleted.Weight())
	}
}

func TestADeviceKeepsTheBasesOfFieldsWithALensOrARule(t *testing.T) {
	c := newCrew(map[string]any{}, "{create: c, fields: {plain: string, s: string, t: {type: string, merge: text}}}", splits[1])
	for field, kept := range map[string]bool{"plain": false, "s": true, "t": true} {
		op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{field: "new"}, Base: map[string]any{field: "old"}}
		if c.Translator().Trim(must.Get(c.Translator().Resolve(1, []lens.NamedOp{op}))) == kept {
			t.Errorf("that the base of %s is trimmed is %v", field, kept)
		}
	}
}

func TestABaseThatIsThePresentValueShowsThatNothingWasMissed(t *testing.T) {
	c := newCrew(map[string]any{"s": "a,b,c"}, splits...)
	for base, want := range map[string]uint64{"a,b,c": 0, "a,b,old": 1} {
		op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"s": "x,b,c"}, Base: map[string]any{"s": base}}
		ops := must.Get(c.Translator().Resolve(1, []lens.NamedOp{op}))
		if got := c.Translator().FirstUnseen(c.record(), &ops[0], &ops[0].Sets[0], &lens.Stamp{Author: "clerk"}); got != want {
			t.Errorf("with the base %q, the first unseen write is at %d", base, got)
		}
		if ops[0].DropBases(); c.Translator().MayMerge(&ops[0]) {
			t.Error("a write with no base may merge")
		}
	}
}

func TestAnOpCanFollowSeveralEdits(t *testing.T) {
	want := []lens.Followed{{Launch: 7, Seq: 1}, {Seq: 2, Shown: true}, {Launch: 9, Seq: 300}}
	if got := slices.Collect(lens.MakeFollows(want...).All); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

// A deletion stands for the work that it hid only while it is the delete that holds.
func TestADeleteThatWasUndoneHidesNothing(t *testing.T) {
	c := newCrew(map[string]any{"s": "a"}, splits[0])
	ana := c.tablet("ana", 1)
	c.write(c.tablet("bo", 1), "update", map[string]any{"s": "b"})
	edit := func(kind lens.OpKind, seen uint64) []lens.Conflict {
		c.position++
		op := lens.Op{Kind: kind, Table: c.Translator().Catalog().Version(1).Tables[0].Slot, ID: "r"}
		return must.Get(c.Edit([]lens.Op{op}, &lens.Origin{Seen: seen, Revision: 1, Stamp: lens.Stamp{Position: c.position, Version: 1, Author: ana.name, Launch: 1}}))
	}
	deletion := edit(lens.Delete, ana.seen)[0]
	burials := func() int { return len(slices.Collect(c.Translator().Expand(deletion, c.State))) }
	if _, shown := c.Translator().TranslateConflict(c.record(), deletion, 1); shown || burials() != 1 {
		t.Errorf("the deletion is shown itself, or stands for %d burials", burials())
	}
	edit(lens.Restore, c.position)
	if edit(lens.Delete, c.position); burials() != 0 {
		t.Error("the first delete still hides work")
	}
}

// A back end that serves two releases adds a kilogram through each, from the same base.
func TestAnHTTPWritersAdditionsAtTwoVersionsBothCount(t *testing.T) {
	c := newCrew(map[string]any{"g": 1000}, "{create: c, fields: {g: {type: number, merge: sum}}}",
		"{convert: c.g, to: {kg: number}, up: g / 1000.0, down: kg * 1000.0}")
	post := func(version uint32, field string, base, value float64) {
		op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{field: value}, Base: map[string]any{field: base}}
		ops := must.Get(c.Translator().Resolve(version, []lens.NamedOp{op}))
		from := &lens.Origin{Seen: c.position, Revision: 2, Stamp: lens.Stamp{Position: c.position + 1, Version: version, Author: "back end"}}
		if unseen := c.Translator().FirstUnseen(c.record(), &ops[0], &ops[0].Sets[0], &from.Stamp); unseen != 0 {
			from.Seen = unseen - 1
		}
		c.position++
		for _, conflict := range must.Get(c.Edit(ops, from)) {
			c.shown = append(c.shown, c.Translator().Unmerged(conflict)...)
		}
	}
	post(2, "kg", 1, 2)
	post(1, "g", 1000, 2000)
	if got := c.tablet("", 1).read()["g"]; got != 3000.0 || len(c.shown) > 0 {
		t.Errorf("the sum is %v, with %d conflicts", got, len(c.shown))
	}
}

func TestAFillKeepsItsBase(t *testing.T) {
	translator := newCrew(map[string]any{}, "{create: c, fields: {plain: string, empty: string}}").Translator()
	same := map[string]any{"plain": "old", "empty": nil}
	ops := must.Get(translator.Resolve(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: same, Base: same}}))
	translator.Trim(ops)
	if translator.Lighten(ops); len(lens.WithoutFills(ops[0].Sets)) > 0 {
		t.Errorf("a record that exists would get %v", ops[0].Sets)
	}
}
