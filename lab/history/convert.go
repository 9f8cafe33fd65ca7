package history

import (
	"cmp"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// This file alone imports package lens, and only for the plain types that clients hold, and the way that they are numbered.

// Ops converts ops as the client and the HTTP interface name them.
func Ops(named []lens.NamedOp) (ops []Op) {
	for _, op := range named {
		ops = append(ops, Op{Op: op.Op, Collection: op.Collection, ID: op.ID, Parent: op.Parent, Position: op.Position, Set: op.Set, Base: op.Base})
	}
	return ops
}

// ConflictOf converts a conflict as the client and the HTTP interface report it.
func ConflictOf(space string, c lens.NamedConflict) Conflict {
	found := Conflict{Space: space, ID: cmp.Or(c.Record, c.ID), Lost: c.Lost.Position, Won: c.Won.Position, Delete: c.Kind == "delete"}
	if !found.Delete {
		found.Value, found.Omitted = c.Lost.Value, c.Lost.Omitted
	}
	return found
}

// Over converts the edits that each op of a device's edit follows. The device writes to the spaces given.
func Over(e *Edit, follows []lens.Follows, spaces []string) map[string][]EditID {
	over := map[string][]EditID{}
	for i, op := range e.Ops {
		for f := range follows[i].All {
			for _, space := range spaces {
				if seq := lens.Untag(f.Launch, f.Seq); f.Launch != 0 && lens.Retag(f.Launch, seq, space, e.Space) == f.Seq {
					over[op.ID] = append(over[op.ID], EditID{space, e.Author, f.Launch, seq})
				}
			}
		}
	}
	return over
}

// Reached returns the cursor that an op follows, or 0.
func Reached(follows lens.Follows) uint64 { return (&lens.Op{Follows: follows}).Cursor() }

// IsOnTop reports whether an op that follows these edits says that its bases show a pending one.
func IsOnTop(follows lens.Follows) bool {
	for f := range follows.All {
		if f.Shown {
			return true
		}
	}
	return false
}

// Disputed returns the slots whose writes are disputed in an op that follows these entries.
func Disputed(follows lens.Follows) (slots []schema.Slot) {
	for f := range follows.All {
		if slot := schema.Slot(f.Launch); uint64(slot) == f.Launch && (&lens.Op{Follows: lens.MakeFollows(f)}).Disputes(slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}
