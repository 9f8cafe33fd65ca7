package reads

import "testing"

func TestOnlyRepeatedPassesOverATableAreLimitedInSize(t *testing.T) {
	s := &scene{Question: Question{Patient: true}}
	if s.letGo(maxReswept+1, false); s.stopped != nil {
		t.Errorf("a first pass ended with %v", s.stopped)
	}
	if s.letGo(maxReswept+1, true); !s.tooLarge() {
		t.Errorf("a repeated pass ended with %v", s.stopped)
	}
}
