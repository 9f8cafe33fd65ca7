package wire

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
)

// noOrigin holds the place of the origin of a record that has only aliases. After that place, it comes before [lens.Record.Remade].
const noOrigin = 2

// AppendRecord appends the body of a record.
func AppendRecord(b []byte, record *lens.Record) []byte {
	state := 2 * record.Arrived
	if record.Deleted {
		state++
	}
	if record.Origin != 0 || len(record.Aliases) > 0 || record.Remade != 0 { // no record that exists has a Born of 0, and no other has a state above 1
		b = AppendUint(append(b, 0), cmp.Or(record.Origin, noOrigin))
	}
	for _, alias := range record.Aliases {
		b = AppendUint(append(b, 0), alias)
	}
	if record.Remade != 0 {
		b = AppendUint(append(b, 0, noOrigin, 0), record.Remade+1)
	}
	if b = AppendUint(AppendUint(b, record.Born), state); record.Deleted {
		b = appendStamp(b, &record.Deletion)
	}
	return appendCells(b, record.Cells)
}

// DecodeRecord replaces record with the one in body, reusing the memory of its cells.
func DecodeRecord(body string, record *lens.Record) error {
	r := NewReader(body)
	born, state := r.Uint(), r.Uint()
	var origin uint64
	if born == 0 && state > 1 {
		if origin, born, state = state, r.Uint(), r.Uint(); origin == noOrigin {
			origin = 0
		}
	}
	var aliases []uint64
	for born == 0 && state > 1 {
		aliases, born, state = append(aliases, state), r.Uint(), r.Uint()
	}
	var remade uint64
	if i := slices.Index(aliases, noOrigin); i >= 0 {
		if remade, aliases = aliases[len(aliases)-1]-1, aliases[:i]; i == 0 {
			aliases = nil
		}
	}
	*record = lens.Record{Born: born, Origin: origin, Aliases: aliases, Remade: remade, Arrived: state / 2, Deleted: state%2 == 1, Cells: record.Cells[:0]}
	if record.Deleted {
		record.Deletion = readStamp(&r)
	}
	record.Cells = readCells(&r, record.Cells)
	return r.Err()
}

// appendCells appends cells in groups. Those that one edit wrote share their stamp.
func appendCells(b []byte, cells []lens.Cell) []byte {
	for len(cells) > 0 {
		n := 1
		for n < len(cells) && cells[n].Position == cells[0].Position {
			n++
		}
		b = AppendList(appendStamp(b, &cells[0].Stamp), cells[:n], appendCell)
		cells = cells[n:]
	}
	return b
}

// readCells appends to cells all that are left in r.
func readCells(r *Reader, cells []lens.Cell) []lens.Cell {
	for r.More() {
		stamp := readStamp(r)
		for n := r.Count(); n > 0 && !r.failed; n-- {
			cells = append(cells, lens.Cell{Stamp: stamp})
			readCell(&cells[len(cells)-1], r)
		}
	}
	return cells
}

// The flags of a cell. Most cells have none.
const (
	cellReported = 1 << iota
	cellOmitted  // it has no value, which happens only in a conflict
	cellBase     // a base follows the value
	cellContests // then its contested slots
	cellWith     // then the stamp of a write that its value includes
	cellOthers   // then those of the earlier ones, and its shares
	cellCurrent  // see [lens.Merge]
	cellApart    // only in a conflict
	cellInformed // see [lens.Merge]
	cellFlags
)

// appendCell appends all of a cell but its stamp.
func appendCell(c *lens.Cell, b []byte) []byte {
	b = append(AppendUint(b, c.Slot), 0)
	flags := len(b) - 1
	var high uint64
	if c.Apart {
		high |= cellApart
	}
	if c.Merge != nil && c.Merge.Informed {
		high |= cellInformed
	}
	if high != 0 {
		b = AppendUint(b[:flags], high) // the other flags are in its first byte
	}
	b = append(append(b, c.Value...), c.Base...)
	if c.Reported {
		b[flags] |= cellReported
	}
	if c.Value == "" {
		b[flags] |= cellOmitted
	}
	if c.Base != "" {
		b[flags] |= cellBase
	}
	if c.Merge != nil && len(c.Merge.Contested) > 0 {
		if b[flags] |= cellContests; c.Merge.Current {
			b[flags] |= cellCurrent
		}
		b = AppendList(AppendUint(b, c.Merge.Horizon), c.Merge.Contested, func(k *lens.Contest, b []byte) []byte {
			return AppendUint(AppendUint(b, k.Slot), k.Rule)
		})
	}
	if c.Merge != nil && c.Merge.With.Position != 0 {
		b[flags] |= cellWith
		b = appendStamp(b, &c.Merge.With)
	}
	var earlier []lens.Stamp
	if c.Merge != nil {
		earlier = c.Merge.Earlier
	}
	if earlier != nil || c.Shares != nil {
		b[flags] |= cellOthers
		b = AppendList(b, earlier, func(s *lens.Stamp, b []byte) []byte { return appendStamp(b, s) })
		b = AppendList(b, c.Shares.All(), func(s *lens.Share, b []byte) []byte {
			return append(AppendUint(appendStamp(b, &s.Stamp), s.Slot), s.Pieces...)
		})
	}
	return b
}

