package field

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An increment says that its author meant a difference, and a recount that she meant the figure. A typed figure may mean either.
// Among increments, both readings give a total that some order explains. They do not once it meets another figure.

// figureMark stands in a book's removals for a write that gave a sum a figure. No word or member is spelled like it.
const figureMark = "  figure"

// keptMark stands there for a keep of such a figure, and keptTypistMark for the op that had typed it.
const keptMark, keptTypistMark = "  kept", "  kept typist"

// hasRaced is the extent of a figure's mark if its figure has a conflict for racing another.
const hasRaced = absentCopy + 1

func (r *resolution) figureHash() uint64 { return r.markHash(figureMark) }

func (r *resolution) markHash(mark string) uint64 {
	return hashOf(r.slots[r.oldestForm(r.w.Slot)].ID, mark)
}

// typesFigure reports whether the write, which is to a sum, comes from a device that has called it neither an increment nor a recount.
func (r *resolution) typesFigure() bool {
	return !r.w.Increment && !r.w.By.Program && !r.w.Replaces && !r.w.Keeps
}

// noteFigure remembers a write to a sum, unless it surely means a difference.
func (r *resolution) noteFigure() {
	if w := r.w; len(r.made) > 0 && w.Value != nil && (r.typesFigure() || w.Replaces || w.Keeps) {
		mark := removal{hash: r.figureHash(), by: w.By}
		if !isNear(r.now[w.Slot].Value, w.Base) && r.racesFigure() {
			mark.extent = hasRaced
		}
		if !w.KeepsOwn.IsZero() {
			r.noteKeptFigure()
		}
		r.book.removed.add(mark)
	}
}

// noteKeptFigure remembers a keep, and the op that typed its figure. The figure stands for all that either author had seen.
func (r *resolution) noteKeptFigure() {
	figures := &r.book.removed
	for place := figures.find(r.figureHash()); place >= 0; place = figures.before(place) {
		if typist := figures.list[place].by; typist.Op == r.w.KeepsOwn {
			figures.add(removal{hash: r.markHash(keptTypistMark), by: typist})
			break
		}
	}
	r.book.removed.add(removal{hash: r.markHash(keptMark), by: r.w.By})
}

// wasOverruled reports whether a returning change to a sum is one that a kept figure stands for. If it only may be, it counts, and
// the figure is the lost side of a conflict.
func (r *resolution) wasOverruled(c change) bool {
	if c.rule != schema.MergeSum || len(r.w.By.Former) == 0 {
		return false
	}
	kept := append(r.book.lastRemovals(r.markHash(keptMark)), r.book.lastRemovals(r.markHash(keptTypistMark))...)
	kept = slices.DeleteFunc(kept, func(figure removal) bool { return !r.isLater(figure.by) })
	if slices.ContainsFunc(kept, func(figure removal) bool { return r.w.SeenBy(figure.by) }) {
		return true
	} else if i := slices.IndexFunc(kept, func(figure removal) bool { return r.w.View.lineage.mayShow(figure.by.Seen.Cursor, r.w.By) }); i >= 0 {
		r.lose(kept[i].by, c.slot, r.before.raw(c.slot))
	}
	return false
}

// racesFigure reports whether the write types a figure, and the sum's last one is a colleague's that its author had not seen.
// Two people who each type 300 over 500 may have counted the same stock, or may each have taken 200.
// The rest of her backlog races it too, and each figure takes over the conflict of the one before.
// Whoever has seen a figure has seen those before it, unless it was late.
func (r *resolution) racesFigure() bool {
	if !r.typesFigure() {
		return false
	} else if r.retypedFigure() != nil {
		return true
	}
	isMissed := func(by *Actor) bool { return by.IsColleague(r.w.By) && !r.w.View.Saw(by) && !r.w.SeenBy(by) }
	figures := &r.book.removed
	for place := figures.find(r.figureHash()); place >= 0; place = figures.before(place) {
		if by := figures.list[place].by; isMissed(by) {
			return true
		} else if !by.IsColleague(r.w.By) || !by.IsLate() {
			return false
		}
	}
	return r.w.UnseenBirth != nil && isMissed(r.w.UnseenBirth) && r.wasBornWithFigure()
}

// wasBornWithFigure reports whether the record's create gave the sum a figure, for which it leaves no mark.
func (r *resolution) wasBornWithFigure() bool {
	first, slot := r.now, r.w.Slot
	if i := r.tallyOf(slot); i >= 0 {
		first = r.stateAt(r.book.tallies[i].additions.all(), 0)
	}
	return first[slot].Value != nil && !equal(first[slot].Value, r.initial[slot].Value)
}

// retypedFigure returns the op of the sum's last figure, if that has raced another, and its author types this one before she has heard of that.
func (r *resolution) retypedFigure() *Actor {
	last, _ := r.book.removed.last(r.figureHash())
	if view := &r.w.View; last.extent != hasRaced || !r.typesFigure() || !view.made(last.by) || view.hadRead(last.by) {
		return nil
	}
	return last.by
}

// mayBeRecount reports whether a figure takes a sum below zero, where neither its author nor the server had it.
// Whoever counts 12 where 500 was on show does not mean -476, whatever she had missed.
// A program spells a typed figure and an increment alike, so its figure may be typed if the sum has shown its base.
func (r *resolution) mayBeRecount() bool {
	return r.overdraws() && (!r.w.Increment || r.w.By.Program && r.missesAny() && r.hasHeldBase())
}

// offerFigure reports a doubt about a change to a sum. If the total would read as the typed figure in the writer's own units,
// it uses those of the change, so that the sides differ and a keep has an effect.
func (r *resolution) offerFigure(state State, c change) {
	w := r.w
	slot, figure := w.Slot, w.Value
	if equal(r.make(state, c)[w.Slot].Value, w.Value) {
		slot, figure = c.slot, c.value
	}
	r.report(Loss{Lost: Side{w.By, slot, encode(figure)}, Won: Side{By: w.By, Slot: r.cause(slot)}, IsRace: r.racesFigure(), Retypes: r.retypedFigure()})
}

// overdraws reports whether the write's difference takes its sum below zero, although neither its value nor the present figure is.
func (r *resolution) overdraws() bool {
	now := number(r.now[r.w.Slot].Value)
	return min(now, number(r.w.Value)) >= 0 && now+r.difference() < 0 && !isNear(now, -r.difference())
}

// hasHeldBase reports whether the write's base is a value that some write has replaced.
func (r *resolution) hasHeldBase() bool {
	_, wasHeld := r.book.replaced.last(hashOf(r.slots[r.w.Slot].ID, encode(r.w.Base)))
	return wasHeld
}
