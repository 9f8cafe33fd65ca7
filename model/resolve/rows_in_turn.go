package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// What a convert makes of an older app's write can depend on the items that are there, so such writes do not commute with writes to the
// items. Those are not replayed in turn. But if each write was made on the result of the one before, their values alone give the items.

// doubtItemsOutOfTurn opens a conflict if a returning write has left a field with other items than its writes had given in turn.
func (s *step) doubtItemsOutOfTurn(f *compiledField) {
	if len(s.by.Former) == 0 || s.record == nil || s.writesFromNote() || !slices.ContainsFunc(f.slots, (*lens.Slot).IsMemory) ||
		!slices.ContainsFunc(f.slots, f.items.IsBeyondConvert) {
		return
	}
	_, steps := s.turnsAt(f)
	slices.SortStableFunc(steps, func(a, b *step) int { return a.by.Turn().Compare(b.by.Turn()) })
	if len(steps) > maxTurns || steps[len(steps)-1].by == s.by {
		return
	}
	cells, isChain := s.cellsOfChain(f, steps)
	at := slices.IndexFunc(f.slots, func(slot *lens.Slot) bool { return f.items.Has(slot) && !slot.IsMemory() })
	if !isChain || at < 0 {
		return
	}
	slot, inTurn, now := f.slots[at], f.fold(cells)[at], f.fold(s.claims.cells)[at]
	if !inTurn.Untranslated && !now.Untranslated && !slices.Equal(contentsOf(slot, inTurn.Value), contentsOf(slot, now.Value)) {
		s.doubt(slot.ID, encode(inTurn.Value), encode(now.Value))
	}
}

// cellsOfChain returns the cells of some steps' writes to a field, if each has the value that those before it give as its base.
func (s *step) cellsOfChain(f *compiledField, steps []*step) (cells []lens.Cell, isChain bool) {
	cells = slices.Clone(s.record.start())
	for _, turn := range steps {
		if turn.writesFromNote() || turn.op.Move != nil {
			return nil, false
		}
		for _, w := range turn.op.Writes {
			if !f.has(w.Slot) || w.Fill {
				continue
			} else if w.Base == "" || !s.isSameBare(w.Slot, f.fold(cells)[f.index(w.Slot)].Value, w.Base.Apply(w.Value).Decode()) {
				return nil, false
			}
			cells = s.t.Prune(s.key.Table, append(cells, lens.Cell{Stamp: turn.by.Stamp, Set: w.Set}))
		}
	}
	return cells, true
}

// contentsOf returns the encodings of an array's items without their ids, in order of those.
func contentsOf(slot *lens.Slot, v any) (contents []string) {
	array, _ := items.Strip(slot.Def.Type, v).([]any)
	for _, item := range array {
		contents = append(contents, string(encode(item)))
	}
	slices.Sort(contents)
	return contents
}
