package space

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// This shows a bug that is still open. An HTTP request makes one edit to a deleted job twice, and the next makes it a
// millisecond later. A device knows such conflicts by their times, so it takes two of them for one.
func TestRefusalsOfTheSameWorkInTwoRequestsHaveDifferentTimes(t *testing.T) {
	y, times := startYard(t, "j"), map[uint64]bool{}
	stale, script := y.edit(crew, note("j", "again")), Writer{Subject: office.Subject, Author: "script"}
	y.gets("", van, crew, y.edit(crew, remove("j")))
	stale.Time = 1000
	first := string(stale.Append(nil))
	stale.Time++
	y.follow(batchOf(script, Run{Space: crew, Seq: 1, Version: 1, Edits: wire.MakeEdits(first, first)}))
	y.follow(batchOf(script, Run{Space: crew, Seq: 3, Version: 1, Edits: wire.MakeEdits(string(stale.Append(nil)))}))
	refusals := y.refusalsIn(crew)
	for _, c := range refusals {
		times[c.Lost.Time] = true
	}
	if len(refusals) != 3 {
		t.Fatalf("there are %d conflicts, want 3", len(refusals))
	} else if len(times) < 3 {
		must.KnownBug(t, "three conflicts have %d times", len(times))
	}
}
