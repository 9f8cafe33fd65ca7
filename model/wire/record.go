package wire

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The fields of a record's details.
const (
	recordHome tag = iota + 1
	recordArrived
	recordFrozen
	recordWriters
	recordFirstBorn
)

// AppendRecord appends the body of a record. That leaves out its conflicts, which rest and travel apart.
func AppendRecord(b []byte, record *lens.Record) []byte {
	b, start := begin(AppendUint(b, record.Born))
	b = appendTextField(b, recordHome, record.Home)
	b = appendNumberField(appendNumberField(b, recordArrived, record.Arrived), recordFrozen, record.Frozen)
	b = appendNumberField(appendTextField(b, recordWriters, string(record.Writers)), recordFirstBorn, record.FirstBorn)
	return AppendCells(end(b, start), record.Cells)
}

// DecodeRecord replaces record with the one in body, reusing the memory of its cells.
func DecodeRecord(body string, record *lens.Record) error {
	r := NewReader(body)
	*record = lens.Record{Born: r.Uint(), Cells: record.Cells[:0]}
	if details := r.Text(); details != "" && !readRecordDetails(record, details) {
		return ErrMalformed
	}
	record.Cells = ReadCells(&r, record.Cells)
	return r.Err()
}

func readRecordDetails(record *lens.Record, details string) bool {
	r := new(Reader)
	readDetails(r, details, func(t tag, r *Reader) bool {
		switch t {
		case recordHome:
			record.Home = r.Rest()
		case recordArrived:
			record.Arrived = r.Uint()
		case recordFrozen:
			record.Frozen = r.Uint()
		case recordWriters:
			record.Writers = lens.Writers(r.Rest())
		case recordFirstBorn:
			record.FirstBorn = r.Uint()
		}
		return true
	})
	return !r.failed
}

// AppendCells appends cells in groups. Consecutive cells of one op share their stamp.
func AppendCells(b []byte, cells []lens.Cell) []byte {
	for len(cells) > 0 {
		n := 1
		for n < len(cells) && cells[n].Position == cells[0].Position && cells[n].Op == cells[0].Op {
			n++
		}
		b = AppendList(AppendStamp(b, &cells[0].Stamp), cells[:n], appendCell)
		cells = cells[n:]
	}
	return b
}

// trustedCells is the most cells for which memory is set aside before they have been read.
const trustedCells = 64

// ReadCells appends to cells all that are left in r.
func ReadCells(r *Reader, cells []lens.Cell) []lens.Cell {
	for r.More() {
		stamp := ReadStamp(r)
		n := r.Count()
		for cells = slices.Grow(cells, min(n, trustedCells)); n > 0 && !r.failed; n-- {
			cells = append(cells, lens.Cell{Stamp: stamp, Set: lens.Set{Slot: readSlot(r), Value: r.Value()}})
			if details := r.Text(); details != "" && !readCellDetails(&cells[len(cells)-1], details) {
				r.Fail()
			}
		}
	}
	return cells
}

// The fields of a cell's details.
const (
	cellFill tag = iota + 1
	cellSet
	cellFailure
)

func appendCell(c *lens.Cell, b []byte) []byte {
	b, start := begin(AppendSet(&c.Set, b))
	if c.Fill {
		b = append(b, byte(cellFill), 0)
	}
	if c.Wide != nil {
		b = appendFields(appendFields(b, cellSet, c.Wide.Sets, AppendSet), cellFailure, c.Wide.Untranslated, appendFailure)
	}
	return end(b, start)
}

func readCellDetails(c *lens.Cell, details string) bool {
	r := new(Reader)
	readDetails(r, details, func(t tag, r *Reader) bool {
		if c.Wide == nil && (t == cellSet || t == cellFailure) {
			c.Wide = new(lens.Wide)
		}
		switch t {
		case cellFill:
			c.Fill = true
		case cellSet:
			c.Wide.Sets = append(c.Wide.Sets, lens.Set{Slot: readSlot(r), Value: r.Value()})
		case cellFailure:
			c.Wide.Untranslated = append(c.Wide.Untranslated, lens.Failure{Slot: readSlot(r), Offer: ReadList(r, ReadSet)})
		}
		return true
	})
	return !r.failed
}

// AppendSet appends a slot and its value.
func AppendSet(s *lens.Set, b []byte) []byte { return append(AppendUint(b, s.Slot), s.Value...) }

// ReadSet reads what [AppendSet] wrote.
func ReadSet(s *lens.Set, r *Reader) { s.Slot, s.Value = readSlot(r), r.Value() }

func appendFailure(f *lens.Failure, b []byte) []byte {
	return AppendList(AppendUint(b, f.Slot), f.Offer, AppendSet)
}

func appendSlots(slots *[]schema.Slot, b []byte) []byte { return AppendList(b, *slots, appendSlot) }

func readSlots(r *Reader) []schema.Slot {
	return ReadList(r, func(s *schema.Slot, r *Reader) { *s = readSlot(r) })
}

// AppendStamp appends s, or a single 0 if it has no position. What one writer's stamps share comes in one stretch, which packs well.
func AppendStamp(b []byte, s *lens.Stamp) []byte {
	if b = AppendUint(b, s.Position); s.Position == 0 {
		return b
	}
	b = AppendString(AppendString(AppendUint(AppendUint(b, s.Epoch), s.Version), s.Subject), s.Author)
	return AppendUint(AppendOpKey(&s.Op, b), s.Time)
}

// ReadStamp reads what [AppendStamp] wrote.
func ReadStamp(r *Reader) lens.Stamp {
	position := r.Uint()
	if position == 0 {
		return lens.Stamp{}
	}
	return lens.Stamp{
		Position: position, Epoch: r.Uint(), Version: r.Uint32(), Subject: r.Text(), Author: r.Text(), Op: ReadOpKey(r), Time: r.Uint(),
	}
}
