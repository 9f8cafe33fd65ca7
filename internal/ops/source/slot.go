package source

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// checkSlot proves that the slot has every change after [state.Confirmed]. The source stores each position before it confirms that,
// so a slot that is further on has been made again, or advanced by somebody else.
func (r *session) checkSlot(ctx context.Context) error {
	var isWhole bool
	err := r.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_replication_slots
		WHERE slot_name = $1 AND wal_status <> 'lost' AND confirmed_flush_lsn <= $2::text::pg_lsn)`, r.slot, r.state.Confirmed.String()).Scan(&isWhole)
	if err == nil && (!isWhole || r.state.System != r.system) {
		return refuse("the replication slot %s has been dropped, made again or advanced, or has lost its WAL, as happens after a failover or beyond max_slot_wal_keep_size. "+
			"Start once with --copy-again, which sends whatever has changed meanwhile", r.slot)
	}
	return err
}

// snapshotSlot names the slot that a comparison makes for the sake of its snapshot.
func (r *session) snapshotSlot() string { return r.slot + "_new" }

func (r *session) checkRoomForSlot(ctx context.Context) error {
	replaced := r.snapshotSlot()
	if r.state.Confirmed == 0 {
		replaced = r.slot
	}
	var hasRoom bool
	err := r.conn.QueryRow(ctx, "SELECT count(*) < current_setting('max_replication_slots')::int FROM pg_replication_slots WHERE slot_name <> $1", replaced).Scan(&hasRoom)
	if err == nil && !hasRoom {
		return refuse("the source needs a free replication slot to read the tables. Drop one that is not used, or raise max_replication_slots")
	}
	return err
}

const beginCopy = "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ"

// takeSnapshot begins a transaction on the stream's connection, and returns the point in the stream that it sees.
// A slot that has been followed stays, since only that can tell whether a table was truncated before this point.
func (r *session) takeSnapshot(ctx context.Context) (pglogrepl.LSN, error) {
	name, isFirst := r.snapshotSlot(), r.state.Confirmed == 0
	if isFirst {
		name = r.slot
		if _, err := r.conn.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1", r.slot); err != nil {
			return 0, err
		}
	}
	if err := r.stream.conn.Exec(ctx, beginCopy).Close(); err != nil {
		return 0, err
	}
	options := pglogrepl.CreateReplicationSlotOptions{Mode: pglogrepl.LogicalReplication, SnapshotAction: "USE_SNAPSHOT", Temporary: !isFirst}
	made, err := pglogrepl.CreateReplicationSlot(ctx, r.stream.conn, name, "pgoutput", options)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == "42710" { // which is no mistake of the operator's
		return 0, fmt.Errorf("waiting for an earlier connection to end, since that has the slot %s", name)
	} else if err != nil {
		return 0, fmt.Errorf("making the replication slot: %w", err)
	}
	return pglogrepl.ParseLSN(made.ConsistentPoint)
}

const (
	useEncoding = "SELECT set_config('client_encoding', $1, true)"
	// slotChanges are the messages that a slot has up to a point, for a publication.
	slotChanges = "pg_logical_slot_peek_binary_changes($1, $2::text::pg_lsn, NULL, 'proto_version', '1', 'publication_names', $3)"
)

// checkNoneTruncated reads the slot up to a point, and leaves it where the source has stored. It reports whether all of that could be read.
func (r *session) checkNoneTruncated(ctx context.Context, upTo pglogrepl.LSN) (isWhole bool, _ error) {
	var statements pgx.Batch
	var messages [][]byte
	statements.Queue(useEncoding, r.charset) // so that no row need be converted
	statements.Queue("SELECT pg_replication_slot_advance($1, $2::text::pg_lsn)", r.slot, r.state.Confirmed.String())
	statements.Queue("SELECT ARRAY(SELECT data FROM "+slotChanges+" WHERE get_byte(data, 0) = ascii('T'))", r.slot, upTo.String(), r.Name).
		QueryRow(func(row pgx.Row) error { return row.Scan(&messages) })
	err := r.conn.SendBatch(ctx, &statements).Close()
	// The publication was missing for a while, or the changes would pass temp_file_limit.
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && (failure.Code == "42704" || failure.Code == "53400") {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for _, data := range messages {
		message, err := pglogrepl.Parse(data)
		if err != nil {
			return false, err
		} else if err := r.tables.checkTruncate(message.(*pglogrepl.TruncateMessage)); err != nil {
			return false, err
		}
	}
	return true, nil
}
