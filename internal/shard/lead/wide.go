package lead

import (
	"sync"
	"time"
)

// Each replica installs a shard's transactions one at a time, and one of thousands of rows takes it tens of milliseconds. Large moves
// make such transactions in several spaces at once, and every other space's edits would wait behind them all (P17). So a shard's
// wide transactions are proposed one at a time, with a rest after each.
const (
	wideRows = 2048
	// maxWideRest bounds that rest, which is otherwise as long as the commit took.
	maxWideRest = 100 * time.Millisecond
)

// awaitWideTurn waits only for other proposals, which end when the leader closes.
func (l *Leader) awaitWideTurn(shard uint32) (done func()) {
	stored, _ := l.wide.LoadOrStore(shard, new(sync.Mutex))
	turn := stored.(*sync.Mutex)
	turn.Lock()
	began := time.Now()
	return func() { time.AfterFunc(min(time.Since(began), maxWideRest), turn.Unlock) }
}
