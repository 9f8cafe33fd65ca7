package wire

import (
	"cmp"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A backlog compresses a quarter better when like is next to like, so its bodies are taken apart into
// columns: one for the times, one for the ids, one for the values of each slot, and one for all the rest,
// which repeats almost exactly. The data is the length of each column, and then the columns.
// Taking them apart loses nothing, and what comes back is validated like any other body.
const (
	columnTimes  = iota // each edit's cursor and time, as differences from those of the edit before
	columnShapes        // its number of ops plus 1, or 0 for an empty body; and all of each op that has no other column
	columnIDs
	columnValues // the first of these holds the values and bases of the slots that divide by valueColumns
	valueColumns = 16
	columns      = columnValues + valueColumns
)

// rowOverhead bounds how much longer a body is as a row: by its length, and by three numbers that are whole again.
const rowOverhead = 3 + 3*7

// toColumns returns the data and where each column ends, or false if some body cannot be taken apart.
func toColumns(e Edits) (data string, ends []int, ok bool) {
	to := columnBuffers.Get().(*[columns][]byte)
	defer columnBuffers.Put(to)
	for i := range to {
		to[i] = to[i][:0]
	}
	var last [3]uint64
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
			opToColumns(&r, to)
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

var columnBuffers = sync.Pool{New: func() any { return new([columns][]byte) }}

// numbers is how many numbers there are. Differences wrap around it, so a clock may go back.
const numbers = 1 << 53

// fromColumns returns the bodies, each as a string.
//
// The leader runs this on every backlog, so it copies the bytes of each field and does not encode it again.
func fromColumns(count, repeated int, data string, arena *Arena) (string, error) {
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
	rows := arena.Room(len(data) + repeated + count*rowOverhead)
	times, shapes, ids := NewReader(from[columnTimes]), NewReader(from[columnShapes]), NewReader(from[columnIDs])
	values := writeReader{columns: [valueColumns]string(from[columnValues:]), repeated: repeated}
	var last [3]uint64
	for ; count > 0 && !shapes.failed; count-- {
		rows = append(rows, 0) // the length of the body, if that is short
		start, ops := len(rows), shapes.Uint()
		if ops == 0 {
			continue
		}
		for i := range last {
			last[i] = (last[i] + times.Uint()) % numbers
			rows = AppendUint(rows, last[i])
		}
		for rows = AppendUint(rows, ops-1); ops > 1 && !shapes.failed; ops-- {
			rows = appendOpFromColumns(rows, &shapes, &ids, &values)
		}
		rows = setLength(rows, start, 1)
	}
	if cmp.Or(r.Done(), times.Done(), shapes.Done(), ids.Done()) != nil || values.columns != [valueColumns]string{} || values.repeated != 0 {
		return "", ErrMalformed
	}
	return Freeze(rows), nil
}

// appendOpFromColumns undoes [opToColumns]. If any column is wrong, shapes or ids has failed.
func appendOpFromColumns(row []byte, shapes, ids *Reader, values *writeReader) []byte {
	shape, id := shapes.rest, ids.rest
	shapes.Uint() // flags
	shapes.Uint() // table
	ids.Text()
	row = append(append(row, shapes.since(shape)...), ids.since(id)...)
	shape = shapes.rest
	shapes.Text() // details
	writes := shapes.Count()
	for row = append(row, shapes.since(shape)...); writes > 0 && !shapes.failed; writes-- {
		slot := shapes.Uint()
		write := values.next(slot % valueColumns)
		if write == "" {
			shapes.Fail()
		}
		row = append(AppendUint(row, slot), write...)
	}
	return row
}

// repeatTag starts a write that copies two stretches of the last in its column. No value has this tag.
// Only the SDK writes repeats, because its compressor is slow.
const repeatTag = 9

// A writeReader takes values, with their bases, from their columns.
type writeReader struct {
	columns, last [valueColumns]string
	repeated      int // how many bytes repeats may still copy
}

// next returns the next write of a column, or "" if that is damaged.
func (w *writeReader) next(column uint64) string {
	rest, last := w.columns[column], w.last[column]
	if rest == "" || rest[0] != repeatTag {
		size := writeSize(rest)
		w.last[column], w.columns[column] = rest[:size], rest[size:]
		return rest[:size]
	}
	r := NewReader(rest[1:])
	stretch := func() string {
		offset, length := int(r.Uint32()), int(r.Uint32())
		if w.repeated -= length; w.repeated < 0 || offset+length > len(last) {
			r.Fail()
			return ""
		}
		return last[offset : offset+length]
	}
	if w.last[column] = r.Text() + stretch() + r.Text() + stretch() + r.Text(); r.failed {
		return ""
	}
	w.columns[column] = r.rest
	return w.last[column]
}

// opToColumns moves one op from a row.
func opToColumns(row *Reader, to *[columns][]byte) {
	shapes := AppendUint(AppendUint(to[columnShapes], row.Uint()), row.Uint()) // flags and table
	to[columnIDs] = AppendString(to[columnIDs], row.Text())
	shapes = AppendString(shapes, row.Text()) // details
	writes := row.Count()
	for shapes = AppendUint(shapes, writes); writes > 0 && !row.failed; writes-- {
		slot := row.Uint()
		values := &to[columnValues+slot%valueColumns]
		shapes, *values = AppendUint(shapes, slot), append(*values, row.Value()...)
		*values = appendBase(*values, readBase(row))
	}
	to[columnShapes] = shapes
}

// writeSize returns the length of the value and the base at the front of s, or 0 if it does not start with them.
func writeSize(s string) int {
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
