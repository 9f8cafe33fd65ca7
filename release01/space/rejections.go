package space

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A rejection leaves two things behind. Its receipt holds the verdict, so that a repeat gets the same one
// (P3), and lasts as long as its writer is remembered. The edit itself is kept beside the log, under its
// position, so that nobody's work exists only on a tablet (P16). It expires as a deleted record does.
const (
	// receiptRejections is how many rejections are stored together, and so how many more than its own
	// a repeat makes every replica decode.
	receiptRejections = 16

	// leastOpBytes is the least that an op takes in an edit, besides its id.
	leastOpBytes = 4

	// keptOverhead is what a kept edit counts for besides its content: its reason, its writer and its receipt.
	keptOverhead = 512
	// expiredBytes is how much of the kept edits counts as one step of an expiry.
	expiredBytes = 16 << 10
)

// A Draft is the content of an edit that was not applied.
type Draft struct {
	Body string // as a device encodes it
	JSON string // instead, the ops of an HTTP writer that could not be encoded
	// Items, which only goes with JSON, says whose items those ops name: see [NoteItems]. It is stored in place of Body.
	Items string
}

func (d *Draft) append(b []byte) []byte {
	return wire.AppendString(wire.AppendString(b, cmp.Or(d.Items, d.Body)), d.JSON)
}

func (d *Draft) read(r *wire.Reader) {
	if *d = (Draft{Body: r.Text(), JSON: r.Text()}); d.JSON != "" {
		d.Body, d.Items = "", d.Body
	}
}

// isUnwieldy reports whether the draft has far more in it than an edit may. For Apply to go through it would hold up
// the shard. It takes only a glance to tell.
func (d *Draft) isUnwieldy() bool {
	r := wire.NewReader(d.Body)
	_, _, ops := r.Uint(), r.Uint(), r.Uint()
	parts := strings.Count(d.JSON, "{") + strings.Count(d.JSON, "[")
	return ops > 2*lens.MaxOps || parts > 4*lens.MaxOps || parts+strings.Count(d.JSON, ",") > 32*lens.MaxOps
}

// Rejected is a rejection, with the writer of the rejected edit.
type Rejected struct {
	wire.Rejection
	Writer
	Version  uint32
	Time     uint64 // Unix milliseconds
	Position uint64 // of the first edit; 0 if the edits took no place in the log
}

// A Kept edit is one that was rejected, with its content.
type Kept struct {
	Rejected
	Draft
	Reapplied uint64 // the position at which it has been applied since, or 0
	Caller           // empty unless the edit is held
	// These are zero unless another space forwarded the edit: see [Forwarded].
	via  string
	came passage
}

func (k *Kept) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, k.Reapplied), k.Time), k.Version)
	b = wire.AppendUint(wire.AppendString(wire.AppendString(b, k.Subject), k.Author), k.Launch)
	if b = k.Caller.append(k.Draft.append(k.Rejection.Append(b))); k.via == "" {
		return b
	}
	return k.came.append(wire.AppendString(b, k.via))
}

func (k *Kept) read(r *wire.Reader) {
	k.Reapplied, k.Time, k.Version = r.Uint(), r.Uint(), r.Uint32()
	k.Subject, k.Author, k.Launch = r.Text(), r.Text(), r.Uint()
	k.Rejection.Read(r)
	k.Draft.read(r)
	if k.Caller.read(r); r.More() {
		k.via = r.Text()
		k.came.read(r)
	}
}

// size is what the edit counts for against its subject's quota.
func (k *Kept) size() uint64 {
	return uint64(keptOverhead + len(k.Body) + len(k.JSON) + len(k.Items) + len(k.Claims))
}

// reject gives an edit that takes a place in the log its verdict, and keeps the edit if there is room.
func (d *decision) reject(seq uint64, code lens.Code, reason string, draft Draft, taken ...wire.Key) {
	j := wire.Rejection{Seq: seq, Count: 1, Code: code, Reason: reason}
	d.outcome.Rejections = append(d.outcome.Rejections, j)
	d.outcome.Rejections[len(d.outcome.Rejections)-1].Taken = taken // a kept edit has no need of them
	kept := Kept{Rejected: Rejected{j, Writer{d.writer.Subject, d.writer.Author, d.run.Launch}, d.run.Version, d.time, d.positionOf(seq)}, Draft: draft}
	if kept.via, kept.came = d.of.Via, d.of.Came; code == lens.RuleUndecided {
		kept.Caller = d.caller
	}
	d.standing.written += kept.size()
	if draft == (Draft{}) {
		return
	}
	held := d.space.keptBytes(d.writer.Subject) + kept.size()
	if d.run.Again != 0 || d.of.Quotas.Rejected != 0 && held > d.of.Quotas.Rejected {
		if before := d.batch.Len(); !draft.isUnwieldy() {
			d.space.keepTraces(&kept)
			d.standing.written += uint64(d.batch.Len() - before)
		}
		return
	}
	d.space.setKeptBytes(d.writer.Subject, held)
	d.space.keep(&kept)
	d.noteKeptRevisions(&kept)
	if code != lens.RuleUndecided {
		return
	}
	if d.space.watch(&kept); reason == awaitedReason {
		d.space.hold(&kept, wait{}) // the edit that it waits for may be about to be tried
	} else {
		d.space.hold(&kept, wait{tried: d.catalog().Revision()})
	}
}

func (s *state) keep(kept *Kept) {
	s.machine.set(s.key(kindKept).number(kept.Position), kept.append(nil))
}

// positionOf returns the place in the log of an edit that this run decides, or 0 for an earlier number.
func (d *decision) positionOf(seq uint64) uint64 {
	if d.firstSeq == 0 || seq < d.firstSeq {
		return 0
	}
	return d.firstPosition + seq - d.firstSeq
}

