package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// ConflictKind says how two edits collided.
type ConflictKind uint8

// The kinds of conflict.
const (
	// Overwrite: Won overwrote all or part of Lost, which its author had not seen.
	Overwrite ConflictKind = iota
	// Burial: Won deleted the record without having seen Lost's Work, in it or in a record below it.
	Burial
	// Refusal: Lost's Work was rejected, because Won had deleted the record.
	Refusal
	// Deletion: Won deleted the record. It stands for the burials that this caused, if there are any.
	Deletion
	// Chained: Won met writes that its author had not seen, and it would take too much to name them. It stands for the
	// overwrites that a [ConflictReader] finds, if there are any.
	Chained
)

// A Conflict records that two edits of one record collided, because an author had not seen the other.
type Conflict struct {
	Kind  ConflictKind
	Table schema.Slot
	ID    string
	// Lost and Won are the two writes. A delete, and work that was lost to one, have only a stamp. In a
	// doubt about items, a large lost value is left empty if the write was much smaller.
	Lost, Won Cell
	// Before is, for an overwrite that may have merged, the cells that the merge reads. Won may have overwritten those
	// too, and one conflict then stands for all: see [Conflict.Losses].
	// If Won is plain, it is the words or members that Won may have removed under another spelling: see [write.listRespelled].
	// In a chained conflict it is the record's cells, after the first Kept of the record's previous one: see [Chain].
	Before []Cell
	Kept   int
	// Since is, in a chained conflict, the position of the record's last one that kept no cell.
	Since uint64
	// Work is, for a burial or a refusal, what Lost's edit wrote.
	Work []Op
	// Seen is that of the later edit, in a refusal, a deletion or a chained conflict. In the last two, Follows is that of its op.
	Seen    uint64
	Follows Follows
}

// Position returns the position of the edit that caused the conflict, which is the later of the two.
func (c *Conflict) Position() uint64 { return max(c.Lost.Position, c.Won.Position) }

// A Clash is what two overwrites share if they differ only because an edit has written one slot of a record twice.
type Clash struct {
	Table, LostSlot, WonSlot schema.Slot
	ID                       string
	Lost, Won                uint64 // positions
}

// Clash returns that of an overwrite.
func (c *Conflict) Clash() Clash {
	return Clash{c.Table, c.Lost.Slot, c.Won.Slot, c.ID, c.Lost.Position, c.Won.Position}
}

// Concerns reports whether the device with this id may have made one of the two edits. A chained conflict must be whole.
func (c *Conflict) Concerns(author string) bool {
	return c.Kind == Deletion || c.Kind == Chained && c.mayHaveLost(author) || slices.Contains(c.Authors(), author)
}

// Authors returns the devices that made the edits of c, and of the overwrites that it stands for.
func (c *Conflict) Authors() []string {
	authors := []string{c.Won.Author}
	for _, lost := range c.losers() {
		if !slices.Contains(authors, lost.Author) {
			authors = append(authors, lost.Author)
		}
	}
	return authors
}

// Losses returns c and the further overwrites that it stands for, each of which stands only for itself.
//
// Suppose that twenty writes wait to merge in an address, and a late one meets them all. Each of its twenty conflicts needs
// those twenty cells to show that it merged. So only the first conflict is stored, and it marks the other losers among its cells.
func (c Conflict) Losses() (all []Conflict) {
	if c.Kind != Overwrite {
		return []Conflict{c}
	}
	losers := c.losers()
	c.Before = unmarked(c.Before)
	for _, c.Lost = range losers {
		all = append(all, c)
	}
	if c.Won.hasRules() { // it then spares all of an edit's cells in one slot, or none
		return lastOfEachEdit(all)
	}
	return all
}

// lastOfEachEdit leaves out each of one write's overwrites whose loser went on to write the same slot in the same edit. Its value
// was then never shown, as when a relocation writes an array twice.
func lastOfEachEdit(losses []Conflict) []Conflict {
	last, kept := map[Clash]int{}, losses[:0]
	for i := range losses {
		last[losses[i].Clash()] = i
	}
	for i, c := range losses {
		if last[c.Clash()] == i {
			kept = append(kept, c)
		}
	}
	return kept
}

