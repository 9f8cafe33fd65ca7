package field

import (
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// A write on top of a rejected edit has that edit in its base and in its value, so changes that merge leave it out. One value cannot
// be taken apart: "Pump A", a rejected "Valve B" and then "Valve C" do not mean "Pump C". So it stands as written, and is doubted.

// Carries is [threeway.Carries] for a value of some type. A date or an enum's value is chosen whole, and keeps nothing of its base.
func Carries(t *schema.Type, base, now, value any) bool {
	figure := func(decimal any) any {
		if n, err := strconv.ParseFloat(text(decimal), 64); err == nil {
			return n
		}
		return nil
	}
	if t.Kind == schema.Decimal {
		return threeway.Carries(figure(base), figure(now), figure(value))
	}
	return (t.Kind == schema.String || schema.MergeSum.Suits(t)) && threeway.Carries(base, now, value)
}

// restsOnRejected reports whether only a rejected edit explains why the base of a change is not the present value.
func (r *resolution) restsOnRejected(c change) bool {
	explains := func(other claim) bool { return r.Reaches(r.Index(other.slot), c.slot) && r.misses(&other) }
	return !r.w.Keeps && !r.now[c.slot].Untranslated && r.clashes(c) && !slices.ContainsFunc(r.book.claims, explains) &&
		r.w.FollowsRejection != nil && r.w.FollowsRejection()
}

// carriesRejected reports whether a change of one value keeps something of a rejected edit.
func (r *resolution) carriesRejected(c change) bool {
	return !c.shifts && r.restsOnRejected(c) && Carries(r.slots[c.slot].Type, c.base, r.now[c.slot].Value, c.value)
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
		absent := surplus(pieces(c.base), pieces(now), false)
		if len(surplus(absent, pieces(c.value), false)) < len(absent) && !r.missesAny() ||
			r.restsOnRejected(c) && (h.reorders(r.alone(c.slot, c.base), r.now) || threeway.Carries(c.base, now, c.value)) {
			r.loseWhole(r.w.By)
		}
	}
}
