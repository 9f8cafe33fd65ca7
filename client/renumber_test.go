package client

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/schema"
	"github.com/shapeshift-sync/shapeshift/schema/migration"
	"github.com/shapeshift-sync/shapeshift/value"
	"github.com/shapeshift-sync/shapeshift/wire"
)

// bundle returns a version of Fernhollow, or of what further files add to it.
func bundle(t testing.TB, version uint32, further ...string) schema.Bundle {
	catalog, err := migration.Catalog(append([]string{"../examples/fernhollow/migrations"}, further...)...)
	if err != nil {
		t.Fatal(err)
	}
	return catalog.Bundle(version)
}

// offline opens a device whose server the test plays.
func offline(t testing.TB, storage Storage, app schema.Bundle, spaces ...string) *Client {
	c, err := Open(Config{Network: session.Network{URLs: []string{"http://unused"}}, Offline: true,
		Bundle: app, Storage: storage, Spaces: spaces})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func create(t testing.TB, s *Space, set map[string]any) {
	if _, err := s.Create("inspections", "i1", set); err != nil {
		t.Fatal(err)
	}
}

// queued returns a device that has made so many edits to one space, and has sent none.
func queued(t *testing.T, count int) (*Client, []*Edit) {
	c := offline(t, NewMemory(), bundle(t, 1), "a:b")
	for range count {
		create(t, c.Space("a:b"), map[string]any{"title": "Valve"})
	}
	return c, c.Pending()
}

func answer(t testing.TB, c *Client, e *Edit, outcome wire.Outcome) {
	run := wire.Run{Space: e.Space, Edits: wire.Edits{Count: 1}}
	run.Launch, run.Seq = e.Number()
	if err := (*device)(c).Outcome(&run, &outcome); err != nil {
		t.Fatal(err)
	}
}

// Closing up the hole would give an edit the number that another copy of the device gives its neighbour.
func TestRenumberingStopsAtAHoleAndIsNeverContinued(t *testing.T) {
	c, edits := queued(t, 5)
	old, _ := edits[0].Number()
	answer(t, c, edits[3], wire.Outcome{Rejections: []wire.Rejection{{Seq: 4, Count: 1, Code: "invalid"}}})
	answer(t, c, edits[1], wire.Outcome{Status: wire.Gap, Next: 1})
	moved := session.Relaunch(old, 2)
	for i, want := range map[int][2]uint64{1: {moved, 1}, 2: {moved, 2}, 4: {old, 5}} {
		if launch, seq := edits[i].Number(); [2]uint64{launch, seq} != want {
			t.Errorf("edit %d is number %d of %d, want %v", i+1, seq, launch, want)
		}
	}
	next, err := c.Space("a:b").Delete("inspections", "i1")
	if err != nil {
		t.Fatal(err)
	}
	if launch, seq := next.Number(); launch == old || launch == moved || seq != 1 {
		t.Errorf("a new edit is number %d of %d", seq, launch)
	}
	if got := session.Relaunch(value.MaxSafeInt, 2); got != 1 {
		t.Errorf("launch %d follows the last", got)
	}
}

func TestAnAppliedEditStaysInACopyWhoseFeedIsDenied(t *testing.T) {
	c, edits := queued(t, 1)
	answer(t, c, edits[0], wire.Outcome{Through: 1})
	if err := (*device)(c).Denied(&wire.Denied{Space: "a:b", Reason: "no access"}); err != nil {
		t.Fatal(err)
	}
	if record, _ := c.Space("a:b").Get("inspections", "i1"); record == nil {
		t.Error("the device no longer shows its own edit")
	}
}
