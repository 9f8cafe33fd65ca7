package decide

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A late run is consecutive edits that each name a record which has moved, and whose first records are in one space. That is their own
// only if their records have parted. Its carrier has found them beforehand, so each edit comes
// with the [Visit] that it would have had alone, and is decided just as it would be then. The edit's own space keeps the verdicts
// when it next decides a run of that writer, so that the numbers between leave no gap.

// Seat returns the space that is to decide the run.
func (run *Run) Seat() string {
	if run.isLate() {
		return run.Visits[0].Space
	}
	return run.Space
}

func (run *Run) isLate() bool { return len(run.Visits) > 0 }

// IsUnwelcome reports whether the run has an edit that its subject may not make in the space that decides it.
func (run *Run) IsUnwelcome() bool {
	return run.Forbidden || slices.ContainsFunc(run.Visits, func(v Visit) bool { return !v.Allowed })
}

// A WriterID names a writer in its own space.
type WriterID struct {
	Space  string
	Writer uint64
}

// WriterID returns that of the run.
func (run *Run) WriterID() WriterID { return WriterID{run.Space, run.Writer} }

// MayBeCarried reports whether an edit's own space may keep a verdict that another has given. A held edit's verdict will change, and
// an invalid one's may quote a value that no erasure could follow.
func MayBeCarried(v *wire.Verdict) bool {
	return !lens.IsHold(v.Code, v.Reason) && v.Code != lens.Invalid
}

// asVisitor decides an edit of a late run, under a request that has that edit's visit.
func (w *work) asVisitor(e *edit) Stop {
	if !w.run.Visits[e.index].Allowed && len(w.tx.Epochs()) > 1 { // its own space may have to hold it
		return Alone
	}
	request, visiting := w.request, *w.request
	visiting.Visit, w.request = &w.run.Visits[e.index], &visiting
	defer func() { w.request = request }()
	stop := w.decideEdit(e)
	if w.reply.IsInherited { // what the next edits inherit then depends on their own space
		w.reply.IsInherited = false
		return Alone
	} else if stop == NotStopped && !e.isRepeat {
		w.keepGuestReceipt(e)
	}
	return stop
}

// carryHome leaves the verdicts on a late run for the writer's next run in this pass.
func (w *work) carryHome() {
	if w.carried == nil {
		w.carried = map[WriterID][]wire.Verdict{}
	}
	id := w.run.WriterID()
	w.carried[id] = slices.Concat(w.carried[id], w.decided)
}

// takeCarried has the space keep the verdicts that others have given the edits just before the run. It reports whether all that are
// between the writer's last receipt and the run are known to have been applied.
func (w *work) takeCarried() (areApplied bool) {
	run, next := w.run, w.receipts.next
	all := slices.Concat(run.Carried, w.carried[run.WriterID()])
	delete(w.carried, run.WriterID())
	if run.Before != nil && run.Before.Seq < run.Seq {
		if run.Before.Seq < next && len(w.receipts.between(run.Seq-1, run.Seq)) == 0 {
			w.fresh = append(w.fresh, *run.Before)
		}
		all = append(all, *run.Before)
	}
	areApplied = true
	for _, v := range all {
		if v = cut(v, next, run.Seq); v.Count > 0 && MayBeCarried(&v) {
			areApplied = areApplied && v.Seq == next && v.Code == ""
			w.fresh, next = wire.AddVerdict(w.fresh, v), v.Seq+v.Count
		}
	}
	return areApplied && next >= run.Seq
}

// appendLate appends what a request's runs have of Visits and Carried, or nothing if that is nothing.
func appendLate(b []byte, runs []Run) []byte {
	if !slices.ContainsFunc(runs, func(run Run) bool { return run.isLate() || len(run.Carried) > 0 }) {
		return b
	}
	var field []byte
	for i := range runs {
		field = wire.AppendList(field, runs[i].Visits, func(v *Visit, b []byte) []byte { return wire.AppendBool(v.append(b), v.IsNewWriter) })
		field = wire.AppendList(field, runs[i].Carried, (*wire.Verdict).Append)
	}
	return wire.AppendString(wire.AppendUint(b, lateTag), wire.Freeze(field))
}

func (q *Request) readLate(field string) error {
	r := wire.NewReader(field)
	for i := range q.Runs {
		run := &q.Runs[i]
		run.Visits = wire.ReadList(&r, func(v *Visit, r *wire.Reader) {
			v.read(r)
			v.IsNewWriter = r.Bool()
		})
		run.Carried = wire.ReadList(&r, (*wire.Verdict).Read)
		isAmiss := func(v Visit) bool { return v.Space != run.Seat() || v.IsPart || v.IsTurnedAway }
		if run.isLate() && (len(run.Visits) != run.Count() || !q.isPlain(run) || slices.ContainsFunc(run.Visits, isAmiss)) {
			r.Fail()
		}
	}
	return r.End()
}
