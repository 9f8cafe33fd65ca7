package session

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

func TestAMoveNeverGivesUpTLS(t *testing.T) {
	for _, c := range [][3]string{
		{"https://front", "http://node", "https://front"},
		{"https://front", "https://node", "https://node"},
		{"http://front", "http://node", "http://node"},
	} {
		r := route{Network: Network{URLs: c[:1], Home: "north:crew-12"}}
		r.ended(true, true, &wire.Close{Cause: wire.Moved, URL: c[1]})
		if r.url(0) != c[2] || r.home() != "" {
			t.Errorf("sent from %s to %s, it goes to %s with the home %q", c[0], c[1], r.url(0), r.home())
		}
	}
}
