package source_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// startAndStop returns once a source has copied the tables and left its slot.
func (w *world) startAndStop() {
	w.Helper()
	stop := w.start()
	w.hears("following")
	stop()
	w.selects("0", "SELECT count(*) FROM pg_replication_slots WHERE active AND database = current_database()")
}

func (w *world) hasNoDeletes() {
	w.Helper()
	if log := strings.Join(w.lastEdits("d1:a", len(must.Get(w.client.Log(w.Context(), "d1:a", 0)).Edits)), ""); strings.Contains(log, "delete") {
		w.Errorf("the log has %s", log)
	}
}

// A new slot waits for an open transaction, and its snapshot is taken when that ends. The rewrite has its lock by then, and commits after.
func TestARewriteAfterTheSnapshotDeletesNothing(t *testing.T) {
	t.Parallel()
	w := newWorldAt(t, ownServer(t))
	w.startAndStop()
	w.sql("CREATE TYPE sku AS ENUM ('bolt'); ALTER TABLE part ALTER sku TYPE sku USING sku::sku; UPDATE part SET qty = 3") // an enum takes a slot
	const waitsFor = "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'walsender' AND $1 = ANY(pg_blocking_pids(pid))"
	connect := func(sql string) *pgx.Conn {
		conn := must.Get(pgx.Connect(t.Context(), w.database))
		t.Cleanup(func() { conn.Close(context.Background()) })
		must.Get(conn.Exec(t.Context(), sql))
		return conn
	}
	watcher := connect("")
	blocks := func(conn *pgx.Conn) {
		w.awaits(true, func() any {
			var count int
			must.Do(t, watcher.QueryRow(t.Context(), waitsFor, int32(conn.PgConn().PID())).Scan(&count))
			return count == 1 || w.hasHeard("waiting to read the tables") // the copy waits only briefly for a lock, which a busy test can miss
		})
	}
	// PostgreSQL waits twice, for the transactions that are open at the start of each wait.
	first := connect("BEGIN; SELECT pg_current_xact_id()")
	w.follow(w.source())
	blocks(first)
	second := connect("BEGIN; SELECT pg_current_xact_id()")
	must.Get(first.Exec(t.Context(), "COMMIT"))
	blocks(second)
	rewriter := connect("BEGIN; ALTER TABLE part ADD token uuid DEFAULT gen_random_uuid()")
	must.Get(second.Exec(t.Context(), "COMMIT"))
	blocks(rewriter)
	must.Get(rewriter.Exec(t.Context(), "COMMIT"))
	w.shows("d1:a", "jobs.parts", "p1", fields{"qty": 3})
	w.hasNoDeletes()
}

func TestAHalfReloadedTableWaitsForCopyAgain(t *testing.T) {
	const reload = "INSERT INTO part VALUES ('p1', 'j1', 'bolt', 2)"
	for name, change := range map[string]string{
		"truncated":   "TRUNCATE part; " + reload,
		"unpublished": "ALTER PUBLICATION shapeshift_source DROP TABLE part; TRUNCATE part; " + reload + "; ALTER PUBLICATION shapeshift_source ADD TABLE part",
		"replaced":    "CREATE TABLE next (LIKE part INCLUDING ALL, FOREIGN KEY (wo_id) REFERENCES wo); DROP TABLE part; ALTER TABLE next RENAME TO part; " + reload,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.sql(partitioned)
			w.startAndStop()
			w.sql("%s", change)
			for range 2 {
				w.refuses(w.source(), "--copy-again")
			}
			w.hasNoDeletes()
			s := w.source()
			s.CopyAgain = true
			w.follow(s)
			w.settles()
		})
	}
}

func TestASlotThatHasSkippedChangesIsRefused(t *testing.T) {
	const slot = " FROM (SELECT 'shapeshift_source_' || oid AS name FROM pg_database WHERE datname = current_database()) slot"
	for name, remedy := range map[string]string{
		"made again": "SELECT pg_drop_replication_slot(name), pg_create_logical_replication_slot(name, 'pgoutput')",
		"advanced":   "SELECT pg_replication_slot_advance(name, pg_current_wal_lsn())",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.startAndStop()
			w.sql("UPDATE wo SET title = 'Skipped'")
			w.sql("%s", remedy+slot)
			w.refuses(w.source(), "made again or advanced")
		})
	}
}

