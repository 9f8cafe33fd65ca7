package source_test

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/source"
)

// only returns a source of one table, whose records are in one space.
func (w *world) only(table string, writeBack ...string) *source.Source {
	s := w.source()
	s.Tables, s.Spaces, s.WriteBack = []string{table}, []string{"d1:a"}, writeBack
	return s
}

const traces = `SELECT (SELECT count(*) FROM pg_publication), (SELECT count(*) FROM pg_namespace WHERE nspname = 'shapeshift_source'),
	(SELECT count(*) FROM pg_replication_slots WHERE database = current_database())`

func TestATableThatCannotBeFollowedSafelyIsRefusedWithNoTrace(t *testing.T) {
	w := newWorld(t)
	const parted = "CREATE TABLE odd (id int PRIMARY KEY, title text NOT NULL) PARTITION BY RANGE (id); CREATE %s TABLE leaf PARTITION OF odd DEFAULT; %s"
	for want, table := range map[string]string{
		"Make the key NOT DEFERRABLE":      "CREATE TABLE odd (id int PRIMARY KEY DEFERRABLE, title text); ALTER TABLE odd REPLICA IDENTITY FULL",
		"has the virtual column loud":      "CREATE TABLE odd (id int PRIMARY KEY, title text, loud text GENERATED ALWAYS AS (upper(title)) VIRTUAL); ALTER TABLE odd REPLICA IDENTITY FULL",
		"public.leaf is an unlogged":       fmt.Sprintf(parted, "UNLOGGED", ""),
		"identity of public.leaf lacks":    fmt.Sprintf(parted, "", "ALTER TABLE leaf REPLICA IDENTITY NOTHING"),
		"ALTER TABLE public.leaf REPLICA ": fmt.Sprintf(parted, "", "CREATE UNIQUE INDEX u ON leaf (title); ALTER TABLE leaf REPLICA IDENTITY USING INDEX u"),
	} {
		w.sql("DROP TABLE IF EXISTS odd; %s", table)
		w.refuses(w.only("odd=jobs"), want)
		w.selects("0 0 0", traces)
	}
}

func TestATableThatBecomesUnsafeLeavesThePublication(t *testing.T) {
	w := newWorld(t)
	w.sql(partitioned)
	w.startAndStop()
	w.sql("ALTER TABLE late REPLICA IDENTITY NOTHING")
	w.refuses(w.source(), "identity of public.late lacks")
	w.sql("UPDATE part SET qty = 7; DELETE FROM part WHERE id = 'p4'; ALTER TABLE late REPLICA IDENTITY DEFAULT")
	w.start()
}

func TestOrdinarySetUpsAreFollowedBothWays(t *testing.T) {
	for name, c := range map[string]struct{ sql, table, id string }{
		"a generated column in the identity": {id: "1", sql: `CREATE TABLE t (id int PRIMARY KEY, title text, status text, words tsvector GENERATED ALWAYS AS (to_tsvector('simple', title)) STORED);
			ALTER TABLE t REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 'a')`},
		"a generated column that is read": {id: "1", sql: "CREATE TABLE t (id int PRIMARY KEY, title text, status text, notes text GENERATED ALWAYS AS (upper(title)) STORED); INSERT INTO t VALUES (1, 'a')"},
		"a key named version":             {id: "1,2", sql: "CREATE TABLE t (id int, version int, title text, status text, PRIMARY KEY (id, version)); INSERT INTO t VALUES (1, 2, 'a')"},
		"a publication of all tables":     {id: "1", sql: "CREATE TABLE t (id int PRIMARY KEY, title text, status text); INSERT INTO t VALUES (1, 'a'); CREATE PUBLICATION other FOR ALL TABLES"},
		"a name with capitals":            {id: "1", table: "Work Order", sql: `CREATE TABLE "Work Order" (id int PRIMARY KEY, title text, status text); CREATE VIEW t AS TABLE "Work Order"; INSERT INTO t VALUES (1, 'a')`},
		"partitions by time, and odd settings": {id: "1,2027-06-01%2010:00:00+00", sql: `
			CREATE TABLE t (id int, made timestamptz, title text, status text, PRIMARY KEY (id, made)) PARTITION BY RANGE (made);
			CREATE TABLE t1 PARTITION OF t DEFAULT; INSERT INTO t VALUES (1, '2027-06-01 10:00Z', 'a');
			DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET TimeZone = ''Asia/Tokyo''; ALTER DATABASE %1$I SET DateStyle = German; ALTER DATABASE %1$I SET quote_all_identifiers = on',
				current_database()); END $$`},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.sql("%s", c.sql)
			if c.table == "" {
				c.table = "t"
			}
			w.follow(w.only(c.table+"=jobs", "status"))
			w.hears("following")
			w.sql("UPDATE t SET title = 'b'")
			w.shows("d1:a", "jobs", c.id, fields{"title": "b"})
			w.writes("d1:a", "update", "jobs", c.id, fields{"status": "done"})
			w.selects("done", "SELECT status FROM t")
		})
	}
}

