package source

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/segmentio/encoding/json"
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// storeFormat is the number of the layout, and of the JSON in it.
const storeFormat = 2

// createStore makes the layout of format 1, to which [toFormat2] is added. In a statement, @ stands for the source's schema.
const createStore = `CREATE SCHEMA IF NOT EXISTS @;
	CREATE TABLE @.state (data text NOT NULL);
	CREATE TABLE @.spaces (name text PRIMARY KEY, data text NOT NULL);
	CREATE TABLE @.shadows ("table" text COLLATE "C", id text COLLATE "C", parent text COLLATE "C", data text NOT NULL, PRIMARY KEY ("table", id)) WITH (fillfactor = 70);
	CREATE INDEX ON @.shadows ("table", parent) WHERE parent IS NOT NULL;
	CREATE TABLE @.journal (number bigint PRIMARY KEY, batch bytea NOT NULL, outcomes bytea, numbers jsonb NOT NULL,
		has_followed boolean NOT NULL DEFAULT false, is_rewound boolean NOT NULL DEFAULT false, sent timestamptz);
	ALTER TABLE @.journal ALTER batch SET STORAGE EXTERNAL, ALTER outcomes SET STORAGE EXTERNAL;
	CREATE INDEX ON @.journal (number) WHERE sent IS NULL;
	CREATE TABLE @.written ("table" text, id text, space text NOT NULL, position bigint NOT NULL, PRIMARY KEY ("table", id));
	CREATE TABLE @.problems ("table" text, id text, kind text, reason text NOT NULL, detail text NOT NULL,
		since timestamptz NOT NULL DEFAULT now(), tries int NOT NULL DEFAULT 0, retry timestamptz, PRIMARY KEY ("table", id, kind));
	CREATE INDEX ON @.problems (kind, retry)`

// sessionSettings make a commit durable before the slot is told of it, and let the server notice within a minute that a source's
// machine has gone, and so release its lock.
var sessionSettings = map[string]string{
	"client_encoding": "UTF8", "synchronous_commit": "on", "statement_timeout": "0", "idle_session_timeout": "0", "jit": "off",
	"default_transaction_isolation": "read committed", "row_security": "off", "idle_in_transaction_session_timeout": "0",
	"lock_timeout": "0", "default_transaction_read_only": "off", "default_transaction_deferrable": "off", "array_nulls": "on", "quote_all_identifiers": "off",
	"tcp_keepalives_idle": "30", "tcp_keepalives_interval": "10", "tcp_keepalives_count": "3",
}

// pinSettings fixes how values are written out, and ends a timeout that older releases lack. These are not among the connection's
// parameters, so that a write can have the database's own again, as its triggers and defaults expect.
const pinSettings = `SET DateStyle = ISO; SET TimeZone = UTC; SET IntervalStyle = postgres; SET extra_float_digits = 3; SET bytea_output = hex;
	SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout'`

const (
	// leastServer is the first release of PostgreSQL whose stream carries messages.
	leastServer = 140000
	// standbyPause is how often a second instance asks for the lock.
	standbyPause = 250 * time.Millisecond
)

var validName = regexp.MustCompile(`^[a-z][a-z0-9_]{0,47}$`)

// A store is the source's own schema in the database, with what it has read from there.
type store struct {
	conn         *pgx.Conn
	schema, slot string
	// release is the server's, as in 180001, and system tells it from a server that was made apart.
	release int
	system  string
	charset charset
	// isNew says that the schema has yet to be made.
	isNew  bool
	state  state
	spaces map[string]*space
	// hasVerdicts is false if none is open.
	hasVerdicts bool
	// shadowCommits counts the commits that have changed a shadow.
	shadowCommits int64
}

type state struct {
	Format      int    `json:"format"`
	Writer      string `json:"writer"`
	Fingerprint string `json:"fingerprint"` // of the version
	// Signature and Fields are those of the mapping at the last copy, and IsCopied says that the copy has ended.
	Signature string   `json:"signature"`
	Fields    []string `json:"fields"`
	IsCopied  bool     `json:"isCopied"`
	// NewSums has the paths of the sums that have got a column, until a copy has noted that in each shadow.
	NewSums []string `json:"newSums,omitempty"`
	// Columns has, by path, the column of each field, since any may become a sum.
	Columns map[string]columnID `json:"columns,omitempty"`
	// Twins has those that any row has had, until their columns have gone.
	Twins []twin `json:"twins,omitempty"`
	// Marks has, by collection, how each table stood at that copy.
	Marks map[string]mark `json:"marks,omitempty"`
	// WrittenBack has the collections that were written back at that copy.
	WrittenBack []string `json:"writtenBack,omitempty"`
	// Confirmed is the end of a transaction that the shadows have, in the WAL of System, and the slot is never told of a later one.
	// It is 0 while there is no slot that must be accounted for: at first, and after --copy-again.
	Confirmed pglogrepl.LSN `json:"confirmed,omitempty"`
	System    string        `json:"system,omitempty"`
	// Copied is the snapshot of the last copy, whose transactions the stream skips. It is nil if that stood at one point of the stream.
	Copied *snapshot `json:"copied,omitempty"`
	// Place is how far the shadows have followed the stream, and Batches how many batches have been planned.
	Place   place `json:"place"`
	Batches int64 `json:"batches"`
	// Epoch is that of the cluster's history to which the journal has been sent, and Revision the last that has been looked at for amendments.
	Epoch    uint64 `json:"epoch"`
	Revision uint64 `json:"revision"`
}

