package source

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const (
	// beatEvery is how often the source sends itself a message through the stream. That measures the lag, and lets the slot pass
	// the WAL of other tables.
	beatEvery = 2 * time.Second
	// measureEvery is how often it reports its status and looks for amendments, and trimEvery how often it trims the journal.
	measureEvery, trimEvery = time.Second, 10 * time.Minute
	// mapEvery is how often it looks for what nothing tells it of: changed columns, partitions and publications, lines that an operator
	// has deleted, and the end of a quarantine or of a hold.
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
		{&r.beaten, beatEvery, r.beat},
		{&r.measured, measureEvery, r.measure},
		{&r.checked, measureEvery, r.followCatalog},
		{&r.mapped, mapEvery, r.checkTables},
		{&r.released, mapEvery, r.releaseKept},
		{&r.resumed, mapEvery, r.resumeWaiting},
		{&r.asked, mapEvery, r.followHeld},
		{&r.trimmed, trimEvery, r.trimJournal},
	} {
		if time.Since(*chore.last) < chore.every {
			continue
		} else if err := chore.do(ctx); err != nil {
			return err
		}
		*chore.last = time.Now()
	}
	if err := r.compareDoubted(ctx); err != nil {
		return err
	} else if err := r.retryRefused(ctx); err != nil {
		return err
	}
	return r.retryHeld(ctx)
}

// beat stores how far the stream has been followed, and only then lets the slot go there.
func (r *session) beat(ctx context.Context) error {
	c := r.begin()
	c.saveState()
	c.queue(emitMessage, r.Name, "")
	if err := c.do(ctx); err != nil {
		return err
	}
	r.stream.confirm(r.state.Confirmed)
	return nil
}

const emitMessage = "SELECT pg_logical_emit_message(true, $1, $2::text)"

// emit commits a message, which the stream brings after all that has been committed so far.
func (r *session) emit(ctx context.Context, barrier string) error {
	_, err := r.conn.Exec(ctx, emitMessage, r.Name, barrier)
	return err
}

func (r *session) measure(ctx context.Context) error {
	if r.isNew || r.isOld() {
		return nil
	}
	err := r.conn.QueryRow(ctx, r.sql(`SELECT (SELECT count(*) FROM @.problems WHERE reason <> ''), pg_total_relation_size('@.journal'),
		EXISTS (SELECT FROM @.verdicts UNION ALL SELECT FROM @.problems WHERE kind = 'undecided'),
		coalesce((SELECT (pg_current_wal_lsn() - restart_lsn)::bigint FROM pg_replication_slots WHERE slot_name = $1), 0)`), r.slot).
		Scan(&r.status.Problems, &r.status.JournalBytes, &r.hasVerdicts, &r.status.SlotBytes)
	if err != nil {
		return err
	}
	r.Observer.Stands(r.status)
	return nil
}

// checkTables returns [errColumnsChanged] unless the tables are still as they were mapped. It takes up the changes that do not matter to records.
func (r *session) checkTables(ctx context.Context) error {
	tables, err := r.inspect(ctx)
	if err != nil {
		return err
	} else if tables.signature() != r.tables.signature() {
		return errColumnsChanged
	}
	for i, t := range r.tables {
		t.cascades, t.restorable = tables[i].cascades, tables[i].restorable
	}
	if r.state.IsCopied { // a column that has gone while its sum's has stayed is no copy of that
		r.state.Twins = slices.DeleteFunc(r.state.Twins, tables.lacksColumn)
	}
	return nil
}

// followCatalog learns of new merge rules. It compares every record with its row after a lens has been amended, since that changes views with no edit.
func (r *session) followCatalog(ctx context.Context) error {
	published, err := r.Client.Catalog(ctx)
	if err == nil {
		err = r.followMerging(published.Entries, published.Revision)
	}
	if err != nil || !r.tables.writesBack() || published.Revision == r.state.Revision {
		return err
	}
	amends := func(e schema.Entry) bool { return e.Revision > r.state.Revision && e.Amends() }
	c := r.begin()
	if slices.ContainsFunc(published.Entries, amends) {
		for name := range r.spaces {
			r.doubt(name)
		}
		c.saveSpaces(slices.Collect(maps.Keys(r.spaces)))
	}
	r.state.Revision = published.Revision
	c.saveState()
	return c.do(ctx)
}

// trimJournal forgets the batches that every backup has, and the refused edits that the cluster has long forgotten.
func (r *session) trimJournal(ctx context.Context) error {
	if _, err := r.conn.Exec(ctx, r.sql("DELETE FROM @.verdicts WHERE NOT is_held AND since < now() - interval '1 year'")); err != nil || r.OldestBackup == nil {
		return err
	}
	began, err := r.OldestBackup(ctx)
	if err != nil {
		r.Observer.Trouble(fmt.Errorf("the journal is not trimmed: %w", err))
		return nil
	}
	_, err = r.conn.Exec(ctx, r.sql("DELETE FROM @.journal WHERE sent < $1 AND number < ALL (SELECT number FROM @.journal WHERE sent IS NULL)"), began.Add(-clockSlack))
	return err
}

// retryHeld sends again the rows that the cluster has refused, once it is time.
func (r *session) retryHeld(ctx context.Context) error {
	for began := time.Now(); time.Since(began) < tick/2; {
		due, err := r.dueProblems(ctx, toCluster)
		var events []event
		for _, k := range due {
			events = append(events, event{table: r.tables.named(k.table), action: retried, id: k.id})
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
	for _, k := range due {
		r.back.next.leads.add(k, lead{})
	}
	return err
}

func (r *session) dueProblems(ctx context.Context, kind problemKind) ([]key, error) {
	return r.queryKeys(ctx, `SELECT "table", id FROM @.problems WHERE kind = $1 AND retry <= now() AND "table" = ANY($2) ORDER BY retry LIMIT $3`, kind, r.tables.names(), roundRecords)
}
