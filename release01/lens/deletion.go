package lens

import (
	"cmp"
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// A delete races with a write in one of two orders, and neither may pass in silence.
//
// If the delete is logged first, the write is rejected, and its place in the log holds an op of kind
// [Refuse]. Applying that op gives a conflict of kind [Refusal], which keeps what was written.
//
// If the write is logged first, its cells stay in the deleted record, or in a record below it. Ops are
// applied one record at a time, so the delete only leaves a [Deletion]. Whoever has the whole space
// then asks [Translator.Burials] what was hidden. Nothing can write there until the record is restored,
// so every reader gets the same answer, whenever it asks.

// A childLink is a way in which some version puts the records of one table below those of another.
type childLink struct {
	table, slot schema.Slot
	since       uint32 // the first version to have it
}

// addLink notes that a version puts the records of a table below others.
func (t *Translator) addLink(table schema.Slot, parent schema.Link, version uint32) {
	s := t.slot(parent.Slot)
	s.link, s.ties, s.tiedSince = true, true, cmp.Or(s.tiedSince, version)
	known := t.below[parent.Table]
	if !slices.ContainsFunc(known, func(l childLink) bool { return l.slot == parent.Slot }) {
		t.below[parent.Table] = append(known, childLink{table, parent.Slot, version})
	}
}

// deletion appends a Deletion, unless the delete is sure to have hidden nothing that was unseen.
func (t *Translator) deletion(r *Record, op *Op, from *Origin, conflicts []Conflict) []Conflict {
	latest := max(t.era(from).latest, from.Version)
	hasChildren := slices.ContainsFunc(t.below[op.Table], func(l childLink) bool { return l.since <= latest })
	unseen := slices.ContainsFunc(writesIn(r.Cells), func(c Cell) bool { return !from.saw(&c.Stamp, op.Follows) })
	if !unseen && (!hasChildren || from.Seen+1 >= from.Position) {
		return conflicts
	}
	return append(conflicts, Conflict{
		Kind: Deletion, Table: op.Table, ID: op.ID, Won: Cell{Stamp: from.Stamp}, Seen: from.Seen, Follows: op.Follows,
	})
}

// writesIn returns some cells in log order, together with a copy of each merged one under the stamp of each write that it includes.
func writesIn(cells []Cell) []Cell {
	all := slices.Clip(cells)
	for _, c := range cells {
		writers := c.writers()
		for _, stamp := range writers[:len(writers)-1] {
			all = append(all, Cell{Stamp: stamp, Set: c.Set})
		}
	}
	if len(all) > len(cells) {
		slices.SortStableFunc(all, func(a, b Cell) int { return cmp.Compare(a.Position, b.Position) })
	}
	return all
}

// refusal appends the conflict of a rejected edit with the delete that it had not seen. A device that has itself
// deleted what its held edit needs has given that work up.
func refusal(r *Record, op *Op, from *Origin, conflicts []Conflict) []Conflict {
	givenUp := from.Launch == RetryLaunch && from.Subject == r.Deletion.Subject && from.Author == r.Deletion.Author
	if !r.Deleted || givenUp || from.saw(&r.Deletion, "") {
		return conflicts
	}
	return append(conflicts, Conflict{
		Kind: Refusal, Table: op.Table, ID: op.ID, Lost: Cell{Stamp: from.Stamp}, Won: Cell{Stamp: r.Deletion},
		Work: op.Refused, Seen: from.Seen,
	})
}

// Expand ranges over the conflicts that c stands for. For a Deletion, there is a burial for each edit and
// record in which it hid an unseen write, and none once the record is restored. Any other conflict
// stands for its [ConflictReader.Losses], so a chained one must be whole.
func (t *Translator) Expand(c Conflict, src Source) iter.Seq[Conflict] {
	return func(yield func(Conflict) bool) {
		if c.Kind != Deletion {
			slices.Values(t.NewConflictReader().Losses(c))(yield)
		} else if r := src.Record(c.Table, c.ID); r.Status() == Deleted && r.Deletion.Position == c.Won.Position {
			b := burial{t, &c, src, yield}
			b.search(key{c.Table, c.ID}, r)
		}
	}
}

type burial struct {
	*Translator
	deletion *Conflict
	src      Source
	yield    func(Conflict) bool
}

// search yields the unseen writes in a record and in the live ones below it, depth first. A writer can make that very deep.
func (b *burial) search(top key, r *Record) {
	type place struct {
		key
		record *Record
	}
	visited := map[key]bool{} // two versions may link two tables in opposite directions
	for left := []place{{top, r}}; len(left) > 0; {
		at := left[len(left)-1]
		if left = left[:len(left)-1]; visited[at.key] {
			continue
		} else if visited[at.key] = true; !b.visit(at.key, at.record) {
			return
		}
		for _, link := range slices.Backward(b.below[at.table]) {
			for _, child := range slices.Backward(childrenOf(b.src, link.table, link.slot, at.id)) {
				left = append(left, place{key{link.table, child.id}, child.Record})
			}
		}
	}
}

// visit yields the unseen writes in one record, and reports whether to go on.
func (b *burial) visit(k key, r *Record) bool {
	c, deleter := b.deletion, Origin{Stamp: b.deletion.Won.Stamp, Seen: b.deletion.Seen}
	for cells := writesIn(r.Cells); len(cells) > 0; {
		stamp, work := cells[0].Stamp, Op{Kind: Update, Table: k.table, ID: k.id}
		for ; len(cells) > 0 && cells[0].Position == stamp.Position; cells = cells[1:] {
			if s := b.slot(cells[0].Slot); s != nil && !s.order { // to move an item is not to work on it
				work.Sets = append(work.Sets, Set{Slot: s.id, Value: cells[0].Value})
			}
		}
		if len(work.Sets) == 0 || stamp.Position >= deleter.Position || deleter.saw(&stamp, c.Follows) {
			continue
		}
		if r.Born/MaxOps == stamp.Position {
			work.Kind = Create
		}
		if !b.yield(Conflict{Kind: Burial, Table: c.Table, ID: c.ID, Lost: Cell{Stamp: stamp}, Won: c.Won, Work: []Op{work}}) {
			return false
		}
	}
	return true
}

// childrenOf returns the live records whose link slot holds parent, in order of id.
func childrenOf(src Source, table, link schema.Slot, parent string) (found []subject) {
	for id, r := range src.Children(table, link, parent) {
		if r.Status() == Live && r.Text(link) == parent {
			found = append(found, subject{id, r, src})
		}
	}
	slices.SortFunc(found, func(a, b subject) int { return cmp.Compare(a.id, b.id) })
	return found
}

// Refusing returns the op that should hold the place of an edit that was rejected with [RecordDeleted].
// It names the deleted record that stopped the edit. There is none if the edit wrote nothing, or if it
// was stopped only by a delete of its own.
func Refusing(version *schema.Version, ops []Op, index Index) (Op, bool) {
	if !HasWork(ops) {
		return Op{}, false
	}
	d := decision{version: version, index: index}
	if d.decide(ops); d.deleted.id == "" || index.Status(d.deleted.table, d.deleted.id) != Deleted {
		return Op{}, false
	}
	return Op{Kind: Refuse, Table: d.deleted.table, ID: d.deleted.id, Refused: ops}, true
}

// HasWork reports whether an edit creates or updates anything. If it only deletes or restores, a delete costs it no work.
func HasWork(ops []Op) bool {
	return slices.ContainsFunc(ops, func(op Op) bool { return op.Kind <= Update })
}
