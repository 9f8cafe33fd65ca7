// Package source makes tables in PostgreSQL the system of record for some collections. It follows them by logical replication,
// sends their changes as the edits of an ordinary program, and writes some fields back.
//
// All that it knows is in a schema of that database, and one connection, which holds a lock, does all its writing. So a second
// instance can take over at any moment, and after any failure it starts again from what has been committed. Five rules make it safe:
//
//   - It keeps a shadow of each row, and an edit is the difference between a row and its shadow. So the first copy, a copy after a
//     lost slot, the stream and a retry all work alike, and what it has written back is not echoed.
//   - A batch of edits commits with its numbers, its shadows and its place in the stream before it is sent. The journal keeps it, to
//     send again after a crash or a restore.
//   - It writes a record to a row only if the record has all of the row's changes, and the row has not changed since.
//   - The stream and the feed only say where to look. Whatever they cannot name exactly causes that side to be compared with the shadows.
//   - It checks the tables before it publishes, copies or writes them, and deletes on neither side without proof.
package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	// DefaultName is that of the schema, the publication and, with the database's number, the slot.
	DefaultName = "shapeshift_source"
	// Requests is how many requests a source has open at once.
	Requests = 32
	// retryPause is how long the source waits after a failure, and tick how often it does its chores.
	retryPause, tick = 500 * time.Millisecond, 500 * time.Millisecond
)

// A Source is the settings of one run.
type Source struct {
	Client  *admin.Client
	URL     string // of the database
	Version uint32
	Name    string
	// Tables are as "wo=work_orders", Spaces as "d1:{crew}" or "wo=d1:{crew}", Columns as "wo.remarks=notes", and WriteBack as
	// "status" or "wo.status". A column with no table is of the first.
	Tables, Spaces, Columns, WriteBack []string
	// Zone is that of times which name none. It may be nil.
	Zone *time.Location
	// CopyAgain accepts the tables as they now are, after a TRUNCATE, a lost slot or a lost column.
	CopyAgain bool
	// OldestBackup, unless it is nil, returns when the oldest backup that may yet be restored began.
	OldestBackup func(context.Context) (time.Time, error)
	Observer     Observer

	status Status
}

// An Observer is told what a source does, one call at a time.
type Observer interface {
	// Say tells of a change of state, or of a row that needs attention.
	Say(message string)
	// Trouble tells of a failure that may pass.
	Trouble(error)
	Copied(rows, total uint64)
	Stands(Status)
}

// A Status is how a source stands. It is zero while the source stands by.
type Status struct {
	// SentAsOf is when the last commit that the cluster has was made, by the database's clock. WrittenAsOf is a time before which
	// the database has every edit, by the cluster's.
	SentAsOf, WrittenAsOf   time.Time
	SlotBytes, JournalBytes int64
	Problems                int64
}

// A refusal is an error that no retry can cure.
type refusal struct{ error }

func refuse(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// untranslatable is the code of a character that PostgreSQL cannot convert. See [charset.ofRows].
const untranslatable = "22P05"

var errRestored = errors.New("the cluster has been restored")

// Run follows the tables until ctx ends, and then returns nil. It waits through any outage of either side.
func (s *Source) Run(ctx context.Context) error {
	for {
		err := s.attempt(ctx)
		if ctx.Err() != nil {
			return nil
		} else if admin.Is(err, model.UpgradeRequired) {
			return fmt.Errorf("%w. Drop the schema %s, and start the source at a later version. Records that then have no row are listed in its problems", err, s.Name)
		} else if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == untranslatable {
			return fmt.Errorf("%w. Mend the row that has it, and start once with --copy-again", err)
		} else if isFinal(err) {
			return err
		}
		s.Observer.Trouble(err)
		pause.For(ctx, retryPause)
	}
}

func isFinal(err error) bool {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		// The classes for a wrong password, database, schema, privilege or table.
		return slices.Contains([]string{"28", "3D", "3F", "42"}, failure.Code[:2])
	}
	_, isRefused := errors.AsType[refusal](err)
	return isRefused || admin.Is(err, model.NeedsAuth) || admin.Is(err, model.Forbidden) || admin.Is(err, model.BadRequest) || admin.Is(err, model.WriterTaken)
}

// A session is one attempt, from taking the lock to the first failure. One goroutine at a time uses its store.
type session struct {
	*Source
	*store
	stream  *stream
	tables  mapping
	catalog *schema.Catalog
	version *schema.Version
	// merging is of the latest catalog that the source has read.
	merging *lens.Translator
	back    writeBack
	// quarantined has the spaces for which edits wait in the journal.
	quarantined map[string]bool
	// comparing is the comparison that is under way, or nil, and lastCompared the space of the latest.
	comparing    *comparison
	lastCompared string
	// found has, during a copy, the spaces that had a record of each id when that began.
	found map[key][]string
	swaps swaps
	// When each chore was last done.
	beaten, measured, checked, mapped, released, resumed, asked, trimmed time.Time
}

func (s *Source) attempt(ctx context.Context) error {
	db, err := openStore(ctx, s)
	if err != nil {
		return err
	}
	defer db.close()
	r := &session{Source: s, store: db, back: newWriteBack(), quarantined: map[string]bool{}}
	if err := r.measure(ctx); err != nil { // the slot grows most while the cluster is away
		return err
	} else if err := r.prepare(ctx); err != nil {
		return err
	} else if r.stream, err = connectStream(ctx, s, db); err != nil {
		return err
	}
	defer func() { r.stream.close() }()
	if err := r.start(ctx); err != nil {
		return r.explain(ctx, err)
	}
	if err = r.follow(ctx); errors.Is(err, errColumnsChanged) {
		r.state.IsCopied = false // or the stream would stop at the same place again
		return errors.Join(err, r.saveNow(ctx))
	}
	return r.explain(ctx, err)
}

