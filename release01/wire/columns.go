package wire

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A backlog compresses a quarter better when like is next to like, so its bodies are taken apart into
// columns: one for the times, one for the ids and identities, one for the values of each slot, and one for all the rest,
// which repeats almost exactly. The data is the length of each column, and then the columns.
// Taking them apart loses nothing, and what comes back is validated like any other body.
const (
	columnTimes  = iota // each edit's seen and time, as differences from those of the edit before
	columnShapes        // its number of ops plus 1, or 0 for an empty body; and all of each op that has no other column
	columnIDs
	columnValues // the first of these holds the values and bases of the slots that divide by valueColumns
	valueColumns = 16
	columns      = columnValues + valueColumns
)

// rowOverhead bounds how much longer a body is as a row: by its length, and by two numbers that are whole again.
const rowOverhead = 3 + 2*7

// toColumns returns the data and where each column ends, or false if some body cannot be taken apart.
func toColumns(e Edits) (data string, ends []int, ok bool) {
	var to [columns][]byte
	var last [2]uint64
	for _, body := range e.All {
		if body == "" {
			to[columnShapes] = append(to[columnShapes], 0)
			continue
		}
		r := NewReader(body)
		for i := range last {
			n := r.Uint()
			to[columnTimes], last[i] = AppendUint(to[columnTimes], (n-last[i])%numbers), n
		}
		ops := r.Count()
		to[columnShapes] = AppendUint(to[columnShapes], ops+1)
		for ; ops > 0 && !r.failed; ops-- {
			opToColumns(&r, &to)
		}
		if r.Done() != nil {
			return "", nil, false
		}
	}
	out := make([]byte, 0, e.packed.Size+3*columns)
	for _, column := range to {
		out = AppendUint(out, len(column))
	}
	for _, column := range to {
		out = append(out, column...)
		ends = append(ends, len(out))
	}
	return Freeze(out), ends, true
}

// numbers is how many numbers there are. Differences wrap around it, so a clock may go back.
const numbers = 1 << 53

// fromColumns returns the bodies, each as a string.
//
// Every replica runs this on every backlog, so it copies the bytes of each field and does not encode it again.
func fromColumns(count int, data string, arena *Arena) (string, error) {
	var from [columns]string
	var lengths [columns]int
	r := NewReader(data)
	for i := range lengths {
		lengths[i] = r.Count()
	}
	for i, length := range lengths {
		if length > len(r.rest) {
			return "", ErrMalformed
		}
		from[i] = r.take(length)
	}
	rows := arena.Room(len(data) + count*rowOverhead)
	times, shapes, ids := NewReader(from[columnTimes]), NewReader(from[columnShapes]), NewReader(from[columnIDs])
	values := (*[valueColumns]string)(from[columnValues:])
	var seen, time uint64
	for ; count > 0 && !shapes.failed; count-- {
		rows = append(rows, 0) // the length of the body, if that is short
		start, ops := len(rows), shapes.Uint()
		if ops == 0 {
			continue
		}
		seen = (seen + times.Uint()) % numbers
		time = (time + times.Uint()) % numbers
		for rows = AppendUint(AppendUint(AppendUint(rows, seen), time), ops-1); ops > 1 && !shapes.failed; ops-- {
			rows = appendOpFromColumns(rows, &shapes, &ids, values)
		}
		rows = setLength(rows, start, 1)
	}
	if cmp.Or(r.Done(), times.Done(), shapes.Done(), ids.Done()) != nil || *values != [valueColumns]string{} {
		return "", ErrMalformed
	}
	return Freeze(rows), nil
}

// appendOpFromColumns undoes [opToColumns]. If any column is wrong, shapes or ids has failed.
func appendOpFromColumns(row []byte, shapes, ids *Reader, values *[valueColumns]string) []byte {
	shape, id := shapes.rest, ids.rest
	kind := shapes.Uint()
	shapes.Uint() // table
	if ids.Text(); kind > hasMeant {
		ids.Text()
	}
	row = append(append(row, shapes.since(shape)...), ids.since(id)...)
	shape = shapes.rest
	shapes.Text() // follows
	sets := shapes.Count()
	for row = append(row, shapes.since(shape)...); sets > 0 && !shapes.failed; sets-- {
		slot := shapes.Uint()
		column := &values[slot%valueColumns]
		size := setSize(*column)
		if size == 0 {
			shapes.Fail()
		}
		row, *column = append(AppendUint(row, slot), (*column)[:size]...), (*column)[size:]
	}
	return row
}

// opToColumns moves one op from a row.
func opToColumns(row *Reader, to *[columns][]byte) {
	kind := row.Uint()
	shapes := AppendUint(AppendUint(to[columnShapes], kind), row.Uint()) // and table
	if to[columnIDs] = AppendString(to[columnIDs], row.Text()); kind > hasMeant {
		to[columnIDs] = AppendString(to[columnIDs], row.Text())
	}
	shapes = AppendString(shapes, row.Text()) // follows
	sets := row.Count()
	for shapes = AppendUint(shapes, sets); sets > 0 && !row.failed; sets-- {
		slot := row.Uint()
		values := &to[columnValues+slot%valueColumns]
		shapes, *values = AppendUint(shapes, slot), append(*values, row.Value()...)
		*values = appendBase(*values, readBase(row))
	}
	to[columnShapes] = shapes
}

// setSize returns the length of the value and the base at the front of s, or 0 if it does not start with them.
func setSize(s string) int {
	size := value.Size(s)
	if size == 0 || size == len(s) {
		return 0
	} else if s[size] == 0 {
		return size + 1
	} else if base := value.DiffSize(s[size:]); base > 0 {
		return size + base
	}
	return 0
}
