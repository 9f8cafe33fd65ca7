package space

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/rules"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// rowDigests is how many digests are stored together, and so how many more than its own a repeat
// makes every replica decode.
const rowDigests = 64

// keptDigests is the least number of an HTTP writer's latest edits whose content is remembered. An
// older number cannot be compared, and so is refused.
const keptDigests = 1 << 16

// decideBatch decides runs in order, and stops at the first that it cannot decide, so that no edit
// is ever decided before an earlier one.
func (m *machine) decideBatch(b *Batch) (result Result, err error) {
	if b.Finish != "" {
		if _, err := m.finish(new(wire.NewReader(b.Finish[1:]))); err != nil {
			return Result{}, err
		}
	}
	switch catalog := m.catalog(); {
	case m.imported.unfinished:
		return Result{Refusal: Restoring}, nil
	case slices.ContainsFunc(b.Runs, func(run Run) bool { return catalog.Version(run.Version) == nil }):
		return Result{Refusal: Behind}, nil
	case catalog.Retired(b.Caller):
		return Result{Refusal: Retired}, nil
	}
	standing, d := &m.deciding.standing, &m.deciding.decision
	if *standing, err = m.standingOf(b.Subject, b.Time); err != nil {
		return Result{}, err
	}
	d.partsRoom, d.itemSteps = wire.MaxDeviceMessageBytes, 0
	for i := range b.Runs {
		run := &b.Runs[i]
		*d = decision{
			machine: m, of: b, time: b.Time, run: run, writer: b.WriterOf(run), standing: standing, caller: b.Writer, came: b.Came,
			partsRoom: d.partsRoom, itemSteps: d.itemSteps,
		}
		if m.bounds.reached(Frozen, run.Space) {
			result.Refusal = Moved
		} else if run.Forbidden {
			result.Refusal, err = d.forbid(b.Skip && i == 0)
		} else {
			result.Refusal, err = d.decide(i == 0)
		}
		if err != nil {
			return Result{}, err
		}
		d.outcome.Next, d.outcome.Through = d.progress.decided+1, d.progress.through
		result.Outcomes, result.Unread, result.Reply = append(result.Outcomes, d.outcome), d.unread, d.untraced
		if result.Refusal != NotRefused || d.outcome.Status != wire.Decided {
			break
		}
	}
	return result, nil
}

// A decision is the work of deciding one run.
type decision struct {
	*machine
	of       *Batch
	time     uint64
	run      *Run
	writer   Writer
	standing *standing

	space       *state
	ledger      ledger
	asked       []AskedRecord // of a measurement that came with the run
	progress    progress
	outcome     wire.Outcome
	partsRoom   int  // what is left to the batch: see [View.rejectionsOf]
	itemSteps   int  // what the batch has spent on moved items
	subjectFull bool // it had written its quota when the run began
	// The first edit that the run adds to the log has this number and this position.
	firstSeq, firstPosition uint64

	neverCreated map[wire.Key]lens.Op // records whose creates a delete has turned away, and which delete

	guests map[wire.Key]uint64 // the records that the edit just decoded would make guests, each with its move

	bodies        wire.Edits // the run's, unpacked
	summary       summary    // of those that have been decided
	again         *Kept      // the edit that the run applies again, if it does
	rejectedAgain bool       // that edit is a held one, and has not been applied this time either
	awaited       wire.Key   // see [decision.awaits]
	caller        Caller
	came          passage // zero unless the edits have followed their records here, now or before they were held
	ruling        *ruling // nil unless the rules concern the run
	unread        []rules.Key

	mayRead bool                 // the run has paid to read the records that its first edit needs: see items.go
	aims    bool                 // its version has fields whose writes may need rewriting: see aim.go
	settled map[lens.Target]bool // those that the run has written

	targets   map[wire.Key]target   // of the edit just decoded, if it has no seen: see identity.go
	occupants map[wire.Key]occupant // those that the run has read

	forwarding *forwarding // nil unless records have left the space, or are leaving it
	untraced   string      // see [Untraced]
	repack     bool        // the run's bytes hold erased values, or another space's, so they must not be stored even under patches
}

