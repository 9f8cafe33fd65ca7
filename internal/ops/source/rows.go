package source

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// beginWrites has a row that somebody has locked wait for a later round, and has each statement fail by itself.
const beginWrites = "BEGIN; SET LOCAL lock_timeout = '100ms'; SET LOCAL statement_timeout = '30s'; SET CONSTRAINTS ALL IMMEDIATE"

// A write is a change to one of the database's own rows.
type write struct {
	*candidate
	verb verb
	// version is the xmin that the row must have.
	version string
	// columns has values as the record has them, and locators has text for the columns of the parent or the space.
	columns, locators map[string]any
	// values are for the shadow.
	values values
}

type verb int

const (
	insert verb = iota
	update
	remove
)

// typed returns a relation named r, with some columns of a table, from a parameter that has them as JSON.
func typed(columns []*column, function string) string {
	var definitions []string
	for _, c := range columns {
		definitions = append(definitions, c.quoted()+" "+c.sqlType)
	}
	return fmt.Sprintf("%s($1::text::jsonb) r(%s)", function, strings.Join(definitions, ", "))
}

func joined(columns []*column, format, separator string) string {
	var parts []string
	for _, c := range columns {
		parts = append(parts, fmt.Sprintf(format, c.quoted()))
	}
	return strings.Join(parts, separator)
}

func (t *table) matchesKey() string { return joined(t.key, "t.%s = r.%[1]s", " AND ") }

// rowVersions returns the xmin of each row that a shadow says is there. Another id might not even fit the key's type.
func (r *session) rowVersions(ctx context.Context, keys []key) (map[key]string, error) {
	all, versions := shadows{}, map[key]string{}
	if err := r.loadShadows(ctx, all, keys); err != nil {
		return nil, err
	}
	for _, t := range r.tables {
		var wanted []map[string]any
		for _, k := range keys {
			if k.table == t.name && t.writesBack() && all[k].Values[lifeOf] == live {
				wanted = append(wanted, keyOf(t.key, k.id))
				wanted[len(wanted)-1]["$id"] = k.id
			}
		}
		if len(wanted) == 0 {
			continue
		}
		relation := typed(append(slices.Clip(t.key), &column{name: "$id", sqlType: "text"}), "jsonb_to_recordset")
		rows, _ := r.conn.Query(ctx, fmt.Sprintf(`SELECT r."$id", version FROM %s, LATERAL (SELECT t.xmin::text AS version FROM %s t WHERE %s OFFSET 0) found`,
			relation, t.name, t.matchesKey()), encode(wanted))
		var id, version string
		if _, err := pgx.ForEachRow(rows, []any{&id, &version}, func() error { versions[key{t.name, id}] = version; return nil }); err != nil {
			return nil, err
		}
	}
	return versions, nil
}

// statement returns SQL that gives a row if the write has taken effect. That has the columns of the key, as the stream will spell them.
func (w *write) statement(zone *time.Location) (sql string, args []any, _ error) {
	t, given := w.table, map[string]any{}
	for name, v := range w.columns {
		given[name] = t.column(name).spell(v, zone)
	}
	maps.Copy(given, w.locators)
	set := t.columns(slices.Sorted(maps.Keys(given)))
	key := keyOf(t.key, w.id)
	if key == nil {
		return "", nil, fmt.Errorf("its id is not the %d columns of the primary key, joined by commas", len(t.key))
	}
	maps.Copy(given, key)
	columns := t.columns(slices.Sorted(maps.Keys(given)))
	relation, isUnchanged := typed(columns, "jsonb_to_record"), t.matchesKey()+" AND t.xmin::text = $2"
	returning := " RETURNING ARRAY[" + joined(t.key, "format('%%s', t.%s)", ", ") + "]"
	switch w.verb {
	case insert:
		names := joined(columns, "%s", ", ")
		return fmt.Sprintf("INSERT INTO %s AS t (%s) SELECT %[2]s FROM %s ON CONFLICT (%s) DO NOTHING", t.name, names, relation, joined(t.key, "%s", ", ")) + returning, []any{encode(given)}, nil
	case update:
		sql = fmt.Sprintf("UPDATE %s t SET %s FROM %s WHERE %s", t.name, joined(set, "%s = r.%[1]s", ", "), relation, isUnchanged)
	case remove:
		sql = fmt.Sprintf("DELETE FROM %s t USING %s WHERE %s", t.name, relation, isUnchanged)
	}
	return sql + returning, []any{encode(given), w.version}, nil
}