func TestTriggersAndDefaultsHaveTheDatabasesOwnZone(t *testing.T) {
	w := newWorld(t)
	w.sql(`ALTER TABLE wo ADD zone text DEFAULT current_setting('TimeZone');
		DO $$ BEGIN EXECUTE format('ALTER DATABASE %%I SET TimeZone = ''Asia/Tokyo''', current_database()); END $$`)
	w.follow(w.source())
	w.hears("following")
	w.writes("d1:a", "create", "jobs", "new", fields{"title": "Leak"})
	w.selects("Asia/Tokyo", "SELECT zone FROM wo WHERE id = 'new'")
}

func TestWhatIsWrittenBackReadsBackTheSame(t *testing.T) {
	w := newWorld(t)
	w.publishes(`{version: 3, steps: [{create: odd, fields: {at: timestamp, twice: timestamp, due: timestamp, day: date, data: bytes, times: {type: array, of: timestamp},
		scans: {type: array, of: bytes}, boxes: {type: array, of: string}, object: string, digits: json, word: json, mark: int}}]}`)
	w.sql(`CREATE DOMAIN local AS timestamp; CREATE DOMAIN blob AS bytea;
		CREATE TABLE odd (id int PRIMARY KEY, at local, twice timestamp, due date, day timestamptz, data blob, times local[], scans bytea[], boxes box[], object jsonb, digits text, word text, mark int);
		INSERT INTO odd (id, twice, boxes) VALUES (1, NULL, NULL), (2, '2027-10-31 02:30', ARRAY['(3,4),(1,2)', '(7,8),(5,6)']::box[]), (3, '2027-03-28 02:30', NULL);
		DO $$ BEGIN EXECUTE format('ALTER DATABASE %%I SET TimeZone = ''Asia/Tokyo''', current_database()); END $$`)
	set := fields{"at": "2027-06-01T10:00:00Z", "twice": "2027-10-31T00:30:00Z", "due": "2027-06-01T22:00:00Z", "day": "2027-06-02", "data": "AQID", "times": []any{"2027-06-01T10:00:00Z"},
		"scans": []any{"AQID"}, "boxes": []any{"(3,4),(1,2)", "(7,8),(5,6)"}, "object": `{"bar": 4}`, "digits": "123", "word": "plain"}
	s := w.only("odd")
	for name := range set {
		s.WriteBack = append(s.WriteBack, name)
	}
	s.Version, w.version, s.Zone = 3, 3, must.Get(time.LoadLocation("Europe/Berlin"))
	w.follow(s)
	w.shows("d1:a", "odd", "2", fields{"twice": "2027-10-31T02:30:00+01:00", "boxes": set["boxes"]})
	w.shows("d1:a", "odd", "3", fields{"twice": "2027-03-28T02:30:00+01:00"})
	w.writes("d1:a", "update", "odd", "1", set)
	w.selects(`2027-06-01 12:00:00 2027-10-31 02:30:00 2027-06-02 \x010203 \x010203 4 plain`, "SELECT at, twice, due, data, scans[1], object -> 'bar', word FROM odd WHERE id = 1")
	w.sql("UPDATE odd SET mark = 1")
	set["mark"] = 1
	w.shows("d1:a", "odd", "1", set)
}

func TestATextThatOneSideCannotHoldStopsNoOtherRow(t *testing.T) {
	for encoding, c := range map[string]struct{ id, bytes string }{
		"UTF8": {"tag\x007", ""}, "LATIN1": {"Łódź", ""}, "WIN1252": {"Łódź", `\x9d`}, "SQL_ASCII": {"tag\x007", `M\xfcller`},
	} {
		t.Run(encoding, func(t *testing.T) {
			w := newWorld(t)
			address := must.Get(url.Parse(w.database))
			address.Path += "_encoded"
			w.sql("CREATE DATABASE %s ENCODING '%s' TEMPLATE template0", address.Path[1:], encoding)
			address.RawQuery += "&client_encoding=UTF8"
			w.database = address.String()
			w.sql(`CREATE TABLE wo (id text PRIMARY KEY, title text, "stätus" text, memo text); INSERT INTO wo SELECT i, 'Café' FROM generate_series(1, 3) i`)
			s := w.only("wo=jobs", "stätus")
			s.Columns = []string{"stätus=status"}
			w.follow(s)
			w.shows("d1:a", "jobs", "1", fields{"title": "Café"})
			w.writes("d1:a", "create", "jobs", c.id, fields{"title": "Leak"})
			w.sql(`UPDATE wo SET memo = E'%s' WHERE id = '1'; UPDATE wo SET title = E'a%[1]s' WHERE id = '2'; UPDATE wo SET title = 'Über' WHERE id = '3';
				INSERT INTO wo SELECT left(string_agg(md5(i::text), ''), 2690), 'Long' FROM generate_series(1, 90) i`, c.bytes)
			w.shows("d1:a", "jobs", "3", fields{"title": "Über"})
			w.writes("d1:a", "update", "jobs", "1", fields{"status": "geöffnet"})
			w.selects("geöffnet", `SELECT "stätus" FROM wo WHERE id = '1'`)
			want := "c4ca4238 to_cluster; escaped: to_database"
			if c.bytes != "" {
				want = "2 to_cluster; " + want
			}
			w.selects(want, strings.Replace(problems, "id", "left(id, 8)", 1))
		})
	}
}