// decide decides a run that its subject may write.
func (d *decision) decide(isFirst bool) (_ Refusal, err error) {
	if err := d.recall(spaceKeys{d.shard, d.run.Space}.key(kindLedger), d.ledger.read); err != nil {
		return 0, err
	} else if d.ledger.quarantined {
		return Quarantined, nil
	}
	if d.space, err = d.state(d.run.Space, d.run.Edits.Count); err != nil {
		return 0, err
	}
	if d.progress, err = d.space.progressOf(d.writer); err != nil {
		return 0, err
	}
	if d.space.moves.departed != 0 {
		if waits, err := d.awaitsDelivery(); waits || err != nil {
			return Forwarding, err
		}
	}
	if d.of.Via != "" {
		d.progress.decided, d.progress.forwarded = max(d.progress.decided, d.run.Seq-1), true
		d.space.hear(d.of.From, d.of.Position)
		d.space.hear(stepsOf(d.of.From), d.of.Pin)
	}
	if d.readmit(); d.isRetry() {
		d.run.Seq = d.progress.decided + 1
	}
	next, end := d.progress.decided+1, d.run.Seq+uint64(d.run.Edits.Count)
	if end > value.MaxSafeInt { // no such number could be read back
		return Spent, nil
	}

	isRepeat, isNewHTTPWriter := d.run.Seq < next, d.writer.Launch == 0 && d.progress.through == 0
	if isRepeat || isNewHTTPWriter {
		if refusal, err := d.consultPast(min(next, end)); err != nil || refusal != NotRefused {
			return refusal, err
		}
	}
	if d.run.Seq > next && !(d.of.Skip && isFirst) {
		d.outcome.Status = wire.Gap
		return NotRefused, nil
	}
	if end <= next {
		return NotRefused, nil
	}
	t := d.translator.Load()
	d.aims = t.Aims(d.run.Version)
	if d.mayRead = isFirst && d.of.Prepaid; d.mayRead {
		if err := d.commit(); err != nil {
			return 0, err
		}
	}
	if d.run.Again != 0 {
		if refusal, found, err := d.findAgain(); !found {
			return refusal, err
		}
	}
	if d.bodies, err = d.store.vetted.unpack(d.run.Edits, d.arena); err != nil {
		d.bodies = d.run.Edits // which then has only empty bodies
	}
	if refusal, err := d.checkSearch(isFirst); err != nil || refusal != NotRefused {
		return refusal, err
	}
	d.dropErasedFields()
	if refusal, err := d.prepareRules(next, isFirst); err != nil || refusal != NotRefused {
		return refusal, err
	}
	if refusal, err := d.admit(isFirst); err != nil || refusal != NotRefused {
		return refusal, err
	}
	if d.progress.through == 0 && !d.isLate() {
		d.space.meet(d.writer.Subject)
	}
	if d.run.Seq > next {
		d.skip(next)
		next = d.run.Seq
	}

	repeated := len(d.outcome.Rejections)
	d.firstSeq, d.firstPosition = next, d.space.head+1
	end, refusal := d.judge(next)
	d.ruling.save()
	if d.again != nil && end > next && !d.rejectedAgain && len(d.outcome.Rejections) == 0 {
		d.markReapplied()
	}
	d.progress.decided = end - 1
	if d.dispatch() {
		refusal = Forwarding
	}
	d.space.setProgress(d.writer, d.progress)
	d.keepReceipts(next, d.outcome.Rejections[repeated:])
	d.remember(d.space.key(kindLedger), d.ledger.append(d.scratch[:0]))
	d.saveStanding()
	return refusal, d.space.err
}

// skip rejects the numbers from next up to the run's, whose edits were lost in a restore. An older
// copy of the device may still hold them, and to apply them then would undo the writer's later edits.
func (d *decision) skip(next uint64) {
	j := wire.Rejection{
		Seq: next, Count: d.run.Seq - next, Code: lens.Overtaken,
		Reason: "the cluster lost this edit, and has since decided later ones of the same device",
	}
	if next == 1 && d.forgotten().through > 0 { // or they were not lost, and this launch has been forgotten
		j.Code, j.Reason = lens.Forgotten, forgottenReason
	}
	d.keepRejections([]wire.Rejection{j})
}

