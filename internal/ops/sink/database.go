package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// writers is how many connections a sink writes on. Each has its own spaces, so none waits for another's rows.
const writers = 4

// The sink's own tables.
const (
	stateTable  = "_shapeshift"
	cursorTable = "_shapeshift_cursors"
)

// layout numbers the way in which collections are stored. In the first, each was one table with a primary key.
const layout = 2

// A database is the tables of one sink, and its connections.
type database struct {
	schema string
	conns  []*pgx.Conn
	guard  *pgx.Conn // see lock.go
	runKey int64
	tables map[string]*table // by collection

	incomplete bool // the feed has had to pass over a space
	refused    [writers]refusedRows

	opened        time.Time
	tookToCatchUp time.Duration
}

func (db *database) name(table string) string { return pgx.Identifier{db.schema, table}.Sanitize() }

func (db *database) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if db.guard != nil {
		_, _ = db.guard.Exec(ctx, "ROLLBACK") // so that a pooler can keep the connection
		_ = db.guard.Close(ctx)
	}
	for _, conn := range db.conns {
		_ = conn.Close(ctx) // the server drops a session whose socket closes
	}
}

// open connects, makes the tables unless they are there, and takes their lock.
func (s *Sink) open(ctx context.Context, config *pgx.ConnConfig, catalog *schema.Catalog, version *schema.Version) (_ *database, err error) {
	db := &database{}
	defer func() {
		if err != nil {
			db.close()
		}
	}()
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, 10*time.Second)
	config.RuntimeParams["application_name"] = cmp.Or(config.RuntimeParams["application_name"], "shapeshift sink")
	// A pooler may run each transaction on another connection, so none is left with a named statement or a setting.
	config.RuntimeParams["client_encoding"], config.DefaultQueryExecMode = "UTF8", pgx.QueryExecModeCacheDescribe
	config.DescriptionCacheCapacity = cmp.Or(config.DescriptionCacheCapacity, 512)
	for range writers {
		conn, err := pgx.ConnectConfig(ctx, config)
		if err != nil {
			return nil, err
		}
		db.conns = append(db.conns, conn)
	}
	want := owner{fmt.Sprintf("%x", catalog.Cluster()), s.Version, version.Fingerprint, strings.Join(slices.Sorted(slices.Values(s.Spaces)), ","), layout}
	err = pgx.BeginTxFunc(ctx, db.conns[0], pgx.TxOptions{BeginQuery: begin}, func(tx pgx.Tx) (err error) {
		if _, err := tx.Exec(ctx, "SELECT pg_advisory_xact_lock($1)", lockKey("", 0)); err != nil { // sinks that start together choose in turn
			return err
		}
		var found *owner
		if db.schema, found, err = s.chooseSchema(ctx, tx); err != nil {
			return err
		}
		isRecoded := tx.Conn().PgConn().ParameterStatus("server_encoding") != "UTF8"
		lenses, err := lens.New(catalog)
		if err != nil {
			return err
		}
		if db.tables = tablesOf(lenses, version, db.schema, isRecoded); found != nil {
			return cmp.Or(found.admits(want, db.schema), db.checkLayout(found.layout))
		}
		return db.create(ctx, tx, want)
	})
	if err == nil {
		err = db.lock(ctx, config)
	}
	if err == nil {
		err = pgx.BeginTxFunc(ctx, db.conns[0], db.fenced(), func(tx pgx.Tx) error { return db.allowPublishing(ctx, tx) })
	}
	return db, err
}

