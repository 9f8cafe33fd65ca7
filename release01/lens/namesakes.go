package lens

import (
	"cmp"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"strings"
)

// Jobs a and b may each have a part p. Two rules keep an edit from reaching the wrong one as they move.
//
//   - No move brings an item into a record under an id that another has, or has left it with. It gains a suffix instead.
//     So a record and an id name one item, and the departures lead from there to where it is.
//   - A device may know an item by another record or id, since its move was rejected or the server chose the id. Each such
//     arrival leaves a departure that is undone, and the device's latest says what it means.
//
// An old app moves a part by removing it from one job and adding it to another. So once a mover has seen a removal, its item may be
// the removed one, and keeps its id. The record notes that the id is reused, and an edit from before then is in doubt unless its
// base has the item just as that is.
//
// An app can still create an item under an id that another has had. Those two are told apart by their values: see [relocation.places].

// isChosen reports whether an app has chosen the id of a row.
func isChosen(id string) bool { return id != "" && !strings.Contains(id, derivedMark) }

// lastNote returns the latest departure of an id from a record that meets a condition, among those that the edit leaves too.
func (r *relocation) lastNote(item itemAt, meets func(Departure) bool) (Departure, bool) {
	r.steps += glanceSteps * len(r.moves)
	for _, m := range slices.Backward(r.moves) {
		if m.Item == item.id && (key{m.Table, m.From}) == item.record && meets(m.Departure) {
			return m.Departure, true
		}
	}
	for _, d := range slices.Backward(r.departures(item.record)) {
		if d.Item == item.id && meets(d) {
			return d, true
		}
	}
	return Departure{}, false
}

// lastAlias returns the last note, from before a position, that the edit's author knows some item by a record and an id.
func (r *relocation) lastAlias(item itemAt, before uint64) (Departure, bool) {
	return r.lastNote(item, func(d Departure) bool {
		return d.Undone && d.Author == r.from.Author && d.Position > r.from.Seen && d.Position < before
	})
}

// lastMove returns the last real move of an id from a record.
func (r *relocation) lastMove(item itemAt) (Departure, bool) {
	return r.lastNote(item, func(d Departure) bool { return !d.isPrivate() && !d.Changed && d.To != item.record.id })
}

// meant returns the record and the id that an item really had, which the edit's author knows by others.
func (r *relocation) meant(item itemAt) (_ itemAt, isAlias bool) {
	for before := uint64(math.MaxUint64); !r.isSpent(); isAlias = true {
		d, ok := r.lastAlias(item, before)
		if !ok {
			break
		} else if d.To == item.record.id {
			return itemAt{item.record, d.arrivesAs()}, true
		}
		item, before = itemAt{key{item.record.table, d.To}, d.arrivesAs()}, d.Position
	}
	return item, isAlias
}

func (r *relocation) has(w *arrayWrite, item itemAt) bool {
	return r.indexAt(w, place{record: item.record, id: item.id}) >= 0
}

// destination returns where an item is that has left a record, or else where it was last.
func (r *relocation) destination(w *arrayWrite, item itemAt) (_ itemAt, found bool) {
	for taken := map[itemAt]bool{}; !taken[item] && !r.isSpent(); {
		d, ok := r.lastMove(item)
		if taken[item] = true; !ok || d.To == "" {
			break
		} else if item = (itemAt{key{item.record.table, d.To}, d.arrivesAs()}); r.has(w, item) {
			return item, true
		}
	}
	return item, false
}

// trace returns the place of an item of a write's base, if the two rules say where that is. It is zero if the item has been removed.
func (r *relocation) trace(w *arrayWrite, id string) (_ place, isSure bool) {
	item, isAlias := r.meant(itemAt{w.record, id})
	d, hasLeft := r.lastMove(item)
	now, found := item, false
	if hasLeft && (isAlias || d.Position > r.from.Seen) {
		now, found = r.destination(w, item)
	}
	if isHere := r.has(w, item); !isHere && !found {
		return place{}, r.wasRemoved(now)
	} else if !isHere {
		return place{record: now.record, id: now.id, was: id}, true
	}
	return place{record: item.record, id: item.id, was: id, undone: isAlias}, !found || now == item
}

