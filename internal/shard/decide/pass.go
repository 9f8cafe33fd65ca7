package decide

import (
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device that goes to and fro between spaces sends many short runs. One pass decides them in their order, with a transaction open on
// each space, and those take effect together. It stops at the first edit that it cannot decide, so what is decided is always the front
// of the device's queue (P5). The short runs that continue each other in a space are joined, so that they become one change in its log.
// Those that are the stretches of a weave's run are joined into that run again, which is logged and echoed as its device packed it.

const (
	// maxJoinedBytes is the size of the largest run that is joined to others. A longer one is logged and echoed as it came.
	maxJoinedBytes = 8 << 10
	// maxGuestBytes is the size of the largest run to its own group that shares a pass with late edits to another.
	maxGuestBytes = 4 << 10
	// maxPassSpaces is how many spaces one pass may hold.
	maxPassSpaces = wire.MaxFollows
)

// A plan is some runs of a request, ready to be decided. It never changes, so a pass can be made again.
type plan struct {
	spaces []string
	tracks []track
	steps  []step // one for each run
	bytes  int    // of those runs, unpacked
	// isWhole says that nothing is to be kept unless all can be decided.
	isWhole bool
	// least is as in [Share]. Unless it is 0, a pass that has run out of time counts as whole.
	least int
	// holdsStages is as in [workplace].
	holdsStages bool
	// isGuest says that it has late edits to a group other than the one that they were sent to.
	isGuest bool
}

// A track is a run, or several that have been joined.
type track struct {
	*Run
	bodies wire.Edits
	space  int // in [plan.spaces]
	// rows is empty unless it is joined. It then has the bodies of each of its runs.
	rows []string
	// sequel is the next track of its space, if that continues it.
	sequel *track
}

// A step is those edits of a track that came as one run.
type step struct{ track, from, count int }

// isPlain reports whether a run is a device's, and is neither decided again nor carried by itself.
func (q *Request) isPlain(run *Run) bool {
	return q.Visit == nil && run.Redo == nil && len(run.Drafts) == 0
}

// planOf plans the first of some runs, and as many more as can share its pass. It returns nil if the first cannot be unpacked.
// That is done here, and not in the transactions, for which all the writers of their spaces wait.
func (q *Request) planOf(runs []Run, maxSpaces int) *plan {
	p := &plan{}
	if !q.isPlain(&runs[0]) {
		maxSpaces = 1
	}
	var latest []int // the last track of each space
	hasForbidden, hasGroups, hasLarge := false, false, false
	for i := range runs {
		run := &runs[i]
		name := run.Seat()
		if q.Visit != nil {
			name = q.Visit.Space
		}
		at := slices.Index(p.spaces, name)
		if at < 0 && len(p.spaces) == maxSpaces || !q.isPlain(run) && i > 0 && (at != 0 || len(p.spaces) > 1) {
			break
		}
		// Nobody may keep another group's space waiting for work in one of its own (P17).
		hasForbidden, hasGroups = hasForbidden || run.IsUnwelcome(), hasGroups || wire.Group(run.Seat()) != wire.Group(runs[0].Seat())
		isAway := wire.Group(run.Seat()) != wire.Group(run.Space)
		isGuest := p.isGuest || isAway
		hasLarge = hasLarge || !isAway && run.Bytes() > maxGuestBytes // a pass cannot end within a run, however long that takes
		bodies, err := run.Edits.Vet()
		if err != nil || hasGroups && (hasForbidden || isGuest && hasLarge) {
			break
		}
		p.isGuest = isGuest
		if p.bytes += run.Bytes(); at < 0 {
			at, p.spaces, latest = len(p.spaces), append(p.spaces, name), append(latest, -1)
		}
		if t := latest[at]; t >= 0 && q.isPlain(run) && p.tracks[t].isContinuedBy(run, bodies, t == p.steps[i-1].track) {
			p.steps = append(p.steps, step{t, p.tracks[t].Count(), run.Count()})
			p.tracks[t].join(bodies)
		} else {
			latest[at], p.steps = len(p.tracks), append(p.steps, step{len(p.tracks), 0, run.Count()})
			p.tracks = append(p.tracks, track{Run: run, bodies: bodies, space: at})
		}
	}
	for i := range p.tracks {
		p.tracks[i].pack()
	}
	if len(p.steps) == 0 {
		return nil
	}
	p.findSequels(q)
	return p
}

// findSequels finds the tracks that a device has cut from one row of edits to a space.
func (p *plan) findSequels(q *Request) {
	if len(p.tracks) == len(p.spaces) {
		return
	}
	nexts := make([]*track, len(p.spaces))
	for i := len(p.tracks) - 1; i >= 0; i-- {
		t := &p.tracks[i]
		if next := nexts[t.space]; next != nil && q.isPlain(next.Run) && t.isFollowedBy(next.Run) {
			t.sequel = next
		}
		nexts[t.space] = t
	}
}

// appendRows appends the bodies of a track, which may be nil, and those of its sequels.
func (t *track) appendRows(rows []string) []string {
	for ; t != nil; t = t.sequel {
		rows = append(rows, t.bodies.Joined())
	}
	return rows
}

func (t *track) isJoined() bool { return len(t.rows) > 0 }

// isContinuedBy reports whether a run is to be joined to the track. isAdjacent says that no other run lies between them.
func (t *track) isContinuedBy(run *Run, bodies wire.Edits, isAdjacent bool) bool {
	if run.beginsWhole() || !t.isFollowedBy(run) {
		return false
	} else if t.beginsWhole() {
		return t.Count() < t.Whole.Count
	}
	return !isAdjacent && max(t.bodies.Size(), bodies.Size()) <= maxJoinedBytes // until it is packed, the track has only its first bodies
}

// pack gives a complete track its bodies, and the edits to log. Those would otherwise be packed in the transaction.
func (t *track) pack() {
	if t.isJoined() {
		t.bodies = wire.EditsOf(t.Count(), strings.Join(t.rows, ""))
	}
	if t.Count() == t.Whole.Count {
		t.Run = new(*t.Run)
		t.Edits = t.Whole
	} else if t.isJoined() {
		t.Edits = space.PackLarge(t.bodies)
	}
}

// isFollowedBy reports whether a run could have been the end of the track's.
func (t *track) isFollowedBy(run *Run) bool {
	isNext := run.Writer == t.Writer && run.Seq == t.Seq+uint64(t.Count())
	isAlike := run.Version == t.Version && run.Fingerprint == t.Fingerprint && run.Forbidden == t.Forbidden
	return isNext && isAlike && run.Before == nil && !run.isLate() && !t.isLate()
}

// join counts the edits of the next run. The caller brings the track's bodies up to date.
func (t *track) join(bodies wire.Edits) {
	if !t.isJoined() {
		t.Run, t.rows = new(*t.Run), []string{t.bodies.Joined()}
	}
	t.rows = append(t.rows, bodies.Joined())
	t.Edits.Count += bodies.Count
}

// A pass is one computation of a plan.
type pass struct {
	*plan
	totals
	works []work // for each space; one that has not begun has no totals
	// outcomes has that of each track, once it has ended. isOpen says which are joined, and have begun but not ended.
	outcomes []wire.Outcome
	isOpen   []bool
	reply    Reply
}

// totals are what the works of a pass count together.
type totals struct {
	core pause.Yielder
	// today is how many bytes the subject had written today before this pass, and written how many it adds.
	today, written uint64
	// resultBytes is the size of the results that it has logged.
	resultBytes int
	// afterRejection says that an earlier edit of the request was rejected.
	afterRejection bool
	// carried has the verdicts on late runs that their own spaces have yet to keep.
	carried map[WriterID][]wire.Verdict
}

// decideAll takes a plan's steps in order, until one stops it. isOver, asked between two steps, can end it early with no stop.
func (p *pass) decideAll(works []work, isOver func() bool) {
	p.works, p.outcomes, p.isOpen = works, make([]wire.Outcome, len(p.tracks)), make([]bool, len(p.tracks))
	defer func() { // if a work panics
		for i := range works {
			works[i].endForecast()
		}
	}()
	taken := 0
	for goesOn := true; goesOn && taken < len(p.steps) && (taken < max(p.least, 1) || !isOver()); taken++ {
		w := p.take(p.steps[taken])
		goesOn = w.goesOn()
		p.reply.Stop, p.reply.Search, p.reply.IsInherited, p.reply.Tried = w.reply.Stop, w.reply.Search, w.reply.IsInherited, w.reply.Tried
	}
	for i := range p.tracks {
		p.end(i)
	}
	for i := range works {
		if w := &works[i]; w.totals != nil {
			w.end()
			p.reply.Work += w.reply.Work
		}
	}
	p.reply.Work, p.reply.Outcomes = p.reply.Work+budget.Results(p.resultBytes), make([]wire.Outcome, taken)
	for i, s := range p.steps[:taken] {
		p.reply.Outcomes[i] = p.outcomeOf(s)
	}
}

// isComplete reports whether the pass has decided all that its plan requires.
func (p *pass) isComplete() bool {
	return p.reply.Stop == NotStopped && (len(p.reply.Outcomes) == len(p.steps) || p.least > 0)
}

// take decides the edits of a step, and returns the work that has done so.
func (p *pass) take(s step) *work {
	t := &p.tracks[s.track]
	w := &p.works[t.space]
	if w.totals == nil {
		w.totals = &p.totals
		w.begin()
	}
	if w.sequel = t.sequel; !t.isJoined() {
		p.outcomes[s.track] = w.decideRun(t.Run, t.bodies)
		return w
	}
	if s.from == 0 {
		p.isOpen[s.track] = w.admits(t.Run) && w.beginRun(t.bodies)
	}
	if p.isOpen[s.track] {
		w.decideNext(s.count)
	}
	if s.from+s.count == t.Count() {
		p.end(s.track)
	}
	return w
}

// end ends a track if it is open.
func (p *pass) end(track int) {
	if p.isOpen[track] {
		p.outcomes[track], p.isOpen[track] = p.works[p.tracks[track].space].endRun(), false
	}
}

// outcomeOf returns the part of its track's outcome that is about a step. It is asked of the steps in their order.
func (p *pass) outcomeOf(s step) wire.Outcome {
	t, whole := &p.tracks[s.track], &p.outcomes[s.track]
	if !t.isJoined() {
		return *whole
	}
	part, from := wire.Outcome{Next: whole.Next}, t.Seq+uint64(s.from)
	for end := from + uint64(s.count); from < end && seek(&whole.Verdicts, from) != nil; {
		v := cut(whole.Verdicts[0], from, end)
		part.Verdicts, from = append(part.Verdicts, v), from+v.Count
	}
	return part
}

// waited returns for how long a pass's transactions have stood back for other spaces.
func waited(txs []*lead.Tx) (all time.Duration) {
	for _, tx := range txs {
		all += tx.Waited
	}
	return all
}