func TestAComparisonWaitsForTheSlotOfAnEarlierOne(t *testing.T) {
	w := newWorld(t)
	w.startAndStop()
	earlier := must.Get(pgx.Connect(t.Context(), w.database))
	defer earlier.Close(t.Context())
	must.Get(earlier.Exec(t.Context(), "SELECT pg_create_physical_replication_slot('shapeshift_source_' || oid || '_new', false, true) FROM pg_database WHERE datname = current_database()"))
	w.sql("ALTER PUBLICATION shapeshift_source DROP TABLE wo; UPDATE wo SET minutes = minutes * 60; ALTER PUBLICATION shapeshift_source ADD TABLE wo")
	w.follow(w.source())
	w.hears("waiting for an earlier connection")
	must.Do(t, earlier.Close(t.Context()))
	w.settles()
}

func TestChangesThatTheStreamLacksAreFound(t *testing.T) {
	for name, change := range map[string]string{
		"converted":   "ALTER TABLE wo ALTER minutes TYPE int USING minutes * 60",
		"replaced":    "ALTER TABLE wo DROP notes, ADD notes text DEFAULT 'New'",
		"relabelled":  "ALTER TYPE state RENAME VALUE 'open' TO 'planned'",
		"unpublished": "ALTER PUBLICATION shapeshift_source DROP TABLE wo; UPDATE wo SET title = 'New'; DELETE FROM wo WHERE id = 'j2'; ALTER PUBLICATION shapeshift_source ADD TABLE wo",
		"no updates":  "ALTER PUBLICATION shapeshift_source SET (publish = 'insert'); UPDATE wo SET title = 'New'; ALTER PUBLICATION shapeshift_source SET (publish = 'insert, update, delete, truncate')",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.sql("CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN wrapped AS state; ALTER TABLE wo ALTER status TYPE wrapped USING status::state; ALTER TABLE wo DROP pence")
			w.start()
			w.hears("following")
			w.sql("%s", change)
			w.settles()
		})
	}
}

func TestARenamedTableKeepsItsShadowsAndItsJournal(t *testing.T) {
	w := newWorld(t)
	dir := w.backUp()
	w.startAndStop()
	ana := w.device(1)
	must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"title": "Hers", "status": "done"}))
	w.sync(ana)
	w.sql("ALTER TABLE wo RENAME TO orders; DELETE FROM orders WHERE id = 'j2'; UPDATE orders SET crew = 'b' WHERE id = 'j3'")
	s := w.source()
	s.Tables[0] = "orders=jobs"
	stop := w.follow(s)
	w.shows("d1:a", "jobs", "j2", nil)
	w.selects("done", "SELECT status FROM orders WHERE id = 'j1'")
	w.shows("d1:a", "jobs", "j1", fields{"title": "Hers"})
	w.hasConflicts(0)
	stop()

	w.sql("ALTER TABLE orders RENAME TO wo")
	w.restore(dir)
	w.follow(w.source())
	w.shows("d1:b", "jobs", "j3", fields{"title": "Job 3"})
}

// A blocker has a change to a table wait for the copy, once that has some rows.
type blocker struct {
	*world
	rows    uint64
	once    *sync.Once
	changes *sync.WaitGroup
}

func (b blocker) Copied(rows, _ uint64) {
	if rows < b.rows {
		return
	}
	b.once.Do(func() {
		b.changes.Go(func() { b.sql("ALTER TABLE part ALTER qty TYPE bigint") })
		b.selects("1", "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'part'::regclass AND database = (SELECT oid FROM pg_database WHERE datname = current_database())")
	})
}

func TestACopyGivesWayToTheDatabasesOwnWork(t *testing.T) {
	for name, rows := range map[string]uint64{"between two tables": 4, "before its last check": 5} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			s, b := w.source(), blocker{w, rows, new(sync.Once), new(sync.WaitGroup)}
			s.Observer = b
			w.follow(s)
			w.hears("gives way")
			b.changes.Wait()
			w.settles()
		})
	}
}

func TestATableWhoseRowsWereAllDeletedIsNotTakenForTruncated(t *testing.T) {
	w := newWorld(t)
	w.startAndStop()
	w.sql("DELETE FROM part; ALTER TABLE part ALTER qty TYPE bigint")
	w.start()
}