// allowPublishing gives a replica identity to those of the sink's tables that have no primary key and are in a publication.
// PostgreSQL would refuse to change their rows.
func (db *database) allowPublishing(ctx context.Context, tx pgx.Tx) error {
	own := []string{db.name(stateTable)}
	for _, t := range db.tables {
		for _, p := range t.parts {
			own = append(own, p.name)
		}
	}
	rows, _ := tx.Query(ctx, `SELECT name FROM unnest($1::text[]) name JOIN pg_class c ON c.oid = to_regclass(name)
		WHERE relreplident = 'd' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary)
		AND EXISTS (SELECT FROM pg_publication_tables WHERE (schemaname, tablename) = ($2::name, relname))`, own, db.schema) // the rows carry any error
	lacking, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for i := 0; i < len(lacking) && err == nil; i++ {
		_, err = tx.Exec(ctx, "ALTER TABLE "+lacking[i]+" REPLICA IDENTITY FULL")
	}
	return err
}

// An owner says what the tables in a schema are a copy of.
type owner struct {
	cluster     string
	version     uint32
	fingerprint string
	spaces      string
	layout      int
}

const advice = "give another --schema, or drop its tables to copy again"

// checkLayout refuses tables that were made in another layout, unless they would be the same in this one.
func (db *database) checkLayout(found int) error {
	if found > layout {
		return refuse("a later release made the schema %s: %s", db.schema, advice)
	}
	for collection, t := range db.tables {
		if found < layout && (t.longIDs || len(t.parts) > 1) {
			return refuse("an earlier release made the schema %s, in which %s cannot hold every record: %s", db.schema, collection, advice)
		}
	}
	return nil
}

func (o *owner) admits(want owner, schema string) error {
	switch {
	case o.cluster != want.cluster:
		return refuse("the schema %s is a copy of another cluster: %s", schema, advice)
	case o.version != want.version:
		return refuse("the schema %s is at version %d: %s", schema, o.version, advice)
	case o.fingerprint != want.fingerprint:
		return refuse("the schema %s is at a version %d that the cluster has lost, and published anew: %s", schema, o.version, advice)
	case o.spaces != want.spaces:
		return refuse("the schema %s holds the spaces %q: %s", schema, cmp.Or(o.spaces, "*"), advice)
	}
	return nil
}

// ownerOf returns nil if no sink has the schema.
func ownerOf(ctx context.Context, tx pgx.Tx, schema string) (*owner, error) {
	var exists bool
	const query = "SELECT EXISTS (SELECT FROM pg_tables WHERE schemaname = $1 AND tablename = $2)"
	if err := tx.QueryRow(ctx, query, schema, stateTable).Scan(&exists); err != nil || !exists {
		return nil, err
	}
	o, name := new(owner), pgx.Identifier{schema, stateTable}.Sanitize()
	err := tx.QueryRow(ctx, "SELECT cluster, version, fingerprint, spaces, coalesce((to_jsonb(s) -> 'layout')::integer, 1) FROM "+name+" s").
		Scan(&o.cluster, &o.version, &o.fingerprint, &o.spaces, &o.layout)
	if errors.Is(err, pgx.ErrNoRows) {
		err = refuse("%s has been emptied: drop the sink's tables to copy again", name)
	}
	return o, err
}

func (s *Sink) chooseSchema(ctx context.Context, tx pgx.Tx) (string, *owner, error) {
	own := cmp.Or(s.Schema, fmt.Sprint("v", s.Version))
	found, err := ownerOf(ctx, tx, own)
	if found != nil || err != nil || s.Schema != "" {
		return own, found, err
	}
	var current string
	if err := tx.QueryRow(ctx, "SELECT coalesce(current_schema(), $1)", own).Scan(&current); err != nil {
		return "", nil, err
	}
	if found, err = ownerOf(ctx, tx, current); found != nil && found.version != s.Version {
		return own, nil, err
	}
	return current, found, err
}

