package client

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAChangeOfTheCatalogHasHeldEditsAskedAbout(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 1), here)
	must.Do(t, answer(c, create(t, c.Space(here), fields{"title": "Valve"}), wire.Verdict{Code: lens.RuleUndecided}))
	first := must.Get(migration.Catalog("../examples/fernhollow/migrations")).Entries()[0]
	must.Do(t, (*device)(c).Catalog(string(must.Get(json.Marshal(first)))))
	for limit := time.Now().Add(time.Minute); len(locked(c, &c.held)) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("the held edit is not due to be sent again")
		}
	}
}

func TestAReleaseHasHeldEditsAskedAbout(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 1), here)
	e := create(t, c.Space(here), fields{"title": "Valve"})
	must.Do(t, answer(c, e, wire.Verdict{Code: lens.RuleUndecided}))
	release := wire.AppendEffect(&lens.Effect{Kind: lens.Release, Record: e.edit.Ops[0].Address}, nil)
	results := string(wire.AppendOnlyResult(nil, 1, release))
	change := wire.Change{
		Space: here, Position: 3, Skipped: 2, Epoch: firstEpoch, Time: wire.MakeMark(0, 0, false),
		Edits: wire.MakeEdits(""), Results: wire.Packed{Size: len(results), Data: results},
	}
	must.Do(t, (*device)(c).Snapshot(&wire.Snapshot{Space: here, First: true, Resume: "more", Log: string(wire.AppendFrame(nil, &change))}))
	must.Do(t, (*device)(c).Snapshot(&wire.Snapshot{Space: here, Cursor: 3, Time: change.Time}))
	if len(locked(c, &c.held)) == 0 {
		t.Fatal("the held edit is not due to be sent again")
	}
}

func TestADownloadHasHeldEditsAskedAbout(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 1), here)
	e := create(t, c.Space(here), fields{"title": "Valve"})
	must.Do(t, answer(c, e, wire.Verdict{Code: lens.RecordMissing, Reason: lens.AwaitsReturn}))
	colleague := offline(t, NewMemory(), bundle(t, 1), here)
	created := logged(c, here, create(t, colleague.Space(here), fields{"title": "Pump"}))
	must.Do(t, (*device)(c).Snapshot(&wire.Snapshot{Space: here, First: true, Resume: "more", Log: string(wire.AppendFrame(nil, created))}))
	must.Do(t, (*device)(c).Snapshot(&wire.Snapshot{Space: here, Cursor: 3}))
	over, cancel := context.WithCancel(t.Context())
	if cancel(); c.awaitHeld(over) == nil {
		t.Fatal("a sync would not wait for news of the held edit")
	}
	must.Do(t, answer(c, e, wire.Verdict{At: lens.Cursor{Epoch: firstEpoch, Position: 3}}))
	if err := c.awaitHeld(over); err != nil || len(c.Rejected()) > 0 {
		t.Fatalf("the released edit is still awaited or listed: %v", err)
	}
}

// A question goes ahead of the queue, and its record may be in a space that does not answer.
func TestADownloadWithoutItsRecordsLeavesAHeldEditAlone(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 1), here, there)
	must.Do(t, answer(c, create(t, c.Space(here), fields{"title": "Valve"}), wire.Verdict{Code: lens.RuleUndecided}))
	for _, space := range []string{there, here} {
		must.Do(t, (*device)(c).Snapshot(&wire.Snapshot{Space: space, First: true, Cursor: 3}))
		if len(locked(c, &c.held)) > 0 {
			t.Fatalf("after a download of %s, the held edit is due to be sent again", space)
		}
	}
}

func TestAHoldThatADownloadHasOvertakenIsNotListed(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 1), here)
	e := create(t, c.Space(here), fields{"title": "Valve"})
	must.Do(t, answer(c, e, wire.Verdict{Code: lens.RuleUndecided}))
	retry := must.Get(c.Retry(e))
	// The release is logged under the first number, so only the record's list of writers ties it to the retry, as in a page.
	released := logged(c, here, retry)
	released.Seq--
	must.Do(t, (*device)(c).Change(released))
	must.Do(t, answer(c, retry, wire.Verdict{Code: lens.RuleUndecided}))
	if len(c.Rejected())+len(c.Pending()) > 0 {
		t.Fatalf("%d edits are rejected, and %d pending", len(c.Rejected()), len(c.Pending()))
	}
}
