package space

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Several people can retry one rejected edit (see [lens.Ticket]), and it must take effect only once. So a space marks
// each write that has been retried, and leaves it out of any later retry. A mark never expires, since a device may keep
// its rejected edit for any length of time. When a record moves, a copy of its marks goes with it,
// or ahead of it: see marks_ahead.go.
//
// Any writer can name any ticket. So a mark says what was written, and it stops only a retry that would write the same.

// A mark is a fact about a record that must follow it from space to space. Most say that a write of a rejected edit has been
// applied. held.go has the others.
type mark struct {
	record wire.Key
	what   uint64 // a digest
	ticket uint64 // or 0, if it is about no one edit
	count  uint64 // at least 1, and it only grows
}

// movedMarkBytes is what a mark counts for in the size of a move, besides the id that it travels with.
const movedMarkBytes = 64

func (k *mark) read(r *wire.Reader) {
	k.record = wire.ReadKey(r)
	readDigest(&k.what, r)
	k.ticket, k.count = r.Uint(), r.Uint()
}

// The first byte of what a mark's digest is made from.
const (
	markOp       = 'o' // kind: an op that writes no field
	markPlain    = 'p' // slot, value: a write that replaced what was there
	markBased    = 'b' // slot, value, base: a write that may have merged
	markAnyBase  = 'a' // slot, value: the same, for a retry that has lost its base
	markTaken    = 'i' // space, device: see hidden.go
	markHeard    = 'k' // space, device, launch, number: likewise
	markCreated  = 'c' // device: likewise
	markRemoved  = 'm' // slot, piece, and perhaps device: see reordered.go
	markRevised  = 'd' // space, device, slot, form of a piece: see carried.go
	markHolds    = 'h' // device: see held.go for this and the rest
	markHeld     = 'e' // device
	markLastHeld = 'n' // device
	markOvertook = 'v' // device, space: see overtaken.go
	markReplaced = 'r' // device, slot
	markPiece    = 't' // 'r' or 'l', device, piece: what the device has done to an item, a member or a word
	markLate     = 'l' // device, slot: the same, by an edit that has followed the record to another space
)

// digestOf is a cryptographic hash, so that no writer can make one write pass for another.
func digestOf(what key) uint64 {
	sum := sha256.Sum256(what)
	return binary.BigEndian.Uint64(sum[:])
}

func (s spaceKeys) marksKey(record wire.Key) key {
	return s.key(kindRepeated).slot(record.Table).text(record.ID)
}

func (s spaceKeys) markKey(k mark) key { return s.marksKey(k.record).number(k.what).number(k.ticket) }

func (s *state) addMark(k mark) { s.raise(s.markKey(k), k.count) }

// countOf returns the count that the space has for a mark, or 0.
func (s *state) countOf(k mark) (count uint64) {
	s.err = cmp.Or(s.err, s.machine.recall(s.markKey(k), func(r *wire.Reader) { count = r.Uint() }))
	return count
}

// marks ranges over those of a record, in a fixed order, from the one given.
func (v *View) marks(from mark) iter.Seq[mark] {
	return func(yield func(mark) bool) {
		for k, stored := range v.reader.scan(v.marksKey(from.record), v.markKey(from)) {
			found := mark{record: from.record, what: k[:len(k)-8].lastNumber(), ticket: k.lastNumber()}
			v.reader.fail(decode(string(stored), func(r *wire.Reader) { found.count = r.Uint() }))
			if !yield(found) {
				return
			}
		}
	}
}

// takeMarks stores the marks of records that have arrived from another space.
func (s *state) takeMarks(marks []mark, from string, went *departure) {
	for _, k := range marks {
		if k.ticket == 0 {
			s.beginWatching()
		} else {
			k.ticket = went.ticket(from, k.ticket)
		}
		s.addMark(k)
	}
}

// Ticket returns the ticket of an edit that a space keeps.
func (k *Kept) Ticket(space string) uint64 {
	return lens.Ticket(space, k.Launch, k.numberIn(space, k.Seq), k.Position)
}

// numberIn returns what the space that keeps an edit calls one of its launch's numbers.
func (k *Kept) numberIn(space string, seq uint64) uint64 {
	if k.via == "" {
		return seq
	}
	return lens.Retag(k.Launch, seq, k.via, space)
}

// ticketOf returns the ticket of the rejected edit that an op makes again, or 0.
func (d *decision) ticketOf(op *lens.Op) uint64 {
	if ticket := op.Repeats(); ticket != 0 || !d.isRetry() {
		return ticket
	}
	return d.again.Ticket(d.run.Space) // the device of a held edit can make it again too
}

func opMark(op *lens.Op, ticket uint64) mark {
	return mark{recordOf(op), digestOf(key{markOp, byte(op.Kind)}), ticket, 1}
}

// setMark returns a mark of one write of an op.
func (d *decision) setMark(op *lens.Op, set *lens.Set, ticket uint64, how byte) mark {
	what := key{how}.slot(set.Slot)
	if !d.translator.Load().IsOrder(set.Slot) { // a move changes an item's position
		what = what.text(string(set.Value))
	}
	if how == markBased {
		what = what.rest(string(set.Base.Apply(set.Value)))
	}
	return mark{recordOf(op), digestOf(what), ticket, 1}
}

