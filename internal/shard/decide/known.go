package decide

import (
	"iter"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// known is the records of a work's space as the program whose edit is being lowered knew them. Its scans give the present ones.
type known struct {
	present
	cursor  lens.Cursor
	records map[lens.Key]knownRecord
}

type knownRecord struct {
	*lens.Record
	isExact bool
}

func (w *work) recollect(cursor lens.Cursor) *lower.Past {
	k := known{present{w}, cursor, map[lens.Key]knownRecord{}}
	return &lower.Past{Space: k, IsExact: func(key lens.Key) bool { return k.find(key).isExact }}
}

func (w *work) former(holder lens.Key, _ lens.Name) iter.Seq[[]lens.Cell] {
	return w.openMarks().Record(holder.Table, holder.ID).Shortened(w.stamp.Op.Writer)
}

func (w *work) departed(holder lens.Key) iter.Seq[[]lens.Cell] {
	return w.openMarks().Record(holder.Table, holder.ID).Departed
}

func (w *work) wentTo(holder lens.Key, row string) (lens.Key, bool) {
	return w.openMarks().Record(holder.Table, holder.ID).WentTo(holder.ID, row)
}

func (k known) find(key lens.Key) knownRecord {
	found, ok := k.records[key]
	if !ok {
		found.Record, found.isExact = k.resolver.Known(key, k.openMarks().Record(key.Table, key.ID), k.cursor, k.stamp.Op)
		k.records[key] = found
	}
	return found
}

func (k known) Record(table schema.Slot, id string) *lens.Record {
	return k.find(lens.Key{Table: table, ID: id}).Record
}

// Children leaves out those that have gone to another parent since, which no index finds.
func (k known) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		for id := range k.present.Children(table, link, parent) {
			if record := k.Record(table, id); record != nil && !yield(id, record) {
				return
			}
		}
	}
}
