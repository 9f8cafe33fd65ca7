package lens

import (
	"hash/crc32"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A Renumbering gives the positions of one space's log a meaning in another, to which some records have moved.
//
// Suppose that a record has cells from positions 7 and 90, and moves to a space whose log ends at 500. They
// get the positions 501 and 502. A writer who had seen the old space through 40 is taken to have seen the new
// one through 501. So it has seen exactly the same cells, and every conflict is found as it would have been.
type Renumbering struct {
	Old  []uint64 // every position that the records and their conflicts name, in ascending order
	Base uint64   // Old[i] becomes Base+1+i
}

// Renumber gives the records that some ops carry from one space to another the positions after base, in place.
func (t *Translator) Renumber(arrivals []Op, from, to string, base uint64) Renumbering {
	n := Renumbering{Base: base}
	for i := range arrivals {
		c := arrivals[i].Carried
		n.Old = append(n.Old, c.Born/MaxOps)
		c.visit(func(s *Stamp) { n.Old = append(n.Old, s.Position) }, func(*Set) {})
	}
	slices.Sort(n.Old)
	n.Old = slices.Compact(n.Old)
	fromTag, toTag := tagOf(from), tagOf(to)
	for i := range arrivals {
		c := arrivals[i].Carried
		c.Origin = c.Identity(from)
		c.Born = n.Position(c.Born/MaxOps)*MaxOps + c.Born%MaxOps
		restamp := func(s *Stamp) { s.Position, s.Seq = n.Position(s.Position), retag(s.Launch, s.Seq, fromTag, toTag) }
		c.visit(restamp, func(set *Set) { t.Reorder(set, &n) })
		for j := range c.Conflicts {
			conflict := &c.Conflicts[j]
			conflict.Seen, conflict.Follows = n.Position(conflict.Seen), conflict.Follows.Retag(from, to)
			for k := range conflict.Work {
				conflict.Work[k].Follows = conflict.Work[k].Follows.withoutCursor()
			}
			if conflict.Kind == Chained {
				conflict.Since = n.Position(conflict.Since)
			}
		}
	}
	return n
}

// A device's numbers stay below seqSpan, and what is above that is a tag. There is room for so many tags.
const (
	seqSpan = 1 << 32
	seqTags = 1<<20 - 1
)

// Retag returns what the log of one space calls the edit that has a number in another's.
//
// A launch numbers its edits to each space from 1, so an op that follows its edit 20 to one space says nothing of
// its edit 8 to another. Outside the space that it was sent to, an edit's number therefore has a hash of that space added.
func Retag(launch, seq uint64, from, to string) uint64 {
	return retag(launch, seq, tagOf(from), tagOf(to))
}

func tagOf(space string) uint64 { return 1 + uint64(crc32.ChecksumIEEE([]byte(space)))%seqTags }

func retag(launch, seq, from, to uint64) uint64 {
	if launch == 0 {
		return seq
	} else if seq < seqSpan {
		seq += from * seqSpan
	}
	if seq/seqSpan == to {
		return seq % seqSpan
	}
	return seq
}

// Untag returns the number that an edit's author gave it.
func Untag(launch, seq uint64) uint64 {
	if launch == 0 {
		return seq
	}
	return seq % seqSpan
}

// withoutCursor leaves out the device's cursor, which means nothing in another space.
func (f Follows) withoutCursor() Follows {
	return MakeFollows(slices.DeleteFunc(slices.Collect(f.All), Followed.IsCursor)...)
}

// Retag is [Retag] for each edit of another launch, and leaves out a cursor.
func (f Follows) Retag(from, to string) Follows {
	if f == "" {
		return f
	}
	edits := slices.Collect(f.withoutCursor().All)
	for i, e := range edits {
		if e.Seq != 0 { // see [Op.Repeats]
			edits[i].Seq = Retag(e.Launch, e.Seq, from, to)
		}
	}
	return MakeFollows(edits...)
}

// visit visits every stamp that has a position, and every set.
func (c *Carried) visit(stamp func(*Stamp), set func(*Set)) {
	placed := func(s *Stamp) {
		if s.Position != 0 {
			stamp(s)
		}
	}
	cell := func(c *Cell) {
		placed(&c.Stamp)
		if set(&c.Set); c.Merge != nil {
			c.Merge = new(*c.Merge) // cells may share one
			placed(&c.Merge.With)
			c.Merge.Earlier = slices.Clone(c.Merge.Earlier)
			for i := range c.Merge.Earlier {
				placed(&c.Merge.Earlier[i])
			}
		}
		c.Shares = sharesOf(slices.Clone(c.Shares.All()))
		for i := range c.Shares.All() {
			placed(&(*c.Shares)[i].Stamp)
		}
	}
	placed(&c.Deletion)
	for i := range c.Cells {
		cell(&c.Cells[i])
	}
	for i := range c.Conflicts {
		conflict := &c.Conflicts[i]
		cell(&conflict.Lost)
		cell(&conflict.Won)
		for j := range conflict.Before {
			cell(&conflict.Before[j])
		}
	}
}

// Position returns the last new position whose old one is at most p, or else Base.
func (n *Renumbering) Position(p uint64) uint64 {
	rank, _ := slices.BinarySearch(n.Old, p+1)
	return n.Base + uint64(rank)
}

// Reorder keeps a list in order. An item that nobody has placed stands by the position of its create (see
// [BornKey]), and others may have been placed around it. So a key that looks like such a position is
// renumbered too. It is the only kind of value that a move changes.
func (t *Translator) Reorder(set *Set, n *Renumbering) {
	if s := t.slot(set.Slot); s == nil || !s.order || set.Value == "" {
		return
	}
	key := set.Value.Text()
	born, ok := parseBornKey(key)
	if !ok {
		return
	}
	position, digits, fraction := n.Position(born/MaxOps), key[1:bornKeyBytes], key[bornKeyBytes:]
	if _, exact := slices.BinarySearch(n.Old, born/MaxOps); exact && born%MaxOps < MaxOps-1 {
		key = BornKey(position*MaxOps+born%MaxOps) + fraction
	} else if exact && fraction == "" {
		key = BornKey(position*MaxOps + MaxOps - 1)
	} else { // it lies between two positions that are now neighbours; a fraction may not end in 0
		key = BornKey(position*MaxOps+MaxOps-1) + digits + "V" + fraction
	}
	set.Value, _ = value.Encode(key) // any text can be encoded
	set.Base = ""
}

func parseBornKey(key string) (born uint64, ok bool) {
	if len(key) < bornKeyBytes || key[0] != 'i' {
		return 0, false
	}
	for _, c := range []byte(key[1:bornKeyBytes]) {
		digit := strings.IndexByte(bornDigits, c)
		if digit < 0 {
			return 0, false
		}
		born = born*uint64(len(bornDigits)) + uint64(digit)
	}
	return born, true
}
