package source

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// A mark is how a table was stored and published when it was last copied.
type mark struct {
	Files       string `json:"files"`
	Publication string `json:"publication"`
	// Labels is a hash of those of its enums.
	Labels uint64 `json:"labels,omitempty"`
}

func (t *table) mark() mark {
	m := mark{Files: t.files, Publication: t.publication}
	for _, c := range t.used {
		if c.labels != "" {
			m.Labels = xxh3.HashStringSeed(c.labels, m.Labels)
		}
	}
	return m
}

// marks has them by collection.
func (m mapping) marks() map[string]mark {
	marks := map[string]mark{}
	for _, t := range m {
		marks[t.shape.Name] = t.mark()
	}
	return marks
}

// markUnpublished gives an empty mark to each table that has records and no mark, if it is not published: the slot may lack its TRUNCATE.
func (r *session) markUnpublished(ctx context.Context) error {
	if r.state.Confirmed == 0 {
		return nil
	}
	marks := map[string]mark{}
	for _, t := range r.tables {
		if t.publication != "" {
			continue
		} else if hadRows, err := r.hadRows(ctx, t); err != nil {
			return err
		} else if hadRows {
			marks[t.shape.Name] = mark{}
		}
	}
	if maps.Copy(marks, r.state.Marks); len(marks) == len(r.state.Marks) {
		return nil
	}
	r.state.Marks = marks
	return r.saveOrCreate(ctx)
}

// hadRows reports whether the shadows have any row of a table.
func (db *store) hadRows(ctx context.Context, t *table) (hadRows bool, _ error) {
	err := db.conn.QueryRow(ctx, db.sql(`SELECT EXISTS (SELECT FROM @.shadows WHERE "table" = $1 AND strpos(data, $2) > 0)`), t.name, liveInJSON).Scan(&hadRows)
	return hadRows, err
}

// checkCopy tries all that a copy needs of either side, and changes nothing.
func (r *session) checkCopy(ctx context.Context) error {
	for _, t := range r.tables {
		if _, err := r.conn.Exec(ctx, t.selectUsed()+" LIMIT 0"); isFinal(err) {
			return refuse("%v. The source must be able to read every row of %s, so grant it SELECT, and BYPASSRLS if that has row-level security", err, t.name)
		} else if err != nil {
			return err
		}
	}
	if _, err := r.heads(ctx); err != nil {
		return err
	}
	return r.checkRoomForSlot(ctx)
}

func (t *table) selectUsed() string {
	return "SELECT " + joined(t.used, "%s", ", ") + " FROM " + t.name
}

// copyTables sends whatever differs between the shadows and the tables as they were at one point of the stream, which then goes on from there.
// If it is cut short it begins again, and the rows that it had sent then make no difference.
func (r *session) copyTables(ctx context.Context) error {
	r.Observer.Say("copying " + strings.Join(r.tables.names(), ", "))
	heads, err := r.heads(ctx)
	if err != nil {
		return err
	} else if err := r.skipEarlierEdits(ctx, heads); err != nil {
		return err
	} else if err := r.noteForgotten(ctx, heads); err != nil {
		return err
	} else if err := r.findRecords(ctx, slices.Sorted(maps.Keys(heads))); err != nil {
		return err
	}
	c := copying{session: r, seen: map[xxh3.Uint128]bool{}}
	for _, stage := range []func(context.Context) error{c.open, c.findSwaps, c.lock, c.count, c.copyAll, c.unlock, c.removeAllOthers} {
		if err := stage(ctx); err != nil {
			return err
		}
	}
	r.state.NewSums, r.state.Twins, r.swaps = nil, nil, swaps{}
	if err := r.compareAfterCopy(ctx, slices.Sorted(maps.Keys(heads))); err != nil {
		return err
	} else if err := r.findDeleted(ctx, slices.Sorted(maps.Keys(heads))); err != nil {
		return err
	}
	r.state.Signature, r.state.Marks, r.state.WrittenBack, r.state.IsCopied = r.tables.signature(), r.tables.marks(), r.tables.writtenBack(), true
	r.state.Confirmed, r.state.Place, r.state.Copied, r.found = c.point, place{}, c.snapshot, nil
	return r.saveNow(ctx)
}

