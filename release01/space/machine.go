package space

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/rules"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A machine is one replica of one shard.
type machine struct {
	store *Store
	shard uint32

	// These are set before the data that needs them is committed, so they are never behind a reader.
	translator atomic.Pointer[lens.Translator]
	links      atomic.Pointer[links]
	book       atomic.Pointer[rules.Book]

	loading  uint64 // new in the store each time that a replica is loaded
	imported importState
	bounds   Bounds
	barred   []uint64 // the entries that it will never apply
	pending  pending

	// The rest belongs to whoever holds applying: Apply, or another shard that evicts this one's states.
	applying sync.Mutex
	applied  uint64
	entry    uint64 // the one being applied, or else the last
	spaces   map[string]*state
	rows     rows
	batch    *pebble.Batch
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

// load reads the applied index and the catalog, and tells upkeep of each space.
func (m *machine) load() error {
	r, err := m.newReader()
	if err != nil {
		return err
	}
	m.applied, m.imported, m.bounds = r.applied(), importState{}, unbounded
	r.decode(shardKey(m.shard, kindBarred), func(r *wire.Reader) {
		m.barred = wire.ReadList(r, func(entry *uint64, r *wire.Reader) { *entry, _ = r.Uint(), r.Uint() })
	})
	r.decode(shardKey(m.shard, kindBounds), m.bounds.read)
	r.decode(shardKey(m.shard, kindImport), m.imported.read)
	var entries []schema.Entry
	for _, stored := range r.scan(shardKey(m.shard, kindCatalog), nil) {
		entries = append(entries, schema.Entry{})
		if err := json.Unmarshal(stored, &entries[len(entries)-1]); err != nil {
			r.fail(unreadable(err))
		}
	}
	if err := r.close(); err != nil {
		return err
	}
	catalog, err := schema.Replay(entries)
	if err != nil {
		return err
	}
	return m.adopt(catalog)
}

func (m *machine) adopt(catalog *schema.Catalog) error {
	t, book, err := m.store.compile(catalog, m.book.Load())
	if err == nil {
		m.book.Store(book)
		m.links.Store(linksOf(catalog))
		m.translator.Store(t)
	}
	return err
}

func (m *machine) catalog() *schema.Catalog { return m.translator.Load().Catalog() }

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

// swap forgets all that is known of the shard, and runs next.
func (m *machine) swap(next func() error) error {
	m.writeBack()
	m.rows, m.loading = rows{}, m.store.loadings.Add(1)
	m.unloadAll()
	return next()
}

func (m *machine) apply(index uint64, command []byte) error {
	defer m.store.evict()
	m.applying.Lock()
	defer m.applying.Unlock()
	m.batch, m.entry, m.arena = m.store.db.NewBatch(), index, wire.NewArena()
	defer m.batch.Close()
	defer m.arena.Release()
	defer m.rows.trim()
	if err := m.carryOut(command); err != nil {
		return fmt.Errorf("entry %d of its log: %w", index, err)
	}
	// These take records out of the index or note a restore point, which a space's state then looks for in the store.
	if m.applied = index; slices.Contains([]byte{commandExpire, commandFinish, commandErase, commandRecovered}, command[0]) {
		defer m.writeBack()
	}
	return m.commit()
}

// commit makes what has been applied visible. It may run in the middle of a command that needs to read its own writes.
func (m *machine) commit() error {
	defer m.batch.Reset()
	return m.publish()
}
