package client

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// If the pending edit is rejected, the next one replaces the colleague's title, and its author has never seen that.
func TestAnEditDoesNotClaimToHaveSeenWhatAPendingOneHid(t *testing.T) {
	c, theirs := offline(t, NewMemory(), bundle(t, 1), "a:b"), offline(t, NewMemory(), bundle(t, 1), "a:b").Space("a:b")
	receive := func(position uint64, e *Edit) {
		must.Do(t, (*device)(c).Change(&wire.Change{Space: "a:b", Position: position, Version: 1, Author: "bo", Launch: 1, Seq: position,
			Edits: wire.MakeEdits(string(e.entry.Body))}))
	}
	retitle := func(s *Space, title string) *Edit {
		return must.Get(s.Update("inspections", "i1", map[string]any{"title": title}))
	}
	receive(1, must.Get(theirs.Create("inspections", "i1", map[string]any{"title": "Valve"})))
	retitle(c.Space("a:b"), "May be rejected")
	receive(2, retitle(theirs, "Hidden"))
	if e := must.Get(c.Space("a:b").Update("inspections", "i1", map[string]any{"notes": "Other"})); e.Seen() != 2 {
		t.Fatalf("an edit to another field has seen %d", e.Seen())
	}
	if seen := retitle(c.Space("a:b"), "On top").Seen(); seen != 1 {
		must.KnownBug(t, "the edit has seen %d", seen)
	}
}
