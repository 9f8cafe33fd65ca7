package space

import (
	"iter"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A View is one space as its [Reader] sees it, with the tail merged in. What it returns is the
// caller's to keep.
type View struct {
	spaceKeys
	header
	reader  *Reader
	head    uint64
	tail    []stretch    // read when it is first needed
	pages   [8]*openPage // the last that were needed
	scratch lens.Record
	edit    wire.Edit       // scratch too
	found   []lens.Conflict // and so is this
	// arena, if it is set, holds all that the view unpacks. Nothing that it returns can then be kept.
	arena    *wire.Arena
	sweeping bool // see [View.Sweep]

	unindexed map[schema.Slot]map[string][]string // the children of each parent, by a link that has no index
}

// Space returns a view of the named space, which is empty if nobody has written to it.
func (r *Reader) Space(name string) *View {
	v := &View{spaceKeys: spaceKeys{r.shard, name}, reader: r}
	if !r.decode(v.key(kindHeader), v.header.read) {
		return v
	}
	v.head = v.sealed
	prefix := v.key(kindLog)
	r.within(prefix.clone().number(v.sealed+1), prefix.end(), func(it *pebble.Iterator) {
		if it.Last() {
			v.head = key(it.Key()).lastNumber()
		}
	})
	return v
}

// Head returns the last position in the log.
func (v *View) Head() uint64 { return v.head }

// Floor returns the position through which the log has been trimmed.
func (v *View) Floor() uint64 { return v.floor }

// Count returns how many records there are, deleted ones included.
func (v *View) Count() (records uint64) {
	v.reader.decode(v.key(kindName), func(r *wire.Reader) { records = r.Uint() })
	return records
}

// Bytes returns about how large the space is, unpacked: its records, its conflicts and its tail.
// Replicas that have folded to different positions give different answers.
func (v *View) Bytes() uint64 {
	return v.recordBytes + v.conflictBytes + v.sealedBytes - v.foldedBytes + v.looseBytes()
}

// Record returns a record, deleted or not, or nil if there is none.
func (v *View) Record(table schema.Slot, id string) *lens.Record {
	record := wire.Key{Table: table, ID: id}
	if record.Compare(wire.Key{}) <= 0 || record.Compare(wire.LastKey) >= 0 {
		return nil
	}
	page := v.pageOf(record)
	if v.merge(&v.scratch, page.body(record), page.AsOf, v.touchesOf(record), nil); v.scratch.Born == 0 {
		return nil
	}
	return v.scratch.Clone()
}

// Scan ranges over the records of a table, deleted or not, whose ids follow after, in order of id.
func (v *View) Scan(table schema.Slot, after string) iter.Seq2[string, *lens.Record] {
	return v.recordsUnder(table, recordsOf(table), after)
}

// Sweep is [View.Scan] for a whole table, which may be larger than memory. From then on the view holds only its last few pages.
func (v *View) Sweep(table schema.Slot) iter.Seq2[string, *lens.Record] {
	v.sweeping = true
	return v.Scan(table, "")
}

// Keeping makes the view a [lens.Sweeper]. Whoever keeps much must be metered, as package reads is.
func (v *View) Keeping(int) {}

// recordsUnder ranges over the records whose ids follow a prefix in the index, after one of them.
func (v *View) recordsUnder(table schema.Slot, prefix, after string) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		for id := range v.reader.indexedIDs(v.spaceKeys, prefix, after) {
			if record := v.Record(table, id); record != nil && !yield(id, record) {
				return
			}
		}
	}
}

// Children ranges over the records of a table, deleted or not, whose link slot holds parent, in
// order of id.
func (v *View) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	if v.reader.links.native[table] == link && parent != "" {
		return v.recordsUnder(table, childrenOf(link, parent), "")
	}
	ids := v.unindexedChildren(table, link, parent)
	return func(yield func(string, *lens.Record) bool) {
		for _, id := range ids {
			if !yield(id, v.Record(table, id)) {
				return
			}
		}
	}
}

// writers ranges over the writers that an author has had in the space.
func (v *View) writers(author string) iter.Seq2[Writer, progress] {
	prefix := v.key(kindWriter)
	return func(yield func(Writer, progress) bool) {
		for k, stored := range v.reader.scan(prefix.clone().text(author), nil) {
			var p progress
			w, err := readWriter(string(k[len(prefix):]))
			v.reader.fail(err)
			v.reader.fail(decode(string(stored), p.read))
			if !yield(w, p) {
				return
			}
		}
	}
}

// unindexedChildren is for a link that has no index on disk. One scan serves all the parents that a read goes on to ask about.
func (v *View) unindexedChildren(table, link schema.Slot, parent string) []string {
	if v.unindexed[link] == nil {
		byParent := map[string][]string{}
		for id, record := range v.Scan(table, "") {
			parent := strings.Clone(record.Text(link))
			byParent[parent] = append(byParent[parent], strings.Clone(id))
		}
		if v.unindexed == nil {
			v.unindexed = map[schema.Slot]map[string][]string{}
		}
		v.unindexed[link] = byParent
	}
	return v.unindexed[link][parent]
}
