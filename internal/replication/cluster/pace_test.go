package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

func timed(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began).Round(time.Microsecond)
}

func TestAPacerHoldsOnlyABusyGoroutineAndOnlyToItsPresentInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pace pacer
		turns := func(count int, interval time.Duration) time.Duration {
			return timed(func() {
				for range count {
					pace.wait(interval)
				}
			})
		}
		if took := turns(burstTurns, time.Second); took != 0 {
			t.Errorf("the first turns took %v", took)
		}
		if took := turns(10, time.Second); took != 10*time.Second {
			t.Errorf("ten more took %v", took)
		}
		if took := turns(10, time.Millisecond); took != 10*time.Millisecond {
			t.Errorf("ten at a shorter interval took %v", took)
		}
		time.Sleep(time.Minute)
		if took := turns(burstTurns+1, time.Second); took != time.Second {
			t.Errorf("after a quiet spell, one turn more than a burst took %v", took)
		}
	})
}

func TestOnlySmallCommandsWaitLongerForASyncInACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowding := 0.0
		n := &Node{config: Config{Crowding: func() float64 { return crowding }}}
		s, pace := newStorage(n, nil), &pacer{last: time.Now()}
		if took := timed(func() { s.awaitTurn(pace) }); took != syncInterval || n.passInterval() != passInterval {
			t.Errorf("with no crowd, a sync waited %v and a pass waits %v", took, n.passInterval())
		}
		crowding = 1
		if took := timed(func() { s.awaitTurn(pace) }); took != n.syncInterval() || n.passInterval() != crowdedPassInterval {
			t.Errorf("in a crowd, a sync waited %v and a pass waits %v", took, n.passInterval())
		}
		time.AfterFunc(time.Millisecond, func() {
			s.append([]replica.Record{{Entries: []replica.Entry{{Type: replica.EntryCommand, Data: make([]byte, largeBytes+1)}}}}, 1)
		})
		if took := timed(func() { s.awaitTurn(pace) }); took != largeSyncInterval {
			t.Errorf("a sync waited %v, though a large command came after 1 ms", took)
		}
		s.hurry.lower()
		if took := timed(func() { s.awaitTurn(pace) }); took != n.syncInterval() {
			t.Errorf("the sync after that waited %v", took)
		}
	})
}
