package lens_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	mergedNotes = "{create: c, fields: {f: {type: string, merge: text}}}"
	mergedTags  = "{create: c, fields: {f: {type: array, of: string, merge: set}}}"
	markedNotes = `{convert: c.f, to: {f: string}, up: '"# " + f', down: f.substring(2)}`
	upperNotes  = "{convert: c.f, to: {f: string}, up: f.upperAscii(), down: f.lowerAscii()}"
	upperTags   = "{convert: c.f, to: {f: {type: array, of: string}}, up: 'f.map(h, h.upperAscii())', down: 'f.map(h, h.lowerAscii())'}"
)

// draft makes an edit on a tablet, on top of its earlier ones. It reaches the record unless it is rejected.
func (c *crew) draft(t *tablet, to any, isRejected bool) {
	ops := must.Get(c.Translator().Resolve(t.version, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"f": to}, Base: t.read()}}))
	c.position++
	from := &lens.Origin{Seen: t.seen, Revision: c.Translator().Catalog().Revision(),
		Stamp: lens.Stamp{Position: c.position, Version: t.version, Author: t.name, Launch: 1}}
	ops[0].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
	if must.Get(t.Edit(ops, from)); !isRejected {
		c.shown = append(c.shown, c.Translator().Unmerged(must.Get(c.Edit(ops, from))...)...)
	}
}

// typeOn has a tablet add words to the notes, one in each edit.
func (c *crew) typeOn(t *tablet, words ...string) {
	for _, word := range words {
		c.write(t, "update", map[string]any{"f": fmt.Sprint(t.read()["f"], " ", word)})
	}
}

func numbered(prefix string, count int) (words []string) {
	for n := range count {
		words = append(words, fmt.Sprint(prefix, n))
	}
	return words
}

func (c *crew) isTold(author string) bool {
	return slices.ContainsFunc(c.shown, func(c lens.Conflict) bool { return c.Lost.Author == author })
}

// Bo adds something in an edit that is rejected, and removes it again before he learns that. Ana has made the same addition.
func TestToTakeBackARejectedAdditionLeavesAColleaguesOrIsAConflict(t *testing.T) {
	type story struct {
		versions            []string
		start, hers, his, x any // x is his copy after an edit in between, or at the end
		after               []string
	}
	long := strings.Join(numbered("word", 4000), " ")
	for name, s := range map[string]story{
		"words":                    {[]string{mergedNotes}, "Pump 7.", "Pump 7. Seal replaced.", "Pump 7. Seal replaced.", "Pump 7.", nil},
		"words that it has twice":  {[]string{mergedNotes}, "Seal ok. Pump 7.", "Seal ok. Pump 7. Seal ok.", "Seal ok. Pump 7. Seal ok.", "Seal ok. Pump 7.", nil},
		"after many more words":    {[]string{mergedNotes}, "Pump 7.", "Pump 7. Seal replaced.", "Pump 7. Seal replaced.", "Pump 7.", numbered("w", 400)},
		"after too many to name":   {[]string{mergedNotes}, "Pump 7.", "Pump 7. Seal replaced.", "Pump 7. Seal replaced.", "Pump 7.", []string{long}},
		"in another version":       {[]string{mergedNotes, markedNotes}, "Pump 7.", "# Pump 7. Seal replaced.", "Pump 7. Seal replaced.", "Pump 7.", nil},
		"words that are respelled": {[]string{mergedNotes, upperNotes}, "pump 7.", "PUMP 7. SEAL REPLACED.", "pump 7. seal replaced.", "pump 7.", nil},
		"a respelled member":       {[]string{mergedTags, upperTags}, []any{"7"}, []any{"7", "GAS"}, []any{"7", "gas"}, []any{"7"}, nil},
	} {
		for _, isAtOnce := range []bool{true, false} {
			c := newCrew(map[string]any{"f": s.start}, s.versions...)
			ana, bo := c.tablet("ana", uint32(len(s.versions))), c.tablet("bo", 1)
			c.write(ana, "update", map[string]any{"f": s.hers})
			c.typeOn(ana, s.after...)
			c.draft(bo, s.his, true)
			if text, isText := s.his.(string); isText && !isAtOnce {
				c.draft(bo, "old "+text, false)
				s.x = fmt.Sprint("old ", s.x)
			}
			if len(c.shown) > 0 {
				t.Errorf("%s: an addition is a conflict", name)
			}
			if c.draft(bo, s.x, false); !c.isTold("ana") || len(c.shown) > 2 {
				t.Errorf("%s: there are %d conflicts, and the field reads %.60v", name, len(c.shown), c.tablet("", 1).read()["f"])
			}
		}
	}
}