// spell returns a field's value as JSON from which PostgreSQL makes the column's.
func (c *column) spell(v any, zone *time.Location) any {
	text, isText := v.(string)
	if data, err := base64.StdEncoding.DecodeString(text); isText && err == nil && c.fieldType.Kind == schema.Bytes && c.oid == pgtype.ByteaOID {
		return `\x` + hex.EncodeToString(data)
	} else if t, err := time.Parse(time.RFC3339, text); err == nil && c.fieldType.Kind == schema.Timestamp && c.oid == pgtype.TimestampOID {
		return t.In(zone).Format("2006-01-02T15:04:05.999999999")
	}
	return v
}

// A rowRefusal is an error for which the write of one row may be to blame.
type rowRefusal struct{ error }

// writeRows returns the problems of the writes that took no effect. It writes all in one transaction, unless the database refuses some.
func (r *session) writeRows(ctx context.Context, writes []*write) (problems []problem, _ error) {
	if len(writes) == 0 {
		return nil, nil
	}
	missed, err := r.writeTogether(ctx, writes)
	if _, isRefused := errors.AsType[rowRefusal](err); !isRefused {
		for _, w := range missed {
			reason := w.whyMissed()
			problems = append(problems, w.waits(reason))
		}
		return problems, err
	} else if len(writes) == 1 {
		return []problem{writes[0].waits("the database refuses the record: " + err.Error())}, nil
	}
	problems, err = r.writeRows(ctx, writes[:len(writes)/2])
	if err != nil {
		return nil, err
	}
	others, err := r.writeRows(ctx, writes[len(writes)/2:])
	return append(problems, others...), err
}

// whyMissed is the reason for a write that changed no row. Most often the row has just changed, and the next try succeeds.
func (w *write) whyMissed() string {
	if w.changed.Misses++; w.changed.Misses <= maxQuietMisses {
		return ""
	}
	return "the record cannot be written: its row keeps changing, or a trigger skips the write"
}

const maxQuietMisses = 5

func (r *session) writeTogether(ctx context.Context, writes []*write) (missed []*write, err error) {
	tx, err := r.conn.BeginTx(ctx, pgx.TxOptions{BeginQuery: beginWrites})
	if err != nil {
		return nil, err
	}
	defer func() { _ = tx.Rollback(ctx) }() // it does nothing after a commit, and closes the connection if it fails
	var statements pgx.Batch
	var done []*write
	for _, w := range writes {
		sql, args, err := w.statement(r.Zone)
		if err != nil {
			return nil, rowRefusal{err}
		}
		statements.Queue(sql, args...).QueryRow(func(row pgx.Row) error {
			var key []string
			if err := row.Scan(&key); err == pgx.ErrNoRows {
				missed = append(missed, w)
				return nil
			} else if err != nil {
				return err
			} else if id := w.table.idOfKey(key); id != w.id {
				return rowRefusal{fmt.Errorf("it would store the id as %.80q", id)}
			}
			done = append(done, w)
			return nil
		})
	}
	if err := tx.SendBatch(ctx, &statements).Close(); err != nil {
		return nil, blame(err)
	}
	c := r.begin()
	c.saveWritten(done)
	if err := c.do(ctx); err != nil {
		return nil, err
	}
	return missed, tx.Commit(ctx)
}

func (t *table) idOfKey(key []string) string {
	texts := map[string]*string{}
	for i, c := range t.key {
		texts[c.name] = &key[i]
	}
	return idOf(t.key, texts)
}

// blame marks any error of a statement that has left the connection whole.
func blame(err error) error {
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.SeverityUnlocalized == "ERROR" {
		return rowRefusal{errors.New(failure.Message)}
	}
	return err
}

// saveWritten gives the shadows the records' values, so that the stream brings as changes only what the database has made of those.
// It leaves a move to the stream, which puts it in the journal.
func (c *commit) saveWritten(writes []*write) {
	all := shadows{}
	var keys []key
	var spaces []string
	var positions []uint64
	for _, w := range writes {
		s := *w.shadow
		s.Values = maps.Clone(s.Values)
		if maps.Copy(s.Values, w.values); w.verb == update && w.table.parent == nil && len(w.locators) > 0 {
			s.Arrived = w.space
		}
		all[w.key], keys, spaces, positions = &s, append(keys, w.key), append(spaces, w.changed.Space), append(positions, w.changed.Position)
	}
	c.saveShadows(all, keys)
	tables, ids := columnsOf(keys)
	c.queue(`INSERT INTO @.written SELECT * FROM unnest($1::text[], $2::text[], $3::text[], $4::bigint[])
		ON CONFLICT ("table", id) DO UPDATE SET space = excluded.space, position = excluded.position`, tables, ids, spaces, positions)
}
