package space

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Deleted records, rejected edits and idle writers expire, so that a space does not grow for ever. limits.md
// states the rules, and expiry.md says why they are safe.
//
// Age is never read from a wall clock, which may be wrong by any amount. Each shard counts the time
// for which it has been running, in ticks that go through its log. Now and then a space notes its
// head against that count. Its horizon is the last head that it noted a whole retention ago.

const (
	// Milestones is how many times in a retention a space notes its head, and has what is due expired.
	Milestones = 30
	// keptDeletes is how many of a space's latest deletes never expire, however old they are.
	keptDeletes = 1000
	// expiryStep bounds the records, and the writers, that one command looks at.
	expiryStep = 512
	// expiryRead is how many of those it costs to read a record from its page.
	expiryRead = 8
)

func (m *machine) runningTime() (millis uint64, err error) {
	err = m.recall(shardKey(m.shard, kindRunning), func(r *wire.Reader) { millis = r.Uint() })
	return millis, err
}

func (m *machine) tick(encoded []byte) error {
	r := wire.NewReader(wire.Freeze(encoded))
	from, by := r.Uint(), uint64(r.Uint32())
	running, err := m.runningTime()
	if err = cmp.Or(r.Done(), err); err == nil && running == from {
		m.remember(shardKey(m.shard, kindRunning), wire.AppendUint(nil, from+by))
	}
	return err
}

// An aging is what a space knows of its own age. All its times are milliseconds of running time.
type aging struct {
	visited    uint64      // the shard's time at the last milestone
	age        uint64      // the space's own, which a backup carries to a shard with another time
	milestones []milestone // oldest first, of which only the first can be a retention old
	unfinished bool        // something may be due
	nextWriter string      // the key at which the search for idle writers goes on
	// Whether any record has expired, and any writer, and whether any record has been erased. Until then nobody need look
	// for their traces.
	tombstones, forgotten, erased bool
	// watching says that some record has had an edit held, here or before it came: see [decision.noteReplaced].
	watching bool
}

type milestone struct{ age, head uint64 }

func (a *aging) append(b []byte) []byte {
	b = wire.AppendList(wire.AppendUint(wire.AppendUint(b, a.visited), a.age), a.milestones, func(m *milestone, b []byte) []byte {
		return wire.AppendUint(wire.AppendUint(b, m.age), m.head)
	})
	b = wire.AppendString(wire.AppendBool(b, a.unfinished), a.nextWriter)
	return wire.AppendBool(wire.AppendBool(wire.AppendBool(wire.AppendBool(b, a.tombstones), a.forgotten), a.erased), a.watching)
}

func (a *aging) read(r *wire.Reader) {
	a.visited, a.age = r.Uint(), r.Uint()
	a.milestones = wire.ReadList(r, func(m *milestone, r *wire.Reader) { m.age, m.head = r.Uint(), r.Uint() })
	a.unfinished, a.nextWriter, a.tombstones, a.forgotten, a.erased = r.Bool(), r.Text(), r.Bool(), r.Bool(), r.Bool()
	a.watching = r.More() && r.Bool()
}

func (a *aging) milestoneIsDue(running, retention uint64) bool {
	return len(a.milestones) == 0 || running < a.visited || running-a.visited >= max(retention/Milestones, 1)
}

// advance notes a milestone if one is due, and returns the horizon.
func (a *aging) advance(running, retention, head uint64) (horizon uint64) {
	if a.milestoneIsDue(running, retention) {
		// Capping the step keeps a restored space from aging by all the time that its new shard has run.
		a.age += min(running-min(a.visited, running), retention/Milestones*2)
		if n := len(a.milestones); n == 0 || a.milestones[n-1].head < head {
			a.milestones = append(a.milestones, milestone{a.age, head})
		}
		a.visited, a.nextWriter = running, ""
	}
	// The shard's time can lag by a tick, which is at most the time between milestones.
	isOld := func(m milestone) bool { return m.age+retention+retention/Milestones <= a.age }
	for len(a.milestones) > 1 && isOld(a.milestones[1]) {
		a.milestones = a.milestones[1:]
	}
	if isOld(a.milestones[0]) {
		return a.milestones[0].head
	}
	return 0
}

// An expiry is the work of one [ExpireCommand]. It reads only what Apply has written, so it does the
// same on every replica.
type expiry struct {
	*View
	machine *machine
	space   *state
	horizon uint64
	room    int
	ops     []lens.Op
}

