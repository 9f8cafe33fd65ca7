package space

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/rules"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// A machine is one replica of one shard. It implements [cluster.Machine].
type machine struct {
	store *Store
	shard uint32

	// These are set before the data that needs them is committed, so they are never behind a reader.
	translator atomic.Pointer[lens.Translator]
	links      atomic.Pointer[links]
	book       atomic.Pointer[rules.Book]

	// A fold holds the lock in folding that its space hashes to. swapping is held to start a read.
	// Whoever replaces or closes the shard holds them all, in that order.
	folding  [foldLocks]sync.Mutex
	swapping sync.RWMutex
	live     bool   // open, and not yet closed
	loading  uint64 // new in the store each time that a replica is loaded
	imported importState
	bounds   Bounds

	stopPatrol context.CancelFunc // nil until it is open
	heldSince  atomic.Pointer[time.Time]
	unblocked  atomic.Bool // see [Store.TakeUnblocked]
	recent     recent
	follows    atomic.Bool // it folds seldom, and leaves downloads to the leader
	pending    pending
	faults     faults
	changed    atomic.Int64 // the bytes that it has written to the store: see transfer.go
	// handedOver is the hash from which spaces have been deleted, until the store has compacted them away.
	handedOver atomic.Pointer[uint32]
	// fieldsErased is a loading, and how many erased slots all the spaces had been found to be rid of then.
	fieldsErased atomic.Pointer[[2]uint64]

	// The rest belongs to whoever holds applying: Apply, or another shard that evicts this one's states.
	applying sync.Mutex
	applied  uint64
	entry    uint64 // the one being applied, or else the last
	spaces   map[string]*state
	rows     rows
	batch    *pebble.Batch
	saved    savepoint   // in batch
	saves    uint64      // how many savepoints the command has had
	appended []appended  // the changes in batch
	arena    *wire.Arena // for the bodies of edits, which nothing may keep once their entry is applied
	edit     wire.Edit   // scratch
	scratch  [256]byte   // for a row on its way to the batch
	deciding deciding
}

// deciding is the memory in which one batch after another is decided.
type deciding struct {
	reader   wire.Reader
	batch    Batch
	standing standing
	decision decision
}

// appended is a change that its followers have yet to hear of.
type appended struct {
	space *state
	last  uint64
	frame []byte
}

func (m *machine) Open() (applied uint64, err error) {
	m.applying.Lock()
	defer m.applying.Unlock()
	if err := m.swap(m.load); err != nil {
		return 0, err
	}
	m.store.mu.Lock()
	m.store.open[m.shard] = m
	m.store.mu.Unlock()
	var ctx context.Context
	ctx, m.stopPatrol = context.WithCancel(m.store.ctx)
	m.store.using.Go(func() { m.store.patrol(ctx, m.shard) })
	return m.applied, nil
}

func (m *machine) Close() error {
	if m.stopPatrol != nil {
		m.stopPatrol()
	}
	m.store.mu.Lock()
	if m.store.open[m.shard] == m {
		delete(m.store.open, m.shard)
	}
	m.store.mu.Unlock()
	m.applying.Lock()
	defer m.applying.Unlock()
	return m.swap(func() error { return nil })
}

// swap forgets all that is known of the shard, and runs next while no fold runs and no read starts.
func (m *machine) swap(next func() error) error {
	defer m.store.config.Observer.Skipped(m.shard)
	for i := range m.folding {
		m.folding[i].Lock()
		defer m.folding[i].Unlock()
	}
	m.swapping.Lock()
	defer m.swapping.Unlock()
	m.writeBack()
	m.live, m.rows, m.loading = false, rows{}, m.store.loadings.Add(1)
	m.store.upkeep.forget(m)
	m.unloadAll()
	return classify(next())
}

// load reads the applied index and the catalog, and tells upkeep of each space.
func (m *machine) load() error {
	r, err := m.newReader()
	if err != nil {
		return err
	}
	m.applied, m.imported, m.bounds = r.applied(), importState{}, unbounded
	var barred []failure
	r.decode(shardKey(m.shard, kindBarred), func(r *wire.Reader) { barred = wire.ReadList(r, (*failure).read) })
	m.faults.update(func(f *faults) { f.applied, f.barred, f.cleared, f.upheld = m.applied, barred, 0, 0 })
	m.recent.reset(max(m.applied, m.entry))
	r.decode(shardKey(m.shard, kindBounds), m.bounds.read)
	r.decode(shardKey(m.shard, kindImport), m.imported.read)
	if from := m.bounds[Purged]; from != unbounded[Purged] {
		m.handedOver.Store(new(uint32(from)))
	}
	var entries []schema.Entry
	for _, stored := range r.scan(shardKey(m.shard, kindCatalog), nil) {
		entries = append(entries, schema.Entry{})
		if err := json.Unmarshal(stored, &entries[len(entries)-1]); err != nil {
			r.fail(unreadable(err))
		}
	}
	for name := range r.Spaces("") {
		if m.imported.unfinished {
			break
		}
		if m.store.upkeep.loaded(r.Space(name)); errors.Is(r.err, ErrFault) {
			m.store.config.Logger.Error("a space cannot be read", "shard", m.shard, "space", name, "error", r.err)
			r.err = nil
		}
	}
	if err := r.close(); errors.Is(err, ErrFault) { // in the shard's own rows, without which a replica can do nothing
		return corrupt(err)
	} else if err != nil {
		return err
	}
	catalog, err := schema.Replay(entries)
	if err != nil {
		return err
	}
	if m.live = true; !m.store.config.Stepped && !m.imported.unfinished {
		loading := m.loading
		m.store.using.Go(func() { m.warm(loading) })
	}
	return m.adopt(catalog)
}

