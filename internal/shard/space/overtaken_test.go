package space

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var backlogs = flag.Uint64("backlogs", 100, "how many random backlogs have a held edit to a text")

const shouting = "{convert: inspections.f, to: {f: string}, up: f.upperAscii(), down: f.lowerAscii()}"

func TestAHeldEditEndsWithTheTextThatItsDeviceLastShowed(t *testing.T) {
	for seed := range *backlogs {
		t.Run(fmt.Sprint("plain ", seed), func(t *testing.T) { playHeldBacklog(t, seed) })
		t.Run(fmt.Sprint("behind a lens ", seed), func(t *testing.T) { playHeldBacklog(t, seed, shouting) })
	}
}

// After a move the log cannot be followed. The text must still have the words that its device last showed, in their order, or else somebody is told.
func TestAHeldEditMiscountsNoWordInSilenceThoughItsRecordHasMoved(t *testing.T) {
	for seed := range *backlogs {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			y, last, story := sendHeldBacklog(t, seed, []string{shouting}[:seed%2]...)
			y.tour("j", crew, otherCrew)
			y.mend()
			got, isKept := y.field(otherCrew, "j", "f"), slices.ContainsFunc(y.keptIn(crew), func(k *Kept) bool { return k.Reapplied == 0 })
			if isKept || !slices.Equal(strings.Fields(got), strings.Fields(last)) && len(y.conflictsIn(otherCrew)) == 0 {
				t.Errorf("%sends as %q", story, got)
			}
		})
	}
}

// toldAfterAMove moves the record of a held edit and mends the rule. The edit must then be applied. It reports whether there is a conflict.
func toldAfterAMove(t *testing.T, y *yard) bool {
	t.Helper()
	y.tour("j", crew, otherCrew)
	y.mend()
	if kept := y.keptIn(crew)[0]; kept.Reapplied == 0 {
		t.Fatalf("the edit is kept as %s", kept.Code)
	}
	y.holds(otherCrew, "j", "notes", "held")
	return len(y.conflictsIn(otherCrew)) > 0
}

func TestAHeldEditIsAConflictIfItsRecordHasMovedAndItsWordsAreInDoubt(t *testing.T) {
	for last, isInDoubt := range map[string]bool{
		"Seal is very very worn": true, "Seal is very badly worn": true, "Seal is very wet": true, "Seal is worn": false, "Seal is very worn and is wet": false,
	} {
		y := holdFirst(t, mergedText, "Seal is worn", "Seal is very worn", last)
		before := y.field(crew, "j", "f")
		if isTold := toldAfterAMove(t, y); isTold != isInDoubt {
			t.Errorf("after %q the conflicts are %v", last, y.conflictsIn(otherCrew))
		} else if isTold && y.conflictsIn(otherCrew)[0].Lost.Value.Text() != before {
			t.Errorf("after %q the conflicts are %v, and the text was %q", last, y.conflictsIn(otherCrew), before)
		}
		y.holds(otherCrew, "j", "f", last)
	}
}

// The record has left before the edits come, so both follow it, and their words are in no doubt.
func TestAHeldEditThatWasLateEndsAsItsDeviceLastShowed(t *testing.T) {
	y := startYardOf(t, "{create: inspections, fields: {notes: string, risk: int, f: {"+mergedText+"}}}")
	y.send(office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"risk": 0, "f": "Seal is worn"})))
	y.publishRules(riskyNotes)
	first := y.edit(crew, rewriting("Seal is worn", "Seal is very worn", "notes", "held"))
	second := onTopOf(1, y.edit(crew, rewriting("Seal is very worn", "Seal is very very worn")))
	y.tour("j", crew, otherCrew)
	y.gets(lens.RuleUndecided, van, crew, first)
	y.gets("", van, crew, second)
	y.mend()
	if y.holds(otherCrew, "j", "notes", "held"); y.field(otherCrew, "j", "f") != "Seal is very very worn" || len(y.conflictsIn(otherCrew)) > 0 {
		t.Errorf("the text is %q, and the conflicts are %v", y.field(otherCrew, "j", "f"), y.conflictsIn(otherCrew))
	}
}

// The held edit adds "very". The next adds "wet" further on, and the last cuts the words between them.
func TestAHeldEditIsAConflictIfItsRecordHasMovedAndACutHasJoinedItsWordsToOthers(t *testing.T) {
	y := holdFirst(t, mergedText, "Seal is worn now", "Seal is very worn now", "Seal is very worn wet now", "Seal very wet now")
	if !toldAfterAMove(t, y) {
		t.Errorf("there is no conflict, and the text is %q", y.field(otherCrew, "j", "f"))
	}
}

func TestAHeldEditIsAConflictIfItsRecordHasMovedAndSoHasAWord(t *testing.T) {
	for name, texts := range map[string][]any{
		"in the held edit":       {"worn seal", "seal worn", "seal worn badly"},
		"in a later one":         {"a b c d", "a b new c d", "a c d b new"},
		"by a cut and a paste":   {"a b c", "a new b c", "new b c", "new b a c"},
		"by a paste and a cut":   {"a b c", "a new b c", "a new b a c", "new b a c"},
		"by a copy":              {"a b", "a new b", "a new", "old a a new"},
		"past a word that stays": {"a b c", "b a c", "b a new c"},
	} {
		t.Run(name, func(t *testing.T) {
			y := holdFirst(t, mergedText, texts...)
			if !toldAfterAMove(t, y) {
				t.Errorf("there is no conflict, and the text is %q", y.field(otherCrew, "j", "f"))
			}
		})
	}
}

