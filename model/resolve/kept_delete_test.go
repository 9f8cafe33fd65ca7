package resolve_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Ana deletes a job and undeletes it, which undoes Cy's delete too. Cy then keeps his side.
func TestAKeptDeleteTellsEverybodyWhoseWorkItHides(t *testing.T) {
	for when, want := range map[string][]string{
		"before Cy looks":    nil,
		"before his delete":  {"bo 1 lost to cy"},
		"after his delete":   {"bo 1 lost to cy"},
		"after the undelete": {"bo 1 lost to cy"},
		"after he has kept":  {"bo 1 lost to cy"},
	} {
		t.Run("Bo works "+when, func(t *testing.T) {
			h := newLostHistory()
			at := func(now string) {
				if now == when {
					must.Get(h.bo.Edit(1, update("jobs", "j", values{"status": "done"}), false))
					h.bo.Sync()
				}
			}
			at("before Cy looks")
			h.cy.Sync()
			job := func(op string) []lens.NamedOp { return []lens.NamedOp{{Op: op, Collection: "jobs", ID: "j"}} }
			must.Get(h.cy.Edit(1, job("delete"), false))
			must.Get(h.ana.Edit(1, job("delete"), false))
			must.Get(h.ana.Edit(1, job("restore"), false))
			at("before his delete")
			h.cy.Sync()
			at("after his delete")
			h.ana.Sync()
			at("after the undelete")
			h.cy.Sync()
			if got := h.conflicts(); !slices.Equal(got, []string{"cy 1 lost to ana"}) {
				t.Fatalf("before the keep, the conflicts are %v", got)
			}
			for key, c := range h.cy.Conflicts {
				must.Get(h.cy.Settle(1, key, c.ID(), true))
			}
			at("after he has kept")
			h.cy.Sync()
			if got, jobs := h.conflicts(), h.server.Public.List(1, "jobs"); !slices.Equal(got, want) || len(jobs) > 0 {
				t.Errorf("the conflicts are %v, and the jobs are %v", got, jobs)
			}
		})
	}
}

func TestAKeptDeleteTellsNobodyWhomItHadSeenAlthoughItsHistoryIsTrimmed(t *testing.T) {
	h := newLostHistory()
	saveKnowingly(h.bo, "j", values{"status": "done"})
	h.cy.Sync()
	for _, op := range []string{"delete", "restore"} {
		must.Get(h.ana.Edit(1, []lens.NamedOp{{Op: op, Collection: "jobs", ID: "j"}}, false))
	}
	saveJob(h.cy, 1, "delete", nil)
	h.ana.Sync()
	h.server.Trim(h.server.Head().Position)
	h.cy.Sync()
	for key, c := range h.cy.Conflicts {
		must.Get(h.cy.Settle(1, key, c.ID(), true))
	}
	h.cy.Sync()
	if got, jobs := h.conflicts(), h.server.Public.List(1, "jobs"); len(got)+len(jobs) > 0 {
		t.Errorf("the conflicts are %v, and the jobs are %v", got, jobs)
	}
}
