package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// An edit that the rules cannot judge is held: it is rejected, so that it blocks nothing, and kept with its token's
// claims. Whenever the catalog changes, the shard's leader proposes each held edit again, in order, as a new edit of
// the same device. If the rules then allow it, it is applied, and takes a place in the log. If they refuse it, it is
// kept as any rejected edit is. If they still cannot judge it, it stays held. Those two outcomes log nothing,
// unless a delete is to blame. An edit that is held only because it needs a record which another held edit would
// bring is also proposed once that record is there, or that edit is no longer held.

// RetryLaunch is the launch under which a device's held edits are applied. No device may push under it.
const RetryLaunch = lens.RetryLaunch

const awaitedReason = "it depends on an earlier edit, which the rules cannot judge yet"

// awaits reports whether the edit just decoded names a record, as a parent too, that a held edit would create or restore.
// It notes one of those that is not there yet.
func (d *decision) awaits(version *schema.Version) (found bool) {
	for i := 0; i < len(d.edit.Ops) && d.catalog().Rules() != nil; i++ {
		op := &d.edit.Ops[i]
		named := []wire.Key{recordOf(op)}
		if link := version.TableBySlot(op.Table).Link; link != nil {
			named = append(named, wire.Key{Table: link.Table, ID: parentIn(op, link.Slot)})
		}
		for _, record := range named {
			if !d.isAwaited(record) {
				continue
			} else if found = true; d.space.Status(record.Table, record.ID) != lens.Live {
				d.awaited = record
				return true
			}
		}
	}
	return found
}

// isAwaited reports whether a held edit, from before the one that is being decided, would create or restore a record.
func (d *decision) isAwaited(record wire.Key) bool {
	by := d.space.awaitedBy(record)
	return by != 0 && (d.again == nil || by < d.again.Position)
}

// A wait says when a held edit is next due: at any other revision, or once it need not wait for a record.
type wait struct {
	tried   uint64
	awaited wire.Key // or zero
}

func (w *wait) append(b []byte) []byte {
	if b = wire.AppendUint(b, w.tried); w.awaited.ID != "" {
		b = w.awaited.Append(b)
	}
	return b
}

func (w *wait) read(r *wire.Reader) {
	if w.tried = r.Uint(); r.More() {
		w.awaited = wire.ReadKey(r)
	}
}

// awaitedBy returns the position of a held edit that would create or restore a record, or 0.
func (s *state) awaitedBy(record wire.Key) (position uint64) {
	s.err = cmp.Or(s.err, s.machine.recall(s.key(kindAwaited).record(record), func(r *wire.Reader) { position = r.Uint() }))
	return position
}

// broughtBy returns the records that a kept edit would create or restore.
func broughtBy(kept *Kept) (records []wire.Key) {
	var edit wire.Edit
	_ = edit.Decode(kept.Body) // it was decoded before it was held
	for i := range edit.Ops {
		if op := &edit.Ops[i]; op.Kind == lens.Create || op.Kind == lens.Restore {
			records = append(records, recordOf(op))
		}
	}
	return records
}

// mayHold says why an edit cannot be held, if it cannot. It then gets no verdict, and waits on its device.
func (d *decision) mayHold(body string) Refusal {
	size, quota := (&Kept{Draft: Draft{Body: body}, Caller: d.caller}).size(), d.of.Quotas.Rejected
	switch {
	case d.again != nil: // it is kept already
	case d.caller.Claims == "":
		return Unclaimed
	case quota != 0 && d.space.keptBytes(d.writer.Subject)+size > quota:
		return Spent
	}
	return NotRefused
}

// hold notes that a kept edit is to be tried again, once a wait is over.
func (s *state) hold(kept *Kept, w wait) {
	s.machine.remember(s.key(kindHeld).number(kept.Position), w.append(nil))
	for _, record := range broughtBy(kept) {
		if s.awaitedBy(record) == 0 {
			s.machine.remember(s.key(kindAwaited).record(record), wire.AppendUint(nil, kept.Position))
		}
	}
}

// release undoes hold, if the edit is held, and drops its claims. The caller saves or deletes it.
func (s *state) release(kept *Kept) {
	if kept.Claims == "" {
		return
	}
	s.setKeptBytes(kept.Subject, s.keptBytes(kept.Subject)-uint64(len(kept.Claims)))
	kept.Caller = Caller{}
	s.machine.forget(s.key(kindHeld).number(kept.Position))
	for _, record := range broughtBy(kept) {
		if s.awaitedBy(record) == kept.Position {
			s.machine.forget(s.key(kindAwaited).record(record))
		}
	}
}

func (d *decision) isRetry() bool { return d.of.Retry != 0 }

// isDue reports whether the edit that the run applies again is held, and its wait is over.
func (d *decision) isDue() (due bool, err error) {
	w := wait{tried: d.catalog().Revision()}
	err = d.recall(d.space.key(kindHeld).number(d.again.Position), w.read)
	due = w.tried != d.catalog().Revision() ||
		w.awaited.ID != "" && (d.space.awaitedBy(w.awaited) == 0 || d.space.Status(w.awaited.Table, w.awaited.ID) == lens.Live)
	return due && d.of.Retry == d.catalog().Revision(), err
}