// losers returns Lost, and then the writes that are marked in Before: each With, and each cell that is Reported.
func (c *Conflict) losers() []Cell {
	losers := []Cell{c.Lost}
	for i := 0; c.Kind == Overwrite && i < len(c.Before); i++ {
		cell := &c.Before[i]
		set := Set{Slot: cell.Slot, Value: cell.Value}
		if cell.Merge != nil && cell.Merge.With.Position != 0 {
			losers = append(losers, Cell{Stamp: cell.Merge.With, Set: set})
		}
		if cell.Reported {
			losers = append(losers, Cell{Stamp: cell.Stamp, Set: set})
		}
	}
	return losers
}

// unmarked returns a copy of some cells in which no loser is marked.
func unmarked(cells []Cell) []Cell {
	cells = slices.Clone(cells)
	for i := range cells {
		c := &cells[i]
		if c.Reported, c.Shares = false, nil; c.contested() {
			c.Merge = &Merge{Contested: c.Merge.Contested, Horizon: c.Merge.Horizon, Current: c.Merge.Current}
		} else {
			c.Merge = nil
		}
	}
	return cells
}

// What one write adds in conflicts is bounded by its own size. The first conflict that a cell loses holds its value, which its own
// writer has paid for, and likewise the first that it wins. All else comes out of an allowance, or many small edits
// over one large value would each copy it. A write whose allowance falls short has one conflict instead, which is [Chained].
const (
	allowanceBytes  = 2 << 10
	allowanceFactor = 8  // times the size of the write's value
	stampBytes      = 24 // besides its names
	// listedCells is the most losers that the conflicts of a write name, and the most cells in their context.
	listedCells = 32

	// Both values of a merge that clashed are new, so no chain could share them. If the allowance falls short, the merge is deferred.
	clashAllowanceBytes = 8 << 10 // for the first op of an edit, and half of that for the second, and so on
	smallValueBytes     = 256     // take nothing from it
)

// findConflicts appends the conflicts of a write with those that it overwrites unseen. written is the size
// of its value before any merge.
func (w *write) findConflicts(cells []Cell, written int, list listing, conflicts []Conflict) []Conflict {
	losers := w.losers(cells)
	if len(losers) == 0 {
		return conflicts
	}
	listed, fits := conflicts, true
	if w.clashed {
		for _, i := range losers {
			for _, stamp := range w.unseen(&cells[i]) {
				listed = append(listed, w.overwrite(&cells[i], stamp))
			}
		}
		w.addBase(listed[len(conflicts):], written)
	} else if fits = len(losers) <= listedCells; fits {
		if listed, fits = w.listOverwrites(cells, losers, allowanceBytes+allowanceFactor*written, conflicts); fits {
			w.nameItems(cells, listed[len(conflicts):])
		}
	}
	if !fits && list.unwanted {
		return conflicts
	} else if !fits {
		return append(conflicts, w.chained(cells, list.chains))
	}
	for _, i := range losers {
		cells[i].Reported = true
	}
	if own := listed[len(conflicts):]; len(own) > 1 && len(own[0].Before) == 0 {
		return listed[:len(conflicts)+len(lastOfEachEdit(own))]
	}
	return listed
}

// listOverwrites appends a conflict for each loser, and reports whether the allowance was enough.
func (w *write) listOverwrites(cells []Cell, losers []int, allowance int, conflicts []Conflict) (_ []Conflict, fits bool) {
	before, beforeBytes := w.context(cells, losers)
	if len(before) > listedCells || beforeBytes > allowance {
		return nil, false
	}
	first := len(conflicts)
	for _, i := range losers {
		lost, at := &cells[i], slices.Index(before, cells[i])
		for n, stamp := range lost.stampsLostTo(&w.cell, w.saw) {
			if len(conflicts) > first && at >= 0 {
				conflicts[first].Before[at].mark(lost, stamp)
				continue
			}
			c := w.overwrite(lost, stamp)
			if allowance -= beforeBytes; before != nil {
				c.Won, c.Before = w.cell, unmarked(before)
			}
			if lost.Reported || n > 1 {
				allowance -= c.Lost.bytes()
			}
			if len(conflicts) > first {
				allowance -= c.Won.bytes()
			}
			conflicts = append(conflicts, c)
		}
	}
	return conflicts, allowance >= 0
}

// isLargeClash reports whether the conflicts of a clash would have no room for its values. Its merge is then left to the fold,
// whose conflicts hold the write as it was made, and share the rest.
func (w *write) isLargeClash(cells []Cell, merged any, index int) bool {
	losers, won, bytes := w.losers(cells), size(merged), 0
	for _, i := range losers {
		for _, side := range [...]int{len(cells[i].Value), won} {
			if side > smallValueBytes {
				bytes += side * len(w.unseen(&cells[i]))
			}
		}
	}
	return len(losers) > listedCells || bytes > clashAllowanceBytes/(index+1)+allowanceFactor*len(w.cell.Value)
}

