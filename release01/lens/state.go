package lens

import (
	"iter"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// State is one space, in memory. It is an [Index] and a [Source]. Any number of readers may share
// it while nobody changes it.
type State struct {
	translator *Translator
	tables     map[schema.Slot]map[string]*Record
	children   map[family]map[string]*Record // for every link of every version

	// Chains, if set, makes the conflicts of ops a sequence: see [Translator.ApplyInSequence].
	Chains Chains
}

// A family is the records that hold one parent's id in one link slot.
type family struct {
	link   schema.Slot
	parent string
}

// NewState returns an empty space.
func NewState(t *Translator) *State {
	s := &State{tables: map[schema.Slot]map[string]*Record{}}
	s.SetTranslator(t)
	return s
}

// SetTranslator moves s to another catalog. No record changes.
func (s *State) SetTranslator(t *Translator) {
	s.translator, s.children = t, map[family]map[string]*Record{}
	for _, records := range s.tables {
		for id, r := range records {
			s.link(id, r)
		}
	}
}

// Put stores a record, which s then owns. Nil removes it.
func (s *State) Put(table schema.Slot, id string, r *Record) {
	s.unlink(id, s.Record(table, id))
	if r == nil {
		delete(s.tables[table], id)
		return
	}
	insert(s.tables, table, id, r)
	s.link(id, r)
}

func insert[K comparable](groups map[K]map[string]*Record, group K, id string, r *Record) {
	if groups[group] == nil {
		groups[group] = map[string]*Record{}
	}
	groups[group][id] = r
}

func (s *State) link(id string, r *Record) {
	for f := range s.families(r) {
		insert(s.children, f, id, r)
	}
}

func (s *State) unlink(id string, r *Record) {
	for f := range s.families(r) {
		if delete(s.children[f], id); len(s.children[f]) == 0 {
			delete(s.children, f)
		}
	}
}

func (s *State) families(r *Record) iter.Seq[family] {
	return func(yield func(family) bool) {
		for i := 0; r != nil && i < len(r.Cells); i++ {
			c := &r.Cells[i]
			if s.translator.IsLink(c.Slot) && !yield(family{c.Slot, c.Value.Text()}) {
				return
			}
		}
	}
}

// ApplyOp applies the op with this index in its edit, and appends its conflicts.
func (s *State) ApplyOp(op *Op, index int, from *Origin, conflicts []Conflict) []Conflict {
	switch op.Kind {
	case Purge:
		s.Put(op.Table, op.ID, nil)
		return conflicts
	case Arrive:
		r := new(Record)
		s.translator.Apply(r, op, index, from, nil)
		s.Put(op.Table, op.ID, r)
		// A device has kept any other conflict where it came about, but this one is read from the record.
		for _, c := range op.Carried.Conflicts {
			if c.Kind == Deletion && r.Deleted && c.Won.Position == r.Deletion.Position {
				conflicts = append(conflicts, c)
			}
		}
		return conflicts
	case Forward, Erase:
		return conflicts
	}
	r := s.Record(op.Table, op.ID)
	if r == nil {
		r = &Record{}
		insert(s.tables, op.Table, op.ID, r)
	}
	moves := slices.ContainsFunc(op.Sets, func(set Set) bool { return s.translator.IsLink(set.Slot) })
	if moves {
		s.unlink(op.ID, r)
	}
	conflicts = s.translator.ApplyInSequence(r, op, index, from, s.Chains, conflicts)
	if moves {
		s.link(op.ID, r)
	}
	return conflicts
}

// Scan implements [Space].
func (s *State) Scan(table schema.Slot, after string) iter.Seq2[string, *Record] {
	return inOrder(s.tables[table], after)
}

// Records ranges over the records of a table, deleted ones included, in no order.
func (s *State) Records(table schema.Slot) iter.Seq2[string, *Record] {
	return maps.All(s.tables[table])
}

// Record implements [Source]. The record belongs to s, and changes with it.
func (s *State) Record(table schema.Slot, id string) *Record { return s.tables[table][id] }

// Children implements [Source].
func (s *State) Children(_, link schema.Slot, parent string) iter.Seq2[string, *Record] {
	return maps.All(s.children[family{link, parent}])
}

// Status implements [Index].
func (s *State) Status(table schema.Slot, id string) Status { return s.Record(table, id).Status() }

// Parent implements [Index].
func (s *State) Parent(table schema.Slot, id string, link schema.Slot) string {
	return s.Record(table, id).Text(link)
}
