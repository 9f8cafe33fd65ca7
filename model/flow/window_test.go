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

func TestABatchedWindowRecoversWhenRequestsBecomeSlowerAndStaySo(t *testing.T) {
	w, now := Window{Batched: true}, time.Duration(0)
	for pongs, roundTrip := 0, 10*time.Millisecond; pongs < 200; pongs, roundTrip = pongs+1, 300*time.Millisecond {
		for w.Open() {
			w.Seal(make([]byte, w.Part()), now)
		}
		now = w.pings[0].sentAt + roundTrip
		w.Pong(&wire.Pong{At: uint64(now.Milliseconds())}, now)
	}
	if w.Size() <= firstWindow {
		t.Errorf("the window has %d bytes", w.Size())
	}
}

func TestLiveChangesAreFollowedByAPingOnlyOnceTheyFillAWindow(t *testing.T) {
	change := wire.Freeze(wire.AppendFrame(nil, &wire.Denied{Reason: string(make([]byte, MinPart/2))}))
	for gap, wantsPing := range map[time.Duration]bool{trickleTime / 6: false, trickleTime / 10: true} {
		var o Outbox
		for now := time.Duration(0); now < 10*trickleTime && o.window.Pings() == 0; now += gap {
			o.Live(change, 0)
			o.Next(nil, now)
		}
		if pinged := o.window.Pings() > 0; pinged != wantsPing {
			t.Errorf("with a change every %v, pinged is %v", gap, pinged)
		}
	}
}

func TestTheServerAsksForFewerPongsOnlyOnALinkThatIsNear(t *testing.T) {
	frame := wire.Freeze(wire.AppendFrame(nil, &wire.Denied{Reason: string(make([]byte, 1<<20))}))
	for roundTrip, want := range map[time.Duration]int{targetDelay / 2: 2, 2 * targetDelay: 4} {
		var o Outbox
		fill := func(now time.Duration) int {
			for len(o.Next(nil, now)) > 0 {
			}
			return o.window.Pings()
		}
		o.Bulk(frame)
		for range fill(0) {
			o.Pong(&wire.Pong{}, roundTrip)
		}
		if pings := fill(roundTrip); pings < want || pings > want+1 {
			t.Errorf("at %v the second window had %d Pings", roundTrip, pings)
		}
	}
}
