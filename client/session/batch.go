package session

import (
	"encoding/binary"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// runBytes is where a run ends. It leaves room under [wire.MaxRunBytes] for a directory of columns.
const runBytes = wire.MaxRunBytes - 1<<10

// A Batch gathers edits into the runs of one push.
type Batch struct {
	limit int       // bytes
	ahead []*flight // the pushes before this one that have no verdicts

	runs  []wire.Run
	rows  []byte // the bodies of every run
	start int    // of the last run in rows
	edits int
	full  bool
}

// Pushed reports whether the edit that has number head.Seq is on its way already. Add passes over such an
// edit by itself, so only a device for which a body is dear need ask.
func (b *Batch) Pushed(head *wire.Run) bool {
	if b.edits > 0 {
		return false
	}
	for _, f := range b.ahead {
		if head.Seq <= f.last[writerOf(head)] {
			return true
		}
	}
	return false
}

// Add adds the edit that has number head.Seq, and reports whether the batch wants more. It ignores
// head.Edits. There is always room for the first edit.
func (b *Batch) Add(head *wire.Run, body string) bool {
	if b.Pushed(head) {
		return true
	}
	if len(body) > wire.MaxEditBytes {
		body = "" // the server rejects this under the edit's number, so the queue moves on
	}
	continues := b.continues(head) && len(b.rows)-b.start+len(body) <= runBytes
	b.full = b.edits == wire.MaxPushEdits || b.edits > 0 && len(b.rows)+len(body) > b.limit ||
		!continues && len(b.runs) == wire.MaxPushRuns
	if b.full {
		return false
	}
	if !continues {
		run := *head
		run.Edits, b.start = wire.Edits{}, len(b.rows)
		b.runs = append(b.runs, run)
	}
	if need := len(body) + binary.MaxVarintLen32; cap(b.rows)-len(b.rows) < need { // append would copy a backlog a dozen times
		b.rows = slices.Grow(b.rows, max(need, len(b.rows)))
	}
	b.rows = wire.AppendString(b.rows, body)
	b.edits++
	run := &b.runs[len(b.runs)-1]
	run.Edits = wire.EditsOf(run.Edits.Count+1, wire.Freeze(b.rows[b.start:]))
	return true
}

func (b *Batch) continues(head *wire.Run) bool {
	if b.edits == 0 {
		return false
	}
	last := &b.runs[len(b.runs)-1]
	return last.Seq+uint64(last.Edits.Count) == head.Seq && writerOf(last) == writerOf(head) && last.Version == head.Version
}

// A writer numbers its edits from 1.
type writer struct {
	space string
	id    uint64
}

func writerOf(run *wire.Run) writer { return writer{run.Space, run.Writer} }
