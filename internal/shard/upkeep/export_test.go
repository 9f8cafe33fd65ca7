package upkeep

import "time"

// Measure measures the load as if so much time had passed since the last call.
func (u *Upkeep) Measure(elapsed time.Duration) { u.measureLoad(elapsed) }

// Rested ends the wait that follows a fold which has passed the sweep, or else makes it last.
func (u *Upkeep) Rested(isRested bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.passing.next = (time.Time{}); !isRested {
		u.passing.next = time.Now().Add(time.Hour)
	}
}

// PutsOff takes the space that is due, and reports whether it gives way to a rush. Either way the space is then due again.
func (u *Upkeep) PutsOff(isAwaited bool) bool {
	s, _ := u.take(0)
	isPutOff := u.putsOff(s, isAwaited)
	if !isPutOff {
		u.mu.Lock()
		defer u.mu.Unlock()
		s.busy = false
	}
	return isPutOff
}

// Watched returns how many spaces each review and each measurement looks at.
func (u *Upkeep) Watched() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.watched)
}
