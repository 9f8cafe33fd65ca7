package source

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// copyTables makes a new slot, and sends whatever differs between the shadows and the tables as they were at its start.
// If it is cut short it begins again, and the rows that it had sent then make no difference.
func (r *session) copyTables(ctx context.Context, s *stream) error {
	r.Observer.Say("copying " + strings.Join(r.tables.names(), ", "))
	heads, err := r.heads(ctx)
	if err != nil {
		return err
	} else if err := r.skipEarlierEdits(ctx, heads); err != nil {
		return err
	} else if err := r.findRecords(ctx, slices.Sorted(maps.Keys(heads))); err != nil {
		return err
	} else if err := r.publish(ctx); err != nil {
		return err
	} else if _, err := r.conn.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1", r.slot); err != nil {
		return err
	} else if err := s.conn.Exec(ctx, "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").Close(); err != nil {
		return err
	}
	options := pglogrepl.CreateReplicationSlotOptions{Mode: pglogrepl.LogicalReplication, SnapshotAction: "USE_SNAPSHOT"}
	if _, err := pglogrepl.CreateReplicationSlot(ctx, s.conn, r.slot, "pgoutput", options); err != nil {
		return fmt.Errorf("making the replication slot: %w", err)
	}
	c := copying{session: r, stream: s, seen: map[xxh3.Uint128]bool{}}
	if err := c.count(ctx); err != nil {
		return err
	}
	for _, t := range r.tables {
		if err := c.copyRows(ctx, t); err != nil {
			return err
		}
	}
	for _, t := range slices.Backward(r.tables) {
		if err := c.removeOthers(ctx, t); err != nil {
			return err
		}
	}
	if err := s.conn.Exec(ctx, "COMMIT").Close(); err != nil {
		return err
	}
	r.state.IsCopied, r.state.Place, r.found = true, place{}, nil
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
		r.space(name).Cursor = cursor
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

// isPublished reports whether the publication has every change to just these tables. PostgreSQL 14 has no column for row filters.
func (r *session) isPublished(ctx context.Context) (bool, error) {
	var published []string
	err := r.conn.QueryRow(ctx, `SELECT ARRAY(SELECT format('%I.%I', schemaname, tablename) FROM pg_publication_tables t
			WHERE t.pubname = p.pubname AND to_jsonb(t) ->> 'rowfilter' IS NULL)
		FROM pg_publication p WHERE pubname = $1 AND pubviaroot AND pubinsert AND pubupdate AND pubdelete AND pubtruncate`, r.Name).Scan(&published)
	if err == pgx.ErrNoRows {
		return false, nil
	}
	return slices.Equal(slices.Sorted(slices.Values(published)), slices.Sorted(slices.Values(r.tables.names()))), err
}

// checkNoneEmptied keeps a copy that nobody has asked for from deleting all of a table's records, as after a TRUNCATE that it would skip.
func (r *session) checkNoneEmptied(ctx context.Context) error {
	for _, t := range r.tables {
		var isEmptied bool
		query := r.sql(`SELECT EXISTS (SELECT FROM @.shadows WHERE "table" = $1 AND strpos(data, $2) > 0)`) + " AND NOT EXISTS (SELECT FROM " + t.name + ")"
		if err := r.conn.QueryRow(ctx, query, t.name, encode(lifeOf)+":"+encode(live)).Scan(&isEmptied); err != nil {
			return err
		} else if isEmptied {
			return errTruncated(t)
		}
	}
	return nil
}

func errTruncated(t *table) error {
	return refuse("%s has been truncated or emptied. Once it has the rows that it should, start once with --copy-again, which deletes the records of all others", t.name)
}

// publish leaves alone a publication that will do, so that the tables' owner can make it for the source.
func (r *session) publish(ctx context.Context) error {
	isPublished, err := r.isPublished(ctx)
	if err != nil || isPublished {
		return err
	}
	statement := fmt.Sprintf("DROP PUBLICATION IF EXISTS %s; CREATE PUBLICATION %[1]s FOR TABLE %s WITH (publish_via_partition_root)", r.schema, strings.Join(r.tables.names(), ", "))
	if _, err = r.conn.Exec(ctx, statement); isFinal(err) {
		return refuse("%v. Have the tables' owner run: %s", err, statement)
	}
	return err
}

// A copying is one reading of the tables.
type copying struct {
	*session
	stream      *stream
	rows, total uint64
	// seen has a hash of each row's key.
	seen map[xxh3.Uint128]bool
}

func hashOf(t *table, id string) xxh3.Uint128 { return xxh3.HashString128Seed(id, uint64(t.oid)) }

func (c *copying) count(ctx context.Context) error {
	for _, t := range c.tables {
		results, err := c.stream.conn.Exec(ctx, "SELECT count(*) FROM "+t.name).ReadAll()
		if err != nil {
			return err
		}
		count, _ := strconv.ParseUint(string(results[0].Rows[0][0]), 10, 64)
		c.total += count
	}
	return nil
}

func (c *copying) copyRows(ctx context.Context, t *table) error {
	var names []string
	for _, column := range t.used {
		names = append(names, column.quoted())
	}
	results := c.stream.conn.Exec(ctx, fmt.Sprintf("SELECT %s FROM %s", strings.Join(names, ", "), t.name))
	var events []event
	size := 0
	for results.NextResult() {
		for rows := results.ResultReader(); rows.NextRow(); {
			row := make([]cell, len(t.used))
			for i, data := range rows.Values() {
				if size += len(data); data != nil {
					row[i].text = new(string(data))
				}
			}
			e := event{table: t, action: stored, id: t.idIn(row), row: row, transaction: c.rows / rowsInAnEdit}
			events, c.seen[hashOf(t, e.id)] = append(events, e), true
			if c.rows++; len(events) < batchRows && size < batchBytes {
				continue
			} else if err := c.send(ctx, events); err != nil {
				return err
			}
			c.Observer.Copied(c.rows, c.total)
			events, size = nil, 0
		}
	}
	if err := results.Close(); err != nil {
		return err
	} else if err := c.send(ctx, events); err != nil {
		return err
	}
	c.Observer.Copied(c.rows, c.total)
	return nil
}

// rowsInAnEdit is how many rows of a copy are sent together, if they are of one space.
const rowsInAnEdit = 256

// removeOthers deletes the records whose rows were not there.
func (c *copying) removeOthers(ctx context.Context, t *table) error {
	for after := (*string)(nil); ; {
		rows, _ := c.conn.Query(ctx, c.sql(`SELECT id FROM @.shadows WHERE "table" = $1 AND id >= coalesce($2, '') AND id IS DISTINCT FROM $2 ORDER BY id LIMIT $3`), t.name, after, batchRows)
		ids, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil || len(ids) == 0 {
			return err
		}
		var events []event
		for i, id := range ids {
			if !c.seen[hashOf(t, id)] {
				events = append(events, event{table: t, action: removed, id: id, transaction: uint64(i)})
			}
		}
		if after = &ids[len(ids)-1]; len(events) == 0 {
			continue
		} else if err := c.send(ctx, events); err != nil {
			return err
		}
	}
}
