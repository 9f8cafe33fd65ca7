package client_test

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// A narrowStorage counts its commits, and refuses those with too many rows.
type narrowStorage struct {
	client.Storage
	commits, maxRows atomic.Int64
}

func (s *narrowStorage) Commit(writes map[string][]byte) error {
	if int64(len(writes)) > s.maxRows.Load() {
		return errors.New("no room")
	}
	s.commits.Add(1)
	return s.Storage.Commit(writes)
}

func TestMissedChangesShareCommitsIfTheStorageTakesThem(t *testing.T) {
	t.Parallel()
	const jobs, missed = 1000, 40 // so the log is cheaper than a download
	for maxRows, maxCommits := range map[int64]int64{math.MaxInt64: missed / 4, 4: math.MaxInt64} {
		w := worldOf(t, "{create: jobs, fields: {title: string}}")
		bo, bos := w.open(w.config(1, client.NewMemory()))
		for i := range jobs {
			must.Get(bos.Create("jobs", fmt.Sprint("j", i), fields{"title": "Pump"}))
		}
		storage := &narrowStorage{Storage: client.NewMemory()}
		storage.maxRows.Store(math.MaxInt64)
		ana, _ := w.open(w.config(1, storage))
		w.sync(bo, ana)
		for i := range missed {
			must.Get(bos.Update("jobs", fmt.Sprint("j", i), fields{"title": "Valve"}))
			w.sync(bo)
		}
		storage.commits.Store(0)
		storage.maxRows.Store(maxRows)
		w.sync(ana)
		if commits := storage.commits.Load(); commits > maxCommits {
			t.Errorf("%d changes took %d commits", missed, commits)
		}
		ana.Close()
		_, anas := w.open(w.config(1, storage))
		for i := range missed {
			if job, _ := anas.Get("jobs", fmt.Sprint("j", i)); job["title"] != "Valve" {
				t.Fatalf("with commits of %d rows, job %d is %v", maxRows, i, job)
			}
		}
	}
}

func TestTheVerdictsOfAPushShareACommit(t *testing.T) {
	t.Parallel()
	const edits = 100
	w := worldOf(t, "{create: jobs, fields: {title: string}}")
	storage := &narrowStorage{Storage: client.NewMemory()}
	storage.maxRows.Store(math.MaxInt64)
	ana, _ := w.open(w.config(1, storage))
	w.sync(ana)
	for i := range edits { // no feed brings these, so only their verdicts end them
		must.Get(ana.Space(fmt.Sprint("north:billing-", i%2)).Create("jobs", fmt.Sprint("j", i), fields{"title": "Invoice"}))
	}
	storage.commits.Store(0)
	w.sync(ana)
	if commits := storage.commits.Load(); commits > edits/4 {
		t.Errorf("the verdicts on %d runs took %d commits", edits, commits)
	}
	ana.Close()
	if again, _ := w.open(w.config(1, storage)); len(again.Pending()) > 0 {
		t.Errorf("%d edits are pending after a relaunch", len(again.Pending()))
	}
}
