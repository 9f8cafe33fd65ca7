package polling

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestADeviceThatStopsAskingHoldsLittleAndIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var forgotten atomic.Bool
		c, began := newConn(func() {}, func() { forgotten.Store(true) }), time.Now()
		written, err := c.Write(make([]byte, 10*maxHeldBytes))
		if synctest.Wait(); written != maxHeldBytes || err == nil || time.Since(began) != idleTimeout || !forgotten.Load() {
			t.Errorf("wrote %d bytes, with %v, in %v; forgotten: %v", written, err, time.Since(began), forgotten.Load())
		}
	})
}

func TestAQuietConnectionLastsWhileItsDeviceAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newConn(func() {}, func() {})
		defer c.discard()
		for range 10 {
			began := time.Now()
			if answer, err := c.run(t.Context(), step{verb: "receive"}); len(answer) > 0 || err != nil || time.Since(began) != holdTimeout {
				t.Fatalf("got %q and %v after %v", answer, err, time.Since(began))
			}
		}
	})
}

func TestTooManyRequestsEndAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, results := newConn(func() {}, func() {}), make(chan error, maxRequests+1)
		for range cap(results) {
			go func() {
				_, err := c.run(t.Context(), step{verb: "receive"})
				results <- err
			}()
		}
		for range cap(results) {
			if err := <-results; err != errGone {
				t.Errorf("got %v", err)
			}
		}
	})
}
