package pending

import "github.com/shapeshift-sync/shapeshift/model/lens"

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
