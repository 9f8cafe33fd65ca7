package sink_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestASinksLockDelaysNoVacuumAndPassesToTheSinkThatStandsBy(t *testing.T) {
	t.Parallel()
	o := newOffice(t, fernhollow+"migrations")
	stop := o.follow(o.sink(5))
	o.agree("", 5)
	conn := must.Get(pgx.Connect(t.Context(), o.url))
	defer conn.Close(t.Context())
	// Only the guard has locks of its own for longer than a moment, and they end with its transaction.
	const guards = `FROM pg_stat_activity WHERE datname = current_database() AND pid IN
		(SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ExclusiveLock' GROUP BY pid HAVING count(*) = 2)`
	var harmless int
	o.check(conn.QueryRow(t.Context(), "SELECT count(*) "+guards+" AND xact_start IS NOT NULL AND backend_xid IS NULL AND backend_xmin IS NULL").Scan(&harmless))
	if harmless != 1 {
		t.Fatalf("%d transactions hold the lock and no snapshot", harmless)
	}

	standby, waits := o.sink(5), make(chan error, 1000)
	standby.Trouble = func(err error) { waits <- err }
	o.follow(standby)
	if err := <-waits; !strings.Contains(err.Error(), "another sink") {
		t.Fatal(err)
	}
	must.Get(conn.Exec(t.Context(), "SELECT pg_terminate_backend(pid) "+guards))
	o.write("north:a", 1, inspections("a", 3)...)
	o.agree("", 5)
	stop()
	o.write("north:a", 1, inspections("b", 3)...)
	if records := o.agree("", 5); records < 6 {
		t.Errorf("the tables have %d records", records)
	}
}
