package client_test

import (
	"context"
	"sync"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// A watched context says when it is first used.
type watched struct {
	context.Context
	onUse func()
}

func (w watched) Done() <-chan struct{} {
	w.onUse()
	return w.Context.Done()
}

func TestSyncStopsWaitingForAnEditThatIsSetAside(t *testing.T) {
	t.Parallel()
	w, storage := &world{t, t.Context(), startNode(t), "north:crew"}, client.NewMemory()
	c, s := w.open(w.config(6, storage))
	must.Get(s.Create(inspections, "a", fields{"title": "Unpublished"}))
	must.Do(t, c.Close())
	c, _ = w.open(w.config(5, storage))
	begun, synced := make(chan struct{}), make(chan error)
	go func() { synced <- c.Sync(watched{w.ctx, sync.OnceFunc(func() { close(begun) })}) }()
	<-begun
	c.Connect()
	w.await(c, session.Held)
	must.Do(t, c.SetAside(c.Pending()[0]))
	must.Do(t, <-synced)
}