// The real standby's connection is the younger, so PostgreSQL would prefer the source.
func TestTheSourceIsNeverTheSynchronousStandby(t *testing.T) {
	t.Parallel()
	w := newWorldAt(t, ownServer(t))
	w.start()
	w.hears("following")
	const position = "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_type = 'logical'"
	advances := func() {
		before := w.sql(position)
		w.awaits(true, func() any { return w.sql(position) != before })
	}
	advances()

	standby := must.Get(pgconn.Connect(t.Context(), w.database+"&replication=true&application_name=standby"))
	must.Get(standby.Exec(t.Context(), "CREATE_REPLICATION_SLOT standby TEMPORARY PHYSICAL").ReadAll())
	must.Do(t, pglogrepl.StartReplication(t.Context(), standby, "standby", must.Get(pglogrepl.IdentifySystem(t.Context(), standby)).XLogPos,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))
	var confirming sync.WaitGroup
	defer confirming.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	confirming.Go(func() { // it claims to have all that it is sent
		defer standby.Close(t.Context())
		for _, err := standby.ReceiveMessage(ctx); err == nil; _, err = standby.ReceiveMessage(ctx) {
			_ = pglogrepl.SendStandbyStatusUpdate(ctx, standby, pglogrepl.StandbyStatusUpdate{WALWritePosition: 1 << 60})
		}
	})
	w.sql("ALTER SYSTEM SET synchronous_standby_names = '*'")
	w.sql("SELECT pg_reload_conf()")
	w.selects("standby", "SELECT application_name FROM pg_stat_replication WHERE sync_state = 'sync'")
	w.passes()
	advances()
}

// PostgreSQL may be silent for half of that setting, and the source waits for only a minute.
func TestTheStreamHasATimeoutOfItsOwn(t *testing.T) {
	w := newWorld(t)
	w.sql(`CREATE TABLE seen (timeout text); CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
			IF EXISTS (SELECT FROM pg_stat_activity WHERE pid = pg_backend_pid() AND backend_type = 'walsender') THEN
				INSERT INTO public.seen VALUES (current_setting('wal_sender_timeout'));
			END IF; END $$;
		CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note();
		DO $$ BEGIN EXECUTE format('ALTER DATABASE %%I SET wal_sender_timeout = ''1h''', current_database()); END $$`)
	w.start()
	w.selects("1min", "SELECT DISTINCT timeout FROM seen")
}

func TestATransactionAcrossManySpacesIsOneEditInEach(t *testing.T) {
	w := newWorld(t)
	w.sql("INSERT INTO wo (id, title, crew) SELECT i, 'Bulk', i %% 10 FROM generate_series(1, 9000) i")
	w.follow(w.source())
	w.hears("following")
	w.sql("UPDATE wo SET status = 'closed'")
	for crew := range 10 {
		space := fmt.Sprint("d1:", crew)
		w.shows(space, "jobs", fmt.Sprint(8990+crew), fields{"status": "closed"})
		w.awaits(900, func() any { return strings.Count(w.lastEdits(space, 1)[0], "closed") })
	}
}

func TestATableThatIsNoLongerFollowedLeavesThePublication(t *testing.T) {
	w := newWorld(t)
	w.startAndStop()
	s := w.only("wo=jobs")
	s.Spaces, s.CopyAgain = []string{"d1:{crew}"}, true
	w.follow(s)
	w.selects("wo", "SELECT tablename FROM pg_publication_tables")
	w.sql("ALTER TABLE part DROP CONSTRAINT part_pkey; UPDATE part SET qty = 3")
}

func TestAnotherTimeZoneCausesAComparison(t *testing.T) {
	w := newWorld(t)
	w.sql("CREATE TABLE sample (id text PRIMARY KEY, local timestamp); INSERT INTO sample VALUES ('s1', '2027-01-20 09:00')")
	for zone, moment := range map[*time.Location]string{time.UTC: "09", must.Get(time.LoadLocation("America/New_York")): "14"} {
		s := w.source()
		s.Tables, s.Spaces, s.WriteBack, s.Zone = []string{"sample=samples"}, []string{"d1:a"}, nil, zone
		stop := w.follow(s)
		w.awaits(moment, func() any {
			record, _, err := w.client.Record(t.Context(), "d1:a", "samples", "s1", 1)
			must.Do(t, err)
			at, _ := time.Parse(time.RFC3339, fmt.Sprint(record["local"]))
			return at.UTC().Format("15")
		})
		w.awaits("t", func() any { return w.sql("SELECT (data::jsonb ->> 'isCopied')::boolean FROM shapeshift_source.state") })
		stop()
	}
}
