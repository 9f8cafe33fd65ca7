package source

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	// beatEvery is how often the source sends itself a message through the stream. That measures the lag, and lets the slot pass
	// the WAL of other tables.
	beatEvery = 2 * time.Second
	// measureEvery is how often it reports its status and looks for amendments, and trimEvery how often it trims the journal.
	measureEvery, trimEvery = time.Second, 10 * time.Minute
	// mapEvery is how often it looks for changed columns, partitions and publications, which the stream shows late or never.
	mapEvery = 5 * time.Second
	// clockSlack is how far the clocks of the database and of a backup's machine may differ.
	clockSlack = time.Hour
)

func (r *session) doChores(ctx context.Context) error {
	for _, chore := range []struct {
		last  *time.Time
		every time.Duration
		do    func(context.Context) error
	}{
		{&r.beaten, beatEvery, func(ctx context.Context) error { return r.emit(ctx, "") }},
		{&r.measured, measureEvery, r.measure},
		{&r.checked, measureEvery, r.followAmendments},
		{&r.mapped, mapEvery, r.checkColumns},
		{&r.trimmed, trimEvery, r.trimJournal},
	} {
		if time.Since(*chore.last) < chore.every {
			continue
		} else if err := chore.do(ctx); err != nil {
			return err
		}
		*chore.last = time.Now()
	}
	if err := r.retryRefused(ctx); err != nil {
		return err
	}
	return r.retryHeld(ctx)
}

// emit commits a message, which the stream brings after all that has been committed so far.
func (r *session) emit(ctx context.Context, barrier string) error {
	_, err := r.conn.Exec(ctx, "SELECT pg_logical_emit_message(true, $1, $2::text)", r.Name, barrier)
	return err
}

func (r *session) measure(ctx context.Context) error {
	err := r.conn.QueryRow(ctx, r.sql(`SELECT (SELECT count(*) FROM @.problems WHERE reason <> ''), pg_total_relation_size('@.journal'),
		coalesce((SELECT (pg_current_wal_lsn() - restart_lsn)::bigint FROM pg_replication_slots WHERE slot_name = $1), 0)`), r.slot).
		Scan(&r.status.Problems, &r.status.JournalBytes, &r.status.SlotBytes)
	if err != nil {
		return err
	}
	r.Observer.Stands(r.status)
	return nil
}

func (r *session) checkColumns(ctx context.Context) error {
	tables, err := mapTables(ctx, r.conn, r.Source, r.catalog, r.version)
	if err != nil {
		return err
	}
	isPublished, err := r.isPublished(ctx)
	if err == nil && (!isPublished || tables.signature() != r.state.Signature) {
		return errColumnsChanged
	}
	return err
}

// followAmendments compares every record with its row after a lens has been amended, since that changes views with no edit.
func (r *session) followAmendments(ctx context.Context) error {
	if !r.tables.writesBack() {
		return nil
	}
	published, err := r.Client.Catalog(ctx)
	if err != nil || published.Revision == r.state.Revision {
		return err
	}
	amends := func(e schema.Entry) bool { return e.Revision > r.state.Revision && e.Amends() }
	if slices.ContainsFunc(published.Entries, amends) {
		for name := range r.spaces {
			if err := r.sweep(ctx, name, false); err != nil {
				return err
			}
		}
	}
	r.state.Revision = published.Revision
	return r.saveNow(ctx)
}

// trimJournal forgets the batches that every backup has.
func (r *session) trimJournal(ctx context.Context) error {
	if r.OldestBackup == nil {
		return nil
	}
	began, err := r.OldestBackup(ctx)
	if err != nil {
		r.Observer.Trouble(fmt.Errorf("the journal is not trimmed: %w", err))
		return nil
	}
	_, err = r.conn.Exec(ctx, r.sql("DELETE FROM @.journal WHERE sent < $1"), began.Add(-clockSlack))
	return err
}

// retryHeld sends again the rows that the cluster has refused, once it is time.
func (r *session) retryHeld(ctx context.Context) error {
	for began := time.Now(); time.Since(began) < tick/2; {
		due, err := r.dueProblems(ctx, toCluster)
		var events []event
		for _, p := range due {
			events = append(events, event{table: r.tables.named(p.table), action: retried, id: p.id})
		}
		if err != nil || len(events) == 0 {
			return err
		} else if err := r.send(ctx, events); err != nil {
			return err
		}
	}
	return nil
}

// retryRefused gives the next round of write-back the records that earlier ones could not write, once it is time.
func (r *session) retryRefused(ctx context.Context) error {
	if r.back.open != nil {
		return nil
	}
	due, err := r.dueProblems(ctx, toDatabase)
	for _, p := range due {
		r.back.next.add(p.key, changed{})
	}
	return err
}

func (r *session) dueProblems(ctx context.Context, kind problemKind) ([]problem, error) {
	rows, _ := r.conn.Query(ctx, r.sql(`SELECT "table", id FROM @.problems WHERE kind = $1 AND retry <= now() AND "table" = ANY($2) ORDER BY retry LIMIT $3`),
		kind, r.tables.names(), roundRecords)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (p problem, _ error) {
		err := row.Scan(&p.table, &p.id)
		return p, err
	})
}
