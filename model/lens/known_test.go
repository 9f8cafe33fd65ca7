package lens_test

import (
	"fmt"
	"math/rand/v2"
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

// The ids of parts that have no key come from what a wrong lens made of them. Two tablets measure one part, and the lens is then amended.
func TestAnAmendmentKeepsTheIdentityOfAnItemThatHasNoKey(t *testing.T) {
	versions := func(divisor string) *lens.Translator {
		return extend(schema.NewCatalog(), "{create: jobs, fields: {parts: {type: array, of: {sku: string, maker: string, lot: string, colour: string, mm: int}}}}",
			toCentimetres("jobs.parts", divisor), "{extract: jobs.parts, into: parts, parent: job}")
	}
	d, _ := playMeasures(versions("1.0"), false, 4)
	if d.SetTranslator(versions("10.0")); len(measures(d.State)) != 3 {
		must.KnownBug(t, "three parts read %q", measures(d.State))
	}
}

// Cy cuts a word and Ana writes it anew, in a version that spells it otherwise. Bo, who has seen neither edit, cuts it too.
func TestToCutARespelledWordThatWasWrittenAnewIsAConflict(t *testing.T) {
	c := newCrew(map[string]any{"f": "pump leaks"}, mergedNotes, upperNotes)
	bo := c.tablet("bo", 1)
	c.write(c.tablet("cy", 2), "update", map[string]any{"f": "PUMP"})
	c.write(c.tablet("ana", 2), "update", map[string]any{"f": "PUMP LEAKS"})
	c.write(bo, "update", map[string]any{"f": "pump"})
	if got := c.tablet("", 1).read()["f"]; got == "pump" && !c.isTold("ana") {
		must.KnownBug(t, "the notes are %q, with no conflict", got)
	}
}

// Bo cuts a word in an edit that is rejected. He writes it again and cuts it again, in edits that are applied and that miss one of Ana's.
func TestAWordThatIsCutAgainGoesThoughAColleagueHasWrittenMeanwhile(t *testing.T) {
	c := newCrew(map[string]any{"f": "Pump 7. Leaks."}, mergedNotes, markedNotes)
	bo := c.tablet("bo", 2)
	c.write(c.tablet("ana", 1), "update", map[string]any{"f": "Old Pump 7. Leaks."})
	c.draft(bo, "# Pump 7.", true)
	c.draft(bo, "# Pump 7. Leaks.", false)
	c.draft(bo, "# Pump 7.", false)
	if got := c.tablet("", 1).read()["f"]; got != "Old Pump 7." && len(c.shown) == 0 {
		must.KnownBug(t, "the notes are %q", got)
	}
}

// Only Ana's rejected edit ever had the seal, so Bo has lost nothing.
func TestOnlyItsAuthorIsToldOfAnItemThatComesAlongIntoAList(t *testing.T) {
	if told := carry(becomesList, []any{}, []any{map[string]any{"id": "hose", "qty": 1}}); len(told) > 1 {
		must.KnownBug(t, "%q are told", told)
	}
}

// A sum is too large for the int of one version. Somebody there who has seen everything writes it, on top of a pending edit.
func TestAWriteOnTopOfAnUntranslatedSumReadsAsWritten(t *testing.T) {
	var w world
	if evidence, broken := w.play(lenstest.SumsHistory(rand.New(rand.NewPCG(7708, 0)).IntN, 30))[aloneIsPlain]; broken {
		must.KnownBug(t, "%s", evidence)
	}
}
