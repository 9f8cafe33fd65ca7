package space

import "github.com/shapeshift-sync/shapeshift/release01/wire"

// maxReplacedShare bounds the bytes that a change holds in vain, under its patches, as a fraction of it.
const maxReplacedShare = 8

// appendRun appends the run's edits to the log from number next up to end, with patches over so many bytes of their bodies.
//
// Nearly always it appends the bytes that the device packed, so no node compresses anything and the device can be
// sent an echo. It packs the edits again if some were decided before or are left for later, if much is replaced, or if they are too many
// for one change: a seek in the store reads a whole block, so one huge value would slow down all its neighbours.
func (d *decision) appendRun(next, end uint64, patches wire.Patches, replaced int) {
	if next == end {
		return
	}
	edits := d.run.Edits.Patched(patches)
	if end-next == uint64(edits.Count) && edits.Bounded() && !d.repack && replaced*maxReplacedShare <= d.run.Edits.Size() {
		if d.appendChange(next, edits); d.of.Via == "" {
			d.keepSummary(patches)
		}
		return
	}
	var rows []byte
	first := next
	flush := func() {
		d.appendChange(first, wire.EditsOf(int(next-first), wire.Freeze(rows)).Pack())
		rows, first = nil, next
	}
	for i, body := range d.bodies.Patched(patches).All {
		if d.run.Seq+uint64(i) < next {
			continue
		} else if next == end {
			break
		}
		if len(rows) > 0 && len(rows)+len(body) > wire.MaxRunBytes {
			flush()
		}
		rows, next = wire.AppendString(rows, body), next+1
	}
	flush()
}
