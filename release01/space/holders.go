package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// An array is one value. So if an item of an extracted array is given to another record, its values stay in the history of the first,
// where an erasure of the second does not reach. That erasure must then not claim to be complete.
//
// So an item that has moved has a row, under the record that had it last, which lists its former holders. Unlike the notes of
// items.go, the row stays when either record expires, is erased or leaves the space.

// A holder is a record that an item left at some position.
type holder struct {
	id       string
	position uint64
	item     string // see [nameOfItem]: a move can change the item's id
	gave     uint64 // the position of the last such move that was applied, or 0
	wasAway  bool   // the record had left the space before such a move, so it had the item in later ones too
	// received is a position at which the row's record had its id here. It is 0 if the move may have been for one that had left.
	received uint64
}

// derivedItem begins the name of an item whose id is derived from its values.
const derivedItem = "~"

// nameOfItem returns the hash of the id that an item has in a record, after derivedItem if that applies.
func nameOfItem(record, id string) string {
	if lens.IsDerivedIn(record, id) {
		return derivedItem + hashOfItem(id)
	}
	return hashOfItem(id)
}

// wasForAnother reports whether the item surely went to a namesake of the record with an identity, given the tenures of their id.
// The identity is 0 if the record has never moved.
func (h *holder) wasForAnother(times tenures, identity uint64) bool {
	t := times.at(h.received)
	return h.received != 0 && (t == nil && identity != 0 || t != nil && t.identity != 0 && t.identity != identity)
}

type holders []holder

func (all holders) append(b []byte) []byte {
	return wire.AppendList(b, all, func(h *holder, b []byte) []byte {
		b = wire.AppendString(wire.AppendUint(wire.AppendString(b, h.id), h.position), h.item)
		return wire.AppendUint(wire.AppendBool(wire.AppendUint(b, h.gave), h.wasAway), h.received)
	})
}

func (all *holders) read(r *wire.Reader) {
	*all = wire.ReadList(r, func(h *holder, r *wire.Reader) {
		*h = holder{r.Text(), r.Uint(), r.Text(), r.Uint(), r.Bool(), r.Uint()}
	})
}

// size returns the bytes of a row with its key. One with no holders is not stored.
func (all holders) size(k key) int {
	if len(all) == 0 {
		return 0
	}
	return len(k) + len(all.append(nil))
}

// maxHolders bounds a row. One that is full stays with its record, which is itself the first holder in the item's next row.
const maxHolders = 16

// holdersKey is the prefix of the rows of a record's items.
func (s spaceKeys) holdersKey(record wire.Key) key {
	return s.erasureKey(erasureHolders).slot(record.Table).text(record.ID)
}

// changesHolder reports whether a move gives an item to another record, or would have if it had not been rejected.
func changesHolder(m *lens.ItemMove) bool {
	return !m.Changed && !m.Lingers && m.To != m.From && lens.IsID(m.To) && lens.IsID(m.From)
}

// noteHolders is for the moves of an edit that has a verdict. One that is rejected is kept, with the array that it would have given the item.
// here has the records that it has changed in this space. noteHolders returns by how many bytes the rows have grown.
func (s *state) noteHolders(moves []lens.ItemMove, here map[wire.Key]bool) (grown int) {
	keyOf := func(m *lens.ItemMove, record, item string) key {
		return s.holdersKey(wire.Key{Table: m.Table, ID: record}).rest(hashOfItem(item))
	}
	for i, m := range moves {
		if !changesHolder(&m) {
			continue
		}
		var all, earlier holders
		giver, receiver := wire.Key{Table: m.Table, ID: m.From}, wire.Key{Table: m.Table, ID: m.To}
		from, to := keyOf(&m, m.From, m.Item), keyOf(&m, m.To, cmp.Or(m.As, m.Item))
		last := holder{id: m.From, position: m.Position, item: nameOfItem(m.From, m.Item)}
		if !m.Undone {
			last.gave, last.wasAway = m.Position, !here[giver]
			s.err = cmp.Or(s.err, s.machine.recall(from, earlier.read))
		}
		s.err = cmp.Or(s.err, s.machine.recall(to, all.read))
		grown -= all.size(to) + earlier.size(from)
		givers, receivers := s.tenuresOf(giver), s.tenuresOf(receiver)
		var namesakes holders // of another item, which another record with the giver's id has received
		for _, h := range append(earlier, last) {
			if here[giver] && h.wasForAnother(givers, givers.identityAt(m.Position)) {
				namesakes = append(namesakes, h)
				continue
			} else if h.received = 0; here[receiver] && !m.Undone {
				h.received = m.Position
			}
			times := s.tenuresOf(wire.Key{Table: m.Table, ID: h.id})
			isSame := func(old holder) bool {
				return old.id == h.id && old.item == h.item && times.at(old.position) == times.at(h.position) &&
					(min(old.received, h.received) == 0 || receivers.at(old.received) == receivers.at(h.received))
			}
			if at := slices.IndexFunc(all, isSame); at < 0 {
				all = append(all, h)
			} else {
				all[at].gave, all[at].wasAway = max(all[at].gave, h.gave), all[at].wasAway || h.wasAway
				all[at].received = min(all[at].received, h.received)
			}
		}
		row := all.append(nil)
		if grown += all.size(to) + namesakes.size(from); namesakes != nil {
			s.machine.remember(from, namesakes.append(nil))
		} else if len(earlier) > 0 {
			s.machine.forget(from)
		}
		if len(all) < maxHolders {
			s.machine.remember(to, row)
		} else {
			s.machine.forget(to)
			s.machine.set(to.clone().number(m.Position).number(uint64(i)), row)
		}
	}
	return max(grown, 0)
}

// A HeldItem is the hash of an item's id in some record. If Hash is empty, it stands for all the record's items.
type HeldItem struct {
	Record wire.Key
	Hash   string
	// Identity is that of the record, if [TraceItems] knows it, and otherwise 0.
	Identity uint64
}
