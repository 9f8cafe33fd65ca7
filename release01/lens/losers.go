package lens

import (
	"slices"
)

// A write of a long chain may have missed thousands of others, and asking [Translator.Merged] of each pair would take far too
// long. So the fold keeps, for each slot, the cells that have a claim on it: those that changed it, since the last write
// that failed to keep it. A write that fails to keep a slot ends the claims on it, and only their cells can have lost anything.
// If Ana corrects a house number, Bo a postcode, and Cy and then Di the postcode too, then Di's write concerns Cy alone.

// A claim is a list of cells, by their indexes, the latest first.
type claim struct {
	cell int
	// items are, in a keyed array, the ids of those that the cell has changed and no later one has taken over. Nil is all of them.
	items   []any
	earlier *claim
	// direct is the latest of the list whose cell has this very slot, if there has been one since the slot was last broken.
	direct *claim
}

// add returns a list with one more claim. direct says that its cell has the slot that it claims.
func (c *claim) add(cell int, items []any, direct bool) *claim {
	added := &claim{cell: cell, items: items, earlier: c}
	if direct {
		added.direct = added
	} else if c != nil {
		added.direct = c.direct
	}
	return added
}

// overlaps reports whether the first claim of a list is on any of some items. Nil is all of them.
func (c *claim) overlaps(items []any) bool {
	return c.items == nil || items == nil || slices.ContainsFunc(c.items, func(id any) bool { return slices.Contains(items, id) })
}

// without returns the claims that outlast a clash over some items. It leaves the other items as they were, and so their claims too.
func (c *claim) without(items []any) *claim {
	var kept []claim
	for ; c != nil && items != nil; c = c.earlier {
		if rest := slices.DeleteFunc(slices.Clone(c.items), func(id any) bool { return slices.Contains(items, id) }); len(rest) > 0 {
			kept = append(kept, claim{cell: c.cell, items: rest})
		}
	}
	for i := 1; i < len(kept); i++ {
		kept[i-1].earlier = &kept[i]
	}
	if kept == nil {
		return nil
	}
	return &kept[0]
}

// maxClaimedItems is how many items a claim can name. A write that changes more claims the whole array.
const maxClaimedItems = 64

// changedItems returns the ids of the items in which two values of a slot differ, or nil if it has no such ids.
func changedItems(s *slot, was, is any) []any {
	if !s.def.Type.Keyed {
		return nil
	}
	before, _ := was.([]any)
	after, _ := is.([]any)
	ids := []any{}
	for _, item := range slices.Concat(without(before, after), without(after, before)) {
		fields, _ := item.(map[string]any)
		if id, ok := fields["id"].(string); ok && !slices.Contains(ids, any(id)) {
			ids = append(ids, id)
		}
		if len(ids) > maxClaimedItems {
			return nil
		}
	}
	return ids
}

// A point is the fold of the first cells of a chain.
type point struct {
	states []state  // by slot index
	claims []*claim // likewise
	broken []*slot  // the slots that the last of the cells failed to keep
	items  [][]any  // by slot index, the items that it changed, as in a claim
}

// cell returns a cell that stands, in a fold, for all the cells up to p.
func (p *point) cell() Cell { return Cell{Merge: &Merge{states: p.states}} }

// recentPoints is how many of its last points a pass keeps. Of the earlier ones it keeps one in so many.
const recentPoints = 32

// A pass folds the chain of one record as its conflicts are read.
type pass struct {
	*Translator
	Chain
	graph  *graph
	all    *shape   // shows every slot
	folded []Cell   // the cells of the last conflict, with its winner pushed
	agreed int      // how many of those are known to be the first of the chain's
	points []*point // the one at index n is after n of those, or nil
}

// A ConflictReader finds the overwrites that a sequence of conflicts stands for. It must be given them in order.
type ConflictReader struct {
	translator *Translator
	passes     map[key]*pass
}

// NewConflictReader returns a reader at the start of a sequence.
func (t *Translator) NewConflictReader() *ConflictReader { return &ConflictReader{t, map[key]*pass{}} }

