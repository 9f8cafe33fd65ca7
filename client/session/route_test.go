package session

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAMoveNeverGivesUpTLS(t *testing.T) {
	for _, c := range [][3]string{
		{"https://front", "http://node", "https://front"},
		{"https://front", "https://node", "https://node"},
		{"http://front", "http://node", "http://node"},
	} {
		r := route{Network: Network{URLs: c[:1], Home: "north:crew-12"}}
		r.ended(ending{true, true, true, &wire.Close{Cause: wire.Moved, URL: c[1]}})
		if r.url() != c[2] || r.home() != "" {
			t.Errorf("sent from %s to %s, it goes to %s with the home %q", c[0], c[1], r.url(), r.home())
		}
	}
}

func TestADeviceIsMovedOnAndOnlyIfItWouldOffer(t *testing.T) {
	to := func(url string) *wire.Close { return &wire.Close{Cause: wire.Moved, URL: url} }
	r := route{Network: Network{URLs: []string{"http://own"}, Home: space}}
	for i, step := range []struct {
		welcomed  bool
		closed    *wire.Close
		url, home string
	}{
		{true, to("http://a"), "http://a", ""},
		{true, to("http://b"), "http://b", ""},
		{false, &wire.Close{Cause: wire.Busy}, "http://own", space},
		{true, to("http://a"), "http://a", ""},
		{false, new(wire.Close), "http://own", ""},
		{true, to("http://a"), "http://own", ""},
	} {
		if r.ended(ending{true, step.welcomed, false, step.closed}); r.url() != step.url || r.home() != step.home {
			t.Errorf("after step %d it goes to %s with the home %q", i, r.url(), r.home())
		}
	}
}
