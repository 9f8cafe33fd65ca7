package field

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// Package resolve replays the field of an overtaken write in turn. These are the parts of that which need the book.

// Agree reports whether two states read alike in every slot.
func (g *Graph) Agree(a, b State) bool { return g.agreeWholly(a, b) }

// DifferInOrder reports whether two states give a text or a list the same words or members, in another order.
func (g *Graph) DifferInOrder(a, b State, slot int) bool {
	rule := g.slots[slot].rule
	if rule != schema.MergeText && rule != schema.MergeList || g.same(slot, a, b) || g.IsDelicate(slot) {
		return false
	}
	added, removed := difference(change{rule: rule, base: a[slot].Value, value: b[slot].Value})
	return slices.Equal(slices.Sorted(slices.Values(added)), slices.Sorted(slices.Values(removed)))
}

// HadHeardOfHold reports whether an op's author had read as far as where another op was held, which was then no longer on show.
func (a *Actor) HadHeardOfHold(held *Actor) bool {
	return len(held.Former) == 0 && a.Seen.Cursor.Position >= held.First.Position
}

// laterClaims returns the claims of the ops that have overtaken the write.
func (r *resolution) laterClaims() (later []claim) {
	if by := r.w.By; !by.IsLate() && len(by.Former) == 0 {
		return nil
	}
	for _, c := range r.book.claims {
		if r.isLater(c.by) {
			later = append(later, c)
		}
	}
	return later
}

// DependsOnOrder reports whether a write to a slot goes by what the book has noted of the order of earlier ones.
func (g *Graph) DependsOnOrder(slot int) bool {
	return g.slots[slot].rule == schema.MergeSum || slices.ContainsFunc(g.slots[slot].route, (*hop).wraps)
}

// disorderMark stands in a book's removals for a write that has returned after a later one. No word or member is spelled like it.
const disorderMark = "  out of turn"

// noteDisorder remembers such a write, which may leave no claim.
func (r *resolution) noteDisorder(later []claim) {
	if len(later) > 0 && len(r.w.By.Former) > 0 {
		r.book.removed.add(removal{hash: hashOf(0, disorderMark), by: r.w.By})
	}
}

// Disorder reports whether a write has returned out of turn in an op's epoch, and whether the op's writer has no claim from after that.
func (b Book) Disorder(by *Actor) (isFound, isNews bool) {
	last, ok := b.removed.last(hashOf(0, disorderMark))
	if !ok || last.by.Epoch != by.Epoch {
		return false, false
	}
	return true, !slices.ContainsFunc(b.claims, func(c claim) bool { return c.by.Op.Writer == by.Op.Writer && c.by.Position > last.by.Position })
}

// carryClaims moves each later claim on a value to the value that its op would have left, had the write come in its turn.
// It puts back a later share that the write has ended, since the next late write finds by those claims that it has been overtaken.
func (r *resolution) carryClaims(later []claim) {
	for _, c := range later {
		if slot := r.Index(c.slot); c.kind <= side && !r.w.Keeps && !r.after.stands(&c) {
			c.value = r.after.raw(slot)
			r.book.claims = append(r.book.claims, c)
		} else if c.kind == share && !r.w.Keeps && r.ends(&c, &r.after, r.made) {
			r.book.claims = append(r.book.claims, c)
		}
	}
}

// lossesOutOfTurn returns the losses of the changes on top of which a later op was made. That op was merged without them. So a change
// inside an array, a map or JSON has given way although nobody undid it, and words may now be in any order.
func (r *resolution) lossesOutOfTurn(wanted []change, later []claim) (losses []Loss) {
	for _, c := range wanted {
		isOnTop := func(other claim) bool {
			mayHavePieces := (other.onRejected || c.rule == schema.MergeList) && !other.by.HadHeardOfHold(r.w.By)
			return r.isForm(c.slot, r.Index(other.slot)) && (c.rule == "" || mayHavePieces) && r.w.SeenBy(other.by)
		}
		at := slices.IndexFunc(later, isOnTop)
		if at < 0 || r.w.Keeps || slices.ContainsFunc(r.losses, func(l Loss) bool { return l.Lost.By == r.w.By && l.Lost.Slot == c.slot }) {
			continue
		}
		now, lost := r.after.state[c.slot].Value, c.value
		if c.rule == "" && isComposite(r.slots[c.slot].Type) {
			if merged, _ := threeway.Changes(c.base, now, c.value); merged != nil && r.holds(c.slot, merged) {
				lost = merged
			}
		} else if c.rule != schema.MergeText && c.rule != schema.MergeList {
			continue
		}
		if !equal(lost, now) {
			losses = append(losses, Loss{Lost: Side{r.w.By, c.slot, encode(lost)}, Won: Side{later[at].by, c.slot, encode(now)}})
		}
	}
	return losses
}
