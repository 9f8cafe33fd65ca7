package client_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These tests show bugs that are still open. See the known issues in the README.

// Ana's form shows a saw whose addition is then rejected. She saves it as worn, and retries the addition before that is sent.
func TestARetryWaitsForAPendingChangeToItsItem(t *testing.T) {
	crews(t)("in an old app", 1, 1, func(c *crew) {
		parts := func(note string) fields {
			return fields{"parts": []any{fields{"sku": "x", "note": "New"}, fields{"sku": "saw", "note": note}}}
		}
		must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: parts("New")},
			lens.NamedOp{Op: "update", Collection: jobs, ID: "k", Set: fields{"notes": "Any"}}))
		save := c.form(jobs, "j")
		must.Get(c.his.Create(jobs, "k", nil))
		c.sync(c.ana, c.bo)
		save(parts("Worn"))
		must.Get(c.ana.Retry(c.ana.Rejected()[0]))
		c.sync(c.ana)
		job, _ := c.hers.Get(jobs, "j")
		if saw := job["parts"].([]any)[1].(fields); saw["note"] == "Worn" {
			return
		}
		if conflicts := c.ana.Conflicts(); len(conflicts) < 2 {
			c.Fatalf("the retry has undone the change in silence: the conflicts are %v", conflicts)
		}
		must.KnownBug(c, "the parts are %v, and that is a conflict", job["parts"])
	})
}

// Ana's form shows notes that she wrote over Bo's. Her edit is rejected, and she dismisses it. The app keeps the form over a relaunch.
func TestAFormFromAnEarlierLaunchThatShowedADismissedEditIsNoConflict(t *testing.T) {
	crews(t)("with a write that she had seen", 1, 1, func(c *crew) {
		c.boWrites(jobs, "j", fields{"notes": "Seen"})
		must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"notes": "Refused"}},
			lens.NamedOp{Op: "update", Collection: jobs, ID: "missing", Set: fields{"notes": "Any"}}))
		save := c.form(jobs, "j")
		c.sync(c.ana)
		must.Do(c.T, c.ana.Dismiss(c.ana.Rejected()[0]))
		c.relaunch(1)
		save(fields{"notes": "Mine"})
		c.sync(c.ana)
		if c.holds(c.hers, jobs, "j", fields{"notes": "Mine"}); len(c.ana.Conflicts()) > 0 {
			must.KnownBug(c, "%v is listed as lost", c.ana.Conflicts()[0].Lost.Value)
		}
	})
}

// Ana's old app changes the street in an edit that will be rejected. After an upgrade she writes the same street, with her notes.
func TestAValueThatRepeatsAnotherVersionsPendingWriteIsWritten(t *testing.T) {
	crews(t)("a part of a split", 1, 2, func(c *crew) {
		must.Get(c.hers.Edit(lens.NamedOp{Op: "update", Collection: jobs, ID: "j", Set: fields{"address": "Oak, York"}},
			lens.NamedOp{Op: "update", Collection: jobs, ID: "missing", Set: fields{"notes": "Any"}}))
		c.relaunch(2)
		must.Get(c.hers.Update(jobs, "j", fields{"street": "Oak", "notes": "Mine"}))
		c.sync(c.ana, c.bo)
		if c.holds(c.his, jobs, "j", fields{"notes": "Mine"}); len(c.ana.Rejected()) != 1 {
			c.Fatalf("%d edits are rejected", len(c.ana.Rejected()))
		}
		if job, _ := c.his.Get(jobs, "j"); job["street"] != "Oak" {
			must.KnownBug(c, "the street is %v", job["street"])
		}
	})
}
