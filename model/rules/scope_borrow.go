package rules

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A formula may read other records. A device evaluates it over those that it holds, but the leader does so over the whole space, and
// writes the result into the record when an op adds to it, merges with it, or moves one of its items. So a user could create a record that
// refers to somebody else's, add 0 to such a field, and read the answer. The guards therefore judge what the leader has evaluated.

// A borrowing says from how far away a slot's value can come.
type borrowing uint8

const (
	fromOwnRecord borrowing = iota
	// fromKin is from the record's parent or children, which have its readers, or from records that everybody may read.
	fromKin
	fromStrangers
)

// noteBorrowings finds the slots of the tables with labels that formulas over other records have a say in.
func (s *Scopes) noteBorrowings() {
	s.borrowings = map[schema.Slot]borrowing{}
	catalog := s.t.Catalog()
	for _, v := range catalog.Versions() { // a formula reads only what older ones give
		for _, f := range v.Formulas {
			tb, farthest := s.tables[catalog.Slot(f.Slot).Table], fromOwnRecord
			for _, in := range f.Inputs {
				if farthest = max(farthest, s.borrowings[in.Slot], s.borrowings[in.Via], s.borrowings[in.Key]); in.Via != 0 {
					farthest = max(farthest, s.borrowingOf(tb, in))
				}
			}
			for _, slot := range catalog.Connected(f.Slot) {
				if farthest > s.borrowings[slot] {
					s.borrowings[slot] = farthest
				}
			}
			if tb != nil && farthest != fromOwnRecord {
				tb.borrows = true
			}
		}
	}
}

func (s *Scopes) borrowingOf(tb *scopedTable, in schema.Operand) borrowing {
	link := s.linkOf(in)
	isOpen := func(sc *scope) bool { return (sc.All || sc.LookUp) && len(sc.conditions) == 0 }
	if other := s.tables[link.Table]; other != nil && slices.ContainsFunc(other.scopes, isOpen) || tb != nil && tb.isKin(in, link) {
		return fromKin
	}
	return fromStrangers
}

// linkOf returns the table that an operand in other records reads, with the slot by which it finds them.
func (s *Scopes) linkOf(in schema.Operand) schema.Link {
	if in.From == schema.FromReferenced && in.Slot != 0 {
		return schema.Link{Table: s.t.Catalog().Slot(in.Slot).Table, Slot: in.Via}
	}
	return schema.Link{Table: s.t.Catalog().Slot(in.Via).Table, Slot: in.Via}
}

func (tb *scopedTable) isKin(in schema.Operand, link schema.Link) bool {
	if in.From == schema.FromReferenced {
		return link == tb.parent
	}
	return in.Key == 0 && slices.Contains(tb.children, link)
}

// Withholds reports whether a slot's formula may read records that the user cannot.
func (g *Guard) Withholds(slot schema.Slot) bool { return g.scopes.borrowings[slot] == fromStrangers }

// Evaluates notes that the leader has used the value of a slot, which may follow a formula. A field that has been written no longer does.
func (g *Guard) Evaluates(key lens.Key, slot schema.Slot) {
	if from := g.scopes.borrowings[slot]; from > g.farthest && g.followsFormula(key, slot) {
		g.farthest, g.borrower = from, key
	}
}

// noteBorrowed notes the values that the leader has written or reported in a step, such as the computed link of an orphan.
func (g *Guard) noteBorrowed(step *lens.Step) {
	if step.Effect == nil || len(g.scopes.borrowings) == 0 {
		return
	}
	for i := range step.Effect.Cells {
		g.Evaluates(step.Key, step.Effect.Cells[i].Slot)
	}
	for _, c := range step.Effect.Opened {
		for _, set := range slices.Concat(c.Lost.Sets, c.Won.Sets) {
			g.Evaluates(step.Key, set.Slot)
		}
	}
}

func (g *Guard) followsFormula(key lens.Key, slot schema.Slot) bool {
	t, record := g.scopes.t, g.Record(key)
	return !record.Exists() || slices.ContainsFunc(t.Slot(slot).Field(), func(s *lens.Slot) bool { return s.HasFormula() && !t.IsWritten(s, record.Cells) })
}
