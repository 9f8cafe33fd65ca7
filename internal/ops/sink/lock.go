package sink

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/zeebo/xxh3"
)

// Behind a pooler in transaction mode, whatever outlasts a transaction is left to the pool's other clients. So the sink's
// settings and locks all belong to transactions. One of those, the guard, stays open for the whole run. It writes
// nothing and holds no snapshot, so it delays no vacuum. It holds two advisory locks:
//
//   - The schema's, which keeps other sinks out.
//   - The run's own, by which each writing transaction checks that the guard is still there.
//
// A writing transaction first takes a share of a third lock. A new sink waits for that before it reads the cursors.

// begin keeps to the primary keys, however small the tables are by their statistics. It also lets
// the server notice within a minute that a sink's machine has gone, and so release its locks.
const begin = `BEGIN ISOLATION LEVEL READ COMMITTED;
	SET LOCAL enable_seqscan = off; SET LOCAL jit = off; SET LOCAL lock_timeout = 0; SET LOCAL statement_timeout = 0;
	SET LOCAL idle_in_transaction_session_timeout = 0;
	SET LOCAL tcp_keepalives_idle = 30; SET LOCAL tcp_keepalives_interval = 10; SET LOCAL tcp_keepalives_count = 3`

// The locks of a schema.
const guardLock, writeLock = 0, 1

// poolTimeout is how long a pooler may take to find a connection besides the guard's.
const poolTimeout = 5 * time.Second

func lockKey(schema string, lock int) int64 {
	return int64(xxh3.HashString(fmt.Sprint("shapeshift sink ", lock, " ", schema)))
}

// lock opens the guard, and waits for the commits that an earlier sink has left in flight.
func (db *database) lock(ctx context.Context, config *pgx.ConnConfig) (err error) {
	if db.guard, err = pgx.ConnectConfig(ctx, config); err != nil {
		return err
	} else if _, err := db.guard.Exec(ctx, begin); err != nil {
		return err
	}
	var free bool // the simple protocol leaves no portal open, which would keep its snapshot
	err = db.guard.QueryRow(ctx, "SELECT pg_try_advisory_xact_lock($1)", pgx.QueryExecModeSimpleProtocol, lockKey(db.schema, guardLock)).Scan(&free)
	if err != nil {
		return err
	} else if !free {
		return fmt.Errorf("another sink is writing to the schema %s", db.schema)
	}
	db.runKey = rand.Int64() // after a savepoint, its lock is released before the schema's
	if _, err := db.guard.Exec(ctx, fmt.Sprintf("SAVEPOINT run; SELECT pg_advisory_xact_lock(%d)", db.runKey)); err != nil {
		return err
	}
	probe, cancel := context.WithTimeout(ctx, poolTimeout)
	defer cancel()
	for _, conn := range db.conns {
		if err := conn.Ping(probe); err != nil {
			return fmt.Errorf("a further connection does not answer, and the sink needs a pool of at least two, or of %d in session mode: %w", writers+1, err)
		}
	}
	_, err = db.conns[0].Exec(ctx, fmt.Sprintf("%s; SELECT pg_advisory_xact_lock(%d); COMMIT", begin, lockKey(db.schema, writeLock)))
	return err
}

// fenced begins a transaction, which fails if the sink has lost its lock.
func (db *database) fenced() pgx.TxOptions {
	return pgx.TxOptions{BeginQuery: fmt.Sprintf(`%s; DO $$ BEGIN
		PERFORM pg_advisory_xact_lock_shared(%d);
		IF pg_try_advisory_xact_lock_shared(%d) THEN RAISE 'the sink has lost its lock'; END IF;
	END $$`, begin, lockKey(db.schema, writeLock), db.runKey)}
}