// create fails if any of the tables exists, so that the sink never writes to one that it did not make.
func (db *database) create(ctx context.Context, tx pgx.Tx, o owner) error {
	var exists bool // to ask first needs no right to create schemas
	err := tx.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1)", db.schema).Scan(&exists)
	statements := []string{
		"CREATE TABLE " + db.name(stateTable) +
			" (cluster text NOT NULL, version integer NOT NULL, fingerprint text NOT NULL, spaces text NOT NULL, layout integer NOT NULL, as_of timestamptz)",
		"CREATE TABLE " + db.name(cursorTable) + ` (space text COLLATE "C" PRIMARY KEY, cursor text NOT NULL) WITH (fillfactor = 50)`,
	}
	if !exists {
		statements = slices.Insert(statements, 0, "CREATE SCHEMA "+pgx.Identifier{db.schema}.Sanitize())
	}
	for _, t := range db.tables {
		statements = append(statements, t.create)
	}
	for _, t := range db.tables {
		statements = append(statements, t.index)
	}
	if err == nil {
		_, err = tx.Exec(ctx, strings.Join(statements, "; "))
	}
	if err == nil {
		_, err = tx.Exec(ctx, "INSERT INTO "+db.name(stateTable)+" VALUES ($1, $2, $3, $4, $5)", o.cluster, o.version, o.fingerprint, o.spaces, o.layout)
	}
	return err
}

func (db *database) cursors(ctx context.Context) (map[string]string, error) {
	cursors := map[string]string{}
	var space, cursor string
	return cursors, pgx.BeginTxFunc(ctx, db.conns[0], db.fenced(), func(tx pgx.Tx) error {
		rows, _ := tx.Query(ctx, "SELECT space, cursor FROM "+db.name(cursorTable)) // the rows carry any error
		_, err := pgx.ForEachRow(rows, []any{&space, &cursor}, func() error {
			cursors[space] = cursor
			return nil
		})
		return err
	})
}

// reach notes that the tables hold every edit that was acknowledged before a time. It also finds a dead connection when no edits come.
func (db *database) reach(ctx context.Context, asOf time.Time) error {
	if err := db.guard.Ping(ctx); err != nil || asOf.IsZero() {
		return err
	}
	return pgx.BeginTxFunc(ctx, db.conns[0], db.fenced(), func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, "UPDATE "+db.name(stateTable)+" SET as_of = $1", asOf)
		return err
	})
}

// write commits lines, in one transaction for each writer.
func (db *database) write(ctx context.Context, lines []model.FeedLine) error {
	var shares [writers][]model.FeedLine
	for _, line := range lines {
		if i := xxh3.HashString(line.Space) % writers; line.Cursor != "" {
			shares[i] = append(shares[i], line)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for i, share := range shares {
		if len(share) > 0 {
			group.Go(func() error { return db.writeShare(ctx, db.conns[i], &db.refused[i], share) })
		}
	}
	return group.Wait()
}

func (db *database) transact(ctx context.Context, conn *pgx.Conn, refused *refusedRows, lines []model.FeedLine) error {
	batch, cursors, pending := new(pgx.Batch), map[string]string{}, map[*table]*rows{}
	for _, line := range lines {
		cursors[line.Space] = line.Cursor
		for _, change := range line.Changes {
			t := db.tables[change.Collection]
			if t == nil {
				return fmt.Errorf("the feed names a collection %q that the version lacks", change.Collection)
			} else if pending[t] == nil {
				pending[t] = &rows{table: t, bySpace: map[string]map[string]row{}}
			}
			if err := pending[t].add(batch, line.Space, change, refused.spared(line.Space, &change)); err != nil {
				return err
			}
		}
	}
	for _, rows := range pending {
		rows.flush(batch)
	}
	var spaces, texts []string
	for space, cursor := range cursors {
		spaces, texts = append(spaces, space), append(texts, cursor)
	}
	batch.Queue("INSERT INTO "+db.name(cursorTable)+" SELECT * FROM unnest($1::text[], $2::text[]) "+
		"ON CONFLICT (space) DO UPDATE SET cursor = excluded.cursor", spaces, texts)
	return pgx.BeginTxFunc(ctx, conn, db.fenced(), func(tx pgx.Tx) error { return tx.SendBatch(ctx, batch).Close() })
}
