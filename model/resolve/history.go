package resolve

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

type entryKind uint8

// The kinds of entry in a history.
const (
	// stepEntry is an op on the record, or an effect on it of an op on another.
	stepEntry entryKind = iota
	// birthEntry is the record's create, without its writes. Those are the record's original cells.
	birthEntry
	// keyEntry is what is left of a create or a retry that has expired, so that it still counts only once.
	// That of a deleted record may also name the conflicts over hidden work that it closed. One with a revision has the writes of imports.
	keyEntry
	// shedEntry has original cells that have been pruned.
	shedEntry
	// outlivedEntry has, as its one omitted slot, a slot in which an op that has expired was resolved.
	outlivedEntry
	// trimmedEntry has the position of the oldest op that is in the checkpoint, and no longer in the history.
	trimmedEntry
)

// An entry is one part of a history.
type entry struct {
	kind     entryKind
	revision uint64
	stamp    lens.Stamp
	op       *lens.Op    // without its address; nil if the op is on another record
	effect   lens.Effect // only Omitted, Cells and Closed
	note     string
	// places are, in a shedEntry, the indexes that its cells had among the original ones.
	places []int
}

func (r *Record) append(e *entry) {
	start := len(r.history)
	if room := e.leastBytes(); cap(r.history)-start < room { // append alone would copy a long history five times over
		r.history = wire.AppendLong(make([]byte, 0, 2*room+start+start/2+start/4), r.history)
	}
	b := append(r.history, 0, 0, 0, 0, byte(e.kind))
	if e.kind == shedEntry {
		b = wire.AppendList(b, e.places, func(i *int, b []byte) []byte { return wire.AppendUint(b, *i) })
	} else {
		b = wire.AppendString(wire.AppendStamp(wire.AppendUint(b, e.revision), &e.stamp), e.note)
		if b = wire.AppendBool(b, e.op != nil); e.op != nil {
			op := e.storedOp()
			b = wire.AppendOp(&op, b)
		}
	}
	if effect := &e.effect; len(effect.Cells)+len(effect.Omitted)+len(effect.Closed) > 0 {
		b = wire.AppendList(wire.AppendList(b, effect.Omitted, appendSlot), effect.Closed, wire.AppendConflictID)
		b = wire.AppendCells(b, effect.Cells)
	}
	binary.LittleEndian.PutUint32(b[start:], uint32(len(b)-start))
	if r.history = b; e.kind == stepEntry {
		if r.unchecked++; r.sound == 0 {
			r.sound = e.revision
		}
	}
}

// leastBytes returns about how many bytes the entry takes, or fewer.
func (e *entry) leastBytes() int {
	bytes := 48 + len(e.stamp.Subject) + len(e.stamp.Author)
	for i := 0; e.kind == stepEntry && e.op != nil && i < len(e.op.Writes); i++ {
		bytes += len(e.op.Writes[i].Value) + len(e.op.Writes[i].Base)
	}
	for i := range e.effect.Cells {
		bytes += len(e.effect.Cells[i].Value)
	}
	return bytes
}

// storedOp returns the entry's op without what the history has no use for.
func (e *entry) storedOp() lens.Op {
	op := *e.op
	op.Address, op.Needs, op.Parents, op.Ties = lens.Address{}, lens.OpKey{}, nil, nil
	if e.kind != stepEntry {
		op = lens.Op{Create: op.Create, Program: op.Program, Again: op.Again}
		if cursor := e.op.Seen.Cursor; cursor.Epoch != e.stamp.Epoch { // it may have been applied in a lost history too
			op.Seen.Cursor = cursor
		}
		if e.op.Kind() == lens.Delete {
			op.Writes, op.Seen = e.op.Writes, e.op.Seen
		}
	}
	return op
}

func appendSlot(s *schema.Slot, b []byte) []byte { return wire.AppendUint(b, *s) }
func readSlot(s *schema.Slot, r *wire.Reader)    { *s = schema.Slot(r.Uint32()) }

const entryHeaderBytes = 5 // its length, and its kind

// entries ranges over the entries that start at or after an offset, with their offsets. The bytes are not decoded.
func (r *Record) entries(offset int) iter.Seq2[int, rawEntry] {
	return func(yield func(int, rawEntry) bool) {
		for history := r.history; offset < len(history); {
			size := 0
			if len(history)-offset >= entryHeaderBytes {
				size = int(binary.LittleEndian.Uint32(history[offset:]))
			}
			if size < entryHeaderBytes || size > len(history)-offset {
				mustBeSound(wire.ErrMalformed)
			}
			if !yield(offset, rawEntry(wire.Freeze(history[offset:offset+size]))) {
				return
			}
			offset += size
		}
	}
}

// A rawEntry is the bytes of an entry.
type rawEntry string

func (raw rawEntry) kind() entryKind { return entryKind(raw[entryHeaderBytes-1]) }

// revision is for an entry that is no shedEntry.
func (raw rawEntry) revision() uint64 {
	in := wire.NewReader(string(raw[entryHeaderBytes:]))
	return in.Uint()
}