// start brings the cluster up to the journal, and to the tables if they must be copied. It makes its last checks before its first change.
func (r *session) start(ctx context.Context) error {
	if !r.state.IsCopied {
		if err := r.checkCopy(ctx); err != nil {
			return err
		} else if err := r.markUnpublished(ctx); err != nil {
			return err
		} else if err := r.publish(ctx); err != nil {
			return err
		}
	}
	if err := r.saveOrCreate(ctx); err != nil {
		return err
	}
	r.CopyAgain = false
	if err := r.recover(ctx); err != nil || r.state.IsCopied {
		return err
	}
	if err := r.copyTables(ctx); err != nil {
		return err
	}
	return r.renewStream(ctx)
}

// renewStream replaces a connection that has read the tables. PostgreSQL would decode their earlier rows by the columns that it has
// cached there, which can crash the server.
func (r *session) renewStream(ctx context.Context) error {
	r.stream.close()
	fresh, err := connectStream(ctx, r.Source, r.store)
	if err == nil {
		r.stream = fresh
	}
	return err
}

// explain returns the change to the tables that has made a statement fail, if there is one, and otherwise that failure.
func (r *session) explain(ctx context.Context, err error) error {
	if _, isOfDatabase := errors.AsType[*pgconn.PgError](err); !isOfDatabase || !isFinal(err) {
		return err
	}
	return cmp.Or(r.checkTables(ctx), err)
}

// prepare matches the tables with the collections, and decides whether they must be copied.
func (r *session) prepare(ctx context.Context) error {
	published, err := r.Client.Catalog(ctx)
	if err != nil {
		return err
	} else if r.catalog, err = schema.Replay(published.Entries); err != nil {
		return refusal{err}
	}
	switch r.version = r.catalog.Version(r.Version); {
	case r.version == nil && r.state.Fingerprint == "":
		return refuse("version %d is not published", r.Version)
	case r.version == nil:
		return fmt.Errorf("version %d is not published", r.Version) // a restore is under way, or has lost it
	case r.state.Fingerprint == "":
		r.state.Fingerprint, r.state.Revision = r.version.Fingerprint, r.catalog.Revision()
	case r.state.Fingerprint != r.version.Fingerprint:
		return refuse("this source began at another version than the cluster's %d. To start as new, drop the schema %s", r.Version, r.Name)
	}
	if r.merging, err = lens.New(r.catalog); err != nil {
		return refusal{err}
	} else if r.tables, err = r.inspect(ctx); err != nil {
		return err
	} else if err := r.carryOverNames(ctx); err != nil {
		return err
	}
	if r.CopyAgain {
		r.state.Confirmed = 0
	} else if gone := r.tables.lacks(r.state.Fields); gone != "" {
		return refuse("no column gives %s any more. If the column was renamed, name it with --column. Otherwise start once with --copy-again", gone)
	}
	if r.state.Confirmed == 0 || r.tables.signature() != r.state.Signature {
		r.noteNewSums()
		r.state.Fields, r.state.IsCopied = r.tables.fields(), false
	}
	if r.state.Confirmed == 0 {
		return nil
	}
	return r.checkSlot(ctx)
}

// follow takes turns between the stream, the feed and the chores.
func (r *session) follow(ctx context.Context) error {
	r.Observer.Say("following")
	chunks, news := make(chan chunk, 2*batchRows), make(chan news, roundRecords)
	group, ctx := errgroup.WithContext(ctx)
	from, feed, writer := r.state.Place, r.feedRequest(), r.state.Writer
	r.stream.tables, r.stream.sums, r.stream.copied = r.tables, r.tables.sums(), r.state.Copied
	r.stream.confirm(r.state.Confirmed)
	group.Go(func() error { return r.stream.read(ctx, from, chunks) })
	group.Go(func() error { return readFeed(ctx, r.Client, feed, writer, r.tables, news) })
	group.Go(func() (err error) {
		chores := time.NewTicker(tick)
		defer chores.Stop()
		in := &intake{session: r, chunks: chunks, ahead: make(chan *stretch, 1)}
		for err == nil {
			wanted := news
			if len(r.back.next.leads) >= roundRecords {
				wanted = nil
			}
			select {
			case first := <-in.fresh():
				err = in.carry(ctx, in.take(first))
			case next := <-in.ahead:
				err = in.carry(ctx, next)
			case first := <-wanted:
				err = r.takeNews(ctx, first, news)
			case <-chores.C:
				err = r.doChores(ctx)
			case <-ctx.Done():
				err = ctx.Err()
			}
			if err == nil {
				err = r.beginRound(ctx)
			}
		}
		return err
	})
	return group.Wait()
}

// send makes a batch of some events, and sees it through.
func (r *session) send(ctx context.Context, events []event) error {
	p, err := r.plan(ctx, events)
	if err != nil {
		return err
	}
	return p.carryOut(ctx, nil)
}

// carryOut commits a batch, and delivers it if it has edits.
func (p *planning) carryOut(ctx context.Context, meanwhile func() error) error {
	if err := p.commit(ctx); err != nil || len(p.batch.Edits) == 0 {
		return err
	}
	return p.deliver(ctx, p.batch, meanwhile)
}
