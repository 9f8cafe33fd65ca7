package reads

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPageThatWasSlowToPrepareEndsWithinItsAskersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scene{Question: Question{Wait: 10 * time.Second}}
		late := s.timer(40, 3*time.Second)
		if time.Sleep(3 * time.Second); late() {
			t.Error("the page ended so soon that most of the next would go on preparing again")
		}
		for _, prepared := range []time.Duration{5 * time.Second, 6 * time.Second, 9 * time.Second, time.Minute} {
			late := s.timer(4, prepared)
			if time.Sleep(max(s.Wait-prepared, 0) * 9 / 10); !late() {
				t.Errorf("a page that took %v to prepare goes on until its asker gives up", prepared)
			}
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
