package space

import "github.com/shapeshift-sync/shapeshift/model/wire"

var floorRow = NewKind('s', "expiry of histories")

// A HistoryFloor is the position through which a space's records may have lost their histories, and its deletes may have expired.
// End is how many bytes its log had had when that was last raised.
type HistoryFloor struct{ Through, End uint64 }

// HistoryFloor returns that of the space.
func (v *View) HistoryFloor() (floor HistoryFloor) {
	v.Decode(floorRow, "", func(r *wire.Reader) { floor = HistoryFloor{r.Uint(), r.Uint()} })
	return floor
}

// RaiseHistoryFloor must come before any history through a position is dropped, alone or with its deleted record.
func (tx *Tx) RaiseHistoryFloor(through uint64) {
	through = max(tx.HistoryFloor().Through, through)
	tx.Put(floorRow, "", wire.Freeze(wire.AppendUint(wire.AppendUint(nil, through), tx.Layout().FoldedEnd)))
}
