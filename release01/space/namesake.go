package space

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/value"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Suppose that pump-7 moves away, and that another pump-7, its namesake, is then created here or moves in. An edit whose
// author had not seen the first one leave is for the first. It must never be applied to the namesake. To erase the namesake
// must not take that edit's values, whether it is on a device, kept here or still to come. Nor may that erasure go back to
// the spaces that the first had come from.
//
// So a record is given an identity when it first moves, and takes that along. For each id that has come or gone, a space
// keeps its tenures for ever: which record had the id, and until when.

// A tenure is the time for which one record had an id in a space. It begins where the one before it ends.
type tenure struct {
	until    uint64 // a position, or forEver if the record is still here
	arrived  uint64 // the position before the record last arrived, or 0
	identity uint64 // or 0, if it is not known
	erased   bool
	died     bool // the record did not leave, but was erased or expired here
	shared   bool // an edit from this time may be for another record
}

// tenures are in order. A record that was created here, and has never left, has none.
type tenures []tenure

func (all tenures) append(b []byte) []byte {
	return wire.AppendList(b, all, func(t *tenure, b []byte) []byte {
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, t.until), t.arrived), t.identity)
		return wire.AppendBool(wire.AppendBool(wire.AppendBool(b, t.erased), t.died), t.shared)
	})
}

func (all *tenures) read(r *wire.Reader) {
	*all = wire.ReadList(r, func(t *tenure, r *wire.Reader) {
		*t = tenure{r.Uint(), r.Uint(), r.Uint(), r.Bool(), r.Bool(), r.Bool()}
	})
}

// at returns the tenure that a position is in, or nil.
func (all tenures) at(position uint64) *tenure {
	if i := slices.IndexFunc(all, func(t tenure) bool { return t.until > position }); i >= 0 {
		return &all[i]
	}
	return nil
}

// present returns the tenure of the record that has arrived and has not left, or nil.
func (all tenures) present() *tenure { return all.at(forEver - 1) }

// identityAt returns that of the record which had the id at a position, or 0 if that has never moved or is not known.
func (all tenures) identityAt(position uint64) uint64 {
	if t := all.at(position); t != nil {
		return t.identity
	}
	return 0
}

// meantBy returns the tenure of the record that an edit is for, by how much its author had seen, or nil if only the id says.
func (all tenures) meantBy(seen uint64) *tenure {
	if t := all.at(seen); seen != 0 && t != nil && !t.shared {
		return t
	}
	return nil
}

// spared returns the times from which an edit is for a record that has not been erased. inUse says that the id itself is
// not reserved, since the records that have been erased had all given it up.
func (all tenures) spared(inUse bool) (times wire.Spared) {
	wasSpared := inUse
	if inUse {
		times = wire.Spared{wire.FarPosition}
	}
	for _, t := range slices.Backward(all) {
		if isSpared := !t.erased && !t.shared || t.shared && inUse; isSpared != wasSpared {
			times, wasSpared = slices.Insert(times, 0, min(t.until, wire.FarPosition)), isSpared
		}
	}
	return times
}

// sparedAt returns the identity of the record that had the id at a position, if that has left and has not been erased, or else 0.
func (all tenures) sparedAt(position uint64) uint64 {
	if t := all.at(position); t != nil && t.until != forEver && !t.erased && !t.died {
		return t.identity
	}
	return 0
}

// erasedAt reports whether the record that had the id at a position has been erased, given whether the id is reserved.
func (all tenures) erasedAt(position uint64, reserved bool) bool {
	if t := all.at(position); t != nil && t.until != forEver {
		return t.erased
	}
	return reserved
}

func (t *tenure) mayBe(identity uint64) bool {
	return t.identity == identity || t.identity == 0 && !t.died
}

// firstIdentity returns the identity of a record that has none, and leaves a space by the move that began at a position.
func firstIdentity(from string, began uint64, record wire.Key) uint64 {
	return 1 + digestOf(key{}.text(from).number(began).record(record))%(value.MaxSafeInt-1)
}

func (s spaceKeys) tenuresKey(record wire.Key) key { return s.movesKey(movesTenures).record(record) }

