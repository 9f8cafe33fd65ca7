package space

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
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

func (h *holder) held(table schema.Slot) HeldItem {
	return HeldItem{Record: wire.Key{Table: table, ID: h.id}, Hash: strings.TrimPrefix(h.item, derivedItem)}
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

// lastGift returns the position at which the row's record last received the item, or 0 if only rejected moves have made the row.
func (all holders) lastGift() (position uint64) {
	for _, h := range all {
		position = max(position, h.gave)
	}
	return position
}

// lastMove returns the position of the row's last move, even if that was rejected.
func (all holders) lastMove() (position uint64) {
	for _, h := range all {
		position = max(position, h.position, h.gave)
	}
	return position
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

// A HolderQuestion asks whether the erasure of some records leaves one of their items in a record that stays.
type HolderQuestion struct {
	Space string
	// Next is empty in the space that has the root, or has erased it. The items are then those of the root and all below it.
	// Otherwise they are those of Items whose records went from this space to that one.
	Root  wire.Key
	Next  string
	Items []HeldItem
	// GivenOn has items that those records have given away. An empty Hash does not stand for them.
	GivenOn []HeldItem
	// Identities has those of the records that go, so that the items of a namesake do not count as theirs.
	Identities []ErasedRecord
	// Arrived, unless it is 0, asks only what has become of Root, which is a holder that arrived at that position.
	Arrived uint64
	// Onward says that the records of Items may have taken them on to later spaces.
	Onward bool
}

// A HolderAnswer has such a record, or else what to ask of the spaces from which any record has come.
type HolderAnswer struct {
	Holder wire.Key
	// Went is the holder's next departure, if any. Reused says that another record has had its id here.
	Went       Departure
	Reused     bool
	Items      []HeldItem
	GivenOn    []HeldItem
	Identities []ErasedRecord
	Sources    []string
	Onward     map[string][]HeldItem // what to ask of such later spaces
}

// FindHolder is that read.
var FindHolder = Read[HolderQuestion, HolderAnswer]{Name: "former holder", Run: func(r *Reader, q HolderQuestion) (a HolderAnswer, _ error) {
	v, known := r.Space(q.Space), map[HeldItem]bool{}
	add := func(item HeldItem) {
		if !known[item] {
			a.Items, known[item] = append(a.Items, item), true
		}
	}
	if q.Arrived != 0 {
		return v.describeHolder(q.Root, q.Arrived), nil
	} else if a.GivenOn, a.Identities = q.GivenOn, q.Identities; q.Next == "" {
		records := v.holdingItems(q.Root)
		for _, record := range records {
			if add(HeldItem{Record: record}); len(a.Identities) < maxGivenOn {
				a.Identities = append(a.Identities, ErasedRecord{Key: record, Identity: v.identityOf(record)})
			}
		}
		a.GivenOn = v.givenOn(q.Root, records)
	}
	givenOn, identities := map[HeldItem]bool{}, map[wire.Key]uint64{}
	for _, record := range a.Identities {
		identities[record.Key] = record.Identity
	}
	for _, item := range a.GivenOn {
		givenOn[item] = true
	}
	for _, item := range q.Items {
		if _, wentThere := r.get(v.goneKey(q.Next, item.Record)); wentThere {
			add(item)
		}
	}
	for i := 0; i < len(a.Items); i++ {
		record := a.Items[i].Record
		prefix := v.holdersKey(record)
		for k, stored := range r.scan(prefix.clone().rest(a.Items[i].Hash), nil) {
			var all holders
			r.fail(decode(string(stored), all.read))
			item := HeldItem{Record: record, Hash: string(k[len(prefix):][:2*itemHashBytes])}
			identity, isKnown := identities[record]
			if a.Items[i].Hash == "" && (givenOn[item] || isKnown && v.tenuresOf(record).cameAfter(identity, all.lastMove())) {
				continue
			}
			for _, h := range all {
				if a.Items[i].Hash == "" && isKnown && h.wasForAnother(v.tenuresOf(record), identity) {
					continue
				}
				former := h.held(record.Table)
				if goes := known[HeldItem{Record: former.Record}]; !goes && !v.wasErasedAt(former.Record, h.position) {
					return v.describeHolder(former.Record, h.position), nil
				} else if !goes || givenOn[former] { // it may have had the item from one that stays
					add(former)
				}
			}
		}
	}
	if len(a.Items) > 0 {
		a.Sources = v.sources()
	}
	return a, nil
}}

// describeHolder says where to find the record that had an id at a position. To erase that id here might take another.
func (v *View) describeHolder(record wire.Key, position uint64) HolderAnswer {
	a := HolderAnswer{Holder: record}
	if t := v.tenuresOf(record).at(position); t == nil || t.until == forEver {
		now := v.Record(record.Table, record.ID)
		a.Reused = t == nil && now != nil && now.Born/lens.MaxOps > position
		return a
	} else if !t.died {
		var address numbers
		v.reader.decode(v.addressKey(record), address.read)
		if next, _ := slices.BinarySearch(address, position+1); next < len(address) {
			a.Went = v.departureAt(address[next])
		}
	}
	a.Reused = a.Went.To == "" && v.Record(record.Table, record.ID) != nil
	return a
}

// holdingItems returns the records that go or have gone with a root, of those whose tables have an extracted array.
func (v *View) holdingItems(root wire.Key) (records []wire.Key) {
	all, known := []wire.Key{root}, map[wire.Key]bool{root: true}
	add := func(record wire.Key) {
		if !known[record] {
			all, known[record] = append(all, record), true
		}
	}
	for i := 0; i < len(all); i++ {
		for _, child := range v.childrenOf(all[i]) {
			add(child)
		}
	}
	for e := range v.eachErasure(0, v.head) {
		for i := 0; e.Root == root && i < len(e.Records); i++ {
			add(e.Records[i].Key)
		}
	}
	return slices.DeleteFunc(all, func(record wire.Key) bool { return !v.reader.links.holdsItems[record.Table] })
}

// wasErasedAt reports whether the record that had an id at a position has been erased.
func (v *View) wasErasedAt(record wire.Key, position uint64) bool {
	return v.tenuresOf(record).erasedAt(position, v.IsErased(record))
}

// A holdersRow is such a row as it is read.
type holdersRow struct {
	HeldItem
	holders holders
}

func (v *View) holdersRows() iter.Seq[holdersRow] {
	return func(yield func(holdersRow) bool) {
		prefix := v.erasureKey(erasureHolders)
		for k, stored := range v.reader.scan(prefix, nil) {
			row := holdersRow{HeldItem: HeldItem{Record: k.recordKey(len(prefix))}}
			rest := wire.NewReader(row.Record.ID)
			row.Record.ID = rest.Text()
			row.Hash = rest.Rest()[:2*itemHashBytes]
			if v.reader.fail(decode(string(stored), row.holders.read)); !yield(row) {
				return
			}
		}
	}
}

// hasLeft reports whether a record has ever moved to another space, where it may have given its items on.
func (v *View) hasLeft(record wire.Key) bool {
	return slices.ContainsFunc(v.tenuresOf(record), func(t tenure) bool { return t.until != forEver && !t.died })
}

// erasedItem comes before the name of an item that a record gave away, and that has surely been erased with another.
const erasedItem = "-"

// givenAway returns, for each erased record, the items that it has had. Of those that have surely been erased with another, it
// has only the ones whose ids are derived, so that [View.sparedItem] can leave them out of its count.
func (v *View) givenAway() map[wire.Key][]string {
	given := map[wire.Key][]string{}
	for row := range v.holdersRows() {
		isErased := v.IsErased(row.Record) && len(row.holders) < maxHolders && !v.hasLeft(row.Record)
		for _, h := range row.holders {
			if former := (wire.Key{Table: row.Record.Table, ID: h.id}); !v.IsErased(former) {
				continue
			} else if !isErased {
				given[former] = append(given[former], h.item)
			} else if strings.HasPrefix(h.item, derivedItem) {
				given[former] = append(given[former], erasedItem+h.item)
			}
		}
	}
	for record, items := range given {
		given[record] = slices.Compact(slices.Sorted(slices.Values(items)))
	}
	return given
}

// sparedItem returns the id of an item of a record that is, or else may be, one of those that it gave away in a cluster from whose
// backup this one was restored. A derived id changes with the item, so any such item may be meant until as many have left here too.
func (v *View) sparedItem(record wire.Key, spared []string) (id string, isSure bool) {
	listed, derived := map[string]bool{}, 0
	for _, item := range spared {
		if !listed[item] && strings.HasPrefix(item, derivedItem) {
			derived++
		}
		listed[item] = true
	}
	for _, item := range v.reader.translator.ItemIDs(record.Table, record.ID, v.Record(record.Table, record.ID)) {
		if name := nameOfItem(record.ID, item); listed[name] {
			return item, true
		} else if strings.HasPrefix(name, derivedItem) {
			id = cmp.Or(id, item)
		}
	}
	if id == "" || derived == 0 {
		return "", false
	}
	left := map[string]bool{}
	for row := range v.holdersRows() {
		for _, h := range row.holders {
			if row.Record.Table == record.Table && h.id == record.ID && strings.HasPrefix(h.item, derivedItem) && (listed[h.item] || !listed[erasedItem+h.item]) {
				left[h.item] = true
			}
		}
	}
	if len(left) >= derived {
		return "", false
	}
	return id, false
}
