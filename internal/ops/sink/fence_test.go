package sink

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/postgres"
)

func TestASinkThatHasLostItsLockCommitsNothing(t *testing.T) {
	t.Parallel()
	server := must.Get(postgres.Start("fsync=off"))
	t.Cleanup(func() { _ = server.Close() })
	config := must.Get(pgx.ParseConfig(must.Get(server.NewDatabase(t.Context()))))
	locked := func() *database {
		db := &database{conns: []*pgx.Conn{must.Get(pgx.ConnectConfig(t.Context(), config))}}
		t.Cleanup(db.close)
		must.Do(t, db.lock(t.Context(), config))
		return db
	}
	commit := func(db *database) error {
		return pgx.BeginTxFunc(t.Context(), db.conns[0], db.fenced(), func(pgx.Tx) error { return nil })
	}
	first := locked()
	must.Do(t, commit(first))
	must.Get(first.guard.Exec(t.Context(), "ROLLBACK"))
	must.Do(t, commit(locked()))
	if err := commit(first); err == nil || !strings.Contains(err.Error(), "lost its lock") {
		t.Errorf("got %v", err)
	}
}
