package workload

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// recentCells is how many of a record's last cells are never pruned, so that a device which lags can read it as it was.
const recentCells = 16

// A Memory is one copy of a space for all its simulated devices, which each read it as of their own cursor. It lets devices
// that keep no records give true bases. It is safe for concurrent use.
//
// The first state of a record can be made again from its index, so a memory holds only the cells that the log has added since.
// It leaves out created records, which only their creators edit.
type Memory struct {
	model *Model
	space uint64 // seeds the first records

	cursor atomic.Uint64 // changes only under the lock

	mu sync.Mutex
	// These have no pointers, since a fleet has millions of records, which each collection would have to visit.
	records map[recordKey]past
	// cells are encoded, with no more of their stamps than positions.
	cells   []byte
	encoded []byte
	scratch lens.Record
}

// A recordKey names one of the first records.
type recordKey struct {
	table schema.Slot
	index uint32
}

func keyOf(key lens.Key) recordKey { return recordKey{key.Table, uint32(seededIndex(key.ID))} }

// A past is the cells that one record has gained, in log order.
type past struct {
	start, size, room uint32 // in Memory.cells
	recent            uint32 // how many of the cells have come after since
	// since is the first position as of which the record can be read, because the cells up to there have been pruned.
	since uint64
}

// NewMemory returns the memory of a space whose log has reached a position. records is the space as of then.
// It may be nil if the log has only the seed.
func NewMemory(model *Model, space string, position uint64, records *lens.State) *Memory {
	m := &Memory{model: model, space: xxh3.HashString(space), records: map[recordKey]past{}}
	m.cursor.Store(position)
	if records != nil {
		for key, r := range records.All {
			m.replace(key, r, position)
		}
	}
	return m
}

// Cursor returns how far the memory has read the log.
func (m *Memory) Cursor() uint64 { return m.cursor.Load() }

// Advance reads a change that any follower has been sent, if that is the next. It keeps none of its memory.
func (m *Memory) Advance(change *wire.Change) error {
	if !m.Awaits(change) {
		return nil
	}
	return change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
		m.Read(e)
		return nil
	})
}

// Awaits reports whether a change is the next, as it is only for the first follower that gets it.
func (m *Memory) Awaits(change *wire.Change) bool {
	cursor := m.Cursor()
	return change.Previous() <= cursor && cursor < change.Last()
}

// Read takes each entry of a change that the memory awaits, in order, unless it has been given that meanwhile.
func (m *Memory) Read(e *wire.Entry) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e.Stamp.Position > m.Cursor() {
		for step := range e.Steps() {
			m.install(step)
		}
		m.cursor.Store(e.Stamp.Position)
	}
}

func (m *Memory) install(step *lens.Step) {
	if !isSeeded(step.Key.ID) {
		return
	} else if step.Effect != nil && step.Effect.Kind == lens.Put {
		m.replace(step.Key, step.Effect.Whole, step.Stamp.Position)
		return
	}
	m.scratch = lens.Record{Born: 1, Cells: m.scratch.Cells[:0]}
	lens.Install(&m.scratch, step)
	for i := range m.scratch.Cells {
		m.encode(&m.scratch.Cells[i], step.Stamp.Position)
	}
	p := m.records[keyOf(step.Key)]
	p.recent += uint32(len(m.scratch.Cells))
	if p = m.extend(keyOf(step.Key), p); p.recent >= 2*recentCells {
		m.prune(keyOf(step.Key), p)
	}
}

// replace takes a whole record, as of a position.
func (m *Memory) replace(key lens.Key, r *lens.Record, position uint64) {
	if !isSeeded(key.ID) {
		return
	}
	delete(m.records, keyOf(key))
	p := past{since: position}
	for i := range r.Cells {
		if c := &r.Cells[i]; c.Position > m.model.SeedEdits() {
			m.encode(c, position)
			p.recent++
		}
	}
	if p.recent > 0 {
		m.extend(keyOf(key), p)
	}
}

// encode adds a cell to those that the next call of extend stores.
func (m *Memory) encode(c *lens.Cell, position uint64) {
	m.encoded = wire.AppendCells(m.encoded, []lens.Cell{{Stamp: lens.Stamp{Position: position}, Set: c.Set, Wide: c.Wide}})
}

// extend makes p the past of a record, with the cells that have been encoded at its end.
func (m *Memory) extend(key recordKey, p past) past {
	size := p.size + uint32(len(m.encoded))
	if size > p.room {
		old := m.cellsOf(p)
		if p.room = size + p.size; cap(m.cells)-len(m.cells) < int(p.room) {
			m.compact(int(p.room))
		}
		p.start, m.cells = uint32(len(m.cells)), m.cells[:len(m.cells)+int(p.room)]
		copy(m.cells[p.start:], old)
	}
	copy(m.cells[p.start+p.size:], m.encoded)
	p.size, m.encoded = size, m.encoded[:0]
	m.records[key] = p
	return p
}

// compact moves the cells that are in use to new memory, with room for at least so many bytes more.
func (m *Memory) compact(more int) {
	for _, p := range m.records {
		more += int(p.room)
	}
	cells := make([]byte, 0, more+more/2)
	for key, p := range m.records {
		old := m.cellsOf(p)
		p.start, cells = uint32(len(cells)), cells[:len(cells)+int(p.room)]
		copy(cells[p.start:], old)
		m.records[key] = p
	}
	m.cells = cells
}

func (m *Memory) cellsOf(p past) []byte { return m.cells[p.start : p.start+p.size] }

func decode(cells []lens.Cell, encoded []byte) []lens.Cell {
	return wire.ReadCells(new(wire.NewReader(wire.Freeze(encoded))), cells)
}

// prune drops what no longer matters from all but the recent cells of a record.
func (m *Memory) prune(key recordKey, p past) {
	m.scratch.Cells = decode(m.scratch.Cells[:0], m.cellsOf(p))
	old, recent := m.scratch.Cells[:len(m.scratch.Cells)-recentCells], m.scratch.Cells[len(m.scratch.Cells)-recentCells:]
	p.size, p.since, p.recent = 0, old[len(old)-1].Position, recentCells
	m.encoded = wire.AppendCells(wire.AppendCells(m.encoded, m.model.translator.Prune(key.table, slices.Clip(old))), recent)
	m.extend(key, p)
}

// appendCells appends the cells that a record had gained by a position, and returns that position. If the record is no
// longer known as of then, it takes the earliest position at which it is, as if its reader had got that far. The cells' bytes are put in room.
func (m *Memory) appendCells(cells []lens.Cell, room *[]byte, key lens.Key, position uint64) ([]lens.Cell, uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p, ok := m.records[keyOf(key)]; ok {
		position = max(position, p.since)
		before := len(cells)
		*room = append((*room)[:0], m.cellsOf(p)...)
		for cells = decode(cells, *room); len(cells) > before && cells[len(cells)-1].Position > position; {
			cells = cells[:len(cells)-1]
		}
	}
	return cells, position
}

func cloneSet(set lens.Set) lens.Set {
	return lens.Set{Slot: set.Slot, Value: value.Raw(strings.Clone(string(set.Value)))}
}
