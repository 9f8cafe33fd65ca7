package field

import (
	"math"
	"slices"
	"sort"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// rounds reports whether a hop leads to coarser units.
func (h *hop) rounds() bool {
	u := h.def.Units
	return u != nil && (h.up && u.RoundsUp || !h.up && u.RoundsDown)
}

// narrows reports whether a sum has no finest form, because it has coarser units between finer ones: items, boxes, and items again.
func (g *Graph) narrows(slot int) bool {
	return !slices.ContainsFunc(g.slots[slot].forms, func(form int) bool {
		return !slices.ContainsFunc(g.slots[form].route, func(h *hop) bool { return h.back.rounds() })
	})
}

// givesEveryForm reports whether one form of a value leaves no remainder in the others. An error in a fraction's last bits is none:
// 1,001 grams are 1.001 kilos, although those convert back to 1000.9999999999999 grams.
func (g *Graph) givesEveryForm(slot int, state State) bool {
	given := g.alone(slot, state[slot].Value)
	return !slices.ContainsFunc(g.slots[slot].forms, func(s int) bool {
		x, y := number(given[s].Value), number(state[s].Value)
		isRounding := math.Abs(x-y) < lastBits*math.Abs(y) && !(value.IsSafeInt(x) && value.IsSafeInt(y))
		return !g.same(s, given, state) && !isRounding
	})
}

// lastBits is the relative error that a figure may gather in sixteen conversions.
const lastBits = 0x1p-49

// carry gives one form of a sum a new figure, and adds the difference to each finer form, which so keeps its remainder.
func (g *Graph) carry(state State, slot int, figure any) State {
	next := slices.Clone(state)
	next[slot] = lens.Value{Value: figure}
	for _, h := range g.slots[slot].route {
		rerun := slices.Clone(state)
		h.run(rerun)
		h.run(next)
		for _, s := range h.to {
			had, ok1 := state[s].Value.(float64)
			gave, ok2 := rerun[s].Value.(float64)
			gives, ok3 := next[s].Value.(float64)
			sum := gives + (had - gave)
			if ok1 && ok2 && ok3 && !h.rounds() && !next[s].Untranslated && g.holds(s, sum) {
				next[s].Value = sum
			}
		}
	}
	return next
}

// missesClearing reports whether somebody has emptied a sum, and the write's author had not seen that.
func (r *resolution) missesClearing(slot int) bool {
	return r.now[slot].Value == nil && slices.ContainsFunc(r.book.claims, func(c claim) bool { return c.kind <= side && c.value == value.Null && r.misses(&c) })
}

// isHiddenByClamp reports whether an addition that has met no other would not show, behind a lens that does more than change units.
func (r *resolution) isHiddenByClamp(slot int, next State) bool {
	distorts := func(h *hop) bool { return h.def.Kind != schema.Alter && (h.def.Units == nil || h.def.Units.Scale == 0) }
	return slot == r.w.Slot && equal(r.now[slot].Value, r.w.Base) && equal(next[slot].Value, r.w.Base) && !equal(r.w.Value, r.w.Base) &&
		slices.ContainsFunc(r.slots[slot].route, distorts) && !r.missesAny()
}

// A tally is the writes that one sum has had. It gives the figure that any author should have had on show.
type tally struct {
	slot      uint32 // the sum's oldest form
	additions journal[addition]
}

// An addition is one write to a sum.
type addition struct {
	position, epoch uint64
	former          []lens.Cursor // as in an [Actor]
	before          []figure      // each form of the sum, just before the write
	writer          uint64
	seq             uint64
	repeats         bool // as in an [Actor]
	// slot is what was written. total is the differences of this write and of its writer's earlier ones, in those units.
	slot  uint32
	total float64
}

func (a addition) key() uint64 { return a.writer }

type figure struct {
	slot  uint32
	value any
}

// tallyOf returns the index of the tally of a sum, or -1.
func (r *resolution) tallyOf(slot int) int {
	id := r.slots[r.oldestForm(slot)].ID
	return slices.IndexFunc(r.book.tallies, func(t tally) bool { return t.slot == id })
}

// tally notes the write in each sum that it has written or altered.
func (r *resolution) tally(next State) {
	for _, forms := range r.sums {
		isWritten := slices.Contains(forms, r.w.Slot)
		if !isWritten && r.agree(forms, r.now, next) {
			continue
		}
		r.book.tallies = slices.Clone(r.book.tallies)
		i := r.tallyOf(forms[0])
		if i < 0 {
			i, r.book.tallies = len(r.book.tallies), append(r.book.tallies, tally{slot: r.slots[forms[0]].ID})
		}
		additions, by := &r.book.tallies[i].additions, r.w.By
		a := addition{position: by.Position, epoch: by.Epoch, former: by.Former, writer: by.Op.Writer, seq: by.Op.Seq, repeats: by.Repeats, slot: r.slots[forms[0]].ID}
		for _, s := range forms {
			a.before = append(a.before, figure{r.slots[s].ID, r.now[s].Value})
		}
		if last, ok := additions.last(a.writer); ok {
			a.slot, a.total = last.slot, last.total
		}
		switch {
		case r.w.Keeps: // a device does not show what a pending settlement will do
		case isWritten:
			a.slot, a.total = r.slots[r.w.Slot].ID, a.total+r.difference()
		default:
			a.total += number(next[forms[0]].Value) - number(r.now[forms[0]].Value)
		}
		additions.add(a)
		if isWritten {
			r.noteFigure()
		}
	}
}

// difference returns what the write adds, in the units of its own slot. A slot that shows a sum as text has no difference.
func (r *resolution) difference() float64 { return number(r.w.Value) - number(r.w.Base) }

// isDoubtful reports whether an assignment to a sum rests on a figure that the ops which its author had seen do not explain,
// or may not be meant as a difference at all.
func (r *resolution) isDoubtful(c change) bool {
	w := r.w
	if c.rule != schema.MergeSum || w.Keeps || !r.isForm(w.Slot, c.slot) || isNear(r.now[w.Slot].Value, w.Base) {
		return false
	} else if isRecount := r.mayBeRecount(); isRecount || w.Increment {
		return isRecount
	} else if r.repeatsHeldFigure() || r.racesFigure() {
		return true
	}
	i := r.tallyOf(w.Slot)
	if w.By.Create || w.View.NoCursor || i < 0 {
		return true
	}
	// The author's own refused or held edits had left her show, oldest first, as their verdicts came. Some may have been applied since.
	for unshown := 0; unshown <= maxUnshown; unshown++ {
		if r.isExplained(r.book.tallies[i].additions, unshown) {
			return false
		}
	}
	return true
}

// repeatsHeldFigure reports whether its author has typed the present figure twice, because the first was held and so left her screen.
func (r *resolution) repeatsHeldFigure() bool {
	by := r.w.By
	hadLeft := func(held, next *Actor) bool {
		return held.IsLate() && !held.First.IsLost && held.Kept.Position == 0 && held.First.Position <= next.Seen.Cursor.Position
	}
	return isNear(r.now[r.w.Slot].Value, r.w.Value) && slices.ContainsFunc(r.book.claims, func(c claim) bool {
		return c.kind == share && !c.by.IsColleague(by) && (hadLeft(c.by, by) || hadLeft(by, c.by))
	})
}

// maxUnshown bounds the search for the edits that an author's figure left out.
const maxUnshown = 8

// isExplained reports whether the write's base is the figure at its cursor, with its author's own additions since. So many of
// those that repeat an earlier edit are left out.
func (r *resolution) isExplained(additions journal[addition], unshown int) bool {
	w, own := r.w, 0.0
	cursor, isKnown := w.View.position()
	if !isKnown {
		cursor, own = r.readAcrossRestore(additions.all())
	}
	shown := r.stateAt(additions.all(), cursor)
	if w.UnseenBirth != nil {
		shown = r.initial
	}
	mine := lens.Numbered{Writer: w.By.Op.Writer, Seq: w.By.Op.Seq}
	for _, pending := range append(slices.Clip(w.By.Seen.Mine), mine) {
		slot, added := addedSince(additions, cursor, pending, &unshown)
		if s := r.Index(slot); s == w.Slot {
			own += added
		} else if s >= 0 && added != 0 {
			shown = r.carry(shown, s, number(shown[s].Value)+added)
		}
	}
	if !schema.MergeSum.Suits(r.slots[w.Slot].Type) { // only a figure that no pending write has altered can be checked
		return equal(shown[w.Slot].Value, w.Base) || additions.find(mine.Writer) >= 0
	}
	return isNear(number(shown[w.Slot].Value)+own, w.Base)
}

// readAcrossRestore is for an author whose cursors are from another epoch. It returns the position up to which they had read every
// addition, and what their colleagues have added since by ops that they had read in a lost history.
func (r *resolution) readAcrossRestore(additions []addition) (position uint64, added float64) {
	view, slot := &r.w.View, r.w.Slot
	actor := func(a *addition) Actor {
		return Actor{Stamp: lens.Stamp{Epoch: a.epoch, Position: a.position, Subject: r.w.By.Subject, Op: lens.OpKey{Writer: a.writer, Seq: a.seq}}, Former: a.former}
	}
	first := sort.Search(len(additions), func(i int) bool { return !view.hadRead(&Actor{Stamp: actor(&additions[i]).Stamp}) })
	if first > 0 {
		position = additions[first-1].position
	}
	for i := first; i < len(additions); i++ {
		if by := actor(&additions[i]); by.Former != nil && !view.made(&by) && view.hadRead(&by) {
			added += r.figureBefore(additions[i+1:], slot) - r.figureBefore(additions[i:], slot)
		}
	}
	return position, added
}

// figureBefore returns what a slot showed before the last additions.
func (r *resolution) figureBefore(last []addition, slot int) float64 {
	for i := 0; len(last) > 0 && i < len(last[0].before); i++ {
		if f := last[0].before[i]; f.slot == r.slots[slot].ID {
			return number(f.value)
		}
	}
	return number(r.stateAt(last, 0)[slot].Value)
}

// stateAt returns the state with the sum's figures as they were at a position.
func (r *resolution) stateAt(additions []addition, position uint64) State {
	i := sort.Search(len(additions), func(i int) bool { return additions[i].position > position })
	if i == len(additions) {
		return r.now
	}
	state, before := r.now, additions[i].before
	for _, f := range before { // a form that is newer than the addition follows from the others
		if s := r.Index(f.slot); s >= 0 && len(before) < len(r.slots[s].forms) {
			state = r.put(state, s, f.value)
		}
	}
	state = slices.Clone(state)
	for _, f := range before {
		if s := r.Index(f.slot); s >= 0 {
			state[s] = lens.Value{Value: f.value}
		}
	}
	return state
}

// addedSince returns what a writer's edits, up to some number, have added after a position, and the slot whose units that is in.
// It leaves out the first few that repeat an earlier edit, and counts them off unshown.
func addedSince(additions journal[addition], position uint64, upTo lens.Numbered, unshown *int) (slot uint32, added float64) {
	// own has the places of the writer's additions after the position, behind that of its last before them.
	all, own, from := additions.all(), make([]int, 0, 16), 0
	for place := additions.find(upTo.Writer); place >= 0 && from == 0; place = additions.before(place) {
		if own = append(own, place); all[place].position <= position {
			from = 1
		}
	}
	slices.Reverse(own)
	to := len(own)
	if to <= from {
		return 0, 0
	}
	totalBefore := func(i int) float64 {
		if i == 0 {
			return 0
		}
		return all[own[i-1]].total
	}
	added = totalBefore(to) - totalBefore(from)
	// A repeat keeps its number, so only the others are in order.
	for i := to - 1; i >= from && (all[own[i]].repeats || all[own[i]].seq > upTo.Seq); i-- {
		if all[own[i]].seq > upTo.Seq {
			added -= totalBefore(i+1) - totalBefore(i)
		}
	}
	for i := from; i < to && *unshown > 0; i++ {
		if all[own[i]].repeats && all[own[i]].seq <= upTo.Seq {
			added, *unshown = added-(totalBefore(i+1)-totalBefore(i)), *unshown-1
		}
	}
	return all[own[to-1]].slot, added
}

// isNear compares two figures. Fractions may differ by the rounding of additions that were made in another order.
func isNear(a, b any) bool {
	x, y := number(a), number(b)
	if text(a) != text(b) {
		return false
	} else if value.IsSafeInt(x) && value.IsSafeInt(y) {
		return x == y
	}
	return math.Abs(x-y) <= 1e-9*max(1, math.Abs(x), math.Abs(y))
}
