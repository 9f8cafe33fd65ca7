package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// Suppose that forty tablets each add a photo to one array while they are offline. Each write is merged with all those
// before it, and the record keeps all forty cells: they are a chain. Whether the fortieth has lost anybody's work depends
// on every one of them, and on lenses that can be amended. If its conflicts held those cells, a chain would take space in
// proportion to the square of its length.
//
// So a write whose conflicts would be large makes a single one, of kind [Chained], which names no loser. It holds the
// record's cells as they were, and in a sequence of conflicts it leaves out those that the last such conflict of its record
// has. The losers are found when the sequence is read, in one pass over the cells (losers.go).

// A Chain is the cells of the last [Chained] conflict of one record, in some sequence of conflicts. Its zero value is
// the start of a sequence.
type Chain struct {
	cells []Cell
	since uint64 // the position of the last conflict that left out nothing
	start []Cell // cells that those are known to start with
}

// Read takes in the next conflict of the sequence. It returns false if that leaves out cells which the chain lacks.
// Those were in conflicts that have expired, and so this one has too.
func (ch *Chain) Read(c *Conflict) bool {
	if c.Kept > len(ch.cells) {
		return false
	}
	if c.Kept < len(ch.start) {
		ch.start = nil
	}
	ch.cells = append(ch.cells[:c.Kept], c.Before...)
	return true
}

// Whole returns the conflict that has just been read, with nothing left out. It is good until the next is read.
func (ch *Chain) Whole(c Conflict) Conflict {
	c.Before, c.Kept, c.Since = slices.Clip(ch.cells), 0, c.Position()
	return c
}

// Write returns a whole conflict as the next of the sequence.
func (ch *Chain) Write(c Conflict) Conflict {
	return ch.write(c, nil, func(schema.Slot) bool { return true })
}

// write is Write for a conflict whose cells come after some others, and also drops those of its own that do not matter. It does
// not look at start if it was given that very slice last time.
func (ch *Chain) write(c Conflict, start []Cell, matters func(schema.Slot) bool) Conflict {
	parts := [...][]Cell{start, c.Before}
	c.Before, c.Kept = nil, 0
	if len(start) > 0 && len(ch.start) > 0 && &start[0] == &ch.start[0] {
		parts[0], c.Kept = nil, len(start)
	}
	for _, cells := range parts {
		for i := range cells {
			switch cell := &cells[i]; {
			case !matters(cell.Slot):
			case c.Before == nil && c.Kept < len(ch.cells) && sameCell(cell, &ch.cells[c.Kept]):
				c.Kept++
			default:
				c.Before = append(c.Before, Cell{Stamp: cell.Stamp, Set: cell.Set, Merge: cell.Merge})
			}
		}
	}
	if c.Kept == 0 {
		ch.since = c.Position()
	}
	c.Since = ch.since
	ch.Read(&c)
	ch.start = start
	return c
}

func sameCell(a, b *Cell) bool {
	if a.Position != b.Position || a.Set != b.Set {
		return false
	} else if a.Merge == b.Merge || a.Merge == nil || b.Merge == nil {
		return a.Merge == b.Merge
	}
	return a.Merge.With == b.Merge.With && a.Merge.Horizon == b.Merge.Horizon && slices.Equal(a.Merge.Contested, b.Merge.Contested)
}

// Chains is a [Chain] for each record of a sequence of conflicts.
type Chains map[key]*Chain

// Of returns the chain of a conflict's record.
func (all Chains) Of(c *Conflict) *Chain {
	k := key{c.Table, c.ID}
	if all[k] == nil {
		all[k] = new(Chain)
	}
	return all[k]
}

