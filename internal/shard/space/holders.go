package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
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
}

type holders []holder

func (all holders) append(b []byte) []byte {
	return wire.AppendList(b, all, func(h *holder, b []byte) []byte { return wire.AppendUint(wire.AppendString(b, h.id), h.position) })
}

func (all *holders) read(r *wire.Reader) {
	*all = wire.ReadList(r, func(h *holder, r *wire.Reader) { h.id, h.position = r.Text(), r.Uint() })
}

// maxHolders bounds a row. One that is full stays with its record, which is itself the first holder in the item's next row.
const maxHolders = 16

// holdersKey is the prefix of the rows of a record's items.
func (s spaceKeys) holdersKey(record wire.Key) key {
	return s.erasureKey(erasureHolders).slot(record.Table).text(record.ID)
}

// noteHolders is for the moves of an edit that has a verdict. One that is rejected is kept, with the array that it would have given the item.
func (s *state) noteHolders(moves []lens.ItemMove) {
	keyOf := func(m *lens.ItemMove, record, item string) key {
		return s.holdersKey(wire.Key{Table: m.Table, ID: record}).rest(hashOfItem(item))
	}
	for i, m := range moves {
		if m.Changed || m.Lingers || m.To == m.From || !lens.IsID(m.To) || !lens.IsID(m.From) {
			continue
		}
		var all, earlier holders
		from, to := keyOf(&m, m.From, m.Item), keyOf(&m, m.To, cmp.Or(m.As, m.Item))
		if !m.Undone {
			s.err = cmp.Or(s.err, s.machine.recall(from, earlier.read))
		}
		s.err = cmp.Or(s.err, s.machine.recall(to, all.read))
		for _, h := range append(earlier, holder{m.From, m.Position}) {
			times := s.tenuresOf(wire.Key{Table: m.Table, ID: h.id})
			isSame := func(old holder) bool { return old.id == h.id && times.at(old.position) == times.at(h.position) }
			if !slices.ContainsFunc(all, isSame) {
				all = append(all, h)
			}
		}
		row := all.append(nil)
		if len(earlier) > 0 {
			s.machine.forget(from)
		}
		if len(all) < maxHolders {
			s.machine.remember(to, row)
		} else {
			s.machine.forget(to)
			s.machine.set(to.clone().number(m.Position).number(uint64(i)), row)
		}
	}
}

// A HolderQuestion asks whether the erasure of some records leaves one of their items in a record that stays.
type HolderQuestion struct {
	Space string
	// Next is empty in the space that has the root, or has erased it. The records are then the root and all below it.
	// Otherwise they are those of Records that went from this space to that one.
	Root    wire.Key
	Next    string
	Records []wire.Key
}

// A HolderAnswer has such a record, or else what to ask of the spaces from which any record has come.
type HolderAnswer struct {
	Holder  wire.Key
	Records []wire.Key
	Sources []string
}

// FindHolder is that read.
var FindHolder = Read[HolderQuestion, HolderAnswer]{Name: "former holder", Run: func(r *Reader, q HolderQuestion) (a HolderAnswer, _ error) {
	v := r.Space(q.Space)
	if q.Next == "" {
		a.Records = v.holdingItems(q.Root)
	}
	goes := map[wire.Key]bool{}
	for _, record := range q.Records {
		if _, wentThere := r.get(v.goneKey(q.Next, record)); wentThere {
			a.Records = append(a.Records, record)
		}
	}
	for _, record := range a.Records {
		goes[record] = true
	}
	for _, record := range a.Records {
		for _, stored := range r.scan(v.holdersKey(record), nil) {
			var all holders
			r.fail(decode(string(stored), all.read))
			for _, h := range all {
				if former := (wire.Key{Table: record.Table, ID: h.id}); !goes[former] && !v.wasErasedAt(former, h.position) {
					return HolderAnswer{Holder: former}, nil
				}
			}
		}
	}
	if len(a.Records) > 0 {
		a.Sources = v.sources()
	}
	return a, nil
}}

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
	if t := v.tenuresOf(record).at(position); t != nil && t.until != forEver {
		return t.erased
	}
	return v.IsErased(record)
}

// givenAway returns, for each erased record, the hashes of the items that it has had and that have not been erased with another.
func (v *View) givenAway() map[wire.Key][]string {
	given, prefix := map[wire.Key][]string{}, v.erasureKey(erasureHolders)
	for k, stored := range v.reader.scan(prefix, nil) {
		var all holders
		v.reader.fail(decode(string(stored), all.read))
		record := k.recordKey(len(prefix))
		rest := wire.NewReader(record.ID)
		record.ID = rest.Text()
		hash := rest.Rest()[:2*itemHashBytes]
		for _, h := range all {
			if former := (wire.Key{Table: record.Table, ID: h.id}); v.IsErased(former) && !v.IsErased(record) && !slices.Contains(given[former], hash) {
				given[former] = append(given[former], hash)
			}
		}
	}
	return given
}