func (m *machine) adopt(catalog *schema.Catalog) error {
	t, book, err := m.store.compile(catalog, m.book.Load())
	if err == nil {
		m.book.Store(book)
		m.links.Store(linksOf(catalog))
		m.translator.Store(t)
		m.store.config.Observer.Evolved(t)
	}
	return err
}

func (m *machine) catalog() *schema.Catalog { return m.translator.Load().Catalog() }

func (m *machine) Sync() error { return m.store.sync() }

func (m *machine) Apply(entries []cluster.Entry) error {
	defer m.store.evict()
	m.applying.Lock()
	defer m.applying.Unlock()
	m.batch = m.store.db.NewBatch()
	defer m.batch.Close()
	for i := range entries {
		m.entry, m.arena = entries[i].Index, wire.NewArena()
		result, err := m.carryOut(entries[i].Command, entries[i].Doubted)
		if err != nil {
			return classify(fmt.Errorf("shard %d, entry %d: %w", m.shard, entries[i].Index, err))
		}
		result.Revision = m.catalog().Revision()
		entries[i].Result = bytes.Clone(result.append(m.scratch[:0]))
		m.arena.Release()
		m.arena = nil
		// These take records out of the index or note a restore point, which a space's state then looks for in the store.
		if m.applied = entries[i].Index; slices.Contains([]byte{commandExpire, commandFinish, commandErase, commandRecovered}, entries[i].Command[0]) {
			if err := m.commit(); err != nil {
				return err
			}
			m.writeBack()
		}
	}
	defer m.rows.trim()
	return m.commit()
}

func (m *machine) execute(command []byte) (Result, error) {
	switch {
	case len(command) > 0 && command[0] == commandBatch:
		w := &m.deciding
		defer func() { *w = deciding{} }() // or it would keep the command in memory
		w.reader = wire.NewReader(wire.Freeze(command[1:]))
		if w.batch.read(&w.reader); w.reader.Done() != nil {
			return Result{}, wire.ErrMalformed
		}
		return m.decideBatch(&w.batch)
	case len(command) > 0 && command[0] == commandCatalog:
		return Result{}, m.evolve(command[1:])
	case len(command) > 0 && command[0] == commandSightings:
		return Result{}, m.sight(command[1:])
	case len(command) > 0 && command[0] == commandImport:
		return m.takeIn(command[1:])
	case len(command) > 0 && command[0] == commandQuarantine:
		return m.quarantine(command[1:])
	case len(command) > 0 && command[0] == commandTick:
		return Result{}, m.tick(command[1:])
	case len(command) > 0 && command[0] == commandRecovered:
		return Result{}, m.recovered(new(wire.NewReader(string(command[1:]))))
	case len(command) > 0 && command[0] == commandExpire:
		return m.expire(command[1:])
	case len(command) > 0 && command[0] == commandFiles:
		return m.changeFiles(command[1:])
	case len(command) > 0 && command[0] == commandHandOver:
		return Result{}, m.handOver(command[1:])
	case len(command) > 0 && command[0] == commandPrepare:
		return m.prepare(new(wire.NewReader(string(command[1:]))))
	case len(command) > 0 && command[0] == commandErase:
		return m.erase(new(wire.NewReader(string(command[1:]))))
	case len(command) > 0 && moveCommands[command[0]] != nil:
		return moveCommands[command[0]](m, new(wire.NewReader(wire.Freeze(command[1:]))))
	}
	return Result{}, errors.New("unknown command: a newer release wrote it")
}

var moveCommands = map[byte]func(*machine, *wire.Reader) (Result, error){
	commandBeginMove: (*machine).beginMove, commandArrive: (*machine).arrive, commandFinish: (*machine).finish,
	commandMeet: (*machine).meet, commandHold: (*machine).hold, commandPin: (*machine).pin, commandTrail: (*machine).layTrail,
	commandMarks: (*machine).takeMarksAhead,
}

// commit makes what has been applied visible. It may run in the middle of a command, when the
// command needs to read its own writes: the stored index is then that of the entry before, and
// replaying the entry after a crash finds its first part to be a repeat.
func (m *machine) commit() error {
	m.set(shardKey(m.shard, kindApplied), wire.AppendUint(m.scratch[:0], m.applied))
	m.recent.note(m.appended, m.entry)
	if err := m.publish(m.store.upkeep.appended(m.appended)); err != nil {
		return err
	}
	m.batch.Reset()
	m.saved = savepoint{}
	m.faults.update(func(f *faults) { f.applied = m.applied })
	for _, a := range m.appended {
		m.store.config.Observer.Appended(m.shard, a.space.name, a.frame)
		m.store.disk.edited.Store(true)
	}
	clear(m.appended)
	m.appended = m.appended[:0]
	return nil
}

// set and delete cannot fail: only an indexed batch returns errors.
func (m *machine) set(k key, value []byte) { _ = m.batch.Set(k, value, nil) }
func (m *machine) delete(k key)            { _ = m.batch.Delete(k, nil) }

func (m *machine) evolve(encoded []byte) error {
	var entry schema.Entry
	old := m.catalog()
	if err := json.Unmarshal(encoded, &entry); err != nil || entry.Revision != old.Revision()+1 {
		return err
	}
	catalog, err := old.Apply(entry)
	if err != nil {
		return err
	}
	m.set(shardKey(m.shard, kindCatalog).number(entry.Revision), encoded)
	if err := m.adopt(catalog); err != nil || !m.links.Load().repurposes(old) {
		return err
	}
	// The states have not followed that slot, so they must be loaded again.
	m.unloadAll()
	return m.commit()
}
