package field

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// A write on top of a rejected edit has that edit in its base and in its value, so changes that merge leave it out. One value cannot
// be taken apart: "Pump A", a rejected "Valve B" and then "Valve C" do not mean "Pump C". So it stands as written, and is doubted.

// A Rejection says what became of an earlier write that an author had on show.
type Rejection uint32

// The kinds of rejection.
const (
	NotRejected Rejection = iota
	Rejected
	// Refused is the rejection by a rule, which may have been about that very value. The next write may then be its correction.
	Refused
	// Held says that the write may yet be applied, which then ends the doubt.
	Held
)

// IsCarried reports whether a value of some type keeps something of the write that was rejected in this way, which had led from the
// present value to its base. A number, a date or an enum's value is chosen whole, and keeps nothing.
func (kind Rejection) IsCarried(t *schema.Type, base, now, value any) bool {
	if kind == NotRejected || t.Kind != schema.String || value == nil {
		return false
	}
	mayCorrect := kind == Refused && (text(now) == "" || len(threeway.Surplus(text(base), text(value))) > 0)
	return !mayCorrect && threeway.Carries(text(base), text(now), text(value))
}

// rejectionUnder returns the rejection that alone explains why the base of a change is not the present value, if there is one.
func (r *resolution) rejectionUnder(c change) Rejection {
	explains := func(other claim) bool { return r.Reaches(r.Index(other.slot), c.slot) && r.misses(&other) }
	if r.w.Keeps || r.w.Rejection == nil || r.now[c.slot].Untranslated || !r.clashes(c) || slices.ContainsFunc(r.book.claims, explains) {
		return NotRejected
	}
	return r.w.Rejection()
}

// carriesRejected reports whether a change of one value keeps something of a rejected edit.
func (r *resolution) carriesRejected(c change) bool {
	return r.rejectionUnder(c).IsCarried(r.slots[c.slot].Type, c.base, r.now[c.slot].Value, c.value)
}

// reportCarriedPieces reports a text that stays whole, and so stores a piece that only a rejected edit had put there, or an order of them.
func (r *resolution) reportCarriedPieces() {
	if len(r.made) == 0 || !r.made[0].shifts || len(r.losses) > 0 || r.w.Keeps || !r.clashes(r.made[0]) {
		return
	}
	c := r.made[0]
	now := r.now[c.slot].Value
	for _, h := range r.cutters {
		if !r.isForm(c.slot, h.from[0]) {
			continue
		}
		pieces := func(v any) []string { return slices.Concat(h.pieces(r.alone(c.slot, v))...) }
		absent := surplus(pieces(c.base), slices.Concat(pieces(now), r.piecesShownThrough(h, c)), false)
		if len(surplus(absent, pieces(c.value), false)) < len(absent) && !r.missesAny() ||
			r.carriesRejected(c) || h.reorders(r.alone(c.slot, c.base), r.now) && r.rejectionUnder(c) != NotRejected {
			r.loseWhole(r.w.By)
		}
	}
}

// piecesShownThrough returns the pieces of a base that were on show beside their author's pending write of the whole, and that the
// field has lost only since her cursor, as when that write had to stay whole. No rejected edit is needed to explain them.
func (r *resolution) piecesShownThrough(h *hop, c change) (shown []string) {
	read := r.w.By.Seen.Cursor
	if len(r.w.View.older) == 0 || read.Epoch != r.w.By.Epoch {
		return nil
	}
	base := snapshot{Graph: r.Graph, state: r.alone(c.slot, c.base)}
	for i, pieces := range h.pieces(base.state) {
		part := h.to[i]
		if last, ok := r.book.replaced.last(hashOf(r.slots[part].ID, base.raw(part))); ok && last.position > read.Position {
			shown = append(shown, pieces...)
		}
	}
	return shown
}