func (m *machine) expire(encoded []byte) (result Result, err error) {
	r := wire.NewReader(string(encoded))
	name, retention, now := r.Text(), r.Uint(), r.Uint()
	running, err := m.runningTime()
	if err = errors.Join(r.Done(), err, m.commit()); err != nil || m.imported.unfinished || m.bounds.reached(Frozen, name) {
		return result, err
	}
	e := expiry{machine: m, room: expiryStep}
	if e.space, err = m.state(name, 0); err != nil || e.space.head == 0 {
		return result, err
	}
	a := &e.space.aging
	err = m.read(func(r *Reader) error {
		if e.View = r.Space(name); !e.Quarantined() {
			e.horizon = a.advance(running, retention, e.head)
			a.unfinished = e.horizon > 0 && !(e.expireRecords() && e.expireKept() && e.expireAddresses() && e.forgetWriters())
			m.set(e.key(kindAging), a.append(nil))
			m.set(e.key(kindName), wire.AppendUint(nil, e.space.records))
		}
		if a.unfinished && !e.Quarantined() {
			result.Refusal = Unfinished
		}
		return nil
	})
	if len(e.ops) > 0 {
		e.space.logOwn(now, e.ops)
	}
	m.unload(e.space)
	return result, err
}

// A tombstone is all that is left of an expired record: the position from which its id may be used
// again. An author who had not seen that far may be sending an old create, and is rejected.
type tombstone uint64

// reserved is the tombstone of an id that devices still hold a record for.
const reserved = tombstone(math.MaxUint64)

func (t tombstone) append(b []byte) []byte { return binary.BigEndian.AppendUint64(b, uint64(t)) }

func (t *tombstone) read(r *wire.Reader) {
	if stored := r.Rest(); len(stored) == 8 {
		*t = tombstone(binary.BigEndian.Uint64([]byte(stored)))
	} else {
		r.Fail()
	}
}

// expireRecords expires the oldest deleted records, and reports whether none that is due is left.
func (e *expiry) expireRecords() bool {
	if e.space.moves.leaving.ID != "" {
		return true // some of them may be frozen, so they wait for the next milestone
	}
	prefix := e.key(kindDeleted)
	var end key
	e.reader.within(prefix, prefix.end(), func(it *pebble.Iterator) {
		ok := it.Last()
		for n := 1; ok && n < keptDeletes; n++ {
			ok = it.Prev()
		}
		if ok {
			end = slices.Clone(it.Key())
		}
	})
	for k, stored := range e.reader.scan(prefix, nil) {
		position, record := k[:len(prefix)+8].lastNumber(), k.recordKey(len(prefix)+8)
		if position > e.horizon || slices.Compare(k, end) >= 0 {
			break
		}
		x, indexed := e.reader.lookUp(e.spaceKeys, record)
		begun := len(stored) > 0
		if e.room--; (begun || indexed && x.deletedAt == position && !e.mustStay(record)) && !e.purged(record) {
			// Its items may take several commands. Meanwhile it cannot be restored without them.
			e.bury(record, x.parent, indexed, reserved)
			if !e.purge(record) {
				e.machine.set(k.clone(), []byte{1})
				return false
			}
		}
		if e.machine.delete(k); e.room <= 0 {
			return false
		}
	}
	return true
}

// mustStay reports whether to drop a deleted record could change what a composite shows. An entity's delete is all that hides it
// from the records that refer to it, and a later one shows it again with its values. A record of a union keeps its id from a namesake.
// So does one that would go with its parent. If there are too many such children to look at, the parent stays.
func (e *expiry) mustStay(record wire.Key) bool {
	links, left := e.reader.links, maxUnionChildren
	var keepsID func(record wire.Key) bool
	keepsID = func(record wire.Key) bool {
		for _, table := range links.unions[record.Table] {
			if _, indexed := e.reader.lookUp(e.spaceKeys, wire.Key{Table: table, ID: record.ID}); indexed {
				return true
			}
		}
		for _, link := range links.owned[record.Table] {
			if !links.leadsToUnion(link.child) {
				continue
			}
			for id := range e.reader.indexedIDs(e.spaceKeys, childrenOf(link.slot, record.ID), "") {
				if left, e.room = left-1, e.room-1; left < 0 || keepsID(wire.Key{Table: link.child, ID: id}) {
					return true
				}
			}
		}
		return false
	}
	return links.entities[record.Table] || keepsID(record)
}

// maxUnionChildren bounds that search, for which the shard waits.
const maxUnionChildren = 4096

func (e *expiry) purged(record wire.Key) bool {
	return slices.ContainsFunc(e.ops, func(op lens.Op) bool { return recordOf(&op) == record })
}

// bury takes a record out of the index, if it is there, and leaves a tombstone.
func (e *expiry) bury(record wire.Key, parent string, indexed bool, t tombstone) {
	if indexed {
		e.keepParents(record, parent)
		e.space.dropIndexed(record, parent)
		if e.machine.catalog().Rules() != nil {
			e.machine.forget(e.key(kindExcerpt).record(record))
		}
		e.space.records--
	}
	e.machine.set(e.key(kindTombstone).record(record), t.append(nil))
	e.space.aging.tombstones = true
}

