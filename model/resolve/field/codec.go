package field

import (
	"encoding/binary"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An Encoder writes books, and whatever its caller appends to Bytes between them. It writes each actor only once.
type Encoder struct {
	Bytes []byte
	// Reunites says that the fields were derived apart, so that an op which wrote several has an actor in each. Those are written as one.
	Reunites bool
	actors   map[*Actor]int
	count    int
	// written has the actors by their bytes, if it reunites them.
	written map[string]writtenActor
	field   int
}

// A writtenActor is the number of an actor, and the last field that has had it.
type writtenActor struct{ number, field int }

// NextField begins the books of another field.
func (e *Encoder) NextField() { e.field++ }

// A Decoder reads what an [Encoder] wrote.
type Decoder struct {
	wire.Reader
	actors []*Actor
}

// Uint writes some numbers.
func (e *Encoder) Uint(numbers ...uint64) {
	for _, n := range numbers {
		e.Bytes = binary.AppendUvarint(e.Bytes, n)
	}
}

// Text writes a string.
func (e *Encoder) Text(s string) { e.Bytes = wire.AppendString(e.Bytes, s) }

// Actor writes an actor, which must not be nil.
func (e *Encoder) Actor(a *Actor) {
	if n, known := e.actors[a]; known {
		e.Uint(uint64(n))
		return
	} else if e.actors == nil {
		e.actors = map[*Actor]int{}
	}
	if e.Reunites && e.written == nil {
		e.written = map[string]writtenActor{}
	}
	start := len(e.Bytes)
	op := lens.Op{Create: a.Create, WholeCopy: a.WholeCopy, Program: a.Program, Seen: a.Seen}
	if a.Repeats {
		op.Again = &lens.Again{Key: a.Op, Former: a.Former}
	}
	var late Rank
	if a.IsLate() {
		late = a.First
	}
	e.Uint(0)
	e.Bytes = a.Kept.Append(late.Append(e.Bytes))
	e.Bytes = wire.AppendOp(&op, wire.AppendStamp(e.Bytes, &a.Stamp))
	known, isKnown := e.written[string(e.Bytes[start:])]
	if isKnown && known.field < e.field {
		e.written[string(e.Bytes[start:])], e.actors[a] = writtenActor{known.number, e.field}, known.number
		e.Bytes = binary.AppendUvarint(e.Bytes[:start], uint64(known.number))
		return
	}
	e.count++
	if e.actors[a] = e.count; e.Reunites && !isKnown {
		e.written[string(e.Bytes[start:])] = writtenActor{e.count, e.field}
	}
}

// Actor reads an actor.
func (d *Decoder) Actor() *Actor {
	n := d.Uint()
	if n > uint64(len(d.actors)) {
		d.Fail()
		return &Actor{}
	} else if n > 0 {
		return d.actors[n-1]
	}
	late, kept, stamp, op := ReadRank(&d.Reader), ReadRank(&d.Reader), wire.ReadStamp(&d.Reader), lens.Op{}
	wire.ReadOp(&op, &d.Reader)
	a := NewActor(&op, stamp)
	a.Kept = kept
	if d.actors = append(d.actors, a); late.Position != 0 {
		a.First = late
	}
	return a
}

const (
	originalFlag = 1 << (3 + iota)
	slidFlag
	onRejectedFlag
	ofWholeFlag
	hasLostFlag
	kindMask = originalFlag - 1
)

// Book writes a book.
func (e *Encoder) Book(b Book) {
	writeEach(e, b.claims, func(c claim) {
		flags := uint64(c.kind)
		if c.original {
			flags |= originalFlag
		}
		if c.onRejected {
			flags |= onRejectedFlag
		}
		if c.ofWhole {
			flags |= ofWholeFlag
		}
		if c.hasLost {
			flags |= hasLostFlag
		}
		if c.slid {
			flags |= slidFlag
		}
		e.Actor(c.by)
		e.Uint(flags, uint64(c.slot), uint64(c.from), uint64(c.to-c.from))
		e.Text(string(c.value))
	})
	writeEach(e, b.allRemovals(), func(r removal) { e.Uint(r.hash); e.Actor(r.by); e.Uint(uint64(r.extent)) })
	writeEach(e, b.replaced.latest(), func(r replacement) { e.Uint(r.hash, r.position) })
	writeEach(e, b.tallies, func(t tally) {
		e.Uint(uint64(t.slot))
		writeEach(e, t.additions.all(), func(a addition) {
			e.Uint(a.position, a.writer, a.seq, uint64(a.slot))
			e.value(a.total)
			e.Bytes = wire.AppendBool(e.Bytes, a.repeats)
			e.Uint(a.epoch)
			writeEach(e, a.former, func(c lens.Cursor) { e.Uint(c.Epoch, c.Position) })
			writeEach(e, a.before, func(f figure) { e.Uint(uint64(f.slot)); e.value(f.value) })
		})
	})
	writeEach(e, b.cuts, func(c oddCut) {
		e.Uint(uint64(c.slot))
		e.Text(c.whole)
		writeEach(e, c.parts, e.Text)
	})
}

// value writes a value, or null for a total that has overflowed.
func (e *Encoder) value(v any) {
	if raw := encode(v); raw != "" {
		e.Bytes = append(e.Bytes, raw...)
	} else {
		e.Bytes = append(e.Bytes, value.Null...)
	}
}

// Book reads a book.
func (d *Decoder) Book() (b Book) {
	claims := readEach(d, func() claim {
		by, flags := d.Actor(), d.Uint()
		c := claim{by: by, kind: kind(flags & kindMask), original: flags&originalFlag != 0, slid: flags&slidFlag != 0, slot: d.Uint32(), from: int32(d.Uint32())}
		c.onRejected, c.ofWhole, c.hasLost = flags&onRejectedFlag != 0, flags&ofWholeFlag != 0, flags&hasLostFlag != 0
		b.hasMetRevert = b.hasMetRevert || by.IsRevert()
		c.to, c.value = c.from+int32(d.Uint32()), value.Raw(d.Text())
		return c
	})
	b.claims = claims
	b.removed = readJournal(d, func() removal { return removal{d.Uint(), d.Actor(), extent(d.Uint())} })
	b.replaced = readJournal(d, func() replacement { return replacement{d.Uint(), d.Uint()} })
	b.tallies = readEach(d, func() tally {
		return tally{d.Uint32(), readJournal(d, func() addition {
			a := addition{position: d.Uint(), writer: d.Uint(), seq: d.Uint(), slot: d.Uint32(), total: number(d.Value().Decode())}
			a.repeats, a.epoch, a.former = d.Bool(), d.Uint(), readEach(d, func() lens.Cursor { return wire.ReadCursor(&d.Reader) })
			a.before = readEach(d, func() figure { return figure{d.Uint32(), d.Value().Decode()} })
			return a
		})}
	})
	b.cuts = readEach(d, func() oddCut { return oddCut{d.Uint32(), d.Text(), readEach(d, d.Text)} })
	return b
}

func writeEach[T any](e *Encoder, items []T, write func(T)) {
	e.Uint(uint64(len(items)))
	for _, item := range items {
		write(item)
	}
}

func readEach[T any](d *Decoder, read func() T) (items []T) {
	n := d.Count()
	for items = slices.Grow(items, n); n > 0 && d.Err() == nil; n-- {
		items = append(items, read())
	}
	return items
}

func readJournal[E interface{ key() uint64 }](d *Decoder, read func() E) (j journal[E]) {
	if list := readEach(d, read); len(list) > 0 {
		j = journal[E]{&entries[E]{list: list}, len(list)}
	}
	return j
}
