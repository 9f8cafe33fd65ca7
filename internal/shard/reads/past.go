package reads

import (
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// To translate an op takes its record as it was then: a write to `city` is, at a version that has only `address`, a write of
// the street and postcode of that moment too. A record's own history gives it as it was at any position within the retention,
// and the steps of the log then bring it forward. Only a record that has since left the space must be rebuilt from the log.

// A past is one record on its way from some earlier position to the present.
type past struct {
	*lens.Record
	// exact says that the record is known to have been just so.
	exact bool
}

// pasts follows some records along the log.
type pasts struct {
	*scene
	records map[lens.Key]*past
	// departed has the records that the log alone can tell of, once one has been needed.
	departed *lens.State
}

func (s *scene) newPasts() *pasts { return &pasts{scene: s, records: map[lens.Key]*past{}} }

// before returns a record as it was before a step. The caller must go on to install that step, and every later one on the record.
func (p *pasts) before(step *lens.Step) *past {
	return p.at(step.Key, step.Stamp.Position-1, step.Op != nil && step.Op.Create || step.Effect != nil && step.Effect.Kind == lens.Put)
}

// at returns a record as it was at a position, unless it is being followed already. mayBeNew says that it need not have existed.
func (p *pasts) at(key lens.Key, position uint64, mayBeNew bool) *past {
	if known := p.records[key]; known != nil {
		return known
	}
	record, exact := p.RecordAt(key, position)
	if record == nil && !mayBeNew {
		record = p.fromLog(key, position)
		exact = record != nil
	}
	found := &past{p.withoutErased(record.Clone()), exact || record == nil && mayBeNew}
	p.records[lens.Key{Table: key.Table, ID: strings.Clone(key.ID)}] = found
	p.work(found.Weight())
	return found
}

// fromLog returns a record that the space no longer has as it was at a position, or nil if the log does not reach back to its start.
// One pass serves all the records that go later, since a move or an erasure often takes many at once.
func (p *pasts) fromLog(key lens.Key, position uint64) *lens.Record {
	if p.departed == nil {
		p.departed = lens.NewState(p.t)
		leaving := map[lens.Key]bool{}
		for change := range p.Log(position) {
			if change.IsOwn() {
				p.Unreadable(change.EachResult(func(r *wire.Result) {
					for _, e := range r.Effects {
						leaving[e.Record.Key] = leaving[e.Record.Key] || e.Kind == lens.Drop || e.Kind == lens.Erase
					}
				}))
			}
		}
		for at := range p.entries(0) {
			if at.position() > position {
				break
			}
			for step := range at.Steps() {
				if leaving[step.Key] {
					p.use(len(at.Body))
					p.departed.Install(step)
				}
			}
		}
	}
	return p.departed.Record(key.Table, key.ID)
}

// install makes a step on its record.
func (p *pasts) install(record *past, step *lens.Step) {
	if record.Born == 0 && !record.exact && step.Op != nil {
		record.Born = 1 // the op found it there
	}
	lens.Install(record.Record, step)
	record.Cells, record.Conflicts = p.t.Prune(step.Key.Table, p.withoutErased(record.Record).Cells), nil
	record.exact = record.exact || step.Effect != nil && step.Effect.Kind != lens.Resolve
}

// A translation is what the reader sees of one step, in each collection.
type translation struct {
	changes []lens.Change
	makes   bool // the step made its record
	exact   bool // the changes were found from the record as it truly was
	omitted bool
}

func (t translation) ops() (ops []model.Translated) {
	for _, change := range t.changes {
		ops = append(ops, model.Translated{Change: change, Inexact: !t.exact && !t.omitted, Omitted: t.omitted})
	}
	return ops
}

// translate installs a step, and returns what the reader sees of that.
func (p *pasts) translate(step *lens.Step) translation {
	if p.omitting() {
		if record := p.records[step.Key]; record != nil {
			p.install(record, step)
		}
		return translation{changes: p.omit(step), omitted: true}
	}
	record := p.before(step)
	before, exact := record.Clone(), record.exact
	p.install(record, step)
	p.work(record.Weight())
	changes := p.t.Translate(before, record.Record, step, p.Version, p.scene)
	for _, change := range changes {
		p.shown += weigh(change.Set)
	}
	return translation{changes: changes, makes: !before.Exists() && exact, exact: exact || record.exact}
}

// omit names a step without its values, wherever the reader's version could show its record.
func (s *scene) omit(step *lens.Step) (changes []lens.Change) {
	kind := lens.Update
	switch {
	case step.Op != nil:
		kind = step.Op.Kind()
	case step.Effect.Kind == lens.Drop:
		kind = lens.Delete
	case step.Effect.Kind == lens.Put && !isRepair(step.Effect):
		kind = lens.Create
	}
	for _, place := range s.t.Places(s.Version, step.Key.Table, step.Key.ID) {
		changes = append(changes, lens.Change{NamedOp: lens.NamedOp{Op: kind.String(), Collection: place.Collection, ID: place.ID}})
	}
	return changes
}

// writes reports whether a step is an op, or changes any value of its record. Others only open, close or freeze.
func writes(step *lens.Step) bool {
	e := step.Effect
	return step.Op != nil || len(e.Cells) > 0 || e.Kind == lens.Put || e.Kind == lens.Drop
}

// asDrop returns the erasure of a record as a drop of it, and any other step as it is.
func asDrop(step *lens.Step) *lens.Step {
	if e := step.Effect; e == nil || e.Kind != lens.Erase || step.Key.Table == 0 || step.Key.ID == "" {
		return step
	}
	return &lens.Step{Key: step.Key, Stamp: step.Stamp, Effect: &lens.Effect{Kind: lens.Drop, Record: step.Effect.Record}}
}
