package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An edit that the rules cannot judge is held: it is rejected, so that it blocks nothing, and kept with its token's
// claims. Whenever the catalog changes, the shard's leader proposes each held edit again, in order, as a new edit of
// the same device. If the rules then allow it, it is applied, and takes a place in the log. If they refuse it, it is
// kept as any rejected edit is. If they still cannot judge it, it stays held. Those two outcomes log nothing.

// RetryLaunch is the launch under which a device's held edits are applied. No device may push under it.
const RetryLaunch = value.MaxSafeInt

// One answer of [ReadHeld] has at most so many edits, about so many bytes of them, and passes over so many rows.
const (
	heldEdits = 128
	heldBytes = 512 << 10
	heldRows  = 16 << 10
)

const awaitedReason = "it depends on an earlier edit, which the rules cannot judge yet"

// awaits reports whether the edit just decoded names a record, as a parent too, that a held edit would create or restore.
func (d *decision) awaits(version *schema.Version) bool {
	if d.catalog().Rules() == nil {
		return false
	}
	awaited := func(table schema.Slot, id string) bool {
		by := d.space.awaitedBy(wire.Key{Table: table, ID: id})
		return by != 0 && (d.again == nil || by < d.again.Position)
	}
	return slices.ContainsFunc(d.edit.Ops, func(op lens.Op) bool {
		link := version.TableBySlot(op.Table).Link
		return awaited(op.Table, op.ID) || link != nil && awaited(link.Table, parentIn(&op, link.Slot))
	})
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

// hold notes that a kept edit is to be tried again, at any revision but the one given.
func (s *state) hold(kept *Kept, tried uint64) {
	s.machine.remember(s.key(kindHeld).number(kept.Position), wire.AppendUint(nil, tried))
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

// isDue reports whether the edit that the run applies again is held, and has not been tried under this catalog.
func (d *decision) isDue() (due bool, err error) {
	err = d.recall(d.space.key(kindHeld).number(d.again.Position), func(r *wire.Reader) { due = r.Uint() != d.catalog().Revision() })
	return due && d.of.Retry == d.catalog().Revision(), err
}

// rejectAgain records why a held edit has once more not been applied.
func (d *decision) rejectAgain(code lens.Code, reason string) {
	if d.again.Code, d.again.Reason = code, reason; code == lens.RuleUndecided {
		d.space.hold(d.again, d.catalog().Revision())
	} else {
		d.space.release(d.again)
	}
	d.space.keep(d.again)
}

// markReapplied records that the edit which the run applies again is now the last in the log.
func (d *decision) markReapplied() {
	d.again.Reapplied = d.space.head
	d.space.release(d.again)
	if d.space.keep(d.again); d.isRetry() {
		d.set(d.space.key(kindRetried).number(d.space.head), wire.AppendUint(nil, d.again.Position))
	}
}

// arrival returns the position at which the edit that wrote a cell first reached the log, or 0 if that has expired.
func (v *View) arrival(c *lens.Cell) (position uint64) {
	if c.Launch != RetryLaunch {
		return c.Position
	}
	v.reader.decode(v.key(kindRetried).number(c.Position), func(r *wire.Reader) { position = r.Uint() })
	return position
}

// HeldQuestion asks for a shard's held edits that have not been tried under its present catalog.
type HeldQuestion struct {
	After []byte // the Next of the last answer
}

// Held is the answer to a [HeldQuestion].
type Held struct {
	Revision uint64
	Edits    []Retry // for each space, in the order of its log
	Next     []byte  // nil at the end
}

// A Retry is a held edit as it should be proposed again.
type Retry struct {
	Space, Subject, Author string
	Version                uint32
	Position               uint64
	Body                   []byte
}

// ReadHeld reads the held edits that are due.
var ReadHeld = Read[HeldQuestion, Held]{Name: "held", Run: func(r *Reader, q HeldQuestion) (held Held, _ error) {
	held.Revision = r.book.Revision()
	prefix, rows, size := shardKey(r.shard, kindHeld), 0, 0
	var v *View
	for k, stored := range r.scan(prefix, append(prefix.clone(), q.After...)) {
		if rows++; rows > heldRows || len(held.Edits) == heldEdits || size >= heldBytes {
			held.Next = slices.Clone(k[len(prefix):])
			break
		}
		var tried uint64
		if r.fail(decode(string(stored), func(r *wire.Reader) { tried = r.Uint() })); tried == held.Revision || r.bounds.reached(Closed, k.space()) {
			continue
		}
		if name := k.space(); v == nil || v.name != name {
			v = r.Space(name)
		}
		if kept := v.KeptAt(k.lastNumber()); kept != nil {
			body := v.asRetried(kept)
			held.Edits, size = append(held.Edits, Retry{v.name, kept.Subject, kept.Author, kept.Version, kept.Position, body}), size+len(body)
		}
	}
	return held, nil
}}

// asRetried returns the body of a held edit, less the fields that its device has since replaced.
//
// It keeps the cursor that its author had seen. So to everybody else it is an edit that was long on its way, and
// whatever it overwrites is a conflict.
func (v *View) asRetried(kept *Kept) []byte {
	var edit wire.Edit
	if edit.Decode(kept.Body) != nil {
		return []byte(kept.Body) // it will be rejected, and so no longer held
	}
	edit.Time = cmp.Or(edit.Time, kept.Time)
	for i := range edit.Ops {
		op := &edit.Ops[i]
		record := v.Record(op.Table, op.ID).Clone()
		given := len(op.Sets)
		op.Sets = slices.DeleteFunc(slices.Clone(op.Sets), func(set lens.Set) bool {
			return !v.reader.translator.Merges(&set) && slices.ContainsFunc(record.Cells, func(c lens.Cell) bool {
				return c.Slot == set.Slot && c.Subject == kept.Subject && c.Author == kept.Author && v.arrival(&c) > kept.Position
			})
		})
		if op.Kind == lens.Create && len(op.Sets) < given {
			op.Kind = lens.Update
		}
		// Its author had seen the earlier edits of its own launch, which is no longer the edit's.
		follows := slices.Collect(op.Follows.All)
		for j := range follows {
			follows[j].Launch = cmp.Or(follows[j].Launch, kept.Launch)
		}
		if kept.Launch != 0 && len(follows) < lens.MaxFollows {
			follows = append(follows, lens.Followed{Launch: kept.Launch, Seq: kept.Seq})
		}
		op.Follows = lens.MakeFollows(follows...)
	}
	if body := edit.Append(nil); len(body) <= wire.MaxEditBytes {
		return body
	}
	return []byte(kept.Body)
}

// CountHeld reads how many edits each space of a shard holds. It stops at so many in all.
var CountHeld = Read[int, map[string]int]{Name: "held count", Run: func(r *Reader, most int) (map[string]int, error) {
	counts := map[string]int{}
	for k := range r.scan(shardKey(r.shard, kindHeld), nil) {
		if most--; most < 0 {
			break
		}
		if name := k.space(); !r.bounds.reached(Closed, name) {
			counts[name]++
		}
	}
	return counts, nil
}}
