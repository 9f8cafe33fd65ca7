package store

import (
	"iter"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
)

// An Overlay is writes to the rows of one space, which a reader lays over older rows. The zero overlay is empty.
type Overlay struct {
	tree *btreemap.BTreeMap[string, write]
}

type write struct {
	value   string
	deleted bool
}

const overlayDegree = 8

// Write puts or deletes a row. It keeps the strings.
func (o *Overlay) Write(row command.Row) {
	if o.tree == nil {
		o.tree = btreemap.NewWithFreeList(overlayDegree, strings.Compare, noFreeList)
	}
	o.tree.ReplaceOrInsert(row.Key, write{row.Value, row.Deleted})
}

// noFreeList spares each small tree a list of its own.
var noFreeList = btreemap.NewFreeList[string, write](0)

// Get returns the write to a key, if there is one.
func (o *Overlay) Get(key string) (row command.Row, ok bool) {
	if o.tree == nil {
		return row, false
	}
	_, w, ok := o.tree.Get(key)
	return command.Row{Key: key, Value: w.value, Deleted: w.deleted}, ok
}

// Len returns how many keys have a write.
func (o *Overlay) Len() int {
	if o.tree == nil {
		return 0
	}
	return o.tree.Len()
}

// All ranges over the writes in order of key.
func (o *Overlay) All(yield func(command.Row) bool) {
	if o.tree != nil {
		o.tree.AscendFunc(btreemap.Min[string](), btreemap.Max[string](), func(key string, w write) bool {
			return yield(command.Row{Key: key, Value: w.value, Deleted: w.deleted})
		})
	}
}

// clone is quick, and either overlay can then change without the other.
func (o *Overlay) clone() Overlay {
	if o.tree == nil {
		return Overlay{}
	}
	return Overlay{o.tree.Clone()}
}

// first returns the first write within a bound whose key has a prefix.
func (o *Overlay) first(from btreemap.LowerBound[string], prefix string) (key string, w write, ok bool) {
	o.tree.AscendFunc(from, btreemap.Max[string](), func(k string, found write) bool {
		key, w, ok = k, found, strings.HasPrefix(k, prefix)
		return false
	})
	return key, w, ok
}

// Over returns older rows as the overlay has changed them. Both are those with a prefix, from a key on. The loop may delete or
// replace the row that it is at.
func (o *Overlay) Over(older iter.Seq2[string, string], prefix, from string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		if o.tree == nil {
			older(yield)
			return
		}
		key, w, more := o.first(btreemap.GE(from), prefix)
		next := func() bool {
			wanted := w.deleted || yield(key, w.value)
			key, w, more = o.first(btreemap.GT(key), prefix)
			return wanted
		}
		for k, value := range older {
			replaced := false
			for more && key <= k {
				if replaced = key == k; !next() {
					return
				}
			}
			if !replaced && !yield(k, value) {
				return
			}
		}
		for more && next() {
		}
	}
}
