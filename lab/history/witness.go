package history

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	defaultInterval = time.Second
	// A request is tried on one node for followTimeout while edits go on, and for finishTimeout
	// afterwards; and on one node after another for patience.
	followTimeout = 2 * time.Second
	finishTimeout = 30 * time.Second
	patience      = 2 * time.Minute
	// finishingSpaces is how many spaces Finish reads at once.
	finishingSpaces = 8
)

// A Target is a cluster to witness.
type Target struct {
	URLs  []string
	Token string // an admin's
	// Transport replaces http.DefaultTransport.
	Transport http.RoundTripper
	// Interval is how long Follow waits once it has reached the end of a log. The default is 1 s.
	Interval time.Duration
}

// A Witness records the server's side of a history, through the HTTP interface: each space's log,
// the catalog, and in the end what every version reads.
type Witness struct {
	recorder *Recorder
	target   Target
	logs     []*copiedLog

	mu      sync.Mutex
	decided map[EditID]uint64 // by [EditID.Writer], the last number seen in a log
}

type copiedLog struct {
	space    string
	mu       sync.Mutex // held while a page is copied
	position uint64
}

// NewWitness returns a witness of spaces whose logs have not been trimmed.
func NewWitness(recorder *Recorder, target Target, spaces []string) *Witness {
	w := &Witness{recorder: recorder, target: target, decided: map[EditID]uint64{}}
	for _, space := range spaces {
		w.logs = append(w.logs, &copiedLog{space: space})
	}
	return w
}

func (w *Witness) client(timeout time.Duration) *admin.Client {
	client := &http.Client{Transport: w.target.Transport, Timeout: timeout}
	return &admin.Client{URLs: w.target.URLs, Token: w.target.Token, Patience: patience, HTTP: client}
}

// Follow copies the logs as they grow, ahead of trimming, until ctx ends. It outlasts any failure:
// if it misses part of a log, the checker will say so.
func (w *Witness) Follow(ctx context.Context) {
	var group sync.WaitGroup
	for _, log := range w.logs {
		group.Go(func() {
			for api := w.client(followTimeout); ctx.Err() == nil; {
				_, _ = w.copy(ctx, api, log)
				select {
				case <-ctx.Done():
				case <-time.After(cmp.Or(w.target.Interval, defaultInterval)):
				}
			}
		})
	}
	group.Wait()
}

// Copy records one space's log up to its end, now. A writer that calls it between its writes cannot
// outrun the witness.
func (w *Witness) Copy(ctx context.Context, space string) (err error) {
	for _, log := range w.logs {
		if log.space == space {
			_, err = w.copy(ctx, w.client(finishTimeout), log)
		}
	}
	return err
}

// Saw reports whether the witness has found an edit in the log. A workload that waits for this
// cannot outrun the witness, however little of the log is kept.
func (w *Witness) Saw(id EditID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.decided[id.Writer()] >= id.Seq
}

// copy records a log up to its end, and returns where that is.
func (w *Witness) copy(ctx context.Context, api *admin.Client, log *copiedLog) (head uint64, err error) {
	log.mu.Lock()
	defer log.mu.Unlock()
	for {
		// Each page overlaps the last by one edit, so that a log that was rewritten shows it.
		start := w.recorder.Now()
		page, err := api.LogWithFrames(ctx, log.space, max(log.position, 1)-1)
		if admin.Is(err, model.BadRequest) && log.position > 0 {
			log.position = 0 // the log has shrunk, so copy what it has become
			continue
		} else if err != nil {
			return 0, err
		}
		end := w.recorder.Now()
		w.recorder.Record(Event{Read: &Read{Space: log.space, Cursor: page.Head, Start: start, End: end}})
		for _, e := range page.Edits {
			w.note(log.space, e, end)
			log.position = e.Position
		}
		if page.Next == nil {
			return page.Head, nil
		}
	}
}

func (w *Witness) note(space string, e model.Logged, at Time) {
	w.recorder.Record(Event{Logged: &Logged{Frame: e.Frame, Time: at}})
	w.mu.Lock()
	defer w.mu.Unlock()
	writer := EditID{Space: cmp.Or(e.Via, space), Author: e.Author, Launch: e.Launch}
	w.decided[writer] = max(w.decided[writer], e.Seq)
}

// Finish records the catalog, the rest of each log, and each space as every supported version
// reads it. Edits and changes to the catalog must have stopped.
func (w *Witness) Finish(ctx context.Context) error {
	api := w.client(finishTimeout)
	answer, err := api.Catalog(ctx)
	if err != nil {
		return fmt.Errorf("reading the catalog: %w", err)
	}
	for _, entry := range answer.Entries {
		w.recorder.Record(Event{Catalog: &Catalog{Entry: entry}})
	}
	catalog, err := schema.Replay(answer.Entries)
	if err != nil {
		return err
	}
	var group errgroup.Group // one space that cannot be read must not hide what the others show
	group.SetLimit(finishingSpaces)
	for _, log := range w.logs {
		group.Go(func() error {
			if err := w.audit(ctx, api, catalog, log); err != nil {
				return fmt.Errorf("reading %s: %w", log.space, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (w *Witness) audit(ctx context.Context, api *admin.Client, catalog *schema.Catalog, log *copiedLog) (err error) {
	audit := &Audit{Space: log.space}
	var wrong error // fails the run, but only once the audit that may explain it is recorded
	if audit.Head, err = w.copy(ctx, api, log); err != nil {
		return err
	}
	for _, v := range catalog.Versions() {
		for _, table := range v.Tables {
			if catalog.Retired(v.Number) || table.List != nil {
				continue
			}
			read := &Read{Space: log.space, Version: v.Number, Collection: table.Name}
			revision, err := w.readAll(ctx, api, read)
			if admin.Is(err, model.Unpublished) {
				wrong = err
				continue
			} else if err != nil {
				return err
			}
			audit.Revision, audit.Version = revision, v.Number
		}
	}
	for after := new(model.Cursor); after != nil; {
		page, err := api.Conflicts(ctx, log.space, audit.Version, after.Position)
		if err != nil {
			return err
		}
		for _, c := range page.Conflicts {
			audit.Conflicts = append(audit.Conflicts, ConflictOf(log.space, c.NamedConflict))
		}
		after = page.Next
	}
	audit.Time = w.recorder.Now()
	w.recorder.Record(Event{Audit: audit})
	return wrong
}

// readAll records a whole collection, and returns the revision of the catalog that it was read under.
func (w *Witness) readAll(ctx context.Context, api *admin.Client, read *Read) (revision uint64, err error) {
	read.Start = w.recorder.Now()
	for after := new(string); after != nil; {
		page, at, err := api.Records(ctx, read.Space, read.Collection, read.Version, *after)
		if err != nil {
			return 0, err
		}
		read.Records, read.Cursor = append(read.Records, page.Records...), at.Cursor.Position
		revision, after = at.Revision, page.Next
	}
	read.End = w.recorder.Now()
	w.recorder.Record(Event{Read: read})
	return revision, nil
}
