package upkeep_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
)

func TestIdleSpacesAreNotLookedAtUntilTheyChange(t *testing.T) {
	s := shardtest.New(t, nil, shardtest.Config{})
	store := s.Leading().Store
	for i := range 50 {
		grow(s, fmt.Sprint("north:job-", i), interval/8)
	}
	grow(s, "north:half", interval/2)
	grow(s, crew, 2*interval)
	if store.Watched() != 2 {
		t.Errorf("it watches %d spaces, of which one has a fold due and one would if memory ran short", store.Watched())
	}
	for range 100 {
		store.Measure(time.Second)
	}
	if store.Watched() != 1 {
		t.Errorf("after a long while it watches %d spaces, of which one has a fold due", store.Watched())
	}
	grow(s, "north:half", interval)
	s.Settle()
	if store.Measure(time.Second); store.Watched() != 0 || layoutOf(s, crew).Folded == 0 || layoutOf(s, "north:half").Folded == 0 {
		t.Errorf("it watches %d spaces, and has left %+v and %+v", store.Watched(), layoutOf(s, crew), layoutOf(s, "north:half"))
	}
}
