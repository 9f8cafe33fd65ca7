package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/array"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Nobody has seen what her version cannot show, however far she has read. So after a write, whichever path has resolved it, the field's
// other forms are compared with what her own imply. A value that only they held, and that has gone, is a conflict with whoever wrote it.
// Forms that share their items' ids with the writer's are left to package array, whose conflicts bring back single items.

// findConcealing notes the slots through which a write may destroy something that its author cannot see.
func (f *compiledField) findConcealing() {
	mayFail, hasSeveralParts := false, false
	for _, up := range f.ups {
		if l := up.Lens; l.Items == nil && (len(l.Up) > 0 || l.Enum != nil || l.Text != nil && l.Text.Pattern != nil) {
			mayFail, hasSeveralParts = true, hasSeveralParts || countForms(up.From) > 1 || countForms(up.To) > 1
		}
	}
	holders, inFamily := 0, map[*array.Family]int{} // the forms that hold objects
	f.families, f.conceals = make([]*array.Family, len(f.slots)), make([]bool, len(f.slots))
	for i, form := range f.slots {
		if f.items != nil {
			f.families[i] = f.items.FamilyOf(form)
		}
		if holdsObjects(form) {
			holders++
			inFamily[f.families[i]]++
		}
	}
	for i, own := range f.slots {
		others := holders
		if f.families[i] != nil {
			others -= inFamily[f.families[i]]
		} else if holdsObjects(own) {
			others--
		}
		f.conceals[i] = others > 0 || hasSeveralParts || mayFail && own.Def.Type.Of != nil
	}
}

func holdsObjects(form *lens.Slot) bool { return !form.IsMemory() && items.HoldsObjects(form.Def.Type) }

func countForms(slots []*lens.Slot) int {
	return len(slices.DeleteFunc(slices.Clone(slots), (*lens.Slot).IsMemory))
}

// isApart reports whether a form is another than the writer's own, and shares no items with that.
func (f *compiledField) isApart(own, form int) bool {
	return form != own && !f.slots[form].IsMemory() && (f.families[own] == nil || f.families[own] != f.families[form])
}

// An aftermath is a field before and after one write, with what the slots of the writer's version imply for each of the two.
type aftermath struct {
	*compiledField
	now, next, implied, impliedNext field.State
	written                         schema.Slot
	// wasBlind says that the author had a stand-in on show for more than the one value which she has typed.
	wasBlind bool
}

// reportDestroyed reports what a write has destroyed out of its author's sight. before are the record's cells before the write.
func (s *step) reportDestroyed(f *compiledField, w *lens.Write, before []lens.Cell) {
	own := f.index(w.Slot)
	if f == deletedField || !f.conceals[own] || s.writesFromNote() || s.by.IsRevert() || len(before) == len(s.claims.cells) {
		return
	}
	a := s.aftermathOf(f, own, before)
	var lost, won []lens.Set
	var losers []lens.Stamp
	restored := a.next
	for i, form := range slices.Backward(f.slots) {
		if !f.isApart(own, i) || a.now[i].Untranslated || !s.isRead(f, form) {
			continue
		}
		back, gone := a.putBack(i)
		if len(gone) == 0 || !items.Hides(back, restored[i].Value) {
			continue
		}
		restored = f.Plain(restored, i, back)
		lost, won = append(lost, lens.Set{Slot: form.ID, Value: encode(back)}), append(won, lens.Set{Slot: form.ID, Value: encode(a.next[i].Value)})
		losers = append(losers, s.authorsOf(&a, i, gone, before)...)
	}
	for _, loser := range losers {
		if a.wasBlind && loser.IsImport() && s.by.IsImport() && loser.Subject == s.by.Subject { // one source has replaced its own value
			continue
		}
		s.reportBeneath(f, lens.Conflict{Lost: lens.Side{Stamp: loser, Sets: slices.Clone(lost)}, Won: lens.Side{Stamp: s.by.Stamp, Sets: slices.Clone(won)}})
	}
}

func (s *step) aftermathOf(f *compiledField, own int, before []lens.Cell) aftermath {
	a := aftermath{compiledField: f, written: f.slots[own].ID, now: f.fold(before), next: f.fold(s.claims.cells), implied: f.Initial(), impliedNext: f.Initial()}
	for i, slot := range f.slots {
		if i == own || s.t.Shows(s.by.Version, slot) {
			a.implied, a.impliedNext = f.Plain(a.implied, i, a.now[i].Value), f.Plain(a.impliedNext, i, a.next[i].Value)
			a.wasBlind = a.wasBlind || a.now[i].Untranslated && (i != own || slot.Def.Type.Of != nil)
		}
	}
	return a
}

