// Package ledger checks every edit to a space, in the process that made them all.
//
// A hundred million edits are too many to keep, so a ledger keeps 20 bytes
// for each: a digest of what was sent, what its writer was told, and where the log put it.
// Followers report each change that they get. The first to reach a position ties it to the edit
// that was sent, and the others must have got the same.
//
// Digests have 32 bits, so one wrong edit in four thousand million would pass.
package ledger

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// minRemembered is the fewest edits in a run whose digest is worth keeping for good.
	minRemembered = 8
	// A space also keeps the digests of about so many of its last changes, however short. One with crowdWriters keeps more.
	recentChanges, crowdChanges, crowdWriters = 1 << 6, 1 << 13, 128
)

// Config describes a space.
type Config struct {
	Space string
	// Base is the last position of the log before the run.
	Base uint64
	// Shared is set if others write to the space too.
	Shared bool
	// Repairs is set if the server may log entries of its own, as it does after an amendment.
	Repairs bool
	// Fail is told of each violation, by the promise that it breaks.
	Fail func(promise, format string, args ...any)
}

// A Ledger is safe for concurrent use.
type Ledger struct {
	Config
	// recent has digests as in runs, by position, which followers read without the lock.
	recent atomic.Pointer[[]atomic.Uint64]

	mu      sync.Mutex
	writers map[string]*Writer // by author
	places  []uint32           // the digest of each place after Base; 0 until a follower has seen it
	runs    map[uint64]bool    // the digest of each run that has been checked, as it was packed
	acked   uint32             // the last place that any writer has been told of
	deleted map[lens.Key]bool  // by the deletes that a follower has seen
	foreign int                // places that the edits of others, or of the server, took
}

// A Writer is one device's edits to the space.
type Writer struct {
	ledger   *Ledger
	author   string
	launches []launch

	edits    []edit // of all its launches, in the order that it made them
	decided  int
	absorbed int // see [Writer.Absorbed]
	deletes  map[lens.Key]bool
	// seats has, by index, the spaces that must decide the edits whose records have moved.
	seats map[int]string
}

// A launch is one run of a device's app, which numbers its edits from 1.
type launch struct {
	number  uint64 // of its writer
	version uint32
	first   int // the index of its first edit
}

// An edit's places are positions less Base.
type edit struct {
	digest uint32
	after  uint32 // acknowledged before the edit was made
	told   uint32 // by its verdict; 0 if the server had forgotten it
	place  uint32 // 0 until a follower has seen it

	invalid  bool // on purpose
	rejected bool // by its verdict
	logged   bool // as rejected
}

// New returns the ledger of a space.
func New(config Config) *Ledger {
	l := &Ledger{Config: config, writers: map[string]*Writer{}, runs: map[uint64]bool{}, deleted: map[lens.Key]bool{}}
	l.recent.Store(new(make([]atomic.Uint64, recentChanges)))
	return l
}

// Writer adds a device, which must be launched before it edits.
func (l *Ledger) Writer(author string) *Writer {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writers[author] = &Writer{ledger: l, author: author}
	if len(l.writers) == crowdWriters {
		l.recent.Store(new(make([]atomic.Uint64, crowdChanges)))
	}
	return l.writers[author]
}

// Launched says that the writer's edits from now on are those of a new launch of its app.
func (w *Writer) Launched(number uint64, version uint32) {
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	w.launches = append(w.launches, launch{number, version, len(w.edits)})
}

// find returns the index and version of an edit, if the writer made it.
func (w *Writer) find(number, seq uint64) (index int, version uint32, ok bool) {
	end := len(w.edits)
	for _, l := range slices.Backward(w.launches) {
		if l.number == number {
			return l.first + int(seq-1), l.version, seq-1 < uint64(end-l.first)
		}
		end = l.first
	}
	return 0, 0, false
}

// Acked returns a position through which the log is known to be acknowledged.
func (l *Ledger) Acked() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Base + uint64(l.acked)
}

func (l *Ledger) place(position uint64) uint32 { return uint32(max(position, l.Base) - l.Base) }

// Gone reports whether the writer has deleted a record, or the log is known to.
func (w *Writer) Gone(key lens.Key) bool {
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	return w.deletes[key] || w.ledger.deleted[key]
}

// Made takes note of the writer's next edit, before it is sent, and returns its number. An edit
// that is not valid must be rejected for that.
func (w *Writer) Made(made *wire.Edit, body string, valid bool) uint64 {
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	for _, op := range made.Ops {
		if op.Kind() != lens.Delete {
			continue
		}
		if w.deletes == nil {
			w.deletes = map[lens.Key]bool{}
		}
		w.deletes[lens.Key{Table: op.Table, ID: strings.Clone(op.ID)}] = true
	}
	w.edits = append(w.edits, edit{digest: uint32(xxh3.HashString(body)), after: w.ledger.acked, invalid: !valid})
	return uint64(len(w.edits) - w.launches[len(w.launches)-1].first)
}

// Follows says that the record of the edit just made has moved, so that another space must decide it, and this one must not log it.
func (w *Writer) Follows(seat string) {
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	if w.seats == nil {
		w.seats = map[int]string{}
	}
	w.seats[len(w.edits)-1] = seat
}

