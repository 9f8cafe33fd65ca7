package cluster

import (
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/cluster/raftlog"
)

func TestAFollowerThatHasSyncedNothingIsNotTakenForAQuickOne(t *testing.T) {
	idle := answer{Ready: true}
	quick := answer{Ready: true, Sync: raftlog.SyncTime{Least: time.Millisecond, Most: time.Millisecond}}
	for want, answers := range []map[uint64]answer{{1: idle, 2: idle}, {1: quick, 2: idle}} {
		if heir, _ := (round{answers: answers}).quickest(time.Second); heir != uint64(want) {
			t.Errorf("the heir is %d, want %d", heir, want)
		}
	}
}
