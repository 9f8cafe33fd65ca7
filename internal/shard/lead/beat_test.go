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

// never is an interval whose next beat no test will see.
const never = time.Duration(math.MaxInt64)

func addPatiently(t *testing.T, s *shardtest.Shard, name string) {
	err := s.Leader.DoPatiently(t.Context(), shardtest.ID, []string{name}, func(txs []*lead.Tx) error { return add(txs[0]) })
	if err != nil {
		t.Error(err)
	}
}

func TestPatientWorkGathersUntilOtherWorkComes(t *testing.T) {
	const spaces = 10
	for _, c := range []struct {
		name, space string
		entries     int
	}{{"on another space", crew, 1}, {"on one of its spaces", crew + "3", 2}} {
		t.Run(c.name, func(t *testing.T) {
			s := shardtest.New(t, nil, shardtest.Config{})
			s.Leader.Crowd(never)
			s.Do(crew, func(*lead.Tx) {}) // which gives the shard its epoch
			before := len(s.Applied())
			var all sync.WaitGroup
			for i := range spaces {
				all.Go(func() { addPatiently(t, s, fmt.Sprint(crew, i)) })
			}
			for s.Leader.Gathered(shardtest.ID) < spaces {
				if time.Sleep(time.Millisecond); len(s.Applied()) > before {
					t.Fatal("patient work has been proposed before its beat")
				}
			}
			s.Do(c.space, func(tx *lead.Tx) { increment(tx) })
			all.Wait()
			if entries := len(s.Applied()) - before; entries != c.entries {
				t.Errorf("the work took %d entries, and should take %d", entries, c.entries)
			}
		})
	}
}

func TestPatientWorkIsProposedAtItsBeat(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	s.Leader.Crowd(20 * time.Millisecond)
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
