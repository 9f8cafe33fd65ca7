// Package webhook posts each edit of some spaces to a URL: at least once, in order within each space, and signed as Standard Webhooks defines.
//
// It is a plain reader of the feed of edits, and the cluster's logs are its only durable queue. It stores a space's cursor once the
// receiver has accepted all before that. So whenever a stream ends, it can drop all that it holds and start again from the cursors.
package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	// DefaultRequests is how many requests may be open at once, each for another space.
	DefaultRequests = 16
	// saveEvery is how often cursors are stored, and so about how much a sink that is killed sends again.
	saveEvery = 500 * time.Millisecond
	// streamPause is how long the sink waits between two streams.
	streamPause = 250 * time.Millisecond
)

// A Sink is the settings of one run.
type Sink struct {
	Client  *admin.Client
	URL     string   // of the receiver
	Secrets []string // each signs every request
	State   string   // the file of the cursors
	Version uint32
	Spaces  []string // patterns; the default is all that the token may read
	// FromNow has a new state file begin at the end of each log. The default is the start, so that the loss of the file skips nothing.
	FromNow bool
	// Once ends the run when all that was acknowledged before it has been delivered.
	Once bool
	// Batch, if it is over 1, makes each request a list of up to so many events of one space.
	Batch    int
	Requests int
	// FirstPause is the wait after a space's first failure, one second by default.
	FirstPause time.Duration
	// Freshness is how long after it was read an event may be sent, one minute by default. An older one is read again,
	// so that an erasure or a revocation also reaches what is waiting for the receiver.
	Freshness time.Duration

	// These, if set, are called one at a time. Started says whether the state file was new. Progress has a time before which every
	// acknowledged edit has been delivered. Gap is for one that the receiver has accepted, and Trouble for a failure that may pass.
	Started  func(isNew bool)
	Progress func(asOf time.Time)
	Gap      func(error)
	Trouble  func(error)
}

// ErrIncomplete ends a run with Once that has met a gap, or a space that could not be read.
var ErrIncomplete = errors.New("some spaces had a gap, or could not be read")

// A run is what lasts from one stream of the feed to the next.
type run struct {
	*Sink
	sender  *sender
	state   *state
	request model.Follow
	starts  map[string]string // see start.go

	mu         sync.Mutex // guards the rest, the lanes and the callbacks
	cursors    map[string]string
	unsaved    map[string]string
	lanes      map[string]*lane // of the spaces that have events waiting, or whose last request failed
	asOf       time.Time        // of the present stream
	notBefore  time.Time        // as the receiver has asked with Retry-After
	incomplete bool
}

// Run delivers until ctx ends, and then returns nil. It waits through any outage of either side.
func (s *Sink) Run(ctx context.Context) (err error) {
	r := &run{Sink: s, unsaved: map[string]string{}, lanes: map[string]*lane{}}
	if r.sender, err = newSender(s); err != nil {
		return err
	}
	defer r.sender.client.CloseIdleConnections()
	if r.state, err = openState(s.State); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.save(), r.state.Close()) }()
	for {
		if err = r.start(ctx); err == nil {
			err = r.stream(ctx)
		}
		switch {
		case err == nil && r.incomplete:
			return ErrIncomplete
		case err == nil || ctx.Err() != nil && !s.Once:
			return nil
		case isFinal(err) || ctx.Err() != nil:
			return err
		case err != errStale:
			r.trouble(err)
		}
		pause.For(ctx, streamPause)
	}
}

// A refusal is an error that no retry can cure.
type refusal struct{ error }

func isFinal(err error) bool {
	if problem, ok := errors.AsType[*model.Problem](err); ok && problem.Code != "" {
		// A version is unpublished for a while in a cluster that is about to be restored.
		return problem.Status < http.StatusInternalServerError && !slices.Contains([]string{model.RateLimited.Code, model.Unpublished.Code}, problem.Code)
	}
	_, refused := errors.AsType[refusal](err)
	return refused
}

func (r *run) trouble(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Trouble != nil {
		r.Trouble(err)
	}
}

// start finds the request and the cursors, unless the run has them.
func (r *run) start(ctx context.Context) error {
	if r.cursors != nil {
		return nil
	}
	stored, fingerprint, err := r.state.load(r.Version)
	if err != nil {
		return refusal{err}
	}
	if fingerprint == "" {
		if fingerprint, err = r.fingerprint(ctx); err != nil {
			return err
		}
	}
	r.request.Feed = model.Feed{Version: r.Version, Fingerprint: fingerprint, Spaces: r.Spaces, Once: r.Once}
	cursors, isNew := stored.cursors, stored.cursors == nil
	if isNew {
		cursors = map[string]string{}
	}
	if isNew && r.FromNow {
		for event, err := range r.Client.Events(ctx, model.Follow{Feed: r.request.Feed, Heads: true}) {
			if err != nil {
				return err
			} else if event.Cursor != "" {
				cursors[event.Space] = event.Cursor
			}
		}
		stored = place{cursors: cursors, starts: maps.Clone(cursors)}
		if err := r.state.store(r.Version, fingerprint, stored); err != nil {
			return refusal{err}
		}
	}
	r.cursors, r.starts = cursors, stored.starts
	if r.Started != nil {
		r.Started(isNew)
	}
	return nil
}

func (r *run) fingerprint(ctx context.Context) (string, error) {
	published, err := r.Client.Catalog(ctx)
	if err != nil {
		return "", err
	}
	catalog, err := schema.Replay(published.Entries)
	if err != nil || catalog.Version(r.Version) == nil {
		return "", refusal{cmp.Or(err, fmt.Errorf("version %d is not published", r.Version))}
	}
	return catalog.Version(r.Version).Fingerprint, nil
}

// save stores the cursors that have moved.
func (r *run) save() error {
	r.mu.Lock()
	moved := maps.Clone(r.unsaved)
	clear(r.unsaved)
	r.mu.Unlock()
	if len(moved) == 0 {
		return nil
	}
	return r.state.store(r.Version, r.request.Fingerprint, place{cursors: moved})
}
