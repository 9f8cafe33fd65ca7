package pause_test

import (
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

func TestAStopwatchCountsWork(t *testing.T) {
	const work = 20 * time.Millisecond
	watch, used, began := pause.StartStopwatch(), pause.ProcessorTime(), time.Now()
	for pause.ProcessorTime()-used < work || time.Since(began) < work {
	}
	if counted := watch.Work(0); counted < work {
		t.Errorf("it counts %v of %v", counted, work)
	}
}
