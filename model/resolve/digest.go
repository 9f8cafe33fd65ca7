package resolve

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// setDigest sets the digest of a conflict that the step opens. A digest covers no value, so it cannot say which words or members
// the sides of a merged value have. It then covers the epoch, so that a settlement from a lost history is not applied to others.
func (s *step) setDigest(c *lens.Conflict) {
	c.SetDigest(s.ifWon)
	if c.Kind == lens.Overwrite && c.Item == "" && slices.ContainsFunc(c.Lost.Sets, s.mayBeMerged) {
		c.Digest += uint32(s.by.Epoch) + uint32(s.by.Epoch>>32)
	}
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
