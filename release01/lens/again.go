package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/value"
)

// A rejected edit can be made again by its device, by whoever deleted its record, and by an admin, and none of them
// knows of the others. So each op that is made again names the edit that it repeats, and a space applies it once.

// Ticket returns the number by which a space knows a rejected edit, whose number is as that space's log has it: see
// [Retag]. An HTTP writer has no launch, so its edit goes by its position.
func Ticket(space string, launch, seq, position uint64) uint64 {
	if launch == 0 {
		return position
	}
	ticket := (launch + seq%seqSpan) % ticketSpan
	if tag := seq / seqSpan; tag != 0 {
		return shiftTicket(ticket, tag, tagOf(space))
	}
	return ticket
}

const ticketSpan = 1 << 52

// MoveTicket returns what one space calls the edit that has a ticket in another. A launch numbers its edits to each
// space from 1, so the same ticket would name a different edit there. The result is the same by any way between the two.
func MoveTicket(ticket uint64, from, to string) uint64 {
	return shiftTicket(ticket, tagOf(from), tagOf(to))
}

func shiftTicket(ticket, from, to uint64) uint64 { return (ticket + (from-to)*seqSpan) % ticketSpan }

// Repeats returns the ticket of the edit that op makes again, or 0. It is among those that op follows, with the
// number 0, which no edit has. So it is still there if op is rejected in its turn.
func (op *Op) Repeats() uint64 {
	for e := range op.Follows.All {
		if e.Seq == 0 {
			return e.Launch
		}
	}
	return 0
}

// SetRepeats gives op a ticket in place of any that it has, unless it already follows as many edits as an op may.
func (op *Op) SetRepeats(ticket uint64) {
	follows := slices.DeleteFunc(slices.Collect(op.Follows.All), func(e Followed) bool { return e.Seq == 0 })
	if len(follows) < MaxFollows {
		op.Follows = MakeFollows(append(follows, Followed{Launch: ticket})...)
	}
}

// Successors returns a slot, and those that later versions have for the same field.
func (t *Translator) Successors(id schema.Slot) (all []schema.Slot) {
	s := t.slot(id)
	for i := 0; s != nil && i < len(s.graph.slots); i++ {
		if other := s.graph.slots[i]; other.origin == s.origin && other.id >= id {
			all = append(all, other.id)
		}
	}
	return all
}

// WithoutParts returns a write to a whole field without its changes to some of the parts that other versions have of
// it. Those parts are then as in its base, so it merges with whatever they hold. It reports whether that changed the write.
func (t *Translator) WithoutParts(set Set, isLeftOut func(schema.Slot) bool) (_ Set, changed bool) {
	s := t.slot(set.Slot)
	if s == nil || set.Base == "" {
		return set, false
	}
	base := set.Base.Apply(set.Value)
	if base != value.Null && !s.def.Type.Holds(base) {
		return set, false
	}
	read := func(of *slot, sets ...Set) (_ value.Raw, ok bool) {
		cells := make([]Cell, len(sets))
		for i := range sets {
			cells[i].Set = sets[i]
		}
		f := t.foldSlots([]*slot{of}, cells)
		defer f.release()
		raw, err := value.Encode(f.states[of.index].value)
		return raw, err == nil && !f.states[of.index].untranslated
	}
	rest := Set{Slot: s.id, Value: set.Value}
	for _, part := range s.computed()[1:] {
		if part.origin == s.origin || !isLeftOut(part.id) {
			continue
		}
		was, known := read(part, Set{Slot: s.id, Value: base})
		if is, _ := read(part, rest); !known || is == was {
			continue
		}
		whole, ok := read(s, rest, Set{Slot: part.id, Value: was})
		if is, _ := read(part, Set{Slot: s.id, Value: whole}); ok && is == was {
			rest.Value, changed = whole, true
		}
	}
	if !changed {
		return set, false
	}
	rest.Base = value.MakeDiff(base, rest.Value)
	return rest, true
}

// IsOrder reports whether a slot holds the positions of a list's items.
func (t *Translator) IsOrder(id schema.Slot) bool {
	s := t.slot(id)
	return s != nil && s.order
}

// A Reference is one of a record's references that cascade.
type Reference struct {
	Slot schema.Slot
	From string // the record's id
}

// ReferencesIn returns the ids that some ops write to such references.
func ReferencesIn(version *schema.Version, ops []Op) map[Reference]string {
	given := map[Reference]string{}
	for i := range ops {
		for _, ref := range version.TableBySlot(ops[i].Table).Refs {
			if set, ok := ops[i].find(ref.Slot); ok && ref.Cascade {
				given[Reference{ref.Slot, ops[i].ID}] = set.Text()
			}
		}
	}
	return given
}
