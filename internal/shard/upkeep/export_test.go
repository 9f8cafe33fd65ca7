package upkeep

import "time"

// Measure measures the load as if so much time had passed since the last call.
func (u *Upkeep) Measure(elapsed time.Duration) { u.measureLoad(elapsed) }
