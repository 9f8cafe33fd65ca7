package lens

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// To move an item of an extracted array is to write two arrays (lower.go), and each merges by itself. So if Bo moves a part from
// job a to job b, Ana's unseen change to it in a would bring it back there, and her unseen move to c would leave it in b too.
//
// A server therefore remembers where each item went, and rewrites such an edit before it logs it, to what its author would have
// written had she known. The log still has only ordinary ops, whose merges and conflicts are as for any other.

// A Departure says that an item has left a record for another of the same table.
type Departure struct {
	Item, To string // the id of the item's row, and of the record, or "" if the two records have since been in different spaces
	As       string // the row's id there, if that is another: one that two items share gains a suffix, which a move keeps
	Position uint64 // of the edit
	Author   string // likewise
	// Of is the slot from which a version shows the item as a record. The item's id is among that array's values, and is erased with them.
	Of schema.Slot
	// Undone says that the item never left To: the edit that would have brought it here was rejected. Or it
	// is here, under another id than that edit gave it.
	Undone bool
	// Changed says that the item has come from To, with changes made there that its mover had not seen.
	Changed bool
	// Lingers says that the item had left already, and that the edit changed it here. Until that has its verdict, its
	// device shows the item here as well as where it is, even once it has seen the move.
	Lingers bool
	// Tally is zero unless there is no Item: see removals.go.
	Tally
	// Unrestated, with no Item and no counts, says that an amendment would not repair some item of the tally's array: see restate.go.
	Unrestated bool
	// Gone, likewise, is the hash of the id of an item that has been removed from it. If Added is 1, a move has
	// since brought an item with that id: see namesakes.go. It may also be [anyItem]. With Undone, it is of the key of an
	// item that a rejected edit would have added: see twins.go.
	Gone uint32
}

// Topic returns what d shares with each departure that it supersedes. Two items that leave under one id arrive under different ones.
func (d Departure) Topic() Departure {
	if d.To, d.Position, d.Of = "", 0, 0; !d.isPrivate() {
		d.Author = ""
	}
	return d
}

// arrivesAs returns the id of the item's row in the record to which it has gone.
func (d Departure) arrivesAs() string { return cmp.Or(d.As, d.Item) }

// isPrivate reports whether d concerns only its author.
func (d Departure) isPrivate() bool { return d.Undone || d.Lingers }

// An ItemMove is a departure from some record.
type ItemMove struct {
	Table schema.Slot
	From  string
	Departure
}

// Whereabouts gives the records that hold a space's items.
type Whereabouts interface {
	Record(table schema.Slot, id string) *Record
}

// A DepartureLog gives the departures from a record that no other has superseded.
type DepartureLog interface {
	Departures(table schema.Slot, id string) []Departure
}

// itemSources returns the slots from which some version makes a collection of items.
func (t *Translator) itemSources() (sources []*slot) {
	for _, v := range t.catalog.Versions() {
		for _, table := range v.Tables {
			if table.Source != nil && table.Source.Kind == schema.Items && !slices.Contains(sources, t.slot(table.Fields[0].Slot)) {
				sources = append(sources, t.slot(table.Fields[0].Slot))
			}
		}
	}
	return sources
}

// ExtractsItems reports whether any version can move an item from one record's array to another's.
func (t *Translator) ExtractsItems() bool { return len(t.extracted) > 0 }

// IsOfErasedArray reports whether a departure or a tally is about an array that has been erased, and so must not be kept.
func (t *Translator) IsOfErasedArray(d Departure) bool {
	return slices.Contains(t.catalog.Erased(), cmp.Or(d.Array, d.Of))
}

