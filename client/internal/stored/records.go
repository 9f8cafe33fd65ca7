// Package stored keeps the records of one space on a device's storage, and decodes only those that are asked for.
//
// A record is either loose or packed. A change makes it loose: it is then stored apart, which is cheap to write, and its
// bytes stay in memory. Packing moves many loose records into sorted pages, and brings the indexes in those pages up to date. So an
// index describes exactly the packed records, and a reader must look at the loose ones itself.
//
// The package does no I/O but through the functions that it is given. Nothing here is safe for concurrent use.
package stored

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client/internal/pages"
	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// decodedRecords is how many records at least stay decoded once they have been read. At most twice as many do.
const decodedRecords = 256

// spareCells is how many cells an edit may add to a decoded record before they are all copied.
const spareCells = 3

// Records is a [replica.Store].
type Records struct {
	translator *lens.Translator

	packed *pages.Map
	head   head
	// replaced is nil unless a download has taken the place of all these pages, which have yet to be deleted.
	replaced *pages.Map
	spilling
	read func(number uint32) (string, bool)

	loose      map[lens.Key]string // bodies. An empty one hides a packed record
	looseBytes int
	unsaved    map[lens.Key]bool // those that have changed since the last save
	saved
	changed map[lens.Key]*lens.Record // those that have yet to be encoded. Nil removes one
	newer   map[lens.Key]*lens.Record // those that have been read lately
	older   map[lens.Key]*lens.Record

	conflicts map[lens.Key][]lens.Conflict // no body has them
	moved     map[lens.Key]bool            // has every loose record that has moved
	// families has, for each link that has been asked about, every child that the pages do not list, and perhaps some former ones.
	families map[schema.Slot]map[string][]string
	scratch  lens.Record
	buffer   []byte
}

// New returns a space with no records. read gives it a page that it has written.
func New(t *lens.Translator, read func(number uint32) (data string, ok bool)) *Records {
	empty, _ := pages.Open("", read)
	return &Records{
		translator: t, packed: empty, read: read, loose: map[lens.Key]string{}, unsaved: map[lens.Key]bool{}, saved: saved{keyed: map[lens.Key]bool{}},
		changed: map[lens.Key]*lens.Record{}, conflicts: map[lens.Key][]lens.Conflict{}, moved: map[lens.Key]bool{},
	}
}

// The first byte of each key in the pages, and what follows it.
const (
	keyOfRecord = "r" // table, id: its body
	keyOfChild  = "c" // link, parent, id
	keyOfMoved  = "m" // table, id
	keyOfIndex  = "i" // the index's number, and the entry's key: its value
	// present is the value of a key that needs none.
	present = "1"
)

func pageKey(kind string, slot schema.Slot, id string) string {
	var number [4]byte
	binary.BigEndian.PutUint32(number[:], uint32(slot))
	return kind + string(number[:]) + id
}

func recordOf(pageKey string) lens.Key {
	return lens.Key{Table: schema.Slot(binary.BigEndian.Uint32([]byte(pageKey[1:5]))), ID: strings.Clone(pageKey[5:])}
}

func familyKey(link schema.Slot, parent string) string {
	return pageKey(keyOfChild, link, string(wire.AppendString(nil, parent)))
}

// Translator implements [replica.Store].
func (s *Records) Translator() *lens.Translator { return s.translator }

// SetTranslator implements [replica.Store].
func (s *Records) SetTranslator(t *lens.Translator) { s.translator = t }

// IsDamaged reports whether some packed records or their indexes could not be read. Only a download of them all repairs that.
func (s *Records) IsDamaged() bool { return s.packed.IsDamaged() }

// Record implements [lens.Source]. To change the record, give it to [Records.Put].
func (s *Records) Record(table schema.Slot, id string) *lens.Record {
	key := lens.Key{Table: table, ID: id}
	if r, ok := s.changed[key]; ok {
		return r
	} else if r := s.newer[key]; r != nil {
		return r
	}
	r := s.older[key]
	if r == nil {
		r = s.decode(key, s.body(key))
	}
	if r != nil {
		s.keepDecoded(key, r)
	}
	return r
}

func (s *Records) keepDecoded(key lens.Key, r *lens.Record) {
	if s.newer == nil || len(s.newer) >= decodedRecords {
		s.newer, s.older = map[lens.Key]*lens.Record{}, s.newer
	}
	s.newer[key] = r
}

func (s *Records) body(key lens.Key) string {
	if body, ok := s.loose[key]; ok {
		return body
	}
	return strings.Clone(s.packedBody(key))
}

func (s *Records) packedBody(key lens.Key) string {
	return s.packed.Get(pageKey(keyOfRecord, key.Table, key.ID))
}

// peek decodes a body, which was checked when it came, into memory that the next call reuses. It returns nil for an empty one.
func (s *Records) peek(body string) *lens.Record {
	if body == "" || wire.DecodeRecord(body, &s.scratch) != nil {
		return nil
	}
	return &s.scratch
}