func (s *state) tenuresOf(record wire.Key) (all tenures) {
	s.err = cmp.Or(s.err, s.machine.recall(s.tenuresKey(record), all.read))
	return all
}

// hasChangedHands reports whether more than one record may have had an id in the space.
func (s *state) hasChangedHands(record wire.Key) bool {
	all := s.tenuresOf(record)
	return s.hasMadeNamesake(record) || slices.ContainsFunc(all, func(t tenure) bool { return t.shared || t.identity != all[0].identity })
}

func (v *View) tenuresOf(record wire.Key) (all tenures) {
	v.reader.decode(v.tenuresKey(record), all.read)
	return all
}

func (s *state) spared(record wire.Key) wire.Spared {
	return s.tenuresOf(record).spared(!s.isErased(record))
}

// identityOf returns that of a record which is here, or 0 if it has never moved.
func (v *View) identityOf(record wire.Key) uint64 { return v.tenuresOf(record).identityAt(forEver - 1) }

// setTenures keeps as many as there are addresses. The oldest then stands for all before it.
func (s *state) setTenures(record wire.Key, all tenures) {
	if len(all) > maxAddresses {
		all = all[len(all)-maxAddresses:]
		all[0] = tenure{until: all[0].until, shared: true}
	}
	s.machine.remember(s.tenuresKey(record), all.append(nil))
}

// beginTenure comes before a record that arrives is indexed.
func (s *state) beginTenure(record wire.Key, identity uint64) {
	all := s.tenuresOf(record)
	if last := all.present(); last != nil {
		last.until, last.died = s.head, true
	} else if s.isErased(record) {
		all = append(all, tenure{until: s.head, erased: true, died: true})
	}
	if len(all) > 0 && all[len(all)-1].identity != identity {
		s.noteReuse(s.head + 1)
	}
	for i := range all { // an erasure that had lost its trail may have been wrong
		all[i].erased = all[i].erased && all[i].identity != identity
	}
	s.setTenures(record, append(all, tenure{until: forEver, arrived: s.head, identity: identity}))
}

// endTenure notes that a record has just left, by the move that began at a position.
func (s *state) endTenure(record wire.Key, began uint64) {
	all := s.tenuresOf(record)
	if all.present() == nil {
		all = append(all, tenure{identity: firstIdentity(s.name, began, record)})
	}
	last := len(all) - 1
	if all[last].until = s.moves.departed; last > 0 && all[last-1].identity == all[last].identity && !all[last-1].shared {
		all = slices.Delete(all, last-1, last)
	}
	s.setTenures(record, all)
}

// eraseTenures comes before a record is purged.
func (s *state) eraseTenures(record ErasedRecord) {
	if all, changed := s.tenuresOf(record.Key).erase(record, s.isErased(record.Key), s.has(record.Key)); changed {
		s.setTenures(record.Key, all)
		s.beginErasing()
	}
}

// erase marks those of a record, given whether the space has erased its id, and has it. If nothing says which record is meant,
// it is the last to have had the id.
func (all tenures) erase(record ErasedRecord, isErased, isHere bool) (_ tenures, changed bool) {
	identity := record.Identity
	switch {
	case identity != 0:
	case record.Through != forEver: // it had expired, or had only passed through, and so it may have no tenure yet
		i, found := slices.BinarySearchFunc(all, record.Through, func(t tenure, until uint64) int { return cmp.Compare(t.until, until) })
		if !found {
			all = slices.Insert(all, i, tenure{until: record.Through, died: true})
		}
		all[i].erased = true
		return all, true
	case len(all) == 0 || isErased || isHere && all.present() == nil:
		return all, false
	default:
		identity = all[len(all)-1].identity
	}
	for i := range all {
		all[i].erased = all[i].erased || all[i].mayBe(identity)
	}
	return all, true
}

