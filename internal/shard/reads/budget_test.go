package reads

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPageThatWasSlowToPrepareEndsWithinItsAskersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scene{Question: Question{Wait: 10 * time.Second}}
		late := s.timer(4, time.Minute)
		if time.Sleep(5 * time.Second); late() {
			t.Error("the page ended so soon that most of the next would go on preparing again")
		}
		if time.Sleep(6 * time.Second); !late() {
			t.Error("the page goes on after its asker has given up")
		}
	})
}

func TestOnlyRepeatedPassesOverATableAreLimitedInSize(t *testing.T) {
	s := &scene{Question: Question{Patient: true}}
	if s.letGo(maxReswept+1, false); s.stopped != nil {
		t.Errorf("a first pass ended with %v", s.stopped)
	}
	if s.letGo(maxReswept+1, true); !s.tooLarge() {
		t.Errorf("a repeated pass ended with %v", s.stopped)
	}
}
