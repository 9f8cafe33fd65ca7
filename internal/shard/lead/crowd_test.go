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