// heads returns the cursor at the present end of each space that the tables can name.
func (r *session) heads(ctx context.Context) (map[string]string, error) {
	heads := map[string]string{}
	for line, err := range r.Client.Events(ctx, model.Follow{Feed: model.Feed{Version: r.Version, Spaces: r.tables.patterns()}, Heads: true}) {
		if err != nil {
			return nil, err
		} else if line.Cursor != "" {
			heads[line.Space] = line.Cursor
		}
	}
	return heads, nil
}

// skipEarlierEdits has write-back begin at the present end of each space, if nothing has been sent yet.
func (r *session) skipEarlierEdits(ctx context.Context, heads map[string]string) error {
	if r.state.Epoch != 0 {
		return nil
	}
	for name, cursor := range heads {
		r.space(name).Cursor, r.space(name).IsOlder = cursor, true
	}
	epoch, err := r.epoch(ctx)
	if err != nil {
		return err
	}
	r.state.Epoch = epoch
	c := r.begin()
	c.saveSpaces(slices.Sorted(maps.Keys(heads)))
	c.saveState()
	return c.do(ctx)
}

func (m mapping) checkTruncate(message *pglogrepl.TruncateMessage) error {
	if t := m.find(func(t *table) bool { return slices.Contains(message.RelationIDs, t.oid) }); t != nil {
		return errTruncated(t, "has been truncated")
	}
	return nil
}

func errTruncated(t *table, how string) error {
	return refuse("%s %s. Once it has the rows that it should, start once with --copy-again, which deletes the records of all others", t.name, how)
}

// A copying is one reading of the tables. It takes a row's absence for a delete only on two proofs: that its snapshot sees the table's
// present files, and that no TRUNCATE has come since the operator last accepted the tables.
type copying struct {
	*session
	// point is where the stream will go on. The snapshot stands there if a slot has made it, and is set otherwise.
	point    pglogrepl.LSN
	snapshot *snapshot
	// isWhole says that the stream has been read up to the snapshot.
	isWhole     bool
	rows, total uint64
	// seen has a hash of each row's key.
	seen map[xxh3.Uint128]bool
}

func hashOf(t *table, id string) xxh3.Uint128 { return xxh3.HashString128Seed(id, uint64(t.oid)) }

func (c *copying) open(ctx context.Context) (err error) {
	if c.streamsOpenTransactions() {
		if err := c.takeOrdinarySnapshot(ctx); err != nil || c.snapshot != nil {
			return err
		}
	}
	if c.point, err = c.takeSnapshot(ctx); err != nil {
		return err
	} else if c.state.Confirmed != 0 {
		c.isWhole, err = c.checkNoneTruncated(ctx, c.point)
		return err
	}
	c.state.Confirmed, c.state.System, c.state.Marks = c.point, c.system, c.tables.marks()
	return c.saveNow(ctx)
}

// lock keeps the tables from being rewritten, and checks that none has been since it was mapped: to an older snapshot it would look empty.
// It gives up long before PostgreSQL would end somebody's transaction for a deadlock.
func (c *copying) lock(ctx context.Context) error {
	statements := []string{"SET LOCAL lock_timeout = '100ms'"}
	for _, t := range c.tables {
		statements = append(statements, t.selectUsed()+" LIMIT 0")
	}
	if _, err := c.stream.exec(ctx, strings.Join(statements, "; ")).ReadAll(); err != nil {
		return fmt.Errorf("waiting to read the tables: %w", err)
	}
	return c.checkLocked(ctx)
}

// checkLocked checks the tables from the other connection, which must not wait: whoever is ahead of it may be waiting for the copy.
func (c *copying) checkLocked(ctx context.Context) error {
	if _, err := c.conn.Exec(ctx, "SET lock_timeout = '100ms'"); err != nil {
		return err
	}
	err := c.checkTables(ctx)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == lockNotAvailable {
		return errGaveWay
	} else if err == nil {
		_, err = c.conn.Exec(ctx, "RESET lock_timeout")
	}
	return err
}

const lockNotAvailable = "55P03"

var errGaveWay = errors.New("a change to the tables is waiting for the source's copy, which gives way and begins again")

// giveWay ends the copy if somebody waits for its locks, since all other users of that table then wait too.
func (c *copying) giveWay(ctx context.Context) error {
	var isInTheWay bool
	err := c.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND $1 = ANY(pg_blocking_pids(pid)))", int32(c.stream.conn.PID())).Scan(&isInTheWay)
	if err == nil && isInTheWay {
		return errGaveWay
	}
	return err
}

// hasNewFiles reports whether a table may have been truncated, rewritten or replaced since it was last copied.
func (c *copying) hasNewFiles(t *table) bool { return c.state.Marks[t.shape.Name].Files != t.files }

