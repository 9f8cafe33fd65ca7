package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// After a restore, ops return in any order, and the last of them may end every claim before two rivals have met. So when a returning
// write gives way, the field's writes are tried again in the order in which they were first applied, to find the conflicts that it had.

// rivalEntries is how many of a history's last entries are tried.
const rivalEntries = 128

// meetRivals reports the conflicts over values that the step's op would have had in a field, had it returned in its turn.
func (s *step) meetRivals(f *compiledField, now field.State) {
	rivals, isAll := s.rivals(f)
	trial := s.record.claimsOn(s.t, s.record.start())
	if !isAll { // the steps that are left out may have ended those claims
		trial.fields = nil
	}
	var found []lens.Conflict
	for _, rival := range rivals {
		rival.claims = trial
		for _, w := range slices.Concat(rival.op.Writes, rival.note.writes) {
			if f.has(w.Slot) && !w.Fill && rival.fieldOf(w.Slot).items == nil {
				rival.write(&w)
			}
		}
		trial.cells = s.t.Prune(s.key.Table, trial.cells)
		for _, c := range rival.effect.Opened {
			isNews := func(lost lens.Set) bool {
				i := f.index(lost.Slot)
				return f.Rule(i) == "" && lost.Value != encode(now[i].Value) && !s.isTold(f, c.Lost.Op, i)
			}
			if (c.Lost.Op == s.by.Op || c.Won.Op == s.by.Op) && c.Lost.Author != c.Won.Author && slices.ContainsFunc(c.Lost.Sets, isNews) {
				found = append(found, c)
			}
		}
	}
	for _, c := range found {
		s.report(c)
	}
}

// rivals returns a new step, with no claims, for this step's op and for each recent one that wrote to a field. They are in the order
// in which they were first applied. isAll says that the history has no older step.
func (s *step) rivals(f *compiledField) (rivals []*step, isAll bool) {
	var last [rivalEntries]rawEntry
	count := 0
	for _, raw := range s.record.entries(0) {
		if raw.kind() == stepEntry {
			last[count%len(last)], count = raw, count+1
		}
	}
	for i := max(count-len(last), 0); i < count; i++ {
		if e := last[i%len(last)].decode(); e.op != nil && slices.ContainsFunc(e.written(), f.has) {
			rivals = append(rivals, s.stepOf(s.key, nil, e))
		}
	}
	rivals = append(rivals, &step{Resolver: s.Resolver, key: s.key, op: s.op, by: s.by, revision: s.revision, note: s.note})
	slices.SortStableFunc(rivals, func(a, b *step) int { return a.by.Made().Compare(b.by.Made()) })
	return rivals, count <= len(last)
}

// isTold reports whether an op's value for a slot, or for a whole that has it, is the lost side of an open conflict.
func (s *step) isTold(f *compiledField, op lens.OpKey, slot int) bool {
	covers := func(set lens.Set) bool { return f.has(set.Slot) && f.Reaches(f.index(set.Slot), slot) }
	tells := func(c lens.Conflict) bool { return c.Lost.Op == op && slices.ContainsFunc(c.Lost.Sets, covers) }
	return slices.ContainsFunc(s.record.Conflicts, tells) || slices.ContainsFunc(s.effect.Opened, tells)
}
