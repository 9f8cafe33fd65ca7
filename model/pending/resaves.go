package pending

import (
	"slices"
	"weak"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A save is compared with its Base. So a second save from the same Base cannot take back what the first has changed.

// recentSaves is how many of the fields that forms have changed a space remembers.
const recentSaves = 256

// A savedField is one that an edit has changed from a Base.
type savedField struct {
	base   weak.Pointer[byte]
	record lens.Name
	name   string
	by     *Edit
}

func isSame(a, b any) bool {
	x, _ := value.Encode(a)
	y, _ := value.Encode(b)
	return x == y
}

func (s *Space) noteSave(e *Edit, n *lens.NamedOp) {
	for name, v := range n.Set {
		if was, isSaid := n.Base[name]; isSaid && !isSame(v, was) {
			s.saved = append(s.saved[max(0, len(s.saved)+1-recentSaves):], savedField{weak.Make(identityOf(n.Base)), lens.Name{Collection: n.Collection, ID: n.ID}, name, e})
		}
	}
}

// checkResave refuses an op that gives a field as its Base has it, although an earlier save from that very map has changed it.
func (s *Space) checkResave(version uint32, n *lens.NamedOp) error {
	takesBack := func(f savedField) bool {
		v, isGiven := n.Set[f.name]
		if !isGiven || f.record != (lens.Name{Collection: n.Collection, ID: n.ID}) || f.base.Value() != identityOf(n.Base) || !isSame(v, n.Base[f.name]) || f.by.Verdict != nil && f.by.Verdict.Code != "" {
			return false
		}
		doc, _ := s.device.t.Get(version, n.Collection, n.ID, s)
		return !isSame(v, doc[f.name])
	}
	if n.Base != nil && slices.ContainsFunc(s.saved, takesBack) {
		return &lens.Error{Code: lens.Invalid, Reason: "a save from this Base has changed the record, so pass the values that were saved in its place"}
	}
	return nil
}