// baseOf returns the base of a write, if that has a say in its effect.
func (d *decision) baseOf(set *lens.Set) value.Diff {
	if t := d.translator.Load(); !t.IsOrder(set.Slot) {
		return t.UsefulBase(set)
	}
	return ""
}

// isRepeated reports whether a write of a rejected edit has been applied. Two copies of it can differ in one way: either
// may have lost its base.
func (d *decision) isRepeated(op *lens.Op, set *lens.Set, ticket uint64) bool {
	has := func(how byte) bool { return d.space.countOf(d.setMark(op, set, ticket, how)) != 0 }
	if d.baseOf(set) == "" {
		return has(markPlain) || has(markAnyBase)
	}
	return has(markPlain) || has(markBased)
}

// dropRepeated takes out of the edit just decoded the writes that somebody has made again already, and those of a held edit
// that its device has since replaced. It reports whether there were any.
func (d *decision) dropRepeated() (found bool) {
	kept := d.edit.Ops[:0]
	for _, op := range d.edit.Ops {
		ticket, given, done := d.ticketOf(&op), len(op.Sets), false
		if ticket != 0 && given == 0 {
			done = d.space.countOf(opMark(&op, ticket)) != 0
		} else if ticket != 0 {
			op.Sets = slices.DeleteFunc(op.Sets, func(set lens.Set) bool {
				return d.isRepeated(&op, &set, ticket) || d.isReplaced(&op, &set)
			})
			done = len(op.Sets) == 0
		}
		if len(op.Sets) < given {
			if op.Kind == lens.Create {
				op.Sets = d.translator.Load().RestOfCreate(op.Sets)
				done = len(op.Sets) == 0
			}
			op.Kind = lens.Update // the record has been created since, and what is left may not be enough to create it
		}
		if found = found || done || len(op.Sets) < given; !done {
			kept = append(kept, op)
		}
	}
	d.edit.Ops = kept
	return found
}

// noteRepeated marks those of the ops just applied that make a rejected edit again.
func (d *decision) noteRepeated(ops []lens.Op) {
	for i := range ops {
		op, ticket := &ops[i], d.ticketOf(&ops[i])
		if ticket == 0 {
			continue
		} else if len(op.Sets) == 0 {
			d.space.addMark(opMark(op, ticket))
		}
		for j := range op.Sets {
			switch set := &op.Sets[j]; {
			case d.baseOf(set) == "":
				d.space.addMark(d.setMark(op, set, ticket, markPlain))
			case set.Base.Apply(set.Value) != set.Value:
				d.space.addMark(d.setMark(op, set, ticket, markAnyBase))
				fallthrough
			default:
				d.space.addMark(d.setMark(op, set, ticket, markBased))
			}
		}
	}
}

// Reapplier is the author of the edits that admins apply again.
const Reapplier = "reapplied"

// restoreAncestors is for an edit that an admin applies again with the records that it needs restored. Its first space could
// not tell what is above those that have moved, so this one adds the restores for that. It reports whether it added any.
func (d *decision) restoreAncestors(version *schema.Version) bool {
	if !d.isLate() || !d.caller.Admin || d.writer.Author != Reapplier {
		return false
	}
	var restores []lens.Op
	seen, given := map[wire.Key]bool{}, lens.ReferencesIn(version, d.edit.Ops)
	// Only an op that writes needs the records to which its own refers.
	var restoreAbove func(record wire.Key, writes bool)
	restoreAbove = func(record wire.Key, writes bool) {
		table := version.TableBySlot(record.Table)
		for _, link := range table.Parents() {
			id, isGiven := given[lens.Reference{Slot: link.Slot, From: record.ID}]
			if !isGiven && d.space.has(record) {
				id = d.space.Parent(record.Table, record.ID, link.Slot)
			}
			parent := wire.Key{Table: link.Table, ID: id}
			if seen[parent] || len(seen) > lens.MaxOps || !d.space.has(parent) || !writes && (table.Link == nil || link != *table.Link) {
				continue
			}
			seen[parent] = true
			if restoreAbove(parent, writes); d.space.Status(parent.Table, id) == lens.Deleted {
				restores = append(restores, lens.Op{Kind: lens.Restore, Table: parent.Table, ID: id})
			}
		}
	}
	// The restores that its first space has added have no ticket. If no other op names such a record, it is the parent of one.
	others := map[wire.Key]bool{}
	for i, op := range d.edit.Ops {
		if op.Kind != lens.Restore || op.Repeats() != 0 {
			others[recordOf(&op)] = others[recordOf(&op)] || lens.HasWork(d.edit.Ops[i:i+1])
		}
	}
	for _, op := range d.edit.Ops {
		if writes, isNamed := others[recordOf(&op)]; op.Kind == lens.Restore && op.Repeats() == 0 {
			restoreAbove(recordOf(&op), writes || !isNamed)
		}
	}
	if len(restores) == 0 || len(restores)+len(d.edit.Ops) > lens.MaxOps {
		return false
	}
	d.edit.Ops = append(restores, d.edit.Ops...)
	return true
}

// ticket returns what a ticket of the space that the records left is in the space that they went to. That of an HTTP
// writer's edit is a position. If a conflict has carried that position along, the new space knows the edit by its new one.
func (d *departure) ticket(from string, old uint64) uint64 {
	if _, carried := slices.BinarySearch(d.Old, old); carried {
		return d.Position(old)
	}
	return lens.MoveTicket(old, from, d.to)
}