// consultPast finds the first verdicts on the run's edits before end, and checks that an HTTP
// writer is who it was, and says what it said.
func (d *decision) consultPast(end uint64) (refusal Refusal, err error) {
	if err := d.commit(); err != nil {
		return 0, err
	}
	err = d.readSpace(d.run.Space, func(r *Reader) error {
		v := r.Space(d.run.Space)
		switch {
		case d.writer.Launch == 0 && d.progress.through == 0 && !d.run.Forbidden && v.taken(d.writer):
			refusal = WriterTaken
		case d.run.Seq >= end:
		default:
			var ok bool
			if d.outcome.Rejections, ok = v.rejectionsOf(d.writer, d.run.Seq, end, &d.partsRoom); !ok {
				refusal = Spent
			} else if len(d.run.Digests) > 0 && !v.sameContent(d.writer, d.run.Seq, d.run.Digests[:end-d.run.Seq], d.outcome.Rejections) {
				refusal, d.outcome.Rejections = OtherContent, nil
			}
		}
		return nil
	})
	return refusal, err
}

// judge decides the edits numbered from next, and appends them to the log. A rejected edit keeps
// its place, with a body that says so. A dropped op is left out, so no reader need know of it.
//
// It returns the number at which it stopped, which is the end of the run unless it also returns a refusal,
// has set the outcome to [wire.NeedsBases], or has parcels to forward first.
func (d *decision) judge(next uint64) (end uint64, refusal Refusal) {
	version, refused := d.catalog().Version(d.run.Version), wire.Rejections(d.run.Refused)
	gone, private := d.forgotten(), len(d.run.Drafts) > len(d.run.Refused)
	var patches []byte
	replaced := 0 // bytes
	end = next
	for i, body := range d.bodies.All {
		seq := d.run.Seq + uint64(i)
		if seq < next {
			continue
		}
		logged := body
		var kept, whole, written []lens.Op
		var moves []lens.ItemMove
		var code lens.Code
		var reason string
		var taken []wire.Key
		var repeated, restated bool
		draft := Draft{Body: body}
		known := refused.Seek(seq)
		if i := len(d.run.Refused) - len(refused); known != nil && i < len(d.run.Drafts) {
			draft = d.run.Drafts[i]
		} else if private {
			draft = d.run.Drafts[0]
		}
		passes := d.space.aging.erased && known == nil && d.passesErased(body)
		// An edit that is not decoded has no ops. It must never be judged by those of the one before.
		d.edit.Ops, d.guests, d.repack = d.edit.Ops[:0], nil, d.repack || passes || private
		d.forwarding.nextEdit()
		d.targets = nil
		if d.space.aging.erased && !passes {
			reason = d.dropErasedRecords(&draft, false)
		}
		switch {
		case reason != "":
			code = lens.RecordErased
		case known != nil:
			code, reason = known.Code, known.Reason
		case len(body) > maxForwardedBytes:
			code, reason = lens.TooLarge, overgrownReason
		case d.edit.Decode(body) != nil:
			code, reason = lens.Invalid, "the edit is malformed"
		case d.again == nil && gone.mayHaveHad(&d.edit):
			code, reason = lens.Forgotten, forgottenReason
		case d.isOverruled():
			code, reason = lens.TooLarge, overruledReason
		default:
			d.space.seen, d.progress.made = d.edit.Reached(), max(d.progress.made, d.edit.Time)
			d.findTargets()
			if code, reason, taken, refusal = d.meansLost(seq); refusal != NotRefused || code != "" {
				break
			}
			repeated, whole = d.dropRepeated(), d.dropReplacedParts()
			repeated = d.disputeReturned() || repeated
			if written, refusal = d.guessTexts(seq); refusal != NotRefused {
				break
			}
			whole = append(whole, written...)
			if written, refusal = d.dropCarried(seq); refusal != NotRefused {
				break
			}
			whole = append(whole, written...)
			var verdict wire.Rejection
			if moves, written, verdict, refusal = d.followItems(seq); refusal != NotRefused {
				break
			}
			whole = append(whole, written...)
			if written, refusal = d.aim(seq, &verdict); refusal != NotRefused {
				break
			}
			whole = append(whole, written...)
			if written, refusal = d.meetRemovals(seq); refusal != NotRefused {
				break
			}
			whole = append(whole, written...)
			if written, refusal = d.meetTwins(seq); refusal != NotRefused {
				break
			}
			if whole = append(whole, written...); verdict.Code != "" {
				code, reason = verdict.Code, verdict.Reason
			} else if reason = d.trespass(); reason != "" {
				code = lens.Forbidden
			} else if reason = d.takenID(version); reason != "" {
				code = lens.IDTaken
			} else if reason = d.followsTaken(); reason != "" {
				code = lens.RecordMissing
			} else if refusal = d.divert(); refusal != NotRefused {
				break
			} else if private && d.keepsFetched() {
				code, reason = lens.Invalid, ownEditReason+"this one also writes the array of a record that has been in another space"
			} else if reason = cmp.Or(d.astray(), d.orphans(version)); reason != "" {
				code = lens.RecordMissing
			} else if verdict = d.divertItemMoves(moves); verdict.Code != "" {
				code, reason = verdict.Code, verdict.Reason
			} else if moves, restated, refusal = d.restateParted(seq, moves); refusal != NotRefused {
				break
			} else if reason, taken, refusal = d.takesHidden(seq); refusal != NotRefused {
				break
			} else if reason != "" {
				code = lens.IDTaken
			} else {
				repeated = d.restoreAncestors(version) || repeated
				kept, code, reason = lens.Decide(version, d.edit.Ops, d.space)
			}
		}
		if refusal != NotRefused || code == "" && d.needsBases(kept, false) {
			break
		} else if code == "" && d.needsMeasuring(kept, seq) {
			refusal = Unmeasured
			break
		}
		altered := repeated || restated || whole != nil || len(kept) < len(d.edit.Ops) || d.forwarding.diverted()
		if code == "" {
			code, reason, refusal = d.obey(kept, seq, body)
		} else if (code == lens.RecordMissing || code == lens.RecordDeleted) && d.awaits(version) {
			code, reason = lens.RuleUndecided, awaitedReason
		}
		if passes && code != "" { // it would be kept here, and its values may be those that were erased
			code, reason = lens.RecordErased, d.dropErasedRecords(&draft, false)
		}
		if code == lens.RuleUndecided && private { // to hold it would be to keep its body
			code, reason = lens.Invalid, ownEditReason+reason
		} else if code == lens.RuleUndecided && d.of.OnlyNew {
			code = lens.RuleRefused
		} else if code == lens.RuleUndecided && refusal == NotRefused {
			refusal = d.mayHold(body)
		}
		if refusal != NotRefused || code == lens.RuleUndecided && d.needsBases(d.edit.Ops, true) {
			break
		}
		if code == "" {
			if reason = d.charge(kept, len(body)); reason != "" && passes {
				code, reason = lens.RecordErased, d.dropErasedRecords(&draft, false)
			} else if reason != "" {
				code = lens.QuotaExceeded
			}
		}
		if d.forwarding.hasParcels() && (code != "" || !d.forwarding.diverted()) {
			break // this edit would be decided here before those that are on their way
		}
		if code != "" && d.isRetry() {
			d.rejectAgain(code, reason)
			if logged = d.heldRefusal(version, code); logged == "" {
				break
			}
		}
		if end++; code != "" && !d.rejectedAgain {
			d.reject(seq, code, reason, draft, taken...)
			d.noteRejectedMoves(body, seq)
			logged = d.refusal(version, code)
		} else if code == "" {
			altered = d.ruling.disputeCorrections(kept) || altered
			d.noteNamesakes(kept, d.positionOf(seq))
			d.noteRemade(kept, d.positionOf(seq))
			d.noteOccupants(kept, d.positionOf(seq))
			d.noteCreated(kept)
			d.space.note(kept, d.positionOf(seq))
			d.noteContests(kept, d.positionOf(seq))
			d.noteRepeated(kept)
			d.noteRepeated(slices.DeleteFunc(whole, func(op lens.Op) bool { return d.onwardRoute(recordOf(&op)) != 0 }))
			d.noteRemovals(kept, seq)
			d.noteRevisions(kept, seq, false)
			d.admitGuests(kept)
			d.space.noteReturns(kept)
			d.noteItemMoves(moves, true)
			d.noteSettled(kept)
			d.noteReplaced(kept, d.edit.Seen, d.positionOf(seq), markReplaced)
			d.ruling.accept()
			kept, marked := d.markRemade(kept)
			if restores := d.revive(kept, d.positionOf(seq)); altered || marked || restores != nil {
				ops := slices.Concat(d.forward(seq, kept), restores)
				logged = wire.Freeze((&wire.Edit{Seen: d.edit.Seen, Time: d.edit.Time, Ops: ops}).Append(nil))
			}
		}
		if d.summarize(logged, code == "" && logged == body); logged != body {
			patches, replaced = wire.AppendPatch(patches, i, logged), replaced+len(body)
		}
	}
	d.appendRun(next, end, wire.Patches(patches), replaced)
	return end, refusal
}

