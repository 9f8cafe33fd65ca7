package space

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// maxPresizedIDs bounds the memory that an index takes on the word of a stored count.
const maxPresizedIDs = 1 << 14

// A space with more than maxWholeIDs records has its ids looked up one by one, since to read them all would hold up
// its shard. Nor may its state grow for ever: it is loaded afresh once it weighs maxStateWeight.
const (
	maxWholeIDs    = 1 << 18
	maxStateWeight = 8 * maxWholeIDs
)

// lookupIDs is about how many ids a scan of a stored index reads for the cost of looking up one.
const lookupIDs = 128

// What things in a state weigh, in indexed ids.
const (
	stateWeight  = 64
	parentWeight = 4
	writerWeight = 8
)

// A state is what Apply needs to know of one space, in memory. It can be dropped between commands
// and loaded again. It implements [lens.Index].
type state struct {
	spaceKeys
	machine *machine
	head    uint64

	// statuses says of each id whether it is live or deleted. It has every record that was created, deleted or restored
	// since this state was loaded, so any other is right in the stored index.
	statuses hashTable[lens.Status]
	whole    bool   // it also has all of the stored index
	lookups  uint64 // until then: how many ids were looked up
	records  uint64 // how many the index has
	counted  bool   // the store has that number
	// writtenBack says that no row is pending from before this state was loaded.
	writtenBack bool
	// parents has every write to a link slot since this state was loaded, and those that it has looked up.
	parents textTable
	// writers has every writer that has written since this state was loaded.
	writers hashTable[progress]

	// These save looking the space up again whenever it has a change. Each is nil until its first.

	aging    aging
	moves    moves
	restores restores
	seen     uint64 // by the author of the edit that is being decided

	used    uint64 // by the count of Store.uses
	weighed int64  // its part of Store.indexed
	err     error  // the first failed read
}

// state returns the state of a space that has some edits to decide, loading it if need be.
//
// After a restart every space is edited at once, and most of them a little. So ids are looked up one
// by one, and the stored index is read whole only once that would have been cheaper.
func (m *machine) state(name string, edits int) (*state, error) {
	s := m.spaces[name]
	if s != nil && s.weighed > maxStateWeight {
		if err := m.commit(); err != nil {
			return nil, err
		}
		m.unload(s)
		s = nil
	}
	if s == nil {
		s = &state{spaceKeys: spaceKeys{m.shard, strings.Clone(name)}, machine: m}
		if err := m.readSpace(name, s.load); err != nil {
			return nil, err
		}
		m.spaces[s.name] = s
		s.weigh()
	}
	s.used = m.store.uses.Add(1)
	if !s.whole && s.records <= maxWholeIDs && (s.lookups+uint64(edits))*lookupIDs >= s.records {
		defer s.weigh()
		return s, m.readSpace(name, s.loadIndex)
	}
	return s, nil
}

func (s *state) load(r *Reader) error {
	v := r.Space(s.name)
	s.head, s.records, s.counted, s.whole = v.head, v.Count(), true, v.head == 0
	r.decode(s.key(kindAging), s.aging.read)
	r.decode(s.movesKey(movesSummary), s.moves.read)
	s.restores = s.readRestores(r)
	return nil
}

func (s *state) loadIndex(r *Reader) error {
	const prefix = string(indexRecord)
	s.statuses.reserve(int(min(s.records, maxPresizedIDs)))
	s.whole = true
	var in wire.Reader
	for entry, value := range r.index(s.spaceKeys, prefix, prefix) {
		in = wire.NewReader(entry[len(prefix):])
		h := hashID(schema.Slot(in.Uint32()), in.Rest())
		if _, ok := s.statuses.get(h); !ok {
			var x indexed
			r.fail(decodeWith(&in, value, x.read))
			s.setStatus(h, x.deletedAt != 0)
		}
	}
	return nil
}

func (s *state) setStatus(h keyHash, deleted bool) (status lens.Status) {
	if status = lens.Live; deleted {
		status = lens.Deleted
	}
	s.statuses.set(h, status)
	return status
}

// note takes in the ops of an applied edit at a position, and writes what they change in the index. Most change nothing.
func (s *state) note(ops []lens.Op, position uint64) {
	links := s.machine.links.Load()
	for i := range ops {
		op := &ops[i]
		moves := slices.ContainsFunc(op.Sets, func(set lens.Set) bool { return links.has(set.Slot) })
		if moves || op.Kind == lens.Create || op.Kind == lens.Delete || op.Kind == lens.Restore {
			s.reindex(op, position, links)
		}
	}
}

func (s *state) reindex(op *lens.Op, position uint64, links *links) {
	status, native := s.Status(op.Table, op.ID), links.native[op.Table]
	var was indexed // a deleted record takes no op but a restore, so its old position does not matter
	if status == lens.Missing {
		s.records, s.counted = s.records+1, false
	} else if native != 0 {
		was.parent = s.Parent(op.Table, op.ID, native)
	}
	now := was
	if op.Kind == lens.Delete {
		now.deletedAt = position
		s.machine.set(s.key(kindDeleted).number(position).record(recordOf(op)), nil)
	}
	for _, set := range op.Sets {
		if links.has(set.Slot) {
			s.parents.set(hashID(set.Slot, op.ID), set.Value.Text())
		}
		if native != 0 && set.Slot == native {
			now.parent = set.Value.Text()
		}
	}
	if status != lens.Live || now != was {
		s.setStatus(hashID(op.Table, op.ID), now.deletedAt != 0)
		s.putIndexed(recordOf(op), now, was.parent)
	}
}

