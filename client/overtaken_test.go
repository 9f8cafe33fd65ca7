package client

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A restore has lost the inspection. A colleague sends it again once the device's download, which is empty, has ended.
func TestAnAppliedEditStaysInSightUntilItsLostRecordIsBack(t *testing.T) {
	for _, verdictIsFirst := range []bool{true, false} {
		c, colleague := offline(t, NewMemory(), bundle(t, 1), here), offline(t, NewMemory(), bundle(t, 1), here)
		d, s, created := (*device)(c), c.Space(here), create(t, colleague.Space(here), fields{"title": "Valve"})
		echo(t, c, created)
		must.Do(t, d.Restored(firstEpoch+1))
		e, empty := must.Get(s.Update("inspections", "i1", fields{"title": "Pump"})), wire.Snapshot{Space: here, First: true}
		if !verdictIsFirst {
			must.Do(t, d.Snapshot(&empty))
		}
		must.Do(t, answer(c, e, wire.Verdict{At: lens.Cursor{Epoch: firstEpoch + 1, Position: 2}}))
		if verdictIsFirst {
			if d.Snapshot(&empty) == nil {
				t.Error("the device does not ask for another download")
			}
			shows(t, s, "title", "Pump")
			must.Do(t, d.Snapshot(&wire.Snapshot{Space: here, First: true, Resume: "more", Log: string(wire.AppendFrame(nil, logged(c, here, created)))}))
			must.Do(t, d.Snapshot(&wire.Snapshot{Space: here, Cursor: 1}))
		} else {
			counts(t, c, "1 pending, 0 rejected, 0 aside, 0 conflicts")
			echo(t, c, created)
		}
		shows(t, s, "title", "Pump")
		counts(t, c, "0 pending, 0 rejected, 0 aside, 0 conflicts")
	}
}