// keptBytes returns the size of the edits that a space keeps for a subject.
func (s *state) keptBytes(subject string) (bytes uint64) {
	s.err = cmp.Or(s.err, s.machine.recall(s.key(kindKeptBytes).rest(subject), func(r *wire.Reader) { bytes = r.Uint() }))
	return bytes
}

func (s *state) setKeptBytes(subject string, bytes uint64) {
	s.machine.remember(s.key(kindKeptBytes).rest(subject), wire.AppendUint(nil, bytes))
}

// expireKept drops the edits that were rejected before the horizon, and reports whether none is left.
func (e *expiry) expireKept() bool {
	for kept := range e.KeptAfter(0) {
		if kept.Position > e.horizon {
			break
		} else if e.room <= 0 {
			return false
		}
		e.room -= 1 + int(kept.size()/expiredBytes)
		e.space.release(kept)
		e.space.keepTraces(kept)
		e.machine.delete(e.key(kindKept).number(kept.Position))
		e.space.setKeptBytes(kept.Subject, e.space.keptBytes(kept.Subject)-kept.size())
	}
	e.reader.fail(e.space.err)
	return true
}

// findAgain finds the kept edit that the run applies again, unless that has been done or it has expired.
// It commits, so it must come before anything that the run writes.
func (d *decision) findAgain() (_ Refusal, found bool, err error) {
	if err := d.commit(); err != nil {
		return 0, false, err
	}
	err = d.read(func(r *Reader) error {
		d.again = r.Space(d.run.Space).KeptAt(d.run.Again)
		return nil
	})
	if found = err == nil && d.again != nil && d.again.Reapplied == 0; !d.isRetry() {
		return NotKept, found, err
	} else if found { // otherwise the run is passed over
		d.caller, d.came = d.again.Caller, d.again.came
		if found, err = d.isDue(); found && err == nil && d.isOvertakenAgain() {
			return Changed, false, nil // so that those after it wait too
		}
	}
	return NotRefused, found && err == nil, err
}

func (d *decision) keepRejections(rejections []wire.Rejection) {
	for some := range slices.Chunk(rejections, receiptRejections) {
		stored := appendReceipt(d.time, d.run.Version, d.positionOf(some[0].Seq), some)
		end := some[len(some)-1]
		d.set(d.space.key(kindRejections).writer(d.writer).number(end.Seq+end.Count-1), stored)
	}
}

func appendReceipt(time uint64, version uint32, position uint64, rejections []wire.Rejection) []byte {
	return wire.AppendList(wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, time), version), position), rejections, (*wire.Rejection).Append)
}

func readReceipt(r *wire.Reader, w Writer) (all []Rejected) {
	time, version, position := r.Uint(), r.Uint32(), r.Uint()
	for _, j := range wire.ReadList(r, (*wire.Rejection).Read) {
		if len(all) > 0 && position != 0 {
			position += j.Seq - all[len(all)-1].Seq
		}
		all = append(all, Rejected{j, w, version, time, position})
	}
	return all
}

func (v *View) readRejected(w Writer, stored []byte) (all []Rejected) {
	v.reader.fail(decode(string(stored), func(r *wire.Reader) { all = readReceipt(r, w) }))
	return all
}

// rejectionsOf returns the rejections among w's edits numbered from seq up to end. It takes the ids of their parts from room,
// which begins as the size of a push, and fails if that runs out. The request is then no true repeat, and would make every
// replica read far more than it had sent.
func (v *View) rejectionsOf(w Writer, seq, end uint64, room *int) (found []wire.Rejection, ok bool) {
	prefix := v.key(kindRejections).writer(w)
	for k, stored := range v.reader.scan(prefix, prefix.clone().number(seq)) {
		for _, j := range v.readRejected(w, stored) {
			if from, to := max(j.Seq, seq), min(j.Seq+j.Count, end); from < to {
				for _, part := range j.Parts {
					if *room -= len(part.ID) + leastOpBytes; *room < 0 {
						return nil, false
					}
				}
				for _, record := range j.Taken {
					if *room -= len(record.ID) + leastOpBytes; *room < 0 {
						return nil, false
					}
				}
				j.Seq, j.Count = from, to-from
				found = append(found, j.Rejection)
			}
		}
		if k.lastNumber() >= end-1 {
			break
		}
	}
	return found, true
}

// Rejections ranges over the rejections in the space, by writer and number.
func (v *View) Rejections() iter.Seq[Rejected] {
	prefix := v.key(kindRejections)
	return func(yield func(Rejected) bool) {
		for k, stored := range v.reader.scan(prefix, nil) {
			w, err := readWriter(string(k[len(prefix):]))
			v.reader.fail(err)
			for _, rejected := range v.readRejected(w, stored) {
				if !yield(rejected) {
					return
				}
			}
		}
	}
}

// KeptAt returns the rejected edit at a position, or nil if none is kept there.
func (v *View) KeptAt(position uint64) *Kept {
	kept := &Kept{Rejected: Rejected{Position: position}}
	if !v.reader.decode(v.key(kindKept).number(position), kept.read) {
		return nil
	}
	return kept
}

// KeptAfter ranges over the kept edits after a position, in log order. They outlive the log.
func (v *View) KeptAfter(position uint64) iter.Seq[*Kept] {
	prefix := v.key(kindKept)
	return func(yield func(*Kept) bool) {
		for k, stored := range v.reader.scan(prefix, prefix.clone().number(position+1)) {
			kept := &Kept{Rejected: Rejected{Position: k.lastNumber()}}
			if v.reader.fail(decode(string(stored), kept.read)); v.reader.err != nil || !yield(kept) {
				return
			}
		}
	}
}