// count also stops at a table whose partitions have left it with no rows, since the stream does not show when each is truncated.
func (c *copying) count(ctx context.Context) error {
	for _, t := range c.tables {
		results, err := c.stream.exec(ctx, "SELECT count(*) FROM "+t.name).ReadAll()
		if err != nil {
			return err
		}
		count, _ := strconv.ParseUint(string(results[0].Rows[0][0]), 10, 64)
		if c.total += count; count > 0 || !t.hasPartitions || !c.hasNewFiles(t) {
			continue
		}
		if hadRows, err := c.hadRows(ctx, t); err != nil {
			return err
		} else if hadRows {
			return errTruncated(t, "has been truncated or emptied")
		}
	}
	return nil
}

func (c *copying) copyAll(ctx context.Context) error {
	for _, t := range c.tables {
		if err := c.copyRows(ctx, t); err != nil {
			return err
		}
	}
	return nil
}

func (c *copying) copyRows(ctx context.Context, t *table) error {
	results := c.stream.exec(ctx, t.selectUsed())
	var events []event
	size := 0
	for results.NextResult() {
		for rows := results.ResultReader(); rows.NextRow(); {
			row := make([]cell, len(t.used))
			for i, data := range rows.Values() {
				if size += len(data); data != nil {
					row[i] = c.stream.cellOf(data)
				}
			}
			e := event{table: t, action: stored, id: t.idIn(row), row: row, transaction: c.rows / rowsInAnEdit}
			events, c.seen[hashOf(t, e.id)] = append(events, e), true
			if c.rows++; len(events) < batchRows && size < batchBytes {
				continue
			} else if err := c.sendRows(ctx, events); err != nil {
				return err
			}
			events, size = nil, 0
		}
	}
	if err := results.Close(); err != nil {
		return err
	}
	return c.sendRows(ctx, events)
}

func (c *copying) sendRows(ctx context.Context, events []event) error {
	if err := c.send(ctx, events); err != nil {
		return err
	}
	err := c.giveWay(ctx)
	c.Observer.Copied(c.rows, c.total)
	return err
}

// rowsInAnEdit is how many rows of a copy are sent together, if they are of one space.
const rowsInAnEdit = 256

// unlock checks the tables once more, since a partition can be attached or detached in spite of the locks, and releases them.
func (c *copying) unlock(ctx context.Context) error {
	if err := c.checkLocked(ctx); err != nil {
		return err
	} else if err := c.stream.exec(ctx, "COMMIT").Close(); err != nil || c.state.Confirmed == c.point {
		return err
	}
	return pglogrepl.DropReplicationSlot(ctx, c.stream.conn, c.snapshotSlot(), pglogrepl.DropReplicationSlotOptions{})
}

func (c *copying) removeAllOthers(ctx context.Context) error {
	for _, t := range slices.Backward(c.tables) {
		if err := c.removeOthers(ctx, t); err != nil {
			return err
		}
	}
	return nil
}

// mayBeTruncated reports whether a table has new files from a time of which the stream cannot tell. Release 0.4 kept no marks.
func (c *copying) mayBeTruncated(t *table) bool {
	last, isMarked := c.state.Marks[t.shape.Name]
	return c.hasNewFiles(t) && (!c.isWhole || isMarked && last.Publication != t.publication)
}

// removeOthers deletes the records whose rows were not there.
func (c *copying) removeOthers(ctx context.Context, t *table) error {
	for after := (*string)(nil); ; {
		rows, _ := c.conn.Query(ctx, c.sql(`SELECT id FROM @.shadows WHERE "table" = $1 AND id >= coalesce($2, '') AND id IS DISTINCT FROM $2 AND strpos(data, $3) > 0
			ORDER BY id LIMIT $4`), t.name, after, liveInJSON, batchRows)
		ids, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil || len(ids) == 0 {
			return err
		}
		var events []event
		for i, stored := range ids {
			if id := idFromStored(stored); !c.seen[hashOf(t, id)] {
				events = append(events, event{table: t, action: removed, id: id, transaction: uint64(i)})
			}
		}
		if after = &ids[len(ids)-1]; len(events) == 0 {
			continue
		} else if c.mayBeTruncated(t) {
			return errTruncated(t, "lacks some of its rows, and may have been truncated or replaced while it was not published")
		} else if err := c.send(ctx, events); err != nil {
			return err
		}
	}
}
