package cli

import (
	"errors"
	"io"
	"sync"
	"time"
)

const (
	// logPatience is how long a line's writer waits for it to be written.
	logPatience = 100 * time.Millisecond
	// maxQueuedLogBytes bounds the lines that wait. Further ones are dropped.
	maxQueuedLogBytes = 1 << 20
)

// errLogIsStuck marks an error that must not be printed, since the process would then never end.
var errLogIsStuck = errors.New("the log takes no more")

// A logQueue keeps a log that blocks, as on a hung disk or behind a stuck collector, from blocking the node. While the log is prompt, a line
// has been written when Write returns, so a crash loses none. Once one has been late, nobody waits until the log has caught up.
type logQueue struct {
	out io.Writer

	mu     sync.Mutex
	queued []byte
	// drained is nil unless lines are being written. It is closed once all have been.
	drained chan struct{}
	isLate  bool
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	if len(q.queued) < maxQueuedLogBytes {
		q.queued = append(q.queued, line...)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	isLate := q.isLate
	q.mu.Unlock()
	if !isLate {
		q.flush(logPatience)
	}
	return len(line), nil
}

func (q *logQueue) drain() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.queued) > 0 {
		lines := q.queued
		q.queued = nil
		q.mu.Unlock()
		_, _ = q.out.Write(lines) // there is nowhere to report that
		q.mu.Lock()
	}
	close(q.drained)
	q.drained, q.isLate = nil, false
}

// flush reports whether every line has been written within a limit.
func (q *logQueue) flush(limit time.Duration) bool {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained == nil {
		return true
	}
	select {
	case <-drained:
		return true
	case <-time.After(limit):
		q.mu.Lock()
		defer q.mu.Unlock()
		q.isLate = q.drained != nil
		return !q.isLate
	}
}