// rejectAgain records why a held edit has once more not been applied.
func (d *decision) rejectAgain(code lens.Code, reason string) {
	d.rejectedAgain = true
	if d.again.Code, d.again.Reason = code, reason; code == lens.RuleUndecided {
		d.space.hold(d.again, wait{d.catalog().Revision(), d.awaited})
	} else {
		d.space.release(d.again)
	}
	d.space.keep(d.again)
}

// heldRefusal is [decision.refusal] for a held edit that has been tried again.
func (d *decision) heldRefusal(version *schema.Version, code lens.Code) string {
	for i := range d.edit.Ops {
		op := &d.edit.Ops[i]
		op.SetRepeats(d.ticketOf(op)) // the deleter can make it again too
	}
	return d.refusal(version, code)
}

// markReapplied records that the edit which the run applies again is now the last in the log. If some of it is on its
// way to another space, it counts as applied only once that space has applied it: see [machine.finishAgain].
func (d *decision) markReapplied() {
	if d.space.release(d.again); d.forwarding.hasParcels() {
		d.remember(d.space.key(kindRetried).number(d.space.head), wire.AppendUint(nil, d.again.Position))
	} else {
		d.again.Reapplied = d.space.head
	}
	d.space.keep(d.again)
}

// finishAgain takes the verdict on a delivery, which is nil unless it was rejected, to the kept edit that the delivery
// applies again, if it does. All must have been committed.
func (m *machine) finishAgain(s *state, position uint64, verdict *wire.Rejection) {
	var at uint64
	k := s.key(kindRetried).number(position)
	if s.err = cmp.Or(s.err, m.recall(k, func(r *wire.Reader) { at = r.Uint() })); at == 0 {
		return
	}
	m.forget(k)
	s.err = cmp.Or(s.err, m.readSpace(s.name, func(r *Reader) error {
		switch kept := r.Space(s.name).KeptAt(at); {
		case kept == nil || kept.Reapplied != 0:
		case verdict == nil:
			kept.Reapplied = position
			s.keep(kept)
		case kept.Code == lens.RuleUndecided: // it is held here no longer
			kept.Code, kept.Reason, kept.Parts = verdict.Code, verdict.Reason, verdict.Parts
			s.keep(kept)
		}
		return nil
	}))
}

// A held edit leaves alone a field that its device has replaced since. The record's cells cannot say whether that
// is so, since a move renumbers them and a later write prunes them. So it is noted when it happens, in marks:
//
//   - one counts the device's edits to the record that have been held;
//   - each of those has one with its place in that count;
//   - each field that the device then replaces has one with the count at that time, and so has each [lens.Piece];
//   - one has the position of the last that was held, since a device that has got so far no longer shows them.

// maxPieces bounds the marks that one edit leaves for pieces. If it would take more, the earlier held edits are only kept.
const maxPieces = 16 << 10

// tooManyPieces stands, in a mark, for all the pieces of such an edit.
var tooManyPieces lens.Piece

const overruledReason = "its device has since changed too much of the same record for this edit to be merged"

func watchMark(record wire.Key, w Writer, how byte, slot schema.Slot, ticket uint64) mark {
	return mark{record: record, what: digestOf(key{how}.slot(slot).text(w.Subject).rest(w.Author)), ticket: ticket}
}

// pieceMark is a [watchMark] for one item, member or word of a field.
func pieceMark(record wire.Key, w Writer, how byte, piece lens.Piece) mark {
	return mark{record: record, what: digestOf(key{markPiece, how}.text(w.Subject).text(w.Author).rest(string(piece[:])))}
}

func (s *state) beginWatching() {
	if !s.aging.watching {
		s.aging.watching = true
		s.machine.set(s.key(kindAging), s.aging.append(nil))
	}
}

// watch begins to note what the device of an edit that has just been held writes to the edit's records.
func (s *state) watch(kept *Kept) {
	var edit wire.Edit
	_ = edit.Decode(kept.Body) // it was decoded before it was held
	s.beginWatching()
	counts := map[wire.Key]uint64{}
	for i := range edit.Ops {
		op := &edit.Ops[i]
		if len(op.Sets) == 0 {
			continue
		}
		holds := watchMark(recordOf(op), kept.Writer, markHolds, 0, 0)
		if counts[holds.record] == 0 {
			counts[holds.record] = s.countOf(holds) + 1
		}
		held := watchMark(holds.record, kept.Writer, markHeld, 0, cmp.Or(op.Repeats(), kept.Ticket(s.name)))
		holds.count, held.count = counts[holds.record], counts[holds.record]
		s.addMark(holds)
		s.addMark(held)
		last := watchMark(holds.record, kept.Writer, markLastHeld, 0, 0)
		last.count = kept.Position
		s.addMark(last)
	}
}

