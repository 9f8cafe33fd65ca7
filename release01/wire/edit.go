package wire

import (
	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// An Edit is an atomic list of ops on one space. Its version, writer and number are those of the
// [Run] or [Change] that carries it.
type Edit struct {
	Seen uint64 // how much of the log its author had seen when it was made
	Time uint64 // when it was made, in Unix milliseconds by its device's clock; 0 if it has no device
	Ops  []lens.Op

	sets   []lens.Set // backs the ops' Sets after Decode, and is reused by the next
	cursor uint64     // the greatest that a decoded op has
}

// Reached returns how far the device of a decoded edit had read. That says which of the records that have had an id the edit is for.
// It is more than Seen if a write was kept off the screen: see [lens.AtCursor]. A restore makes both 0.
func (e *Edit) Reached() uint64 {
	if e.Seen == 0 {
		return 0
	}
	return max(e.Seen, e.cursor)
}

// Append appends the body of e. The ops that an op of kind [lens.Refuse] holds come after it.
func (e *Edit) Append(b []byte) []byte {
	ops := e.Ops
	if len(ops) > 0 && ops[0].Kind == lens.Refuse {
		ops = append(ops[:1:1], ops[0].Refused...)
	}
	return AppendList(AppendUint(AppendUint(b, e.Seen), e.Time), ops, appendOp)
}

// hasMeant is added to the kind of an op whose id is followed by a [lens.Meant].
const hasMeant = 16

func appendOp(op *lens.Op, b []byte) []byte {
	if op.Meant == "" {
		b = AppendString(AppendUint(AppendUint(b, op.Kind), op.Table), op.ID)
	} else {
		b = AppendString(AppendString(AppendUint(AppendUint(b, op.Kind+hasMeant), op.Table), op.ID), op.Meant)
	}
	b = AppendUint(AppendString(b, op.Follows), len(op.Sets))
	for _, set := range op.Sets {
		b = appendBase(append(AppendUint(b, set.Slot), set.Value...), set.Base)
	}
	if op.Kind == lens.Arrive {
		b = AppendString(b, Freeze(AppendRecord(nil, &op.Carried.Record)))
		b = AppendString(b, Freeze(AppendList(nil, op.Carried.Conflicts, AppendConflict)))
	}
	return b
}

// Decode replaces e with the edit in body. It reuses the memory of the last edit decoded into e,
// so walking a backlog allocates nothing.
func (e *Edit) Decode(body string) error {
	r := NewReader(body)
	e.Seen, e.Time = r.Uint(), r.Uint()
	e.readOps(&r, lens.Erase)
	if len(e.Ops) > 0 && e.Ops[0].Kind == lens.Refuse {
		// Callers that keep an op copy only its sets, so what it holds must not be reused.
		refusal := e.Ops[0]
		refusal.Refused = e.Ops[1:]
		e.Ops, e.sets = []lens.Op{refusal}, nil
	}
	return r.Done()
}

// readOps reads ops whose kinds go up to last.
func (e *Edit) readOps(r *Reader, last lens.OpKind) {
	e.Ops, e.sets, e.cursor = e.Ops[:0], e.sets[:0], 0
	for n := r.Count(); n > 0 && !r.failed; n-- {
		kind := r.Uint()
		op := lens.Op{Table: readSlot(r), ID: r.Text()}
		if kind > hasMeant {
			if kind, op.Meant = kind-hasMeant, ReadMeant(r); op.Meant == "" {
				r.Fail()
			}
		}
		if op.Kind, op.Follows = lens.OpKind(kind), readFollows(r); kind < uint64(lens.Create) || kind > uint64(last) {
			r.Fail()
		}
		if op.Follows != "" {
			e.cursor = max(e.cursor, op.Cursor())
		}
		first := len(e.sets)
		for n := r.Count(); n > 0 && !r.failed; n-- {
			e.sets = append(e.sets, lens.Set{Slot: readSlot(r), Value: r.Value(), Base: readBase(r)})
		}
		op.Sets = e.sets[first:len(e.sets):len(e.sets)]
		if op.Kind == lens.Arrive && !r.failed {
			op.Carried = readCarried(r)
		}
		e.Ops = append(e.Ops, op)
	}
}

func readCarried(r *Reader) *lens.Carried {
	c, body, conflicts := new(lens.Carried), r.Text(), NewReader(r.Text())
	const leastBytes = 24 // of one conflict
	c.Conflicts = make([]lens.Conflict, min(conflicts.Count(), len(conflicts.rest)/leastBytes))
	for i := 0; i < len(c.Conflicts) && !conflicts.failed; i++ {
		ReadConflict(&c.Conflicts[i], &conflicts)
	}
	if DecodeRecord(body, &c.Record) != nil || conflicts.Done() != nil {
		r.Fail()
	}
	return c
}

// Rejected reports whether a body from a space's log holds the place of a rejected edit. It is then
// either empty, or has one op, of kind [lens.Refuse], which is applied like any other.
func Rejected(body string) bool { return body == "" || beginsWith(body, lens.Refuse) }

// Forwarded reports whether a body from a space's log is that of an edit which has, in whole or in part,
// followed a record to another space. The log then does not show its verdict.
func Forwarded(body string) bool { return beginsWith(body, lens.Forward) }

func beginsWith(body string, kind lens.OpKind) bool {
	r := NewReader(body)
	_, _, ops := r.Uint(), r.Uint(), r.Uint()
	return ops > 0 && r.Uint()%hasMeant == uint64(kind)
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

func readFollows(r *Reader) lens.Follows {
	follows := lens.Follows(r.Text())
	if follows != "" && !follows.Valid() {
		r.Fail()
	}
	return follows
}

// ReadMeant reads one as a string.
func ReadMeant(r *Reader) lens.Meant { return lens.Meant(readFollows(r)) }

func readSlot(r *Reader) schema.Slot { return schema.Slot(r.Uint32()) }