// AddedItems returns the ids that an op's writes to such arrays have and their bases lack. It passes over arrays with no ids.
func (t *Translator) AddedItems(op *Op) (ids []string) {
	for _, set := range op.Sets {
		if t.itemSource(op, &set) == nil || !t.slot(set.Slot).def.Type.Keyed {
			continue
		}
		had := map[string]bool{}
		base, _ := set.Base.Apply(set.Value).Decode().([]any)
		ours, _ := set.Value.Decode().([]any)
		for _, item := range base {
			had[rowID(op.ID, item)] = true
		}
		for _, item := range ours {
			if id := rowID(op.ID, item); !had[id] {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// HoldsRows reports whether some version shows the items of a slot as records, which can move between arrays.
func (t *Translator) HoldsRows(id schema.Slot) bool {
	s := t.slot(id)
	return s != nil && slices.ContainsFunc(t.extracted, s.sets)
}

// An ItemEdit is an edit that may concern items which have moved. It counts the work of finding out: see steps.go.
type ItemEdit struct {
	*Translator
	meter
	ops           []Op
	from          *Origin
	log           DepartureLog
	left, tallies map[key][]Departure // of items that have moved, and with no item
	writes        []*arrayWrite       // those that have bases
	// These are set by a relocation: see [ItemEdit.MustFollow] and [ItemEdit.TakesBack].
	mustFollow, takesBack, displaces, missesItem, mistakes bool
	// onlyRevives says that the edit follows no move. It may bring items back (revived.go), name strangers or take a twin.
	onlyRevives bool
	// copyings are the writes that may need a restatement: see restate.go.
	copyings []copying
	// MayLeave, if it is set, reports whether the ops on a record may be decided later and elsewhere, when that has changed.
	MayLeave func(table schema.Slot, id string) bool
	// RuleLimit, if it is set, returns the weight up to which a write rule can read the cells of a slot, or 0 if none reads them.
	RuleLimit func(table, slot schema.Slot) int
}

// ItemEdit reads no record.
func (t *Translator) ItemEdit(ops []Op, from *Origin, log DepartureLog) *ItemEdit {
	e := &ItemEdit{Translator: t, ops: ops, from: from, log: log, left: map[key][]Departure{}, tallies: map[key][]Departure{}}
	e.writes = e.arrayWrites(ops)
	return e
}

// departures returns those of items from a record.
func (e *ItemEdit) departures(record key) []Departure {
	all, known := e.left[record]
	if !known {
		for _, d := range e.log.Departures(record.table, record.id) {
			if e.steps += departureSteps; d.Array == 0 {
				all = append(all, d)
			} else {
				e.tallies[record] = append(e.tallies[record], d)
			}
		}
		e.left[record] = all
	}
	e.steps += glanceSteps * (1 + len(all))
	return all
}

// An arrayWrite is a set whose items some version shows as records.
type arrayWrite struct {
	*meter
	op, set    int // indexes
	record     key
	slot, rows *slot       // its own, and one that has the items' ids
	of         schema.Slot // see [Departure]
	base, ours []any
	// goesTo has, by index in the base, each item that the edit puts into another record.
	goesTo map[int]arrival
	// arrived has the indexes in ours of the items that the edit has taken from another record.
	arrived map[int]bool
	// paired has the result of [arrayWrite.fates], once that is known.
	paired []int
	// claims has the ids of the items for which the write is a claim: see [ItemEdit.Claimed].
	claims []string
	// goneAlready is how many of the items that it removes are not there to be removed.
	goneAlready int
	// rewritten says that base or ours may no longer be what the set has.
	rewritten bool
}

// An arrival is an item's place in a write's value.
type arrival struct {
	*arrayWrite
	index int
}

// hasOther reports whether another item of the write's value has a row id.
func (a arrival) hasOther(id string) bool {
	a.steps += glanceSteps * len(a.ours)
	return rowID(a.record.id, a.ours[a.index]) != id && slices.ContainsFunc(a.ours, func(item any) bool { return rowID(a.record.id, item) == id })
}

// rowID returns the id of the row for a keyed item of a record.
func rowID(record string, item any) string {
	object, _ := item.(map[string]any)
	if id := text(object["id"]); !isDerived(id) {
		return id
	}
	return record + text(object["id"])
}

// itemSource returns the slot from which some version shows the items of a write as records, or nil if there is none or it has no base.
func (t *Translator) itemSource(op *Op, set *Set) *slot {
	if s := t.slot(set.Slot); op.Kind == Update && set.Base != "" && s != nil && s.def.Type.Kind == schema.Array {
		if at := slices.IndexFunc(t.extracted, s.sets); at >= 0 {
			return t.extracted[at]
		}
	}
	return nil
}

// arrayWrites returns the writes of an edit that have bases, and whose items may have moved.
func (e *ItemEdit) arrayWrites(ops []Op) (writes []*arrayWrite) {
	taken := map[string]arrival{} // by row id, with an index in the base
	for i := range ops {
		for j, set := range ops[i].Sets {
			s, rows := e.slot(set.Slot), e.itemSource(&ops[i], &set)
			if rows == nil {
				continue
			}
			base := set.Base.Apply(set.Value)
			if base != value.Null && !s.def.Type.Holds(base) {
				continue
			}
			w := &arrayWrite{meter: &e.meter, op: i, set: j, record: key{ops[i].Table, ops[i].ID}, slot: s, rows: rows, of: rows.id, goesTo: map[int]arrival{}, arrived: map[int]bool{}}
			w.base, _ = base.Decode().([]any)
			w.ours, _ = set.Value.Decode().([]any)
			if writes = append(writes, w); !s.def.Type.Keyed {
				continue
			}
			w.rows = s
			for _, n := range w.added() {
				if from, ok := taken[rowID(w.record.id, w.ours[n])]; ok && from.slot == s && from.record != w.record {
					from.goesTo[from.index], w.arrived[n] = arrival{w, n}, true
					delete(taken, rowID(w.record.id, w.ours[n]))
				}
			}
			for n, at := range w.fates() {
				if id := rowID(w.record.id, w.base[n]); at < 0 {
					taken[id], taken[id+"@"+w.record.id] = arrival{w, n}, arrival{w, n}
				}
			}
		}
	}
	return writes
}

// itemKey returns the field that tells the items of s apart, or "" if there is none.
func (s *slot) itemKey() string {
	key := ""
	for _, h := range s.route {
		if h.items != nil && s.def.Type.Of.Fields[h.items.Key].Kind != "" {
			key = h.items.Key
		}
	}
	if s.def.Type.Of.Fields["id"].Kind != "" {
		key = "id"
	}
	return key
}

// follow returns, for each of some former items, the index of the item that it surely is now, or -1. It guesses at
// none once the steps are spent.
func (w *arrayWrite) follow(former, items []any) []int {
	key := w.slot.itemKey()
	if found, ok := followKeys(former, items, key); ok {
		return found
	}
	found, ns, is := followUnchanged(former, items)
	former, items = expr.MapItems(ns, func(n int) any { return former[n] }), expr.MapItems(is, func(i int) any { return items[i] })
	if len(former) == 0 || len(items) == 0 || !w.spend(alignSteps*(weigh(former)+weigh(items))) {
		return found
	}
	for i, at := range expr.Align(items, former, key) {
		if at < 0 {
			continue
		} else if _, doubt := threeway.Sure(former[at:at+1], items[i:i+1], key); !doubt {
			found[ns[at]] = is[i]
		}
	}
	return found
}

// followKeys is [arrayWrite.follow] for arrays in which each item has a text of its own as its key.
func followKeys(former, items []any, key string) (found []int, ok bool) {
	var indexes [2]map[string]int
	for side, array := range [...][]any{former, items} {
		indexes[side] = make(map[string]int, len(array))
		for i, item := range array {
			object, _ := item.(map[string]any)
			name, isText := object[key].(string)
			if indexes[side][name] = i; !isText || len(indexes[side]) <= i {
				return nil, false
			}
		}
	}
	found = slices.Repeat([]int{-1}, len(former))
	for name, i := range indexes[1] {
		if n, ok := indexes[0][name]; ok {
			found[n] = i
		}
	}
	return found, true
}

// followUnchanged is [arrayWrite.follow] for the items that are equal and have not moved. It also returns the indexes of the others, on each side.
func followUnchanged(former, items []any) (found, ns, is []int) {
	found, taken := slices.Repeat([]int{-1}, len(former)), make([]bool, len(items))
	join := func(n, i int) bool {
		if found[n] >= 0 || taken[i] || !expr.Equal(former[n], items[i]) {
			return false
		}
		found[n], taken[i] = i, true
		return true
	}
	for n := 0; n < min(len(former), len(items)) && (join(n, n) || len(former) == len(items)); n++ {
	}
	for n, i := len(former)-1, len(items)-1; min(n, i) >= 0 && join(n, i); n, i = n-1, i-1 {
	}
	for n, i := range found {
		if i < 0 {
			ns = append(ns, n)
		}
	}
	for i := range items {
		if !taken[i] {
			is = append(is, i)
		}
	}
	return found, ns, is
}

// fates returns the index in ours of each item of the base, or -1.
func (w *arrayWrite) fates() []int {
	if w.paired == nil {
		w.paired = w.follow(w.base, w.ours)
	}
	return w.paired
}

// added returns the indexes in ours of the items that the base lacks.
func (w *arrayWrite) added() (added []int) {
	old := make([]bool, len(w.ours)+1)
	for _, at := range w.fates() {
		old[at+1] = true
	}
	for i := range w.ours {
		if !old[i+1] {
			added = append(added, i)
		}
	}
	return added
}

// changed returns the indexes in the base of the items that the write changes or removes.
func (w *arrayWrite) changed() (changed []int) {
	for n, at := range w.fates() {
		if at < 0 || !expr.Equal(w.base[n], w.ours[at]) {
			changed = append(changed, n)
		}
	}
	return changed
}

// putBack returns the indexes in ours of the items that the write adds under an id with which one has left its record before.
// To keep the lost side of two moves is such a write.
func (w *arrayWrite) putBack(left []Departure) []int {
	if !w.slot.def.Type.Keyed || len(left) == 0 {
		return nil
	}
	ids := idsOf(left)
	return slices.DeleteFunc(w.added(), func(n int) bool { return w.arrived[n] || !ids[rowID("", w.ours[n])] })
}

func idsOf(left []Departure) map[string]bool {
	ids := make(map[string]bool, len(left))
	for _, d := range left {
		ids[d.Item] = true
	}
	return ids
}

// Moves returns the moves of items that the edit makes, and its tallies, as it was sent.
func (e *ItemEdit) Moves() (moves []ItemMove) {
	for _, w := range e.writes {
		moves = append(append(append(moves, w.moves(w.base, &e.from.Stamp)...), e.tallyOf(w)...), e.goneBy(w)...)
	}
	return slices.Concat(moves, e.wholeTallies(), e.shrinkages())
}

// moves returns those of the items that a write takes from its base, as that was sent.
func (w *arrayWrite) moves(base []any, by *Stamp) (moves []ItemMove) {
	for _, n := range slices.Sorted(maps.Keys(w.goesTo)) {
		to := w.goesTo[n]
		d := Departure{Item: rowID(w.record.id, base[n]), To: to.record.id, Position: by.Position, Author: by.Author, Of: w.of}
		if as := rowID(d.To, to.ours[to.index]); as != d.Item {
			d.As = as
		}
		moves = append(moves, ItemMove{w.record.table, w.record.id, d})
	}
	return moves
}

// MovesIfRejected returns the departures that a rejected edit leaves. Its device may show an item that had moved in its
// old record. And it may look for an item where the edit would have put it, so each move is a departure from there.
func (e *ItemEdit) MovesIfRejected() (moves []ItemMove) {
	for _, w := range e.writes {
		left := e.unseen(w)
		if moves = slices.Concat(moves, e.rejectedTally(w), e.rejectedAdditions(w)); len(left) == 0 {
			continue
		}
		shown := slices.DeleteFunc(w.changed(), func(n int) bool { return w.fates()[n] < 0 })
		mayShow := w.mayBeOneOf(shown)
		for _, d := range left {
			if !d.Changed && !d.Undone && mayShow(d) {
				moves = append(moves, ItemMove{w.record.table, w.record.id, Departure{Item: d.Item, To: d.To, As: d.As, Position: e.from.Position, Author: e.from.Author, Of: w.of, Lingers: true}})
			}
		}
	}
	for _, m := range e.Moves() {
		if _, known := e.left[key{m.Table, m.To}]; known && m.Array == 0 { // or else the steps were spent first
			if m.From, m.To, m.Undone = m.To, m.From, true; m.As != "" {
				m.Item, m.As = m.As, m.Item
			}
			moves = append(moves, m)
		}
	}
	return moves
}

// unseen returns the departures from a write's record that its author may have missed, until the steps are spent.
func (e *ItemEdit) unseen(w *arrayWrite) []Departure {
	if e.isSpent() {
		return nil
	}
	return unseenDepartures(e.departures(w.record), e.from, &e.ops[w.op])
}

// mayRemoveMoved reports whether the edit removes an item that has left its record unseen, as a move does too, or puts one back.
// It says yes if that would take too long to tell.
func (e *ItemEdit) mayRemoveMoved() bool {
	return slices.ContainsFunc(e.writes, func(w *arrayWrite) bool {
		left := e.unseen(w)
		if len(w.putBack(e.left[w.record])) > 0 {
			return true
		} else if len(left) == 0 && !e.isSpent() {
			return false
		}
		removed := slices.DeleteFunc(w.changed(), func(n int) bool { return w.fates()[n] >= 0 })
		return len(removed) > 0 && (e.isSpent() || slices.ContainsFunc(left, w.mayBeOneOf(removed)))
	})
}

// MustFollow reports, after [ItemEdit.Relocate], whether the edit as it was sent might leave an item in two records, or bring
// back one that has been removed, and tell nobody. Otherwise the worst that it can do is to make a conflict.
func (e *ItemEdit) MustFollow() bool { return e.mustFollow }

// TakesBack reports, after [ItemEdit.Relocate], whether the edit adds an item to a record that it has left, and so takes it from another.
func (e *ItemEdit) TakesBack() bool { return e.takesBack }

// Displaces reports, after [ItemEdit.Relocate], whether the edit would move an item onto another with the same id, and tell nobody.
// Its author takes that one to be gone, by an edit which has been rejected.
func (e *ItemEdit) Displaces() bool { return e.displaces }

// MissesItem reports, after [ItemEdit.Relocate], whether the edit moves or removes an item that has gone, unseen, to a record
// which the space does not have. It would leave the item there, and tell nobody.
func (e *ItemEdit) MissesItem() bool { return e.missesItem }

// MayMistake reports, after [ItemEdit.Relocate], whether an item that the edit concerns cannot be told from another with its id.
func (e *ItemEdit) MayMistake() bool { return e.mistakes }

// MayRelocate reports whether [ItemEdit.Relocate] could change the edit. It says yes if that would take long to tell.
func (e *ItemEdit) MayRelocate() bool {
	follows := slices.ContainsFunc(e.writes, func(w *arrayWrite) bool {
		return len(w.goesTo) > 0 && (e.from.Seen+1 < e.from.Position || e.ops[w.op].followsPending() || w.slot.converts(e.catalog.Latest())) ||
			w.claims != nil || e.meetsMoved(w) || e.meetsNamesake(w) || e.meetsReused(w) || e.mayChangeRemoved(w) || e.mayMisname(w) || e.steps > MaxUnpaidSteps
	})
	e.onlyRevives = !follows && slices.ContainsFunc(e.writes, func(w *arrayWrite) bool {
		return e.mayRevive(w) || e.mayMeetStranger(w) || len(e.takenBack(w)) > 0
	})
	return follows || e.onlyRevives
}

// meetsMoved reports whether a write may change, remove or put back an item that has left its record.
func (e *ItemEdit) meetsMoved(w *arrayWrite) bool {
	left := e.unseen(w)
	isIdle := slices.ContainsFunc(left, func(d Departure) bool { return d.Undone }) && expr.Equal(w.base, w.ours) // see [relocation.relocate]
	return isIdle || len(left) > 0 && slices.ContainsFunc(left, w.mayBeOneOf(w.changed())) || len(w.putBack(e.left[w.record])) > 0
}

// unseenDepartures returns those that the author of an op may have missed. The base of an op that is made again is older than its cursor.
func unseenDepartures(all []Departure, from *Origin, op *Op) []Departure {
	return slices.DeleteFunc(slices.Clone(all), func(d Departure) bool {
		return d.Position <= from.Seen && op.Repeats() == 0 || d.isPrivate() && d.Author != from.Author
	})
}

// mayBe reports whether an item of the base may be the one that has some row id. An id that is made from an item's content changes with it.
func (w *arrayWrite) mayBe(n int, id string) bool {
	return !w.slot.def.Type.Keyed || rowID(w.record.id, w.base[n]) == id || expr.IsGuessed(rowID("", w.base[n]))
}

// mayBeOneOf returns whether an item that has left may be one of some in the base.
func (w *arrayWrite) mayBeOneOf(ns []int) func(Departure) bool {
	ids := map[string]bool{}
	for _, n := range ns {
		if w.mayBe(n, "") {
			return func(Departure) bool { return true }
		}
		ids[rowID(w.record.id, w.base[n])] = true
	}
	return func(d Departure) bool { return ids[d.Item] }
}

// A relocation is the work of rewriting one edit.
type relocation struct {
	*ItemEdit
	space   Whereabouts
	records map[key]*Record // after the ops so far, but for those that wait
	waiting map[key][]emitted
	arrays  map[key]map[*slot][]any
	ops     []Op
	moves   []ItemMove
	// These are for restatements: see restate.go.
	sources   map[itemAt][]itemAt // where each item that has arrived may have been before the edit
	brought   map[itemAt][]Set    // what had been written of each whose first record is in another space
	revivals  []revival
	foldSteps map[key]int // what it took to read each record
}

func (e *ItemEdit) relocation(space Whereabouts) *relocation {
	return &relocation{
		ItemEdit: e, space: space, records: map[key]*Record{}, waiting: map[key][]emitted{}, arrays: map[key]map[*slot][]any{},
		sources: map[itemAt][]itemAt{}, brought: map[itemAt][]Set{}, foldSteps: map[key]int{},
	}
}

// An emitted op has its index in the rewritten edit.
type emitted struct {
	Op
	index int
}

// Relocate returns the edit's ops with each change to an item made where the item now is, and the moves that they then make.
// An item that the edit moves or removes is taken from there too, as a conflict with whoever had moved it. It reports false if
// that would take too long. Afterwards e no longer has the edit as it was sent.
func (e *ItemEdit) Relocate(space Whereabouts) (_ []Op, moves []ItemMove, ok bool) {
	r, writes := e.relocation(space), e.writes
	shrinkages, outdated := e.shrinkages(), map[*arrayWrite]bool{}
	if !e.onlyRevives {
		e.mustFollow = e.mayRemoveMoved()
		outdated = r.outdated()
	}
	for i, op := range e.ops {
		op.Sets = slices.Clone(op.Sets)
		for ; len(writes) > 0 && writes[0].op == i && !r.isSpent(); writes = writes[1:] {
			w, set := writes[0], &op.Sets[writes[0].set]
			if r.isNeedlessClaim(w) {
				set.Slot = 0
				continue
			}
			base := w.base
			if w.rewritten {
				w.paired = nil
			}
			r.findRevivals(w)
			if r.nameStrangers(w); r.takesTwin(w) {
				op.Dispute(set.Slot)
			}
			if (outdated[w] || r.meetsMoved(w) || r.meetsNamesake(w) || r.meetsReused(w) || r.mayChangeRemoved(w) || r.mayMisname(w)) && r.record(w.record).Status() == Live {
				before, noted := len(r.ops), len(r.moves)
				r.relocate(w, &op)
				for ; noted < len(r.moves); noted++ {
					r.moves[noted].Of = w.of
				}
				if len(r.ops) > before && len(w.goesTo) == 0 && len(w.arrived) == 0 && expr.Equal(w.base, w.ours) {
					set.Slot = 0 // other ops have taken its place, and a rule should not judge a write that its author never made
					continue
				}
			}
			r.moves = append(append(r.moves, r.tallyOf(w)...), r.goneBy(w)...)
			if moves = append(moves, w.moves(base, &e.from.Stamp)...); len(w.arrived) > 0 {
				r.copyings, e.displaces = append(r.copyings, copying{w.record, w, false}), e.displaces || r.displaces(w, &op)
			}
			holds := func(raw value.Raw, items []any) bool {
				return raw == encodeArray(items) || raw == value.Null && len(items) == 0
			}
			if w.rewritten && (!holds(set.Value, w.ours) || !holds(set.Base.Apply(set.Value), w.base)) {
				*set = arraySet(w.slot, w.base, w.ours)
			}
		}
		if op.Sets = slices.DeleteFunc(op.Sets, func(set Set) bool { return set.Slot == 0 }); len(op.Sets) == 0 && len(e.ops[i].Sets) > 0 {
			continue
		} else if r.emit(op); r.isSpent() {
			return nil, nil, false
		}
	}
	moves = append(moves, r.moves...)
	for i := range moves { // an id may be part of a record, whose memory is not the caller's to keep
		moves[i].Item, moves[i].As = strings.Clone(moves[i].Item), strings.Clone(moves[i].As)
	}
	moves = slices.Concat(moves, r.traceRevivals(), r.restate(moves), e.wholeTallies(), shrinkages)
	return r.ops, moves, true
}

// isNeedlessClaim reports whether a write does nothing but claim items that its record has.
func (r *relocation) isNeedlessClaim(w *arrayWrite) bool {
	if w.claims == nil || len(w.changed()) != len(w.claims) || len(w.base) != len(w.ours) {
		return false
	}
	held := map[string]bool{}
	for _, item := range r.array(w.record, w.slot) {
		held[rowID(w.record.id, item)] = true
	}
	r.steps += glanceSteps * len(held)
	return !slices.ContainsFunc(w.claims, func(id string) bool { return !held[id] })
}

// displaces reports whether an item arrives under an id that its new record has and the write's base lacks, on top of a pending edit.
func (r *relocation) displaces(w *arrayWrite, op *Op) bool {
	if !op.followsPending() || r.isSpent() {
		return false
	}
	hidden := map[string]bool{}
	for _, item := range r.array(w.record, w.slot) {
		hidden[rowID(w.record.id, item)] = true
	}
	for _, item := range w.base {
		delete(hidden, rowID(w.record.id, item))
	}
	r.steps += glanceSteps * (len(hidden) + len(w.base))
	return slices.ContainsFunc(slices.Collect(maps.Keys(w.arrived)), func(n int) bool { return n < len(w.ours) && hidden[rowID(w.record.id, w.ours[n])] })
}

// outdated returns the writes that change or move an item, by its id, which is no longer as their author saw it. It reads each
// array once, so that only these, and those that meet a moved item, need the array as it stands after each op.
func (r *relocation) outdated() map[*arrayWrite]bool {
	type array struct {
		key
		*slot
	}
	outdated, present := map[*arrayWrite]bool{}, map[array]map[string]any{}
	skim := skimming{relocation: r, changes: map[*Cell]*itemChange{}}
	for _, w := range r.writes {
		if !w.slot.def.Type.Keyed || r.isSpent() && len(w.goesTo) == 0 || len(w.changed()) == 0 {
			continue
		}
		items := present[array{w.record, w.slot}]
		if items == nil {
			items = map[string]any{}
			for _, item := range r.array(w.record, w.slot) {
				items[rowID(w.record.id, item)] = item
			}
			present[array{w.record, w.slot}] = items
		}
		for _, n := range w.changed() {
			is := items[rowID(w.record.id, w.base[n])]
			outdated[w] = outdated[w] || !expr.Equal(is, w.base[n])
			if _, moves := w.goesTo[n]; moves && is == nil && !r.isSpent() {
				r.mustFollow = true
			}
		}
		if len(w.goesTo) > 0 && !r.mustFollow && r.isSpent() { // the array is not known, but only an unseen write can have removed an item
			unseen := write{Translator: r.Translator, slot: w.slot, op: &r.ItemEdit.ops[w.op], from: *r.from}
			r.mustFollow = unseen.meetsUnseen(r.record(w.record).Cells) && !skim.allowsMoves(w)
		}
	}
	return outdated
}

// record returns a record as the ops so far leave it, unless the steps are spent.
func (r *relocation) record(k key) *Record {
	if r.records[k] == nil {
		r.records[k], r.steps = r.space.Record(k.table, k.id).Clone(), r.steps+recordSteps
	}
	record := r.records[k]
	for _, op := range r.waiting[k] {
		if r.spend(r.stepsToApply(record, &op.Op)) {
			r.Update(record, &op.Op, op.index, r.from)
		}
	}
	delete(r.waiting, k)
	return record
}

// array returns what a slot holds in a record that is not deleted.
func (r *relocation) array(record key, s *slot) []any {
	if array, known := r.arrays[record][s]; known || r.isSpent() || r.record(record).Status() != Live {
		return array
	} else if r.arrays[record] == nil {
		r.arrays[record] = map[*slot][]any{}
	}
	slots := append(slices.DeleteFunc(slices.Clone(r.extracted), func(rows *slot) bool { return rows == s || !s.sets(rows) }), s)
	for i, state := range r.meteredStates(&r.meter, slots, r.record(record).Cells, 0) {
		r.arrays[record][slots[i]], _ = state.value.([]any)
	}
	return r.arrays[record][s]
}

// emit adds an op to the edit. It is applied only when its record is next read. A run of writes to one array then counts as one
// write, as it does in a record's cells.
func (r *relocation) emit(op Op) {
	record := key{op.Table, op.ID}
	next, waiting := emitted{op, len(r.ops)}, r.waiting[record]
	if last := len(waiting) - 1; last >= 0 && r.continues(&waiting[last].Op, &op) {
		first, set := waiting[last].Sets[0], op.Sets[0]
		next.Sets, waiting = []Set{{set.Slot, set.Value, value.MakeDiff(first.Base.Apply(first.Value), set.Value)}}, waiting[:last]
		r.steps += glanceSteps * len(first.Base)
	}
	delete(r.arrays, record)
	r.waiting[record], r.ops = append(waiting, next), append(r.ops, op)
}

// continues reports whether two ops each write only one array whose items have ids, and the second starts from what the first leaves.
func (r *relocation) continues(first, second *Op) bool {
	for _, op := range [...]*Op{first, second} {
		if len(op.Sets) != 1 || r.itemSource(op, &op.Sets[0]) == nil {
			return false
		}
	}
	was, is := first.Sets[0], second.Sets[0]
	return was.Slot == is.Slot && r.slot(is.Slot).def.Type.Keyed && first.Follows == second.Follows && is.Base.Apply(is.Value) == was.Value
}

// emitWrite adds an op that goes with another.
func (r *relocation) emitWrite(like *Op, record key, set Set) {
	r.steps += encodeSteps * set.Value.Weight()
	r.emit(Op{Kind: Update, Table: record.table, ID: record.id, Sets: []Set{set}, Follows: like.Follows})
}

func encodeArray(items []any) value.Raw {
	raw, _ := value.Encode(append([]any{}, items...)) // they came from sets and folds
	return raw
}

func arraySet(s *slot, base, ours []any) Set {
	raw := encodeArray(ours)
	return Set{s.id, raw, value.MakeDiff(encodeArray(base), raw)}
}

// A place is where a moved item now is.
type place struct {
	record key
	id     string // of its row
	was    string // the id that its row had in the record of the write
	undone bool   // no edit has really moved it
	// lingers says that the writer has seen it move, and still shows it in the old record too.
	lingers bool
	// doubtful says that a namesake has been in the record of the write too, and that their values do not tell which is meant.
	doubtful bool
	// alike says that the writer knows no item by its id, which is fixed. It may be a new one that merely resembles the writer's.
	alike bool
	// replaced says that it is alike, and that as many items have been removed as it takes for it to be another.
	replaced bool
	// content is the item without its id, once it has been found. Alike items have their ids from their order, which a removal changes.
	content string
}

// find follows an item from record to record. A namesake may have taken its place in one, so it goes on from there if it surely has left.
func (r *relocation) find(w *arrayWrite, d Departure) (_ place, found bool) {
	type step struct {
		from string
		Departure
	}
	taken := map[step]bool{}
	var follow func(via Departure, undone bool) (place, bool)
	follow = func(via Departure, undone bool) (place, bool) {
		at := place{record: key{w.record.table, via.To}, id: via.arrivesAs(), was: d.Item, undone: undone, lingers: d.Lingers}
		for _, surely := range [...]bool{true, false} {
			if r.isSpent() {
				break
			} else if !surely && r.indexAt(w, at) >= 0 {
				return at, true
			}
			for _, next := range r.departures(at.record) {
				if next.Item == at.id && (!surely || r.succeeds(next, via)) && !taken[step{via.To, next}] {
					taken[step{via.To, next}] = true
					if at, found := follow(next, undone && next.Undone); found {
						return at, true
					}
				}
			}
		}
		return place{}, false
	}
	return follow(d, d.Undone)
}

// succeeds reports whether a departure is surely of the item that another has led to its record, given that the ids agree.
// Real moves lead forwards in time, and rejected ones lead back to where their author had really found the item.
func (r *relocation) succeeds(next, via Departure) bool {
	switch {
	case next.Changed || next.Lingers || via.Changed:
		return false
	case next.Undone:
		return via.Undone && next.Author == via.Author && next.Position < via.Position && next.Position > r.from.Seen
	}
	return next.Position > via.Position || via.Undone && next.Author != via.Author && next.Position > r.from.Seen
}

// indexAt returns the index of an item in its record's array, as the writer's version shows that, or -1.
func (r *relocation) indexAt(w *arrayWrite, at place) int {
	items, rows := r.array(at.record, w.slot), r.array(at.record, w.rows)
	if r.steps += glanceSteps * len(rows); len(rows) != len(items) {
		return -1
	}
	byID := slices.IndexFunc(rows, func(item any) bool { return rowID(at.record.id, item) == at.id })
	holds := func(item any) bool { return w.contentOf(item) == at.content }
	if at.content == "" || byID >= 0 && holds(items[byID]) {
		return byID
	} else if byContent := slices.IndexFunc(items, holds); byContent >= 0 {
		return byContent
	}
	return byID
}

func (w *arrayWrite) contentOf(item any) string {
	if w.steps += encodeSteps * weigh(item); w.slot.def.Type.Keyed {
		item = withID(item, nil)
	}
	return expr.ToJSON(item)
}

// places returns where some items of a write's base are: in its own record, or where they have gone unseen.
func (r *relocation) places(w *arrayWrite, op *Op) map[int]place {
	var all []place
	items := slices.Clone(r.array(w.record, w.slot))
	for _, item := range r.array(w.record, w.rows) {
		all = append(all, place{record: w.record, id: rowID(w.record.id, item)})
	}
	if len(items) != len(all) {
		return nil
	}
	consider := func(at place) {
		r.steps += len(all)
		if known := slices.IndexFunc(all, func(other place) bool { return other.record == at.record && other.id == at.id }); known >= 0 {
			all[known].lingers, all[known].was = all[known].lingers && at.lingers, cmp.Or(all[known].was, at.was)
		} else if i := r.indexAt(w, at); i >= 0 && at.record != w.record {
			all, items = append(all, at), append(items, r.array(at.record, w.slot)[i])
		}
	}
	renamed := map[string]bool{} // those that never left a record in which their ids have since changed
	for _, d := range unseenDepartures(r.departures(w.record), r.from, op) {
		if at, ok := r.find(w, d); ok {
			if consider(at); d.Undone && !strings.Contains(d.Item, derivedMark) { // what has left that record since may be a namesake
				consider(place{record: key{w.record.table, d.To}, id: d.arrivesAs(), was: d.Item, undone: true})
			}
		} else if home := (key{w.record.table, d.To}); d.Undone && expr.IsGuessed(strings.TrimPrefix(d.Item, d.To)) {
			renamed[d.Item] = true
			for _, item := range r.array(home, w.rows) {
				if !r.isSpent() {
					consider(place{record: home, id: rowID(d.To, item), undone: true})
				}
			}
		}
	}
	if !r.spend(weigh(items)) {
		return nil
	}
	isInBase := map[string]bool{}
	for _, item := range w.base {
		isInBase[rowID(w.record.id, item)] = true
	}
	for i := range all {
		if isInBase[all[i].id] && !isInBase[all[i].was] { // the writer has seen it under its new id
			all[i].was = ""
		}
	}
	found, taken := map[int]place{}, map[int]bool{}
	match := func(as func(id string, item any) any, may func(n int) bool) {
		var ns, is []int
		var former, candidates []any
		for n, item := range w.base {
			if _, ok := found[n]; !ok && may(n) {
				ns, former = append(ns, n), append(former, as(rowID(w.record.id, item), item))
			}
		}
		for i, item := range items {
			if !taken[i] && len(ns) > 0 {
				is, candidates = append(is, i), append(candidates, as(cmp.Or(all[i].was, all[i].id), item))
			}
		}
		for n, i := range w.follow(former, candidates) {
			if i >= 0 {
				all[is[i]].content = w.contentOf(items[is[i]])
				found[ns[n]], taken[is[i]] = all[is[i]], true
			}
		}
	}
	every := func(int) bool { return true }
	if w.slot.def.Type.Keyed {
		match(func(id string, item any) any { return withID(item, id) }, every)
		byID := maps.Clone(found)
		match(func(_ string, item any) any { return withID(item, nil) }, func(n int) bool { return w.mayBe(n, "") || renamed[rowID("", w.base[n])] })
		for n, at := range found {
			if _, sure := byID[n]; !sure && !strings.Contains(at.id, derivedMark) {
				delete(found, n) // somebody has created it
			} else if !sure && at.record == w.record && at.content != w.contentOf(w.base[n]) && r.hasFixedIDs(w) {
				at.alike = true
				found[n] = at
			}
		}
	} else {
		match(func(id string, item any) any {
			if isInBase[id] && strings.HasPrefix(rowID("", item), id+"@") { // a move has renamed it
				return withID(item, id)
			}
			return item
		}, every)
	}
	r.doubtReplaced(w, found, all)
	namesakes := map[string][]int{}
	for i, at := range all {
		if id := cmp.Or(at.was, at.id); !strings.Contains(id, derivedMark) {
			namesakes[id] = append(namesakes[id], i)
		}
	}
	for n, at := range found {
		if rivals := namesakes[cmp.Or(at.was, at.id)]; len(rivals) > 1 && !at.alike {
			own := items[rivals[slices.IndexFunc(rivals, func(i int) bool { return all[i] == at })]]
			at.doubtful = slices.ContainsFunc(rivals, func(i int) bool { return all[i] != at && r.spend(weigh(own)) && !isCloser(w.base[n], own, items[i]) })
			found[n] = at
		}
	}
	r.traceChosen(w, op, found)
	return found
}

// hasFixedIDs reports whether an app that sees the items' ids has written a write's array. Until then, an item's id changes with its content.
func (r *relocation) hasFixedIDs(w *arrayWrite) bool {
	cells := r.record(w.record).Cells
	r.steps += glanceSteps * len(cells)
	return slices.ContainsFunc(cells, func(c Cell) bool { return r.slot(c.Slot).writesIDsOf(w.slot) })
}

// isCloser reports whether an item has all the values of a former one that another has, and more. Their ids do not count.
func isCloser(former, item, other any) (closer bool) {
	fieldsOf := func(item any) map[string]any {
		if _, isObject := item.(map[string]any); !isObject {
			return map[string]any{"value": item}
		}
		return withID(item, nil).(map[string]any)
	}
	was, is, others := fieldsOf(former), fieldsOf(item), fieldsOf(other)
	for _, fields := range [...]map[string]any{was, is, others} {
		for name := range fields {
			has, otherHas := expr.Equal(was[name], is[name]), expr.Equal(was[name], others[name])
			if closer = closer || has && !otherHas; otherHas && !has {
				return false
			}
		}
	}
	return closer
}

// Claim returns an op to put before one that takes some items from their record. It writes each of those as its author saw it,
// over a base that has only its id. So it changes no value if the item is still there, and is a conflict if that has gone, as
// a removal alone is not. The op has no sets if none of the items is taken.
func (t *Translator) Claim(op *Op, items map[string]bool) Op {
	claim := Op{Kind: Update, Table: op.Table, ID: op.ID, Follows: op.Follows}
	for _, set := range op.Sets {
		if t.itemSource(op, &set) == nil || !t.slot(set.Slot).def.Type.Keyed || !t.slot(set.Slot).def.Type.Holds(set.Base.Apply(set.Value)) {
			continue
		}
		seen, _ := set.Base.Apply(set.Value).Decode().([]any)
		ours, _ := set.Value.Decode().([]any)
		base, stays := slices.Clone(seen), map[string]bool{}
		for _, item := range ours {
			stays[rowID(op.ID, item)] = true
		}
		for n, item := range seen {
			if id := rowID(op.ID, item); items[id] && !stays[id] {
				base[n] = map[string]any{"id": rowID("", item)}
			}
		}
		if !expr.Equal(base, seen) {
			claim.Sets = append(claim.Sets, arraySet(t.slot(set.Slot), base, seen))
		}
	}
	return claim
}

// Claimed returns the moves out of the space that a forwarded edit makes, as it was sent: see [Translator.Claim].
// A relocation then leaves out each claim whose items are still there, since behind a lens it could be a needless conflict.
func (e *ItemEdit) Claimed() (moves []ItemMove) {
	last := map[*slot]*arrayWrite{}
	for _, w := range e.writes {
		claim := last[w.slot]
		if last[w.slot] = w; claim == nil || claim.record != w.record || !w.slot.def.Type.Keyed || len(claim.base) != len(w.base) {
			continue
		}
		for n, fate := range w.fates() {
			bare, _ := claim.base[n].(map[string]any)
			if fate < 0 && len(bare) == 1 && rowID("", bare) == rowID("", w.base[n]) && !expr.Equal(bare, w.base[n]) {
				claim.claims = append(claim.claims, rowID(w.record.id, bare))
				moves = append(moves, ItemMove{w.record.table, w.record.id, Departure{Item: rowID(w.record.id, bare), Position: e.from.Position, Author: e.from.Author, Of: w.of}})
			}
		}
	}
	return moves
}

// withID returns a copy of an object with another id.
func withID(item, id any) any {
	object := maps.Clone(item.(map[string]any))
	object["id"] = id
	return object
}

func hasID(item any) bool { return rowID("", item) != "" }

// like returns an item with the id of another, if the write's items have ids.
func (w *arrayWrite) like(item, other any) any {
	if !w.slot.def.Type.Keyed && !(hasID(item) && hasID(other)) {
		return item
	}
	return withID(item, other.(map[string]any)["id"])
}

// relocate takes out of a write the changes to items that are elsewhere, and adds ops that make them there.
func (r *relocation) relocate(w *arrayWrite, op *Op) {
	left := r.departures(w.record)
	for _, n := range w.putBack(left) {
		if !r.spend(glanceSteps * len(left)) {
			return
		}
		d := left[slices.IndexFunc(left, func(d Departure) bool { return d.Item == rowID("", w.ours[n]) })]
		if at, ok := r.find(w, d); ok && at.record != w.record {
			r.remove(w, op, at, r.array(at.record, w.slot)[r.indexAt(w, at)], itemAt{w.record, at.id})
			r.takesBack = true
		}
	}
	if len(w.changed()) == 0 && !expr.Equal(w.base, w.ours) {
		return
	}
	places, base, ours := r.places(w, op), []any{}, slices.Clone(w.ours)
	var gone []int
	yielding := r.yielding(w, places)
	for n, fate := range w.fates() {
		was := w.base[n]
		to, moves := w.goesTo[n]
		at, found := places[n]
		isUnchanged := fate >= 0 && expr.Equal(was, ours[fate])
		i := -1
		if found && !isUnchanged {
			i = r.indexAt(w, at)
		}
		if found = i >= 0; !found && fate < 0 && r.hasStrayed(w, op, n) {
			r.missesItem = true
		}
		if !found && fate < 0 && !moves && w.slot.def.Type.Keyed {
			w.goneAlready++
		}
		if id := rowID(w.record.id, was); !found && !isUnchanged && places != nil && isChosen(id) && r.has(w, itemAt{w.record, id}) {
			r.mistakes = true // it has been removed, and the write would reach a namesake
		}
		r.mistakes = r.mistakes || found && at.doubtful
		switch {
		case r.isSpent():
			return
		case isUnchanged && yielding[n]:
			gone = append(gone, fate)
			continue
		// Whoever sees an item twice, and removes it from its old record, means only that copy.
		case places == nil || isUnchanged || !moves && (!found || at.lingers && fate < 0):
			if places != nil && !isUnchanged && fate >= 0 {
				r.noteReturn(w, was, itemAt{w.record, rowID(w.record.id, was)})
			}
			base = append(base, was)
			continue
		case !found:
			// It has been removed, and the move brings it back. To bring it back here first makes that a conflict.
			present := r.array(w.record, w.slot)
			if w.slot.converts(r.catalog.Latest()) {
				r.revivals = append(r.revivals, revival{w, to.arrayWrite, was, to.ours[to.index]})
			}
			r.emitWrite(op, w.record, arraySet(w.slot, append(slices.Clip(present), w.like(map[string]any{}, was)), append(slices.Clip(present), was)))
			if id := rowID(to.record.id, to.ours[to.index]); isChosen(id) {
				id = r.freeID(w, op, r.lastPlace(w, was), to, id)
				r.rename(to, id)
				to.ours[to.index], to.rewritten = withID(to.ours[to.index], id), true
				r.noteReturn(w, was, itemAt{to.record, id})
			}
			base = append(base, was)
			continue
		}
		present := r.array(at.record, w.slot)
		is := present[i]
		was = w.like(was, is)
		isReused := r.isReused(itemAt{at.record, at.id}, r.seenBy(op), r.from.Author)
		r.mistakes = r.mistakes || !same(was, is) && (isReused && at.undone || r.passesReused(w, op, n)) ||
			isReused && moves && at.record == to.record && to.hasOther(at.id) // the write still has the removed one
		var changed any // is nil if the write removes the item
		if moves {
			changed, to.rewritten = w.like(to.ours[to.index], is), true
		} else if fate >= 0 {
			changed = w.like(ours[fate], is)
		}
		if !r.spend(alignSteps * (weigh(was) + weigh(is) + weigh(changed))) {
			return
		}
		merged, trouble := threeway.Changes(was, is, changed)
		origin, came := r.changedIn(op, at)
		isTold := false // of the clash, so that the write need not clash where the item is too
		if trouble.Clashed && origin != at.record {
			r.clashIn(origin, w, op, at.id, was, is, changed)
			if isTold = r.isOnlyWriterSince(came, w, at.record); isTold && !moves {
				was, changed = is, merged
			}
		}
		if at.record != w.record || isChosen(at.id) && at.id != rowID(w.record.id, w.base[n]) {
			delete(w.goesTo, n) // it leaves no departure here, where that would be taken for a namesake's
		}
		if moves && at.record == to.record {
			r.rename(to, at.id)
			if to.base, to.ours[to.index] = append(to.base, was), changed; !at.undone && !r.namesakeHasLeft(w, at) {
				r.moves = append(r.moves, ItemMove{at.record.table, at.record.id, Departure{Item: at.id, To: at.record.id, Position: r.from.Position}})
			}
			continue
		} else if moves {
			// It takes along what others have changed meanwhile. If that clashes, its removal is a conflict.
			// If only a rejected move had renamed it, it takes the id by which its author's later edits know it.
			if merged = withID(merged, at.id); at.record == w.record || at.undone || to.hasOther(at.id) {
				merged = w.like(merged, to.ours[to.index])
			}
			if id := rowID(to.record.id, merged); isChosen(id) {
				merged = withID(merged, r.freeID(w, op, itemAt{at.record, at.id}, to, id))
			}
			arrival := itemAt{to.record, rowID(to.record.id, merged)}
			r.rename(to, arrival.id)
			if r.sources[arrival] = append(r.sources[arrival], itemAt{at.record, at.id}); !same(was, is) {
				came := Departure{Item: arrival.id, To: origin.id, Position: r.from.Position, Author: r.from.Author, Changed: true}
				r.moves = append(r.moves, ItemMove{to.record.table, to.record.id, came})
			}
			if to.ours[to.index] = merged; !trouble.Clashed || isTold {
				was = is
			}
		}
		switch {
		case at.replaced && fate >= 0: // it comes back, as does any item that is changed and removed
			r.emitWrite(op, at.record, Set{Slot: w.slot.id, Value: encodeArray(append(slices.Clip(present), changed))})
			base, ours[fate], r.copyings = append(base, changed), changed, append(r.copyings, copying{at.record, w, true})
		case at.alike && fate >= 0: // a write with no base is a conflict with those that have made it doubtful
			r.emitWrite(op, at.record, Set{Slot: w.slot.id, Value: encodeArray(slices.Replace(slices.Clone(present), i, i+1, merged))})
			base, ours[fate], r.copyings = append(base, merged), merged, append(r.copyings, copying{at.record, w, true})
		case at.record == w.record && !at.alike && (fate >= 0 || !r.cameBack(op, at)):
			if base = append(base, was); fate >= 0 {
				ours[fate] = changed
			} else if moves && at.id != rowID(w.record.id, w.base[n]) { // others know it by its real id
				r.depart(at, itemAt{to.record, rowID(to.record.id, to.ours[to.index])})
			}
		case moves:
			r.remove(w, op, at, was, itemAt{to.record, rowID(to.record.id, to.ours[to.index])})
		case fate < 0:
			removal := *op
			if r.from.Launch == 0 && at.record != w.record && !at.undone {
				removal.Dispute(w.slot.id) // its base shows that it has missed the move, even if that was its own writer's
			}
			r.remove(w, &removal, at, was, itemAt{})
		default:
			replaced := func(item any) []any { return slices.Replace(slices.Clone(present), i, i+1, item) }
			r.emitWrite(op, at.record, arraySet(w.slot, replaced(was), replaced(changed)))
			gone = append(gone, fate)
			lingers := Departure{Item: cmp.Or(at.was, at.id), To: at.record.id, As: at.id, Position: r.from.Position, Author: r.from.Author, Lingers: true}
			r.moves = append(r.moves, ItemMove{w.record.table, w.record.id, lingers})
		}
	}
	for _, n := range slices.Backward(slices.Sorted(slices.Values(gone))) {
		ours = slices.Delete(ours, n, n+1)
	}
	if expr.Equal(base, ours) && r.array(w.record, w.slot) == nil {
		base, ours = nil, nil // a write that changes nothing is taken whole if it meets no value, and its items may be rejected ones
	}
	w.base, w.ours, w.rewritten = base, ours, true
}

// yielding returns the indexes of the items in a write's base whose ids are really those of other items there, which a rejected move
// had renamed. They must leave the write, since an array that has one id twice cannot merge.
func (r *relocation) yielding(w *arrayWrite, places map[int]place) map[int]bool {
	owners, yielding := map[string]int{}, map[int]bool{}
	for n, item := range w.base {
		at := places[n]
		if _, owned := owners[at.id]; at.record == w.record && (!owned || at.id != rowID(w.record.id, item)) {
			owners[at.id] = n
		}
	}
	for n, item := range w.base {
		if owner, owned := owners[rowID(w.record.id, item)]; owned && owner != n && w.slot.def.Type.Keyed {
			yielding[n] = true
		}
	}
	return yielding
}

// hasStrayed reports whether an item of a write's base may have gone, by moves that its author had not seen, to a record that is not in the space.
func (r *relocation) hasStrayed(w *arrayWrite, op *Op, n int) bool {
	next := slices.DeleteFunc(unseenDepartures(r.departures(w.record), r.from, op), func(d Departure) bool { return !w.mayBe(n, d.Item) })
	for taken := map[Departure]bool{}; len(next) > 0 && !r.isSpent(); next = next[1:] {
		d := next[0]
		if d.Changed || d.Lingers || taken[d] {
			continue
		}
		to := key{w.record.table, d.To}
		if taken[d] = true; d.To == "" || r.record(to).Status() == Missing || r.record(to).Born/MaxOps > d.Position {
			return true // a younger record is a namesake, or has been away
		}
		for _, onward := range r.departures(to) {
			// Two moves have one position if one edit made them, or if a move of their records has renumbered them.
			if onward.Item == d.arrivesAs() && (r.succeeds(onward, d) || onward.Position == d.Position && !onward.Undone) {
				next = append(next, onward)
			}
		}
	}
	return false
}

// namesakeHasLeft reports whether another item with the same id has left the record in which one is. Its departure must not be superseded.
func (r *relocation) namesakeHasLeft(w *arrayWrite, at place) bool {
	return slices.ContainsFunc(r.departures(at.record), func(d Departure) bool {
		if d.Item != at.id || d.isPrivate() || d.Changed {
			return false
		}
		other, found := r.find(w, d)
		return found && other.record != at.record
	})
}

// cameBack reports whether an item is where the author of an op saw it only through somebody's unseen move. They may have
// moved it away and back, or have made the same move as the author, whose own may have been rejected.
func (r *relocation) cameBack(op *Op, at place) bool {
	return slices.ContainsFunc(unseenDepartures(r.departures(at.record), r.from, op), func(d Departure) bool {
		return d.Item == at.id && (d.Author != r.from.Author || d.Undone) && !d.Changed && !d.Lingers
	})
}

// changedIn returns the record that has the writes which changed an item unseen. If that is another, it also returns the note of the move from there.
func (r *relocation) changedIn(op *Op, at place) (key, Departure) {
	for _, d := range unseenDepartures(r.departures(at.record), r.from, op) {
		if from := (key{at.record.table, d.To}); d.Changed && d.Item == at.id && r.record(from).Status() == Live {
			return from, d
		}
	}
	return at.record, Departure{}
}

// isOnlyWriterSince reports whether the edit's author made a move, and nobody else has since written the array to which that led.
func (r *relocation) isOnlyWriterSince(move Departure, w *arrayWrite, record key) bool {
	isOthers := func(s Stamp) bool { return s.Position > move.Position && s.Author != move.Author }
	return move.Author == r.from.Author && !slices.ContainsFunc(r.record(record).Cells, func(c Cell) bool {
		return w.slot.sets(r.slot(c.Slot)) && slices.ContainsFunc(c.writers(), isOthers)
	})
}

// clashIn makes a change to an item clash in a record that it has left, and leaves that record as it was.
//
// Ana moves a part from a to b, which takes along Cy's unseen change of its size. She then changes the size too. Job b has no
// write of Cy's for that to conflict with, so the part goes back to a for as long as it takes to make her change there.
func (r *relocation) clashIn(record key, w *arrayWrite, op *Op, id string, was, is, changed any) {
	present := r.array(record, w.slot)
	with := func(item any) []any {
		if item == nil {
			return present
		} else if w.slot.def.Type.Keyed {
			item = withID(item, id)
		}
		return append(slices.Clip(present), item)
	}
	r.emitWrite(op, record, arraySet(w.slot, present, with(is)))
	r.emitWrite(op, record, arraySet(w.slot, with(was), with(changed)))
	if now := r.array(record, w.slot); changed != nil {
		r.emitWrite(op, record, arraySet(w.slot, now, present))
	}
}

// remove takes an item from where it is, perhaps for another record. If a move has put it there, the write has no base,
// and so is a conflict with that.
func (r *relocation) remove(w *arrayWrite, op *Op, at place, was any, to itemAt) {
	present, i := r.array(at.record, w.slot), r.indexAt(w, at)
	if i < 0 {
		return // the steps have run out, or a clash has removed it
	}
	set := arraySet(w.slot, slices.Replace(slices.Clone(present), i, i+1, was), slices.Delete(slices.Clone(present), i, i+1))
	if !at.undone {
		set.Base, r.copyings = "", append(r.copyings, copying{at.record, w, true})
	}
	r.moves = append(r.moves, r.shrinkage(at.record, w.slot)...)
	if r.emitWrite(op, at.record, set); to.id != "" {
		r.depart(at, to)
	} else if w.isKeyless(was) {
		r.moves = append(r.moves, r.tally(at.record, w.slot, Tally{Removed: 1})...)
	} else {
		r.moves = append(r.moves, r.gone(w, itemAt{at.record, at.id})...)
	}
}

// rename notes that an item arrives under another id than its mover gave it, and than that mover's later edits know it by.
func (r *relocation) rename(to arrival, id string) {
	known := rowID(to.record.id, to.ours[to.index])
	if _, wasAlias := r.lastAlias(itemAt{to.record, known}, math.MaxUint64); known != id || wasAlias && isChosen(id) {
		d := Departure{Item: known, To: to.record.id, As: id, Position: r.from.Position, Author: r.from.Author, Undone: true}
		r.moves = append(r.moves, ItemMove{to.record.table, to.record.id, d})
	}
}

// depart notes that the edit moves an item.
func (r *relocation) depart(at place, to itemAt) {
	d := Departure{Item: at.id, To: to.record.id, Position: r.from.Position, Author: r.from.Author}
	if to.id != at.id {
		d.As = to.id
	}
	r.moves = append(r.moves, ItemMove{at.record.table, at.record.id, d})
}
