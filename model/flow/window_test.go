package flow

import (
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestWaitingForTheNextRequestDoesNotShrinkABatchedWindow(t *testing.T) {
	const roundTrip = 300 // ms
	for _, batched := range []bool{false, true} {
		w := Window{Batched: batched}
		for w.Open() {
			w.Seal(make([]byte, w.Part()), 0)
		}
		for waited := 0; w.Pings() > 0; waited = roundTrip { // all but the first part miss the request that was open
			w.Pong(&wire.Pong{At: uint64(waited + roundTrip/2)}, time.Duration(waited+roundTrip)*time.Millisecond)
		}
		if grew := w.Size() > firstWindow; grew != batched {
			t.Errorf("batched is %v, and the window has %d bytes", batched, w.Size())
		}
	}
}
