package lens

import (
	"iter"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An Overlay is a [Space] in which the records of Top take the place of those under it.
type Overlay struct {
	Under Space
	Top   *State
}

// Record implements [Source].
func (o Overlay) Record(table schema.Slot, id string) *Record {
	if r := o.Top.Record(table, id); r != nil {
		return r
	}
	return o.Under.Record(table, id)
}

// Children implements [Source].
func (o Overlay) Children(table, link schema.Slot, parent string) iter.Seq2[string, *Record] {
	children := maps.Collect(o.Under.Children(table, link, parent))
	maps.DeleteFunc(children, func(id string, _ *Record) bool { return o.Top.Record(table, id) != nil })
	maps.Insert(children, o.Top.Children(table, link, parent))
	return maps.All(children)
}

// Scan implements [Space].
func (o Overlay) Scan(table schema.Slot, after string) iter.Seq2[string, *Record] {
	records := maps.Collect(o.Under.Scan(table, after))
	maps.Insert(records, o.Top.Records(table))
	return inOrder(records, after)
}

// Sweep implements [Sweeper].
func (o Overlay) Sweep(table schema.Slot) iter.Seq2[string, *Record] {
	return func(yield func(string, *Record) bool) {
		for id, r := range sweep(o.Under, table) {
			if o.Top.Record(table, id) == nil && !yield(id, r) {
				return
			}
		}
		o.Top.Scan(table, "")(yield)
	}
}

// Keeping implements [Sweeper].
func (o Overlay) Keeping(bytes int) { keeping(o.Under, bytes) }

func inOrder(records map[string]*Record, after string) iter.Seq2[string, *Record] {
	return func(yield func(string, *Record) bool) {
		for _, id := range slices.Sorted(maps.Keys(records)) {
			if id > after && !yield(id, records[id]) {
				return
			}
		}
	}
}

// Get returns one record of a collection, a composite or a list as a version sees it, or nil if it does not.
func (t *Translator) Get(version uint32, collection, id string, src Space) (map[string]any, []Untranslated) {
	if sh := t.ShapeNamed(version, collection); sh != nil {
		return t.Document(version, sh.Identity(), id, src.Record(sh.Slot, id), src)
	}
	row, _ := t.Row(version, collection, id, src)
	return row.Document, row.Untranslated
}

// List returns the records that a version sees in a collection, a composite or a list, in order of id.
func (t *Translator) List(version uint32, collection string, src Space) []map[string]any {
	docs := []map[string]any{}
	if sh := t.ShapeNamed(version, collection); sh != nil {
		for id, r := range src.Scan(sh.Slot, "") {
			if doc, _ := t.Document(version, sh.Identity(), id, r, src); doc != nil {
				docs = append(docs, doc)
			}
		}
	}
	for _, row := range t.Rows(version, collection, src) {
		docs = append(docs, row.Document)
	}
	return docs
}