// putBack returns a form as the write has left it, but with the hidden values that it has lost. It also returns those.
func (a *aftermath) putBack(form int) (back any, gone items.Leaves) {
	t, now, implied, next := a.slots[form].Def.Type, a.now[form].Value, a.implied[form].Value, a.next[form].Value
	switch {
	case a.wasBlind && !items.Hides(next, a.impliedNext[form].Value): // no lens has kept what could not be translated
		back = now
	case items.HoldsObjects(t):
		back, _ = items.PutBack(t, now, implied, a.matched(t, now, next))
	default:
		return nil, nil
	}
	return back, items.LeavesOf(back).Without(items.LeavesOf(next)).Among(items.LeavesOf(now).Without(items.LeavesOf(implied)))
}

// matched gives the items of a form their former ids, if a convert may have computed them afresh.
func (f *compiledField) matched(t schema.Type, now, next any) any {
	if !slices.ContainsFunc(f.ups, func(up *lens.Hop) bool { return up.Lens.Kind == schema.Convert && up.Items == nil }) {
		return next
	}
	t.Keyed = false
	given, _ := items.Give(t, now, items.Strip(t, next), items.Save{})
	return given
}

// isRead reports whether a form is in use, or a convert computes from it one that is.
func (s *step) isRead(f *compiledField, form *lens.Slot) bool {
	return form.IsInUse(s.revision) || slices.ContainsFunc(f.slots, func(other *lens.Slot) bool {
		return other.IsInUse(s.revision) && !items.HoldsObjects(other.Def.Type) && items.HoldsObjects(form.Def.Type)
	})
}

// authorsOf returns the ops that put some values into a form, which has them after some cells. The last cell's op stands in for any
// that is no longer known.
func (s *step) authorsOf(a *aftermath, form int, values items.Leaves, cells []lens.Cell) (authors []lens.Stamp) {
	f := a.compiledField
	var after items.Leaves
	for _, past := range slices.Backward(s.pastOf(f, cells)) {
		wroteAnother := slices.ContainsFunc(past.after, func(c lens.Cell) bool { return c.Op == past.stamp.Op && c.Slot != a.written })
		if !a.wasBlind && !wroteAnother { // its author could not see the values either
			after = nil
			continue
		} else if after == nil {
			after = items.LeavesOf(f.fold(past.after)[form].Value)
		}
		before := items.LeavesOf(f.fold(past.before)[form].Value)
		if written := values.Among(after.Without(before)); len(written) > 0 {
			authors, values = append(authors, past.stamp), values.Without(written)
		}
		if after = before; len(values) == 0 {
			return authors
		}
	}
	if last := s.lastWriter(f.slots[form], s.by.Version, cells); last != nil {
		authors = append(authors, *last)
	}
	return authors
}

// reportBeneath reports a conflict over hidden values, unless its loser has been told of an item of the field. If the two ops have a
// conflict already, the sides of that stand, and are written on top of these.
func (s *step) reportBeneath(f *compiledField, c lens.Conflict) {
	for i := range s.effect.Opened {
		open := &s.effect.Opened[i]
		if open.ID() == c.ID() {
			isSet := func(set lens.Set) bool {
				return slices.ContainsFunc(open.Lost.Sets, func(other lens.Set) bool { return other.Slot == set.Slot })
			}
			open.Won.Sets = append(slices.DeleteFunc(c.Won.Sets, isSet), open.Won.Sets...)
			open.Lost.Sets = append(slices.DeleteFunc(c.Lost.Sets, isSet), open.Lost.Sets...)
			return
		}
		if isAboutItems(open.ID()) && f.isLostIn(*open) && open.Lost.Op == c.Lost.Op {
			return
		}
	}
	s.effect.Opened = append(s.effect.Opened, c)
}

// isLostIn reports whether the lost side of a conflict has a value of the field.
func (f *compiledField) isLostIn(c lens.Conflict) bool {
	return slices.ContainsFunc(c.Lost.Sets, func(set lens.Set) bool { return f.has(set.Slot) })
}
