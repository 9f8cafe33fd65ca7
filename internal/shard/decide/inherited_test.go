package decide_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

func TestAnotherUserOfADeviceGetsTheVerdictsThatItsEditsHaveHad(t *testing.T) {
	r := newRig(t, quota.Default)
	tablet := r.tablet("ana")
	first, refused := tablet.edit(create("a", `"title": "Valve"`)), tablet.edit(update("nowhere", `"title": "lost"`))
	last := tablet.edit(update("a", `"title": "Pump"`))
	r.expect(tablet.push(first, refused), "1 2:record_missing")

	tablet.Subject = "bo"
	r.expect(tablet.push(first), "1")
	for range 2 {
		r.expect(tablet.push(first, refused, last), "1 2:record_missing 3")
	}
}

func TestNobodyUsesUpTheNumbersOfAnothersWriter(t *testing.T) {
	r := newRig(t, quota.Default)
	ana, eve := r.tablet("ana"), r.tablet("eve")
	r.expect(ana.push(ana.edit(create("a", `"title": "Valve"`))), "1")
	eve.Author, eve.writer, eve.seq = ana.Author, ana.writer, ana.seq
	r.expect(eve.push(eve.edit(create("b", `"title": "Pump"`))), "2")
	r.expect(ana.push(ana.edit(create("c", `"title": "Seal"`))), "3")
}