// traceChosen corrects the places of the items that a write changes, where those can be traced.
func (r *relocation) traceChosen(w *arrayWrite, op *Op, found map[int]place) {
	if op.Repeats() != 0 { // the base of an op that is made again is older than its cursor
		return
	}
	left := idsOf(r.departures(w.record))
	for n, item := range w.base {
		id := rowID(w.record.id, item)
		if guess, ok := found[n]; !isChosen(id) || r.isSpent() || !left[id] && ok && guess.id == id && guess.record == w.record {
			continue
		}
		at, isSure := r.trace(w, id)
		if guess := found[n]; isSure && at.id == "" {
			delete(found, n)
		} else if isSure && guess.record == at.record && guess.id == at.id {
			guess.doubtful = false
			found[n] = guess
		} else if isSure && !guess.lingers && !r.isSurelyAt(w, item, guess, at) {
			found[n] = at
		}
	}
}

// isSurelyAt reports whether the values of an item of a write's base put it in one place and not another. They outweigh an
// undone departure, since a device that has heard of a rejection no longer means that, though its cursor may not say so yet.
func (r *relocation) isSurelyAt(w *arrayWrite, item any, at, other place) bool {
	if at.id == "" {
		return false
	}
	i, j := r.indexAt(w, at), r.indexAt(w, other)
	return i >= 0 && j >= 0 && r.spend(weigh(item)) && isCloser(item, r.array(at.record, w.slot)[i], r.array(other.record, w.slot)[j])
}

// lastPlace returns where an item of a write's base was when it was removed.
func (r *relocation) lastPlace(w *arrayWrite, item any) itemAt {
	meant, _ := r.meant(itemAt{w.record, rowID(w.record.id, item)})
	last, _ := r.destination(w, meant)
	return last
}

// noteReturn leads from where an item of a write's base was removed to where the write brings it back, so that another late edit finds it there.
func (r *relocation) noteReturn(w *arrayWrite, item any, to itemAt) {
	last := r.lastPlace(w, item)
	isElsewhere := last != to && last != itemAt{w.record, rowID(w.record.id, item)}
	if isChosen(last.id) && isElsewhere && r.wasRemoved(last) && !r.has(w, last) && r.record(last.record).Status() == Live && r.record(to.record).Status() == Live {
		r.depart(place{record: last.record, id: last.id}, to)
	}
}

// freeID returns an id under which an item may arrive from some place: the one wanted, with suffixes for as long as that names another item there.
func (r *relocation) freeID(w *arrayWrite, op *Op, at itemAt, to arrival, id string) string {
	for wanted := id; isChosen(id) && !r.isSpent(); id += "@" + at.record.id {
		item := itemAt{to.record, id}
		if !IsID(id) || id == wanted && op.followsPending() && r.has(w, item) { // see [relocation.displaces]
			return wanted
		}
		last, found := r.destination(w, item)
		if last != at && (found || r.missesRemoval(item) || r.missesRemoval(last)) || r.has(w, item) || to.hasOther(id) {
			continue
		} else if last != at && (r.wasRemoved(item) || r.wasRemoved(last)) {
			for _, note := range r.gone(w, item) {
				note.Added, note.Author = 1, r.from.Author
				r.moves = append(r.moves, note)
			}
		}
		break
	}
	return id
}

// missesRemoval reports whether an item has been removed after the cursor of the edit's device. An HTTP writer's move starts from the present.
func (e *ItemEdit) missesRemoval(item itemAt) bool {
	return e.from.Launch != 0 && e.hasGone(item, func(d Departure) bool { return d.Added == 0 && d.Position > e.from.Seen })
}

// isReused reports whether a move has brought an item under the id of one that had been removed, after a position.
// The moves of one author, if that is given, do not count.
func (e *ItemEdit) isReused(item itemAt, after uint64, author string) bool {
	return e.hasGone(item, func(d Departure) bool {
		return d.Added > 0 && d.Position > after && (author == "" || d.Author != author)
	})
}

