package move

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/notice"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// reportBuried follows a parcel's arrival. It opens the conflicts of any records that have come below a deleted one.
func (p *Parcel) reportBuried(tx *lead.Tx) {
	res, records := tx.Facts().Resolver, map[lens.Key]*resolve.Record{}
	find := func(key lens.Key) *resolve.Record {
		if records[key] == nil {
			records[key] = tx.Whole(key)
		}
		return records[key]
	}
	if !slices.ContainsFunc(p.Staying, func(parent lens.Address) bool { return res.HidesChildren(parent.Key, find) }) {
		return
	}
	var arrivals []resolve.Arrival
	for i := range p.Travellers {
		if t := &p.Travellers[i]; t.Record.Exists() {
			arrivals = append(arrivals, resolve.Arrival{Key: t.Key, Left: t.past.LastExit(tx.Name())})
		}
	}
	for _, effect := range res.Buried(arrivals, find) {
		for conflicts := range slices.Chunk(effect.Opened, entryEffects) {
			for i := range conflicts {
				conflicts[i].Repaired = tx.Head() + 1
			}
			tx.Append(new(wire.OwnChange(lens.Effect{Record: effect.Record, Opened: conflicts})))
			for i := range conflicts {
				notice.Send(tx, effect.Record, conflicts[i].Notice(false))
			}
		}
	}
}
