package client_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A failing storage takes no commit while it is broken.
type failing struct {
	*client.Memory
	isBroken atomic.Bool
}

func (s *failing) Commit(writes map[string][]byte) error {
	if s.isBroken.Load() {
		return syscall.EIO
	}
	return s.Memory.Commit(writes)
}

func TestAFollowOrALeaveThatCannotBeSavedChangesNoFeed(t *testing.T) {
	t.Parallel()
	w, storage := &world{t, t.Context(), startNode(t), "north:crew"}, &failing{Memory: client.NewMemory()}
	office, theirs := w.open(w.config(1, client.NewMemory()))
	config := w.config(1, storage)
	config.Spaces, config.Offline = nil, false
	c, s := w.open(config)
	for i, call := range []func(string) error{c.Follow, c.Leave} {
		must.Do(t, c.Sync(w.ctx))
		if storage.isBroken.Store(true); call(w.space) == nil {
			t.Fatal("a call that was not saved succeeded")
		}
		storage.isBroken.Store(false)
		must.Get(theirs.Create(inspections, fmt.Sprint(i), fields{"title": "Valve"}))
		w.sync(office)
		if must.Do(t, c.Sync(w.ctx)); i == 0 {
			must.Do(t, c.Follow(w.space))
			must.Do(t, c.Sync(w.ctx))
		}
		w.shows(s, fmt.Sprint(i), "title", "Valve")
	}
}

func TestTheSpacesOfEarlierLaunchesGiveWayWhenThereAreTooMany(t *testing.T) {
	t.Parallel()
	w, storage := &world{t, t.Context(), startNode(t), "north:today"}, client.NewMemory()
	c, _ := w.open(w.config(1, storage))
	must.Do(t, c.Leave(w.space))
	for day := range wire.MaxFollows {
		must.Do(t, c.Follow(fmt.Sprint("north:day-", day)))
	}
	if c.Follow(w.space) == nil {
		t.Fatal("one launch follows too many spaces")
	}
	must.Do(t, c.Close())
	office, theirs := w.open(w.config(1, client.NewMemory()))
	must.Get(theirs.Create(inspections, "a", fields{"title": "Valve"}))

	c, s := w.open(w.config(1, storage))
	must.Get(s.Create(inspections, "b", fields{"title": "Pump"}))
	w.sync(office, c, office)
	w.shows(s, "a", "title", "Valve")
	w.shows(theirs, "b", "title", "Pump")
	if stale := slices.DeleteFunc(c.Spaces(), func(name string) bool { return c.Space(name).Denied() == "" }); len(stale) != 1 {
		t.Errorf("the spaces that are said not to sync are %v", stale)
	}
}

func TestALaunchWithTooManySpacesSendsItsEditsAndSaysWhichSpaceIsStale(t *testing.T) {
	t.Parallel()
	w := &world{t, t.Context(), startNode(t), "north:today"}
	config := w.config(1, client.NewMemory())
	for day := range wire.MaxFollows {
		config.Spaces = append(config.Spaces, fmt.Sprint("north:day-", day))
	}
	c, s := w.open(config)
	must.Get(s.Create(inspections, "a", fields{"title": "Valve"}))
	c.Connect()
	const want = "north:today does not sync, since a device follows at most 256 spaces"
	if err := c.Sync(w.ctx); fmt.Sprint(err) != want || fmt.Sprint(c.Status().Err) != want || len(c.Pending()) > 0 {
		t.Errorf("Sync returned %v, with the status %v and %d edits pending", err, c.Status(), len(c.Pending()))
	}
	if c.Follow(w.space) == nil {
		t.Error("Follow succeeded for the space that has no feed")
	}
	must.Do(t, c.Leave("north:day-0"))
	must.Do(t, c.Sync(w.ctx))
	w.shows(s, "a", "title", "Valve")
}

// An uncompactable storage counts the attempts.
type uncompactable struct {
	*client.Memory
	attempts int
}

func (s *uncompactable) Compact() error {
	s.attempts++
	return syscall.ENOSPC
}

func TestAStorageWithNoRoomForItsCopyIsNotCopiedAtEveryCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, storage := &world{t, t.Context(), "http://unused", "north:crew"}, &uncompactable{Memory: client.NewMemory()}
		c, s := w.open(w.config(1, storage))
		must.Do(t, c.Leave(w.space))
		for i := range 10 {
			time.Sleep(10 * time.Second)
			must.Get(s.Create(inspections, fmt.Sprint(i), fields{"title": "Valve"}))
		}
		if storage.attempts != 2 {
			t.Errorf("it was tried %d times in 100 s, want 2", storage.attempts)
		}
	})
}
