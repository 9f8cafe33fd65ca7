package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/threeway"
)

// An old app's items have no ids, so a lens gives its late change to the present item that is most alike. If Bo has removed a
// part and added a similar one, the cells are just what they would be had he corrected it. So a server counts the removals, among
// the departures from a record. If more items have been removed unseen than a late write's base has lost, one has been replaced.

// A Tally is what a [Departure] with no item says: how a write has changed the number of items in an array that has no key.
type Tally struct {
	Array          schema.Slot // one that has the items' ids
	Removed, Added int
	// Whole says that the write had no base. It left as many items as Added says, and nothing says what it removed.
	Whole bool
}

// maxTallies is how many a record keeps apart for each array.
const maxTallies = 64

// MergeOldTallies makes one of the oldest tallies of each array. A writer who has missed any of those has then missed them all.
// It also drops repeats of the other notes that have no item, and the oldest ids that have gone.
func MergeOldTallies(all []Departure) []Departure {
	counts, oldest := map[schema.Slot]int{}, map[schema.Slot]*Departure{}
	known, gone := map[Departure]bool{}, map[schema.Slot]int{}
	for i, d := range slices.Backward(all) {
		if d.Unrestated || d.Gone != 0 {
			if d.Position = 0; known[d] || d.Gone != 0 && gone[d.Array] == maxGone {
				all[i] = Departure{}
			} else if known[d] = true; d.Gone != 0 {
				gone[d.Array]++
			}
			continue
		}
		if counts[d.Array]++; d.Array == 0 || counts[d.Array] < maxTallies {
			continue
		} else if d.Whole {
			d.Removed = 1 // it may have
		}
		if all[i] = (Departure{}); oldest[d.Array] == nil {
			all[i].Position, all[i].Array, oldest[d.Array] = d.Position, d.Array, &all[i]
		}
		oldest[d.Array].Removed += d.Removed
		oldest[d.Array].Added += d.Added
	}
	return slices.DeleteFunc(all, func(d Departure) bool { return d == Departure{} })
}

// guessedBy returns the key by which an old app's items are given the ids that s has, and whether they are given any.
func (s *slot) guessedBy() (key string, ok bool) {
	for _, h := range s.route {
		if h.items != nil && h.items.DropsIDs() {
			return h.items.Key, true
		}
	}
	return "", false
}

// isKeyless reports whether an old app can tell an item of the write only by its likeness.
func (w *arrayWrite) isKeyless(item any) bool {
	key, ok := w.rows.guessedBy()
	if !w.slot.def.Type.Keyed {
		key = w.slot.itemKey()
	}
	object, isObject := item.(map[string]any)
	return ok && isObject && object[key] == nil
}

// pairAsLens is [arrayWrite.follow], but also makes the guesses that a lens would.
func (w *arrayWrite) pairAsLens(former, items []any) []int {
	found, ns, is := followUnchanged(former, items)
	former, items = expr.MapItems(ns, func(n int) any { return former[n] }), expr.MapItems(is, func(i int) any { return items[i] })
	if len(former) > 0 && len(items) > 0 && w.spend(alignSteps*(weigh(former)+weigh(items))) {
		for n, i := range expr.Align(former, items, w.slot.itemKey()) {
			if i >= 0 {
				found[ns[n]] = is[i]
			}
		}
	}
	return found
}

// rowsFor returns the slot by which tallies know the array of s.
func (t *Translator) rowsFor(s *slot) *slot {
	return t.extracted[slices.IndexFunc(t.extracted, s.sets)]
}

// tally returns the note of a write to a slot of a record, unless it has nothing to say.
func (e *ItemEdit) tally(record key, s *slot, tally Tally) []ItemMove {
	if tally == (Tally{}) {
		return nil
	}
	tally.Array = e.rowsFor(s).id
	return []ItemMove{{record.table, record.id, Departure{Position: e.from.Position, Author: e.from.Author, Tally: tally}}}
}

// tallyOf returns the note of a write that has a base. An item that it moves, or that has gone already, is not removed.
func (e *ItemEdit) tallyOf(w *arrayWrite) []ItemMove {
	if !slices.ContainsFunc(w.base, w.isKeyless) && !slices.ContainsFunc(w.ours, w.isKeyless) {
		return nil
	}
	pair, removed, added := w.pairAsLens, -len(w.goesTo)-w.goneAlready, len(w.ours)
	if w.slot.def.Type.Keyed {
		pair = w.follow
	}
	for n, at := range pair(w.base, w.ours) {
		if at >= 0 {
			added--
		} else if w.isKeyless(w.base[n]) {
			removed++
		}
	}
	return e.tally(w.record, w.slot, Tally{Removed: max(removed, 0), Added: added})
}

// wholeTallies returns the notes of the writes that have no base.
func (e *ItemEdit) wholeTallies() (notes []ItemMove) {
	for _, op := range e.ops {
		for _, set := range op.Sets {
			if op.Kind != Update || set.Base != "" || !e.HoldsRows(set.Slot) {
				continue
			}
			s := e.slot(set.Slot)
			if key, ok := e.rowsFor(s).guessedBy(); ok && key == "" && s.def.Type.Kind == schema.Array {
				items, _ := set.Value.Decode().([]any)
				notes, e.steps = append(notes, e.tally(recordKey(&op), s, Tally{Added: len(items), Whole: true})...), e.steps+set.Value.Weight()
			}
		}
	}
	return notes
}