// overwrite returns the conflict of the write with one that a cell includes.
func (w *write) overwrite(lost *Cell, stamp Stamp) Conflict {
	return Conflict{
		Table: w.op.Table, ID: w.op.ID,
		Lost: Cell{Stamp: stamp, Set: Set{Slot: lost.Slot, Value: lost.Value}},
		Won:  Cell{Stamp: w.cell.Stamp, Set: Set{Slot: w.cell.Slot, Value: w.cell.Value}},
	}
}

// stamps returns those of the writes that c is known to include, in order.
func (c *Cell) stamps() []Stamp {
	if c.Merge != nil && c.Merge.With.Position != 0 {
		return []Stamp{c.Merge.With, c.Stamp}
	}
	return []Stamp{c.Stamp}
}

// writers is stamps, with the earlier ones too.
func (c *Cell) writers() []Stamp {
	if c.Merge == nil {
		return c.stamps()
	}
	return slices.Concat(c.Merge.Earlier, c.stamps())
}

// lastUnseen returns the stamp of the last write in c that somebody had not seen, or nil. It is an earlier one if the last two were its
// own, from two tabs or launches.
func (c *Cell) lastUnseen(saw func(*Stamp) bool) *Stamp {
	if !saw(&c.Stamp) {
		return &c.Stamp
	} else if c.Merge == nil {
		return nil
	} else if !saw(&c.Merge.With) {
		return &c.Merge.With
	}
	for i := range slices.Backward(c.Merge.Earlier) {
		if !saw(&c.Merge.Earlier[i]) {
			return &c.Merge.Earlier[i]
		}
	}
	return nil
}

// unseenBy returns those of a cell's stamps that somebody had not seen, or else the last such earlier one.
func (c *Cell) unseenBy(saw func(*Stamp) bool) []Stamp {
	if last := c.lastUnseen(saw); last == nil {
		return nil
	} else if last != &c.Stamp {
		return []Stamp{*last}
	}
	return slices.DeleteFunc(c.stamps(), func(s Stamp) bool { return saw(&s) })
}

// stampsLostTo returns the stamps of the unseen writes in c that another cell may overwrite. A plain one leaves nothing of any of them.
func (c *Cell) stampsLostTo(won *Cell, saw func(*Stamp) bool) []Stamp {
	if won.contested() {
		return c.unseenBy(saw)
	}
	return slices.DeleteFunc(c.writers(), func(s Stamp) bool { return saw(&s) })
}

func (w *write) unseen(c *Cell) []Stamp { return c.unseenBy(w.saw) }

// bytes returns about how much c takes in a conflict.
func (c *Cell) bytes() int {
	return stampBytes + len(c.Subject) + len(c.Author) + len(c.Value) + len(c.Base)
}

// addBase gives the winner of some clashes over items its base, so that to keep the lost side leaves the winner's other changes.
func (w *write) addBase(clashes []Conflict, written int) {
	set := w.op.Sets[slices.IndexFunc(w.op.Sets, func(set Set) bool { return set.Slot == w.slot.id })]
	base := set.Base.Apply(set.Value)
	if !w.slot.def.Type.Keyed || len(base) > smallValueBytes+2*written {
		return
	}
	diff := value.MakeDiff(base, w.cell.Value)
	if len(diff) > smallValueBytes {
		clashes = clashes[max(len(clashes)-2, 0):]
	}
	for i := range clashes {
		clashes[i].Won.Base = diff
	}
}

// nameItems gives the winner of some overwrites of an extracted array, if it has no base, one that tells which items it has changed.
// That is the array as it was, with only the ids of those. A loser's value may also differ by what others have done since.
func (w *write) nameItems(cells []Cell, overwrites []Conflict) {
	hasBase := slices.ContainsFunc(w.op.Sets, func(set Set) bool { return set.Slot == w.slot.id && set.Base != "" })
	showsRows := func(sh *shape) bool {
		return sh.Source != nil && sh.Source.Kind == schema.Items && sh.Fields[0].Slot == w.slot.id
	}
	givesIDs := func(h *hop) bool { return h.to[0].def.Type.Keyed && h.version() <= w.horizon() }
	var base any
	limit := smallValueBytes
	switch {
	case hasBase || w.cell.contested():
		return
	case w.slot.def.Type.Keyed && slices.ContainsFunc(w.shapesOf(w.from.Version, w.slot.def.Table), showsRows):
		base = stubbed(w.stateOf(w.slot, cells).value, w.cell.Value.Decode())
	// A device's update has a base, unless a server has taken that away to follow an item.
	case !w.slot.def.Type.Keyed && w.slot.def.Type.Kind == schema.Array && w.op.Kind == Update && w.from.Launch > 0 && slices.ContainsFunc(w.slot.route, givesIDs):
		base, limit = w.stateOf(w.slot, cells).value, limit+len(w.cell.Value)
	default:
		return
	}
	raw, _ := value.Encode(base) // it came from a fold
	if diff := value.MakeDiff(raw, w.cell.Value); len(diff) <= limit {
		for i := range overwrites {
			overwrites[i].Won.Base = diff
		}
	}
}

