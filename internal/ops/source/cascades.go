package source

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"
)

// The source deletes a child's row only if that changes no other, since it could not put those back. It looks for such rows if its role
// may. Otherwise it makes the delete, and undoes that if PostgreSQL has counted a change in the table that it cannot read.

const whyStillReferenced = "its record has been deleted, but other rows refer to it and could not be put back, or a trigger skips the delete. Restore the record, or delete the row"

// A cascade is a foreign key that deletes or changes its row along with the one to which it refers.
type cascade struct {
	// Table has the key, and Absence is SQL which says that none of its rows refers to the row t.
	Table   uint32
	Absence string
	// IsCounted says that the role cannot run that, and that the server counts the changes to each table.
	IsCounted bool
}

func findCascades(ctx context.Context, conn *pgx.Conn, table uint32) ([]cascade, error) {
	rows, _ := conn.Query(ctx, `SELECT conrelid, format('NOT EXISTS (SELECT FROM %s other WHERE %s)', conrelid::regclass, (
			SELECT string_agg(format('other.%I = t.%I', theirs.attname, ours.attname), ' AND ') FROM unnest(conkey, confkey) k(their, our)
			JOIN pg_attribute theirs ON theirs.attrelid = conrelid AND theirs.attnum = their
			JOIN pg_attribute ours ON ours.attrelid = confrelid AND ours.attnum = our)),
			current_setting('track_counts')::boolean AND (row_security_active(conrelid) OR NOT has_schema_privilege(connamespace, 'USAGE')
				OR EXISTS (SELECT FROM unnest(conkey) k WHERE NOT has_column_privilege(conrelid, k, 'SELECT')))
		FROM pg_constraint WHERE contype = 'f' AND confrelid = $1 AND confdeltype NOT IN ('a', 'r') AND conparentid = 0 ORDER BY oid`, table)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[cascade])
}

// unreferenced returns the conditions under which the delete of a row t changes no other row that the role can read.
func (t *table) unreferenced() (conditions []string) {
	for _, c := range t.cascades {
		if !c.IsCounted {
			conditions = append(conditions, c.Absence)
		}
	}
	return conditions
}

// countChanges counts the rows of some tables, and of their partitions, that the session has updated or deleted. The count is reset only between transactions.
const countChanges = `WITH RECURSIVE tree(oid) AS (SELECT unnest($1::oid[]) UNION SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = tree.oid)
	SELECT sum(pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid))::bigint FROM tree`

// watchCascades is called before a write's statement is queued, and what it returns after that. The batch then fails if the statement
// has changed a table whose cascade is counted.
func (w *write) watchCascades(statements *pgx.Batch) (check func()) {
	var tables []uint32
	for _, c := range w.table.cascades {
		if c.IsCounted && w.verb == remove {
			tables = append(tables, c.Table)
		}
	}
	if tables == nil {
		return func() {}
	}
	var before, after int64
	statements.Queue(countChanges, tables).QueryRow(func(row pgx.Row) error { return row.Scan(&before) })
	return func() {
		statements.Queue(countChanges, tables).QueryRow(func(row pgx.Row) error {
			if err := row.Scan(&after); err != nil || after == before {
				return err
			}
			return rowRefusal{errors.New(whyStillReferenced)}
		})
	}
}
