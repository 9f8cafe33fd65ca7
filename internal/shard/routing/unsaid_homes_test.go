package routing_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// withPassedJob returns a tablet of b, with the cursor of its download. The job j has since passed through b on its way from a to c.
func withPassedJob(t *testing.T) (n *node, cy *tablet, before lens.Cursor) {
	n, _ = withJobs(t)
	cy = n.tablet("cy", b)
	cy.push(cy.edit(create("hers", "")))
	n.do(b, func(tx *lead.Tx) { before = lens.Cursor{Epoch: tx.Epoch(), Position: tx.Head()} })
	n.moveJob("j", a, b)
	n.moveJob("j", b, c)
	return n, cy, before
}

func (n *node) expireHistories(space string) {
	n.do(space, func(tx *lead.Tx) { tx.RaiseHistoryFloor(tx.Head()) })
}

func TestAHomeIsSuppliedInASpaceThatIsOlderThanTheRetention(t *testing.T) {
	n, cy, _ := withPassedJob(t)
	n.expireHistories(b)
	n.expect(cy.push(cy.edit(update("j", `"title": "Pump 7"`)), cy.edit(named("create", "readings", "r", `"job": "j"`))), "ok@c ok@c")
	n.expect(n.reading(c), "j <nil> <nil>")
}

func TestAnEditToAFormerRecordOfTheSpaceLeavesItsNamesakeAlone(t *testing.T) {
	for _, loss := range []string{"expiry", "restore"} {
		t.Run(loss, func(t *testing.T) {
			n, cy, seen := withPassedJob(t)
			if loss == "expiry" {
				n.expireHistories(b)
			} else {
				seen.Epoch--
			}
			edit := cy.edit(update("j", `"title": "Hers"`))
			edit.Ops[0].Seen.Cursor = seen
			n.expect(cy.push(edit), "record_missing")
			n.expect(n.field(c, "j", "title"), "<nil>")
		})
	}
}

// A leader of release 0.4 would reject the update if it came again, although it had been applied. It would find the reading's verdict.
func TestOnlyAParentsHomeIsSuppliedWhileSomeNodeRunsAnEarlierRelease(t *testing.T) {
	n, cy, _ := withPassedJob(t)
	n.isGateShut = true
	edit := cy.edit(update("j", `"title": "Pump 7"`))
	n.expect(cy.push(edit, cy.edit(named("create", "readings", "r", `"job": "j"`))), "record_missing ok@c")
	n.isGateShut = false
	n.expect(cy.push(cy.retry(edit.Ops)), "ok@c")
}

// Each edit means a job of b's own, which a restore has lost.
func TestAHomeThatWasSaidIsNeverReplaced(t *testing.T) {
	t.Run("by the space that keeps the edit", func(t *testing.T) {
		n, _ := withJobs(t)
		cy := n.tablet("cy", c)
		edit := cy.edit(update("j", `"title": "Hers"`))
		edit.Ops[0].Home, cy.CanWrite = b, func(string) bool { return true }
		n.expect(cy.push(edit), "record_missing@b")
		n.moveJob("j", a, b)
		n.expect(codes(cy.submit(n.kept(b)[0].Again(b, n.Translator(), false))), "record_missing")
		n.expect(n.field(b, "j", "title"), "<nil>")
	})
	t.Run("if its author had a copy", func(t *testing.T) {
		n, cy, seen := withPassedJob(t)
		edit := cy.edit(update("j", `"title": "Hers"`))
		edit.Ops[0].Seen.Cursor = seen
		n.expect(cy.push(edit), "record_missing")
	})
	t.Run("if it was applied before the namesake came", func(t *testing.T) {
		n, cy, first := withPassedJob(t)
		edit := cy.edit(update("j", `"title": "Hers"`))
		first.Epoch--
		edit.Ops[0].Again = &lens.Again{Key: edit.Key(0), First: first, Former: []lens.Cursor{first}}
		n.expect(cy.push(edit), "record_missing")
	})
}
