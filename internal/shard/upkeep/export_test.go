package upkeep

import "time"

// Measure measures the load as if so much time had passed since the last call.
func (u *Upkeep) Measure(elapsed time.Duration) { u.measureLoad(elapsed) }

// Watched returns how many spaces each review and each measurement looks at.
func (u *Upkeep) Watched() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.watched)
}
