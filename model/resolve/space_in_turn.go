package resolve

import (
	"iter"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A spaceInTurn is a [lens.Source] of a space without the ops that have overtaken a returning one.
type spaceInTurn struct {
	now  *decision
	turn field.Rank
}

func (s spaceInTurn) isLater(by *field.Actor) bool {
	return by.Op.Writer != s.now.by.Op.Writer && s.turn.Before(by.Turn())
}

// of returns a record that exists, without the cells of those ops.
func (s spaceInTurn) of(table schema.Slot, r *Record) *lens.Record {
	then, isOvertaken := &lens.Record{Home: r.Home, Born: r.Born, Arrived: r.Arrived, Cells: r.start()}, false
	for _, raw := range r.entries(0) {
		if raw.kind() != stepEntry {
			continue
		} else if e := raw.decode(); e.op != nil && s.isLater(e.actor()) {
			isOvertaken = true
		} else {
			then.Cells = s.now.t.Prune(table, e.appendCells(then.Cells))
		}
	}
	if !isOvertaken {
		return &r.Record
	}
	return then
}

func (s spaceInTurn) Record(table schema.Slot, id string) *lens.Record {
	r := s.now.record(lens.Key{Table: table, ID: id})
	if r.Public() == nil || s.isLater(s.now.creatorOf(r)) {
		return nil
	}
	return s.of(table, r)
}

func (s spaceInTurn) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		for _, id := range s.now.children(table, link, parent) {
			if r := s.Record(table, id); r != nil && r.Text(link) == parent && !yield(id, r) {
				return
			}
		}
	}
}
