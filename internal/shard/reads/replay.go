package reads

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// To translate an op takes its record as it was then: a write to `city` is, at a version that has
// only `address`, a write of the street and postcode of that moment too. A shard stores records
// only as they are now, so the past is rebuilt in one of two ways.
//
//   - Rewinding keeps the cells that were already there. It is cheap, but misses those that have
//     been pruned since. That does matter to a condition, a composite or a formula, which compare
//     the record before an op with that after. Otherwise it cannot matter to a record's last write, nor to
//     an op whose slots the reader shows as they are, unless it was merged with what it met.
//   - Replaying rewinds to the floor of the log, and applies the record's ops from there. It misses
//     only cells that are both trimmed and pruned, and an op that may need one is marked inexact.

type recordKey struct {
	table schema.Slot
	id    string
}

func keyOf(op *lens.Op) recordKey { return recordKey{op.Table, op.ID} }

// A past is one record on its way from some earlier position to the present.
type past struct {
	now, then *lens.Record
	// lastWrite is the position of the record's newest cell.
	lastWrite uint64
	// lastOps is how many ops on the record the edit at lastWrite has, or 0 if they have not been counted.
	lastOps int
	// needed says that one of the ops to be translated needs the record's earlier cells.
	needed bool
	// trimmed says that the log no longer holds the record's first edit.
	trimmed bool
	// left says that the record has moved away since, so that only the log can tell what it was.
	left bool
}

func (s *scene) pastOf(now *lens.Record) *past {
	p := &past{now: now, trimmed: bornAt(now) <= s.Floor()}
	if len(now.Cells) > 0 {
		p.lastWrite = now.Cells[len(now.Cells)-1].Position
	}
	return p
}

func bornAt(r *lens.Record) uint64 { return r.Born / lens.MaxOps }

// rewind sets then to what survives of the record as it was at a position.
func (p *past) rewind(position uint64) {
	p.then = new(lens.Record)
	if bornAt(p.now) <= position {
		p.then.Born = p.now.Born
		p.then.Cells = slices.DeleteFunc(slices.Clone(p.now.Cells), func(c lens.Cell) bool {
			return c.Position > position
		})
	}
}

// errReplaying ends a read that has used its share of the asker's wait to replay. The next will go on from there.
var errReplaying = model.Unavailable.With("the node is still working out what the records were at the cursor: ask again")

// replay sets each record to what it was at a position, as far as the log can tell.
func (s *scene) replay(records map[recordKey]*past, position uint64) {
	late := s.timer(replayShare, 0)
	for key, p := range records {
		record := wire.Key{Table: key.table, ID: key.id}
		from := min(position, max(bornAt(p.now), s.Floor()+1)-1)
		if bornAt(p.now) > position && s.Departure(record).Left > position { // it was here before, and has come back
			from = min(position, s.Floor())
		}
		if p.rewind(from); from == position || s.stopped != nil {
			continue
		}
		if then := s.Replay(record, p.then, from, position, late); then == nil {
			s.stopped = errReplaying
		} else {
			p.then = then
			p.correct(from)
			s.use(p.then.Weight())
		}
	}
}

// advance applies the op with this index in the edit at a place. The shard has found its conflicts.
func (s *scene) advance(p *past, op *lens.Op, index int, at place) {
	if s.use(0); p == nil || s.stopped != nil { // a merge can take long, and use no memory
		return
	}
	s.t.Update(p.then, op, index, at.made())
	if s.t.MayMerge(op) {
		p.correct(at.position() - 1)
	}
}

// correct mends the cells that were replayed after a position. What a write was merged with may be gone
// from both the record and the log. If its own cell has survived, that has the true result.
func (p *past) correct(after uint64) {
	for i := len(p.now.Cells) - 1; i >= 0 && p.now.Cells[i].Position > after; i-- {
		if now := p.now.Cells[i]; now.Merge != nil {
			if j := slices.IndexFunc(p.then.Cells, func(c lens.Cell) bool { return c.Position == now.Position && c.Slot == now.Slot }); j >= 0 {
				p.then.Cells[j] = now
			}
		}
	}
}

// A translation is what the reader sees of one op, in each collection.
type translation struct {
	changes []lens.Change
	makes   bool // the op made its record
	exact   bool // the record's past was known, as far as the op needs it
	omitted bool
}

func (t translation) ops() (ops []model.Translated) {
	for _, change := range t.changes {
		ops = append(ops, model.Translated{Change: change, Inexact: !t.exact && !t.omitted, Omitted: t.omitted})
	}
	return ops
}

// translate advances p by one op, and returns what the reader sees of that.
func (s *scene) translate(p *past, op *lens.Op, index int, at place) translation {
	if p == nil || s.omitting() {
		s.advance(p, op, index, at)
		return translation{changes: s.omit(op), omitted: true}
	}
	s.work(p.then.Weight())
	expiredSince := p.now.Born == 0 || bornAt(p.now) > at.position()
	overwritten := p.lastWrite > at.position() || p.lastOps > 1
	lostPast := p.trimmed && (overwritten && s.needsPast(op) || op.Kind <= lens.Update && s.t.Computes(s.Version, op.Table))
	before, inexact := p.then.Clone(), expiredSince || lostPast
	if s.advance(p, op, index, at); p.left {
		inexact = p.then.Born == 0 && op.Kind != lens.Purge
	} else if op.Kind == lens.Arrive {
		inexact = false
	} else if p.lastWrite == at.position() && p.lastOps == 1 { // it may have been merged with cells that it then pruned
		p.then.Cells = slices.Clone(p.now.Cells)
	}
	changes := s.t.Translate(before, p.then, op, s.Version, s)
	for _, change := range changes {
		s.shown += weigh(change.Set)
	}
	return translation{changes: changes, makes: before.Born == 0, exact: !inexact}
}

// omit names an op without its values, wherever the reader's version could show its record.
func (s *scene) omit(op *lens.Op) (changes []lens.Change) {
	if op.Kind == lens.Forward || op.Kind == lens.Erase {
		return nil
	}
	kind := cmp.Or(map[lens.OpKind]lens.OpKind{lens.Arrive: lens.Create, lens.Purge: lens.Delete}[op.Kind], op.Kind)
	for _, place := range s.t.Places(s.Version, op.Table, op.ID) {
		changes = append(changes, lens.Change{NamedOp: lens.NamedOp{Op: kind.String(), Collection: place.Collection, ID: place.ID}})
	}
	return changes
}

// needsPast reports whether what the reader sees of op depends on the record's earlier cells: it may
// have been merged, a formula may be involved, or it sets a slot that the reader does not show as it is.
func (s *scene) needsPast(op *lens.Op) bool {
	table := s.t.Catalog().Version(s.Version).TableBySlot(op.Table)
	return s.t.MayMerge(op) || s.t.Computes(s.Version, op.Table) || table != nil && slices.ContainsFunc(op.Sets, func(set lens.Set) bool {
		shown := slices.ContainsFunc(table.Fields, func(f schema.Field) bool { return f.Slot == set.Slot })
		return !shown && !s.t.IsLink(set.Slot)
	})
}
