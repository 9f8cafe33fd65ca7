package resolve

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Record is a record as the server holds it. The zero Record is missing.
//
// Only this package may change its cells, since the history shares the oldest of them. Even reading one may update what it has
// derived, so it is not safe for concurrent use.
type Record struct {
	lens.Record
	ledger
	// Rest is for a record whose history may be long.
	Rest Rest
}

// A Rest is called now and then during long work, so that other work can go first. It may be nil.
type Rest func()

// restedSteps is how many steps are taken between two rests.
const restedSteps = 64

// After rests if one is due after so many steps.
func (rest Rest) After(steps int) {
	if rest != nil && steps%restedSteps == restedSteps-1 {
		rest()
	}
}

// A ledger is what only the server knows of a record.
type ledger struct {
	// originals is how many of the record's first cells are older than its history, or come from its create.
	originals int
	// last is the position of the last entry of the log that has touched the record.
	last uint64
	// sound is a revision of the catalog whose lenses give the same history as it has. It is 0 while the history has no writes.
	sound uint64
	// checkpoint is the claims as of some entry of the history, and unchecked is how many entries follow that.
	checkpoint string
	unchecked  int
	history    []byte

	claims *claims       // nil until they are needed
	index  *historyIndex // likewise
	pasts  []fieldPast   // those that were last needed
}

const (
	ledgerFormat = 1
	// checkpointEntries is how many entries a stored ledger may have after its checkpoint.
	checkpointEntries = 32
)

// Open returns a record with the ledger that [Resolver.Pack] gave for it, which may be empty. It decodes no history.
func Open(record lens.Record, stored string) (*Record, error) {
	r := &Record{Record: record}
	return r, r.open(stored)
}

// Reopen is [Open] for a caller who passes many records through one, and has replaced its public part. If there is any room, the
// history is copied there, and grows in it. So whatever is read from the record is valid only until that room is used again.
func (r *Record) Reopen(stored string, room []byte) error {
	err := r.open(stored)
	if room != nil {
		r.history = wire.AppendLong(room[:0], r.history)
	}
	return err
}

func (r *Record) open(stored string) error {
	if r.ledger = (ledger{originals: len(r.Cells)}); stored == "" {
		for i := range r.Cells {
			r.last = max(r.last, r.Cells[i].Position)
		}
		return nil
	} else if err := r.read(stored); err != nil || r.originals <= len(r.Cells) {
		return err
	}
	return errMalformedLedger
}

var errMalformedLedger = fmt.Errorf("a record's ledger: %w", wire.ErrMalformed)

// read reads a stored ledger that is not empty.
func (r *ledger) read(stored string) error {
	in := wire.NewReader(stored)
	if format := in.Uint(); format != ledgerFormat {
		return fmt.Errorf("a record's ledger has format %d, and this release reads only %d", format, ledgerFormat)
	}
	r.originals, r.last, r.sound, r.unchecked, r.checkpoint = int(in.Uint32()), in.Uint(), in.Uint(), int(in.Uint32()), in.Text()
	history := in.Rest()
	r.history = unsafe.Slice(unsafe.StringData(history), len(history)) // it has no spare capacity, so nothing writes to it
	if in.Err() != nil {
		return errMalformedLedger
	}
	return nil
}

// Pack prunes a record's cells, and returns its ledger. The two must be stored together.
func (res *Resolver) Pack(table schema.Slot, r *Record) string { return res.PackIn(nil, table, r) }

// PackIn is Pack for a caller who needs the ledger only until it releases an arena.
func (res *Resolver) PackIn(arena *wire.Arena, table schema.Slot, r *Record) string {
	if !r.Exists() {
		return ""
	}
	if r.NeedsCheckpoint() {
		res.Checkpoint(table, r, nil)
	} else {
		res.prune(table, r)
	}
	return r.encodeLedger(arena)
}

func (r *Record) encodeLedger(arena *wire.Arena) string {
	b := arena.Room(32 + r.LedgerBytes())
	for _, n := range [...]uint64{ledgerFormat, uint64(r.originals), r.last, r.sound, uint64(r.unchecked)} {
		b = wire.AppendUint(b, n)
	}
	return wire.Freeze(wire.AppendLong(wire.AppendString(b, r.checkpoint), r.history))
}