func TestToRemoveAWordThatWasWrittenAnewIsAConflict(t *testing.T) {
	c := newCrew(map[string]any{"f": "Pump 7. Seal leaks."}, mergedNotes)
	bo := c.tablet("bo", 1)
	c.write(c.tablet("cy", 1), "update", map[string]any{"f": "Pump 7."})
	c.write(c.tablet("ana", 1), "update", map[string]any{"f": "Pump 7. Seal leaks."})
	if c.write(bo, "update", map[string]any{"f": "Pump 7."}); !c.isTold("ana") || len(c.shown) != 1 {
		t.Errorf("the conflicts are %v", c.shown)
	}
}

// Cy cuts a word and Ana writes it anew, and then more words than a text remembers. Bo, who has seen none of this, cuts it too.
func TestToCutAWordThatWasWrittenAnewLongAgoIsAConflict(t *testing.T) {
	for version, spell := range map[uint32]func(string) string{1: strings.ToLower, 2: strings.ToUpper} {
		for _, rest := range []string{"", " leaks"} {
			c := newCrew(map[string]any{"f": "the old pump leaks"}, []string{mergedNotes, upperNotes}[:version]...)
			bo := c.tablet("bo", 1)
			c.write(c.tablet("cy", version), "update", map[string]any{"f": spell("the old pump")})
			c.typeOn(c.tablet("ana", version), spell("leaks"), spell(strings.Join(numbered("word", 4000), " ")+rest))
			for _, left := range []string{"old pump leaks", "pump leaks", "pump"} { // his own cuts do not hide Cy's
				c.shown = nil
				c.write(bo, "update", map[string]any{"f": left})
			}
			if !c.isTold("ana") || len(c.shown) != 1 {
				t.Errorf("Ana writes in version %d, and there are %d conflicts", version, len(c.shown))
			}
		}
	}
}

// More is added than a text remembers, but no colleague's word can be among those that Bo then removes.
func TestACutInABusyTextIsNoConflictIfNoWordCanHaveBeenWrittenAnew(t *testing.T) {
	long := strings.Join(numbered("word", 4000), " ")
	for name, s := range map[string]struct{ hers, his []string }{
		"nobody else has cut":       {[]string{"old pump leaks " + long}, []string{"pump leaks", "leaks"}},
		"he cuts what he has typed": {[]string{"old pump", "old pump " + long}, []string{"th old pump leaks", "the old pump leaks", "old pump leaks"}},
		"he has added it himself":   {[]string{"old pump drips"}, []string{long + " the old pump leaks", long + " old pump leaks", long[6:] + " old pump leaks"}},
	} {
		c := newCrew(map[string]any{"f": "old pump leaks"}, mergedNotes)
		ana, bo := c.tablet("ana", 1), c.tablet("bo", 1)
		for _, notes := range s.hers {
			c.write(ana, "update", map[string]any{"f": notes})
		}
		for _, notes := range s.his {
			c.write(bo, "update", map[string]any{"f": notes})
		}
		if len(c.shown) > 0 {
			t.Errorf("%s: there are %d conflicts", name, len(c.shown))
		}
	}
}