// Decided takes note of the verdicts on the writer's next run.
func (w *Writer) Decided(run *wire.Run, outcome *wire.Outcome) {
	l := w.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	first, seq, end := w.decided, run.Seq, run.Seq+uint64(run.Edits.Count)
	for v := range outcome.Each {
		if seq == end || v.Seq != seq {
			seq = 0
			break
		}
		e := &w.edits[w.decided]
		if e.rejected = v.Code != ""; v.Space != w.seats[w.decided] {
			w.fail("P16", w.decided, "was decided in %q, and not in %q", v.Space, w.seats[w.decided])
		} else if v.Space == "" {
			e.told = l.place(v.At.Position)
		}
		switch l.acked = max(l.acked, e.told); {
		case e.invalid && v.Code != lens.Invalid:
			w.fail("P3", w.decided, "was invalid, and its verdict is %q: %s", v.Code, v.Reason)
		case !e.invalid && e.rejected:
			w.fail("P3", w.decided, "was valid, and was rejected as %s: %s", v.Code, v.Reason)
		}
		w.decided, seq = w.decided+1, seq+1
	}
	if w.decided = first + run.Edits.Count; seq != end {
		w.fail("P3", first, "begins a run whose verdicts are not one for each edit")
	}
}

// Absorbed returns how many of the writer's edits have verdicts, and are at or before a position. Positions must not go back.
func (w *Writer) Absorbed(position uint64) int {
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	for ; w.absorbed < w.decided; w.absorbed++ {
		if at := w.edits[w.absorbed].at(); at == 0 && w.seats[w.absorbed] == "" || at > w.ledger.place(position) {
			break
		}
	}
	return w.absorbed
}

// at returns the edit's place, by the log or else by its verdict, or 0.
func (e *edit) at() uint32 { return cmp.Or(e.place, e.told) }

var entries = sync.Pool{New: func() any { return new(wire.Entry) }}

// Saw decodes and checks a change that a follower got, and fails if it cannot be decoded. A run of
// edits that has the very bytes which another follower got is not decoded again.
// If it is decoded, each entry is also given to read, unless that is nil.
func (l *Ledger) Saw(change *wire.Change, read func(*wire.Entry)) error {
	stamp := xxh3.HashString(change.Author) + change.Writer + uint64(change.Version)<<20 + change.Seq
	recent, run := *l.recent.Load(), digestOf(change, stamp)
	checked := &recent[change.Position%uint64(len(recent))]
	if checked.Load() == run {
		return nil
	}
	err := l.check(change, stamp, run, read)
	if err == nil {
		checked.Store(run)
	}
	return err
}

// check decodes and checks a change, unless it is a long run whose digest is known.
func (l *Ledger) check(change *wire.Change, stamp, run uint64, read func(*wire.Entry)) error {
	entry := entries.Get().(*wire.Entry)
	defer entries.Put(entry)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.runs[run] {
		return nil
	}
	if missing := int(l.place(change.Last())) - len(l.places); missing > 0 {
		l.places = append(l.places, make([]uint32, missing)...)
	}
	arena := wire.NewArena()
	defer arena.Release()
	scratch := arena.Room(1 << 10)
	err := change.Each(arena, entry, func(e *wire.Entry) error {
		if read != nil {
			read(e)
		}
		place := l.place(e.Stamp.Position)
		if place == 0 {
			return nil
		}
		scratch = wire.AppendList(wire.AppendString(scratch[:0], e.Code), e.Effects, wire.AppendEffect)
		hash := xxh3.HashString(e.Body)
		digest, known := max(1, uint32(hash+xxh3.Hash(scratch)+stamp)+uint32(e.Index)), &l.places[place-1]
		if *known == 0 {
			*known = digest
			l.identify(e, uint32(hash))
		} else if *known != digest {
			l.Fail("P7", "%s: two devices got different entries at %d", l.Space, e.Stamp.Position)
		}
		return nil
	})
	if err == nil && change.Edits.Count >= minRemembered {
		l.runs[run] = true
	}
	return err
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// digestOf covers a change's place, its writer, and its edits and results as they are packed.
func digestOf(change *wire.Change, stamp uint64) uint64 {
	b := buffers.Get().(*[]byte)
	defer buffers.Put(b)
	envelope := wire.Packed{Codec: change.Results.Codec, Size: change.Results.Size} // the data is too long to copy
	*b = envelope.Append(change.Edits.Append(wire.AppendUint(wire.AppendUint((*b)[:0], change.Position), stamp)))
	return max(1, xxh3.HashStringSeed(change.Results.Data, xxh3.Hash(*b)))
}

// identify ties a place to the edit that was sent.
func (l *Ledger) identify(entry *wire.Entry, digest uint32) {
	by := &entry.Stamp
	place := l.place(by.Position)
	for i := range entry.Ops {
		if op := &entry.Ops[i]; op.Kind() == lens.Delete {
			l.deleted[lens.Key{Table: op.Table, ID: strings.Clone(op.ID)}] = true
		}
	}
	w := l.writers[by.Author]
	if w == nil && (by.Author != "" && l.Shared || by.Author == "" && l.Repairs) {
		l.foreign++
		return
	}
	index, version, made := 0, uint32(0), false
	if w != nil {
		index, version, made = w.find(by.Op.Writer, by.Op.Seq)
	}
	if !made {
		l.Fail("P3", "%s: the log has edit %d of %q at %d, which nobody made", l.Space, by.Op.Seq, by.Author, by.Position)
		return
	}
	e := &w.edits[index]
	if e.place != 0 || w.seats[index] != "" {
		w.fail("P3", index, "is in the log at %d too", by.Position)
	}
	if e.place, e.logged = place, entry.Code != ""; by.Version != version || digest != e.digest {
		w.fail("P1", index, "is not in the log as it was written")
	}
}
