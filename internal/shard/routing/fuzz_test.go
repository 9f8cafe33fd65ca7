package routing_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A parcel has whole records, with their histories, claims and conflicts. It may be refused, and must never cause a panic.
func FuzzParcel(f *testing.F) {
	var parcel []byte
	f.Add(uint16(0), []byte{})
	f.Add(uint16(40), []byte{0xff, 0xff})
	f.Fuzz(func(t *testing.T, at uint16, damage []byte) {
		if parcel == nil {
			n, ana := withJobs(t)
			bo := n.tablet("bo", a)
			late := bo.edit(update("j", `"title": "Bo's", "count": 2`))
			ana.push(ana.edit(update("j", `"title": "Ana's", "count": 1`)))
			bo.push(late)
			n.do(a, func(tx *lead.Tx) {
				frozen, _ := move.Freeze(tx, move.Move{To: b}, []lens.Address{{Key: n.key("j")}})
				parcel = frozen.Encode()
			})
		}
		if decoded, err := move.DecodeParcel(damaged(parcel, at, damage)); err == nil {
			decoded.Encode()
		} else if len(damage) == 0 {
			t.Fatal(err)
		}
	})
}

// Whatever bytes a device sends as an edit, the leader gives them a verdict, even if they name a record that has moved.
func FuzzEditBody(f *testing.F) {
	for at := range uint16(8) {
		f.Add(9*at, []byte{byte(at)}, at%2 == 0)
	}
	f.Fuzz(func(t *testing.T, at uint16, damage []byte, hasMoved bool) {
		n, ana := withJobs(t)
		bo := n.tablet("bo", a)
		late := bo.edit(update("j", `"title": "Bo's", "count": 2`))
		if ana.push(ana.edit(update("j", `"title": "Ana's", "count": 1`))); hasMoved {
			n.moveJob("j", a, b)
		}
		run, bodies := bo.run(late), []string(nil)
		for shift := range uint16(len(late.Body())) { // a node takes long to start
			bodies = append(bodies, string(damaged(late.Body(), at+shift, damage)))
		}
		run.Edits = wire.MakeEdits(bodies...)
		n.expect(bo.submit(run)[0].Status, wire.Decided)
	})
}

func damaged(sound []byte, at uint16, damage []byte) []byte {
	start := int(at) % len(sound)
	return slices.Concat(sound[:start], damage, sound[min(start+len(damage), len(sound)):])
}
