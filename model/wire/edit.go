package wire

import (
	"fmt"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// ErrTooManyOps is returned for an edit of more than [lens.MaxOps] ops.
var ErrTooManyOps = fmt.Errorf("an edit has at most %d ops", lens.MaxOps)

// An Edit is an atomic list of ops on one space. Its version, writer and number are those of the
// [Run] or [Change] that carries it.
type Edit struct {
	Time uint64 // when it was made, in Unix milliseconds by its device's clock; 0 if it has no device
	Ops  []lens.Op

	// These back the ops' lists after Decode, and are reused by the next.
	writes []lens.Write
	mine   []lens.Numbered
	field  Reader
}

// Append appends the body of e. It starts with the first op's cursor, which the others usually share.
func (e *Edit) Append(b []byte) []byte {
	var shared lens.Cursor
	if len(e.Ops) > 0 {
		shared = e.Ops[0].Seen.Cursor
	}
	b = AppendUint(AppendUint(AppendCursor(&shared, b), e.Time), len(e.Ops))
	for i := range e.Ops {
		b = appendOp(b, &e.Ops[i], shared)
	}
	return b
}

// Decode replaces e with the edit in body. It reuses the memory of the last edit decoded into e, so walking
// a backlog allocates next to nothing. A caller that keeps an op must clone it: see [CloneOp].
func (e *Edit) Decode(body string) error {
	r := NewReader(body)
	return e.Read(&r, true)
}

// Read is Decode for the edit at the front of r. If whole is set, nothing may follow it.
func (e *Edit) Read(r *Reader, whole bool) error {
	shared := ReadCursor(r)
	e.Time, e.Ops, e.writes, e.mine = r.Uint(), e.Ops[:0], e.writes[:0], e.mine[:0]
	count := r.Count()
	if count > lens.MaxOps {
		r.Fail()
		return ErrTooManyOps
	}
	for ; count > 0 && !r.failed; count-- {
		e.Ops = append(e.Ops, lens.Op{})
		e.readOp(&e.Ops[len(e.Ops)-1], r, shared)
	}
	if whole {
		return r.Done()
	}
	return r.Err()
}

// FirstKey returns the record of the first op in a body, which it does not check.
func FirstKey(body string) lens.Key {
	r := NewReader(body)
	for range 5 { // the epoch and the position of its cursor, its time, the number of ops, and the op's flags
		r.Uint()
	}
	return ReadKey(&r)
}

// AppendWithoutKey appends a sound body that has one op, or none, as a string. It leaves out the time and the op's key, for a
// caller who knows those.
func AppendWithoutKey(b []byte, body string) []byte {
	if body == "" {
		return append(b, 0)
	}
	r := NewReader(body)
	ReadCursor(&r)
	cursor := r.since(body)
	_, ops, flags, _ := r.Uint(), r.Uint(), r.Uint(), ReadKey(&r)
	var room [16]byte
	between := append(AppendUint(AppendUint(append(room[:0], 0), ops), flags), 0, 0)
	return append(append(append(AppendUint(b, len(cursor)+len(between)+len(r.rest)), cursor...), between...), r.rest...)
}

// AppendOp appends one op by itself, as an edit that has no time.
func AppendOp(op *lens.Op, b []byte) []byte {
	return appendOp(AppendUint(AppendUint(AppendCursor(&op.Seen.Cursor, b), 0), 1), op, op.Seen.Cursor)
}

// ReadOp reads what [AppendOp] wrote.
func ReadOp(op *lens.Op, r *Reader) {
	e := opReaders.Get().(*Edit)
	if e.Read(r, false) != nil || len(e.Ops) != 1 {
		r.Fail()
	} else {
		*op = e.Ops[0]
	}
	clear(e.Ops)
	*e = Edit{Ops: e.Ops[:0:min(cap(e.Ops), 1)]} // the op keeps its lists
	opReaders.Put(e)
}

var opReaders = sync.Pool{New: func() any { return new(Edit) }}

// CloneOp returns a copy of an op that shares no memory with it, nor with the bytes that it was decoded from.
func CloneOp(op *lens.Op) (clone lens.Op) {
	buffer := scratch.Get().(*[]byte)
	defer scratch.Put(buffer)
	*buffer = AppendOp(op, (*buffer)[:0])
	ReadOp(&clone, new(NewReader(string(*buffer))))
	return clone
}

// The flags of an op. Those above opFlags are for later releases, and are refused.
const (
	opCreate = 1 << iota
	opWholeCopy
	opProgram
	opProvisional
	opFlags
)

func flag(isSet bool, bit int) int {
	if isSet {
		return bit
	}
	return 0
}

func appendOp(b []byte, op *lens.Op, shared lens.Cursor) []byte {
	b = AppendKey(AppendUint(b, flag(op.Create, opCreate)|flag(op.WholeCopy, opWholeCopy)|flag(op.Program, opProgram)|flag(op.Provisional, opProvisional)), op.Key)
	b, start := begin(b)
	b = AppendUint(end(appendOpDetails(b, op, shared), start), len(op.Writes))
	for i := range op.Writes {
		w := &op.Writes[i]
		b = appendBase(append(AppendUint(b, w.Slot), w.Value...), w.Base)
	}
	return b
}

func (e *Edit) readOp(op *lens.Op, r *Reader, shared lens.Cursor) {
	flags := r.Uint()
	if flags >= opFlags {
		r.Fail()
	}
	op.Create, op.WholeCopy, op.Program = flags&opCreate != 0, flags&opWholeCopy != 0, flags&opProgram != 0
	op.Provisional = flags&opProvisional != 0
	op.Key, op.Seen.Cursor = ReadKey(r), shared
	details, first := r.Text(), len(e.writes)
	for n := r.Count(); n > 0 && !r.failed; n-- {
		e.writes = append(e.writes, lens.Write{Set: lens.Set{Slot: readSlot(r), Value: r.Value()}, Base: readBase(r)})
	}
	if first < len(e.writes) {
		op.Writes = e.writes[first:len(e.writes):len(e.writes)]
	}
	if details != "" && !r.failed && !e.readOpDetails(op, details) {
		r.Fail()
	}
}

func appendBase(b []byte, base value.Diff) []byte {
	if base == "" {
		return append(b, 0)
	}
	return append(b, base...)
}

func readBase(r *Reader) value.Diff {
	if r.More() && r.rest[0] == 0 {
		r.take(1)
		return ""
	}
	n := value.DiffSize(r.rest)
	if n == 0 {
		r.Fail()
	}
	return value.Diff(r.take(n))
}
