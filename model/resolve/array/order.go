package array

import (
	"iter"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// Ana adds x, Bo sees that and adds y after it, and a restore loses both. If Bo's edit returns first, there is no x for y to follow.
// So the book keeps the order that each item's author wanted, and an op that comes late meets those wishes again.
// The ops may then arrive in any order.

// reach is how many items on each side of its own a wish is about.
const reach = 16

// maxPassings bounds the pairs of one wish that are compared. In a longer wish, an item is compared only with those that stood near it.
const maxPassings = 1 << 18

// A wish is the part of a list around the items that one op has placed. It never changes, and those items share it.
type wish struct {
	by *field.Actor
	// wanted has the ids as the author left them, and shown those of them that she had before, as she had them.
	wanted, shown []string
}

// A placement is the last addition, return, arrival or reordering of an item.
type placement struct {
	*wish
	isBirth bool
	// isRepeat says that it took the place of a placement other than the item's addition.
	isRepeat bool
}

// An arrangement is the work on the order of one list.
type arrangement struct {
	*resolution
	// The list is in a field of the item at parent, or is outermost.
	parent path
	in     string
	// stood is the order before the op.
	stood []string
}

func (a arrangement) pathOf(id string) path { return a.parent.to(a.in, id) }

func (a arrangement) placementOf(id string) placement {
	top, name := id, ""
	if len(a.parent) > 0 {
		top, name = a.parent.top(), a.name(a.form, a.pathOf(id))
	}
	if e := a.book.get(a.keyOf(top)); e != nil {
		return e.places.get(name)
	}
	return placement{}
}

// moves reports whether a placement took its item from one place to another. An item that is added or comes back has not moved.
func (a arrangement) moves(p placement, id string) (wasShown bool) {
	if p.wish != nil && !p.isBirth {
		wasShown = a.indexOf(p.wish).shown.Has(id)
	}
	return wasShown
}

// carries reports whether a placement brought its item from another record.
func (a arrangement) carries(p placement, id string) bool {
	if p.isBirth || len(p.shown) > 0 {
		return false
	}
	at := a.pathOf(id)
	n := a.book.get(a.keyOf(at.top())).nodes.get(a.name(a.form, at))
	return n != nil && slices.ContainsFunc(n.claims, func(c claim) bool { return c.carried && c.by.First == p.by.First })
}

// A wishIndex has the place of each id in the two lists of a wish.
type wishIndex struct{ wanted, shown items.Places }

func (a arrangement) indexOf(w *wish) *wishIndex {
	index := a.wishes[w]
	if index == nil {
		index, a.wishes = &wishIndex{items.PlacesIn(w.wanted), items.PlacesIn(w.shown)}, orNew(a.wishes)
		a.wishes[w] = index
	}
	return index
}

// passedBy ranges over the items that a placement has moved its own past, each with whether that now precedes it.
func (a arrangement) passedBy(p placement, id string) iter.Seq2[string, bool] {
	return func(yield func(string, bool) bool) {
		index, near := a.indexOf(p.wish), max(maxPassings/len(p.shown), reach)
		from, to := index.shown.At(id), index.wanted.At(id)
		for i := max(from-near, 0); i < min(from+near+1, len(p.shown)); i++ {
			if precedes := to < index.wanted.At(p.shown[i]); precedes != (from < i) && !yield(p.shown[i], precedes) {
				return
			}
		}
	}
}

// follows reports whether an op is another, or was made after that and knowing of it.
func (a arrangement) follows(by, other *field.Actor) bool {
	view := a.recordView(by)
	return !by.First.Before(other.First) && view.Saw(other)
}

// supersedes reports whether a placement follows the present op.
func (a arrangement) supersedes(p placement) bool {
	return p.wish != nil && a.by.First.Before(p.by.First) && a.follows(p.by, a.by)
}

// mayPredate reports whether a copy that has items at some places may be older than the reordering of an item. It cannot be if that was the
// item's only one, and the copy has the item past all that it was taken past.
func (a arrangement) mayPredate(has map[string]int, id string) bool {
	p := a.placementOf(id)
	if !a.moves(p, id) || p.isRepeat {
		return true
	}
	kept := 0
	for other, precedes := range a.passedBy(p, id) {
		if at, isCopied := has[other]; !isCopied {
			continue
		} else if precedes != (has[id] < at) {
			return true
		}
		kept++
	}
	return kept == 0
}

// honour notes the author's wish for the items that she has placed, each of which is true if it is new. It returns the order,
// changed as far as is needed to meet the wishes that are due, and the losses of those whose wishes it does not meet.
func (a arrangement) honour(order []string, placed map[string]bool, shown, wanted []string) ([]string, []loss) {
	first, last := len(wanted), 0
	for i, id := range wanted {
		if _, ok := placed[id]; ok {
			first, last = min(first, i), i
		}
	}
	near := slices.Clone(wanted[max(min(first, last)-reach, 0):min(last+reach+1, len(wanted))])
	own := &wish{a.by, near, among(shown, near)}
	for id, isBirth := range placed {
		if standing := a.placementOf(id); standing.wish == nil || !isBirth && !a.supersedes(standing) {
			p := a.pathOf(id)
			e := a.book.entry(a.keyOf(p.top()))
			e.places.set(a.name(a.form, p), placement{own, isBirth, standing.wish != nil && !standing.isBirth})
		}
	}
	order = a.inTurn(order, own)
	mended := a.mend(order, own, placed)
	return mended, a.compare(&wish{a.by, wanted, shown}, placed, order, mended)
}

// inTurn puts the items that a late op has placed where they would be if all ops had come in their turns. Of two racing
// placements in one gap, the later thus stands last, however they have arrived.
func (a arrangement) inTurn(order []string, own *wish) []string {
	if !a.by.IsLate() || !a.merges() {
		return order
	}
	var wishes []*wish
	placed := map[*wish][]string{}
	replayed := slices.DeleteFunc(slices.Clone(order), func(id string) bool {
		p := a.placementOf(id)
		if p.wish == nil || p.by.Turn().Before(a.by.Turn()) {
			return false
		} else if placed[p.wish] = append(placed[p.wish], id); len(placed[p.wish]) == 1 {
			wishes = append(wishes, p.wish)
		}
		return p.isBirth
	})
	if placed[own] == nil || len(wishes) == 1 || len(wishes)*len(order) > maxPassings {
		return order
	}
	slices.SortStableFunc(wishes, func(x, y *wish) int { return x.by.Turn().Compare(y.by.Turn()) })
	for _, w := range wishes {
		replayed = items.Place(replayed, placed[w], w.wanted)
	}
	if len(replayed) != len(order) { // an item has another id than its wish gave it
		return order
	}
	return items.Place(a.aroundOwn(order, own, replayed), placed[own], replayed)
}

// aroundOwn returns an order in which the additions that have returned from a restore stand on their former sides of those that the
// present op brings back. Two that raced may have had only those between them.
func (a arrangement) aroundOwn(order []string, own *wish, replayed []string) []string {
	stretchOf, stretch := map[string]int{}, 0
	for _, id := range replayed {
		if p := a.placementOf(id); p.wish == own && p.isBirth && len(a.by.Former) > 0 {
			stretch++
		} else if p.wish != nil && p.isBirth && len(p.by.Former) > 0 && a.by.Turn().Before(p.by.Turn()) {
			stretchOf[id] = stretch
		}
	}
	sorted := slices.DeleteFunc(slices.Clone(order), func(id string) bool { return a.placementOf(id).wish == own })
	for start, end := 0, 0; start < len(sorted); start = end + 1 { // no other item is passed
		for end = start; end < len(sorted); end++ {
			if _, hasReturned := stretchOf[sorted[end]]; !hasReturned {
				break
			}
		}
		slices.SortStableFunc(sorted[start:end], func(x, y string) int { return stretchOf[x] - stretchOf[y] })
	}
	return sorted
}

// mend makes true the pairs that are due, as far as it can without breaking a pair that is true already.
func (a arrangement) mend(order []string, own *wish, involved map[string]bool) []string {
	if !a.mayHaveDuePairs(order, own) {
		return order
	}
	met, due := a.pairs(order)
	if len(due) == 0 {
		return order
	}
	isInvolved := make([]bool, len(order))
	for i, id := range order {
		_, isInvolved[i] = involved[id]
	}
	line := newLine(isInvolved)
	reversed := slices.DeleteFunc(own.passed(order, isInvolved), func(p pair) bool {
		return a.supersedes(a.placementOf(order[p[0]])) || a.supersedes(a.placementOf(order[p[1]]))
	})
	for _, p := range slices.Concat(reversed, met, due) {
		line.require(p)
	}
	mended := make([]string, len(order))
	for at, i := range line.items {
		mended[at] = order[i]
	}
	return mended
}

// mayHaveDuePairs is false if the op is in its time, and an order has each of its items as it wishes them to stand to the others.
func (a arrangement) mayHaveDuePairs(order []string, own *wish) bool {
	if a.by.Repeats || a.by.IsLate() {
		return true
	}
	places, last := items.PlacesIn(order), -1
	for _, id := range own.wanted {
		if at, isPresent := places.Of(id); isPresent && at <= last {
			return true
		} else if isPresent {
			last = at
		}
	}
	return a.hasOtherWish(order, own)
}

// hasOtherWish reports whether the op has placed an item of an order already, as it has if it writes the list twice.
func (a arrangement) hasOtherWish(order []string, own *wish) bool {
	return slices.ContainsFunc(order, func(id string) bool {
		w := a.placementOf(id).wish
		return w != nil && w != own && w.by == a.by
	})
}

// passed returns the pairs of an order, near to some items, that the author has reversed. They are what her reordering was for,
// whoever else has moved the other item.
func (w *wish) passed(order []string, isOwn []bool) (pairs []pair) {
	wanted, shown := indexesOf(w.wanted), indexesOf(w.shown)
	for i, first := range order {
		for j := i + 1; j < min(i+1+reach, len(order)); j++ {
			from, wasShown := shown[order[j]]
			if (isOwn[i] || isOwn[j]) && wasShown && from < shown[first] && wanted[first] < wanted[order[j]] {
				pairs = append(pairs, pair{i, j})
			}
		}
	}
	return pairs
}

// pairs returns the wanted pairs that an order has, and those that it lacks and that are due. Only the op's own are due,
// unless it comes out of its time, so that others may have built on it.
// An author wants each item that she placed to stand as it did to the others, unless those have been reordered without her knowledge,
// or have left and come back. The items that nobody has placed keep their order.
func (a arrangement) pairs(order []string) (met, due []pair) {
	placements, indexes, unplaced := make([]placement, len(order)), indexesOf(order), -1
	isMoved := make([]bool, len(order))
	for i, id := range order {
		if placements[i] = a.placementOf(id); placements[i].wish != nil {
			isMoved[i] = a.moves(placements[i], id) || a.carries(placements[i], id)
			continue
		} else if unplaced >= 0 {
			met = append(met, pair{unplaced, i})
		}
		unplaced = i
	}
	isDone := map[*wish]bool{nil: true}
	for _, p := range placements {
		if isDone[p.wish] {
			continue
		}
		isDone[p.wish] = true
		var known []int
		for _, id := range p.wanted {
			if i, ok := indexes[id]; ok && (!isMoved[i] || a.follows(p.by, placements[i].by)) {
				known = append(known, i)
			}
		}
		for k, i := range known {
			for _, j := range known[k+1 : min(k+1+reach, len(known))] {
				switch {
				case placements[i].wish != p.wish && placements[j].wish != p.wish:
				case i < j:
					met = append(met, pair{i, j})
				case p.by == a.by || a.by.Repeats || a.by.IsLate():
					due = append(due, pair{i, j})
				}
			}
		}
	}
	return met, due
}

// asReordered returns an order in which each item that a settlement brings back has the place that the last reordering has given it
// since some op, by moving either it or another past it.
func (a arrangement) asReordered(order []string, since map[string]*field.Actor) []string {
	var wishes []*wish
	last, isDone := map[string]*wish{}, map[*wish]bool{nil: true}
	for _, other := range order {
		w := a.placementOf(other).wish
		if isDone[w] {
			continue
		}
		wishes, isDone[w] = append(wishes, w), true
		for i, id := range among(w.wanted, w.shown) {
			if by := since[id]; by != nil && w.shown[i] != id && by.First.Before(w.by.First) && (last[id] == nil || last[id].by.First.Before(w.by.First)) {
				last[id] = w
			}
		}
	}
	for _, w := range wishes {
		if moving := slices.DeleteFunc(slices.Clone(w.wanted), func(id string) bool { return last[id] != w }); len(moving) > 0 {
			order = items.Place(order, moving, w.wanted)
		}
	}
	return order
}

// undone returns the items whose reordering a new order takes back wholly, by each item that it had taken them past.
// Ana drags Valve below Seal. To drag Seal below Valve undoes that, although it is another item that moves.
func (a arrangement) undone(before, after []string) map[string][]string {
	was, is, found := indexesOf(before), indexesOf(after), map[string][]string{}
	for _, id := range before {
		p := a.placementOf(id)
		if !a.moves(p, id) || a.supersedes(p) {
			continue
		}
		var passed []string
		for other, precedes := range a.passedBy(p, id) {
			if at, isPresent := was[other]; !isPresent || precedes != (was[id] < at) {
				continue
			} else if precedes == (is[id] < is[other]) {
				passed = nil
				break
			}
			passed = append(passed, other)
		}
		for _, other := range passed[:min(len(passed), reach)] {
			found[other] = append(found[other], id)
		}
	}
	return found
}

func indexesOf(ids []string) map[string]int {
	indexes := make(map[string]int, len(ids))
	for i, id := range ids {
		indexes[id] = i
	}
	return indexes
}
