package stored

import (
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/shapeshift-sync/shapeshift/client/internal/pages"
	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxIndexes is how many indexes a space keeps. The one that has gone unused for longest makes way.
const maxIndexes = 16

// An Indexer says what the definitions of indexes mean.
type Indexer interface {
	// Signature changes whenever a definition may give a record another entry.
	Signature() string
	// Index returns nil if a definition no longer makes sense.
	Index(definition string) Index
}

// An Index gives each record of a table at most one entry. It is safe for concurrent use.
type Index interface {
	Table() schema.Slot
	// Entry returns an empty value if the record has none. No two records have the same key. It keeps none of the record's memory.
	Entry(id string, r *lens.Record) (key, value string)
}

type index struct {
	Number     byte   `json:"number"`
	Definition string `json:"definition"`
}

func (x index) prefix() string { return keyOfIndex + string([]byte{x.Number}) }

// Entries ranges in order over those entries of an index whose keys have a prefix, from one on.
type Entries = func(prefix, from string) iter.Seq2[string, string]

// Index returns the entries that the packed records have in an index, or nil if there is no such index.
func (s *Records) Index(indexer Indexer, definition string) Entries {
	i := slices.IndexFunc(s.head.Indexes, func(x index) bool { return x.Definition == definition })
	if i < 0 || s.head.Signature != indexer.Signature() || s.IsDamaged() {
		return nil
	}
	found := s.head.Indexes[i]
	s.head.Indexes = append(slices.Delete(s.head.Indexes, i, i+1), found)
	return func(prefix, from string) iter.Seq2[string, string] {
		return func(yield func(key, value string) bool) {
			own := found.prefix()
			for key, value := range s.packed.Range(own+prefix, own+from) {
				if !yield(key[len(own):], value) {
					return
				}
			}
		}
	}
}

// AddIndex builds an index that the space lacks, in one pass over its table.
func (s *Records) AddIndex(w Writer, indexer Indexer, definition string) {
	s.deleteReplaced(w)
	if s.renewIndexes(w.Page, indexer); len(s.head.Indexes) == maxIndexes {
		s.dropEntries(w.Page, s.head.Indexes[0].prefix())
		s.head.Indexes = s.head.Indexes[1:]
	}
	added := index{Definition: definition}
	for slices.ContainsFunc(s.head.Indexes, func(x index) bool { return x.Number == added.Number }) {
		added.Number++
	}
	compiled := indexer.Index(definition)
	s.deriveFromPacked(w.Page, pageKey(keyOfRecord, compiled.Table(), ""), deriver{indexes: map[string]Index{added.prefix(): compiled}})
	s.head.Indexes = append(s.head.Indexes, added)
	s.saveHead(w)
}

// renewIndexes drops the indexes that other lenses have made. A query that still needs one builds it again.
func (s *Records) renewIndexes(w pages.Writer, indexer Indexer) {
	if s.head.Signature != indexer.Signature() {
		s.dropEntries(w, keyOfIndex)
		s.head.Signature, s.head.Indexes = indexer.Signature(), nil
	}
}

func (s *Records) dropEntries(w pages.Writer, prefix string) {
	var gone []pages.Entry
	for key := range s.packed.Range(prefix, "") {
		gone = append(gone, pages.Entry{Key: key})
	}
	s.packed.Apply(gone, w)
}

func (s *Records) compileIndexes(indexer Indexer) map[string]Index {
	indexes := map[string]Index{}
	for _, x := range s.head.Indexes {
		if compiled := indexer.Index(x.Definition); compiled != nil {
			indexes[x.prefix()] = compiled
		}
	}
	return indexes
}

// A change is the bodies of a record before and after it is packed. Either may be empty.
type change struct {
	lens.Key
	before, after string
}

// A deriver works out the entries that follow from records.
type deriver struct {
	links      []schema.Slot
	indexes    map[string]Index // by the prefix of their keys
	listsMoved bool
}

// derive returns how some changes alter the entries. It uses every core, since each record may have to go through the lenses.
func (d deriver) derive(changes []change) []pages.Entry {
	const leastShare = 128
	shares := slices.Collect(slices.Chunk(changes, max(leastShare, 1+len(changes)/runtime.GOMAXPROCS(0))))
	results := make([][]pages.Entry, len(shares))
	var workers sync.WaitGroup
	for i, share := range shares {
		workers.Go(func() {
			defer panics.Catch()
			results[i] = d.deriveEach(share)
		})
	}
	workers.Wait()
	return slices.Concat(results...)
}

func (d deriver) deriveEach(changes []change) (altered []pages.Entry) {
	var scratch lens.Record
	var before, after []pages.Entry
	for _, c := range changes {
		before, after = d.appendEntries(before[:0], c.Key, c.before, &scratch), d.appendEntries(after[:0], c.Key, c.after, &scratch)
		for _, e := range before {
			if !slices.Contains(after, e) {
				altered = append(altered, pages.Entry{Key: e.Key})
			}
		}
		for _, e := range after {
			if !slices.Contains(before, e) {
				altered = append(altered, e)
			}
		}
	}
	return altered
}

func (d deriver) appendEntries(entries []pages.Entry, key lens.Key, body string, r *lens.Record) []pages.Entry {
	if body == "" || wire.DecodeRecord(body, r) != nil {
		return entries
	}
	if d.listsMoved && hasMoved(r) {
		entries = append(entries, pages.Entry{Key: pageKey(keyOfMoved, key.Table, key.ID), Value: present})
	}
	for i := range r.Cells {
		if c := &r.Cells[i]; slices.Contains(d.links, c.Slot) {
			entries = append(entries, pages.Entry{Key: familyKey(c.Slot, c.Value.Text()) + key.ID, Value: present})
		}
	}
	for prefix, x := range d.indexes {
		if x.Table() != key.Table {
			continue
		} else if k, v := x.Entry(key.ID, r); v != "" {
			entries = append(entries, pages.Entry{Key: prefix + k, Value: v})
		}
	}
	return entries
}