// head decodes the revision and the stamp, which a shedEntry lacks.
func (raw rawEntry) head() (e entry, rest wire.Reader) {
	rest = wire.NewReader(string(raw[entryHeaderBytes:]))
	if e.kind = raw.kind(); e.kind != shedEntry {
		e.revision, e.stamp = rest.Uint(), wire.ReadStamp(&rest)
	}
	return e, rest
}

// peek returns the op of a step, or nil if that is on another record, and its note. The op is valid until the edit is next used.
func (raw rawEntry) peek(into *wire.Edit) (_ *lens.Op, note string) {
	op, note, _ := raw.peekAll(into)
	return op, note
}

// peekAll is peek, and also reports whether the step has an effect.
func (raw rawEntry) peekAll(into *wire.Edit) (op *lens.Op, note string, hasEffect bool) {
	_, in := raw.head()
	if note = in.Text(); in.Bool() {
		mustBeSound(into.Read(&in, false))
		op = &into.Ops[0]
	}
	return op, note, in.More()
}

func (raw rawEntry) decode() *entry {
	e, in := raw.head()
	if e.kind == shedEntry {
		e.places = wire.ReadList(&in, func(i *int, in *wire.Reader) { *i = int(in.Uint32()) })
	} else if e.note = in.Text(); in.Bool() {
		e.op = new(lens.Op)
		wire.ReadOp(e.op, &in)
	}
	if in.More() {
		e.effect.Omitted = wire.ReadList(&in, readSlot)
		e.effect.Closed = wire.ReadList(&in, func(id *lens.ConflictID, in *wire.Reader) { *id = wire.ReadConflictID(in) })
		e.effect.Cells = wire.ReadCells(&in, nil)
	}
	mustBeSound(in.Done())
	return &e
}

// actor returns the actor of an entry's op.
func (e *entry) actor() *field.Actor {
	op := e.op
	if op == nil {
		op = &lens.Op{}
	}
	by := field.NewActor(op, e.stamp)
	if e.note == "" {
		return by
	} else if n := decodeNote(e.note); n.first.Position != 0 {
		by.First, by.Kept = n.first, cmp.Or(n.held, by.Kept)
	}
	return by
}

// actor is [entry.actor] for a birthEntry. That has no more of what its author had seen than a cursor.
func (raw rawEntry) actor() *field.Actor {
	peek := peeks.Get().(*wire.Edit)
	defer peeks.Put(peek)
	e, in := raw.head()
	if e.note = in.Text(); in.Bool() {
		mustBeSound(peek.Read(&in, false))
		e.op = &peek.Ops[0]
	}
	by := e.actor()
	by.Seen.Mine, by.Seen.Except, by.Former = nil, nil, slices.Clone(by.Former)
	return by
}

// cellsAfter returns some cells followed by those that the entry added. It does not change them.
func (e *entry) cellsAfter(cells []lens.Cell) []lens.Cell {
	return e.appendCells(append(make([]lens.Cell, 0, len(cells)+2), cells...))
}

// appendCells appends the cells that the entry added.
func (e *entry) appendCells(cells []lens.Cell) []lens.Cell {
	return (&lens.Step{Op: e.op, Effect: &e.effect, Stamp: e.stamp}).AppendCells(cells)
}

// start returns the cells that the record had before the first step of its history.
func (r *Record) start() []lens.Cell { return r.startOf(anySlot) }

// startOf is start for the cells of some slots.
func (r *Record) startOf(has func(schema.Slot) bool) (cells []lens.Cell) {
	var sheds []rawEntry
	for _, raw := range r.entries(0) {
		if raw.kind() == shedEntry {
			sheds = append(sheds, raw)
		}
	}
	all := make([]*lens.Cell, 0, 32)
	for i := range r.Cells[:r.originals] {
		all = append(all, &r.Cells[i])
	}
	for _, raw := range slices.Backward(sheds) {
		shed := raw.decode()
		for i, place := range shed.places {
			all = slices.Insert(all, place, &shed.effect.Cells[i])
		}
	}
	all = slices.DeleteFunc(all, func(c *lens.Cell) bool { return !has(c.Slot) })
	cells = slices.Grow(cells, len(all))
	for _, c := range all {
		cells = append(cells, *c)
	}
	return cells
}

// A historyIndex finds ops and settlements in the start of a history. A record and its forks share it.
type historyIndex struct {
	offset int
	ops    map[subjectKey]int // the offset of each op's entry
	// keptLost says, of each conflict that an op has closed, whether its lost side was kept.
	keptLost map[lens.ConflictID]bool
	// closed also has the conflicts that have expired, and those whose settlements have left only their keys.
	closed map[lens.ConflictID]bool
	// withdrawn says, of each of those, whether it was last closed by an op that is no settlement.
	withdrawn map[lens.ConflictID]bool
	// keptEarly has each conflict whose winner was kept by an op that returned from a restore before it had arisen again.
	keptEarly map[lens.ConflictID]earlyKeep
	// hasTickets says that some op is known only by a ticket: see [TicketSeq].
	hasTickets bool
}