// Bo is away while Ana types on, key by key. He then types too, and cuts words that he has seen, among them some that she uses again.
func TestToRemoveOtherCopiesOfAWordIsNoConflict(t *testing.T) {
	for _, versions := range [][]string{{mergedNotes}, {mergedNotes, markedNotes}} {
		c := newCrew(map[string]any{"f": "Pump 7: the seal is worn."}, versions...)
		ana := c.tablet("ana", uint32(len(versions)))
		c.typeOn(ana, numbered("a", 150)...)
		c.position += 1000 // a day passes
		bo := c.tablet("bo", 1)
		for _, key := range " There the seal is new, then " + strings.Join(numbered("b", 150), " ") {
			c.write(ana, "update", map[string]any{"f": fmt.Sprint(ana.read()["f"], string(key))})
		}
		for _, cut := range []string{"the ", "a20 ", "a148 ", "seal is "} {
			c.draft(bo, strings.Replace(bo.read()["f"].(string), cut, "", 1), false)
		}
		for typed, rest := "", bo.read()["f"]; len(typed) < len("then b1"); {
			typed = "then b1"[:len(typed)+1]
			c.draft(bo, fmt.Sprint(typed, " ", rest), false)
		}
		notes := c.tablet("", 1).read()["f"].(string)
		if size := len(wire.AppendRecord(nil, c.record())); len(c.shown) > 0 || len(versions) == 1 && size > 3*len(notes) {
			t.Errorf("there are %d conflicts, and notes of %d bytes take %d", len(c.shown), len(notes), size)
		}
	}
}

// Tablets add and remove words of their own and one that they all know, and some of their edits are rejected.
func TestNoAppliedWordGoesUnseenAndInSilence(t *testing.T) {
	for seed := range uint64(500) {
		random, c := rand.New(rand.NewPCG(seed, 3)), newCrew(map[string]any{"f": "pump"}, mergedNotes, markedNotes)
		versions, tablets := 1+random.Uint32N(2), make([]*tablet, 3)
		var adder string // of the last "gas" that was applied
		var addedAt uint64
		var story []string
		for n := range 30 {
			who := random.IntN(len(tablets))
			if tablets[who] == nil || random.IntN(5) == 0 {
				tablets[who] = c.tablet(fmt.Sprint("tablet-", who), 1+random.Uint32N(versions))
			}
			tablet, has := tablets[who], func(t *tablet) bool { return strings.Contains(t.read()["f"].(string), " gas") }
			notes, removes := tablet.read()["f"].(string), false
			if random.IntN(3) == 0 {
				notes = strings.Replace(notes, "pump", fmt.Sprint("w", n, " pump"), 1)
			} else if removes = has(tablet); removes {
				notes = strings.ReplaceAll(notes, " gas", "")
			} else {
				notes += " gas"
			}
			had, adds := has(c.tablet("", 1)), !has(tablet) && strings.Contains(notes, " gas")
			isRejected := random.IntN(4) == 0
			c.shown = nil
			c.draft(tablet, notes, isRejected)
			story = append(story, fmt.Sprintf("%d: %s at version %d, who saw %d, writes %q (rejected: %v); it reads %q",
				c.position, tablet.name, tablet.version, tablet.seen, notes, isRejected, c.tablet("", 1).read()["f"]))
			if stays := has(c.tablet("", 1)); adds && stays && !had {
				adder, addedAt = tablet.name, c.position
			} else if had && !stays && adder != tablet.name && addedAt > tablet.seen && len(c.shown) == 0 {
				t.Fatalf("seed %d: the word of %s goes in silence, after\n%s", seed, adder, strings.Join(story, "\n"))
			}
		}
	}
}

// Cy's two writes become one cell, which leaves Ana's member. Bo has it only from a rejected edit.
func TestAnAdditionThatIsTakenBackAtOnceLeavesAColleaguesShare(t *testing.T) {
	c := newCrew(map[string]any{"f": []any{"old"}}, mergedTags, "{alter: c.f, default: []}")
	bo, cy := c.tablet("bo", 1), c.tablet("cy", 1)
	c.write(c.tablet("ana", 2), "update", map[string]any{"f": []any{"old", "gas"}})
	c.draft(cy, []any{"old", "gas"}, false)
	c.draft(cy, []any{"old"}, false)
	c.draft(bo, []any{"old", "gas"}, true)
	if c.draft(bo, []any{"old"}, false); !c.isTold("ana") || len(c.shown) != 1 {
		t.Errorf("there are %d conflicts, and the field reads %v", len(c.shown), c.tablet("", 1).read()["f"])
	}
}

