package client

import (
	"errors"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The device has missed a verdict, and so many have written the inspection since that it no longer lists the edit.
func TestARecordWithAFullListOfWritersWaitsForAMissedVerdict(t *testing.T) {
	ways := map[string]func(*device, *wire.Change) error{
		"move": (*device).Change,
		"download": func(d *device, change *wire.Change) error {
			first := wire.Snapshot{Space: there, First: true, Resume: "more", Log: string(wire.AppendFrame(nil, change))}
			return errors.Join(d.Snapshot(&first), d.Snapshot(&wire.Snapshot{Space: there, Cursor: change.Position}))
		},
	}
	for way, bring := range ways {
		for queue, want := range map[string]string{"decided": "Valve", "held up": "Pump"} {
			t.Run(way+", "+queue, func(t *testing.T) {
				c := offline(t, NewMemory(), bundle(t, 1), here, there)
				d := (*device)(c)
				echo(t, c, create(t, c.Space(here), fields{"title": "Valve"}))
				e := must.Get(c.Space(here).Update("inspections", "i1", fields{"title": "Pump"}))
				address := e.edit.Ops[0].Address
				whole := c.Space(here).replica.Record(address.Table, address.ID).Clone()
				whole.Home, whole.Arrived = here, 9
				for writer := range uint64(lens.MaxWriters) {
					lens.Install(whole, &lens.Step{Op: &lens.Op{}, Stamp: lens.Stamp{Op: lens.OpKey{Writer: writer + 1, Seq: 1}}})
				}
				arrival := logged(c, there, nil, lens.Effect{Kind: lens.Put, Record: address, Whole: whole, Space: here})
				arrival.Position, arrival.Skipped = 9, 8
				d.Hello(new(wire.Hello))
				if bring(d, arrival) == nil || !d.Defers(there) {
					t.Fatal("the record does not wait")
				}
				if queue == "decided" {
					must.Do(t, answer(c, e, wire.Verdict{At: lens.Cursor{Epoch: firstEpoch, Position: 2}}))
				} else {
					d.Stalled()
				}
				must.Do(t, bring(d, arrival))
				shows(t, c.Space(there), "title", want)
			})
		}
	}
}
