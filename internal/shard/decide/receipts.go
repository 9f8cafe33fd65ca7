package decide

import (
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A receipt is a stored verdict. Nearly every edit is simply applied, and has no row of its own: its number is below its writer's next,
// and is in no gap. Its position is in a span, which is kept for the retention. Any other verdict has a row.
var (
	WriterRows  = space.NewKind('C', "writers")            // a subject, a writer -> its progress
	verdictRows = space.NewKind('D', "verdicts")           // a subject, a writer, isVerdict or isGap, a last number -> a verdict
	spanRows    = space.NewKind('J', "positions of edits") // a subject, a writer, a last number -> spans
)

const (
	isVerdict = "v"
	isGap     = "g" // numbers that the writer has passed over; they may have been decided in another space
)

// A span is a plain verdict, on edits with consecutive numbers and positions. A writer's row has its latest, and once those are
// rowSpans, they get a row of their own. None is dropped, since the server cannot know which verdicts a device has heard and stored.
const rowSpans = 16

// receipts are those of one writer in its own space.
type receipts struct {
	view *space.View
	row  string
	// next is the number after the last that has a verdict.
	next uint64
	// time is when the last was given, in Unix milliseconds.
	time   uint64
	recent []wire.Verdict // the latest spans, in order
	// expired is a place at or after that of every applied edit whose span is gone. A copy that has reached it has those edits.
	expired lens.Cursor
	hasRows bool
	// by is the sender of the run whose verdicts are being added.
	by sender
}

func writerRow(subject string, writer uint64) string {
	return wire.Freeze(wire.AppendUint(wire.AppendString(make([]byte, 0, len(subject)+12), subject), writer))
}

func readReceipts(v *space.View, subject string, writer uint64) receipts {
	return readReceiptsInto(nil, v, subject, writer)
}

// readReceiptsInto is readReceipts with some room for the spans.
func readReceiptsInto(room []wire.Verdict, v *space.View, subject string, writer uint64) receipts {
	rs := receipts{view: v, row: writerRow(subject, writer), next: 1, recent: room}
	if stored, found := v.Get(WriterRows, rs.row); found {
		r := wire.NewReader(stored)
		rs.next, rs.time, rs.hasRows = r.Uint(), r.Uint(), r.Bool()
		rs.expired, rs.recent = wire.ReadCursor(&r), readSpans(room, &r)
		v.Unreadable(r.End())
	}
	return rs
}

func (rs *receipts) save(tx *lead.Tx, now uint64) {
	for ; len(rs.recent) >= rowSpans; rs.recent = rs.recent[rowSpans:] {
		last := &rs.recent[rowSpans-1]
		tx.Put(spanRows, rs.row+space.Number(last.Seq+last.Count-1), wire.Freeze(appendSpans(nil, rs.recent[:rowSpans])))
	}
	b := wire.AppendBool(wire.AppendUint(wire.AppendUint(make([]byte, 0, 128), rs.next), now), rs.hasRows)
	tx.Put(WriterRows, rs.row, wire.Freeze(appendSpans(wire.AppendCursor(&rs.expired, b), rs.recent)))
}

// appendSpans writes each span as its distance from the one before. Numbers and positions rise, but epochs need not.
func appendSpans(b []byte, spans []wire.Verdict) []byte {
	last := new(wire.Verdict)
	b = wire.AppendUint(b, len(spans))
	for i := range spans {
		v := &spans[i]
		b = wire.AppendUint(wire.AppendUint(b, v.Seq-last.Seq), v.Count)
		b, last = wire.AppendUint(wire.AppendUint(b, v.At.Epoch^last.At.Epoch), v.At.Position-last.At.Position), v
	}
	return b
}

// readSpans appends to some spans.
func readSpans(spans []wire.Verdict, r *wire.Reader) []wire.Verdict {
	var last wire.Verdict
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		last.Seq, last.Count, last.At.Epoch, last.At.Position = last.Seq+r.Uint(), r.Uint(), last.At.Epoch^r.Uint(), last.At.Position+r.Uint()
		spans = append(spans, last)
	}
	return spans
}

// spilled ranges over the rows of spans, from the one that may cover a number.
func (rs *receipts) spilled(from uint64) iter.Seq2[string, []wire.Verdict] {
	return func(yield func(string, []wire.Verdict) bool) {
		for row, stored := range rs.view.Rows(spanRows, rs.row, rs.row+space.Number(from)) {
			r := wire.NewReader(stored)
			spans := readSpans(nil, &r)
			if rs.view.Unreadable(r.End()); rs.view.Err() != nil || !yield(row, spans) {
				return
			}
		}
	}
}

// spans returns, in order, at least those that are about the numbers from one up to another.
func (rs *receipts) spans(from, to uint64) (found []wire.Verdict) {
	if len(rs.recent) > 0 && rs.recent[0].Seq <= from {
		return rs.recent
	}
	for row, spans := range rs.spilled(from) {
		if found = append(found, spans...); lastNumber(row)+1 >= to {
			return found
		}
	}
	return append(found, rs.recent...)
}

func isPlain(v *wire.Verdict) bool {
	return v.Code == "" && v.Space == "" && !v.Stray && v.Earlier == nil
}