// takenID says why the edit just decoded is rejected, if it may create only new records and does not.
func (d *decision) takenID(version *schema.Version) (reason string) {
	for i := 0; d.of.OnlyNew && i < len(d.edit.Ops); i++ {
		op := &d.edit.Ops[i]
		if table := version.TableBySlot(op.Table); table != nil && op.Kind == lens.Create && d.space.Status(op.Table, op.ID) != lens.Missing {
			return fmt.Sprintf("the space has %s %.80q already", table.Name, op.ID)
		}
	}
	return ""
}

func (d *decision) appendChange(seq uint64, edits wire.Edits) {
	d.log(d.space, &wire.Change{
		Time: d.time, Subject: d.writer.Subject, Author: d.writer.Author, Launch: d.run.Launch,
		Seq: d.loggedSeq(seq), Version: d.run.Version, Edits: edits, Via: d.of.Via,
	})
	d.progress.through = d.space.head
}

// log gives a change its place, and appends it to a space's log.
func (m *machine) log(s *state, change *wire.Change) {
	change.Space, change.Position, change.Revision = s.name, s.head+1, m.catalog().Revision()
	if s.head == 0 {
		m.set(s.key(kindHeader), new(header).append(nil))
		s.counted = false
		if slots := len(m.catalog().Erased()); slots > 0 { // a new space has never had those
			m.remember(s.erasureKey(erasureSummary), (&erasures{slots: slots}).append(nil))
		}
	}
	s.fixRestorePoint()
	s.head = change.Last()
	room := change.Edits.PackedSize() + len(s.name) + len(change.Subject) + len(change.Author) + 64
	frame := change.AppendFrame(make([]byte, 0, room))
	m.set(s.key(kindLog).number(s.head), frame)
}