// keepParents notes what an expiring record is below. The index has only its native parent, which is given.
func (e *expiry) keepParents(record wire.Key, native string) {
	for _, link := range e.reader.links.binding[record.Table] {
		id := native
		if link.Slot != e.reader.links.native[record.Table] {
			id, e.room = e.Record(record.Table, record.ID).Text(link.Slot), e.room-expiryRead
		}
		if id != "" {
			e.space.keepLineage(lineage{e.head, true, wire.Key{Table: link.Table, ID: id}, record})
		}
	}
}

// purgeItems purges the records that every version hides with a record, and reports whether it got
// through them all.
func (e *expiry) purgeItems(record wire.Key) bool {
	for _, link := range e.reader.links.owned[record.Table] {
		for id := range e.reader.indexedIDs(e.spaceKeys, childrenOf(link.slot, record.ID), "") {
			item := wire.Key{Table: link.child, ID: id}
			if e.purged(item) {
				continue
			} else if e.room--; e.room < 0 || !e.purgeItems(item) {
				return false
			}
			e.bury(item, record.ID, true, reserved)
			e.announce(item)
		}
	}
	return true
}

func (e *expiry) purge(record wire.Key) bool {
	if !e.purgeItems(record) {
		return false
	}
	e.announce(record)
	return true
}

// announce adds the ops by which every copy of the space drops a record. If it may be hiding others
// that stay, an empty deleted record takes its place.
func (e *expiry) announce(record wire.Key) {
	kinds := []lens.OpKind{lens.Purge, lens.Create, lens.Delete}
	if !e.reader.links.hides[record.Table] {
		kinds = kinds[:1]
		e.bury(record, "", false, tombstone(e.head+1))
		if len(e.space.address(record)) == 0 { // otherwise an edit may yet follow an earlier record through this space
			e.forgetGuest(record)
		}
	}
	for _, kind := range kinds {
		e.ops = append(e.ops, lens.Op{Kind: kind, Table: record.Table, ID: record.ID})
	}
}

const forgottenReason = "the edit is so old that the server cannot tell whether it has had it before"

// forgotten summarizes all of a device's expired launches, however many there were, in two bounds. Each of their
// edits had seen less of the log than the field through, and was made no later than the field made, by the device's
// own clock. So an edit that passes either bound is not a repeat of one of theirs, even if that clock is wrong.
type forgotten struct{ through, made uint64 }

func (f *forgotten) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, f.through), f.made)
}

func (f *forgotten) read(r *wire.Reader) { f.through, f.made = r.Uint(), r.Uint() }

func (f *forgotten) mayHaveHad(edit *wire.Edit) bool {
	return edit.Seen < f.through && edit.Time <= f.made
}

func (s spaceKeys) forgottenKey(w Writer) key {
	return s.key(kindForgotten).text(w.Author).text(w.Subject)
}

// forgotten returns what is left of the launches that the run's device has had before.
func (d *decision) forgotten() (f forgotten) {
	if d.space.aging.forgotten && d.writer.Launch != 0 && d.of.Via == "" {
		d.space.err = cmp.Or(d.space.err, d.recall(d.space.forgottenKey(d.writer), f.read))
	}
	return f
}

// forgetWriters forgets the launches that have written nothing since the horizon, with their receipts,
// and reports whether it has been through them all. An HTTP writer's edits carry no time, so its rows stay.
// So do those of a path, since the space that forwards by it may repeat a delivery after any wait.
func (e *expiry) forgetWriters() bool {
	a, prefix := &e.space.aging, e.key(kindWriter)
	for k, stored := range e.reader.scan(prefix, prefix.clone().rest(a.nextWriter)) {
		if a.nextWriter = string(k[len(prefix):]); e.room <= 0 {
			return false
		}
		e.room--
		var p progress
		w, err := readWriter(a.nextWriter)
		if e.reader.fail(cmp.Or(err, decode(string(stored), p.read))); p.through == 0 || p.through > e.horizon {
			continue
		}
		if w.Launch == 0 || p.forwarded || e.isDelivering(w) {
			continue
		}
		var f forgotten
		e.reader.fail(e.machine.recall(e.forgottenKey(w), f.read))
		f = forgotten{max(f.through, p.through), max(f.made, p.made)}
		e.machine.remember(e.forgottenKey(w), f.append(nil))
		e.dropAll(e.key(kindRejections).writer(w))
		e.machine.delete(k)
		a.forgotten = true
	}
	return true
}

// dropAll deletes the keys with a prefix. Most writers have none, and need no range deleted.
func (e *expiry) dropAll(prefix key) {
	for range e.reader.scan(prefix, nil) {
		_ = e.machine.batch.DeleteRange(prefix, prefix.end(), nil)
		return
	}
}
