package source

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// A problem is a row that differs from its record. Operators read them in the table of problems.
type problem struct {
	key
	kind problemKind
	// reason is empty if the row only waits for its next turn.
	reason, detail string
}

type problemKind string

const (
	// toCluster: the cluster has not taken a change. The shadow holds what it has instead, and the change is tried again.
	toCluster problemKind = "to_cluster"
	// toDatabase: the database has not taken a change, and it is tried again. The detail is a [lead].
	toDatabase problemKind = "to_database"
	// undecided: the cluster holds an edit until a rule is mended, or another held edit is applied. Write-back waits for that.
	undecided problemKind = "undecided"
	// deleted: the record has been deleted, and its row has not.
	deleted problemKind = "deleted"
	// restored: a restore has lost edits that had been written back. The detail has the values that the row then had.
	restored problemKind = "restored"
	// noRow: the record had no row when the source began, so either that was deleted, or the record was made in the field.
	noRow problemKind = "no_row"
	// moved: the row and the record were given different spaces at once, and the row's has won.
	moved problemKind = "moved"
)

// A row is tried again at once, and then after a pause that doubles from firstRetry up to lastRetry, in seconds.
const firstRetry, lastRetry = 0.5, 900

// maxTold bounds the problems of one commit that are told one by one.
const maxTold = 10

// report stores some problems, and tells of those that are new.
func (r *session) report(c *commit, problems []problem) {
	if len(problems) == 0 {
		return
	}
	var tables, ids, kinds, reasons, details []string
	for _, p := range problems {
		tables, ids, kinds = append(tables, p.table), append(ids, c.charset.storedID(p.id)), append(kinds, string(p.kind))
		reasons, details = append(reasons, c.charset.fit(p.reason)), append(details, c.charset.fit(p.detail))
	}
	c.Queue(c.sql(`WITH given AS (
			SELECT DISTINCT ON (name, id, kind) * FROM unnest($1::text[], $2::text[], $3::text[], $4::text[], $5::text[]) p(name, id, kind, reason, detail)
		), stored AS (
			INSERT INTO @.problems AS p ("table", id, kind, reason, detail, retry) SELECT *, CASE WHEN kind LIKE 'to%' THEN now() END FROM given
			ON CONFLICT ("table", id, kind) DO UPDATE SET reason = excluded.reason, detail = excluded.detail, tries = p.tries + sign(length(excluded.reason)),
				retry = excluded.retry + least($6::float8 * 2 ^ least(p.tries, 30), $7) * sign(length(excluded.reason)) * interval '1 second'
		)
		SELECT name, id, reason FROM given g WHERE reason <> ''
			AND NOT EXISTS (SELECT FROM @.problems p WHERE (p."table", p.id, p.kind, p.reason) = (g.name, g.id, g.kind, g.reason))`),
		tables, ids, kinds, reasons, details, firstRetry, float64(lastRetry)).Query(func(rows pgx.Rows) error {
		var p problem
		count := 0
		_, err := pgx.ForEachRow(rows, []any{&p.table, &p.id, &p.reason}, func() error {
			if count++; count <= maxTold {
				r.Observer.Say(fmt.Sprintf("%s %.80q: %s", p.table, p.id, p.reason))
			}
			return nil
		})
		if count > maxTold {
			r.Observer.Say(fmt.Sprintf("%d more rows have problems, which %s.problems lists", count-maxTold, r.Name))
		}
		return err
	})
}

func (c *commit) resolve(kind problemKind, keys []key) {
	if len(keys) > 0 {
		tables, ids := c.columnsOf(keys)
		c.queue(`DELETE FROM @.problems WHERE kind = $1 AND ("table", id) IN (SELECT * FROM unnest($2::text[], $3::text[]))`, kind, tables, ids)
	}
}

// details returns those of the problems of one kind that some rows have.
func (db *store) details(ctx context.Context, kind problemKind, keys []key) (map[key]string, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	tables, ids := db.columnsOf(keys)
	rows, _ := db.conn.Query(ctx, db.sql(`SELECT "table", id, detail FROM @.problems WHERE kind = $1 AND ("table", id) IN (SELECT * FROM unnest($2::text[], $3::text[]))`), kind, tables, ids)
	details := map[key]string{}
	var p problem
	_, err := pgx.ForEachRow(rows, []any{&p.table, &p.id, &p.detail}, func() error {
		details[key{p.table, idFromStored(p.id)}] = p.detail
		return nil
	})
	return details, err
}
