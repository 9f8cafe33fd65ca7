package source

import (
	"context"
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// A row is kept while the source cannot tell which side is right: a restore has lost edits that the row has, or a record had no row
// when the source began. Its line in the table of problems then stops a comparison from changing it. An edit still changes what it names.
// The line ends once the two sides agree. If an operator deletes it, the record is taken to be right.

// noteLosses lists the rows that have had edits written back which a space has lost. They keep their values, and the edits may return.
func (r *session) noteLosses(ctx context.Context, name string, kept model.Cursor) error {
	if r.space(name).Planned > 0 {
		if last, err := r.lastDecided(ctx, name); err != nil {
			return err
		} else if last < r.space(name).Decided {
			return errRestored
		}
	}
	shared := kept.Position
	if last, _ := model.ParseCursor(r.space(name).Cursor); shared > last.Position { // the log no longer shows where the two histories part
		shared = 0
	}
	if shared < r.space(name).ForgottenUpTo {
		if err := r.listDifferences(ctx, name); err != nil {
			return err
		}
	}
	keys, err := r.queryKeys(ctx, `SELECT "table", id FROM @.written WHERE space = $1 AND position > $2 AND "table" = ANY($3)`, name, shared, r.tables.names())
	all := shadows{}
	if err == nil {
		err = r.loadShadows(ctx, all, keys)
	}
	if err != nil {
		return err
	}
	var problems []problem
	found := leads{} // to end the lines of those that have lost nothing
	for _, k := range keys {
		problems, found[k] = append(problems, r.tables.named(k.table).lossOf(k, all[k])), lead{Space: name}
	}
	waits, err := r.waitsFor(ctx, found)
	if err != nil {
		return err
	}
	r.space(name).Cursor = kept.String()
	c := r.begin()
	r.keep(c, name, problems)
	c.queue("DELETE FROM @.written WHERE space = $1 AND position > $2", name, shared)
	c.saveSpaces([]string{name})
	r.report(c, waits)
	return c.do(ctx)
}

func (db *store) queryKeys(ctx context.Context, query string, args ...any) ([]key, error) {
	rows, _ := db.conn.Query(ctx, db.sql(query), args...)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (k key, err error) {
		err = row.Scan(&k.table, &k.id)
		return key{k.table, idFromStored(k.id)}, err
	})
}

// lossOf returns the line of a restored row. It has those of the row's values that write-back can change.
func (t *table) lossOf(k key, row *shadow) problem {
	some := values{lifeOf: row.Values[lifeOf]}
	if some[lifeOf] == live {
		some[t.placeName()] = row.Values[t.placeName()]
		for _, c := range t.used {
			if c.isWrittenBack {
				some[c.path] = row.Values[c.path]
			}
		}
	}
	return problem{k, restored, "a restore has lost edits that the row has. They come back when their devices do", encode(some)}
}

// placeName returns the name of the value that says where a row is.
func (t *table) placeName() string {
	if t.parent == nil {
		return spaceOf
	}
	return parentOf
}

// keep reports lines that keep rows of one space, and notes them, so that it is seen when one is deleted.
func (r *session) keep(c *commit, space string, lines []problem) {
	if len(lines) == 0 {
		return
	}
	var keys []key
	for _, p := range lines {
		keys = append(keys, p.key)
	}
	tables, ids := c.columnsOf(keys)
	r.report(c, lines)
	c.queue(`INSERT INTO @.kept SELECT DISTINCT *, $3::text FROM unnest($1::text[], $2::text[]) k ON CONFLICT ("table", id) DO UPDATE SET space = excluded.space`, tables, ids, space)
}

// releaseKept has write-back look at the rows whose lines are gone.
func (r *session) releaseKept(ctx context.Context) error {
	_, err := r.conn.Exec(ctx, r.sql(`WITH released AS (
			DELETE FROM @.kept k WHERE NOT EXISTS (SELECT FROM @.problems p WHERE (p."table", p.id) = (k."table", k.id) AND kind IN ($1, $2)) RETURNING *
		)
		INSERT INTO @.problems ("table", id, kind, reason, detail, retry) SELECT "table", id, $3, '', jsonb_build_object('space', space), now() FROM released
		ON CONFLICT ("table", id, kind) DO UPDATE SET retry = now()`), restored, noRow, toDatabase)
	return err
}

// stillLost returns those of the values in a restored row's line that its record does not have again.
func (c *candidate) stillLost() values {
	lost := maps.Clone(c.lost)
	if c.lost[lifeOf] == gone && c.Record == nil {
		return nil
	} else if c.lost[lifeOf] == gone || c.Record == nil {
		return lost
	}
	delete(lost, lifeOf)
	if lost[spaceOf] == c.Space || c.shadow.Values[spaceOf] == c.Space {
		delete(lost, spaceOf)
	}
	if c.table.shape.List == nil || c.listedIn == lost[parentOf] {
		delete(lost, parentOf)
	}
	for _, column := range c.table.used {
		v := valueAt(c.Record, column.path)
		if c.table.isSum(column.path) && c.hasReached(column.path) || !c.table.isSum(column.path) && column.isSame(lost[column.path], v, c.zone) {
			delete(lost, column.path)
		}
	}
	return lost
}

// hasReached reports whether a record's sum has come to its row's, or an edit has taken it beyond that, in the direction in which the field
// last moved the row's. Until then some device is still away, and to write the sum would take the row back.
func (c *candidate) hasReached(path string) bool {
	row, record := figure(c.shadow.Values[path]), figure(valueAt(c.Record, path))
	return record == row || c.lead.names(path) && (record < row) == c.shadow.Falls[path]
}
