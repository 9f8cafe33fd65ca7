package filestore_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// A silentStore gives the first bytes of any file, and then nothing, like a connection that is stuck.
type silentStore struct{ filestore.Store }

type silentReader struct {
	io.ReadSeekCloser
	ctx   context.Context
	first *strings.Reader
}

func (silentStore) Open(ctx context.Context, _ string) (io.ReadSeekCloser, int64, error) {
	return silentReader{ctx: ctx, first: strings.NewReader("ab")}, 100, nil
}

func (r silentReader) Read(p []byte) (int, error) {
	if r.first.Len() == 0 {
		<-r.ctx.Done()
	}
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.first.Read(p)
}

func TestADownloadFailsOnceTheStoreIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		r, _, err := filestore.OpenWatched(ctx, silentStore{}, "a")
		must.Do(t, err)
		for range 2 {
			time.Sleep(time.Hour) // a slow reader is no fault of the store's
			must.Get(r.Read(make([]byte, 1)))
		}
		began := time.Now()
		if _, err := r.Read(make([]byte, 1)); err == nil || time.Since(began) >= 30*time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
