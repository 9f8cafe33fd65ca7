package decide

import (
	"cmp"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A program, such as an HTTP writer, names itself and has no copy of the space. So the leader acts as its device, and turns its edits
// into ops. A program's numbers may have no gaps, and a number that comes again must come with the same edit.

var programRows = space.NewKind('H', "programs")

// The rows of that kind.
const (
	ownerRow  = "o" // a program's name -> the subject that uses it
	digestRow = "d" // a subject, a writer, a last number -> the digests of the edits up to that
	auditRow  = "a" // a subject, a writer -> its audit
	usersRow  = "u" // a device's name -> the subjects that have used it
	timeRow   = "t" // a subject, a shared writer -> true; and with a number -> the time of that edit
)

const (
	// rowDigests is how many digests are stored together.
	rowDigests = 64
	// keptDigests is how many of a program's latest edits can be compared. An older number is refused.
	keptDigests = 1 << 16
)

// A Lowerer turns a program's edit into ops, which it must flag as [lens.Op.Program]. It runs inside the transaction, perhaps several
// times. An error rejects the edit, as invalid unless it is a [*lens.Error].
type Lowerer func(*Lowering) ([]lens.Op, error)

// A Lowering is a program's edit, with all that it may be lowered against.
type Lowering struct {
	Text string
	// Stamp is the one that the edit will have, unless one of its records is repaired first.
	Stamp lens.Stamp
	// Origin is the space to which the edit was sent. The ops' addresses are to be relative to that.
	Origin string
	// AfterRejection says that an earlier edit of the request was rejected.
	AfterRejection bool
	// Records has the present state, with every earlier edit. It is valid only during the call, and nothing may change its records.
	Records lens.Space
	// Past returns those records as the writer knew them, if it had read up to a cursor. The same holds of it.
	Past func(lens.Cursor) *lower.Past
	// IsAllBack reports whether the space has all the edits up to a cursor, which may be in a history that a restore has lost.
	IsAllBack func(lens.Cursor) bool
	// History tells of the records' histories, and of the writer's unapplied edits.
	History lower.History
	// View gives the catalog, the seats and other rows. Its log and its records may lack the latest edits of the run.
	View  *space.View
	Seats *seat.Index
	// Named is empty unless the edit has followed its records out of Origin. It then has what its ids meant there, with their homes.
	Named []lens.Address
	// Horizon is 0 unless the edit has followed its records out of Origin. No cursor of that space covers what they have had after it.
	Horizon uint64
	// WentTo is [resolve.Record.WentTo] for a record of the space.
	WentTo func(holder lens.Key, row string) (lens.Key, bool)
	// Whole returns a record with its ledger. The same holds of it as of Records.
	Whole func(lens.Key) *resolve.Record
	// OnlyNew is that of the [Request].
	OnlyNew bool
	// Rejected returns the code with which an earlier edit of the writer was rejected, or "".
	Rejected func(seq uint64) lens.Code
	// Held returns the writes to a record in the writer's held edits, in order.
	Held func(lens.Key) []HeldWrite
	// KeptText returns what is kept of the edit if it is rejected. That is Text, unless the [Lowerer] replaces this.
	KeptText func() string
}

// A HeldWrite is a write of a held edit, with that edit's version.
type HeldWrite struct {
	lens.Write
	Version uint32
}

// lower gives a program's edit its body.
func (w *work) lower(e *edit) *lens.Error {
	if e.isRewritten = true; w.run.Forbidden {
		return w.forbidden(w.run.Space)
	}
	w.edit.Time = 0
	w.place(e)
	text := w.run.Drafts[e.index].Text
	e.lowering = &Lowering{
		Seats: w.seats, Named: cmp.Or(w.request.Visit, &Visit{}).Named, WentTo: w.wentTo, OnlyNew: w.request.OnlyNew, Rejected: w.rejected, Held: w.heldWrites,
		Text: text, Stamp: w.stamp, Origin: w.run.Space, AfterRejection: w.afterRejection, Records: present{w}, View: w.tx.View,
		KeptText: func() string { return text }, Past: w.recollect, IsAllBack: w.isAllBack, History: lower.History{Former: w.former, Departed: w.departed, Unapplied: w.unapplied},
	}
	if visit := w.request.Visit; visit != nil && w.run.Space != w.tx.Name() && visit.Stay > 0 {
		e.lowering.Horizon = cmp.Or(visit.Left, visit.Stay-1)
	}
	e.lowering.Whole = func(key lens.Key) *resolve.Record { return w.openMarks().Record(key.Table, key.ID) }
	ops, err := w.config.Lower(e.lowering)
	if err == nil {
		e.body = wire.Freeze((&wire.Edit{Ops: ops}).Append(nil))
	}
	return asRejection(err)
}

func (w *work) rejected(seq uint64) lens.Code {
	verdicts := w.decided
	if seq < w.run.Seq {
		rs := readReceipts(w.tx.View, w.request.Subject, w.run.Writer)
		verdicts = rs.between(seq, seq+1)
	}
	if v := seek(&verdicts, seq); v != nil {
		return v.Code
	}
	return ""
}

// present is the records of a work's space, with all the edits that it has applied.
type present struct{ *work }

func (p present) Record(table schema.Slot, id string) *lens.Record {
	return p.openMarks().Record(table, id).Public()
}

func (p present) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		for id, record := range p.openMarks().Children(table, link, parent) {
			if !yield(id, record.Public()) {
				return
			}
		}
	}
}