// chained returns the one conflict that stands for all of the write's. It has the cells that a contest could read.
func (w *write) chained(cells []Cell, chains Chains) Conflict {
	c := Conflict{Kind: Chained, Table: w.op.Table, ID: w.op.ID, Won: w.cell, Before: cells[w.survey.size():], Seen: w.from.Seen, Follows: w.op.Follows}
	chain, horizon := new(Chain), max(w.era(&w.from).latest, w.from.Version)
	if chains != nil {
		chain = chains.Of(&c)
	}
	if w.cell.contested() {
		horizon = max(horizon, w.cell.Merge.Horizon)
	}
	known := func(h *hop) bool { return h.version() <= horizon }
	var waiting []schema.Slot // those with a contested cell, which need not have a lens
	if w.survey != nil {
		waiting = slices.Clone(w.survey.waiting)
	}
	for i := range c.Before {
		if cell := &c.Before[i]; cell.contested() && !slices.Contains(waiting, cell.Slot) {
			waiting = append(waiting, cell.Slot)
		}
	}
	matters := func(id schema.Slot) bool {
		s := w.slotIn(w.slot.graph, id)
		return s != nil && (w.slot.sets(s) || slices.ContainsFunc(s.route, known) || slices.Contains(waiting, s.id))
	}
	return chain.write(c, w.survey.choose(cells, matters), matters)
}

// missed reports whether the winner of a [Chained] conflict had not seen a write.
func (c *Conflict) missed(write *Stamp) bool {
	return !(&Origin{Stamp: c.Won.Stamp, Seen: c.Seen}).saw(write, c.Follows)
}

// mayHaveLost reports whether the winner of a whole [Chained] conflict had not seen one of an author's cells. A rebased
// one may conflict with a cell that it had seen.
func (c *Conflict) mayHaveLost(author string) bool {
	for i := len(c.Before) - 1; i >= 0 && (c.Before[i].Position > c.Seen || c.Won.rebased()); i-- {
		isAuthor := func(s Stamp) bool { return s.Author == author }
		if cell := &c.Before[i]; cell.Author == author || cell.Merge != nil && (isAuthor(cell.Merge.With) || slices.ContainsFunc(cell.Merge.Earlier, isAuthor)) {
			return true
		}
	}
	return false
}

// Cells returns the winner of a [Chained] conflict, and the cells that it holds.
func (c *Conflict) Cells() []*Cell {
	cells := []*Cell{&c.Won}
	for i := range c.Before {
		cells = append(cells, &c.Before[i])
	}
	return cells
}

// Blank erases a cell of a [Chained] conflict, and leaves one of no slot in its place.
func (c *Cell) Blank() { *c = Cell{Stamp: c.Stamp} }

// What a contested cell counts for besides its bytes: so much, this share of the value that it is merged with at each
// read, and a byte for each other cell of its chain, since each write looks at them all.
const (
	contestBytes = 1 << 10
	mergedShare  = 16
)

// A Size is what the cells of a record count for in its quota.
type Size struct {
	Plain     uint64 // the bytes of those that met nothing unseen
	Contested uint64 // and of the others
	Cells     uint64 // how many those are
	Largest   uint64 // the largest value that they may be merged with
	Added     uint64 // what they add to it
	Bulky     uint64 // the largest value that a further write could be merged with
}

func (s *Size) contest(set *Set) {
	s.Cells, s.Contested = s.Cells+1, s.Contested+uint64(len(set.Value)+len(set.Base))
	s.Added += uint64(max(len(set.Value)-len(set.Base.Apply(set.Value)), 0))
}

// Grow makes a size the most that it can be after an op.
func (t *Translator) Grow(size *Size, op *Op) {
	for i := range op.Sets {
		set := &op.Sets[i]
		if s := t.slot(set.Slot); s != nil && len(s.route) == 0 && t.mayContest(op, set) {
			size.Largest = max(size.Largest, size.Bulky)
		}
		if t.needsBase(op, set) {
			size.Largest = max(size.Largest, uint64(len(set.Value)))
		}
		if t.mayContest(op, set) {
			size.contest(set)
		}
	}
}

// Reaches reports whether a record has a chain, and counts with it for all of a quota.
func (s *Size) Reaches(quota uint64) bool {
	return s.Cells > 0 && s.Plain+s.Contested+s.Cells*(contestBytes+s.Cells+(s.Largest+s.Added)/mergedShare) >= quota
}
