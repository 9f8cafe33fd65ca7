package wal

// To sync a file that has grown, the disk must store its length and its new blocks too, and that costs as much as a small frame does.
// So a file of small frames grows in steps, by zeros, which read as a frame that is not whole. journal/wake-ups.md has the measurements.
const (
	// A file grows by a stepsPerFile'th of its full size, once it holds that much in frames.
	stepsPerFile = 64
	// It does so only while a step holds at least framesPerStep of its frames on average. Larger ones are not worth writing twice.
	framesPerStep = 16
)

// blankAhead may write zeros from an offset in the log, at which a frame is about to end.
func (l *Log) blankAhead(from uint64) error {
	start, step := l.segments[len(l.segments)-1].start, l.segmentBytes/stepsPerFile
	if l.frames++; from <= l.blanked || from >= l.rollAt || from-start < step || (from-start)/l.frames > step/framesPerStep {
		return nil
	}
	l.blanked = min(from+step, l.rollAt)
	_, err := l.active.WriteAt(make([]byte, l.blanked-from), int64(from-start))
	return err
}
