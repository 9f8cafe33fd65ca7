package reference

import (
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/threeway"
)

// This file is "Strays" in section 8.2 of the spec. It keeps them in the record, and has no limit on the size of a text.

// strayFor returns the last stray of the text that a cell writes, if that is later than its author's cursor.
func (r *record) strayFor(t *Translator, c *cell, from *Origin) *share {
	i := slices.IndexFunc(r.strays, func(s share) bool { return slices.Contains(t.marks(c.slot), s.slot) })
	if i < 0 || r.strays[i].Position <= from.Seen {
		return nil
	}
	return &r.strays[i]
}

// noteStray makes a write the last stray of its text, if it is one.
func (r *record) noteStray(t *Translator, c *cell, set Set, met []*cell, onTop bool, from *Origin) {
	if !onTop || set.Base == nil || t.rule(c.slot, from) != schema.MergeText {
		return
	}
	for _, m := range slices.Backward(met) {
		if m.slot == c.slot && reflect.DeepEqual(m.value, *set.Base) {
			return
		} else if m.slot == c.slot || m.Position <= from.Seen {
			break
		}
	}
	r.strays = append([]share{{Stamp: c.Stamp, slot: c.slot}}, slices.DeleteFunc(r.strays, func(s share) bool { return slices.Contains(t.marks(c.slot), s.slot) })...)
}

// retried returns the conflict that a retry, which is about to be made, will have with a stray. Its key is left out.
func (r *record) retried(t *Translator, set Set, from *Origin) []Conflict {
	stray := r.strayFor(t, &cell{slot: set.Slot}, from)
	if stray == nil || set.Base == nil || from.Launch == heldLaunch || t.rule(set.Slot, from) != schema.MergeText {
		return nil
	}
	base, _ := (*set.Base).(string)
	ours, _ := set.Value.(string)
	losing := func(v any) []Conflict { return []Conflict{{Lost: stray.Stamp, Won: from.Stamp, Value: v}} }
	if base == ours {
		return nil
	} else if t.unaltered(stray.slot) != t.unaltered(set.Slot) {
		return losing(*set.Base)
	}
	var theirs any = base
	for _, c := range r.alive {
		if c.Position <= from.Seen || !slices.Contains(t.marks(set.Slot), c.slot) || t.unaltered(c.slot) != t.unaltered(set.Slot) {
			continue
		} else if c.contested != nil && !c.tracked() {
			theirs, _ = mergeText(c.base, theirs, c.value)
		} else {
			theirs = c.value
		}
	}
	merged, _ := mergeText(base, theirs, ours)
	if other := threeway.OtherText(base, theirs, ours); other != merged {
		return losing(other)
	} else if text, _ := theirs.(string); threeway.Adjoins(base, text, ours) {
		return losing(*set.Base)
	}
	th, m, o := pieces(theirs), pieces(merged), pieces(ours)
	for word, b := range pieces(base) {
		if b > o[word] && m[word] > max(th[word]-b+o[word], 0) {
			return losing(*set.Base)
		}
	}
	return nil
}
