package gateway

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyABusyNodeStartsItsPushesTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const few = 5
		started := make(chan time.Time, few)
		b := beat{start: func(*conn) { started <- time.Now() }, measured: time.Now()}
		for range busyPushesPerCore*runtime.GOMAXPROCS(0) + 1 {
			if b.hold(new(conn)) {
				t.Fatal("a quiet node has held a push")
			}
		}
		time.Sleep(time.Second)
		b.measure(time.Now())
		for range 2 {
			next := time.Now().Add(beatInterval)
			for range few {
				if time.Sleep(beatInterval / (few + 1)); !b.hold(new(conn)) {
					t.Fatal("a busy node has not held a push")
				}
			}
			for range few {
				if at := <-started; !at.Equal(next) {
					t.Errorf("a push started %v after its beat", at.Sub(next))
				}
			}
		}
		time.Sleep(time.Second)
		if b.measure(time.Now()); b.hold(new(conn)) || len(started) > 0 {
			t.Error("a node that is quiet again has held a push, or one was started twice")
		}
	})
}
