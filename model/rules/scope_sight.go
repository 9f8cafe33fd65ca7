package rules

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Holds reports whether a record is in the token's part, so that its devices are sent it. read returns a record of the space, or nil.
func (a *Audience) Holds(key lens.Key, read func(lens.Key) *lens.Record) bool {
	return a.shares(a.scopes.labelsOf(a.scopes.lineageOf(key, read)))
}

// MayHide reports whether a slot is hidden from any token.
func (s *Scopes) MayHide(slot schema.Slot) bool {
	for i := range s.hidings {
		if slices.Contains(s.hidings[i].slots, slot) {
			return true
		}
	}
	return false
}
