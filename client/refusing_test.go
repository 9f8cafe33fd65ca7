package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// A refusing storage takes no commit at all while it is broken.
type refusing struct {
	*client.Memory
	isBroken atomic.Bool
	loads    atomic.Int64
}

func (r *refusing) Load() (map[string][]byte, error) {
	r.loads.Add(1)
	return r.Memory.Load()
}

func (r *refusing) Commit(writes map[string][]byte) error {
	if r.isBroken.Load() {
		return errors.New("the disk is full")
	}
	return r.Memory.Commit(writes)
}

func TestEachRefusedEditDoesNotReadTheWholeStorageAgain(t *testing.T) {
	t.Parallel()
	w, storage := &world{t, t.Context(), startNode(t), "north:crew"}, &refusing{Memory: client.NewMemory()}
	c, s := w.open(w.config(1, storage))
	must.Get(s.Create(inspections, "a", fields{"title": "Valve"}))
	w.sync(c)
	c.Disconnect()
	storage.isBroken.Store(true)
	before := storage.loads.Load()
	for range 10 {
		if _, err := s.Update(inspections, "a", fields{"title": "Pump"}); err == nil {
			t.Fatal("an edit was taken")
		}
	}
	if loads := storage.loads.Load() - before; loads > 1 {
		t.Errorf("the storage was read %d times", loads)
	}
	storage.isBroken.Store(false)
	must.Get(s.Update(inspections, "a", fields{"title": "Pump"}))
}
