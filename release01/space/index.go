package space

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A space's index is a sorted map. It has an entry for each record, with what a verdict needs to know of it, and one
// for each record that has a parent, under that parent.
//
// A compaction costs about as much for a key as for 300 bytes, and new ids fall among the old, so a key for each entry
// would have the store rewrite millions of keys every minute. Instead Apply writes each change to the index as a row, and a
// fold packs the rows into blocks of a few hundred entries. A reader lays the rows over the blocks.
//
// A row's key ends with the next position of the space's log. A fold takes only the rows of positions that the log has
// reached, which Apply will never write again, so the two need no lock.

const (
	// indexBlockBytes is about the size of a block. Looking up one entry reads half of that.
	indexBlockBytes = 4 << 10
	// The last block is stored under lastIndexKey, which follows every entry. The others are under their own last keys.
	lastIndexKey = "\xff"
)

// The first byte of a key in the index.
const (
	indexChild  = 'c' // link slot, parent id, child id -> nothing
	indexRecord = 'r' // table, id -> indexed
)

func recordsOf(table schema.Slot) string { return string(wire.AppendUint([]byte{indexRecord}, table)) }

func childrenOf(link schema.Slot, parent string) string {
	return string(wire.AppendString(wire.AppendUint([]byte{indexChild}, link), parent))
}

// indexed is what the index holds for a record: all that a verdict needs to know of it.
type indexed struct {
	deletedAt uint64 // the position of its delete, or 0 if it is live
	parent    string // in its table's native link, if it has one
}

func (x *indexed) append(b []byte) []byte {
	return append(wire.AppendUint(b, x.deletedAt), x.parent...)
}
func (x *indexed) read(r *wire.Reader) { x.deletedAt, x.parent = r.Uint(), r.Rest() }

// A row's value is rowPresent and the entry's value, or is empty if the entry has been removed.
const rowPresent = 1

// putIndexed writes a record's entry. It was under a parent, or under "" if it is new.
func (s *state) putIndexed(record wire.Key, now indexed, was string) {
	s.setIndexRow(recordsOf(record.Table)+record.ID, now.append([]byte{rowPresent}))
	s.reparent(record, was, now.parent)
}

// dropIndexed removes the entries of a record that was under a parent.
func (s *state) dropIndexed(record wire.Key, was string) {
	s.setIndexRow(recordsOf(record.Table)+record.ID, nil)
	s.reparent(record, was, "")
}

func (s *state) reparent(record wire.Key, was, now string) {
	native := s.machine.links.Load().native[record.Table]
	if was != now && was != "" {
		s.setIndexRow(childrenOf(native, was)+record.ID, nil)
	}
	if was != now && now != "" {
		s.setIndexRow(childrenOf(native, now)+record.ID, []byte{rowPresent})
	}
}

func (s *state) setIndexRow(entry string, value []byte) {
	s.machine.set(s.key(kindIndexRow).escaped(entry).rest(escapedEnd).number(s.head+1), value)
}

// readIndexRow takes apart what follows the space in a row's key.
func readIndexRow(rest key) (entry string, position uint64, ok bool) {
	if len(rest) < 8 {
		return "", 0, false
	}
	entry, ok = strings.CutSuffix(string(rest[:len(rest)-8]), escapedEnd)
	return strings.ReplaceAll(entry, escapedZero, "\x00"), rest.lastNumber(), ok && entry < lastIndexKey
}

// indexRows steps through the entries that have rows, and shows the latest row of each.
type indexRows struct {
	reader *Reader
	it     *pebble.Iterator
	skip   int // bytes of a key, up to the end of its space

	more         bool
	entry, value string
}

// withIndexRows lends f the rows of the entries that have a prefix, from one of them on.
func (r *Reader) withIndexRows(s spaceKeys, prefix, from string, f func(*indexRows)) {
	all := s.key(kindIndexRow)
	r.within(all.clone().escaped(from), all.clone().escaped(prefix).end(), func(it *pebble.Iterator) {
		rows := indexRows{reader: r, it: it, skip: len(all)}
		it.First()
		rows.next()
		f(&rows)
	})
}

func (rows *indexRows) next() {
	for rows.more = false; rows.it.Valid() && rows.reader.err == nil; rows.it.Next() {
		entry, _, ok := readIndexRow(rows.it.Key()[rows.skip:])
		if !ok {
			rows.reader.fail(unreadable(wire.ErrMalformed))
		} else if rows.more && entry != rows.entry {
			return
		}
		value, _ := rows.reader.value(rows.it, true)
		rows.more, rows.entry, rows.value = true, entry, string(value)
	}
}

// layOver gives yield some packed entries, as the rows up to the last of them have changed them. If that is the
// end of a range, it goes on to the rows through that key. It reports whether yield wants more.
func (rows *indexRows) layOver(packed iter.Seq2[string, string], through string, yield func(entry, value string) bool) bool {
	rowsThrough := func(entry string) (replaced, wanted bool) {
		for ; rows.more && rows.entry <= entry; rows.next() {
			if replaced = rows.entry == entry; rows.value != "" && !yield(rows.entry, rows.value[1:]) {
				return replaced, false
			}
		}
		return replaced, true
	}
	for entry, value := range packed {
		if replaced, wanted := rowsThrough(entry); !wanted || !replaced && !yield(entry, value) {
			return false
		}
	}
	_, wanted := rowsThrough(through)
	return wanted
}

// A block holds, for each entry: how many bytes of its key are those of the one before, the rest of its key, and its value.