// astray returns why the edit just diverted is rejected, if it would reach a namesake of a record that it is for. That
// happens once the space no longer forwards by the record's departure.
func (d *decision) astray() (reason string) {
	s, f := d.space, d.forwarding
	if s.moves.departed == 0 || d.edit.Reached() == 0 && len(d.targets) == 0 || d.edit.Reached() >= s.moves.departed {
		return ""
	}
	for i, op := range slices.Concat(f.away, d.edit.Ops) {
		for j, record := range append([]wire.Key{recordOf(&op)}, d.links.Load().parentsIn(&op)...) {
			all, creates := s.tenuresOf(record), j == 0 && op.Kind == lens.Create
			meant, reached := all.meantBy(d.reached(record)), all.present()
			if t := d.targets[record]; t.found {
				meant, creates = all.at(t.position), false
			}
			if i < len(f.away) {
				reached = all.at(f.awayBy[i] - 1)
			}
			switch {
			case meant == nil || reached != nil && reached.identity == meant.identity:
			case creates: // its author cannot have known the earlier record, and may go on to change this one
				meant.shared = true
				s.setTenures(record, all)
			case i < len(f.away) && (j == 0 || d.onwardRoute(record) == f.awayBy[i]), i >= len(f.away) && s.has(record):
				return fmt.Sprintf("record %.60q has moved to another space, and another now has its id", record.ID)
			}
		}
	}
	return ""
}

// disputeReturned marks the writes of each create that was to take the id of a record which had left, if one has arrived since. Its author
// meant to make another, so they are conflicts even with its own writes to that one. It reports whether there are any.
func (d *decision) disputeReturned() (found bool) {
	s, seen := d.space, d.edit.Reached()
	for i := 0; i < len(d.edit.Ops) && s.moves.departed != 0 && seen != 0 && !d.isLate(); i++ {
		op := &d.edit.Ops[i]
		if op.Kind != lens.Create || !op.Meant.Record().New || d.run.Launch == 0 {
			continue
		} else if left := s.address(recordOf(op)); len(left) == 0 || left[0] > seen {
			continue
		} else if next := s.tenuresOf(recordOf(op)).at(seen); next == nil || next.arrived < seen {
			continue
		}
		for _, set := range op.Sets {
			op.Dispute(set.Slot)
			found = true
		}
	}
	return found
}

// A space also notes that it has itself created a namesake, on which no guest's row gives a claim: see guests.go.

func (s spaceKeys) namesakeKey(record wire.Key) key { return s.movesKey(movesNamesake).record(record) }

// hasMadeNamesake reports whether the last record to have had an id here was created here, after another had left.
func (s *state) hasMadeNamesake(record wire.Key) (found bool) {
	if s.moves.departed != 0 {
		s.err = cmp.Or(s.err, s.machine.recall(s.namesakeKey(record), func(r *wire.Reader) { found = r.Uint() != 0 }))
	}
	return found
}

func (v *View) hasMadeNamesake(record wire.Key) bool {
	_, found := v.reader.get(v.namesakeKey(record))
	return found
}

func (s *state) forgetNamesake(record wire.Key) {
	if s.hasMadeNamesake(record) {
		s.machine.forget(s.namesakeKey(record))
	}
}

// noteNamesakes comes before the space takes in the ops of an applied edit at a position.
func (d *decision) noteNamesakes(ops []lens.Op, position uint64) {
	s := d.space
	for i := 0; i < len(ops) && (s.moves.departed != 0 || s.aging.tombstones); i++ {
		record := recordOf(&ops[i])
		if ops[i].Kind != lens.Create || s.has(record) {
			continue
		}
		all := s.tenuresOf(record)
		if expired := all.present(); expired != nil {
			expired.until, expired.died = s.head, true
			s.setTenures(record, all)
		}
		if len(all) > 0 {
			s.noteReuse(position)
		} else if s.mayReuseRemade() && s.remadeOf(record).came != 0 {
			s.setRemade(record, remade{came: position, made: asSuccessor})
		}
		if d.isLate() { // it has come from another space, as a record that arrives does
			s.forgetNamesake(record)
		} else if len(all) > 0 || len(s.address(record)) > 0 {
			d.remember(s.namesakeKey(record), wire.AppendUint(nil, 1))
		}
	}
}