func (p present) Scan(table schema.Slot, after string) iter.Seq2[string, *lens.Record] {
	p.flush()
	return p.tx.Scan(table, after)
}

// checkNumbers says why a program's run cannot be looked at, if it cannot.
func (w *work) checkNumbers(rs *receipts) Stop {
	run := w.run
	if owner, found := w.tx.Get(programRows, ownerRow+w.request.Author); found && owner != w.request.Subject && !run.Forbidden {
		return WriterTaken
	} else if stop := w.checkAudit(rs); stop != NotStopped {
		return stop
	} else if run.Seq > rs.next {
		return Gap
	}
	seq, end := run.Seq, min(run.Seq+uint64(len(run.Drafts)), rs.next)
	if seq == end {
		return NotStopped
	}
	for row, stored := range w.tx.Rows(programRows, digestRow+rs.row, digestRow+rs.row+space.Number(seq)) {
		r := wire.NewReader(stored)
		digests := wire.ReadList(&r, func(digest *uint64, r *wire.Reader) { *digest = readDigest(r) })
		w.tx.Unreadable(r.End())
		last := lastNumber(row)
		first := last + 1 - uint64(len(digests))
		for ; first <= seq && seq <= last && seq < end && digests[seq-first] == run.Drafts[seq-run.Seq].Digest; seq++ {
		}
		if seq <= last || seq == end {
			break
		}
	}
	if seq < end && w.givesUpLost(rs) {
		return Gap
	} else if seq < end {
		return NumberUsed
	}
	return NotStopped
}

// Mark returns what tells a program's edit at an index from others with its number, in a receipt on a seat. It is 0 for any other edit.
func (run *Run) Mark(index int) uint64 {
	if len(run.Drafts) == 0 || run.Redo != nil {
		return 0
	}
	return 1 + run.Drafts[index].Digest%(value.MaxSafeInt-1)
}

// IsOvertaken reports whether a writer has gone on past an edit that has no verdict, given its next number.
func (run *Run) IsOvertaken(seq, next uint64) bool {
	if len(run.Drafts) > 0 { // the edit may have reserved its number
		return seq+1 < next
	}
	return seq < next
}

// toReserve returns the number of a program's edit that is about to be taken to another space for the first time, or 0. Its own
// space keeps its number and its digest meanwhile, so that whatever becomes of the carrier, no other edit can have that number.
func (w *work) toReserve(rs *receipts, decided []wire.Verdict) (seq uint64) {
	if seq = w.run.Seq; len(decided) > 0 {
		seq = decided[len(decided)-1].Seq + decided[len(decided)-1].Count
	}
	if len(w.run.Drafts) == 0 || w.reply.Stop != Elsewhere || seq < rs.next {
		return 0
	}
	return seq
}

// keepDigests remembers the content of a program's edits from a number on, which have just been decided or reserved.
func (w *work) keepDigests(rs *receipts, began uint64) {
	run, seq, end := w.run, began, rs.next
	if len(run.Drafts) == 0 || seq == end {
		return
	} else if _, found := w.tx.Get(programRows, ownerRow+w.request.Author); !found && !run.Forbidden {
		w.tx.Put(programRows, ownerRow+w.request.Author, w.request.Subject)
	}
	for drafts := range slices.Chunk(run.Drafts[seq-run.Seq:end-run.Seq], rowDigests) {
		seq += uint64(len(drafts))
		digests := wire.AppendList(nil, drafts, func(d *Draft, b []byte) []byte { return appendDigest(b, d.Digest) })
		w.tx.Put(programRows, digestRow+rs.row+space.Number(seq-1), wire.Freeze(digests))
	}
	const sweepEvery = 1 << 10
	if end > keptDigests && end/sweepEvery != began/sweepEvery {
		for row := range w.tx.Rows(programRows, digestRow+rs.row, "") {
			if lastNumber(row) >= end-keptDigests {
				break
			}
			w.tx.Delete(programRows, row)
		}
	}
}
