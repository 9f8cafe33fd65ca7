package stored

import (
	"cmp"
	"encoding/json"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/internal/pages"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A head says what the pages hold besides records. It is stored in front of their directory.
type head struct {
	// Links are those whose children are listed.
	Links []schema.Slot `json:"links,omitempty"`
	// Signature is that of the [Indexer] which made the indexes.
	Signature string `json:"signature,omitempty"`
	// Indexes are in order of their last use.
	Indexes []index `json:"indexes,omitempty"`
}

func (h head) clone() head { return head{slices.Clone(h.Links), h.Signature, slices.Clone(h.Indexes)} }

// A Writer takes what a space has to store. Nil deletes. All that one call of [Records.Save] or [Records.Pack] gives must be committed together.
type Writer interface {
	// Loose is given an empty body for a record that has gone, and is still in the pages.
	Loose(key lens.Key, body []byte)
	Batch(number uint64, data []byte)
	Page(number uint32, data []byte)
	Head(data []byte)
}

// LoadHead takes what [Writer.Head] was given. It comes before the loose records.
func (s *Records) LoadHead(data []byte) error {
	var h head
	r := wire.NewReader(string(data))
	if err := json.Unmarshal([]byte(r.Text()), &h); err != nil {
		return err
	}
	packed, err := pages.Open(r.Rest(), s.read)
	if err == nil {
		s.head, s.packed = h, packed
	}
	return err
}

// LoadConflict gives a record one of its conflicts, which the caller stores itself.
func (s *Records) LoadConflict(key lens.Key, c lens.Conflict) {
	all := append(s.conflicts[key], c)
	for i := len(all) - 1; i > 0 && all[i-1].Position() > all[i].Position(); i-- {
		all[i-1], all[i] = all[i], all[i-1]
	}
	s.conflicts[key] = all
}

// Pages ranges over the numbers of the pages that are in use.
func (s *Records) Pages() iter.Seq[uint32] { return s.packed.Numbers }

// HasPages reports whether any record is packed.
func (s *Records) HasPages() bool { return !s.packed.IsEmpty() }

func (s *Records) deleteReplaced(w Writer) {
	if s.replaced != nil && !s.replaced.IsEmpty() {
		s.replaced.Clear(w.Page)
		w.Head(nil)
	}
	s.replaced, s.packed.Beside = nil, nil
}

// Pack moves at most so many loose records into the pages, and saves the rest. No old value of theirs stays in any page.
func (s *Records) Pack(w Writer, indexer Indexer, most int) {
	s.encodeChanged()
	s.deleteReplaced(w)
	s.moveToPages(w.Page, indexer, most)
	if len(s.loose) < fewRecords {
		s.dissolveBatches(w)
	}
	s.Save(w, math.MaxInt) // a new batch would leave the old values under their keys
	s.saveHead(w)
}

func (s *Records) moveToPages(w pages.Writer, indexer Indexer, most int) {
	s.renewIndexes(w, indexer)
	s.listNewLinks(w)
	keys := slices.SortedFunc(maps.Keys(s.loose), func(a, b lens.Key) int { return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.ID, b.ID)) })
	keys = keys[:min(most, len(keys))]
	changes := make([]change, len(keys))
	for i, key := range keys {
		changes[i] = change{key, s.packedBody(key), s.loose[key]}
		s.unsaved[key] = true
		s.dropLoose(key)
	}
	entries := deriver{s.head.Links, s.compileIndexes(indexer), true}.derive(changes)
	for _, c := range changes {
		entries = append(entries, pages.Entry{Key: pageKey(keyOfRecord, c.Table, c.ID), Value: c.after})
	}
	s.packed.Apply(entries, w)
	if s.families = nil; len(s.loose) == 0 {
		s.loose = map[lens.Key]string{} // a map never shrinks
	}
}

func (s *Records) saveHead(w Writer) {
	if s.isSpilled = false; s.packed.IsEmpty() {
		w.Head(nil)
		return
	}
	text, _ := json.Marshal(s.head) // it is a plain struct
	w.Head(s.packed.AppendDirectory(wire.AppendString(nil, string(text))))
}

func (s *Records) newLinks() (links []schema.Slot) {
	for _, v := range s.translator.Catalog().Versions() {
		for i := range v.Slots {
			if slot := schema.MakeSlot(v.Number, i); s.translator.IsLink(slot) && !slices.Contains(s.head.Links, slot) {
				links = append(links, slot)
			}
		}
	}
	return links
}

func (s *Records) listNewLinks(w pages.Writer) {
	if links := s.newLinks(); len(links) > 0 {
		s.deriveFromPacked(w, keyOfRecord, deriver{links: links})
		s.head.Links = append(s.head.Links, links...)
	}
}

// deriveFromPacked adds the entries of all the packed records whose keys have a prefix.
func (s *Records) deriveFromPacked(w pages.Writer, prefix string, d deriver) {
	const recordsAtOnce = 2048
	var entries []pages.Entry
	var some []change
	for key, body := range s.packed.Range(prefix, "") {
		if some = append(some, change{Key: recordOf(key), after: body}); len(some) == recordsAtOnce {
			entries, some = append(entries, d.derive(some)...), some[:0]
		}
	}
	s.packed.Apply(append(entries, d.derive(some)...), w)
}
