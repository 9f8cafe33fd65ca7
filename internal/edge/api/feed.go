package api

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/contain"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

const (
	// feedRound is how often a feed asks each shard what has changed, and reports its progress.
	feedRound = 250 * time.Millisecond
	// feedPages is how many pages of changes one feed reads or holds at once, and copyPages the same for scans.
	feedPages, copyPages = 16, 2
	// feedSpaces is how many spaces one read is asked about.
	feedSpaces = 256
)

// errRegroup ends the present workers of a feed, because the shards are no longer those that they were given.
var errRegroup = errors.New("the shards have changed")

// A bigFeed is one stream of the changes to many spaces. It has a worker for each shard, so that a shard
// which does not answer delays only its own spaces. All that lasts from one stream to the next is in the cursors.
type bigFeed struct {
	*Server
	call      *call
	in        model.Feed
	read      query.Read[reads.FeedQuestion, reads.Fed]
	copies    bool // read sends whole spaces, and not only what follows in their logs
	heads     bool // see [model.Follow]
	began     time.Time
	following chan struct{} // holds one for each page
	copying   chan struct{}

	mu     sync.Mutex // guards the call, and what the workers publish
	places map[string]reads.Place
	ending *ending // nil unless the stream has records, and is to end
}

// feed streams the records of all spaces, or of those that match, and then each record that changes.
func (s *Server) feed(c *call) error {
	f := &bigFeed{Server: s, call: c, read: reads.Feed, copies: true, places: map[string]reads.Place{}}
	if err := c.decode(&f.in); err != nil {
		return err
	}
	for _, pattern := range f.in.Spaces {
		if err := checkPattern(pattern); err != nil {
			return err
		}
	}
	for name, cursor := range f.in.Cursors {
		mark, ok := reads.ParseMark(cursor)
		if !ok || checkSpace(name) != nil {
			return model.BadRequest.With("%.80q is not a cursor of the space %.200q", cursor, name)
		} else if f.wants(name) {
			f.places[name] = reads.Place{Space: name, Mark: mark}
		}
	}
	return f.follow()
}

func (f *bigFeed) follow() error {
	if f.in.Version == 0 {
		return model.BadRequest.With("version is missing: say which to read at; /v1/catalog lists them")
	}
	f.in.Cursors, f.began = nil, time.Now()
	f.following, f.copying = make(chan struct{}, feedPages), make(chan struct{}, copyPages)
	if f.in.Once && f.copies {
		f.ending = &ending{moveSteps: map[string]uint64{}}
		defer f.releaseMoves()
	}
	for {
		if err := f.run(); err != errRegroup {
			return err
		}
	}
}

func (f *bigFeed) wants(name string) bool {
	return f.call.grant.CanRead(name) && (len(f.in.Spaces) == 0 || (&auth.Grant{Read: f.in.Spaces}).CanRead(name))
}

// run follows the shards as they are now, until one is split or the epoch changes.
func (f *bigFeed) run() error {
	ctx, cancel := context.WithCancel(f.call.ctx)
	group, ctx := errgroup.WithContext(ctx)
	ranges, epoch := f.Cluster.Ranges(), f.Cluster.Identity().Epoch
	workers := map[uint32]*feedWorker{}
	if f.ending != nil { // new workers must go round before it can end
		f.ending.paused = time.Time{}
	}
	for _, r := range ranges {
		workers[r.Shard] = &feedWorker{bigFeed: f, shard: r, waiting: map[string]*waiting{}, behind: map[string]time.Time{}, question: reads.FeedQuestion{
			Heads: f.heads, Uncounted: !f.copies, SaysAhead: true,
			Question: reads.Question{
				Version: f.in.Version, Fingerprint: f.in.Fingerprint, EvenIfRetired: f.call.grant.Admin, Epoch: epoch, End: r.End,
				Limit: reads.MaxPageItems, Wait: f.Wait, PaidFor: query.PaidFor{Payer: f.call.grant.Payer()},
			},
		}}
	}
	for name, place := range f.places { // a restore may have lost a space, and then no shard lists it
		place.Checked = false
		f.places[name] = place
		workers[ranges.Of(uint64(space.Hash(name))).Shard].stir(model.Space{Name: name})
	}
	for _, w := range workers {
		group.Go(func() error { return contain.Run(f.Logger, func() error { return w.run(ctx) }) })
	}
	report := func() error {
		defer cancel()
		for pause.For(ctx, feedRound) {
			if !slices.Equal(ranges, f.Cluster.Ranges()) || epoch != f.Cluster.Identity().Epoch {
				return errRegroup
			} else if done, err := f.report(slices.Collect(maps.Values(workers))); done || err != nil {
				return err
			}
			f.holdMoves(ctx)
		}
		return ctx.Err()
	}
	group.Go(func() error { return contain.Run(f.Logger, report) })
	return group.Wait()
}

func (f *bigFeed) locked(work func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	work()
}

