package decide_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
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

// An earlier release has left receipts, and no note of the device that they were for.
func TestAnotherUserOfADeviceGetsTheVerdictsOfAnEarlierRelease(t *testing.T) {
	r := newRig(t, quota.Default)
	cleo, tablet := r.tablet("cleo"), r.tablet("ana")
	r.expect(cleo.push(cleo.edit(create("a", `"title": "Valve"`))), "1")
	r.Do(crew, func(tx *lead.Tx) { decide.AdoptWriter(tx, "ana", tablet.writer, 2, nil, 1000) })
	tablet.Subject = "bo"
	r.Do(crew, (*lead.Tx).DropMemos) // as a new leader has none
	r.expect(tablet.push(tablet.edit(create("b", `"title": "Pump"`))), "1")
}

func TestAnotherDeviceWithTheSameWriterInheritsNothing(t *testing.T) {
	r := newRig(t, quota.Default)
	ana, bo := r.tablet("ana"), r.tablet("bo")
	bo.writer = ana.writer
	r.expect(ana.push(ana.edit(create("a", `"title": "Valve"`))), "1")
	r.Do(crew, (*lead.Tx).DropMemos)
	r.expect(bo.push(bo.edit(create("b", `"title": "Pump"`))), "2")
}
