package pending

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
)

// The device may have given out the same values many times, and nothing says which of those a copy was made from. So a copy is as
// old as the first. It may be older than all that the device remembers, and then has no date.

// recentHandouts is how many of the maps that have been made from equal views are remembered.
const recentHandouts = 16

// An opening is what a device had seen when it gave out some values.
type opening struct {
	// serial rises with each view. It is 0 if there is no date.
	serial uint64
	lower.Opening
}

// A handout is a map that the app has been given. It dates a form exactly.
type handout struct {
	form formID
	opening
}

// remember keeps a view that has just been read, from which the app is given doc.
func (s *Space) remember(v *View, doc map[string]any) {
	s.device.viewed++
	v.opened = opening{s.device.viewed, lower.Opening{Cursor: s.copy.Cursor}}
	for _, c := range v.records {
		if v.opened.Mine = withMine(v.opened.Mine, c.sight.mine...); c.sight.hasCopy && c.sight.cursor.Position < v.opened.Cursor.Position {
			v.opened.Cursor = c.sight.cursor
		}
	}
	slices.SortFunc(v.opened.Mine, func(a, b lens.Numbered) int { return cmp.Compare(a.Writer, b.Writer) })
	v.handouts = []handout{{addressOf(doc), v.opened}}
	s.views.add(v)
}

// openingOf returns when the form of an op was opened. Without a Base, each of its values may be of another age.
func (s *Space) openingOf(version uint32, n *lens.NamedOp) opening {
	undated := opening{0, lower.Opening{Cursor: lens.Cursor{Epoch: s.copy.Cursor.Epoch}, IsUndated: true}}
	if n.Base == nil {
		return undated
	}
	var oldest, earliest *View
	isSaved := false
	for _, space := range s.device.spaces {
		for _, v := range space.views.of(lens.Name{Collection: n.Collection, ID: n.ID}) {
			if !v.isSaved && (oldest == nil || v.opened.serial < oldest.opened.serial) {
				oldest = v
			}
			if h, ok := s.handoutOf(version, n, v); ok {
				return h.opening
			}
			isSaved = isSaved || v.isSaved && s.agrees(version, n, v)
			if (earliest == nil || v.opened.serial < earliest.opened.serial) && s.agrees(version, n, v) {
				earliest = v
			}
		}
	}
	if earliest == nil || oldest != nil && (s.agrees(version, n, oldest) || !isSaved && !lower.IsNewer(s.device.t, version, n, oldest, oldest.opened.Cursor, s)) {
		return undated
	}
	return earliest.opened
}

func (s *Space) agrees(version uint32, n *lens.NamedOp, v *View) bool {
	return v.version == version && lower.Agrees(s.device.t, version, n, v)
}

// hasHandedOut reports whether an op's Base is the very one that the app was given.
func (s *Space) hasHandedOut(version uint32, n *lens.NamedOp) bool {
	return slices.ContainsFunc(s.views.of(lens.Name{Collection: n.Collection, ID: n.ID}), func(v *View) bool {
		_, ok := s.handoutOf(version, n, v)
		return ok
	})
}