// A space has the source's numbers there, and its cursor.
type space struct {
	// Planned is the number of the last edit in the journal, and Decided that of the last one whose verdict is stored.
	Planned uint64 `json:"planned"`
	Decided uint64 `json:"decided"`
	// Cursor is how far write-back has followed the feed.
	Cursor string `json:"cursor,omitempty"`
	// IsOlder says that the space had edits before the source began.
	IsOlder bool `json:"isOlder,omitempty"`
	// ForgottenUpTo is a position up to which the table named written may lack rows, since release 0.4 dropped them at a restore.
	ForgottenUpTo uint64 `json:"forgottenUpTo,omitempty"`
	// IsInDoubt says that the feed has told of changes which it could not name, and doubts counts how often in this attempt.
	IsInDoubt bool `json:"isInDoubt,omitempty"`
	doubts    int
}

func configFor(s *Source) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(s.URL)
	if err != nil {
		return nil, refusal{err}
	}
	maps.Copy(config.RuntimeParams, sessionSettings)
	config.RuntimeParams["application_name"] = s.Name
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error { return conn.Exec(ctx, pinSettings).Close() }
	return config, nil
}

// openStore waits until no other instance has the lock.
func openStore(ctx context.Context, s *Source) (_ *store, err error) {
	if !validName.MatchString(s.Name) {
		return nil, refuse("--name must be up to 48 small letters, digits and underscores, and begin with a letter")
	}
	config, err := configFor(s)
	if err != nil {
		return nil, err
	}
	db := &store{schema: pgx.Identifier{s.Name}.Sanitize(), spaces: map[string]*space{}}
	if db.conn, err = pgx.ConnectConfig(ctx, config); err != nil {
		return nil, err
	}
	if err = db.checkServer(ctx, s.Name); err == nil {
		err = db.lock(ctx, s)
	}
	if err == nil {
		err = db.load(ctx)
	}
	if err != nil {
		db.close()
	}
	return db, err
}

func (db *store) close() { _ = db.conn.Close(context.Background()) } // the server rolls back whatever is open

func (db *store) sql(statement string) string { return strings.ReplaceAll(statement, "@", db.schema) }

func (db *store) checkServer(ctx context.Context, name string) error {
	var level string
	var isStandby bool
	err := db.conn.QueryRow(ctx, `SELECT current_setting('server_version_num')::int, current_setting('wal_level'), pg_is_in_recovery(),
		$1 || '_' || (SELECT oid FROM pg_database WHERE datname = current_database()), current_setting('server_encoding'),
		(SELECT system_identifier::text FROM pg_control_system())`, name).Scan(&db.release, &level, &isStandby, &db.slot, &db.charset, &db.system)
	switch {
	case err != nil:
		return err
	case db.release < leastServer:
		return refuse("the source needs PostgreSQL 14 or later")
	case isStandby:
		return fmt.Errorf("the database is a standby, and the source needs the primary")
	case level != "logical":
		return refuse("the database's wal_level is %s, and the source needs logical. Run ALTER SYSTEM SET wal_level = logical, and restart PostgreSQL", level)
	}
	return nil
}

func (db *store) lock(ctx context.Context, s *Source) error {
	for tries := 0; ; tries++ {
		var isFree bool
		if err := db.conn.QueryRow(ctx, "SELECT pg_try_advisory_lock($1)", int64(xxh3.HashString("shapeshift source "+s.Name))).Scan(&isFree); err != nil || isFree {
			return err
		} else if tries == 0 {
			s.Observer.Say("standing by, since another instance is at work")
			s.Observer.Stands(Status{})
		}
		pause.For(ctx, standbyPause)
	}
}

func (db *store) load(ctx context.Context) error {
	var exists bool
	if err := db.conn.QueryRow(ctx, db.sql("SELECT to_regclass('@.state') IS NOT NULL")).Scan(&exists); err != nil {
		return err
	} else if !exists {
		db.state, db.isNew = state{Format: storeFormat, Writer: lens.SourcePrefix + rand.Text()[:12]}, true
		return nil
	}
	var name, data string
	if err := db.conn.QueryRow(ctx, db.sql("SELECT data FROM @.state")).Scan(&data); err != nil {
		return err
	} else if err := json.Unmarshal([]byte(data), &db.state); err != nil || db.state.Format < 1 || db.state.Format > storeFormat {
		return refuse("the schema %s was not written by a source of this release or an earlier one", db.schema)
	}
	rows, _ := db.conn.Query(ctx, db.sql("SELECT name, data FROM @.spaces"))
	_, err := pgx.ForEachRow(rows, []any{&name, &data}, func() error { return json.Unmarshal([]byte(data), db.space(name)) })
	if err == nil && db.isOld() {
		return db.completeState(ctx)
	}
	return err
}

