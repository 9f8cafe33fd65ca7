package space

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These tests show bugs that are still open. See the known issues in the README.

// An edit is held by a broken rule, and the office then deletes its job. Once the rule is mended the edit is rejected and
// kept, but the office is not told that its delete has turned work away (P12).
func TestADeleterIsToldOfAHeldEditThatItsDeleteTurnsAway(t *testing.T) {
	y := startYard(t, "j")
	y.publishRules(riskyNotes)
	y.gets(lens.RuleUndecided, van, crew, y.edit(crew, note("j", "held")))
	y.gets("", office, crew, y.edit(crew, remove("j")))
	before := y.head()
	if y.mend(); y.keptIn(crew)[0].Code != lens.RecordDeleted || y.head() == before {
		must.KnownBug(t, "the edit is %s, and the log has %d more entries", y.keptIn(crew)[0].Code, y.head()-before)
	}
}

// A create is held, and so is the edit that follows it. An admin applies the create by hand. The second edit could now be
// applied, but it waits until the catalog next changes. It is kept meanwhile.
func TestAHeldEditIsDueOnceTheCreateThatItAwaitsIsApplied(t *testing.T) {
	y, rule := startYard(t), `{name: risky, collection: inspections, on: create, allow: 100 / after.risk > 1}`
	y.publishRules(rule)
	y.gets(lens.RuleUndecided, van, crew, y.edit(crew, op("create", "inspections", "j", map[string]any{"risk": 0})))
	y.gets(lens.RuleUndecided, van, crew, y.edit(crew, note("j", "next")))
	y.mend(rule)
	if rejections := y.reapply(crew, y.keptIn(crew)[0]); rejections != nil {
		t.Skip(rejections)
	}
	if held := must.Get(ReadHeld.Answer(must.Get(y.Query(must.Get(ReadHeld.Query(HeldQuestion{})))))); len(held.Edits) == 0 {
		must.KnownBug(t, "the second edit is not tried again")
	}
}