// keepReceipts stores what a repeat of the edits numbered from first will need. An applied edit
// needs no receipt: its number is below the writer's next, and it is not among the rejections.
func (d *decision) keepReceipts(first uint64, rejections []wire.Rejection) {
	last := d.progress.decided
	d.keepRejections(rejections)
	if len(d.run.Digests) > 0 {
		prefix := d.space.key(kindDigests).writer(d.writer)
		for seq := first; seq <= last; seq += rowDigests {
			end := min(seq+rowDigests, last+1)
			stored := wire.AppendList(wire.AppendUint(nil, seq), d.run.Digests[seq-d.run.Seq:end-d.run.Seq], appendDigest)
			d.set(prefix.clone().number(end-1), stored)
		}
		if last > keptDigests && last/keptDigests != (first-1)/keptDigests {
			_ = d.batch.DeleteRange(prefix, prefix.clone().number(last-keptDigests), nil)
		}
	}
}

// taken reports whether another subject has written to the space under the name of HTTP writer w.
// A name's HTTP writers sort before its devices, and there is seldom more than one.
func (v *View) taken(w Writer) bool {
	for other, p := range v.writers(w.Author) {
		if other.Launch != 0 {
			break
		} else if other.Subject != w.Subject && p.through > 0 {
			return true
		}
	}
	return false
}

// sameContent reports whether digests match those kept for w's edits numbered from seq, which have some rejections. An
// edit that has no digest matches only if it was rejected, since to repeat that verdict acknowledges nothing.
func (v *View) sameContent(w Writer, seq uint64, digests []uint64, rejections wire.Rejections) bool {
	prefix, end, compared := v.key(kindDigests).writer(w), seq+uint64(len(digests)), seq
	rejectedUpTo := func(to uint64) bool {
		for compared < to && rejections.Seek(compared) != nil {
			compared++
		}
		return compared >= to
	}
	for _, stored := range v.reader.scan(prefix, prefix.clone().number(seq)) {
		var first uint64
		var kept []uint64
		v.reader.fail(decode(string(stored), func(r *wire.Reader) { first, kept = r.Uint(), wire.ReadList(r, readDigest) }))
		from, to := max(first, seq), min(first+uint64(len(kept)), end)
		if from >= to {
			break
		}
		if !rejectedUpTo(from) || !slices.Equal(kept[from-first:to-first], digests[from-seq:to-seq]) {
			return false
		}
		compared = to
	}
	return rejectedUpTo(end)
}
