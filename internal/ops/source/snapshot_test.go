package source_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// begins runs statements in a transaction that stays open.
func (w *world) begins(statements string) *pgx.Conn {
	conn := must.Get(pgx.Connect(w.Context(), w.database))
	w.Cleanup(func() { conn.Close(context.Background()) })
	must.Get(conn.Exec(w.Context(), "BEGIN; "+statements))
	return conn
}

func TestAComparisonWaitsForNoOpenTransactionAndCountsEachOnce(t *testing.T) {
	t.Parallel()
	w := newWorldAt(t, ownServer(t))
	w.startAndStop()
	w.sql("UPDATE wo SET minutes = minutes + 1 WHERE id = 'j2'; UPDATE part SET qty = 3")
	open := w.begins("UPDATE wo SET minutes = minutes + 100 WHERE id = 'j1'; INSERT INTO wo (id, crew, title) VALUES ('new', 'a', 'New')")
	w.sql("UPDATE wo SET minutes = minutes + 1 WHERE id = 'j2'")
	w.sql("ALTER TABLE part ALTER qty TYPE bigint USING qty * 2")
	stop := w.start()
	w.passes()
	w.shows("d1:a", "jobs.parts", "p1", fields{"qty": 6})
	stop()

	must.Get(open.Exec(t.Context(), "COMMIT"))
	w.start()
	w.passes()
	w.settles()
	w.selects("j1 110; j2 12; j3 10; j4 10; new 0", "SELECT id, minutes FROM wo ORDER BY id")
	w.hasConflicts(0)
}

// Were it sent earlier, a comparison would take it back for good.
func TestACommitIsSentOnlyOnceTheDatabaseShowsIt(t *testing.T) {
	t.Parallel()
	w := newWorldAt(t, ownServer(t))
	w.follow(w.source())
	w.hears("following")
	// The source's own commits would wait for this standby too, so each of them is let go.
	slow := w.begins("UPDATE wo SET title = 'Slow' WHERE id = 'j1'")
	w.sql("ALTER SYSTEM SET synchronous_standby_names = 'absent'")
	w.sql("SELECT pg_reload_conf()")
	const waiting = "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid "
	letGo := func() { w.sql("SELECT pg_cancel_backend(pid) %s <> %d", waiting, slow.PgConn().PID()) }
	w.awaits("t", func() any { return w.sql("SELECT count(*) > 0 %s > 0", waiting) })
	committed := make(chan error, 1)
	go func() { _, err := slow.Exec(t.Context(), "COMMIT"); committed <- err }()
	w.awaits("t", func() any {
		letGo()
		return w.sql("SELECT count(*) > 0 FROM pg_stat_activity WHERE query LIKE '%%pg_current_snapshot%%' AND pid <> pg_backend_pid()")
	})
	for range 20 {
		letGo()
		w.shows("d1:a", "jobs", "j1", fields{"title": "Job 1"})
	}
	w.sql("ALTER SYSTEM RESET synchronous_standby_names")
	w.sql("SELECT pg_reload_conf()")
	must.Do(t, <-committed)
	w.shows("d1:a", "jobs", "j1", fields{"title": "Slow"})
}

// A connection that has read a table decodes its earlier rows by its present columns. This figure would be the length of a text, and crash the server.
func TestTheStreamReadsRowsFromBeforeAComparisonByTheirOwnColumns(t *testing.T) {
	t.Parallel()
	w := newWorldAt(t, ownServer(t))
	w.startAndStop()
	watcher := w.begins("SELECT")
	w.sql("UPDATE wo SET minutes = 2000000000")
	w.sql("ALTER TABLE wo ALTER minutes DROP DEFAULT, ALTER minutes TYPE text")
	w.follow(w.source())
	w.shows("d1:a", "jobs", "j4", fields{"minutes": 2000000000})
	w.passes()
	must.Do(t, watcher.Ping(t.Context()))
}

// A herald runs a function when the source is first about to copy.
type herald struct {
	*world
	first func()
}

func (h herald) Say(message string) {
	if h.world.Say(message); strings.HasPrefix(message, "copying") {
		h.first()
	}
}

// Trouble makes a commit, since an attempt that fails early makes none, and the next then waits for the table at once.
func (h herald) Trouble(err error) {
	h.world.Trouble(err)
	if conn, err := pgx.Connect(h.Context(), h.database); err == nil { // or the test has ended
		defer conn.Close(context.Background())
		_, _ = conn.Exec(h.Context(), "SELECT pg_current_xact_id()")
	}
}

// The rewrite commits once the copy waits for it, and so after the snapshot, to which its table then looks empty.
// Its WAL is not flushed until then, and the copy must not wait for PostgreSQL to do that in its own time.
func TestARewriteAfterAnOrdinarySnapshotDeletesNothing(t *testing.T) {
	t.Parallel()
	w := newWorldAt(t, ownServer(t))
	w.startAndStop()
	w.sql("ALTER TABLE part ALTER qty TYPE bigint; UPDATE part SET qty = 3")
	s, committed := w.source(), make(chan error, 1)
	s.Observer = herald{w, sync.OnceFunc(func() {
		rewriter := w.begins("ALTER TABLE part ADD token uuid DEFAULT gen_random_uuid()")
		go func() {
			_, err := rewriter.Exec(t.Context(), `DO $$ BEGIN
				WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND relation = 'part'::regclass) LOOP PERFORM pg_sleep(0.001); END LOOP;
				ASSERT pg_snapshot_xmax(pg_current_snapshot()) > pg_current_xact_id(), 'no commit has flushed the WAL for the copy'; END $$; COMMIT`)
			committed <- err
		}()
	})}
	w.follow(s)
	w.shows("d1:a", "jobs.parts", "p1", fields{"qty": 3})
	must.Do(t, <-committed)
	w.hasNoDeletes()
}