// Status says whether a record exists, and whether it is deleted.
func (s *state) Status(table schema.Slot, id string) lens.Status {
	h := hashID(table, id)
	if status, ok := s.statuses.get(h); ok {
		return status
	}
	if !s.whole {
		x, found := s.lookUp(table, id)
		if s.lookups++; found {
			return s.setStatus(h, x.deletedAt != 0)
		}
	}
	return s.absence(table, id)
}

// absence returns the status of a record that is not in the index.
func (s *state) absence(table schema.Slot, id string) lens.Status {
	var t tombstone
	if s.aging.tombstones {
		if stored, found := s.get(s.key(kindTombstone).record(wire.Key{Table: table, ID: id})); found {
			s.err = cmp.Or(s.err, decode(stored, t.read))
		}
	}
	if s.seen < uint64(t) || s.isErased(wire.Key{Table: table, ID: id}) {
		return lens.Expired
	}
	return lens.Missing
}

// lookUp reads a record from the stored index, if this state has not changed it there. It can then leave out the shard's pending
// rows, which a large import would otherwise have to sort again for each id.
func (s *state) lookUp(table schema.Slot, id string) (x indexed, found bool) {
	if !s.writtenBack {
		s.machine.writeBack()
		s.writtenBack = true
	}
	s.err = cmp.Or(s.err, s.machine.readStored(func(r *Reader) error {
		x, found = r.lookUp(s.spaceKeys, wire.Key{Table: table, ID: id})
		return nil
	}))
	return x, found
}

// Parent returns the id in a record's link slot.
func (s *state) Parent(table schema.Slot, id string, link schema.Slot) string {
	h := hashID(link, id)
	parent, ok := s.parents.get(h)
	if ok {
		return parent
	}
	if s.machine.links.Load().native[table] == link {
		x, _ := s.lookUp(table, id)
		parent = x.parent
	} else {
		// This was an ordinary field when the record was indexed, so only the record can say.
		s.err = cmp.Or(s.err, s.machine.readSpace(s.name, func(r *Reader) error {
			parent = strings.Clone(r.Space(s.name).Record(table, id).Text(link))
			return nil
		}))
	}
	s.parents.set(h, parent)
	return parent
}

func (s *state) progressOf(w Writer) (progress, error) {
	if p, ok := s.writers.get(w.hash()); ok {
		return p, nil
	}
	stored, found := s.get(s.key(kindWriter).writer(w))
	if !found {
		return progress{}, s.err
	}
	var p progress
	err := decode(stored, p.read)
	return p, err
}

func (s *state) setProgress(w Writer, p progress) {
	s.writers.set(w.hash(), p)
	s.machine.set(s.key(kindWriter).writer(w), p.append(s.machine.scratch[:0]))
	if !s.counted {
		s.machine.set(s.key(kindName), wire.AppendUint(nil, s.records))
		s.counted = true
	}
	s.weigh()
}

// weigh brings the state's part of Store.indexed up to date.
func (s *state) weigh() {
	weight := int64(stateWeight + s.statuses.count + parentWeight*s.parents.places.count + writerWeight*s.writers.count)
	s.machine.store.indexed.Add(weight - s.weighed)
	s.weighed = weight
}

// get returns the value of k as it was last committed.
func (s *state) get(k key) (string, bool) {
	if stored, found, decides := s.machine.pending.get(k); decides {
		return stored, found
	}
	stored, closer, err := s.machine.store.db.Get(k.clone()) // so that callers can keep k on their stacks
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			s.err = err
		}
		return "", false
	}
	defer closer.Close()
	return string(stored), true
}

// evict drops the states that were used longest ago, whatever their shards, once the store holds too
// many ids. It passes over a shard that is applying. All that the others' states know is committed.
func (s *Store) evict() {
	if s.indexed.Load() <= indexedIDs {
		return
	}
	var states []*state
	for _, m := range s.machines() {
		if m.applying.TryLock() {
			defer m.applying.Unlock()
			states = slices.AppendSeq(states, maps.Values(m.spaces))
		}
	}
	slices.SortFunc(states, func(a, b *state) int { return cmp.Compare(a.used, b.used) })
	// The newest stays, or a space that is over the limit by itself would be loaded for every edit.
	for ; len(states) > 1 && s.indexed.Load() > indexedIDs-indexedIDs/8; states = states[1:] {
		states[0].machine.unload(states[0])
	}
}

func (m *machine) unload(s *state) {
	m.store.indexed.Add(-s.weighed)
	delete(m.spaces, s.name)
}

func (m *machine) unloadAll() {
	for _, s := range m.spaces {
		m.unload(s)
	}
}
