package resolve_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

func TestAKeepThatReturnsIsRejectedIfItsConflictHasGainedAField(t *testing.T) {
	h := newLostHistory()
	must.Get(h.cy.Edit(1, update("jobs", "j", values{"status": "paused"}), false))
	must.Get(h.ana.Edit(1, update("jobs", "j", values{"status": "done", "address": "Ash|Dover|10"}), false))
	saveKnowingly(h.bo, "j", values{"status": "begun", "address": "Oak|Dover|10"})
	h.cy.Sync()
	h.ana.Sync()
	h.bo.Sync()
	for key, c := range h.bo.Conflicts {
		if c.Lost.Author == "bo" && c.Won.Author == "ana" { // it has only the address, since his status had lost to Cy's
			must.Get(h.bo.Settle(1, key, c.ID(), true))
		}
	}
	h.bo.Sync()
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != "done" || job["address"] != "Oak|Dover|10" {
		t.Fatalf("before the restore, the job is %v", job)
	}
	h.restore("cab")
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != "done" || job["address"] != "Ash|Dover|10" {
		t.Fatalf("after the restore, the job is %v", job)
	}
	if verdict := h.bo.Edits[len(h.bo.Edits)-1].Verdict; verdict.Code != lens.ConflictClosed {
		t.Fatalf("the verdict on the keep is %v", verdict)
	}
	h.bo.Sync()
	for key, c := range h.bo.Conflicts {
		if c.Lost.Author == "bo" && c.Won.Author == "ana" { // it is still open, since it now has his status
			must.Get(h.bo.Settle(1, key, c.ID(), true))
		}
	}
	h.bo.Sync()
	if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != "begun" || job["address"] != "Oak|Dover|10" {
		t.Errorf("once Bo has kept his side again, the job is %v, and the conflicts are %v", job, h.conflicts())
	}
}

// Cy's edit is first applied after the restore, and so ranks after Ana's. It loses to Bo's all the same, since he may have read it.
func TestAKeepThatReplacesAnotherValueThanTheWinnersIsAConflict(t *testing.T) {
	h := newLostHistory()
	keep := func(d *story.Device, against, want string) {
		t.Helper()
		d.Sync()
		for key, c := range d.Conflicts {
			if c.Lost.Author == d.Name && c.Won.Author == against {
				must.Get(d.Settle(1, key, c.ID(), true))
			}
		}
		d.Sync()
		if job, _ := h.server.Public.Get(1, "jobs", "j"); job["status"] != want {
			t.Fatalf("after a keep by %s, the job is %v, and the conflicts are %v", d.Name, job, h.conflicts())
		}
	}
	must.Get(h.cy.Edit(1, update("jobs", "j", values{"status": "paused"}), false))
	saveKnowingly(h.ana, "j", values{"address": "Ash|Dover|10"})
	saveKnowingly(h.bo, "j", values{"status": "begun"})
	must.Get(h.ana.Edit(1, update("jobs", "j", values{"status": "done"}), false))
	h.ana.Sync()
	h.restore("cba")
	keep(h.cy, "bo", "paused")
	keep(h.ana, "cy", "done")
}
