package lens

import (
	"iter"
	"maps"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// State is one space, in memory. It is a [Space]. Any number of readers may share it while nobody changes it.
type State struct {
	translator *Translator
	tables     map[schema.Slot]map[string]*Record
	children   map[family]map[string]*Record // for every link of every version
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

// Translator returns the translator that s reads and prunes with.
func (s *State) Translator() *Translator { return s.translator }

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
func (s *State) Put(key Key, r *Record) {
	s.unlink(key.ID, s.Record(key.Table, key.ID))
	if r == nil {
		delete(s.tables[key.Table], key.ID)
		return
	}
	insert(s.tables, key.Table, key.ID, r)
	s.link(key.ID, r)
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

// Install makes one step of a log entry, and prunes its record. It returns the record, or nil if there is none afterwards.
func (s *State) Install(step *Step) *Record {
	r := s.Record(step.Key.Table, step.Key.ID)
	if s.unlink(step.Key.ID, r); r == nil {
		r = &Record{}
		insert(s.tables, step.Key.Table, step.Key.ID, r)
	}
	if Install(r, step); !r.Exists() {
		delete(s.tables[step.Key.Table], step.Key.ID)
		return nil
	}
	r.Cells = s.translator.Prune(step.Key.Table, r.Cells)
	s.link(step.Key.ID, r)
	return r
}

// Get is [Translator.Get], in s.
func (s *State) Get(version uint32, collection, id string) (map[string]any, []Untranslated) {
	return s.translator.Get(version, collection, id, s)
}

// List is [Translator.List], in s.
func (s *State) List(version uint32, collection string) []map[string]any {
	return s.translator.List(version, collection, s)
}

// Scan implements [Space].
func (s *State) Scan(table schema.Slot, after string) iter.Seq2[string, *Record] {
	return inOrder(s.tables[table], after)
}

// All ranges over the records, deleted ones included, in no order.
func (s *State) All(yield func(Key, *Record) bool) {
	for table, records := range s.tables {
		for id, r := range records {
			if !yield(Key{table, id}, r) {
				return
			}
		}
	}
}

// Notable ranges, in no order, over the records that have moved or have conflicts.
func (s *State) Notable(yield func(Key, *Record) bool) {
	for key, r := range s.All {
		if (r.Arrived != 0 || r.Home != "" || len(r.Conflicts) > 0) && !yield(key, r) {
			return
		}
	}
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