func readCell(c *lens.Cell, r *Reader) {
	c.Slot = readSlot(r)
	flags := r.Uint()
	if flags&cellOmitted == 0 {
		c.Value = r.Value()
	}
	if flags == 0 {
		return
	}
	if c.Reported = flags&cellReported != 0; flags >= cellFlags {
		r.Fail()
	}
	if c.Apart = flags&cellApart != 0; flags&cellBase != 0 {
		c.Base = readBase(r)
	}
	if flags&(cellContests|cellWith) != 0 {
		c.Merge = new(lens.Merge)
	}
	if flags&cellContests != 0 {
		c.Merge.Horizon, c.Merge.Current, c.Merge.Informed = r.Uint32(), flags&cellCurrent != 0, flags&cellInformed != 0
		c.Merge.Contested = ReadList(r, func(k *lens.Contest, r *Reader) { k.Slot, k.Rule = readSlot(r), lens.Rule(r.Uint()) })
	}
	if flags&cellWith != 0 {
		c.Merge.With = readStamp(r)
	}
	if flags&cellOthers != 0 {
		readOthers(c, r)
	}
}

func readOthers(c *lens.Cell, r *Reader) {
	if earlier := ReadList(r, func(s *lens.Stamp, r *Reader) { *s = readStamp(r) }); len(earlier) > 0 && c.Merge != nil {
		c.Merge.Earlier = earlier
	}
	shares := ReadList(r, func(s *lens.Share, r *Reader) { s.Stamp, s.Slot, s.Pieces = readStamp(r), readSlot(r), r.Value() })
	if len(shares) > 0 {
		c.Shares = new(lens.Shares(shares))
	}
}

// AppendConflict appends c.
func AppendConflict(c *lens.Conflict, b []byte) []byte {
	b = AppendString(AppendUint(AppendUint(b, c.Kind), c.Table), c.ID)
	b = appendCell(&c.Lost, appendStamp(b, &c.Lost.Stamp))
	b = appendCell(&c.Won, appendStamp(b, &c.Won.Stamp))
	switch c.Kind {
	case lens.Overwrite:
		return AppendString(b, Freeze(appendCells(nil, c.Before)))
	case lens.Deletion:
		return AppendString(AppendUint(b, c.Seen), c.Follows)
	case lens.Chained:
		b = AppendUint(AppendUint(AppendString(AppendUint(b, c.Seen), c.Follows), c.Since), c.Kept)
		return AppendString(b, Freeze(appendCells(nil, c.Before)))
	}
	return AppendList(AppendUint(b, c.Seen), c.Work, appendOp)
}

// ReadConflict reads what AppendConflict wrote.
func ReadConflict(c *lens.Conflict, r *Reader) {
	*c = lens.Conflict{Kind: lens.ConflictKind(r.Uint()), Table: readSlot(r), ID: r.Text()}
	for _, side := range []*lens.Cell{&c.Lost, &c.Won} {
		side.Stamp = readStamp(r)
		readCell(side, r)
	}
	switch c.Kind {
	case lens.Chained:
		c.Seen, c.Follows, c.Since, c.Kept = r.Uint(), readFollows(r), r.Uint(), int(r.Uint32())
		fallthrough
	case lens.Overwrite:
		cells := NewReader(r.Text())
		if c.Before = readCells(&cells, nil); cells.failed {
			r.Fail()
		}
	case lens.Deletion:
		c.Seen, c.Follows = r.Uint(), readFollows(r)
	case lens.Burial, lens.Refusal:
		var work Edit
		c.Seen = r.Uint()
		work.readOps(r, lens.Restore)
		c.Work = work.Ops
	default:
		r.Fail()
	}
}

func appendStamp(b []byte, s *lens.Stamp) []byte {
	b = AppendString(AppendString(AppendUint(AppendUint(b, s.Position), s.Version), s.Subject), s.Author)
	return AppendUint(AppendUint(AppendUint(b, s.Launch), s.Seq), s.Time)
}

func readStamp(r *Reader) lens.Stamp {
	return lens.Stamp{
		Position: r.Uint(), Version: r.Uint32(), Subject: r.Text(), Author: r.Text(),
		Launch: r.Uint(), Seq: r.Uint(), Time: r.Uint(),
	}
}
