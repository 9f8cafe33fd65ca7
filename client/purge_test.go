package client

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestNoChildShowsWithoutItsErasedParent(t *testing.T) {
	storage := NewMemory()
	c := offline(t, storage, bundle(t, 5), "a:b")
	space := c.Space("a:b")
	hear := func(author string, ops ...lens.Op) {
		must.Do(t, (*device)(c).Change(&wire.Change{Space: "a:b", Position: space.Cursor() + 1, Author: author, Version: 5,
			Edits: wire.MakeEdits(string((&wire.Edit{Ops: ops}).Append(nil)))}))
	}
	shows := func(when string, s *Space, want int) {
		if got := append(s.List("inspections"), s.List("photos")...); len(got) != want {
			t.Errorf("%s, the device shows %v", when, got)
		}
	}
	creates := must.Get(c.translator.Resolve(5, []lens.NamedOp{
		{Op: "create", Collection: "inspections", ID: "x", Set: map[string]any{"title": "Valve"}},
		{Op: "create", Collection: "photos", ID: "sent", Set: map[string]any{"inspection_id": "x", "url": "a"}},
	}))
	purge := func(op lens.Op) lens.Op { return lens.Op{Kind: lens.Purge, Table: op.Table, ID: op.ID} }
	hear("office", creates...)
	must.Get(space.Create("photos", "pending", map[string]any{"inspection_id": "x", "url": "b"}))
	must.Get(space.Restore("inspections", "x"))
	shows("at first", space, 3)

	hear("office", purge(creates[0])) // it was an update
	shows("before the erasure", space, 0)
	shows("at a launch", offline(t, storage, bundle(t, 5), "a:b").Space("a:b"), 0)
	hear("", purge(creates[0]), purge(creates[1]))
	shows("after the erasure", space, 0)
	for key := range space.replica.All {
		t.Errorf("it still holds %v", key)
	}
}

// A job has come with a photo, and its erasure has emptied its arrival. The photo is erased later, or was given to another job.
func TestNoChildShowsWithoutAParentWhoseArrivalHasBeenErased(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 5), "a:b")
	space := c.Space("a:b")
	hearMove := func(ops ...lens.Op) {
		must.Do(t, (*device)(c).Change(&wire.Change{Space: "a:b", Position: space.Cursor() + 1, Via: "a:c", Version: 5,
			Edits: wire.MakeEdits(string((&wire.Edit{Ops: ops}).Append(nil)))}))
	}
	creates := must.Get(c.translator.Resolve(5, []lens.NamedOp{
		{Op: "create", Collection: "inspections", ID: "x", Set: map[string]any{"title": "Valve"}},
		{Op: "create", Collection: "photos", ID: "p", Set: map[string]any{"inspection_id": "x", "url": "a"}},
	}))
	purge := func(op lens.Op) lens.Op { return lens.Op{Kind: lens.Purge, Table: op.Table, ID: op.ID} }
	photo := new(lens.Carried)
	c.translator.Apply(&photo.Record, &creates[1], 1, &lens.Origin{Stamp: lens.Stamp{Position: 1, Version: 5}}, nil)
	hearMove(purge(creates[0]), lens.Op{Kind: lens.Arrive, Table: creates[1].Table, ID: "p", Carried: photo})
	if got := append(space.List("inspections"), space.List("photos")...); len(got) > 0 {
		t.Errorf("the device shows %v", got)
	}
	hearMove(purge(creates[0]), purge(creates[1]))
	for key := range space.replica.All {
		t.Errorf("once both have left, it still holds %v", key)
	}
}

// The erasure has emptied a change to the job, and so the device has only a tombstone when the job leaves.
func TestNoPendingChildShowsOfARecordThatWasChangedAndThenMovedAway(t *testing.T) {
	c := offline(t, NewMemory(), bundle(t, 5), "a:b")
	space := c.Space("a:b")
	hear := func(author, via string, op lens.Op) {
		must.Do(t, (*device)(c).Change(&wire.Change{Space: "a:b", Position: space.Cursor() + 1, Author: author, Via: via, Version: 5,
			Edits: wire.MakeEdits(string((&wire.Edit{Ops: []lens.Op{op}}).Append(nil)))}))
	}
	create := must.Get(c.translator.Resolve(5, []lens.NamedOp{{Op: "create", Collection: "inspections", ID: "x", Set: map[string]any{"title": "Valve"}}}))[0]
	create.Meant = create.Meant.WithRecord(lens.Named{Identity: lens.NewIdentity(7), New: true})
	hear("office", "", create)
	must.Get(space.Create("photos", "pending", map[string]any{"inspection_id": "x", "url": "b"}))
	purge := lens.Op{Kind: lens.Purge, Table: create.Table, ID: "x"}
	hear("office", "", purge)
	hear("", "a:c", purge)
	if got := space.List("photos"); len(got) > 0 {
		t.Errorf("the device shows %v", got)
	}
}