// eachInBlock gives yield the entries of a block, and reports whether it wants more. Each is valid until the next.
func eachInBlock(r *wire.Reader, yield func(entry, value string) bool) bool {
	entry := make([]byte, 0, keyRoom)
	for r.More() {
		shared, rest, value := r.Uint(), r.Text(), r.Text()
		if shared > uint64(len(entry)) || rest <= wire.Freeze(entry[shared:]) {
			r.Fail()
			break
		}
		if entry = append(entry[:shared], rest...); !yield(wire.Freeze(entry), value) {
			return false
		}
	}
	return true
}

// entriesIn ranges over the entries of a stored block.
func (r *Reader) entriesIn(block []byte) iter.Seq2[string, string] {
	return func(yield func(entry, value string) bool) {
		in := wire.NewReader(wire.Freeze(block))
		if eachInBlock(&in, yield); in.Err() != nil {
			r.fail(unreadable(in.Err()))
		}
	}
}

// index ranges over the entries of a space's index that have a prefix, from one of them on. Each is valid until the next.
func (r *Reader) index(s spaceKeys, prefix, from string) iter.Seq2[string, string] {
	packed := func(yield func(entry, value string) bool) {
		blocks := s.key(kindIndexBlock)
		for _, block := range r.scan(blocks, blocks.clone().rest(from)) {
			for entry, value := range r.entriesIn(block) {
				if entry >= from && (!strings.HasPrefix(entry, prefix) || r.err != nil || !yield(entry, value)) {
					return
				}
			}
		}
	}
	return func(yield func(entry, value string) bool) {
		r.withIndexRows(s, prefix, from, func(rows *indexRows) { rows.layOver(packed, lastIndexKey, yield) })
	}
}

// indexedIDs ranges over the ids that follow a prefix in a space's index, after one of them.
func (r *Reader) indexedIDs(s spaceKeys, prefix, after string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for entry := range r.index(s, prefix, prefix+after+"\x00") {
			if !yield(strings.Clone(entry[len(prefix):])) {
				return
			}
		}
	}
}

// lookUp reads one record's entry in a space's index.
func (r *Reader) lookUp(s spaceKeys, record wire.Key) (x indexed, found bool) {
	wanted := recordsOf(record.Table) + record.ID
	for entry, value := range r.index(s, wanted, wanted) {
		if found = entry == wanted; found {
			r.fail(decode(strings.Clone(value), x.read))
		}
		break
	}
	return x, found
}

// lookUpAll is lookUp for many records. It reads on from one to the next while they lie close together, so it decodes a block
// once for all that are in it.
func (r *Reader) lookUpAll(s spaceKeys, records []wire.Key) map[wire.Key]indexed {
	const far = 64 // entries: to pass more costs about as much as to seek
	found, named := make(map[wire.Key]indexed, len(records)), make(map[string]wire.Key, len(records))
	for _, record := range records {
		named[recordsOf(record.Table)+record.ID] = record
	}
	for wanted := slices.Sorted(maps.Keys(named)); len(wanted) > 0; {
		passed := 0
		for entry, value := range r.index(s, string(indexRecord), wanted[0]) {
			for passed++; len(wanted) > 0 && wanted[0] <= entry; wanted, passed = wanted[1:], 0 {
				if x := (indexed{}); wanted[0] == entry {
					r.fail(decode(strings.Clone(value), x.read))
					found[named[entry]] = x
				}
			}
			if len(wanted) == 0 || passed > far {
				break
			}
		}
		if passed <= far {
			break // all have been found, or the index has ended
		}
	}
	return found
}

// packIndex moves the index's rows into its blocks. If they are too many for one commit, the next fold finds the rest.
//
// A block may take in a row that is too new to be deleted. That does no harm, since the row goes on hiding the entry.
func (w *rewrite) packIndex() {
	limit, packedThrough := w.batch.Len()+rewriteBytes, ""
	w.reader.withIndexRows(w.spaceKeys, "", "", func(rows *indexRows) {
		for rows.more && w.batch.Len() < limit && w.reader.err == nil {
			packedThrough = w.packBlock(rows)
		}
	})
	prefix := w.key(kindIndexRow)
	for k := range w.reader.scan(prefix, nil) {
		if entry, position, _ := readIndexRow(k[len(prefix):]); entry > packedThrough {
			break
		} else if position <= w.head {
			w.delete(k)
		}
	}
}

// packBlock replaces the block in whose range the next row falls, and returns the end of that range.
func (w *rewrite) packBlock(rows *indexRows) (through string) {
	prefix, through := w.key(kindIndexBlock), lastIndexKey
	var old []byte
	for k, stored := range w.reader.scan(prefix, prefix.clone().rest(rows.entry)) {
		through, old = string(k[len(prefix):]), append(old, stored...)
		w.delete(k)
		break
	}
	block, last := w.buffer[:0], make([]byte, 0, keyRoom)
	// A block that has outgrown its size is cut in half. To cut it at that size would leave a sliver.
	most := 2 * indexBlockBytes
	if len(old) > indexBlockBytes {
		most = (len(old) + 1) / 2
	}
	rows.layOver(w.reader.entriesIn(old), through, func(entry, value string) bool {
		if len(block) >= most {
			w.set(prefix.clone().rest(wire.Freeze(last)), block)
			block, last, most = block[:0], last[:0], indexBlockBytes
		}
		shared := 0
		for shared < min(len(last), len(entry)) && last[shared] == entry[shared] {
			shared++
		}
		block = wire.AppendString(wire.AppendString(wire.AppendUint(block, shared), entry[shared:]), value)
		last = append(last[:shared], entry[shared:]...)
		return true
	})
	if w.buffer = block; through == lastIndexKey {
		last = append(last[:0], lastIndexKey...)
	}
	if len(block) > 0 {
		w.set(prefix.clone().rest(wire.Freeze(last)), block)
	}
	return through
}
