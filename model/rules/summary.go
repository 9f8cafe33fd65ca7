package rules

import (
	"encoding/binary"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A Summary has those cells of one record on which the rules about all of its updates depend. It is small enough to keep for every
// record that is in use. An empty one says that edits of the record must take the full steps.
//
// Its first byte is withCells or withoutCells. Each cell is then its slot, whether it is a fill, and its value.
type Summary string

const (
	// MaxSummarizedBytes bounds the values of a record that has a summary.
	MaxSummarizedBytes = 64 << 10
	// A summary goes without cells if they would take more than maxSummaryBytes, or if one is wide. The record is then read for each edit.
	maxSummaryBytes         = 512
	withoutCells, withCells = 0, 1
)

// Summarize returns the summary of a record, which may be nil. That holds until the record is replaced, or gains a cell that
// [Book.Outdates] it, or outgrows [MaxSummarizedBytes].
func (b *Book) Summarize(key lens.Key, record *lens.Record) Summary {
	tb := b.tables[key.Table]
	if tb == nil || !tb.isSimple || !record.Exists() || bytesOf(record.Cells) > MaxSummarizedBytes {
		return ""
	}
	return b.summarize(tb, "", record.Cells)
}

// Outdates reports whether a new cell can change the summary of its record.
func (b *Book) Outdates(table schema.Slot, c *lens.Cell) bool {
	tb := b.tables[table]
	return tb != nil && slices.Contains(tb.summarized, c.Slot) // the slots of a wide cell are all of one field
}

// Advance returns the summary of a record that had one, and has since gained some cells. It is empty if only the record can tell.
func (b *Book) Advance(table schema.Slot, was Summary, added []lens.Cell) Summary {
	if !was.hasCells() {
		return ""
	}
	return b.summarize(b.tables[table], was, added)
}

func (b *Book) summarize(tb *table, was Summary, added []lens.Cell) Summary {
	cells := was.appendCells(make([]lens.Cell, 0, 8))
	for i := range added {
		if slices.Contains(tb.summarized, added[i].Slot) {
			cells = append(cells, added[i])
		}
	}
	summary := append(make([]byte, 0, 64), withCells)
	for _, c := range b.t.Prune(tb.slot, cells) {
		if c.Wide != nil || len(summary)+len(c.Value) > maxSummaryBytes {
			return Summary([]byte{withoutCells})
		}
		head := uint64(c.Slot) << 1
		if c.Fill {
			head++
		}
		summary = append(binary.AppendUvarint(summary, head), c.Value...)
	}
	return Summary(summary)
}

func (s Summary) hasCells() bool { return s != "" && s[0] == withCells }

// appendCells appends its cells, which have no stamps.
func (s Summary) appendCells(cells []lens.Cell) []lens.Cell {
	for rest := string(s[min(1, len(s)):]); rest != ""; {
		head, start := value.Uvarint(rest)
		end := start + value.Size(rest[start:])
		cells = append(cells, lens.Cell{Set: lens.Set{Slot: schema.Slot(head >> 1), Value: value.Raw(rest[start:end])}, Fill: head&1 == 1})
		rest = rest[end:]
	}
	return cells
}