// report sends a line of progress, which also shows the reader that the stream is alive.
func (f *bigFeed) report(workers []*feedWorker) (done bool, _ error) {
	select {
	case <-f.draining:
		return true, model.Unavailable.With("the node is stopping")
	default:
	}
	if err := f.call.stillAllowed(); err != nil {
		return true, err
	} else if err := f.Cluster.Serving(); err != nil { // so that the reader tries another node
		return true, model.Unavailable.With("%v", err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	progress := model.FeedProgress{AsOf: workers[0].published.AsOf}
	for _, w := range workers {
		progress.Copied, progress.ToCopy = progress.Copied+w.published.Copied, progress.ToCopy+w.published.ToCopy
		if w.published.AsOf.Before(progress.AsOf) {
			progress.AsOf = w.published.AsOf
		}
	}
	if !f.call.streaming && !slices.ContainsFunc(workers, func(w *feedWorker) bool { return w.answered }) {
		if time.Since(f.began) > f.Wait {
			return true, context.DeadlineExceeded
		}
		return false, nil // a shard may yet find a problem with the request
	}
	done = f.in.Once && !slices.ContainsFunc(workers, func(w *feedWorker) bool { return w.wentRound.IsZero() })
	if done && f.ending != nil {
		var err error
		if done, err = f.ending.isOver(workers); err != nil {
			return true, err
		}
	}
	progress.AsOf = progress.AsOf.UTC()
	var item any = model.FeedLine{Progress: &progress}
	if !f.copies {
		item = model.FeedEvent[any]{Type: model.EventProgress, Timestamp: progress.AsOf}
	}
	line, _ := appendJSON(nil, item)
	return done, f.call.stream(ndjson, line)
}

// A feedWorker follows the spaces of one shard.
type feedWorker struct {
	*bigFeed
	shard    placement.Range
	question reads.FeedQuestion
	listed   time.Time // when the last list of changed spaces was asked for
	waiting  map[string]*waiting
	queue    []*waiting // the same, in the order that they will be read
	progress model.FeedProgress
	troubled map[string]model.Space // the spaces that had a problem
	retried  time.Time              // when those were last queued
	// behind has the time up to which each of those, unless it is quarantined, has had all its edits sent.
	behind map[string]time.Time

	published model.FeedProgress
	answered  bool
	// wentRound is the time up to which every space has been sent, as far as it can be, and publishedList is listed. Either may be zero.
	wentRound, publishedList time.Time
}

// waiting is a space that has more to send. It has had all its edits sent that were acknowledged before
// since, and is done once its mark reaches head. So that a busy space gets done too, later edits wait in next.
type waiting struct {
	name     string
	since    time.Time
	head     uint64
	next     *waiting
	uncopied uint64 // records
}

func (w *feedWorker) run(ctx context.Context) error {
	for ctx.Err() == nil {
		began := time.Now()
		err := w.list(ctx)
		if err == nil {
			err = w.send(ctx, began.Add(feedRound))
		}
		if _, final := errors.AsType[*model.Problem](err); final {
			return err
		} else if err != nil { // a failover, a split or a restore, and all of those pass
			w.Logger.Debug("a feed will ask a shard again", "shard", w.shard.Shard, "error", err)
			pause.For(ctx, stallPause)
		}
		w.progress.AsOf = w.listed
		for _, space := range w.queue {
			if space.since.Before(w.progress.AsOf) {
				w.progress.AsOf = space.since
			}
		}
		wentRound := w.progress.AsOf
		for _, since := range w.behind {
			if since.Before(w.progress.AsOf) {
				w.progress.AsOf = since
			}
		}
		w.locked(func() {
			w.published, w.answered, w.wentRound, w.publishedList = w.progress, !w.listed.IsZero(), wentRound, w.listed
		})
		pause.For(ctx, time.Until(began.Add(feedRound)))
	}
	return nil
}

// list queues the spaces that have changed since the last time.
func (w *feedWorker) list(ctx context.Context) error {
	began, q := time.Now(), w.question
	var first *reads.Stirring
	for after := new(string); after != nil; {
		q.AfterKey = *after
		page, err := askInTurn(ctx, w, reads.Stirred, q)
		if err != nil {
			return err
		} else if page.Problem != nil {
			return page.Problem
		} else if first == nil {
			first = &page
		}
		w.locked(func() {
			for _, listed := range page.Spaces.Spaces {
				if !w.wants(listed.Name) {
					continue
				}
				if w.ending != nil {
					w.ending.note(listed, !w.listed.IsZero())
				}
				space, mark := w.stir(listed), w.places[listed.Name]
				if w.copies && space.uncopied == 0 && (mark.Outlook != page.Outlook || !mark.Checked && len(mark.Scans) > 0) {
					space.uncopied, w.progress.ToCopy = listed.Records, w.progress.ToCopy+listed.Records
				}
			}
		})
		after = page.Next
	}
	if time.Since(w.retried) > idleBeat {
		w.locked(func() {
			for _, listed := range w.troubled {
				place := w.places[listed.Name]
				place.Retry = true
				w.places[listed.Name] = place
				w.stir(listed)
			}
		})
		w.troubled, w.retried = map[string]model.Space{}, began
	}
	w.listed, w.question.Applied, w.question.Outlook = began, first.Applied, first.Outlook
	return nil
}

func (w *feedWorker) stir(listed model.Space) *waiting {
	space := w.waiting[listed.Name]
	switch {
	case space == nil:
		space = &waiting{name: listed.Name, since: w.listed, head: listed.Head}
		w.waiting[listed.Name], w.queue = space, append(w.queue, space)
	case space.since.Equal(w.listed): // it has not been read since the last list
		space.head = max(space.head, listed.Head)
	case space.next == nil:
		space.next = &waiting{since: w.listed, head: listed.Head}
	default:
		space.next.head = max(space.next.head, listed.Head)
	}
	return space
}

// send reads pages until a deadline, and at least one of each kind. Spaces that are being scanned have
// pages of their own, so that a long copy does not hold up the changes to those that have been copied.
func (w *feedWorker) send(ctx context.Context, deadline time.Time) error {
	for {
		sent := false
		for _, pages := range []chan struct{}{w.following, w.copying} {
			moved, err := w.sendPage(ctx, pages)
			if sent = sent || moved; err != nil {
				return err
			}
		}
		if !sent || time.Now().After(deadline) {
			return nil
		}
	}
}

func (w *feedWorker) sendPage(ctx context.Context, pages chan struct{}) (moved bool, _ error) {
	q := w.question
	w.locked(func() {
		for i := 0; i < len(w.queue) && len(q.Places) < feedSpaces && !w.ending.isPaused(); i++ {
			place := w.places[w.queue[i].name]
			if scans := w.queue[i].uncopied > 0 || len(place.Scans) > 0; scans == (pages == w.copying) {
				place.Space = w.queue[i].name
				q.Places = append(q.Places, place)
			}
		}
	})
	if len(q.Places) == 0 {
		return false, nil
	}
	select {
	case pages <- struct{}{}:
		defer func() { <-pages }()
	case <-ctx.Done():
		return false, ctx.Err()
	}
	page, err := askInTurn(ctx, w, w.read, q)
	if q.Patient = page.Long; q.Patient {
		page, err = askInTurn(ctx, w, w.read, q)
	}
	tab := budget.Tab{Account: w.call.tab.Account}
	defer tab.Settle()
	if err == nil && q.Payer != "" {
		err = tab.Add(page.Size)
	}
	if err != nil {
		return false, err
	} else if page.Problem != nil {
		return false, page.Problem
	} else if q.Epoch != w.Cluster.Identity().Epoch {
		return false, errRegroup
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ending.isPaused() {
		return false, nil
	} else if err := w.call.stream(ndjson, page.Bytes); err != nil {
		return false, unavailable(err)
	}
	w.settle(page.Places)
	return true, nil
}

// askInTurn runs a read on the worker's shard, at the caller's expense.
func askInTurn[A any](ctx context.Context, w *feedWorker, read query.Read[reads.FeedQuestion, A], q reads.FeedQuestion) (answer A, _ error) {
	ctx, cancel := context.WithTimeout(ctx, w.waitFor(&q.Question))
	defer cancel()
	done, err := w.call.tab.Account.Turn(ctx, budget.Reads(w.shard.Shard), budget.Query)
	if err != nil {
		return answer, err
	}
	defer done()
	return routing.Ask(ctx, w.Shards, w.shard.Shard, read, q)
}

// settle notes the marks that have been sent, and sends the spaces that have more to the back of the queue.
func (w *feedWorker) settle(places []reads.Place) {
	var again []*waiting
	read := map[*waiting]bool{}
	for _, place := range places {
		space, done := w.waiting[place.Space], place.Problem != nil || len(place.Scans) == 0
		copied := min(space.uncopied, uint64(place.Sent))
		if done {
			copied = space.uncopied
		}
		space.uncopied, w.progress.Copied = space.uncopied-copied, w.progress.Copied+copied
		done = done && (place.Problem != nil || place.AtHead || place.Position >= space.head)
		troubled := place.Problem != nil || len(place.Gaps) > 0
		if _, known := w.behind[place.Space]; done && !troubled || place.Problem != nil && place.Problem.Code == model.Quarantined.Code {
			delete(w.behind, place.Space)
		} else if troubled && !known {
			w.behind[place.Space] = space.since
		}
		if read[space] = true; !done {
			again = append(again, space)
		} else if space.next != nil {
			*space = waiting{name: space.name, since: space.next.since, head: space.next.head}
			again = append(again, space)
		} else {
			delete(w.waiting, space.name)
		}
		if troubled {
			w.troubled[place.Space] = model.Space{Name: place.Space, Head: space.head}
		}
		place.Sent, place.Problem = 0, nil
		w.places[place.Space] = place
	}
	w.queue = append(slices.DeleteFunc(w.queue, func(space *waiting) bool { return read[space] }), again...)
}