// Unlike those of [sendHeldBacklog], these words seldom repeat, so many of the held edits are no conflict.
func TestAHeldEditMisplacesNoWordInSilenceThoughItsRecordHasMoved(t *testing.T) {
	for seed := range *backlogs {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 7))
			words := []string{"a", "b", "c", "d", "e", "f"}[:2+random.IntN(5)]
			texts := []any{strings.Join(words, " ")}
			for n := range 2 + random.IntN(3) {
				for i := range 1 + random.IntN(2) {
					word, at, how := fmt.Sprintf("new%d%d", n, i), random.IntN(len(words)+1), random.IntN(6)
					if at < len(words) && how < 3 { // it is cut, moved or copied
						word = words[at]
						if how < 2 {
							words = slices.Delete(words, at, at+1)
						}
					}
					if how > 0 {
						words = slices.Insert(words, random.IntN(len(words)+1), word)
					}
				}
				texts = append(texts, strings.Join(words, " "))
			}
			y := holdFirst(t, mergedText, texts...)
			isTold := toldAfterAMove(t, y)
			if got := y.field(otherCrew, "j", "f"); !slices.Equal(strings.Fields(got), words) && !isTold {
				t.Errorf("%q ends as %q", texts, got)
			}
		})
	}
}

func playHeldBacklog(t *testing.T, seed uint64, lenses ...string) {
	y, last, story := sendHeldBacklog(t, seed, lenses...)
	if y.mend(); y.field(crew, "j", "f") != last {
		t.Errorf("%sends as %q", story, y.field(crew, "j", "f"))
	}
}

// sendHeldBacklog has a device add and remove words that often repeat. Its first edit is held, and so are some of the others.
func sendHeldBacklog(t *testing.T, seed uint64, lenses ...string) (_ *yard, last, story string) {
	random, words := rand.New(rand.NewPCG(seed, 6)), []string{"a", "b", "a", "c"}
	texts := []string{strings.Join(words, " ")}
	y := startYardOf(t, append([]string{"{create: inspections, fields: {notes: string, risk: int, f: {" + mergedText + "}}}"}, lenses...)...)
	y.send(office, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"risk": 0, "f": texts[0]})))
	y.publishRules(riskyNotes)
	seen := y.edit(crew).Seen
	for n := range 2 + random.IntN(4) {
		for range 1 + random.IntN(2) {
			if at := random.IntN(len(words) + 1); at < len(words) && random.IntN(2) == 0 {
				words = slices.Delete(words, at, at+1)
			} else {
				words = slices.Insert(words, at, string(rune('a'+random.IntN(4))))
			}
		}
		texts = append(texts, strings.Join(words, " "))
		named, version, want := rewriting(texts[n], texts[n+1]), uint32(1), lens.Code("")
		if n == 0 || random.IntN(4) == 0 {
			named.Set["notes"], want = "held", lens.RuleUndecided
		} else if len(lenses) > 0 && random.IntN(2) == 0 {
			named, version = rewriting(strings.ToUpper(texts[n]), strings.ToUpper(texts[n+1])), 2
		}
		edit := wire.Edit{Seen: seen, Ops: must.Get(y.translator.Load().Resolve(version, []lens.NamedOp{named}))}
		if story += fmt.Sprintf("%q at %d %s\n", texts[n+1], version, want); n > 0 {
			edit = onTopOf(uint64(n), edit)
		}
		y.follow(batchOf(van, Run{Space: crew, Seq: uint64(n + 1), Version: version, Edits: wire.MakeEdits(string(edit.Append(nil)))}))
	}
	return y, texts[len(texts)-1], story
}

// The rule is mended while the device is still sending its backlog.
func TestAHeldEditWaitsIfItsDeviceWritesAfterTheLeaderHasReadIt(t *testing.T) {
	y := holdFirst(t, mergedText, "Seal is worn", "Seal is very worn")
	y.publishRules()
	held := must.Get(ReadHeld.Answer(must.Get(y.Query(must.Get(ReadHeld.Query(HeldQuestion{}))))))
	e, later := held.Edits[0], onTopOf(1, y.edit(crew, rewriting("Seal is very worn", "Seal is very very worn")))
	later.Seen = e.Position - 1
	y.gets("", van, crew, later)
	run := Run{Space: crew, Launch: RetryLaunch, Seq: 1, Version: 1, Again: e.Position, Overtaken: e.Overtaken, Edits: wire.MakeEdits(string(e.Body))}
	y.execute((&Batch{Subject: e.Subject, Author: e.Author, Caller: 1, Runs: []Run{run}, Retry: held.Revision}).Command())
	y.retryHeld()
	y.holds(crew, "j", "notes", "held")
	y.holds(crew, "j", "f", "Seal is very very worn")
}

// The second held edit starts from the text that the applied ones have left. As one cell with those, it would start from one that the record never had.
func TestAHeldEditDoesNotContinueALaterOneOfItsDevice(t *testing.T) {
	playHeldBacklog(t, 323, shouting)
}

// The device has learnt that its first edit is held. It writes the text on top of a second one, which is held too. Nothing has moved.
func TestAHeldEditIsAppliedThoughItsDeviceWritesOnTopOfAnother(t *testing.T) {
	y := holdFirst(t, mergedText, "the seal is worn", "the seal of the pump is worn")
	y.gets(lens.RuleUndecided, van, crew, y.edit(crew, change("j", map[string]any{"notes": "held too"})))
	later := onTopOf(2, y.edit(crew, rewriting("the seal is worn", "the seal is worn and wet")))
	later.Seen = y.keptIn(crew)[1].Position - 1
	y.gets("", van, crew, later)
	y.mend()
	y.holds(crew, "j", "f", "the seal of the pump is worn and wet")
}
