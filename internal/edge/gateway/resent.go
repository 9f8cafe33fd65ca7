package gateway

import (
	"context"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

// waitingPushes are the backlogs that wait for their subjects' turns, by their first edits.
//
// A device on a bad link sends its backlog again on each connection. If that takes longer to decide than a connection lasts, the
// copies would pile up, and the only one whose answer can be heard would be the last in line.
type waitingPushes struct{ latest sync.Map }

type firstEdit struct {
	subject, space string
	writer, seq    uint64
}

// enter returns a context that ends once the connection has ended and the push has been sent again. Call leave when the wait is over.
func (w *waitingPushes) enter(connection context.Context, s *routing.Submission) (_ context.Context, leave func()) {
	ctx, cancel := context.WithCancel(context.Background())
	key := firstEdit{s.Subject, s.Runs[0].Space, s.Runs[0].Writer, s.Runs[0].Seq}
	giveWay := func() { context.AfterFunc(connection, cancel) }
	if earlier, ok := w.latest.Swap(key, &giveWay); ok {
		(*earlier.(*func()))()
	}
	return ctx, func() {
		w.latest.CompareAndDelete(key, &giveWay)
		cancel()
	}
}