// add stores new verdicts, which are in order. The caller saves the receipts.
func (rs *receipts) add(tx *lead.Tx, verdicts []wire.Verdict) {
	for _, v := range verdicts {
		if v.Seq > rs.next {
			rs.put(tx, isGap, &wire.Verdict{Seq: rs.next, Count: v.Seq - rs.next})
		}
		if v.Seq < rs.next {
			rs.replace(tx, &v)
		} else if isPlain(&v) {
			rs.recent = wire.AddVerdict(rs.recent, v)
		} else {
			rs.put(tx, isVerdict, &v)
		}
		rs.next = max(rs.next, v.Seq+v.Count)
	}
}

func (rs *receipts) put(tx *lead.Tx, kind string, v *wire.Verdict) {
	rs.hasRows = true
	isTrespass := v.Code == lens.Forbidden && v.At.Position == 0 && rs.by.Author != ""
	b := wire.AppendBool(v.Append(nil), isTrespass)
	if isTrespass {
		b = rs.by.append(b)
	}
	tx.Put(verdictRows, rs.row+kind+space.Number(v.Seq+v.Count-1), wire.Freeze(b))
}

// replace stores a verdict on edits that may have others, which were rejections or are in doubt. The edits that shared a row with them
// keep theirs, since one with no row counts as applied. The caller saves the receipts.
func (rs *receipts) replace(tx *lead.Tx, v *wire.Verdict) {
	end := v.Seq + v.Count
	for _, old := range rs.rows(isVerdict, v.Seq, end) {
		tx.Delete(verdictRows, rs.row+isVerdict+space.Number(old.Seq+old.Count-1))
		for _, rest := range [...]wire.Verdict{cut(old, 0, v.Seq), cut(old, end, old.Seq+old.Count)} {
			if rest.Count > 0 {
				rs.put(tx, isVerdict, &rest)
			}
		}
	}
	rs.put(tx, isVerdict, v)
}

// cut returns the part of a verdict that is about the numbers from one up to another. Its count is 0 if there is none.
func cut(v wire.Verdict, from, to uint64) wire.Verdict {
	from, to = max(from, v.Seq), min(to, v.Seq+v.Count)
	v = v.Of(from)
	v.Count = max(to, from) - from
	return v
}

// rows returns the rows of a kind that are about any number from one up to another.
func (rs *receipts) rows(kind string, from, to uint64) (found []wire.Verdict) {
	if !rs.hasRows {
		return nil
	}
	for _, stored := range rs.view.Rows(verdictRows, rs.row+kind, rs.row+kind+space.Number(from)) {
		var v wire.Verdict
		r := wire.NewReader(stored)
		v.Read(&r)
		if rs.view.Unreadable(r.Err()); v.Seq >= to {
			break
		}
		found = append(found, v)
	}
	return found
}

// between returns, in order, the verdicts on those of the numbers from one up to another that have any.
func (rs *receipts) between(from, to uint64) (found []wire.Verdict) {
	if to = min(to, rs.next); from >= to {
		return nil
	}
	// Of these, the first that covers a number decides.
	verdicts, gaps := rs.rows(isVerdict, from, to), rs.rows(isGap, from, to)
	spans := rs.spans(from, to)
	for seq := from; seq < to; seq++ {
		if v := seek(&verdicts, seq); v != nil && rs.isInDoubt(v) {
			continue
		} else if v != nil {
			found = wire.AddVerdict(found, v.Of(seq))
		} else if v := seek(&spans, seq); v != nil {
			found = wire.AddVerdict(found, v.Of(seq))
		} else if seek(&gaps, seq) == nil {
			found = wire.AddVerdict(found, wire.Verdict{Seq: seq, Count: 1, At: rs.expired, Inexact: true})
		}
	}
	return found
}

// isInDoubt reports whether another space gave a verdict, and may since have been put back to before that. Only its own receipt then counts.
func (rs *receipts) isInDoubt(v *wire.Verdict) bool {
	return v.Space != "" && v.Code == "" && v.At.Epoch != rs.view.Epoch()
}

// passed is next for a device's edit with a number, but leaves out the last verdicts if they are in doubt. Those overtake nothing here.
// If one stands after all, its seat has its receipt.
func (rs *receipts) passed(seq uint64) uint64 {
	if seq >= rs.next || !rs.hasRows || len(rs.view.Epochs()) < 2 {
		return rs.next
	} else if len(rs.between(seq, rs.next)) > 0 {
		return rs.next
	}
	return seq
}

// seek drops the verdicts that end before a number, and returns the one that covers it, or nil.
func seek(verdicts *[]wire.Verdict, seq uint64) *wire.Verdict {
	for len(*verdicts) > 0 && (*verdicts)[0].Seq+(*verdicts)[0].Count <= seq {
		*verdicts = (*verdicts)[1:]
	}
	if len(*verdicts) == 0 || (*verdicts)[0].Seq > seq {
		return nil
	}
	return &(*verdicts)[0]
}

// Repeated returns the outcome of a device's run if every edit of it has a receipt in its own space.
func Repeated(v *space.View, subject string, writer, seq, count uint64) (_ wire.Outcome, ok bool) {
	rs := readReceipts(v, subject, writer)
	found := rs.between(seq, seq+count)
	for v := range slices.Values(found) {
		if v.Space == "" { // a replica may not know yet that a new epoch has put any other in doubt
			count -= v.Count
		}
	}
	return wire.Outcome{Next: rs.next, Verdicts: found}, count == 0
}

// HasWritten reports whether a subject has sent any edit to a space, or has had one rejected there.
func HasWritten(v *space.View, subject string) bool {
	for range v.Rows(WriterRows, wire.Freeze(wire.AppendString(nil, subject)), "") {
		return true
	}
	var s standing
	v.Decode(standingRows, subject, s.read)
	return s.rejected != 0
}
