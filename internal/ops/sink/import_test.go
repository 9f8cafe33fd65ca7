package sink_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/importer"
)

// The importer's other tests are in the command's scripts. This one is here for the database.
func TestAQueryIsImportedAndComesBackTheSame(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "")
	conn := must.Get(pgx.Connect(t.Context(), o.url))
	defer conn.Close(t.Context())
	must.Get(conn.Exec(t.Context(), `CREATE TABLE old AS SELECT n AS id, 'north:' || n % 3 AS crew, '00' || n AS code, n * 1.50 AS price,
		n / 7::float8 AS hours, n % 2 = 0 AS done, date '2027-01-01' + n AS due, timestamptz '2027-01-01 10:00:00.25+01' AS seen,
		timestamp '2027-01-01 10:00' AS made, '\x00ff'::bytea AS signature, jsonb_build_object('n', n) AS extra, NULL::int AS nothing
		FROM generate_series(1, 3500) n`))
	im := importer.Import{Zone: time.UTC, Client: o.client, Version: 1, Collection: "jobs", Space: "{crew}"}
	source := importer.Query(t.Context(), o.url, "SELECT * FROM old; ")
	must.Get(o.client.Publish(t.Context(), model.File{Name: "001.yaml", Source: must.Get(im.Propose(source))}))
	for _, want := range []importer.Counts{{Imported: 3500}, {Existing: 3500}} {
		if got := must.Get(im.Run(t.Context(), source)); got != want {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
	o.follow(o.sink(1))
	o.agree("", 1)
	var same int
	o.check(conn.QueryRow(t.Context(), `SELECT count(*) FROM old o JOIN v1.jobs j ON (j.space, j.id) = (o.crew, o.id::text)
		WHERE (o.code, o.price, o.hours, o.done, o.due, o.seen, o.made AT TIME ZONE 'UTC', o.signature, o.extra, o.nothing)
		IS NOT DISTINCT FROM (j.code, j.price, j.hours, j.done, j.due, j.seen, j.made, j.signature, j.extra, j.nothing)`).Scan(&same))
	if same != 3500 {
		t.Errorf("%d rows came back the same", same)
	}
}

func TestAnImportFillsObjectsAndListsAndReportsWhatTheShardRejects(t *testing.T) {
	t.Parallel()
	o := newOffice(t, fernhollow+"migrations")
	var bad []string
	run := func(version uint32, collection, query string) {
		im := importer.Import{Client: o.client, Version: version, Collection: collection, Space: "north:a",
			Bad: func(_ int, reason error) { bad = append(bad, reason.Error()) }}
		must.Get(im.Run(t.Context(), importer.Query(t.Context(), o.url, query)))
	}
	run(1, "inspections", `SELECT 'a' AS id, 'Valve' AS title, '[{"url": "a.jpg"}]'::json AS photos`)
	run(5, "inspections", `SELECT 'b' AS id, 'Pump' AS title, 'Leeds' AS site_city, '{"street": "High St"}'::json AS site, ARRAY['Ana'] AS inspectors`)
	run(5, "photos", `SELECT 'p' AS id, 'nobody' AS inspection_id`)
	all := string(must.Get(json.Marshal(must.Get(o.client.AllRecords(t.Context(), "north:a", "inspections", 1)))))
	if !strings.Contains(all, "a.jpg") || !strings.Contains(all, "High St, Leeds") || !strings.Contains(all, "Ana") || len(bad) != 1 {
		t.Errorf("got %s, and the bad rows %q", all, bad)
	}
}

func TestAQueryRunsInTheDatabasesTimeZone(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "")
	im := importer.Import{Client: o.client, Version: 1, Collection: "jobs", Space: "north:a"}
	source := importer.Query(t.Context(), o.url+"&timezone=Australia/Sydney",
		"SELECT 1 AS id, booked, booked::date AS day, timestamptz '1880-01-01 00:00Z' AS old FROM (SELECT timestamptz '2026-06-30 23:00Z' AS booked) b")
	must.Get(o.client.Publish(t.Context(), model.File{Name: "001.yaml", Source: must.Get(im.Propose(source))}))
	must.Get(im.Run(t.Context(), source))
	got := string(must.Get(json.Marshal(must.Get(o.client.AllRecords(t.Context(), "north:a", "jobs", 1)))))
	if want := `[{"booked":"2026-06-30T23:00:00+00:00","day":"2026-07-01","id":"1","old":"1880-01-01T00:00:00+00:00"}]`; got != want {
		t.Errorf("got %s", got)
	}
}

func TestADatabasesOwnSettingsChangeNoValue(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "")
	for _, setting := range []string{"extra_float_digits = 0", "IntervalStyle = sql_standard", "DateStyle = German", "client_encoding = LATIN1"} {
		o.execute("DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET " + setting + "', current_database()); END $$")
	}
	im := importer.Import{Client: o.client, Version: 1, Collection: "jobs", Space: "north:a"}
	source := importer.Query(t.Context(), o.url, `SELECT 1 AS id, 1234567::real AS litres, U&'\00C3\00A9' AS title, interval '1 day' AS took,
		daterange('2027-01-02', '2027-01-03') AS days`)
	must.Get(o.client.Publish(t.Context(), model.File{Name: "001.yaml", Source: must.Get(im.Propose(source))}))
	must.Get(im.Run(t.Context(), source))
	got := string(must.Get(json.Marshal(must.Get(o.client.AllRecords(t.Context(), "north:a", "jobs", 1)))))
	if want := `[{"days":"[2027-01-02,2027-01-03)","id":"1","litres":1234567,"title":"Ã©","took":"1 day"}]`; got != want {
		t.Errorf("got %s", got)
	}
}

func TestOnlyAFlagMakesANullOfADatabasesValue(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "")
	must.Get(o.client.Publish(t.Context(), model.File{
		Name: "001.yaml", Source: "version: 1\nsteps: [{create: jobs, fields: {permit: {type: enum, values: [granted], default: granted}, gas: {type: number, default: 0}}}]",
	}))
	im := importer.Import{Client: o.client, Version: 1, Collection: "jobs", Space: "north:a"}
	source := importer.Query(t.Context(), o.url, "SELECT * FROM (VALUES (1, 'none', 5::float8), (2, 'granted', 'NaN')) v(id, permit, gas)")
	if got := must.Get(im.Run(t.Context(), source)); got != (importer.Counts{Bad: 2}) {
		t.Errorf("with no flag: %+v", got)
	}
	im.Nulls = []string{"none", "NaN"}
	if got := must.Get(im.Run(t.Context(), source)); got != (importer.Counts{Bad: 2}) {
		t.Errorf("with nulls that the fields cannot hold: %+v", got)
	}
	im.NullIsDefault = true
	if got := must.Get(im.Run(t.Context(), source)); got != (importer.Counts{Imported: 2}) {
		t.Errorf("with both flags: %+v", got)
	}
}
