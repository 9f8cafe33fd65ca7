package lead_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/pause/pausetest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
)

func TestACrowdOfSpacesWithWorkLeavesRoom(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	s.Do(crew, func(*lead.Tx) {}) // which gives the shard its epoch
	pausetest.LeavesRoom(t, func(work func()) {
		var all sync.WaitGroup
		for i := range pausetest.Crowd {
			all.Go(func() { s.Do(fmt.Sprint(crew, i), func(*lead.Tx) { work() }) })
		}
		all.Wait()
	})
}

// Each space always has more work waiting, so none is ever idle.
func TestTheMemosOfSpacesThatAreAtWorkAreCountedAndBounded(t *testing.T) {
	const spaces, limit = 20, 4000
	s := shardtest.New(t, nil, shardtest.Config{MemoBytes: limit})
	var all sync.WaitGroup
	kept, release := 0, make(chan struct{})
	for i := range spaces {
		name, queued, isKept := fmt.Sprint(crew, i), make(chan struct{}), make(chan bool)
		s.Do(name, func(tx *lead.Tx) {
			increment(tx)
			all.Go(func() {
				_ = s.Leader.Do(waiting{t.Context(), queued}, shardtest.ID, name, func(tx *lead.Tx) error {
					isKept <- increment(tx).uses == 2
					<-release
					return nil
				})
			})
			<-queued
		})
		if <-isKept {
			kept += new(counter).Bytes()
		}
	}
	if shown := s.Leader.MemoBytes(); kept == 0 || kept > 2*limit || shown < kept {
		t.Errorf("%d bytes are kept, and %d are shown", kept, shown)
	}
	close(release)
	all.Wait()
}

func TestATransactionTakesUpTheWorkThatCameBeforeItsTurn(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	s.Do(crew, func(*lead.Tx) {}) // which gives the shard its epoch
	if !s.Leader.Transact(shardtest.ID, crew, func(*lead.Tx) error { return nil }) {
		t.Error("that work waits for another turn")
	}
}
