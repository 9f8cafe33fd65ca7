package space

import (
	"encoding/binary"
	"encoding/json"
	"iter"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A file outlives the value that named it. Once a photo has been replaced, or its record has moved away, only the log
// says whose photo it was. So before a replica trims an entry, it stores a mention of each file that the entry names.
// Replicas trim at different times, but an erasure reads both the log and the mentions, and so finds the same files on each.
//
// The log does not hold a rejected edit, or an op that has followed its record to another space, so Apply stores their
// mentions. It also stores a lineage for each child that goes, so that erasing the parent still reaches the child's files.

// A fileFinder returns the hashes of the files that some encoded values name.
type fileFinder func(encoded string) []string

// finding returns a finder of references, and of those bare hashes that may be of a space's files, since a lens can make a
// reference of one. It passes over a long run of hexadecimal digits, in which every place would have to be looked up.
func finding(has func(hash string) bool) fileFinder {
	return func(encoded string) []string {
		hashes := schema.HashesOfRefs(encoded)
		schema.EachLoneHash(encoded, func(hash string) {
			if has(hash) {
				hashes = append(hashes, hash)
			}
		})
		slices.Sort(hashes)
		return slices.Compact(hashes)
	}
}

func (s *state) mayHaveFile(hash string) bool {
	if s.machine.links.Load().files {
		return true
	}
	var row File
	if stored, found := s.get(s.fileKey(fileRowKey).rest(hash)); found {
		_ = decode(stored, row.read) // the next command on the file reports a row that is malformed
	}
	return row.Generation != 0
}

// A mention says that the edit at a position gave a file to one slot of a record.
type mention struct {
	position uint64
	hash     string
	slot     schema.Slot
	record   wire.Key // its table is 0 if the edit was too wrong to say
	bare     bool     // it gave only a hash, which names a file only if the space has one by it
}

// value returns what its row holds. The time is 0 unless the log has had the edit.
func (m mention) value(time uint64) []byte {
	return wire.AppendBool(wire.AppendUint(nil, time), m.bare)
}

func readMention(r *wire.Reader) (time uint64, bare bool) {
	if r.More() {
		time = r.Uint()
	}
	return time, r.More() && r.Bool()
}

// mentionBytes is the size of a mention in a key, without the record's id.
const mentionBytes = 8 + schema.HashDigits + 4 + 4

func (s spaceKeys) mentionKey(m mention) key {
	return s.key(kindMention).number(m.position).rest(m.hash).slot(m.slot).record(m.record)
}

func isMention(rest string) bool {
	return len(rest) >= mentionBytes && schema.IsHash(rest[8:][:schema.HashDigits])
}

func (v *View) mentions() iter.Seq[mention] {
	return func(yield func(mention) bool) {
		prefix := v.key(kindMention)
		for k, stored := range v.reader.scan(prefix, nil) {
			rest := k[len(prefix):]
			if !isMention(string(rest)) {
				v.reader.fail(unreadable(wire.ErrMalformed))
				return
			}
			hash, field := rest[8:][:schema.HashDigits], rest[8+schema.HashDigits:]
			_, bare := readMention(new(wire.NewReader(string(stored))))
			if !yield(mention{binary.BigEndian.Uint64(rest), string(hash), schema.Slot(binary.BigEndian.Uint32(field)), field.recordKey(4), bare}) {
				return
			}
		}
	}
}

func (find fileFinder) mentionsIn(ops []lens.Op, position uint64, f func(mention)) {
	eachWrite(ops, func(record wire.Key, set lens.Set) {
		isBare := bareIn(string(set.Value))
		for _, hash := range find(string(set.Value)) {
			f(mention{position, hash, set.Slot, record, isBare(hash)})
		}
	})
}

// bareIn returns a function that reports whether some encoded values have no whole reference with a hash.
func bareIn(encoded string) func(hash string) bool {
	refs := slices.Sorted(slices.Values(schema.HashesOfRefs(encoded)))
	return func(hash string) bool {
		_, found := slices.BinarySearch(refs, hash)
		return !found
	}
}

func (s *state) keepMention(m mention) { s.machine.set(s.mentionKey(m), m.value(0)) }

// keepTraces stores the mentions and lineages of a rejected edit whose content the space is dropping. Nothing has
// checked that content, so it passes over whatever has an id that no record can have.
func (s *state) keepTraces(kept *Kept) {
	var edit wire.Edit
	var ops []any
	find := finding(s.mayHaveFile)
	if edit.Decode(kept.Body) == nil {
		find.mentionsIn(edit.Ops, kept.Position, func(m mention) {
			if lens.IsID(m.record.ID) {
				s.keepMention(m)
			}
		})
		for i := range edit.Ops {
			for _, parent := range s.machine.links.Load().parentsIn(&edit.Ops[i]) {
				if lens.IsID(parent.ID) && lens.IsID(edit.Ops[i].ID) {
					s.keepLineage(lineage{kept.Position, false, parent, recordOf(&edit.Ops[i])})
				}
			}
		}
	} else if find(kept.JSON) != nil && json.Unmarshal([]byte(kept.JSON), &ops) == nil {
		isBare := bareIn(kept.JSON)
		slots := slotsByName(s.machine.catalog().Version(kept.Version))
		for _, op := range ops {
			own := fewIDsIn(op)
			find.eachNamedFile(op, "", nil, func(hash, name string, item []string) {
				for _, id := range slices.Concat(own, item) {
					s.keepMention(mention{kept.Position, hash, 0, wire.Key{ID: id}, isBare(hash)})
				}
				for _, slot := range slots[name] {
					s.keepMention(mention{kept.Position, hash, slot, wire.Key{}, isBare(hash)})
				}
			})
		}
	}
}

// fewIDsIn is idsIn, but with one spelling of each name: that in lower case, if it is there. Each id costs a row for each file.
func fewIDsIn(item any) []string {
	object, _ := item.(map[string]any)
	var id, parent string
	for name := range object {
		if strings.EqualFold(name, "id") {
			id = max(id, name)
		} else if strings.EqualFold(name, "parent") {
			parent = max(parent, name)
		}
	}
	return idsIn(map[string]any{id: object[id], parent: object[parent]})
}

// eachNamedFile gives f each file in an HTTP writer's JSON, with its key and the ids of the innermost item around it.
func (find fileFinder) eachNamedFile(v any, name string, item []string, f func(hash, name string, item []string)) {
	switch v := v.(type) {
	case string:
		for _, hash := range find(v) {
			f(hash, name, item)
		}
	case []any:
		for _, each := range v {
			find.eachNamedFile(each, name, item, f)
		}
	case map[string]any:
		if ids := fewIDsIn(v); ids != nil {
			item = ids
		}
		for name, each := range v {
			find.eachNamedFile(each, name, item, f)
		}
	}
}

// A lineage says that a record was below another when it expired, or that a rejected edit would have put it there.
type lineage struct {
	position       uint64
	expired        bool
	parent, record wire.Key
}

func (s *state) keepLineage(l lineage) {
	s.machine.set(l.record.Append(l.parent.Append(wire.AppendBool(wire.AppendUint(s.key(kindLineage), l.position), l.expired))), nil)
}

// eachWrite gives f every value that some ops hold, with those of rejected ops and of records that have moved.
func eachWrite(ops []lens.Op, f func(wire.Key, lens.Set)) {
	cells := func(record wire.Key, cells ...lens.Cell) {
		for _, cell := range cells {
			f(record, cell.Set)
		}
	}
	for _, op := range ops {
		for _, set := range op.Sets {
			f(recordOf(&op), set)
		}
		if eachWrite(op.Refused, f); op.Carried == nil {
			continue
		}
		cells(recordOf(&op), op.Carried.Cells...)
		for _, c := range op.Carried.Conflicts {
			cells(placeOf(&c).record, c.Lost, c.Won)
			cells(placeOf(&c).record, c.Before...)
			eachWrite(c.Work, f)
		}
	}
}

func (w *rewrite) redactMentions(x *redaction) (finished bool) {
	for m := range w.mentions() {
		if !x.mention(m) {
			continue
		} else if !w.hasRoom() {
			return false
		}
		w.delete(w.mentionKey(m))
	}
	return true
}
