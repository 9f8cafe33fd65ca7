package space

import (
	"iter"
	"math"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An upgrade fills an empty space in one transaction: it calls BeginAfter, appends the log that was retained, and calls Adopt.

// BeginAfter has the log of an empty space begin after a position, as if it had been trimmed through that.
func (tx *Tx) BeginAfter(floor uint64) { tx.head, tx.layout.Floor = floor, floor }

// Adopt writes the pages, from the records as they are at the head, which come in order of key. It uses the records up.
func (tx *Tx) Adopt(records iter.Seq2[lens.Key, *resolve.Record], usage []Usage) {
	p := newPacker(tx.View, &tail{through: tx.head}, math.MaxInt, tx.Install)
	defer p.release()
	size := 0
	for key, record := range records {
		if size >= p.target {
			p.finishPages()
			size = 0
		}
		p.through, p.records = key, p.appendRecord(p.records, key, record)
		size += weigh(p.records[len(p.records)-1:])
	}
	p.through = wire.LastKey
	p.finishPages()
	p.write(command.Row{Key: usageRow.letter, Value: new(usages(usage)).encode()})
	p.next.isLast, p.next.end, tx.layout.Converted = true, tx.end, tx.head
	p.emit()
}
