package lead_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
)

func TestAnEditWaitsBehindOneWideTransactionAtMost(t *testing.T) {
	const spaces, rows = 4, 4000
	s := shardtest.New(t, nil, shardtest.Config{})
	s.Do(crew, func(*lead.Tx) {}) // which gives the shard its epoch
	var computed, all sync.WaitGroup
	var inFlight atomic.Int32
	s.Intercept = func(proposal []byte) ([]byte, error) {
		if len(proposal) > rows {
			defer inFlight.Add(-1)
			if inFlight.Add(1) > 1 {
				t.Error("two wide transactions are proposed at once")
			}
			computed.Wait()
			s.Do(crew, func(tx *lead.Tx) { tx.Put(counterRows, "narrow", "") })
		}
		return s.Propose(proposal)
	}
	computed.Add(spaces)
	for i := range spaces {
		all.Go(func() {
			s.Do(fmt.Sprint(crew, i), func(tx *lead.Tx) {
				for row := range rows {
					tx.Put(counterRows, fmt.Sprint(row), "")
				}
				computed.Done()
			})
		})
	}
	all.Wait()
}
