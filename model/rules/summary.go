package rules

import (
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A Summary has those cells of one record on which the rules about all of its updates, and about its new children, depend. It is small enough to keep for every
// record that is in use. An empty one says that edits of the record must take the full steps.
//
// Its first byte is withCells or withoutCells. The first is followed by the length of some values, and by those: what the rules read in
// each of the table's derived slots. Each cell is then its slot, whether it is a fill, and its value.
type Summary string

const (
	// MaxSummarizedBytes bounds the values of a record that has a summary.
	MaxSummarizedBytes = 64 << 10
	// A summary goes without cells if they would take more than maxSummaryBytes, or if one is wide or untranslated. The record is then read for each edit.
	maxSummaryBytes         = 1024
	withoutCells, withCells = 0, 1
	headBytes               = 3
)

// Summarize returns the summary of a record, which may be nil. That holds until the record is replaced, or gains a cell that
// [Book.Outdates] it, or outgrows [MaxSummarizedBytes].
func (b *Book) Summarize(key lens.Key, record *lens.Record) Summary {
	tb := b.tables[key.Table]
	if tb == nil || !tb.quickUpdates || !record.Exists() || bytesOf(record.Cells) > MaxSummarizedBytes {
		return ""
	}
	return b.summarize(tb, "", record.Cells)
}

// Outdates reports whether a new cell can change the summary of its record.
func (b *Book) Outdates(table schema.Slot, c *lens.Cell) bool {
	tb := b.tables[table]
	return tb != nil && (slices.Contains(tb.summarized, c.Slot) || tb.spoilsProjection(c)) // the slots of a wide cell are all of one field
}

// Advance returns the summary of a record that had one, and has since gained some cells. It is empty if only the record can tell.
func (b *Book) Advance(table schema.Slot, was Summary, added []lens.Cell) Summary {
	if !was.hasCells() {
		return ""
	}
	return b.summarize(b.tables[table], was, added)
}

var scratchRecords = sync.Pool{New: func() any { return new(lens.Record) }}

func (b *Book) summarize(tb *table, was Summary, added []lens.Cell) Summary {
	const cellless = Summary(rune(withoutCells))
	record := scratchRecords.Get().(*lens.Record)
	defer scratchRecords.Put(record)
	record.Born, record.Cells = 1, was.appendCells(record.Cells[:0])
	for i := range added {
		if tb.spoilsProjection(&added[i]) {
			return ""
		} else if slices.Contains(tb.summarized, added[i].Slot) {
			record.Cells = append(record.Cells, added[i])
		}
	}
	record.Cells = b.t.Prune(tb.slot, record.Cells)
	if bytesOf(record.Cells) > maxSummaryBytes || slices.ContainsFunc(record.Cells, func(c lens.Cell) bool { return c.Wide != nil }) {
		return cellless
	}
	summary := append(make([]byte, 0, 96), withCells, 0, 0)
	for _, slot := range tb.derived {
		var err error
		if summary, err = value.Append(summary, tb.asInput(slot, tb.readings[slot].Of("", record)[0])); err != nil { // a failure is no value
			return cellless
		}
	}
	binary.LittleEndian.PutUint16(summary[1:], uint16(len(summary)-headBytes))
	for i := range record.Cells {
		c := &record.Cells[i]
		head := uint64(c.Slot) << 1
		if c.Fill {
			head++
		}
		summary = append(binary.AppendUvarint(summary, head), c.Value...)
	}
	if len(summary) > maxSummaryBytes {
		return cellless
	}
	return Summary(unsafe.String(&summary[0], len(summary)))
}

func (s Summary) hasCells() bool { return s != "" && s[0] == withCells }

// input returns the value of a derived slot, from a summary that has cells.
func (s Summary) input(index int) any {
	rest := string(s[headBytes:])
	for range index {
		rest = rest[value.Size(rest):]
	}
	return value.Raw(rest[:value.Size(rest)]).Decode()
}

// appendCells appends its cells, which have no stamps.
func (s Summary) appendCells(cells []lens.Cell) []lens.Cell {
	if !s.hasCells() {
		return cells
	}
	for rest := string(s[headBytes+int(s[1])+int(s[2])<<8:]); rest != ""; {
		head, start := value.Uvarint(rest)
		end := start + value.Size(rest[start:])
		cells = append(cells, lens.Cell{Set: lens.Set{Slot: schema.Slot(head >> 1), Value: value.Raw(rest[start:end])}, Fill: head&1 == 1})
		rest = rest[end:]
	}
	return cells
}