type subjectKey struct {
	subject string
	lens.OpKey
}

// indexed returns the index of the entries before a position. Those at that position may yet be rejected, so it leaves them out.
func (r *Record) indexed(position uint64) *historyIndex {
	if r.index == nil {
		r.index = &historyIndex{
			ops: map[subjectKey]int{}, keptLost: map[lens.ConflictID]bool{}, closed: map[lens.ConflictID]bool{}, withdrawn: map[lens.ConflictID]bool{},
		}
	}
	for offset, raw := range r.entries(r.index.offset) {
		e := raw.decode()
		if e.stamp.Position >= position {
			break
		}
		r.index.add(e, offset)
		r.index.offset = offset + len(raw)
	}
	return r.index
}

func (index *historyIndex) add(e *entry, offset int) {
	for _, id := range e.effect.Closed {
		index.withdrawn[id] = e.kind == stepEntry && e.op != nil && e.op.Settle == nil
		if index.closed[id] = true; e.kind == stepEntry && !e.stamp.Op.IsZero() {
			index.keptLost[id] = e.keepsLost()
		}
	}
	if e.op != nil && e.op.Settle != nil && !e.op.Settle.Lost && WasApplied(e.op) && !index.closed[e.op.Settle.Conflict] {
		if index.keptEarly == nil {
			index.keptEarly = map[lens.ConflictID]earlyKeep{}
		}
		index.keptEarly[e.op.Settle.Conflict] = earlyKeep{e.stamp.Subject, e.stamp.Author, e.op.Settle.Digest}
	}
	if e.op != nil && !e.stamp.Op.IsZero() {
		index.ops[subjectKey{e.stamp.Subject, e.stamp.Op}] = offset
		index.hasTickets = index.hasTickets || isTicket(e.stamp.Op)
		if s := e.op.Settle; s != nil && s.Lost && s.Conflict.Kind == lens.Hidden && len(e.effect.Closed) > 0 {
			index.ops[subjectKey{bySettlement, s.Conflict.Lost}] = offset
		}
	}
}

// find returns the entry of an op that was applied to the record before a position, or nil.
func (r *Record) find(subject string, key lens.OpKey, position uint64) *entry {
	index := r.indexed(position)
	offset, ok := index.ops[subjectKey{subject, key}]
	if !ok {
		offset, ok = index.findByTicket(key)
	}
	return r.entryAt(offset, ok)
}

// entryAt returns the entry at an offset, if one has been found.
func (r *Record) entryAt(offset int, isFound bool) *entry {
	if isFound {
		for _, raw := range r.entries(offset) {
			return raw.decode()
		}
	}
	return nil
}

// findRepeated is find for an op that has come again, which is a program's or else a device's.
//
// An upgrade makes entries from the cells of release 0.1, and none of those is marked as a program's. Such a cell has its program's
// number, but not the space in which that was counted. So the entry's key can be that of another edit, and proves nothing.
func (r *Record) findRepeated(subject string, key lens.OpKey, isProgram bool, position uint64) *entry {
	e := r.find(subject, key, position)
	if e != nil && isProgram && !e.op.Program {
		return r.entryAt(r.index.findByTicket(key))
	}
	return e
}

// Applied returns where the record had an op with a key, or zero if its history has no such op.
func (r *Record) Applied(subject string, key lens.OpKey, isProgram bool) lens.Cursor {
	if e := r.findRepeated(subject, key, isProgram, r.last+1); e != nil {
		return lens.Cursor{Epoch: e.stamp.Epoch, Position: e.stamp.Position}
	}
	return lens.Cursor{}
}

// wasCreatedBy reports whether the record has had a create with this key, whoever's subject that had.
func (r *Record) wasCreatedBy(key lens.OpKey) bool { return r.hasOp(key) || r.hadBeforeUpgrade(key) }

// hasOp reports whether the record's history has an op with this key, whoever's subject that had.
func (r *Record) hasOp(key lens.OpKey) bool {
	for _, raw := range r.entries(0) {
		if e, _ := raw.head(); e.stamp.Op == key {
			return true
		}
	}
	return false
}

// Sets ranges over the values that the record's ledger holds and its cells may not, such as files that a replay could need.
func (r *Record) Sets(yield func(lens.Set) bool) {
	for _, raw := range r.entries(0) {
		e := raw.decode()
		n := decodeNote(e.note)
		sets := slices.Concat(n.starts, n.bases, itemNoteSets(n.items))
		for _, c := range e.cellsAfter(nil) {
			sets = slices.AppendSeq(sets, c.All)
		}
		if e.op != nil {
			n.writes = append(n.writes, e.op.Writes...)
		}
		for _, w := range n.writes {
			sets = append(sets, w.Set)
		}
		for _, set := range sets {
			if !yield(set) {
				return
			}
		}
	}
}
