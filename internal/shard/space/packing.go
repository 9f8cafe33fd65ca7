package space

import "github.com/shapeshift-sync/shapeshift/model/wire"

// The results of a long run take about as long to pack as to decide. So a transaction goes on to the next run meanwhile, and
// waits for them only when it is finished, or when something reads its log.

// packingRatio is about how many times smaller results become.
const packingRatio = 8

// A packingEntry is an entry that a transaction has appended without its results.
type packingEntry struct {
	index   int // in View.appended
	results <-chan wire.Packed
}

// AppendWhilePacking is [Tx.Append] for a change whose results are still being packed.
func (tx *Tx) AppendWhilePacking(change *wire.Change, results wire.Packing, notes ...Note) {
	if results.Size < aloneBytes { // the entry may be loose
		change.Results = <-results.Done
		tx.Append(change, notes...)
		return
	}
	index := len(tx.appended)
	change.Results = wire.Packed{}
	if tx.appendEntry(change, tx.facts.Revision(), results.Size, notes); len(tx.appended) > index {
		tx.size, tx.packing = tx.size+results.Size/packingRatio, append(tx.packing, packingEntry{index, results.Done})
	}
}

// awaitPacking gives all appended entries their results.
func (v *View) awaitPacking() {
	for _, p := range v.packing {
		e := &v.appended[p.index]
		var change wire.Change
		_, err := wire.DecodeChange(e.Frame, &change)
		v.Fail(err)
		change.Results = <-p.results
		v.layout.LogBytes -= storedSize(e)
		e.Frame = frameOf(change)
		v.layout.LogBytes += storedSize(e)
	}
	v.packing = nil
}
