package cluster

import (
	"testing"
	"time"
)

// A sleeper is a node's hunger, with a clock of its own.
type sleeper struct {
	hunger
	now time.Time
}

// naps takes naps that each last so long, and reports whether the node is then starved.
func (s *sleeper) naps(total, each time.Duration, use float64) bool {
	for end := s.now.Add(total); s.now.Before(end); {
		s.now = s.now.Add(each)
		s.note(s.now, each, use)
	}
	return s.isStarved(s.now)
}

func TestOnlyANodeThatWaitsAgainAndAgainWithIdleCoresIsStarved(t *testing.T) {
	for _, c := range []struct {
		name        string
		total, each time.Duration
		use         float64
		want        bool
	}{
		{"a tenth of its time", 2 * time.Second, 200 * time.Millisecond, 0.1, true},
		{"a quota of a tenth", 2 * time.Second, 100 * time.Millisecond, 0.1, true},
		{"nearly no time", 2 * time.Second, 700 * time.Millisecond, 0.01, true},
		{"one long pause", time.Minute, time.Minute, 0, false},
		{"busy", time.Minute, 200 * time.Millisecond, 0.9, false},
		{"a little late", time.Minute, 2 * napLength, 0.1, false},
	} {
		if s := (sleeper{now: time.Now()}); s.naps(c.total, c.each, c.use) != c.want {
			t.Errorf("%s: it is starved: %v", c.name, !c.want)
		}
	}
}

func TestANodeThatItsShardsStarveTriesThemEverMoreSeldom(t *testing.T) {
	s := sleeper{now: time.Now()}
	starveAndRest := func(rest time.Duration) bool {
		s.naps(2*time.Second, 200*time.Millisecond, 0.1)
		return s.naps(rest, napLength, 0)
	}
	if starveAndRest(firstHold + time.Second) {
		t.Error("it does not recover from the first time")
	}
	if !starveAndRest(firstHold+time.Second) || s.naps(time.Hour, napLength, 0) {
		t.Error("it does not wait longer after a relapse, or waits for good")
	}
	if starveAndRest(firstHold + time.Second) {
		t.Error("an hour's health has not made up for that")
	}
}

func TestAStarvedNodeStepsBackOnlyWhileItsPeersCanCarryItsShards(t *testing.T) {
	well, behind, resting := state{}, state{Hungry: true}, state{Starved: true}
	for _, c := range []struct {
		name           string
		peers          []state
		steps, remains bool
	}{
		{"both are well", []state{well, well}, true, true},
		{"one was starved before", []state{well, resting}, true, true},
		{"one is behind too", []state{well, behind}, false, true},
		{"both are behind", []state{behind, behind}, false, false},
		{"both have stepped back", []state{resting, resting}, false, false},
		{"the only one that leads is behind", []state{resting, behind}, false, false},
	} {
		if steps, remains := canCarry(c.peers, false), canCarry(c.peers, true); steps != c.steps || remains != c.remains {
			t.Errorf("%s: it steps back: %v; it stays so: %v", c.name, steps, remains)
		}
	}
}
