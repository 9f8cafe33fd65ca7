package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/ledger"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/workload"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The loader is the first writer of every space, and always the same one. So an edit's number is
// its position, the length of the log says how far loading has got, and an edit that an earlier
// attempt left in flight is recognised as a repeat.
const (
	loaderAuthor = "loader"
	loaderWriter = 1
)

// load brings every space up to its first records, and starts its ledger at the end of its log.
func (r *run) load(ctx context.Context) error {
	start := time.Now()
	var spaces, records atomic.Int64
	stop := often(func() {
		r.say("loading: %d of %d spaces are ready, %d records written", spaces.Load(), len(r.spaces), records.Load())
	})
	var epoch atomic.Uint64
	group, loading := errgroup.WithContext(ctx)
	group.SetLimit(max(r.Loaders, 1))
	for i := range r.spaces {
		// A stride spreads the spaces that load together over the groups, and so over the shards.
		s := r.spaces[i*stride(len(r.spaces))%len(r.spaces)]
		group.Go(func() error {
			l := &loader{run: r, space: s, editor: workload.NewEditor(), written: &records}
			defer spaces.Add(1)
			if err := l.load(loading, r.urlsFor(i+r.Worker)); err != nil {
				return fmt.Errorf("load %s: %w", s.name, err)
			}
			epoch.Store(l.epoch)
			return nil
		})
	}
	err := group.Wait()
	stop()
	if r.epoch = epoch.Load(); err == nil {
		r.say("%d spaces are loaded; %d records were written in %v", len(r.spaces), records.Load(),
			time.Since(start).Round(time.Millisecond))
	}
	return err
}

// remember gives a space its memory. If an earlier run has edited the space, that starts from a download.
func (r *run) remember(ctx context.Context, s *space) error {
	if s.isPristine {
		s.memory = workload.NewMemory(s.model, s.name, s.ledger.Base, nil)
		return nil
	}
	copied, err := r.download(ctx, s, loaderAuthor)
	if err == nil {
		s.memory = workload.NewMemory(s.model, s.name, copied.Cursor, copied.State())
	}
	return err
}

// stride returns a step that visits each of n items once, and lands far from the last each time.
func stride(n int) int {
	for step := n * 618 / 1000; ; step++ {
		a, b := step, n
		for b != 0 {
			a, b = b, a%b
		}
		if a == 1 {
			return step
		}
	}
}

// A loader is the device that loads one space. It follows the space only to learn where the log ends.
type loader struct {
	run     *run
	space   *space
	editor  *workload.Editor
	written *atomic.Int64
	session *session.Session
	ctx     context.Context
	end     context.CancelCauseFunc
	stalled *time.Timer

	mu      sync.Mutex
	epoch   uint64
	head    uint64
	known   bool // whether head is
	trouble error
	body    []byte
	bodySeq uint64 // of the edit in body, which the last batch may have had no room for
}

// errLoaded ends a loader that has succeeded.
var errLoaded = errors.New("loaded")

func (l *loader) load(ctx context.Context, urls []string) error {
	ctx, l.end = context.WithCancelCause(ctx)
	l.ctx = ctx
	l.stalled = time.AfterFunc(patience, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.end(fmt.Errorf("no progress in %v (%v)", patience, l.trouble))
	})
	defer l.stalled.Stop()
	s := l.space
	// Each space has a subject of its own, since one that loaded them all would pass its quota.
	subject := fmt.Sprintf("%s-%x", loaderAuthor, xxh3.HashString(s.name)>>40)
	l.session = session.New(l.run.network(urls, &signIn{subject: subject}, s), l, s.name)
	stop := l.session.Start(ctx)
	<-ctx.Done()
	if stop(); context.Cause(ctx) != errLoaded {
		return context.Cause(ctx)
	}
	s.isPristine = l.head == s.model.SeedEdits()
	s.ledger = ledger.New(ledger.Config{Space: s.name, Base: l.head, Repairs: l.run.amends(), Fail: l.run.meter.fail})
	return nil
}

func (l *loader) Hello(hello *wire.Hello) {
	head := l.run.first.Version(l.run.first.Head())
	hello.Author, hello.Version, hello.Fingerprint = loaderAuthor, head.Number, head.Fingerprint
}

func (l *loader) Follow(follow *wire.Follow) { follow.Tail = true }

func (l *loader) Welcome(welcome *wire.Welcome) error {
	l.epoch = welcome.Epoch
	return nil
}

func (l *loader) CaughtUp(at *wire.CaughtUp) error {
	l.session.Leave(l.space.name)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.known = true
	l.advance(at.Cursor)
	return nil
}

func (l *loader) advance(head uint64) {
	l.stalled.Reset(patience)
	if l.head = head; head >= l.space.model.SeedEdits() {
		l.end(errLoaded)
	}
}

func (l *loader) Fill(batch *session.Batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := l.space.model
	head := wire.Run{Space: l.space.name, Writer: loaderWriter, Version: m.Seeder.Number, Fingerprint: m.Seeder.Fingerprint}
	for head.Seq = l.head + 1; l.known && head.Seq <= m.SeedEdits(); head.Seq++ {
		if batch.Pushed(&head) {
			continue
		}
		if l.bodySeq != head.Seq {
			l.body, l.bodySeq = l.editor.Seed(m, head.Space, head.Seq).Append(l.body[:0]), head.Seq
		}
		if !batch.Add(&head, wire.Freeze(l.body)) {
			return
		}
	}
}

func (l *loader) Outcome(run *wire.Run, outcome *wire.Outcome) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if outcome.Status != wire.Decided {
		l.end(fmt.Errorf("version %d is not published", run.Version))
		return nil
	}
	for _, v := range outcome.Verdicts {
		if v.Code != "" {
			l.end(fmt.Errorf("rejected as %s: %s", v.Code, v.Reason))
		} else if v.At.Position != 0 && v.At.Position != v.Seq {
			l.end(errors.New("somebody else has written to it; choose another data.name"))
		}
	}
	m, head := l.space.model, l.head+uint64(run.Edits.Count)
	l.written.Add(int64(m.SeededBy(head) - m.SeededBy(l.head)))
	l.advance(head)
	return nil
}

func (l *loader) Status(status session.Status) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.trouble = status.Err; status.State == session.NeedsAuth || status.State == session.UpgradeRequired {
		l.end(status.Err)
	}
}

func (l *loader) Denied(denied *wire.Denied) error {
	l.end(fmt.Errorf("denied: %s", denied.Reason))
	return nil
}

func (*loader) Catalog(string) error          { return nil }
func (*loader) Change(*wire.Change) error     { return nil }
func (*loader) Snapshot(*wire.Snapshot) error { return nil }
func (*loader) Restored(uint64) error         { return nil }
