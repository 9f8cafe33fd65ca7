package lens

import (
	"iter"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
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