// saveOrCreate stores the state. A source makes or upgrades its schema only once nothing is left to refuse.
func (db *store) saveOrCreate(ctx context.Context) error {
	if db.isOld() {
		return db.upgrade(ctx)
	} else if !db.isNew {
		return db.saveNow(ctx)
	}
	db.isNew = false
	return db.inTransaction(ctx, func(c *commit) error {
		c.queue("INSERT INTO @.state VALUES ($1)", c.charset.fit(encode(c.state)))
		_, err := db.conn.Exec(ctx, db.sql(createStore+";"+toFormat2))
		return err
	})
}

// inTransaction commits what some work does on the connection together with what it queues, which comes last.
func (db *store) inTransaction(ctx context.Context, work func(*commit) error) error {
	return pgx.BeginFunc(ctx, db.conn, func(pgx.Tx) error {
		c := db.begin()
		if err := work(c); err != nil {
			return err
		}
		return c.do(ctx)
	})
}

func (db *store) space(name string) *space {
	if db.spaces[name] == nil {
		db.spaces[name] = new(space)
	}
	return db.spaces[name]
}

func encode(v any) string {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // all of it has come from JSON, or is a finite number
	}
	return string(data)
}

// A commit gathers statements, which then take effect together.
type commit struct {
	*store
	pgx.Batch
	hasShadows bool
}

func (db *store) begin() *commit { return &commit{store: db} }

func (c *commit) queue(statement string, args ...any) { c.Queue(c.sql(statement), args...) }

// do sends the statements. PostgreSQL runs a batch as one transaction.
func (c *commit) do(ctx context.Context) error {
	if c.hasShadows {
		c.shadowCommits++
	}
	return c.conn.SendBatch(ctx, &c.Batch).Close()
}

func (c *commit) saveState() { c.queue("UPDATE @.state SET data = $1", c.charset.fit(encode(c.state))) }

func (db *store) saveNow(ctx context.Context) error {
	c := db.begin()
	c.saveState()
	return c.do(ctx)
}

func (c *commit) saveSpaces(names []string) {
	data := make([]string, len(names))
	for i, name := range names {
		data[i] = encode(c.space(name))
	}
	c.queue("INSERT INTO @.spaces SELECT * FROM unnest($1::text[], $2::text[]) ON CONFLICT (name) DO UPDATE SET data = excluded.data", names, data)
}

// shadows has some rows' shadows. That of a row which the source has never seen is empty.
type shadows map[key]*shadow

// columnsOf returns some keys as the source's tables have them.
func (db *store) columnsOf(keys []key) (tables, ids []string) {
	for _, k := range keys {
		tables, ids = append(tables, k.table), append(ids, db.charset.storedID(k.id))
	}
	return tables, ids
}

// loadShadows adds those that are missing.
func (db *store) loadShadows(ctx context.Context, into shadows, keys []key) error {
	var missing []key
	for _, k := range keys {
		if into[k] == nil {
			into[k], missing = &shadow{Values: values{}}, append(missing, k)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	tables, ids := db.columnsOf(missing)
	// The offset keeps the planner to the primary key, however small the table was when it last looked.
	rows, _ := db.conn.Query(ctx, db.sql(`SELECT at, data FROM unnest($1::text[], $2::text[]) WITH ORDINALITY k(name, id, at),
		LATERAL (SELECT data FROM @.shadows s WHERE s."table" = k.name AND s.id = k.id OFFSET 0) found`), tables, ids)
	var at int
	var data string
	if _, err := pgx.ForEachRow(rows, []any{&at, &data}, func() error { into[missing[at-1]].stored = data; return nil }); err != nil {
		return err
	}
	failures := make([]error, len(missing))
	onAllCores(len(missing), func(i int) {
		if s := into[missing[i]]; s.stored != "" {
			failures[i] = json.Unmarshal([]byte(s.stored), s)
		}
	})
	return errors.Join(failures...)
}

// saveShadows stores those of some shadows that have changed.
func (c *commit) saveShadows(all shadows, keys []key) {
	var tables, ids, parents, data []string
	texts := make([]string, len(keys))
	onAllCores(len(keys), func(i int) { texts[i] = c.charset.fit(encode(all[keys[i]])) })
	for i, k := range keys {
		if s, text := all[k], texts[i]; text != s.stored {
			tables, ids, data = append(tables, k.table), append(ids, c.charset.storedID(k.id)), append(data, text)
			parents = append(parents, c.charset.storedID(cmp.Or(s.Values.text(parentOf), s.Values.text(spaceOf))))
			s.stored = text
		}
	}
	if len(data) == 0 {
		return
	}
	c.hasShadows = true
	c.queue(`INSERT INTO @.shadows SELECT name, id, nullif(parent, ''), data FROM unnest($1::text[], $2::text[], $3::text[], $4::text[]) k(name, id, parent, data)
		ON CONFLICT ("table", id) DO UPDATE SET parent = excluded.parent, data = excluded.data`, tables, ids, parents, data)
}