// Losses is [Conflict.Losses] for the next conflict of the sequence. For a [Chained] one, it returns only the
// overwrites that have not merged.
func (r *ConflictReader) Losses(c Conflict) []Conflict {
	if c.Kind != Chained {
		return c.Losses()
	}
	p := r.passes[key{c.Table, c.ID}]
	if p == nil {
		p = &pass{Translator: r.translator}
		r.passes[key{c.Table, c.ID}] = p
	}
	if !p.Read(&c) {
		return nil
	}
	if p.agreed = min(p.agreed, c.Kept); p.slot(c.Won.Slot) == nil {
		return nil // the field has been erased
	}
	return p.losses(&c)
}

func (p *pass) losses(c *Conflict) (shown []Conflict) {
	won, cells := p.slot(c.Won.Slot), p.cells
	absorbed, continued := p.follow(won.graph, c.Won)
	last := len(p.folded) - 1
	before, after := p.at(last), p.at(last+1)

	// What the write has absorbed is no longer in the fold. If it continues that, their losers have been told already of all but what it adds.
	broken, suspects, first := after.broken, []int(nil), max(p.lastOverwritten(cells, won), 0)
	if absorbed >= 0 {
		suspects, first = append(suspects, absorbed), absorbed
	}
	start := p.at(first)
	if continued {
		told := p.step(start, &cells[absorbed], absorbed)
		again := p.step(told, &c.Won, absorbed+1).broken
		broken = slices.DeleteFunc(slices.Clone(broken), func(s *slot) bool { return slices.Contains(told.broken, s) && !slices.Contains(again, s) })
	}
	suspect := func(k *claim) {
		if absorbed >= 0 && k.cell >= absorbed {
			suspects = append(suspects, k.cell+1)
		} else {
			suspects = append(suspects, k.cell)
		}
	}
	for i, s := range p.graph.slots {
		claims, isBroken := before.claims[i], slices.Contains(broken, s)
		// The last write to a slot is asked about even if the slot was kept, since a lens may have hidden its loss.
		if claims != nil && claims.direct != nil && (claims.direct == claims || !isBroken) && !same(before.states[i], after.states[i]) {
			suspect(claims.direct)
		}
		for ; isBroken && claims != nil && p.folded[claims.cell].Position > c.Seen; claims = claims.earlier {
			if claims.overlaps(after.items[i]) {
				suspect(claims)
			}
		}
	}
	slices.Sort(suspects)

	// The first two cells of the context are places for a loser that comes before the start, and for the point before that
	// loser. The fold of the whole context reads neither.
	context := append([]Cell{{}, {}, start.cell()}, cells[first:]...)
	if c.Won.rebased() { // it has missed nobody's write, but may have carried in a rejected item
		i := p.lastOverwritten(cells, won)
		if i < 0 || !carries(&c.Won, p.stateOf(won, context[2:]).value) {
			return nil
		}
		carried := Conflict{Table: c.Table, ID: c.ID, Won: c.Won, Lost: Cell{Stamp: cells[i].Stamp, Set: Set{Slot: cells[i].Slot, Value: cells[i].Value}}}
		carried.blameAuthor(won, c.Follows)
		return []Conflict{carried}
	}
	for _, i := range slices.Compact(suspects) {
		lost := &cells[i]
		if clear(context[:2]); i < first && !c.Won.hasRules() {
			if context[1] = *lost; lost.tracked() { // see [Translator.stands]
				context[0] = p.at(i).cell()
			}
		}
		for _, stamp := range lost.stampsLostTo(&c.Won, func(s *Stamp) bool { return !c.missed(s) }) {
			overwrite := Conflict{Table: c.Table, ID: c.ID, Won: c.Won, Before: context}
			overwrite.Lost = Cell{Stamp: stamp, Set: Set{Slot: lost.Slot, Value: lost.Value}}
			if won.sets(p.slot(lost.Slot)) && (!c.Won.contested() || !p.Merged(&overwrite)) {
				overwrite.Before = nil
				shown = append(shown, overwrite)
			}
		}
	}
	return lastOfEachEdit(shown)
}

