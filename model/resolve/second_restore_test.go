package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

func addUsed(d *story.Device, amount float64) {
	must.Get(d.Edit(1, []lens.NamedOp{{Op: "update", Collection: "jobs", ID: "j", Increment: map[string]float64{"used": amount}}}, false))
}

func usedOnShow(d *story.Device) any {
	job, _, _ := d.Get(1, "jobs", "j")
	return job["used"]
}

// newRetriedAddition has Bo add 10 and Ana 5. A restore loses both, her addition is rejected when it returns, and she retries it offline.
// The backup that it returns was made just after her addition, or else just before.
func newRetriedAddition(t *testing.T, isBackedUp bool) (*lostHistory, *story.Backup) {
	h := newLostHistory()
	addUsed(h.bo, 10)
	h.bo.Sync()
	newer := h.server.BackUp()
	addUsed(h.ana, 5)
	h.ana.Sync()
	if isBackedUp {
		newer = h.server.BackUp()
	}
	h.server.Restore(h.backup)
	h.ana.Send(h.ana.Unsent(), lens.RuleRefused)
	h.ana.Pull()
	h.ana.Retry(h.ana.Edits[0], 1)
	if used := usedOnShow(h.ana); used != 5.0 {
		t.Fatalf("the retry shows as %v", used)
	}
	return h, newer
}

func TestARetriedAdditionShowsOnceAfterASecondRestore(t *testing.T) {
	for name, isBackedUp := range map[string]bool{"the backup has it": true, "the backup lacks it": false} {
		t.Run(name, func(t *testing.T) {
			h, newer := newRetriedAddition(t, isBackedUp)
			h.server.Restore(newer)
			h.ana.Pull()
			pending := usedOnShow(h.ana)
			h.ana.Sync()
			if decided := usedOnShow(h.ana); pending != 15.0 || decided != 15.0 {
				t.Errorf("the sum showed as %v, and is now %v", pending, decided)
			}
		})
	}
}

// Cy's addition replaces the only cell that says how far the backup went.
func TestARetriedAdditionShowsOnceAlthoughItsSumHasBeenWrittenSince(t *testing.T) {
	h, newer := newRetriedAddition(t, true)
	h.server.Restore(newer)
	h.cy.Sync()
	addUsed(h.cy, 100)
	h.cy.Sync()
	h.ana.Pull()
	if used := usedOnShow(h.ana); used != 115.0 {
		t.Errorf("the sum shows as %v until the retry has its verdict", used)
	}
	h.ana.Sync()
	if used := usedOnShow(h.ana); used != 115.0 {
		t.Fatalf("the sum ends as %v", used)
	}
}

func TestARetriedAdditionStillShowsOnASumThatLacksItAndHasBeenWrittenSince(t *testing.T) {
	h, newer := newRetriedAddition(t, false)
	h.server.Restore(newer)
	h.cy.Sync()
	addUsed(h.cy, 100)
	h.cy.Sync()
	h.ana.Pull()
	if used := usedOnShow(h.ana); used != 115.0 {
		t.Errorf("the sum shows as %v", used)
	}
}
