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

	mu      sync.Mutex
	records map[recordKey]*past
	entry   wire.Entry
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
	// cells are encoded, with no more of their stamps than positions. Readers share these bytes, so none is ever overwritten.
	cells []byte
	// since is the first position as of which the record can be read, because the cells up to there have been pruned.
	since  uint64
	recent int // how many of the cells have come after that
}

// NewMemory returns the memory of a space whose log has reached a position. records is the space as of then.
// It may be nil if the log has only the seed.
func NewMemory(model *Model, space string, position uint64, records *lens.State) *Memory {
	m := &Memory{model: model, space: xxh3.HashString(space), records: map[recordKey]*past{}}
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
	if change.Last() <= m.Cursor() { // as it is for all followers but the first
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if change.Previous() > m.Cursor() || change.Last() <= m.Cursor() {
		return nil
	}
	return change.Each(nil, &m.entry, func(e *wire.Entry) error {
		if e.Stamp.Position > m.Cursor() {
			for step := range e.Steps() {
				m.install(step)
			}
			m.cursor.Store(e.Stamp.Position)
		}
		return nil
	})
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
	p := m.pastOf(step.Key)
	for i := range m.scratch.Cells {
		p.add(&m.scratch.Cells[i], step.Stamp.Position)
	}
	if p.recent >= 2*recentCells {
		m.prune(step.Key.Table, p)
	}
}

// replace takes a whole record, as of a position.
func (m *Memory) replace(key lens.Key, r *lens.Record, position uint64) {
	if !isSeeded(key.ID) {
		return
	}
	delete(m.records, keyOf(key))
	for i := range r.Cells {
		if c := &r.Cells[i]; c.Position > m.model.SeedEdits() {
			p := m.pastOf(key)
			p.add(c, position)
			p.since = position
		}
	}
}

func (m *Memory) pastOf(key lens.Key) *past {
	p := m.records[keyOf(key)]
	if p == nil {
		p = new(past)
		m.records[keyOf(key)] = p
	}
	return p
}

func (p *past) add(c *lens.Cell, position uint64) {
	p.cells = wire.AppendCells(p.cells, []lens.Cell{{Stamp: lens.Stamp{Position: position}, Set: c.Set, Wide: c.Wide}})
	p.recent++
}

func (p *past) appendTo(cells []lens.Cell) []lens.Cell {
	return wire.ReadCells(new(wire.NewReader(wire.Freeze(p.cells))), cells)
}

// prune drops what no longer matters from all but the recent cells of a record.
func (m *Memory) prune(table schema.Slot, p *past) {
	m.scratch.Cells = p.appendTo(m.scratch.Cells[:0])
	old, recent := m.scratch.Cells[:len(m.scratch.Cells)-recentCells], m.scratch.Cells[len(m.scratch.Cells)-recentCells:]
	p.since, p.recent = old[len(old)-1].Position, recentCells
	p.cells = wire.AppendCells(wire.AppendCells(nil, m.model.translator.Prune(table, slices.Clip(old))), recent)
}

// appendCells appends the cells that a record had gained by a position, and returns that position. If the record is no
// longer known as of then, it takes the earliest position at which it is, as if its reader had got that far.
func (m *Memory) appendCells(cells []lens.Cell, key lens.Key, position uint64) ([]lens.Cell, uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.records[keyOf(key)]; p != nil {
		position = max(position, p.since)
		before := len(cells)
		for cells = p.appendTo(cells); len(cells) > before && cells[len(cells)-1].Position > position; {
			cells = cells[:len(cells)-1]
		}
	}
	return cells, position
}

func cloneSet(set lens.Set) lens.Set {
	return lens.Set{Slot: set.Slot, Value: value.Raw(strings.Clone(string(set.Value)))}
}