// Bo writes a word in an edit that is rejected, cuts it, and writes it again. The last two are applied.
func TestAWordThatIsWrittenAgainArrivesThoughItsFirstEditWasRejected(t *testing.T) {
	c := newCrew(map[string]any{"f": "Pump 7."}, mergedNotes, markedNotes)
	bo := c.tablet("bo", 2)
	c.draft(bo, "# Pump 7. Leaks.", true)
	c.draft(bo, "# Pump 7.", false)
	c.draft(bo, "# Pump 7. Leaks.", false)
	if got := c.tablet("", 1).read()["f"]; got != "Pump 7. Leaks." || len(c.shown) > 0 {
		t.Errorf("the notes are %q, with %d conflicts", got, len(c.shown))
	}
}

// Bo adds a sentence in an edit that is rejected, and has removed it again before he learns that. Ana has written the same words in
// the same place.
func TestToTakeBackRejectedWordsIsAConflictWithAColleagues(t *testing.T) {
	c := newCrew(map[string]any{"notes": "Pump 7."}, "{create: c, fields: {notes: {type: string, merge: text}}}")
	c.write(c.tablet("ana", 1), "update", map[string]any{"notes": "Pump 7. Seal replaced."})
	named := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"notes": "Pump 7."}, Base: map[string]any{"notes": "Pump 7. Seal replaced."}}
	ops := must.Get(c.Translator().Resolve(1, []lens.NamedOp{named}))
	ops[0].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
	conflicts := must.Get(c.Edit(ops, &lens.Origin{Seen: 1, Revision: 1, Stamp: lens.Stamp{Position: 4, Version: 1, Author: "bo", Launch: 1, Seq: 2}}))
	if got := c.tablet("", 1).read()["notes"]; got == "Pump 7." && len(conflicts) == 0 {
		t.Errorf("the notes are %q, with no conflict", got)
	}
}

// Bo removes something in an edit that is rejected. He puts it back and removes it again, in edits that are applied.
func TestAWordThatIsCutAgainGoesThoughItsFirstCutWasRejected(t *testing.T) {
	for _, s := range []struct {
		versions      []string
		with, without any
	}{
		{[]string{mergedNotes, upperNotes}, "PUMP 7. LEAKS.", "PUMP 7."},
		{[]string{mergedTags, upperTags}, []any{"7", "GAS"}, []any{"7"}},
	} {
		c := newCrew(map[string]any{"f": s.with}, s.versions...)
		bo := c.tablet("bo", 2)
		c.draft(bo, s.without, true)
		c.draft(bo, s.with, false)
		c.draft(bo, s.without, false)
		if got := c.tablet("", 2).read()["f"]; fmt.Sprint(got) != fmt.Sprint(s.without) || len(c.shown) > 0 {
			t.Errorf("the field reads %v, with %d conflicts", got, len(c.shown))
		}
	}
}

// Cy removes a member and Ana puts it back, in a version that spells it otherwise. Others then add more. Bo has seen none of this.
func TestToRemoveARespelledMemberThatWasPutBackIsAConflict(t *testing.T) {
	for _, others := range []int{0, 3, 9} {
		for removed, left := range map[string]string{"gas": "oil", "oil": "gas"} {
			c := newCrew(map[string]any{"f": []any{"oil", "gas"}}, mergedTags, upperTags)
			bo := c.tablet("bo", 1)
			c.write(c.tablet("cy", 2), "update", map[string]any{"f": []any{"OIL"}})
			c.write(c.tablet("ana", 2), "update", map[string]any{"f": []any{"OIL", "GAS"}})
			for _, tag := range numbered("T", others) {
				tablet := c.tablet(tag, 2)
				c.write(tablet, "update", map[string]any{"f": append(tablet.read()["f"].([]any), tag)})
			}
			c.write(bo, "update", map[string]any{"f": []any{left}})
			if isTaken := removed == "gas"; isTaken != (len(c.shown) == 1) || others <= 3 && isTaken != c.isTold("ana") {
				t.Errorf("after %d other additions, to remove %s has the conflicts %v", others, removed, c.shown)
			}
		}
	}
}