func (s *Records) decode(key lens.Key, body string) *lens.Record {
	if s.peek(body) == nil {
		return nil
	}
	r := s.scratch
	r.Cells, r.Conflicts = append(make([]lens.Cell, 0, len(r.Cells)+spareCells), r.Cells...), slices.Clone(s.conflicts[key])
	return &r
}

// Put implements [replica.Store].
func (s *Records) Put(key lens.Key, r *lens.Record) {
	if len(s.changed) >= decodedRecords {
		s.encodeChanged()
	}
	s.changed[key] = r
}

// Install implements [replica.Store].
func (s *Records) Install(step *lens.Step) *lens.Record {
	r := s.Record(step.Key.Table, step.Key.ID)
	if r == nil {
		r = new(lens.Record)
	}
	if lens.Install(r, step); r.Exists() {
		r.Cells = s.translator.Prune(step.Key.Table, r.Cells)
	} else {
		r = nil
	}
	s.Put(step.Key, r)
	return r
}

// PutBody implements [replica.Store]. A record that is packed just so costs no write.
func (s *Records) PutBody(key lens.Key, body string) error {
	s.encodeChanged()
	delete(s.conflicts, key)
	if body != "" && body == s.packedBody(key) {
		s.setLoose(key, nil, "")
		s.dropLoose(key)
		return nil
	} else if err := wire.DecodeRecord(body, &s.scratch); err != nil {
		return err
	}
	s.setLoose(key, &s.scratch, body)
	s.spillIfLarge()
	return nil
}

func (s *Records) encodeChanged() {
	for key, r := range s.changed {
		if delete(s.conflicts, key); r == nil {
			s.setLoose(key, nil, "")
			continue
		} else if len(r.Conflicts) > 0 {
			s.conflicts[key] = slices.Clone(r.Conflicts)
		}
		s.buffer = wire.AppendRecord(s.buffer[:0], r)
		s.setLoose(key, r, string(s.buffer))
		s.keepDecoded(key, r)
	}
	clear(s.changed)
}

// setLoose is given a record together with its body, or else neither.
func (s *Records) setLoose(key lens.Key, r *lens.Record, body string) {
	s.looseBytes += len(body) - len(s.loose[key])
	s.loose[key], s.unsaved[key] = body, true
	delete(s.newer, key)
	delete(s.older, key)
	if r == nil && s.packed.IsEmpty() {
		s.dropLoose(key)
	} else if r != nil {
		s.noteRelations(key, r)
	}
}

func (s *Records) dropLoose(key lens.Key) {
	s.looseBytes -= len(s.loose[key])
	delete(s.loose, key)
	delete(s.moved, key)
}

func hasMoved(r *lens.Record) bool { return r.Arrived != 0 || r.Home != "" }

func (s *Records) noteRelations(key lens.Key, r *lens.Record) {
	if hasMoved(r) {
		s.moved[key] = true
	}
	for i := 0; i < len(r.Cells) && len(s.families) > 0; i++ {
		if children := s.families[r.Cells[i].Slot]; children != nil {
			parent := strings.Clone(r.Cells[i].Value.Text())
			children[parent] = append(children[parent], key.ID)
		}
	}
}

// Draft implements [replica.Store]. The two share their pages, so only one of them may ever be saved.
func (s *Records) Draft(keeps func(lens.Key) bool) replica.Store {
	s.encodeChanged()
	draft := New(s.translator, s.read)
	draft.loose, draft.looseBytes, draft.unsaved = maps.Clone(s.loose), s.looseBytes, maps.Clone(s.unsaved)
	draft.saved = saved{maps.Clone(s.keyed), slices.Clone(s.batches), s.batchBytes}
	draft.conflicts, draft.moved = maps.Clone(s.conflicts), maps.Clone(s.moved)
	if draft.head, draft.replaced = s.head.clone(), s.replaced; keeps != nil {
		draft.packed = s.packed
	} else if draft.replaced == nil {
		draft.replaced = s.packed
	}
	drop := func(key lens.Key) {
		if keeps == nil || !keeps(key) {
			delete(draft.conflicts, key)
			draft.setLoose(key, nil, "")
		}
	}
	for key := range s.loose {
		drop(key)
	}
	for key := range draft.packed.Range(keyOfRecord, "") {
		drop(recordOf(key))
	}
	if keeps == nil {
		clear(draft.conflicts)
		draft.packed.Beside, draft.spill = draft.replaced, s.forDrafts
	}
	return draft
}

// Loose ranges over the ids of a table's loose records, and of those that have gone since they were packed.
func (s *Records) Loose(table schema.Slot) iter.Seq[string] {
	s.encodeChanged()
	return func(yield func(string) bool) {
		for key := range s.loose {
			if key.Table == table && !yield(key.ID) {
				return
			}
		}
	}
}
