package prefetch

// deepBytes leads to a stack of 32 KiB, which is enough to decide an edit or to read the store.
const deepBytes = 24 << 10

// Stack gives a new goroutine a deep stack in one step. Otherwise Go doubles it several times, and walks every frame on it each time.
func Stack() { deepFrame(-1) }

// deepFrame does not touch its frame if the index is negative.
//
//go:noinline
func deepFrame(index int) byte {
	if index < 0 {
		return 0
	}
	var frame [deepBytes]byte
	frame[index] = 1
	return frame[index/2]
}