// The office and Bo both add a piece. The office takes it back over HTTP, with a cursor from before Bo's edit or from after it.
func TestToTakeBackOverHTTPWhatAColleagueHasAddedUnseenIsAConflict(t *testing.T) {
	for version, values := range map[string][2]any{mergedTags: {[]any{}, []any{"wet"}}, mergedNotes: {"Floor", "Floor wet"}} {
		for seen, want := range map[uint64]bool{2: true, 3: false} {
			c := newCrew(map[string]any{"f": values[0]}, version)
			post := func(from, to any, seen uint64) {
				op := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"f": to}, Base: map[string]any{"f": from}}
				c.position++
				origin := &lens.Origin{Seen: seen, Revision: 1, Stamp: lens.Stamp{Position: c.position, Version: 1, Author: "back end"}}
				c.shown = append(c.shown, must.Get(c.Edit(must.Get(c.Translator().Resolve(1, []lens.NamedOp{op})), origin))...)
			}
			bo := c.tablet("bo", 1)
			post(values[0], values[1], 1)
			c.write(bo, "update", map[string]any{"f": values[1]})
			if post(values[1], values[0], seen); c.isTold("bo") != want {
				t.Errorf("to take back %v, having seen %d, has the conflicts %v", values[1], seen, c.shown)
			}
		}
	}
}

// Cy cuts a word and Ana writes it anew, in a version that spells it otherwise. Bo, who has seen neither edit, cuts it too, or another word.
func TestToCutARespelledWordThatWasWrittenAnewIsAConflict(t *testing.T) {
	const shouted = `{convert: c.f, to: {f: string}, up: '"NOTE " + f.upperAscii()', down: f.substring(5).lowerAscii()}`
	for version, start := range map[string]string{upperNotes: "", shouted: "NOTE "} {
		for _, after := range []int{0, 100, 2000} {
			for left, want := range map[string]bool{"pump": true, "leaks": false} {
				c := newCrew(map[string]any{"f": "pump leaks"}, mergedNotes, version)
				bo := c.tablet("bo", 1)
				c.write(c.tablet("cy", 2), "update", map[string]any{"f": start + "PUMP"})
				ana := c.tablet("ana", 2)
				c.typeOn(ana, append([]string{"LEAKS"}, numbered("W", min(after, 100))...)...)
				if after > 100 { // so the conflict has no room for her text
					c.typeOn(ana, strings.Join(numbered("X", after), " "))
				}
				if c.write(bo, "update", map[string]any{"f": left}); c.isTold("ana") != want || len(c.shown) > 1 {
					t.Errorf("after %d more words, to leave only %q has %d conflicts", after, left, len(c.shown))
				}
			}
		}
	}
}

// Bo cuts a word that he has seen. Colleagues have used it again, in a version that spells it otherwise, and may have written far more than he has.
func TestToCutAnotherCopyOfARespelledWordIsNoConflict(t *testing.T) {
	for _, words := range []int{1, 1000} {
		for _, colleagues := range []int{1, 9} {
			c := newCrew(map[string]any{"f": "the pump leaks"}, mergedNotes, upperNotes)
			bo := c.tablet("bo", 1)
			for _, name := range numbered("c", colleagues) {
				c.typeOn(c.tablet(name, 2), "THE "+strings.Join(numbered("W", words), " "))
			}
			if c.write(bo, "update", map[string]any{"f": "pump leaks"}); len(c.shown) > 0 {
				t.Errorf("%d colleagues add %d words each, and there are %d conflicts", colleagues, words, len(c.shown))
			}
		}
	}
}