// unseenRemovals returns how many items with no key others have removed from the array of a write, unseen.
func (e *ItemEdit) unseenRemovals(w *arrayWrite) (removed int) {
	if e.isSpent() || e.restates(e.from.Version, w.slot.id) {
		return 0
	}
	e.departures(w.record)
	length, op := len(w.base), &e.ops[w.op]
	for _, d := range unseenDepartures(e.tallies[w.record], e.from, op) {
		switch {
		case d.Array != e.rowsFor(w.slot).id, d.Author == e.from.Author && e.from.Launch != 0 && op.Repeats() == 0:
		case d.Whole:
			removed, length = removed+max(length-d.Added, 0), d.Added
		default:
			removed, length = removed+d.Removed, length+d.Added-d.Removed
		}
	}
	return removed
}

func recordKey(op *Op) key { return key{op.Table, op.ID} }

// mayChangeRemoved reports whether an old app's write changes an item that has no key, and has missed a removal.
func (e *ItemEdit) mayChangeRemoved(w *arrayWrite) bool {
	return !w.slot.def.Type.Keyed && e.unseenRemovals(w) > 0 && slices.ContainsFunc(w.changed(), func(n int) bool { return w.isKeyless(w.base[n]) })
}

// doubtReplaced marks the places of the items that a lens would take for present ones, if some must have been replaced.
// here has the places of the present items. Only a cursor shows that a removal was unseen, so without one that is never sure.
func (r *relocation) doubtReplaced(w *arrayWrite, found map[int]place, here []place) {
	if w.slot.def.Type.Keyed {
		return
	}
	missing := r.unseenRemovals(w)
	if missing == 0 {
		return
	}
	var ns []int
	for n := range w.base {
		if at, ok := found[n]; !ok || at.record == w.record {
			ns = append(ns, n)
		}
	}
	present, alike := r.array(w.record, w.slot), map[int]int{}
	for n, i := range w.pairAsLens(expr.MapItems(ns, func(n int) any { return w.base[n] }), present) {
		if was := w.base[ns[n]]; w.isKeyless(was) && i < 0 {
			missing--
		} else if w.isKeyless(was) && !expr.Equal(was, present[i]) {
			alike[ns[n]] = i
		}
	}
	for n, i := range alike {
		if at := here[i]; missing > 0 {
			at.alike, at.replaced, at.content = true, missing == len(alike) && r.seenBy(&r.ItemEdit.ops[w.op]) > 0, w.contentOf(present[i])
			found[n] = at
		}
	}
}

// rejectedTally returns the note of a rejected write to an array that has items with no key. It counts nothing.
func (e *ItemEdit) rejectedTally(w *arrayWrite) []ItemMove {
	if !slices.ContainsFunc(w.base, w.isKeyless) && !slices.ContainsFunc(w.ours, w.isKeyless) {
		return nil
	}
	note := Departure{Position: e.from.Position, Author: e.from.Author, Undone: true, Tally: Tally{Array: e.rowsFor(w.slot).id}}
	return []ItemMove{{w.record.table, w.record.id, note}}
}

func hasGuessedID(item any) bool { return expr.IsGuessed(rowID("", item)) }

// mayMisname reports whether a write changes or removes an item by an id that was guessed from its content, on top of such a
// rejected write. The record's items may then have other ids than its device shows.
func (e *ItemEdit) mayMisname(w *arrayWrite) bool {
	if !w.slot.def.Type.Keyed || e.isSpent() || !slices.ContainsFunc(w.changed(), func(n int) bool { return hasGuessedID(w.base[n]) }) {
		return false
	}
	e.departures(w.record)
	isRejected := func(d Departure) bool { return d.Undone && d.Gone == 0 && d.Array == e.rowsFor(w.slot).id }
	return slices.ContainsFunc(unseenDepartures(e.tallies[w.record], e.from, &e.ops[w.op]), isRejected)
}

// mayMeetStranger reports whether a write knows some item by a guessed id, and has missed a removal.
func (e *ItemEdit) mayMeetStranger(w *arrayWrite) bool {
	return w.slot.def.Type.Keyed && slices.ContainsFunc(w.base, hasGuessedID) && e.unseenRemovals(w) > 0
}

// nameStrangers adds to both sides of such a write each present item that a lens would take for a removed one, although the two
// are not much alike. A lens goes by likeness until a version that sees the ids has written the array.
func (r *relocation) nameStrangers(w *arrayWrite) {
	if !r.mayMeetStranger(w) || r.record(w.record).Status() != Live || r.hasFixedIDs(w) {
		return
	}
	bare := func(item any) any { return withID(item, nil) }
	present, missing := r.array(w.record, w.slot), r.unseenRemovals(w)
	base, items := expr.MapItems(w.base, bare), expr.MapItems(present, bare)
	var strangers []any
	named := byRowID(slices.Concat(w.base, w.ours))
	for n, i := range w.pairAsLens(base, items) {
		if i < 0 {
			missing--
		} else if !hasGuessedID(w.base[n]) || !hasGuessedID(present[i]) {
			continue
		} else if _, isUnlike := threeway.Sure(base[n:n+1], items[i:i+1]); isUnlike && named[rowID("", present[i])] == nil {
			strangers = append(strangers, present[i])
		}
	}
	if missing > 0 && strangers != nil {
		w.base, w.ours, w.paired, w.rewritten = slices.Concat(w.base, strangers), slices.Concat(w.ours, strangers), nil, true
	}
}
