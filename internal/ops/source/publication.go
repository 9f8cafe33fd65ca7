package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// generatedSince is the first release of PostgreSQL that can publish stored generated columns. It also demands those of a replica identity.
const generatedSince = 180000

// inspect maps the tables as they are now. It takes a table out of the publication if that would stop the database's own work.
func (r *session) inspect(ctx context.Context) (mapping, error) {
	tables, err := r.mapTables(ctx)
	if harm, isHarmful := errors.AsType[unpublishable](err); isHarmful {
		return nil, errors.Join(err, r.withdraw(ctx, harm.table))
	} else if err != nil {
		return nil, err
	}
	for _, t := range tables {
		if t.publication, err = r.publicationOf(ctx, t); err != nil {
			return nil, err
		}
	}
	return tables, nil
}

// publicationOf returns "" unless the publication has every change that is needed of a table. Otherwise it returns a text which is another
// once the table has been out of the publication, or that has had other options. Older releases lack some of the columns.
func (r *session) publicationOf(ctx context.Context, t *table) (mark string, _ error) {
	needsGenerated := r.release >= generatedSince && slices.ContainsFunc(t.all, func(c *column) bool {
		return c.generation == generatedStored && (t.hasWholeIdentity || slices.Contains(t.used, c))
	})
	err := r.conn.QueryRow(ctx, `SELECT concat_ws(':', p.oid, p.xmin, (SELECT oid FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = $2))
		FROM pg_publication p JOIN pg_publication_tables t USING (pubname), to_jsonb(t) listed
		WHERE pubname = $1 AND format('%I.%I', schemaname, tablename) = $3 AND pubviaroot AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
			AND listed ->> 'rowfilter' IS NULL AND (listed -> 'attnames' ?& $4::text[]) IS NOT FALSE AND (NOT $5 OR to_jsonb(p) ->> 'pubgencols' = 's')`,
		r.Name, t.oid, t.name, namesOf(t.used), needsGenerated).Scan(&mark)
	if err == pgx.ErrNoRows {
		return "", nil
	}
	return mark, err
}

// publish leaves alone a publication that will do, so that the tables' owner can make it for the source.
func (r *session) publish(ctx context.Context) (err error) {
	if r.tables.find(func(t *table) bool { return t.publication == "" }) == nil {
		return r.withdrawOthers(ctx)
	}
	options := "publish_via_partition_root"
	if r.release >= generatedSince {
		options += ", publish_generated_columns = stored"
	}
	statement := fmt.Sprintf("DROP PUBLICATION IF EXISTS %s; CREATE PUBLICATION %[1]s FOR TABLE %s WITH (%s)", r.schema, strings.Join(r.tables.names(), ", "), options)
	if _, err = r.conn.Exec(ctx, statement); isFinal(err) {
		return refuse("%v. Have the tables' owner run: %s", err, statement)
	} else if err != nil {
		return err
	} else if r.tables, err = r.inspect(ctx); err != nil {
		return err
	} else if t := r.tables.find(func(t *table) bool { return t.publication == "" }); t != nil {
		return refuse("%s cannot be published as a table of its own. Give --table either a partitioned table or its partitions, and not both", t.name)
	}
	return nil
}

// withdrawOthers takes out the tables that are not followed, since nothing would notice if one became unsafe to publish.
func (r *session) withdrawOthers(ctx context.Context) error {
	var others []string
	err := r.conn.QueryRow(ctx, `SELECT ARRAY(SELECT format('%I.%I', nspname, relname) FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
		JOIN pg_class c ON c.oid = prrelid JOIN pg_namespace n ON n.oid = relnamespace WHERE pubname = $1 EXCEPT SELECT unnest($2::text[]))`, r.Name, r.tables.names()).Scan(&others)
	if err != nil || len(others) == 0 {
		return err
	}
	statement := fmt.Sprintf("ALTER PUBLICATION %s DROP TABLE %s", r.schema, strings.Join(others, ", "))
	if _, err = r.conn.Exec(ctx, statement); isFinal(err) {
		r.Observer.Say("the publication has tables that are not followed, and so not checked. Have its owner run: " + statement)
		return nil
	}
	return err
}

func (r *session) withdraw(ctx context.Context, table string) error {
	var isPublished bool
	err := r.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = $1 AND prrelid = to_regclass($2))`,
		r.Name, table).Scan(&isPublished)
	if err != nil || !isPublished {
		return err
	}
	statement := fmt.Sprintf("ALTER PUBLICATION %s DROP TABLE %s", r.schema, table)
	if _, err := r.conn.Exec(ctx, statement); err != nil {
		return fmt.Errorf("until then PostgreSQL may refuse updates of %s, unless its owner runs %s (%v)", table, statement, err)
	}
	return nil
}
