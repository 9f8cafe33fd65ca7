package filestore

import (
	"context"
	"errors"
	"io"
	"time"
)

// stallTimeout is how long the store may leave one step of a download unanswered. It is shorter than a device's wait.
const stallTimeout = 15 * time.Second

var errStalled = errors.New("the file store has stopped answering")

// A watchedReader gives up on a store that has gone silent. It times each call, so its own reader may be as slow as it likes.
type watchedReader struct {
	io.ReadSeekCloser
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// OpenWatched is [Store.Open] for a caller that has no deadline of its own.
func OpenWatched(ctx context.Context, store Store, name string) (_ io.ReadSeekCloser, size int64, _ error) {
	r := new(watchedReader)
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	if err := r.watch(func() (err error) {
		r.ReadSeekCloser, size, err = store.Open(r.ctx, name)
		return err
	}); err != nil {
		r.cancel(nil)
		return nil, 0, err
	}
	return r, size, nil
}

func (r *watchedReader) watch(step func() error) error {
	defer time.AfterFunc(stallTimeout, func() { r.cancel(errStalled) }).Stop()
	err := step()
	if err != nil && context.Cause(r.ctx) == errStalled {
		return errStalled
	}
	return err
}

func (r *watchedReader) Read(p []byte) (n int, err error) {
	err = r.watch(func() (err error) {
		n, err = r.ReadSeekCloser.Read(p)
		return err
	})
	return n, err
}

func (r *watchedReader) Seek(offset int64, whence int) (at int64, err error) {
	err = r.watch(func() (err error) {
		at, err = r.ReadSeekCloser.Seek(offset, whence)
		return err
	})
	return at, err
}

func (r *watchedReader) Close() error {
	defer r.cancel(nil)
	return r.ReadSeekCloser.Close()
}
