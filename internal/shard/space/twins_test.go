package space

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An HTTP request makes one edit to a deleted job twice, and the next makes it a millisecond later. A device knows such conflicts by
// their times, so no two may have the same one, though the job moves in between.
func TestRefusalsOfTheSameWorkInTwoRequestsHaveDifferentTimes(t *testing.T) {
	for _, space := range []string{crew, otherCrew} {
		y, times := startYard(t, "j"), map[uint64]bool{}
		stale, script := y.edit(crew, note("j", "again")), Writer{Subject: office.Subject, Author: "script"}
		y.gets("", van, crew, y.edit(crew, remove("j")))
		stale.Time = 1000
		first := string(stale.Append(nil))
		stale.Time++
		y.follow(batchOf(script, Run{Space: crew, Seq: 1, Version: 1, Edits: wire.MakeEdits(first, first)}))
		if space != crew {
			y.gets("", van, crew, y.edit(crew, restore("j")))
			y.tour("j", crew, space)
			y.gets("", van, space, y.edit(space, remove("j")))
		}
		y.follow(batchOf(script, Run{Space: crew, Seq: 3, Version: 1, Edits: wire.MakeEdits(string(stale.Append(nil)))}))
		refusals := y.refusalsIn(space)
		for _, c := range refusals {
			times[c.Lost.Time] = true
		}
		if len(refusals) != 3 || len(times) != 3 {
			t.Errorf("%s has %d conflicts with %d times, want 3", space, len(refusals), len(times))
		}
	}
}
