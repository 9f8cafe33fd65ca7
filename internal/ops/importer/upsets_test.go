package importer_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// A fuse passes some requests, and then ends its run as a kill would. The last has reached the node, and its answer is lost.
type fuse struct {
	left atomic.Int32
	blow context.CancelFunc
}

func (f *fuse) RoundTrip(request *http.Request) (*http.Response, error) {
	left := f.left.Add(-1)
	if left < 0 {
		return nil, context.Canceled
	}
	response, err := http.DefaultTransport.RoundTrip(request.WithContext(context.WithoutCancel(request.Context())))
	if left > 0 || err != nil {
		return response, err
	}
	f.blow()
	return nil, errors.Join(context.Canceled, response.Body.Close())
}

// upset imports some rows in a run that is killed, or in two at once. It has dice of its own, so that the story stays the same.
func (d *desk) upset(rows []object, dice *rand.Rand) {
	im := d.Import
	im.Upsert = true
	if dice.IntN(2) == 0 {
		var runs sync.WaitGroup
		for range 2 {
			runs.Go(func() {
				if _, err := im.Run(d.Context(), sourceOf(rows)); err != nil {
					d.Error(err)
				}
			})
		}
		runs.Wait()
		return
	}
	ctx, cancel := context.WithCancel(d.Context())
	defer cancel()
	f := &fuse{blow: cancel}
	f.left.Store(1 + dice.Int32N(20))
	im.Client = &admin.Client{URLs: d.Client.URLs, HTTP: &http.Client{Transport: f}}
	if _, err := im.Run(ctx, sourceOf(rows)); err != nil && f.left.Load() > 0 {
		d.Fatal(err)
	}
}

func TestNightlyUpsertsEndAlikeIfTheyAreKilledOrOverlap(t *testing.T) {
	playNights(t, habits{isShared: true, hasUpsets: true})
}
