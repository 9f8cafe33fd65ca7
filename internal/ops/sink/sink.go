// Package sink keeps tables in PostgreSQL equal to what one version shows of every space.
//
// It is a plain reader of the feed of all spaces, which does the copying and the repairs: see
// internal/shard/reads/feed.go. The sink keeps nothing but what is in the database. Two rules make it safe:
//
//   - A space's cursor commits in the same transaction as the rows of its line.
//   - A sink locks the tables before it reads the cursors, and commits only while it has that lock. So a commit that
//     a killed sink left in flight has ended by then, and a second sink on the same tables waits its turn.
//
// After any failure it therefore drops all that it holds, and starts again from the cursors.
package sink

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	// batchBytes is how much of the feed one set of transactions takes, and queueBytes how much may be in memory.
	batchBytes = 16 << 20
	queueBytes = 2 * batchBytes
	queueLines = 1 << 16
	// After a trigger has refused something, the sink starts again once it has run for triggerPause, and for triggerShare times as
	// long as it took to catch up.
	triggerPause, triggerShare = 10 * time.Second, 10
	// retryPause is how long the sink waits after a failure.
	retryPause = 500 * time.Millisecond
)

// A Sink is the settings of one run.
type Sink struct {
	Client  *admin.Client
	URL     string // of the database
	Version uint32
	Spaces  []string // patterns; the default is every space
	// Schema holds the tables. The default is the connection's, unless a sink at another version has that: then it is v1, v2 and so on.
	Schema string
	// Once ends the run when the tables have all that was acknowledged before it began.
	Once bool

	// These, if set, are told of each start or restart, of progress that has been committed, and of a
	// failure that may pass. They are called one at a time.
	Started  func(schema string)
	Progress func(Progress)
	Trouble  func(error)
}

// Progress is that of the feed, and how long each half of the sink has stood idle since it last started.
type Progress struct {
	model.FeedProgress
	// Starved is the time that it has had nothing to write, and Blocked the time that it has had no room to read more.
	Starved, Blocked time.Duration
}

// A refusal is an error that no retry can cure.
type refusal struct{ error }

func refuse(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// Run follows the cluster until ctx ends, and then returns nil. It waits through any outage of either side.
func (s *Sink) Run(ctx context.Context) error {
	for started := false; ; {
		err := s.attempt(ctx, &started)
		if err == nil || ctx.Err() != nil && !s.Once {
			return nil
		} else if isFromTrigger(err) && s.Once || !isFromTrigger(err) && isFinal(err) || ctx.Err() != nil {
			return err
		}
		s.trouble(err)
		pause.For(ctx, retryPause)
	}
}

func (s *Sink) trouble(err error) {
	if s.Trouble != nil {
		s.Trouble(err)
	}
}

func isFinal(err error) bool {
	_, refused := errors.AsType[refusal](err)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		// The classes for a broken constraint, and a wrong password, database or table. No record is to blame: see refused.go.
		return isAboutValues(err) || slices.Contains([]string{"23", "28", "3D", "3F", "42"}, failure.Code[:2])
	}
	return refused || admin.Is(err, model.NeedsAuth) || admin.Is(err, model.Forbidden) || admin.Is(err, model.BadRequest)
}

func (s *Sink) attempt(ctx context.Context, started *bool) error {
	config, err := pgx.ParseConfig(s.URL)
	if err != nil {
		return refusal{err}
	}
	published, err := s.Client.Catalog(ctx)
	if err != nil {
		return err
	}
	catalog, err := schema.Replay(published.Entries)
	if err != nil {
		return refusal{err}
	}
	version := catalog.Version(s.Version)
	if version == nil {
		if err = fmt.Errorf("version %d is not published", s.Version); !*started {
			return refusal{err}
		}
		return err // the cluster is being restored
	}
	db, err := s.open(ctx, config, catalog, version)
	if err != nil {
		return err
	}
	defer db.close()
	cursors, err := db.cursors(ctx)
	if err != nil {
		return err
	}
	if *started = true; s.Started != nil {
		s.Started(db.schema)
	}
	db.opened = time.Now()
	return s.follow(ctx, db, model.Feed{
		Version: s.Version, Fingerprint: version.Fingerprint, Spaces: s.Spaces, Cursors: cursors, Once: s.Once,
	})
}

// follow reads the next lines while the last are being written. So the slower the database, the larger each batch.
func (s *Sink) follow(ctx context.Context, db *database, request model.Feed) error {
	lines, room := make(chan admin.SizedLine, queueLines), semaphore.NewWeighted(queueBytes)
	weight := func(line admin.SizedLine) int64 {
		return int64(min(max(line.Bytes, queueBytes/queueLines), queueBytes))
	}
	var blocked atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(lines)
		for line, err := range s.Client.Feed(ctx, request) {
			if began := time.Now(); err == nil {
				err = room.Acquire(ctx, weight(line))
				blocked.Add(int64(time.Since(began)))
			}
			if err != nil {
				return err
			}
			lines <- line // the least weight leaves it a place
		}
		return nil
	})
	group.Go(func() error {
		idle, starved := time.Now(), time.Duration(0)
		for line := range lines {
			starved += time.Since(idle)
			batch, bytes := []model.FeedLine{line.FeedLine}, weight(line)
			for len(lines) > 0 && bytes < batchBytes {
				line = <-lines
				batch, bytes = append(batch, line.FeedLine), bytes+weight(line)
			}
			progress, err := s.commit(ctx, db, batch)
			if err != nil {
				return err
			} else if progress != nil && s.Progress != nil {
				s.Progress(Progress{*progress, starved, time.Duration(blocked.Load())})
			}
			room.Release(bytes)
			idle = time.Now()
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	} else if lacking := db.lacking(); lacking != nil {
		return refusal{errors.Join(lacking...)}
	} else if db.incomplete {
		return refuse("some spaces could not be read")
	}
	return nil
}

// commit returns the last progress in the batch, if it has any.
func (s *Sink) commit(ctx context.Context, db *database, batch []model.FeedLine) (progress *model.FeedProgress, _ error) {
	if err := db.write(ctx, batch); err != nil {
		return nil, err
	}
	for _, line := range batch {
		if line.Problem != nil {
			db.incomplete = true
			s.trouble(fmt.Errorf("%s is not being kept up to date: %w", line.Space, line.Problem))
		} else if line.Progress != nil {
			progress = line.Progress
		}
	}
	if progress == nil {
		return nil, nil
	}
	if ran := time.Since(db.opened); db.tookToCatchUp == 0 && !progress.AsOf.IsZero() {
		db.tookToCatchUp = ran
	} else if db.tookToCatchUp > 0 && ran > max(triggerPause, triggerShare*db.tookToCatchUp) && progress.Copied >= progress.ToCopy && !s.Once && db.awaitsTrigger() {
		return nil, errors.New("a trigger has refused some changes")
	}
	for _, err := range db.lacking() {
		s.trouble(err)
		progress.AsOf = time.Time{}
	}
	return progress, db.reach(ctx, progress.AsOf)
}
