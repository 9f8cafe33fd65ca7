package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// After a restore, ops return in any order, and the last of them may end every claim before two rivals have met. So a returning write
// that gives way is also compared with its neighbours: the writes in the history that rank just before it and just after it.

// neighbourEntries is how many of a history's last entries are searched for those.
const neighbourEntries = 128

// A rival is an op that wrote to a field. Its write is nil if that was not to the slot in question.
type rival struct {
	by    *field.Actor
	write *lens.Write
}

// meetNeighbours reports the conflicts that a returning write had with its neighbours, if its slot holds one value.
func (s *step) meetNeighbours(f *compiledField, w *lens.Write, now field.State) {
	slot := f.index(w.Slot)
	if f == deletedField || f.Rule(slot) != "" || f.IsDelicate(slot) || f.slots[slot].IsOrder() {
		return
	}
	before, after := s.neighbours(f, w)
	for _, pair := range [...][2]rival{{before, {s.by, w}}, {{s.by, w}, after}} {
		if lost, won := pair[0], pair[1]; after.by != nil && s.overwroteUnseen(won, lost) && lost.write.Value != encode(now[slot].Value) && !s.isTold(lost) {
			s.report(lens.Conflict{Lost: lost.side(), Won: won.side()})
		}
	}
}

func (r rival) side() lens.Side { return lens.Side{Stamp: r.by.Stamp, Sets: []lens.Set{r.write.Set}} }

func (s *step) neighbours(f *compiledField, w *lens.Write) (before, after rival) {
	var last [neighbourEntries]rawEntry
	count := 0
	for _, raw := range s.record.entries(0) {
		if raw.kind() == stepEntry {
			last[count%len(last)], count = raw, count+1
		}
	}
	for i := max(count-len(last), 0); i < count; i++ {
		e := last[i%len(last)].decode()
		if e.op == nil || !slices.ContainsFunc(e.written(), f.has) {
			continue
		}
		other := rival{e.actor(), e.op.Find(w.Slot)}
		if made := other.by.Made(); !s.by.First.Before(made) {
			if before.by == nil || !made.Before(before.by.Made()) {
				before = other
			}
		} else if after.by == nil || made.Before(after.by.Made()) {
			after = other
		}
	}
	return before, after
}

// overwroteUnseen reports whether one write replaced the value of another that its author had not seen.
func (s *step) overwroteUnseen(won, lost rival) bool {
	isValue := func(w *lens.Write) bool { return w != nil && !w.Fill && !w.Increment }
	if !isValue(won.write) || !isValue(lost.write) || won.write.Value == lost.write.Value || !won.by.IsColleague(lost.by) {
		return false
	}
	view := won.by.View(s.lineage, aboutSlot(won.write.Slot))
	return !view.Saw(lost.by) && !(view.NoCursor && won.write.Base != "" && won.write.Base.Apply(won.write.Value) == lost.write.Value)
}

// isTold reports whether a write is the lost side of an open conflict.
func (s *step) isTold(r rival) bool {
	tells := func(c lens.Conflict) bool {
		return c.Lost.Op == r.by.Op && slices.ContainsFunc(c.Lost.Sets, func(set lens.Set) bool { return s.sameField(set.Slot, r.write.Slot) })
	}
	return slices.ContainsFunc(s.record.Conflicts, tells) || slices.ContainsFunc(s.effect.Opened, tells)
}
