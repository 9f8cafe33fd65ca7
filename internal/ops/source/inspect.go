package source

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An unpublishable is the refusal of a table whose updates and deletes PostgreSQL may refuse for as long as it is published.
type unpublishable struct {
	table string
	error
}

func (u unpublishable) Unwrap() error { return u.error }

// findTable reads from the database's catalog what a --table names, and checks that replication can carry all of its changes.
func findTable(ctx context.Context, conn *pgx.Conn, flag string, version *schema.Version) (*table, error) {
	name, collection := flag, strings.Trim(flag[strings.LastIndex(flag, ".")+1:], `"`)
	if at := strings.LastIndex(flag, "="); at >= 0 {
		name, collection = flag[:at], flag[at+1:]
	}
	t := &table{shape: version.Table(collection), renamed: map[string]string{}}
	if t.shape == nil || t.shape.Source != nil || t.shape.Part != nil || t.shape.List != nil && (t.shape.List.Scalar || t.shape.List.Form != "") {
		return nil, refuse("--table %s: version %d stores no collection, and no list of objects, named %s. It has %s",
			flag, version.Number, collection, strings.Join(version.Collections(), ", "))
	}
	var key []string
	var isDeferrable, hasHeirs, isWhole bool
	// A name means what it does in SQL. Failing that, it is tried as it is spelled.
	err := conn.QueryRow(ctx, `SELECT c.oid, format('%I.%I', n.nspname, c.relname),
			ARRAY(SELECT attname::text FROM unnest((i.indkey::int2[])[:i.indnkeyatts - 1]) WITH ORDINALITY k(number, at) JOIN pg_attribute ON attrelid = c.oid AND attnum = number ORDER BY at),
			c.relkind = 'p', i.indimmediate IS FALSE, c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid), c.relreplident = 'f'
		FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_index i ON i.indrelid = c.oid AND i.indisprimary
		WHERE c.oid = coalesce(CASE WHEN $1 !~ '\s' OR $1 ~ '"' THEN to_regclass($1) END, to_regclass($2)) AND c.relkind IN ('r', 'p') AND c.relpersistence = 'p'`,
		name, pgx.Identifier(strings.SplitN(name, ".", 2)).Sanitize()).Scan(&t.oid, &t.name, &key, &t.hasPartitions, &isDeferrable, &hasHeirs, &isWhole)
	switch {
	case err == pgx.ErrNoRows:
		return nil, refuse("--table %s: the database has no table %s. A view, or a table that is unlogged, cannot be followed", flag, name)
	case err != nil:
		return nil, err
	case hasHeirs:
		return nil, refuse("other tables inherit from %s, and replication does not carry their rows as its own. Make them partitions, or end that with NO INHERIT", t.name)
	case len(key) == 0:
		return nil, unpublishable{t.name, refuse("%s has no primary key, from which its records would get their ids. Add one", t.name)}
	case isDeferrable:
		err := refuse("the primary key of %s is deferrable, so two rows can share a key within a transaction, "+
			"and a change would not say which it is to. Make the key NOT DEFERRABLE", t.name)
		if isWhole && !t.hasPartitions { // its updates succeed, and release 0.4 may still be following it
			return nil, err
		}
		return nil, unpublishable{t.name, err}
	}
	if t.all, err = findColumns(ctx, conn, t.oid); err != nil {
		return nil, err
	}
	t.restorable = slices.DeleteFunc(slices.Clone(t.all), func(c *column) bool { return c.generation != "" })
	if t.key = t.columns(key); len(t.shape.Parents()) > 0 {
		if t.cascades, err = findCascades(ctx, conn, t.oid); err != nil {
			return nil, err
		}
	}
	return t, t.inspectPartitions(ctx, conn, key)
}

// A partition is a table, or one of those that hold its rows. Each has a replica identity of its own.
type partition struct {
	Name string
	// File changes when it is rewritten, truncated, attached or detached.
	File                      string
	IsLogged, HasKey, IsWhole bool
}

// inspectPartitions checks a table and each of its partitions, and notes their files.
func (t *table) inspectPartitions(ctx context.Context, conn *pgx.Conn, key []string) error {
	rows, _ := conn.Query(ctx, `WITH RECURSIVE tree(oid, link) AS (
			SELECT $1::oid, '' UNION ALL SELECT inhrelid, i.xmin::text FROM pg_inherits i JOIN tree ON inhparent = tree.oid
		)
		SELECT format('%I.%I', nspname, relname), concat_ws(':', c.oid, relfilenode, link), relkind = 'p' OR relkind = 'r' AND relpersistence = 'p',
			relreplident = 'f' OR EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisvalid AND (indisreplident OR indisprimary AND relreplident = 'd')
				AND $2::text[] <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY((indkey::int2[])[:indnkeyatts - 1]))),
			relreplident = 'f'
		FROM tree JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace ORDER BY c.oid`, t.oid, key)
	partitions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[partition])
	if err != nil {
		return err
	}
	virtual := slices.IndexFunc(t.all, func(c *column) bool { return c.generation == generatedVirtual })
	var files []string
	for _, p := range partitions {
		switch {
		case !p.IsLogged:
			return refuse("%s is an unlogged or foreign partition of %s, so replication does not carry its changes. Make it logged, or detach it", p.Name, t.name)
		case !p.HasKey:
			return unpublishable{t.name, refuse("the replica identity of %[1]s lacks its primary key, so a change would not say which row it is to. "+
				"Run ALTER TABLE %[1]s REPLICA IDENTITY DEFAULT", p.Name)}
		case p.IsWhole && virtual >= 0:
			return unpublishable{t.name, refuse("the replica identity of %[1]s has the virtual column %s, so PostgreSQL would refuse its updates once it was published. "+
				"Run ALTER TABLE %[1]s REPLICA IDENTITY DEFAULT", p.Name, t.all[virtual].name)}
		}
		files, t.hasWholeIdentity = append(files, p.File), t.hasWholeIdentity || p.IsWhole
	}
	t.files = fmt.Sprint(files)
	return nil
}
