package client_test

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

const otherSpace = "north:other"

func TestAReferenceThatIsCopiedToAnotherSpaceTakesItsFileAlong(t *testing.T) {
	t.Parallel()
	w, data, storage := worldWithFiles(t), photo(1, 600_000), client.NewMemory()
	ana, hers := w.open(w.config(1, client.NewMemory()))
	ref := attach(ana, hers, "a", data)
	w.syncsOnce(ana)
	bo, _ := w.open(w.config(1, storage))
	must.Get(bo.Space(otherSpace).Create(jobs, "copy", fields{"photo": ref}))
	must.Do(t, bo.Close())
	bo, _ = w.open(w.config(1, storage))
	w.syncsOnce(bo)
	cy, _ := w.open(w.config(1, client.NewMemory()))
	w.hasFile(cy.Space(otherSpace), ref, data)

	must.Get(cy.Space(otherSpace).Create(jobs, "again", fields{"photo": ref})) // that space has it by now
	w.syncsOnce(cy)
}

func TestACopyOfAFileThatHasNotArrivedIsReportedAndTriedAgain(t *testing.T) {
	t.Parallel()
	w, data := worldWithFiles(t), photo(1, 1000)
	ana, hers := w.open(w.config(1, client.NewMemory()))
	ref := attach(ana, hers, "a", data)
	bo, _ := w.open(w.config(1, client.NewMemory()))
	must.Get(bo.Space(otherSpace).Create(jobs, "copy", fields{"photo": ref}))
	if left := must.Get(bo.SyncOnce(w.ctx)); left.Files != 1 || !errors.Is(bo.Uploads()[0].Refusal, client.ErrNotArrived) {
		t.Fatalf("there is left %+v", left)
	}
	w.syncsOnce(ana, bo)
	cy, _ := w.open(w.config(1, client.NewMemory()))
	w.hasFile(cy.Space(otherSpace), ref, data)
}

func TestToRepeatAColleaguesReferenceLeavesTheUploadToThem(t *testing.T) {
	t.Parallel()
	w := worldWithFiles(t)
	ana, hers := w.open(w.config(1, client.NewMemory()))
	ref := must.Get(ana.AddFile(bytes.NewReader(photo(1, 1000)), ""))
	must.Get(hers.Create(jobs, "a", fields{"title": ref + " shows it"}))
	must.Do(t, ana.DiscardFile(ref))
	bo, his := w.open(w.config(1, client.NewMemory()))
	w.syncsOnce(ana, bo)
	must.Get(his.Update(jobs, "a", fields{"title": ref + " shows the valve"}))
	w.syncsOnce(bo)
}

func TestAnErasedRecordsUnsentFileIsNotUploadedUnlessAnotherRecordNeedsIt(t *testing.T) {
	t.Parallel()
	w, storage, gone, shared := worldWithFiles(t), client.NewMemory(), photo(1, 100_000), photo(2, 1000)
	ana, hers := w.open(w.config(1, storage))
	operator := admin.New(w.url, "")
	must.Get(hers.Create(jobs, "x", nil))
	w.sync(ana)
	must.Get(operator.Quarantine(w.ctx, otherSpace, true))
	must.Get(ana.Space(otherSpace).Create(jobs, "z", nil)) // the edits behind it wait
	goneRef, sharedRef := must.Get(ana.AddFile(bytes.NewReader(gone), "")), must.Get(ana.AddFile(bytes.NewReader(shared), ""))
	must.Get(hers.Update(jobs, "x", fields{"photo": goneRef, "title": sharedRef + " " + sharedRef}))
	must.Get(hers.Create(jobs, "y", fields{"photo": sharedRef}))
	must.Get(operator.EraseRecord(w.ctx, w.space, jobs, "x", 1, model.Erase{}))
	head := must.Get(operator.Log(w.ctx, w.space, 0)).Head
	ana.Connect()
	for changed := ana.Changed(); hers.Cursor() < head; changed = ana.Changed() {
		<-changed
	}
	must.Get(operator.Quarantine(w.ctx, otherSpace, false))
	w.syncsOnce(ana)
	_, theirs := w.open(w.config(1, client.NewMemory()))
	if _, err := theirs.OpenFile(w.ctx, goneRef); err == nil || storedBytes(storage) > len(gone) {
		t.Errorf("the server answers %v for the erased record's file, and the device holds %d bytes", err, storedBytes(storage))
	}
	w.hasFile(theirs, sharedRef, shared)
}

// A watchedContext tells when a call has begun to wait.
type watchedContext struct {
	context.Context
	waits chan struct{}
}

func (c watchedContext) Done() <-chan struct{} {
	select {
	case c.waits <- struct{}{}:
	default:
	}
	return c.Context.Done()
}

func TestAWaitDoesNotSucceedBecauseItsUserHasGone(t *testing.T) {
	t.Parallel()
	w := worldWithFiles(t)
	for name, wait := range map[string]func(*client.Client, context.Context) error{"Sync": (*client.Client).Sync, "Uploaded": (*client.Client).Uploaded} {
		config := w.config(1, client.NewMemory())
		config.User = "ana"
		c, s := w.open(config)
		attach(c, s, name, photo(1, 100))
		ctx, ended := watchedContext{w.ctx, make(chan struct{}, 1)}, make(chan error)
		go func() { ended <- wait(c, ctx) }()
		<-ctx.waits
		must.Do(t, c.SetUser("bo", nil))
		c.Connect()
		if err := <-ended; !errors.Is(err, client.ErrUserChanged) {
			t.Errorf("%s gives %v, with %v unsent", name, err, c.Unsent())
		}
	}
}
