package decide

import (
	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxResultBytes ends a transaction. Small edits that merge into large values have large results.
const maxResultBytes = 8 << 20

// A work is one computation of the verdicts on some runs of one author, in one space.
type work struct {
	*Decider
	*compiled
	*totals
	tx      *lead.Tx
	request *Request
	now     uint64 // Unix milliseconds
	reply   Reply

	// isArriving says that its one edit has come with its record, whose move is given up if it is rejected.
	isArriving     bool
	hasUnblocked   bool
	hasBegunLeases bool
	hasLateCreates bool
	ordering       Ordering
	// conflicted has the moved records on which the work has opened conflicts, each with the position of the first.
	conflicted map[lens.Key]uint64
	hasNotices bool // for other spaces
	// repairedBytes is the size of the ledgers that its repairs have logged.
	repairedBytes int
	// ahead says how the marks' present forecasts, if there are any, are resolved.
	ahead  foresight
	sequel *track
	// applied counts its edits, and resolved those of them that took the full steps.
	applied, resolved uint64

	seats    *seat.Index
	marks    *marks.Space // nil until an edit needs them
	standing standing
	judge    rules.Judge
	guarding guarding
	holding  holding
	// judgedBy is what the rules and the guards have read, if the edit is one that [work.wasRefusedWhilePending].
	judgedBy grounds
	// stored is the standing as the work found it.
	stored standing
	// historyFloor is what [work.expired] returns, once that has been asked.
	historyFloor *uint64
	spare        *spare
	amendments   amendmentMemo

	// These are about the run that is being decided.
	run   *Run
	next  edit
	edit  wire.Edit
	stamp lens.Stamp
	log   stretch
	// firstOwn is the result of [receipts.firstOwn], if this is its edits' own space.
	firstOwn uint64
	// consulted is the change in which an inherited edit was last looked for.
	consulted openChange
	// decided are the verdicts on the run so far.
	decided          []wire.Verdict
	recentRejections recentRejections
	progress
}

// A progress is how far a work has got with its run.
type progress struct {
	// index is that of the next edit, and rows has the bodies from that one on.
	index int
	rows  wire.Reader
	// receipts are the writer's, as they were before the run.
	receipts receipts
	// known and inherited are the verdicts that the next edits have had before, under this subject and under others.
	known, inherited []wire.Verdict
	// fresh are the verdicts that have no receipts yet.
	fresh []wire.Verdict
	// foresight says how its later writes are to be resolved ahead, and batchEnd is the index of the last edit of its last batch.
	foresight foresight
	batchEnd  int
	// audit is zero unless the run is a program's, some of whose edits a restore may have lost.
	audit audit
	// isShared says that the times of its edits are to be kept: see shared_writers.go.
	isShared bool
}

func (w *work) goesOn() bool { return w.reply.Stop == NotStopped && w.tx.Err() == nil }

// begin comes before the work's first run.
func (w *work) begin() {
	w.seats, w.standing = seat.IndexOf(w.tx), readStanding(w.tx, w.request.Subject)
	w.stored = w.standing
}

// expired returns the position through which deletes may have expired.
func (w *work) expired() uint64 {
	if w.historyFloor == nil {
		w.historyFloor = new(w.tx.HistoryFloor().Through)
	}
	return *w.historyFloor
}

// end comes after its last.
func (w *work) end() {
	w.endForecast()
	if w.tellLosers(); w.standing != w.stored {
		w.standing.save(w.tx, w.request.Subject)
	}
	if w.hasLateCreates {
		w.ordering = OrderBirths(w.tx)
		w.marks.CatchUp()
	}
	if w.marks != nil {
		w.marks.Done()
	}
}

// isGuest reports whether the run's edit has followed its records here. A part counts as a guest even in its own space.
func (w *work) isGuest() bool {
	return w.run.Space != w.tx.Name() || w.request.Visit != nil && w.request.Visit.IsPart
}

func (w *work) decideRun(run *Run, bodies wire.Edits) wire.Outcome {
	if !w.admits(run) {
		return wire.Outcome{}
	} else if run.Redo != nil {
		return w.redo(bodies)
	} else if !w.beginRun(bodies) {
		return wire.Outcome{Next: w.receipts.next}
	}
	w.decideNext(run.Count())
	return w.endRun()
}

// admits makes a run the work's own, and stops the work unless the catalog allows it.
func (w *work) admits(run *Run) bool {
	w.run = run
	switch catalog := w.tx.Translator().Catalog(); {
	case catalog.Version(run.Version) == nil, run.Redo != nil && catalog.Revision() < run.Redo.Revision:
		w.reply.Stop = Behind
	case catalog.Retired(w.request.AppVersion):
		w.reply.Stop = Retired
	}
	return w.reply.Stop == NotStopped
}

// readVerdicts finds what is known of the run's edits already.
func (w *work) readVerdicts(bodies wire.Edits) {
	run, rs := w.run, &w.receipts
	if w.spare == nil {
		w.spare = new(spare)
	}
	w.progress = progress{rows: wire.NewReader(bodies.Joined()), receipts: receipts{next: 1}, fresh: w.spare.fresh[:0]}
	if w.decided, w.firstOwn = nil, 0; !w.isGuest() {
		*rs = readReceiptsInto(w.spare.spans[:0], w.tx.View, w.request.Subject, run.Writer)
	}
	w.known = rs.between(run.Seq, run.Seq+uint64(run.Count()))
	if len(run.Drafts) == 0 && !w.isGuest() {
		w.firstOwn, w.isShared = rs.firstOwn(run.Seq), w.isWriterShared()
		w.inherited = w.inheritedVerdicts(bodies)
	}
}

// beginRun comes before a run's first edit. Unless it stops the work, [work.endRun] must follow.
func (w *work) beginRun(bodies wire.Edits) bool {
	run, rs := w.run, &w.receipts
	w.readVerdicts(bodies)
	if len(run.Drafts) > 0 && !w.isGuest() {
		if w.reply.Stop = w.checkNumbers(rs); w.reply.Stop != NotStopped {
			return false
		}
	}
	if !w.isGuest() && !w.takeCarried() { // the edits in the gap may have been rejected in another space
		w.standing.rejected = max(w.standing.rejected, w.tx.Head()+1)
	}
	w.log.begin(run, "")
	w.repairAhead()
	w.foresight = w.chooseForesight()
	return true
}

// decideNext gives their verdicts to the run's next few edits, unless one of them stops the work.
func (w *work) decideNext(count int) {
	for end := w.index + count; w.index < end && w.tx.Err() == nil; w.index++ {
		w.core.Yield()
		e, applied := &w.next, w.applied
		*e = edit{index: w.index, seq: w.run.Seq + uint64(w.index)}
		if w.marks != nil && w.index%marks.ExpectedEdits == 1 { // the first edit has opened them
			w.marks.Expect(w.rows)
		}
		if len(w.run.Drafts) == 0 {
			e.body = w.rows.Text()
		}
		if w.reply.Stop = w.findVerdict(e); w.reply.Stop != NotStopped {
			return
		}
		if e.isRepeat {
			w.flush()
		} else {
			w.fresh = wire.AddVerdict(w.fresh, e.verdict)
			if !w.run.isLate() {
				w.keepGuestReceipt(e)
			}
			if w.isShared {
				w.keepTime(e)
			}
		}
		w.decided, w.afterRejection = wire.AddVerdict(w.decided, e.verdict), w.afterRejection || e.verdict.Code != ""
		if w.applied > applied { // so the run has passed the checks that hold for all of it
			w.lookAhead(e, end-1-w.index)
		}
	}
}

// findVerdict gives an edit the verdict that it has had before, or else decides it.
func (w *work) findVerdict(e *edit) Stop {
	run := w.run
	e.isOvertaken = run.IsOvertaken(e.seq, w.passed(e.seq))
	switch {
	case seek(&w.known, e.seq) != nil:
		e.verdict, e.isRepeat = w.known[0].Of(e.seq), true
	case seek(&w.inherited, e.seq) != nil:
		e.verdict, e.isRepeat = w.inherited[0].Of(e.seq), true
	case len(run.Drafts) > 0 && run.Drafts[e.index].Decided != nil:
		w.flush()
		e.verdict = *run.Drafts[e.index].Decided
	case run.Before != nil && run.Before.Seq == e.seq:
		e.verdict = *run.Before
	case w.resultBytes > maxResultBytes:
		return Full
	case run.isLate():
		return w.asVisitor(e)
	default:
		return w.decideEdit(e)
	}
	return NotStopped
}

// passed returns the number up to which the run's writer has gone on, as an edit of it must reckon.
func (w *work) passed(seq uint64) uint64 {
	if len(w.run.Drafts) > 0 {
		return w.receipts.next
	}
	return w.receipts.passed(seq)
}

// endRun logs the edits of the run that have been decided, and keeps their receipts.
func (w *work) endRun() wire.Outcome {
	run, rs := w.run, &w.receipts
	w.noteResent(rs)
	reserved := w.toReserve(rs, w.decided)
	if w.flush(); (len(w.fresh) > 0 || reserved != 0) && !w.isGuest() {
		began := rs.next
		rs.by = sender{w.request.Author, run.Version, w.now}
		if rs.add(w.tx, w.fresh); reserved != 0 {
			rs.put(w.tx, isGap, &wire.Verdict{Seq: reserved, Count: 1})
			rs.next = reserved + 1
		}
		if w.keepDigests(rs, began); (began == 1 || rs.hasRows) && len(run.Drafts) == 0 && !run.Forbidden {
			w.noteDeviceUser()
		}
		if began == 1 && len(run.Drafts) == 0 {
			w.noteNewWriter()
		}
		rs.save(w.tx, w.now)
		w.written += quota.RunBytes
	}
	if w.sequel == nil || w.ahead == inBatches {
		w.endForecast()
	}
	if run.isLate() && w.isGuest() {
		w.carryHome()
	}
	outcome := wire.Outcome{Next: rs.next, Verdicts: w.decided}
	if w.reply.Stop == Elsewhere { // the carrier tells by this whether the next edit is overtaken
		seq := run.Seq
		for _, v := range w.decided {
			seq += v.Count
		}
		outcome.Next = w.passed(seq)
	}
	return outcome
}

// A stretch is the consecutive edits of a run that have been decided, and have yet to be appended to the log as one change.
type stretch struct {
	run    *Run
	via    string
	first  int // the index in the run
	count  int
	bodies []string
	bytes  int
	// isAsCame says that they are the first few of the run, unchanged.
	isAsCame bool
	results  wire.ResultWriter
	notes    space.Notes
}

func (s *stretch) begin(run *Run, via string) { s.run, s.via, s.results.NewRest = run, via, newRest }

// newRest is for the packing of long results, which can take several times as long as deciding them did.
func newRest() func() { return new(pause.Yielder).Yield }

// position returns that of the next edit.
func (w *work) position() uint64 { return w.tx.Head() + uint64(w.log.count) + 1 }

// addToLog gives an edit the next position. If it was rejected it has a code, and otherwise it may have effects and a note for each op.
func (w *work) addToLog(e *edit, code lens.Code, effects []lens.Effect, notes []string) {
	if mover := w.request.Subject; w.run.Space != w.tx.Name() {
		if w.request.Unmetered {
			mover = ""
		}
		files.Expect(w.tx, w.run.Space, mover, files.Mentions{}.Add(e.body))
	}
	s := &w.log
	if s.count == 0 {
		s.first, s.isAsCame = e.index, e.index == 0
	}
	if code != "" || len(effects) > 0 {
		before := s.results.Len()
		s.results.Add(&wire.Result{Index: s.count, Code: code, Effects: effects})
		w.resultBytes += s.results.Len() - before
	}
	for op, text := range notes {
		if text != "" {
			s.notes = append(s.notes, space.Note{Edit: s.count, Op: op, Text: text})
		}
	}
	s.bodies, s.count, s.bytes, s.isAsCame = append(s.bodies, e.body), s.count+1, s.bytes+len(e.body), s.isAsCame && !e.isRewritten
}

// flushIfLong cuts a run that is too long to be stored and sent in one piece. A device's never is.
func (w *work) flushIfLong(next int) {
	if s := &w.log; s.bytes+next > wire.MaxRunBytes-s.count*2 && !(s.isAsCame && s.run.Edits.Bounded()) {
		w.flush()
	}
}

// flush appends the stretch to the log. A whole run is stored in the bytes that its device packed.
func (w *work) flush() {
	s := &w.log
	if s.count == 0 {
		return
	}
	change := wire.Change{
		Time: w.now, Subject: w.request.Subject, Author: w.request.Author, Writer: s.run.Writer, Seq: s.run.Seq + uint64(s.first),
		Version: s.run.Version, Edits: s.run.Edits, Via: s.via,
	}
	if s.run.Space != w.tx.Name() && s.via == "" {
		change.Via = s.run.Space
	}
	if !s.isAsCame || s.count < s.run.Count() {
		change.Edits = wire.MakeEdits(s.bodies...)
	}
	if w.tx.Head() == 0 {
		w.written, w.reply.Work = w.written+quota.SpaceBytes, w.reply.Work+budget.NewSpace
	}
	if s.results.IsLong() {
		w.tx.AppendWhilePacking(&change, s.results.TakeSoon(), s.notes...)
	} else {
		change.Results = s.results.Take()
		w.tx.Append(&change, s.notes...)
	}
	s.count, s.bytes, s.bodies, s.notes = 0, 0, s.bodies[:0], s.notes[:0]
}
