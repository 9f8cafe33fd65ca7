package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A write that returns before the one on top of which it was made has a base that the field has never shown, so it cannot be
// corrected as it arrives. A replay in turn does pass through that state, and corrects it then.

// A pastInTurn is the states through which a replay has taken a field. Its methods do nothing if it is nil.
type pastInTurn struct {
	replayer *step
	writes   []pastWrite
	// unplaced are the ops whose changes could not be placed in turn either.
	unplaced []lens.OpKey
}

// pastBefore returns the past of a field without the entries that are to be replayed, or nil if no write to it may need correcting.
func (s *step) pastBefore(f *compiledField, replayed []*entry) *pastInTurn {
	if !slices.ContainsFunc(f.slots, func(slot *lens.Slot) bool { return s.IsAmended(slot.ID, 0) }) {
		return nil
	}
	writes := s.pastOf(f, s.claims.cells)
	return &pastInTurn{replayer: s, writes: slices.Clip(writes[:max(len(writes)-len(replayed), 0)])}
}

// add notes the state after a step of the replay.
func (p *pastInTurn) add(f *compiledField, turn *step) {
	if p == nil {
		return
	}
	w := pastWrite{stamp: turn.by.Stamp, entry: &entry{op: turn.op, note: turn.note.encode()}}
	if len(p.writes) > 0 {
		w.before = p.writes[len(p.writes)-1].after
	}
	w.after = slices.DeleteFunc(slices.Clone(turn.claims.cells), func(c lens.Cell) bool { return !f.has(c.Slot) })
	p.writes = append(p.writes, w)
}

// doubts reports whether a conflict is that of an op with itself, whose change is still unplaced.
func (p *pastInTurn) doubts(c *lens.Conflict) bool {
	return p != nil && c.Lost.Op == c.Won.Op && slices.Contains(p.unplaced, c.Lost.Op)
}

// statesOf returns the last writes of a field, in the order in which the step's own write follows them.
func (s *step) statesOf(f *compiledField) []pastWrite {
	if s.inTurn != nil {
		return s.inTurn.writes
	}
	return s.pastOf(f, s.claims.cells)
}
