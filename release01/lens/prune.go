package lens

import "slices"

// stackWords is how many 64-bit words of slots pruning handles without allocating.
const stackWords = 16

// longChain is how many cells a record must have before it pays to prune only its end.
const longChain = 32

// Apply applies an op that has been decided as applied. index is the op's place in its edit. It
// appends to conflicts each cell that the op's author had not seen, and whose slot the op sets
// directly or through lenses. [Translator.Expand] and [Translator.Merged] say which of them to show.
//
// Apply changes r.Cells in place. It runs no lens, and its result is the same under every later catalog.
func (t *Translator) Apply(r *Record, op *Op, index int, from *Origin, conflicts []Conflict) []Conflict {
	return t.ApplyInSequence(r, op, index, from, nil, conflicts)
}

// ApplyInSequence is Apply for one of many ops whose conflicts are kept together. A [Chained] conflict is then not whole,
// but the next of a sequence. With no chains, it is whole.
func (t *Translator) ApplyInSequence(r *Record, op *Op, index int, from *Origin, chains Chains, conflicts []Conflict) []Conflict {
	return t.apply(r, op, index, from, listing{chains: chains}, conflicts)
}

// Update is Apply for a caller that has no use for the conflicts. It is quicker on a long chain.
func (t *Translator) Update(r *Record, op *Op, index int, from *Origin) {
	t.apply(r, op, index, from, listing{unwanted: true}, nil)
}

// A listing says what becomes of the chained conflicts of an op.
type listing struct {
	chains   Chains
	unwanted bool
	survey   *survey // of the record's cells
}

func (t *Translator) apply(r *Record, op *Op, index int, from *Origin, list listing, conflicts []Conflict) []Conflict {
	sets := op.Sets
	switch op.Kind {
	case Create:
		r.noteRemade(op)
		if r.identify(op, from); r.Born == 0 {
			r.Born = from.Position*MaxOps + uint64(index)
		} else {
			sets = t.createAgain(r.Cells, sets)
		}
	case Delete:
		r.Deleted, r.Deletion = true, from.Stamp
		return t.deletion(r, op, from, conflicts)
	case Restore:
		r.Deleted, r.Deletion = false, Stamp{}
	case Purge:
		*r = Record{}
	case Arrive:
		*r = *op.Carried.Clone()
		r.Arrived = from.Position
	case Refuse:
		return refusal(r, op, from, conflicts)
	}
	if op.Kind == Create {
		sets = t.pinsLast(sets)
	} else if slices.ContainsFunc(sets, t.isPin) { // see [Translator.RestOfCreate]
		sets = t.pinsLast(t.createAgain(r.Cells, sets))
	}
	var lensed *graph
	atEnd := true // no cell has been absorbed, but for the last
	r.Cells = slices.Grow(r.Cells, len(sets))
	for i := range sets {
		had := len(r.Cells)
		follows := had > 0 && r.Cells[had-1].Slot == sets[i].Slot
		if index >= leastTail { // a short edit would gain nothing
			r.survey = r.survey.resurvey(r.Cells, from)
			list.survey = r.survey
		}
		r.Cells, conflicts = t.join(r.Cells, &sets[i], op, index, from, list, conflicts)
		atEnd = atEnd && (len(r.Cells) > had || follows)
		if s := t.slot(sets[i].Slot); s != nil && len(s.route) > 0 {
			lensed = s.graph
		} else if s != nil && !r.Cells[len(r.Cells)-1].contested() {
			r.Cells = t.dropOverwritten(r.Cells, s)
		}
	}
	if lensed != nil && atEnd && len(r.Cells) > longChain {
		r.Cells = t.pruneEnd(lensed, r.Cells, len(sets))
	} else if lensed != nil {
		r.Cells = t.prune(lensed, r.Cells)
	}
	return conflicts
}

// dropOverwritten is a short cut through pruning, for a plain write to a slot that no lens touches. Its
// previous cell dies, and any that this was merged with, unless a cell from a later catalog may have read them.
func (t *Translator) dropOverwritten(cells []Cell, s *slot) []Cell {
	last := len(cells) - 2
	for last >= 0 && cells[last].Slot != s.id {
		last--
	}
	if last < 0 || slices.ContainsFunc(cells[last+1:], func(c Cell) bool { return t.slot(c.Slot) == nil }) {
		return cells
	}
	if cells[last].contested() {
		written := cells[len(cells)-1]
		return append(slices.DeleteFunc(cells, func(c Cell) bool { return c.Slot == s.id }), written)
	}
	return slices.Delete(cells, last, last+1)
}

// prune drops each cell on which no slot of any version depends. Walking backwards, wanted is the
// slots whose present value is still read later: at first, all of them.
func (t *Translator) prune(g *graph, cells []Cell) []Cell {
	var stack [stackWords]uint64
	wanted := resize(slotSet(stack[:]), g.words())
	wanted.fill()
	for i := len(cells) - 1; i >= 0; i-- {
		if s := t.slotIn(g, cells[i].Slot); s == nil {
			wanted.fill() // a cell from a later catalog may have read anything
		} else if !t.rewind(wanted, s, &cells[i]) {
			cells = slices.Delete(cells, i, i+1)
		}
	}
	return cells
}

// pruneEnd is prune for cells that had been pruned before the last few were added. It repeats that earlier walk
// beside its own, and stops where both want the same slots, since from there on the earlier one kept everything.
// So a write costs the same however long a chain of cells its record has to keep.
func (t *Translator) pruneEnd(g *graph, cells []Cell, added int) []Cell {
	wanted, earlier := g.newSet(), g.newSet()
	wanted.fill()
	earlier.fill()
	for i, old := len(cells)-1, len(cells)-added; i >= 0 && (i >= old || !slices.Equal(wanted, earlier)); i-- {
		s := t.slotIn(g, cells[i].Slot)
		if s == nil {
			return t.prune(g, cells)
		}
		if i < old {
			t.rewind(earlier, s, &cells[i])
		}
		if !t.rewind(wanted, s, &cells[i]) {
			cells = slices.Delete(cells, i, i+1)
		}
	}
	return cells
}

// rewind rewinds a whole cell of slot s, and reports whether any wanted slot depends on it.
func (t *Translator) rewind(wanted slotSet, s *slot, c *Cell) bool {
	if !c.contested() {
		return wanted.rewindWrite(s)
	}
	k := t.contest(s, c.Merge)
	for _, h := range slices.Backward(k.later) {
		wanted.rewind(h)
	}
	return wanted.rewind(&k.hop)
}

// dependencies returns, in order, the cells on which some slots of one table depend. Pruning keeps
// them all, so the answer is the same on every device.
func (t *Translator) dependencies(slots []*slot, cells []Cell) []Cell {
	return t.lastDependencies(slots, cells, len(cells))
}

// lastDependencies returns at most so many dependencies.
func (t *Translator) lastDependencies(slots []*slot, cells []Cell, most int) (found []Cell) {
	g := slots[0].graph
	wanted := g.newSet()
	wanted.add(slots...)
	for i := len(cells) - 1; i >= 0 && len(found) < most; i-- {
		if s := t.slotIn(g, cells[i].Slot); s != nil && t.rewind(wanted, s, &cells[i]) {
			found = append(found, cells[i])
		}
	}
	slices.Reverse(found)
	return found
}