// stubbed returns an array's items, of which each that a later array changes or lacks has only its id.
func stubbed(array, later any) []any {
	ours, items := map[any]any{}, []any{}
	for _, item := range keyed(later) {
		ours[item["id"]] = item
	}
	for _, item := range keyed(array) {
		if !same(item, ours[item["id"]]) {
			item = map[string]any{"id": item["id"]}
		}
		items = append(items, item)
	}
	return items
}

// mark notes in c, a copy of lost, that the write with this stamp has been overwritten.
func (c *Cell) mark(lost *Cell, stamp Stamp) {
	if stamp == lost.Stamp {
		c.Reported = true
	} else {
		c.Merge = &Merge{Contested: lost.Merge.Contested, Horizon: lost.Merge.Horizon, With: stamp}
	}
}

// losers returns, in order, the indexes of the cells whose authors should hear of the write, or the last of them if there are too
// many to list. One who has been told once is not told again after a later write has replaced theirs in the same slot.
func (w *write) losers(cells []Cell) (found []int) {
	var replaced []schema.Slot
	for i := len(cells) - 1; i >= w.survey.size() && cells[i].Position > w.from.Seen && len(found) <= listedCells; i-- {
		c := &cells[i]
		known := slices.Contains(replaced, c.Slot)
		if !(c.Reported && known) && w.misses(c) {
			found = append(found, i)
		}
		if !known && !c.contested() {
			replaced = append(replaced, c.Slot)
		}
	}
	for _, i := range slices.Backward(w.surveyed(cells).unseen) {
		if c := &cells[i]; len(found) > listedCells {
			break
		} else if !c.Reported || !slices.Contains(replaced, c.Slot) && w.survey.lastPlain[c.Slot] <= i {
			found = append(found, i)
		}
	}
	slices.Reverse(found)
	return found
}

// context returns the cells that the fold reads to merge the write, or the last of them if there are too many to list, and
// about how many bytes a conflict needs to hold them and the write's base. It returns nil unless the write is contested.
//
// Some cells are among them even if the fold does not read them. Only its cell can show that a loser's change stands.
// And without its last reader, the write could seem to have absorbed a cell which it has not.
func (w *write) context(cells []Cell, losers []int) (before []Cell, bytes int) {
	if !w.cell.contested() {
		return nil, 0
	}
	k := w.Translator.contest(w.slot, w.cell.Merge)
	before, bytes = w.lastDependencies(k.from, cells, listedCells+1), len(w.cell.Base)
	if len(before) > listedCells {
		return before, bytes
	}
	read, held := before, slices.Concat(losers, w.lastReader(cells))
	if slices.ContainsFunc(held, func(i int) bool { return !slices.Contains(read, cells[i]) }) {
		before = nil
		for i := range cells {
			if slices.Contains(held, i) || slices.Contains(read, cells[i]) {
				before = append(before, cells[i])
			}
		}
	}
	for i := range before {
		bytes += before[i].bytes()
	}
	return before, bytes
}

// lastReader returns the index of the last cell that keeps the write from absorbing the last cell of its slot, if any does.
func (w *write) lastReader(cells []Cell) []int {
	own := len(cells) - 1
	for own >= 0 && cells[own].Slot != w.slot.id {
		own--
	}
	for i := len(cells) - 1; own >= 0 && cells[own].contested() && i > own; i-- {
		if w.isRead(w.slot, cells[i:i+1]) {
			return []int{i}
		}
	}
	return nil
}