// follow makes p.folded the chain's cells with a write pushed, and drops the points that no longer hold. It returns the
// index of the cell that the write has absorbed, or -1, and whether it continues that cell.
func (p *pass) follow(g *graph, won Cell) (absorbed int, continued bool) {
	if p.graph != g {
		p.graph, p.all, p.folded, p.agreed = g, g.newReading(g.slots...).shape, nil, 0
		p.points = []*point{{states: p.statesAfter(), claims: make([]*claim, len(g.slots))}}
	}
	n, cells := p.agreed, p.cells
	for n < min(len(cells), len(p.folded)) && sameCell(&cells[n], &p.folded[n]) {
		n++
	}
	p.folded, continued = p.push(append(p.folded[:n], cells[n:]...), won)
	absorbed, p.agreed = -1, len(cells)
	if len(p.folded) == len(cells) {
		for absorbed = len(cells) - 1; cells[absorbed].Slot != won.Slot; {
			absorbed--
		}
		p.agreed = absorbed
	}
	p.points = p.points[:min(len(p.points), n+1, p.agreed+1)]
	return absorbed, continued
}

// at returns the point after n of the folded cells.
func (p *pass) at(n int) *point {
	from := min(n, len(p.points)-1)
	for p.points[from] == nil {
		from--
	}
	now := p.points[from]
	for i := from; i < n; i++ {
		if now = p.step(now, &p.folded[i], i); i+1 < len(p.points) {
			p.points[i+1] = now
			continue
		}
		p.points = append(p.points, now)
		if old := i + 1 - recentPoints; old > 0 && old%recentPoints != 0 {
			p.points[old] = nil
		}
	}
	return now
}

// step returns the point after one more cell, which has this index.
func (p *pass) step(from *point, c *Cell, index int) *point {
	own := p.slotIn(p.graph, c.Slot)
	if own == nil {
		return &point{states: from.states, claims: from.claims, items: make([][]any, len(from.claims))}
	}
	to := &point{states: p.statesAfter(from.cell(), *c), claims: slices.Clone(from.claims), items: make([][]any, len(from.claims))}
	breaks, changes := own.sets, own.sets
	if c.contested() {
		k, f := p.contest(own, c.Merge), p.fold(p.all, []Cell{from.cell()})
		defer f.release()
		keeps, _ := k.resolve(f, &c.Set)
		base := p.statesAfter(from.cell(), Cell{Set: Set{Slot: c.Slot, Value: c.Base.Apply(c.Value)}})
		ours := p.statesAfter(from.cell(), Cell{Set: Set{Slot: c.Slot, Value: c.Value}})
		breaks = func(s *slot) bool { return slices.Contains(k.to, s) && !keeps(s) }
		changes = func(s *slot) bool { return s == own || !same(base[s.index], ours[s.index]) }
		for _, s := range k.to {
			to.items[s.index] = changedItems(s, base[s.index].value, ours[s.index].value)
		}
	}
	for j := index; j >= 0 && j < len(p.folded) && p.folded[j].Position == c.Position; j-- {
		if p.restates(p.folded[j].Version, p.folded[j].Slot) { // from there on, an edit changes no view
			breaks = func(*slot) bool { return false }
		}
	}
	for i, s := range p.graph.slots {
		if breaks(s) {
			to.broken, to.claims[i] = append(to.broken, s), to.claims[i].without(to.items[i])
		}
		if changes(s) {
			to.claims[i] = to.claims[i].add(index, to.items[i], s == own)
		}
	}
	return to
}

// statesAfter returns the state of every slot after some cells.
func (p *pass) statesAfter(cells ...Cell) []state {
	f := p.fold(p.all, cells)
	defer f.release()
	return slices.Clone(f.states)
}

// isSummary reports whether c stands for all the cells before it.
func (c Cell) isSummary() bool { return c.Merge != nil && c.Merge.states != nil }
