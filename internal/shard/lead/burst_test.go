package lead_test

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
)

// never is a time whose end no test will see.
const never = time.Duration(math.MaxInt64)

func addPatiently(t *testing.T, s *shardtest.Shard, name string) {
	err := s.Leader.DoPatiently(t.Context(), shardtest.ID, []string{name}, func(txs []*lead.Tx) error { return add(txs[0]) })
	if err != nil {
		t.Error(err)
	}
}

func TestABurstOfPatientWorkSharesOneEntry(t *testing.T) {
	const spaces = 10
	s := shardtest.New(t, nil, shardtest.Config{})
	s.Leader.SetBurstTime(never)
	s.Do(crew, func(*lead.Tx) {}) // which gives the shard its epoch, and is not kept waiting
	before := len(s.Applied())
	var all sync.WaitGroup
	for i := range spaces {
		all.Go(func() { addPatiently(t, s, fmt.Sprint(crew, i)) })
	}
	for s.Leader.Gathered(shardtest.ID) < spaces {
		if time.Sleep(time.Millisecond); len(s.Applied()) > before {
			t.Fatal("patient work has been proposed before its burst was over")
		}
	}
	s.Leader.Depart(shardtest.ID)
	all.Wait()
	if entries := len(s.Applied()) - before; entries != 1 {
		t.Errorf("the work took %d entries", entries)
	}
}

func TestPatientWorkIsProposedOnceItsBurstIsOver(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	var all sync.WaitGroup
	for i := range 40 {
		all.Go(func() { addPatiently(t, s, fmt.Sprint(crew, i%4)) })
	}
	all.Wait()
	s.Do(crew+"0", func(tx *lead.Tx) {
		if uses := increment(tx).uses; uses != 11 {
			t.Errorf("the space has had %d jobs, and should have had 11", uses)
		}
	})
}