// Merged reports whether an overwrite turned out to lose nothing, under the lenses of t. Every one is
// stored, and the merged ones are hidden when they are read, because an amendment can undo a merge.
//
// One that continues a write of its author that had already failed to merge counts as merged too,
// unless it loses something more.
func (t *Translator) Merged(c *Conflict) bool {
	lost, won := t.slot(c.Lost.Slot), t.slot(c.Won.Slot)
	if c.Kind == Overwrite && t.isWithRestatement(c) {
		return true
	} else if won != nil && c.Won.tracked() {
		return !t.guessed(c)
	} else if won != nil && c.Won.rebased() {
		// A write that overwrote no cell is its own loser, and needs no context.
		return (len(c.Before) > 0 || c.Lost.Position == c.Won.Position) && !carries(&c.Won, t.stateOf(won, c.Before).value)
	} else if len(c.Before) == 0 || lost == nil || won == nil {
		return false
	} else if !c.Won.contested() {
		return !t.removesRespelled(c)
	}
	kept := func(cells []Cell) bool {
		last := &cells[len(cells)-1]
		k := t.contest(won, last.Merge)
		f := t.foldSlots(k.from, cells[:len(cells)-1])
		defer f.release()
		if k.mayMeanRemoved(f, &c.Lost, lost, cells) {
			return false
		}
		keeps, replaced := k.resolve(f, &last.Set)
		return (c.Lost.Value == "" || !replaced(lost, c.Lost.Value.Decode())) && (keeps(lost) || t.stands(&c.Lost, cells))
	}
	cells, continued := t.push(slices.Clone(c.Before), c.Won)
	if kept(cells) {
		return true
	}
	earlier := t.lastOverwritten(c.Before, won)
	return continued && c.Lost.Position < c.Before[earlier].Position && !kept(c.Before[:earlier+1]) && kept(append(slices.Clip(c.Before), c.Won))
}

// stands reports whether what an overwritten write changed is still there after the last of some cells, which is contested.
//
// Ana corrects a house number, Bo a postcode, and then Cy the postcode too. Cy's write has failed to keep the address,
// but only Bo has lost anything. To make Ana's change once more would change nothing, so she need not be told.
func (t *Translator) stands(lost *Cell, cells []Cell) bool {
	if lost.Value == "" {
		return false
	}
	won := &cells[len(cells)-1]
	i := slices.IndexFunc(cells[:len(cells)-1], func(c Cell) bool {
		return c.Position == lost.Position && c.Slot == lost.Slot && same(c.Value.Decode(), lost.Value.Decode())
	})
	isWhole := i >= 0 && cells[i].tracked() && t.slot(lost.Slot).def.Type.Of == nil // it is tracked only for the sake of its cut
	if i < 0 || won.hasRules() || cells[i].hasRules() && !isWhole {
		return false
	}
	k, again := t.contest(t.slot(won.Slot), won.Merge), cells[i]
	if !again.contested() || isWhole { // it has kept no base, so its change is how it differs from what the winner saw
		if slices.ContainsFunc(k.from, func(s *slot) bool { return !t.slot(lost.Slot).sets(s) }) {
			return false // the rest of the record as it was then may have been pruned
		}
		saw := []Cell{again, {Set: Set{Slot: won.Slot, Value: won.Base.Apply(won.Value)}}}
		if isWhole {
			saw = slices.Concat(cells[:i], saw)
		}
		base := t.statesOf([]*slot{t.slot(lost.Slot)}, saw)[0]
		if same(base, state{value: again.Value.Decode()}) {
			return true
		}
		raw, _ := value.Encode(base.value) // it came from a fold
		again.Base, again.Merge = value.MakeDiff(raw, again.Value), won.Merge
	}
	// A change that a later one has replaced is not there, but the winner has left it alone if their order makes no difference.
	// That says nothing of a winner with no change of its own, which may still have put an old value back.
	twice, isIdle := t.statesOf(k.from, append(slices.Clip(cells), again)), same(won.Base.Apply(won.Value).Decode(), won.Value.Decode())
	return same(twice, t.statesOf(k.from, cells)) || !isIdle && same(twice, t.statesOf(k.from, slices.Insert(slices.Clip(cells), len(cells)-1, again)))
}

func (c *Cell) hasRules() bool {
	return c.Merge != nil && slices.ContainsFunc(c.Merge.Contested, func(k Contest) bool { return k.Rule != Last })
}

func (t *Translator) statesOf(slots []*slot, cells []Cell) (states []state) {
	f := t.foldSlots(slots, cells)
	defer f.release()
	for _, s := range slots {
		states = append(states, f.states[s.index])
	}
	return states
}
