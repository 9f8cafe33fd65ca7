package rules

import (
	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// MaxExcerptBytes bounds an excerpt, by [lens.Record.Weight], and so what a small edit can cost to judge.
const MaxExcerptBytes = 64 << 10

// A Key names a record.
type Key struct {
	Table schema.Slot
	ID    string
}

// An Excerpt is the cells of one record that the rules read. It belongs to one goroutine, and its cells never change.
type Excerpt struct {
	lens.Record
	// Oversized says that the cells are left out, for being over [MaxExcerptBytes]. The rules cannot read them.
	Oversized bool
	// Stale says that an oversized excerpt has been written to. It may have shrunk, and should be made afresh.
	Stale bool

	values []lens.Value // of the table's slots, once they have been needed
}

// Needs calls need for each existing record whose excerpt it may take to judge an op. It may name one twice.
func (b *Book) Needs(op *lens.Op, index lens.Index, need func(Key)) {
	if tb := b.tables[op.Table]; tb != nil {
		tb.needs(op.ID, index, need)
		if parent, moves := tb.parentIn(op); moves {
			tb.parent.needs(parent, index, need)
		}
	}
}

func (tb *table) needs(id string, index lens.Index, need func(Key)) {
	for ; id != "" && exists(index.Status(tb.slot, id)); tb, id = tb.parent, index.Parent(tb.slot, id, tb.link) {
		if len(tb.slots) > 0 {
			need(Key{tb.slot, id})
		}
		if tb.parent == nil {
			return
		}
	}
}

func exists(status lens.Status) bool { return status == lens.Live || status == lens.Deleted }

// parentIn returns the parent that an op gives its record, if the rules follow that link.
func (tb *table) parentIn(op *lens.Op) (id string, given bool) {
	for _, set := range op.Sets {
		if tb.parent != nil && set.Slot == tb.link {
			return set.Value.Text(), true
		}
	}
	return "", false
}
