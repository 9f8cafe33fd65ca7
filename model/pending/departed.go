package pending

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// lastViewOfDeparted returns the view that the app has last been given, or has saved, of a record that has left the space, or nil.
// A form's save is compared with that. Otherwise a second save of the same values would add to a sum again.
func (s *Space) lastViewOfDeparted(version uint32, name lens.Name) *View {
	shape := s.device.t.Catalog().Version(version)
	if shape == nil || shape.Table(name.Collection) == nil || s.Record(shape.Table(name.Collection).Slot, name.ID).Exists() {
		return nil
	}
	for _, v := range slices.Backward(s.views.of(name)) {
		if v.version == version {
			return v
		}
	}
	return nil
}

// homeOfDeparted returns the home that a record had in any view that the space has given out, or else the space's own name.
// An entry of a list is read with its parent, so an op on it may have no view of its own to say that, once the two have moved away.
func (s *Space) homeOfDeparted(key lens.Key) string {
	if !s.device.moved[key] {
		return s.name
	}
	for _, some := range [...]map[lens.Name][]*View{s.views.newer, s.views.older} {
		for _, recent := range some {
			for _, v := range recent {
				if c := v.records[key]; c.sight.hasCopy {
					return c.sight.home
				}
			}
		}
	}
	return s.name
}
