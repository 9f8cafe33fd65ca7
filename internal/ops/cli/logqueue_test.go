package cli

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestALogThatTakesNoMoreHoldsUpNobodyAndKeepsItsFirstLines(t *testing.T) {
	const lines = 3 * maxQueuedLogBytes / 100
	in, out := io.Pipe()
	q := &logQueue{out: out}
	var all strings.Builder
	for i := range lines {
		fmt.Fprintf(io.MultiWriter(q, &all), "%99d\n", i)
	}
	if q.flush(time.Millisecond) {
		t.Fatal("lines that nobody has read count as written")
	}
	go func() { q.flush(time.Hour); out.Close() }()
	kept := string(must.Get(io.ReadAll(in)))
	if len(kept) < maxQueuedLogBytes || len(kept) == all.Len() || !strings.HasSuffix(kept, "\n") || !strings.HasPrefix(kept, all.String()[:maxQueuedLogBytes]) {
		t.Errorf("of %d bytes it has kept %d", all.Len(), len(kept))
	}
}
