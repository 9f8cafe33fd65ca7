package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// setDigest sets the digest of a conflict that the step opens. A digest covers no value, so it cannot say which words or members
// the sides of a merged value have. It then covers the epoch, so that a settlement from a lost history is not applied to others.
func (s *step) setDigest(c *lens.Conflict) {
	c.SetDigest(s.ifWon)
	if s.coversEpoch(c) {
		c.Digest += digestOfEpoch(s.by.Epoch)
	}
}

func (s *step) coversEpoch(c *lens.Conflict) bool {
	return c.Kind == lens.Overwrite && c.Item == "" && slices.ContainsFunc(c.Lost.Sets, s.mayBeMerged)
}

func digestOfEpoch(epoch uint64) uint32 { return uint32(epoch) + uint32(epoch>>32) }

// isAsShown reports whether a conflict is the one that the author of the step's settlement was shown. One that has arisen again
// after a restore is, if its sides differ by as much as before, and if no write has gone into them that had not done so then.
func (s *step) isAsShown(c *lens.Conflict) bool {
	shown, later := s.op.Settle.Digest, c.Won.Stamp
	if c.Lost.Position > later.Position {
		later = c.Lost.Stamp
	}
	// The sides of hidden work depend on whether that or the delete has returned first, and to keep it only undeletes the record.
	if c.Digest == shown || s.by.CrossesRestore() && c.Kind == lens.Hidden && c.Item == "" && !c.Unapplied {
		return true
	} else if !s.coversEpoch(c) || c.Digest-digestOfEpoch(later.Epoch) != shown-digestOfEpoch(s.op.Seen.Cursor.Epoch) {
		return false
	}
	arose := field.Later(s.loggedActor(&c.Lost.Stamp).Turn(), s.loggedActor(&c.Won.Stamp).Turn())
	isNew := func(e *entry) bool { return e.stamp.Position <= later.Position && arose.Before(e.actor().Turn()) }
	return arose.IsLost && !slices.ContainsFunc(c.Lost.Sets, func(set lens.Set) bool {
		if !s.mayBeMerged(set) {
			return false
		}
		entries, _ := s.turnsAt(s.fieldOf(set.Slot))
		return slices.ContainsFunc(entries, isNew)
	})
}

// mayBeMerged reports whether a value may have parts from several ops.
func (s *step) mayBeMerged(set lens.Set) bool {
	f := s.field(fieldKey{slot: set.Slot, era: s.era(s.revision), version: s.by.Version})
	if f == nil || f == deletedField {
		return false
	}
	rule := f.Rule(f.index(set.Slot))
	return f.items != nil || rule == schema.MergeText || rule == schema.MergeSet
}
