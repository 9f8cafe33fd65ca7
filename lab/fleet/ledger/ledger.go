// Package ledger checks every edit to a space, in the process that made them all.
//
// A recorded history is too large to keep for a hundred million edits, so a ledger keeps about 24
// bytes for each: a digest of what was sent, what its writer was told, and where the log put it.
// Followers report each change that they get. The first to reach a position ties it to the edit
// that was sent, and the others must have got the same.
//
// Digests have 32 bits, so one wrong edit in four thousand million would pass.
package ledger

import (
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// minRemembered is the fewest edits in a run whose digest is worth keeping.
const minRemembered = 8

// Config describes a space.
type Config struct {
	Space string
	// Base is the last position of the log before the run.
	Base uint64
	// Shared is set if others write to the space too.
	Shared bool
	// Catalogs are those that a device may have when it sends an edit. It leaves out the bases that its own has no use for.
	Catalogs []*lens.Translator
	// Lineage returns the records whose deletion would have an op rejected.
	Lineage func(*lens.Op) []replica.Key
	// Fail is told of each violation, by the promise that it breaks.
	Fail func(promise, format string, args ...any)
}

// A Ledger is safe for concurrent use.
type Ledger struct {
	Config

	mu      sync.Mutex
	writers map[string]*Writer     // by author
	places  []uint32               // the digest of each place after Base; 0 until a follower has seen it
	runs    map[uint64]bool        // the digest of each run that has been checked, as it was packed
	acked   uint32                 // the last place that any writer has been told of
	deleted map[replica.Key]uint32 // the place of each delete that a follower has seen
	foreign int                    // places that others' edits took
}

// A Writer is one device's edits to the space.
type Writer struct {
	otherForms map[int][]uint32 // see [edit]

	ledger   *Ledger
	author   string
	launches []launch

	edits      []edit // of all its launches, in the order that it made them
	decided    int
	deletes    map[replica.Key][]int // indexes of edits
	rejections []rejection
}

// A launch is one run of a device's app, which numbers its edits from 1.
type launch struct {
	number  uint64
	version uint32
	first   int // the index of its first edit
}

// An edit's places are positions less Base.
type edit struct {
	digest  uint32
	trimmed uint32 // the digest with fewer bases, or 0; any more such are in the writer's otherForms
	after   uint32 // acknowledged before the edit was made
	through uint32 // from its verdict
	place   uint32 // 0 until a follower has seen it

	invalid  bool // on purpose
	rejected bool // by its verdict
	empty    bool // in the log
}

type rejection struct {
	index   int
	code    lens.Code
	reason  string
	lineage []replica.Key
}

// New returns the ledger of a space.
func New(config Config) *Ledger {
	return &Ledger{Config: config, writers: map[string]*Writer{}, runs: map[uint64]bool{}, deleted: map[replica.Key]uint32{}}
}

// Writer adds a device, which must be launched before it edits.
func (l *Ledger) Writer(author string) *Writer {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writers[author] = &Writer{ledger: l, author: author}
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
func (w *Writer) Gone(key replica.Key) bool {
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	return w.deletes[key] != nil || w.ledger.deleted[key] != 0
}

// Made takes note of the writer's next edit, before it is sent, and returns its number. An edit
// that is not valid must be rejected for that.
func (w *Writer) Made(made *wire.Edit, body string, valid bool) uint64 {
	forms := w.ledger.trimmedDigests(body)
	w.ledger.mu.Lock()
	defer w.ledger.mu.Unlock()
	for _, op := range made.Ops {
		if op.Kind != lens.Delete {
			continue
		}
		if w.deletes == nil {
			w.deletes = map[replica.Key][]int{}
		}
		key := replica.Key{Table: op.Table, ID: strings.Clone(op.ID)}
		w.deletes[key] = append(w.deletes[key], len(w.edits))
	}
	e := edit{digest: uint32(xxh3.HashString(body)), after: w.ledger.acked, invalid: !valid}
	if len(forms) > 0 {
		e.trimmed = forms[0]
	}
	if len(forms) > 1 {
		if w.otherForms == nil {
			w.otherForms = map[int][]uint32{}
		}
		w.otherForms[len(w.edits)] = forms[1:]
	}
	w.edits = append(w.edits, e)
	return uint64(len(w.edits) - w.launches[len(w.launches)-1].first)
}

// trimmedDigests returns the digest of each other form in which a body may be sent.
func (l *Ledger) trimmedDigests(body string) (digests []uint32) {
	decoded := decoders.Get().(*wire.Edit)
	defer decoders.Put(decoded)
	for _, t := range l.Catalogs {
		form, trimmed := decoded.Trimmed(body, t)
		if digest := uint32(xxh3.HashString(form)); trimmed && !slices.Contains(digests, digest) {
			digests = append(digests, digest)
		}
	}
	return digests
}

// Decided takes note of the verdicts on the writer's next run.
func (w *Writer) Decided(run *wire.Run, outcome *wire.Outcome) {
	l := w.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	through := l.place(outcome.Through)
	for i, body := range run.Edits.All {
		e := &w.edits[w.decided]
		e.through = through
		if r := session.RejectionOf(run.Seq+uint64(i), outcome); r != nil {
			e.rejected = true
			w.rejections = append(w.rejections, rejection{w.decided, r.Code, r.Reason, l.lineage(body)})
		} else if e.invalid {
			w.fail("P3", w.decided, "was invalid, and was applied")
		}
		w.decided++
	}
	l.acked = max(l.acked, through)
}

func (l *Ledger) lineage(body string) (keys []replica.Key) {
	var e wire.Edit
	if e.Decode(strings.Clone(body)) == nil {
		for i := range e.Ops {
			keys = append(keys, l.Lineage(&e.Ops[i])...)
		}
	}
	return keys
}

var decoders = sync.Pool{New: func() any { return new(wire.Edit) }}

// Saw decodes and checks a change that a follower got, and fails if it cannot be unpacked. A run of
// edits that has the very bytes which another follower got is not unpacked again.
func (l *Ledger) Saw(change *wire.Change) error {
	decoded := decoders.Get().(*wire.Edit)
	defer decoders.Put(decoded)
	stamp := xxh3.HashString(change.Author) + change.Launch + uint64(change.Version)<<20 + change.Seq
	l.mu.Lock()
	defer l.mu.Unlock()
	var run uint64
	if change.Edits.Count >= minRemembered {
		if run = digestOf(change, stamp); l.runs[run] {
			return nil
		}
	}
	edits, err := change.Edits.Unpack()
	if err != nil {
		return err
	}
	if run != 0 {
		l.runs[run] = true
	}
	if missing := int(l.place(change.Last())) - len(l.places); missing > 0 {
		l.places = append(l.places, make([]uint32, missing)...)
	}
	for i, body := range edits.All {
		position := change.Position + uint64(i)
		if decoded.Ops = decoded.Ops[:0]; !wire.Rejected(body) && decoded.Decode(body) != nil {
			l.Fail("P2", "%s: the edit at %d cannot be decoded", l.Space, position)
		}
		place := l.place(position)
		if place == 0 {
			continue
		}
		hash := xxh3.HashString(body)
		digest, known := max(1, uint32(hash+stamp)+uint32(i)), &l.places[place-1]
		if *known == 0 {
			*known = digest
			l.identify(change, i, uint32(hash), decoded.Ops)
		} else if *known != digest {
			l.Fail("P7", "%s: two devices got different edits at %d", l.Space, position)
		}
	}
	return nil
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// digestOf covers a change's place, its writer and its edits as they are packed.
func digestOf(change *wire.Change, stamp uint64) uint64 {
	b := buffers.Get().(*[]byte)
	defer buffers.Put(b)
	*b = change.Edits.Append(wire.AppendUint(wire.AppendUint((*b)[:0], change.Position), stamp))
	return xxh3.Hash(*b)
}

// identify ties a place to the edit that was sent. ops is empty if the log has it as rejected.
func (l *Ledger) identify(change *wire.Change, i int, digest uint32, ops []lens.Op) {
	position, seq := change.Position+uint64(i), change.Seq+uint64(i)
	place := l.place(position)
	for _, op := range ops {
		key := replica.Key{Table: op.Table, ID: op.ID}
		if at := l.deleted[key]; at != 0 && at < place {
			l.Fail("P3", "%s: the edit at %d was applied to %s, deleted at %d", l.Space, position, op.ID, l.Base+uint64(at))
		} else if op.Kind == lens.Delete {
			key.ID = strings.Clone(key.ID)
			l.deleted[key] = place
		}
	}
	w := l.writers[change.Author]
	if w == nil && l.Shared {
		l.foreign++
		return
	}
	index, version, made := 0, uint32(0), false
	if w != nil {
		index, version, made = w.find(change.Launch, seq)
	}
	if !made {
		l.Fail("P3", "%s: the log has edit %d of %s at %d, which nobody made", l.Space, seq, change.Author, position)
		return
	}
	e := &w.edits[index]
	if e.place != 0 {
		w.fail("P3", index, "is in the log at %d too", position)
	}
	e.place, e.empty = place, len(ops) == 0
	if change.Version != version || !e.empty && digest != e.digest && digest != e.trimmed && !slices.Contains(w.otherForms[index], digest) {
		w.fail("P1", index, "is not in the log as it was written")
	}
}