// Bo cuts something in an edit that is rejected. He writes it again and cuts it again, in edits that are applied and that miss one of Ana's.
func TestAWordThatIsCutAgainGoesThoughAColleagueHasWrittenMeanwhile(t *testing.T) {
	long := strings.Repeat("weatherbeaten ", 300)
	for _, s := range []struct {
		versions                         []string
		start, hers, with, without, want any
	}{
		{[]string{mergedNotes, markedNotes}, "Pump 7. Leaks.", "Old Pump 7. Leaks.", "# Pump 7. Leaks.", "# Pump 7.", "Old Pump 7."},
		{[]string{mergedNotes, upperNotes}, "pump leaks", "old pump leaks", "PUMP LEAKS", "PUMP", "old pump"},
		{[]string{mergedNotes, upperNotes}, "pump 7 leaks", "old pump 7 leaks", "PUMP 7 LEAKS", "PUMP 7", "old pump 7"},
		{[]string{mergedNotes, markedNotes}, "Pump leaks", long + "Pump leaks", "# Pump leaks", "# Pump", long + "Pump"},
		{[]string{mergedTags, upperTags}, []any{"gas"}, []any{"gas", "old"}, []any{"GAS"}, []any{}, []any{"old"}},
		{[]string{mergedTags, "{alter: c.f, default: []}"}, []any{"7", "gas"}, []any{"7", "gas", "old"}, []any{"7", "gas"}, []any{"7"}, []any{"7", "old"}},
	} {
		c := newCrew(map[string]any{"f": s.start}, s.versions...)
		bo := c.tablet("bo", 2)
		c.write(c.tablet("ana", 1), "update", map[string]any{"f": s.hers})
		c.draft(bo, s.without, true)
		c.draft(bo, s.with, false)
		c.draft(bo, s.without, false)
		if got := c.tablet("", 1).read()["f"]; fmt.Sprint(got) != fmt.Sprint(s.want) {
			t.Errorf("the field reads %v, and not %v", got, s.want)
		}
	}
}

// Cy's cut is rejected too. So his next write, which waits to be merged, lacks a word that the record has.
func TestAWordThatIsCutAgainGoesThoughAColleaguesWriteLacksIt(t *testing.T) {
	c := newCrew(map[string]any{"f": "pump leaks"}, mergedNotes, upperNotes)
	bo, cy := c.tablet("bo", 2), c.tablet("cy", 2)
	c.draft(cy, "PUMP", true)
	c.draft(cy, "OLD PUMP", false)
	c.draft(bo, "PUMP", true)
	c.draft(bo, "PUMP LEAKS", false)
	c.draft(bo, "PUMP", false)
	if got := c.tablet("", 1).read()["f"]; got != "old pump" {
		t.Errorf("the notes are %q", got)
	}
}

// Bo adds a piece and takes it back, in a version that spells it otherwise. Ana has added that one or another, with a base or with none.
func TestToTakeBackARespelledPieceIsAConflictOnlyIfAColleaguesGoes(t *testing.T) {
	for _, s := range []struct {
		versions                       []string
		start, same, other, his, after any
	}{
		{[]string{mergedNotes, upperNotes}, "PUMP", "pump gas", "pump oil", "PUMP GAS", "PUMP"},
		{[]string{mergedNotes, upperNotes}, "PUMP 7", "pump 7 gas", "pump 7" + strings.Repeat(" oil", 100), "PUMP 7 GAS", "PUMP 7"},
		{[]string{mergedTags, upperTags}, []any{}, []any{"gas"}, []any{"oil"}, []any{"GAS"}, []any{}},
	} {
		for n := range 4 {
			isSame, hasBase, c := n&1 == 0, n&2 == 0, newCrew(map[string]any{}, s.versions...)
			c.write(c.tablet("cy", 2), "update", map[string]any{"f": s.start})
			bo, hers := c.tablet("bo", 2), map[bool]any{true: s.same, false: s.other}[isSame]
			if hasBase {
				c.write(c.tablet("ana", 1), "update", map[string]any{"f": hers})
			} else {
				ops := must.Get(c.Translator().Resolve(1, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"f": hers}}}))
				c.position++
				must.Get(c.Edit(ops, &lens.Origin{Seen: bo.seen, Revision: 2, Stamp: lens.Stamp{Position: c.position, Version: 1, Author: "ana"}}))
			}
			c.draft(bo, s.his, false)
			c.draft(bo, s.after, false)
			if c.isTold("ana") != isSame || len(c.shown) > 1 {
				t.Errorf("Ana writes %.20v (with a base: %v), and there are %d conflicts", hers, hasBase, len(c.shown))
			}
		}
	}
}