// Public returns the part of a record that devices get, or nil if the record is nil or missing.
func (r *Record) Public() *lens.Record {
	if r == nil || r.Born == 0 {
		return nil
	}
	return &r.Record
}

// LastChange returns the position of the last op or repair that the record has had, even if that left no cell.
func (r *Record) LastChange() uint64 { return r.last }

// LedgerBytes returns about how large the record's ledger is.
func (r *Record) LedgerBytes() int { return len(r.checkpoint) + len(r.history) }

// Install makes one step of a logged edit on its record, and decides nothing. revision is that of the catalog by which the edit was decided.
// note is the one that [Resolver.Decide] gave for the step's op. For a [lens.Put], it is the ledger of the whole record.
func Install(r *Record, s *lens.Step, revision uint64, note string) {
	isBirth := !r.Exists()
	lens.Install(&r.Record, s)
	switch kind := effectOf(s).Kind; {
	case !r.Exists():
		r.ledger = ledger{}
		return
	case kind == lens.Put:
		mustBeSound(r.open(note))
	case kind != lens.Resolve:
		return
	case isBirth:
		r.ledger = ledger{originals: len(r.Cells)}
		r.append(&entry{kind: birthEntry, revision: revision, stamp: s.Stamp, op: s.Op, note: partOf(note, lens.Key{})})
	default:
		e := stepEntryOf(s, revision, note)
		if s.Op != nil || e.note != "" || len(e.effect.Cells)+len(e.effect.Closed) > 0 {
			r.append(&e)
		}
	}
	r.last = max(r.last, s.Stamp.Position)
}

func stepEntryOf(s *lens.Step, revision uint64, note string) entry {
	e := entry{revision: revision, stamp: s.Stamp, op: s.Op, effect: *effectOf(s)}
	if s.Op != nil {
		e.note = partOf(note, lens.Key{})
	} else {
		e.note = partOf(note, s.Key)
	}
	return e
}

var noEffect lens.Effect

func effectOf(s *lens.Step) *lens.Effect {
	if s.Effect == nil {
		return &noEffect
	}
	return s.Effect
}

// prune drops the cells that no slot depends on. The original ones among them go into the history, which needs them.
func (res *Resolver) prune(table schema.Slot, r *Record) {
	if r.claims != nil && r.claims.offset == len(r.history) && len(r.claims.cells) == len(r.Cells) {
		return
	}
	originals := r.Cells[:r.originals]
	r.Cells = res.t.Prune(table, slices.Clone(r.Cells))
	r.startWith(originals)
}

// startWith makes some cells the record's original ones. Its own cells start with those of them that have not been pruned.
func (r *Record) startWith(originals []lens.Cell) {
	shed := entry{kind: shedEntry}
	r.originals = 0
	for i, c := range originals {
		if r.originals < len(r.Cells) && r.Cells[r.originals].Stamp == c.Stamp && r.Cells[r.originals].Set == c.Set {
			r.originals++
		} else {
			shed.places, shed.effect.Cells = append(shed.places, i), append(shed.effect.Cells, c)
		}
	}
	if len(shed.places) > 0 {
		r.append(&shed)
	}
}

// fork returns a record that can be changed without changing r. It shares spare capacity with r, so only one of the two may be kept.
func (r *Record) fork() *Record {
	if r == nil {
		return &Record{}
	}
	fork := *r
	fork.Cells = slices.Clip(r.Cells)
	return &fork
}

// mustBeSound panics if stored bytes cannot be decoded. They have passed a checksum, so that is a bug, which fails one request.
func mustBeSound(err error) {
	if err != nil {
		panic(fmt.Errorf("a record's ledger cannot be read: %w", err))
	}
}

// encode returns the bytes of a value that a cell or a lens gave, which always has them.
func encode(v any) value.Raw {
	raw, _ := value.Encode(v)
	return raw
}