// seenBy returns how much of the log the bases of an op surely include. Those of one that is made again are older than its cursor.
func (e *ItemEdit) seenBy(op *Op) uint64 {
	if op.Repeats() != 0 {
		return 0
	}
	return e.from.Seen
}

// meetsReused reports whether a write changes an item whose id has been reused in its record, unseen.
func (e *ItemEdit) meetsReused(w *arrayWrite) bool {
	e.departures(w.record)
	return slices.ContainsFunc(e.tallies[w.record], func(d Departure) bool { return d.Gone != 0 && d.Added > 0 && d.Position > e.seenBy(&e.ops[w.op]) }) &&
		slices.ContainsFunc(w.changed(), func(n int) bool {
			return e.isSpent() || e.isReused(itemAt{w.record, rowID(w.record.id, w.base[n])}, e.seenBy(&e.ops[w.op]), e.from.Author)
		})
}

// passesReused reports whether the way to an item of a write's base leads through an id that has been reused since.
func (r *relocation) passesReused(w *arrayWrite, op *Op, n int) bool {
	item, isAlias := r.meant(itemAt{w.record, rowID(w.record.id, w.base[n])})
	after, author := r.seenBy(op), r.from.Author
	if isAlias {
		author = ""
	}
	for taken := map[itemAt]bool{}; !taken[item] && !r.isSpent(); author = "" {
		if r.isReused(item, after, author) {
			return true
		}
		d, ok := r.lastMove(item)
		if taken[item] = true; !ok || d.To == "" || d.Position < after {
			break
		}
		item, after = itemAt{key{item.record.table, d.To}, d.arrivesAs()}, d.Position
	}
	return false
}

// meetsNamesake reports whether a write moves an item to a record that has had an item with its id.
func (e *ItemEdit) meetsNamesake(w *arrayWrite) bool {
	for _, to := range slices.SortedFunc(maps.Values(w.goesTo), func(a, b arrival) int { return cmp.Or(a.op-b.op, a.set-b.set, a.index-b.index) }) {
		id := rowID(to.record.id, to.ours[to.index])
		if isChosen(id) && !e.isSpent() && (idsOf(e.departures(to.record))[id] || e.wasRemoved(itemAt{to.record, id})) {
			return true
		}
	}
	return false
}

// maxGone is how many ids of removed items a record remembers for each array.
const maxGone = 256

func hashOfID(id string) uint32 { return max(crc32.ChecksumIEEE([]byte(id)), 1) }

// gone returns the note that an item has been removed, if an old app chooses such ids, and so may give each record the same ones.
func (e *ItemEdit) gone(w *arrayWrite, item itemAt) []ItemMove {
	if _, isGuessed := w.rows.guessedBy(); isGuessed || !isChosen(item.id) {
		return nil
	}
	return []ItemMove{{item.record.table, item.record.id, Departure{Position: e.from.Position, Tally: Tally{Array: e.rowsFor(w.slot).id}, Gone: hashOfID(item.id)}}}
}

// goneBy returns the notes of the items that a write removes. Those that it moves have their departures.
func (e *ItemEdit) goneBy(w *arrayWrite) (notes []ItemMove) {
	if _, isGuessed := w.rows.guessedBy(); isGuessed {
		return nil
	}
	moved := map[string]bool{}
	for _, to := range w.goesTo {
		moved[strings.TrimSuffix(rowID(to.record.id, to.ours[to.index]), "@"+w.record.id)] = true
	}
	for n, at := range w.follow(w.base, w.ours) {
		if id := rowID(w.record.id, w.base[n]); at < 0 && !moved[id] {
			notes = append(notes, e.gone(w, itemAt{w.record, id})...)
		}
	}
	return notes
}

// wasRemoved reports whether an item with some id has been removed from a record.
func (e *ItemEdit) wasRemoved(item itemAt) bool {
	return e.hasGone(item, func(Departure) bool { return true })
}

func (e *ItemEdit) hasGone(item itemAt, meets func(Departure) bool) bool {
	e.departures(item.record)
	hash := hashOfID(item.id)
	e.steps += len(e.tallies[item.record])
	return slices.ContainsFunc(e.tallies[item.record], func(d Departure) bool { return d.Gone == hash && meets(d) })
}