// Ana's two tabs change the parts in turn, and miss Bo's edit. Her last write has seen both of her own, and removes one of two equal parts, as he did.
func TestAClashIsToldThoughTheLastTwoWritesWereItsAuthorsOwn(t *testing.T) {
	parts := func(counts ...int) map[string]any {
		var items []any
		for i, count := range counts {
			items = append(items, slices.Repeat([]any{fmt.Sprint("part ", i)}, count)...)
		}
		return map[string]any{"f": items}
	}
	for merges := range 2 { // how many of her writes come between, and merge
		c := newCrew(parts(2, 1, 1), "{create: c, fields: {f: {type: array, of: string, merge: list}}}")
		seen := c.position
		c.write(c.tablet("bo", 1), "update", parts(1, 1, 1))
		write := func(launch uint64, base, set map[string]any, follows ...lens.Followed) {
			ops := must.Get(c.Translator().Resolve(1, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r", Set: set, Base: base}}))
			ops[0].Follows = lens.MakeFollows(follows...)
			c.position++
			stamp := lens.Stamp{Position: c.position, Version: 1, Author: "ana", Launch: launch, Seq: c.position}
			c.shown = c.Translator().Unmerged(must.Get(c.Edit(ops, &lens.Origin{Seen: seen, Revision: 1, Stamp: stamp}))...)
		}
		write(1, parts(2, 1, 1), parts(2, 2, 1))
		first := lens.Followed{Launch: 1, Seq: c.position, Shown: true}
		write(2, parts(2, 1, 1), parts(2, 1, 2))
		for n := range merges {
			write(2, parts(2, 2, 2+n), parts(2, 2, 3+n), first)
		}
		if write(2, parts(2, 2, 2+merges), parts(1, 2, 2+merges), first); !c.isTold("bo") {
			t.Errorf("after %d merges the parts are %v, and Bo is not told", merges, c.tablet("", 1).read()["f"])
		}
	}
}

// Bo cuts a word in an edit that is rejected. He writes it again and cuts it again, and has missed more words of Ana's than a text remembers.
// If he only types a word and deletes it, nothing is in doubt.
func TestAWordThatIsCutAgainGoesThoughTheTextHasForgottenAnAddition(t *testing.T) {
	for name, c := range map[string]struct {
		hers       []string
		isRejected bool
		end        string
	}{
		"long words":   {numbered(strings.Repeat("o", 1000), 20), true, "19 pump"},
		"no rejection": {numbered(strings.Repeat("o", 1000), 20), false, "19 pump leaks"},
		// The merge matches no words across so many, and so takes his for a second copy.
		"many words": {numbered("word", 4000), true, "99 pump leaks"},
	} {
		crew := newCrew(map[string]any{"f": "pump leaks"}, mergedNotes, upperNotes)
		bo := crew.tablet("bo", 2)
		crew.write(crew.tablet("ana", 1), "update", map[string]any{"f": strings.Join(c.hers, " ") + " pump leaks"})
		if c.isRejected {
			crew.draft(bo, "PUMP", true)
			crew.draft(bo, "PUMP LEAKS", false)
			crew.draft(bo, "PUMP", false)
		} else {
			crew.write(bo, "update", map[string]any{"f": "PUMP LEAKS GAS"})
			crew.draft(bo, "PUMP LEAKS GAS OIL", false)
			crew.draft(bo, "PUMP LEAKS", false)
		}
		if notes := crew.tablet("", 1).read()["f"].(string); !strings.HasSuffix(notes, c.end) || (len(crew.shown) > 0) != c.isRejected {
			t.Errorf("%s: the notes end in %q, and there are %d conflicts", name, notes[len(notes)-20:], len(crew.shown))
		}
	}
}

// Ana and Bo add one word, in two spellings. Cy then adds more words than a text remembers, and Bo, who has seen neither, takes his back.
func TestToTakeBackARespelledWordThatTheTextHasForgottenIsAConflict(t *testing.T) {
	c := newCrew(map[string]any{"f": "pump"}, mergedNotes, upperNotes)
	bo := c.tablet("bo", 1)
	c.draft(c.tablet("ana", 2), "PUMP GAS", false)
	c.draft(bo, "pump gas", false)
	c.draft(c.tablet("cy", 2), strings.Join(numbered("WORD", 4000), " ")+" PUMP GAS", false)
	if c.draft(bo, "pump", false); !strings.Contains(c.tablet("", 1).read()["f"].(string), "gas") && len(c.shown) == 0 {
		t.Error("the word goes, with no conflict")
	}
}
