package decide

import (
	"sync"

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
	tx      *lead.Tx
	request *Request
	now     uint64 // Unix milliseconds
	reply   Reply
	core    pause.Yielder

	// today is how many bytes the subject had written today before this work, and written how many it adds.
	today, written uint64
	hasUnblocked   bool
	hasLateCreates bool
	ordering       Ordering
	// conflicted has the moved records on which the work has opened conflicts, each with the position of the first.
	conflicted map[lens.Key]uint64
	hasNotices bool // for other spaces
	// applied counts its edits, and resolved those of them that took the full steps.
	applied, resolved uint64
	// resultBytes is the size of the results that it has logged.
	resultBytes int

	seats    *seat.Index
	marks    *marks.Space // nil until an edit needs them
	standing standing
	judge    rules.Judge
	holding  holding
	// expired returns the position through which deletes may have expired.
	expired func() uint64

	// These are about the run that is being decided.
	run   *Run
	edit  wire.Edit
	stamp lens.Stamp
	log   stretch
	// firstOwn is the number before which its edits may be inherited, if this is their own space.
	firstOwn uint64
	// consulted is the change in which an inherited edit was last looked for.
	consulted openChange
	// afterRejection says that an earlier edit of the request was rejected.
	afterRejection bool
	// decided are the verdicts on the run so far.
	decided []wire.Verdict
}

// decideAll decides runs in order, and stops at the first edit that it cannot decide, so that none is decided before an earlier one.
func (w *work) decideAll(runs []Run, unpacked []wire.Edits) {
	w.seats, w.standing = seat.IndexOf(w.tx), readStanding(w.tx, w.request.Subject)
	w.expired = sync.OnceValue(func() uint64 { return w.tx.HistoryFloor().Through })
	began := w.standing
	for i := 0; i < len(runs) && w.reply.Stop == NotStopped && w.tx.Err() == nil; i++ {
		var outcome wire.Outcome
		w.run = &runs[i]
		switch catalog := w.tx.Translator().Catalog(); {
		case catalog.Version(w.run.Version) == nil:
			w.reply.Stop = Behind
		case catalog.Retired(w.request.AppVersion):
			w.reply.Stop = Retired
		case w.run.Redo != nil:
			outcome = w.redo(unpacked[i])
		default:
			outcome = w.decideRun(unpacked[i])
		}
		w.reply.Outcomes = append(w.reply.Outcomes, outcome)
	}
	if w.tellLosers(); w.standing != began {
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

func (w *work) decideRun(bodies wire.Edits) (outcome wire.Outcome) {
	run, rs := w.run, receipts{next: 1}
	if !w.isGuest() {
		rs = readReceipts(w.tx.View, w.request.Subject, run.Writer)
	}
	known := rs.between(run.Seq, run.Seq+uint64(run.Count()))
	var inherited []wire.Verdict
	if w.firstOwn = 0; len(run.Drafts) == 0 && !w.isGuest() {
		w.firstOwn = rs.firstOwn(run.Seq)
		inherited = w.inheritedVerdicts(bodies)
	}
	if outcome.Next = rs.next; len(run.Drafts) > 0 && !w.isGuest() {
		if w.reply.Stop = w.checkNumbers(&rs); w.reply.Stop != NotStopped {
			return outcome
		}
	}
	follows := run.Before != nil && run.Before.Seq < run.Seq
	isExplained := run.Seq == rs.next+1 && follows && run.Before.Code == ""
	if run.Seq > rs.next && !w.isGuest() && !isExplained { // the edits in the gap may have been rejected in another space
		w.standing.rejected = max(w.standing.rejected, w.tx.Head()+1)
	}
	var fresh []wire.Verdict
	if follows && len(rs.between(run.Seq-1, run.Seq)) == 0 {
		fresh = append(fresh, *run.Before)
	}
	w.log.begin(run, "")
	rows, mayForecast, applied := wire.NewReader(bodies.Joined()), w.isWorthAForecast(), w.applied
	for i := 0; i < run.Count() && w.tx.Err() == nil; i++ {
		w.core.Yield()
		e := edit{index: i, seq: run.Seq + uint64(i)}
		w.decided = outcome.Verdicts
		if len(run.Drafts) == 0 {
			e.body = rows.Text()
		}
		if e.isOvertaken = run.IsOvertaken(e.seq, rs.next); len(known) > 0 && seek(&known, e.seq) != nil {
			e.verdict, e.isRepeat = known[0].Of(e.seq), true
		} else if len(inherited) > 0 && seek(&inherited, e.seq) != nil {
			e.verdict, e.isRepeat = inherited[0].Of(e.seq), true
		} else if len(run.Drafts) > 0 && run.Drafts[i].Decided != nil {
			w.flush()
			e.verdict = *run.Drafts[i].Decided
		} else if run.Before != nil && run.Before.Seq == e.seq {
			e.verdict = *run.Before
		} else if w.resultBytes > maxResultBytes {
			w.reply.Stop = Full
			break
		} else if w.reply.Stop = w.decideEdit(&e); w.reply.Stop != NotStopped {
			break
		}
		if e.isRepeat {
			w.flush()
		} else {
			fresh = wire.AddVerdict(fresh, e.verdict)
			w.keepGuestReceipt(&e)
		}
		outcome.Verdicts, w.afterRejection = wire.AddVerdict(outcome.Verdicts, e.verdict), w.afterRejection || e.verdict.Code != ""
		if mayForecast && w.applied > applied { // so the run has passed the checks that hold for all of it
			mayForecast = false
			w.marks.Forecast(w.stamp, rows, w.now, w.standing.rejected)
			defer w.endForecast()
		}
	}
	reserved := w.toReserve(&rs, outcome.Verdicts)
	if w.flush(); (len(fresh) > 0 || reserved != 0) && !w.isGuest() {
		began := rs.next
		rs.by = sender{w.request.Author, run.Version, w.now}
		if rs.add(w.tx, fresh); reserved != 0 {
			rs.put(w.tx, isGap, &wire.Verdict{Seq: reserved, Count: 1})
			rs.next = reserved + 1
		}
		if w.keepDigests(&rs, began); began == 1 && len(run.Drafts) == 0 && !run.Forbidden {
			w.noteDeviceUser()
		}
		rs.save(w.tx, w.now)
		outcome.Next, w.written = rs.next, w.written+quota.RunBytes
	}
	return outcome
}

// minForecastEdits is the shortest run for which it pays to start goroutines.
const minForecastEdits = 64

// isWorthAForecast reports whether other goroutines should help with the run. That takes more CPU in all, so they do only while others wait for the space.
func (w *work) isWorthAForecast() bool {
	return len(w.run.Drafts) == 0 && !w.isGuest() && !w.noShortcuts && (w.alwaysForecasts || w.run.Count() >= minForecastEdits && w.tx.IsAwaited())
}

func (w *work) endForecast() { w.reply.Work += w.marks.EndForecast() }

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

func (s *stretch) begin(run *Run, via string) { s.run, s.via = run, via }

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
		Version: s.run.Version, Edits: s.run.Edits, Results: s.results.Take(), Via: s.via,
	}
	if s.run.Space != w.tx.Name() && s.via == "" {
		change.Via = s.run.Space
	}
	if !s.isAsCame || s.count < s.run.Count() {
		change.Edits = wire.MakeEdits(s.bodies...)
	}
	if w.tx.Head() == 0 {
		w.written += quota.SpaceBytes
	}
	w.tx.Append(&change, s.notes...)
	s.count, s.bytes, s.bodies, s.notes = 0, 0, s.bodies[:0], s.notes[:0]
}