// noteReplaced notes the fields that some applied ops have replaced, if their device has had an edit to the same record held.
// Their author had seen the log as far as seen, and they have a position in it unless that is 0.
func (d *decision) noteReplaced(ops []lens.Op, seen, position uint64, how byte) {
	room := maxPieces
	for i := 0; i < len(ops) && d.space.aging.watching; i++ {
		op := &ops[i]
		asOf := watchMark(recordOf(op), d.writer, markHolds, 0, 0)
		if d.run.Launch == RetryLaunch { // it comes after only those that were held before it
			asOf = watchMark(recordOf(op), d.writer, markHeld, 0, d.ticketOf(op))
		}
		count := d.space.countOf(asOf)
		if count == 0 {
			continue
		}
		var slots []schema.Slot
		mayShowHeld := seen < d.space.countOf(watchMark(recordOf(op), d.writer, markLastHeld, 0, 0))
		if mayShowHeld && position != 0 {
			d.noteOvertaking(recordOf(op), position)
		}
		for j := range op.Sets {
			slots = append(slots, d.translator.Load().Replaces(op, &op.Sets[j])...)
			pieces := d.translator.Load().Pieces(&op.Sets[j], mayShowHeld, room)
			if len(pieces) > room {
				pieces = []lens.Piece{tooManyPieces}
			}
			room = max(room-len(pieces), 0)
			for _, piece := range pieces {
				taken := pieceMark(recordOf(op), d.writer, how, piece)
				taken.count = count
				d.space.addMark(taken)
			}
		}
		for _, slot := range slots {
			replaced := watchMark(recordOf(op), d.writer, how, slot, 0)
			replaced.count = count
			d.space.addMark(replaced)
		}
	}
}

// heldAs returns the place of a held op in the count of its device's held edits, and the kind of mark that its device's later
// writes have left. The place is 0 unless the op is a held one.
func (d *decision) heldAs(op *lens.Op) (held uint64, how byte) {
	if d.run.Launch != RetryLaunch {
		return 0, 0
	}
	held = d.space.countOf(watchMark(recordOf(op), d.writer, markHeld, 0, d.ticketOf(op)))
	if held != 0 && d.onwardRoute(recordOf(op)) != 0 {
		return held, markLate // the record has taken its own marks along, and another may have its id here
	}
	return held, markReplaced
}

// replacedIn returns a function that reports whether the device of a held op has since replaced a slot of its record. That
// is nil unless the op is a held one.
func (d *decision) replacedIn(op *lens.Op) func(schema.Slot) bool {
	held, how := d.heldAs(op)
	if held == 0 {
		return nil
	}
	return func(slot schema.Slot) bool {
		return d.space.countOf(watchMark(recordOf(op), d.writer, how, slot, 0)) >= held
	}
}

// isReplaced reports whether a write is that of a held edit, and its device has since replaced the field.
func (d *decision) isReplaced(op *lens.Op, set *lens.Set) bool {
	replaced := d.replacedIn(op)
	return replaced != nil && slices.ContainsFunc(d.translator.Load().Successors(set.Slot), replaced)
}

// dropReplacedParts takes out of a held edit its changes to those parts of a field that its device has since replaced,
// in another version, and those to pieces that it has overruled. It disputes a write whose words neither the log nor the marks
// can tell from later ones. It returns the ops that it has changed, as they were.
func (d *decision) dropReplacedParts() (before []lens.Op) {
	for i := range d.edit.Ops {
		op := &d.edit.Ops[i]
		replaced := d.replacedIn(op)
		for j := 0; replaced != nil && j < len(op.Sets); j++ {
			held, how := d.heldAs(op)
			rest, isExact := d.run.Overtaken.inPlaceOf(op, op.Sets[j], how)
			lostPieces := rest != op.Sets[j]
			rest, lostParts := d.translator.Load().WithoutParts(rest, replaced)
			isNoted := func(piece lens.Piece) bool {
				return d.space.countOf(pieceMark(recordOf(op), d.writer, how, piece)) >= held
			}
			isInDoubt := !isExact && d.translator.Load().MayMiscount(&op.Sets[j], isNoted)
			if !isExact {
				rest, lostPieces = d.translator.Load().WithoutPieces(rest, isNoted)
			}
			if lostParts || lostPieces || isInDoubt {
				before = append(before, *op)
				before[len(before)-1].Sets, op.Sets[j] = []lens.Set{op.Sets[j]}, rest
			}
			if isInDoubt {
				op.Dispute(rest.Slot)
			}
		}
	}
	return before
}

// isOverruled reports whether the edit just decoded is a held one, and its device has since changed more pieces than were noted.
func (d *decision) isOverruled() bool {
	return slices.ContainsFunc(d.edit.Ops, func(op lens.Op) bool {
		held, how := d.heldAs(&op)
		return held != 0 && d.space.countOf(pieceMark(recordOf(&op), d.writer, how, tooManyPieces)) >= held
	})
}
