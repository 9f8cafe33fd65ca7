package fleet

import (
	"context"
	"fmt"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// download returns a space as a device with nothing stored is sent it, with the conflicts that concern that device.
func (r *run) download(ctx context.Context, s *space, author string) (*replica.Replica, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	d := &downloader{run: r, replica: replica.New(r.translator, author), end: end}
	network := r.network(r.urlsFor(int(r.downloads.Add(1))), &signIn{subject: "reader-" + author}, s)
	reading := session.New(network, d, s.name)
	stop := reading.Start(ctx)
	err := reading.Sync(ctx)
	if stop(); err != nil {
		return nil, fmt.Errorf("download %s: %w (%v)", s.name, err, d.trouble)
	}
	return d.replica, nil
}

// A downloader is a device that only reads.
type downloader struct {
	run     *run
	replica *replica.Replica
	end     context.CancelCauseFunc
	trouble error
}

func (d *downloader) Hello(hello *wire.Hello) {
	version := d.run.reader()
	hello.Author, hello.Version, hello.Fingerprint = d.replica.Author, version.Number, version.Fingerprint
	hello.Epoch, hello.Revision = d.run.epoch, d.run.first.Revision()
}

func (d *downloader) Follow(follow *wire.Follow) {
	follow.Cursor, follow.Resume = d.replica.Cursor, d.replica.Download.Resume
}

func (d *downloader) Change(change *wire.Change) error {
	_, err := d.replica.Advance(change)
	return d.failOn(err)
}

func (d *downloader) Snapshot(step *wire.Snapshot) error {
	err := d.replica.Download.Add(step)
	if err == nil && step.Resume == "" {
		_, err = d.replica.Install(step)
	}
	return d.failOn(err)
}

func (d *downloader) Denied(denied *wire.Denied) error {
	return d.failOn(fmt.Errorf("denied: %s", denied.Reason))
}

func (d *downloader) Status(status session.Status) {
	if status.Err != nil {
		d.trouble = status.Err
	}
}

func (d *downloader) failOn(err error) error {
	if err != nil {
		d.end(err)
	}
	return err
}

func (*downloader) Fill(*session.Batch)                    {}
func (*downloader) Welcome(*wire.Welcome) error            { return nil }
func (*downloader) Catalog(string) error                   { return nil }
func (*downloader) CaughtUp(*wire.CaughtUp) error          { return nil }
func (*downloader) Outcome(*wire.Run, *wire.Outcome) error { return nil }
func (*downloader) Restored(uint64) error                  { return nil }
