package source_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/source"
	"github.com/shapeshift-sync/shapeshift/lab/postgres"
)

func (w *world) lastEdits(space string, count int) (ops []string) {
	entries := must.Get(w.client.Log(w.Context(), space, 0)).Edits
	for _, e := range entries[len(entries)-count:] {
		var text string
		for _, op := range e.Ops {
			text += fmt.Sprint(op.Op, " ", op.ID, " ", op.Set, "; ")
		}
		ops = append(ops, text)
	}
	return ops
}

func TestATransactionIsOneEditOfWhatChanged(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.sql("UPDATE wo SET notes = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i) WHERE id = 'j2'")
	w.settles()
	w.sql(`UPDATE wo SET title = 'Urgent', pence = 6 WHERE id = 'j2'; DELETE FROM wo WHERE id = 'j1';
		INSERT INTO wo (id, title, crew) VALUES ('j5', 'New', 'a'); INSERT INTO part VALUES ('p2', 'j5', 'nut', 1)`)
	w.settles()
	got := w.lastEdits("d1:a", 1)[0]
	if !strings.HasPrefix(got, "update j2 map[title:Urgent]; create j5 ") || !strings.Contains(got, "create p2 ") || !strings.HasSuffix(got, "delete p1 map[]; delete j1 map[]; ") {
		t.Error(got)
	}

	t.Log("ids that are used again, a key that changes, and a part that changes its job")
	w.sql(`INSERT INTO wo (id, title, crew) VALUES ('j1', 'Again', 'b'); INSERT INTO part VALUES ('p1', 'j1', 'pin', 3);
		UPDATE wo SET id = 'j6' WHERE id = 'j2'; UPDATE part SET wo_id = 'j3' WHERE id = 'p2'`)
	w.settles()
	w.hasConflicts(0)
}

func TestBothSidesMergeOrConflict(t *testing.T) {
	w := newWorld(t)
	w.start()
	ana := w.device(2)
	jobs := ana.Space("d1:a")
	must.Get(jobs.Update("jobs", "j1", fields{"state": "closed", "minutes": 100, "notes": "Ring first. Made safe."}))
	must.Get(jobs.Update("jobs", "j2", fields{"state": "closed"}))
	must.Get(jobs.Update("jobs.parts", "p1", fields{"qty": 3}))
	w.sql(`UPDATE wo SET crew = 'b', minutes = minutes + 5, notes = 'Dog. ' || notes WHERE id = 'j1'; UPDATE wo SET status = 'cancelled' WHERE id = 'j2'`)
	w.settles()
	w.sync(ana)
	w.selects("closed 105 Dog. Ring first. Made safe. b 3", "SELECT status, minutes, notes, crew, qty FROM wo JOIN part ON wo_id = wo.id")
	w.settles()
	w.hasConflicts(1)

	t.Log("nothing is echoed")
	before := must.Get(w.client.Log(t.Context(), "d1:b", 0)).Edits
	w.passes()
	if after := must.Get(w.client.Log(t.Context(), "d1:b", 0)).Edits; len(after) != len(before) || strings.HasPrefix(after[len(after)-1].Author, "source") {
		t.Errorf("%d edits became %d, and the last is %+v", len(before), len(after), after[len(after)-1])
	}
}

func TestWorkMadeInTheFieldReachesTheTables(t *testing.T) {
	w := newWorld(t)
	w.sql(`CREATE TABLE visit (id text PRIMARY KEY, job text REFERENCES wo, remark text);
		CREATE FUNCTION shout() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.status = upper(NEW.status); RETURN NEW; END $$;
		CREATE TRIGGER shout BEFORE INSERT OR UPDATE ON wo FOR EACH ROW EXECUTE FUNCTION shout()`)
	s := w.source()
	s.Tables, s.WriteBack = append(s.Tables, "visit=visits"), append(s.WriteBack, "visit.remark")
	w.follow(s)
	w.settles()
	ana := w.device(2)
	must.Get(ana.Space("d1:b").Create("jobs", "new", fields{"title": "Leak", "state": "open", "parts": []any{fields{"id": "p9", "sku": "seal", "qty": 1}}}))
	must.Get(ana.Space("d1:b").Create("visits", "v1", fields{"job": "new", "remark": "Wet"}))
	must.Get(ana.Space("d1:a").Delete("jobs.parts", "p1"))
	w.sync(ana)
	w.selects("b OPEN p9 Wet", "SELECT crew, status, part.id, remark FROM part JOIN wo ON wo_id = wo.id LEFT JOIN visit ON job = wo.id")
	w.settles() // with what the trigger made of the status

	t.Log("a move in the field, and then one by the database")
	must.Get(w.client.Move(t.Context(), "d1:b", "jobs", "new", 1, "d1:c"))
	w.selects("c", "SELECT crew FROM wo WHERE id = 'new'")
	w.settles()
	w.sql("UPDATE wo SET crew = 'a' WHERE id = 'new'; UPDATE visit SET remark = 'Dry'")
	w.shows("d1:a", "visits", "v1", fields{"remark": "Dry"})

	t.Log("a job that is deleted in the field keeps its row")
	must.Get(ana.Space("d1:a").Delete("jobs", "j3"))
	w.sync(ana)
	w.selects("j3 deleted", problems)
	w.sql("DELETE FROM wo WHERE id = 'j3'")
	w.selects("", problems)
	w.settles()
}

func TestAMoveByTheDatabaseFindsARecordThatHasMoved(t *testing.T) {
	w := newWorld(t)
	s := w.source()
	s.WriteBack = nil
	w.follow(s)
	w.settles()
	must.Get(w.client.Move(t.Context(), "d1:a", "jobs", "j1", 1, "d1:b"))
	w.sql("UPDATE wo SET status = 'cancelled' WHERE id = 'j1'")
	w.shows("d1:b", "jobs", "j1", fields{"status": "cancelled"})
	w.sql("UPDATE wo SET crew = 'c' WHERE id = 'j1'")
	w.settles()
}

func TestARowThatCannotBeStoredStopsNoOther(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.sql(`UPDATE wo SET minutes = minutes + 1; UPDATE wo SET title = NULL WHERE id = 'j1'; UPDATE wo SET crew = 'no such crew' WHERE id = 'j2';
		UPDATE wo SET cable_cm = 'NaN' WHERE id = 'j3'; INSERT INTO wo (id, crew) VALUES ('j5', 'a'); INSERT INTO part VALUES ('p5', 'j5', 'nut', 1)`)
	w.shows("d1:a", "jobs", "j4", fields{"minutes": 11})
	w.selects("j1 to_cluster; j2 to_cluster; j3 to_cluster; j5 to_cluster; p5 to_cluster", problems)
	w.hears(`public.wo "j3": cable_cm: "NaN" is not a number`)

	t.Log("write-back does not undo the changes that are held")
	ana := w.device(1)
	must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"minutes": 30, "status": "wip"}))
	w.sync(ana)
	w.selects("wip 11", "SELECT status, minutes FROM wo WHERE id = 'j1'")
	w.sql("UPDATE wo SET minutes = minutes + 1")
	w.sql("UPDATE wo SET title = 'Mended', crew = 'b', cable_cm = 1")
	w.settles()
	w.selects("32; 12; 12; 12; 1", "SELECT minutes FROM wo ORDER BY id")
	w.selects("", problems)
}

func TestAChangeThatTheDatabaseRefusesIsKept(t *testing.T) {
	w := newWorld(t)
	w.start()
	locker := must.Get(pgx.Connect(t.Context(), w.database))
	defer locker.Close(t.Context())
	must.Get(locker.Exec(t.Context(), "BEGIN; UPDATE wo SET minutes = minutes + 1 WHERE id = 'j3'"))
	ana := w.device(1)
	for id, status := range map[string]string{"j1": "far too long to fit", "j2": "closed", "j3": "closed"} {
		must.Get(ana.Space("d1:a").Update("jobs", id, fields{"status": status, "minutes": 20}))
	}
	w.sync(ana)
	w.selects("open; closed; open; open", "SELECT status FROM wo ORDER BY id")
	w.hears(`"j1": the database refuses the record: value too long`)
	must.Get(locker.Exec(t.Context(), "COMMIT"))
	w.selects("j1 to_database", problems)
	w.sql("ALTER TABLE wo ALTER status TYPE text")
	w.settles()
	w.selects("20; 20; 21; 10", "SELECT minutes FROM wo ORDER BY id")
	w.selects("", problems)
}

func TestEveryTypeGoesBothWays(t *testing.T) {
	w := newWorld(t)
	w.sql(`CREATE TABLE sample (site int, line text, count bigint, ratio real, price numeric(8, 2), ok bool, day date, at timestamptz, local timestamp,
			data bytea, extra jsonb, tags text[], "SiteCity" text, sort text, PRIMARY KEY (site, line));
		INSERT INTO sample VALUES (7, 'a,b', 1000, 1.5, 1234.50, true, '2027-03-04', '2027-07-01 12:00:00.25+02', '2027-07-01 12:00', '\x00ff', '{"a": [1]}', '{x,"y z"}', ' York', 'Pump')`)
	s := w.source()
	s.Tables, s.Spaces, s.Columns = []string{"sample=samples"}, []string{"sample=d1:a"}, []string{"sort=kind"}
	s.WriteBack = strings.Split("count ratio price ok day at local data extra tags SiteCity sort", " ")
	w.refuses(s, "local of public.sample names no time zone")
	s.Zone = must.Get(time.LoadLocation("Europe/London"))
	w.follow(s)
	const id = "7,a%2Cb"
	w.shows("d1:a", "samples", id, fields{"count": 1000, "ratio": 1.5, "price": "1234.50", "ok": true, "day": "2027-03-04", "at": "2027-07-01T10:00:00.25Z",
		"local": "2027-07-01T12:00:00+01:00", "data": "AP8=", "extra": fields{"a": []any{1}}, "tags": []any{"x", "y z"}, "site": fields{"city": " York"}, "kind": "pump"})
	ana := w.device(1)
	must.Get(ana.Space("d1:a").Update("samples", id, fields{"count": 2, "ratio": 0.25, "price": "1.239", "ok": false, "day": nil, "at": "2027-01-01T00:00:00+05:00",
		"local": "2027-08-01T00:00:00Z", "data": "AQ==", "extra": "text", "tags": []any{"{"}, "site.city": "Hull", "kind": "valve"}))
	w.sync(ana)
	w.selects(`(7,"a,b",2,0.25,1.24,f,,"2026-12-31 19:00:00+00","2027-08-01 01:00:00","\\x01","""text""","{""{""}",Hull,valve)`, "SET TimeZone = UTC; SELECT sample FROM sample")
	w.shows("d1:a", "samples", id, fields{"price": "1.24", "at": "2027-01-01T00:00:00+05:00"})
}

func TestMistakesAreNamedWithTheirCures(t *testing.T) {
	w := newWorld(t)
	w.sql(`CREATE TABLE keyless (title text); CREATE TABLE nameless (id text PRIMARY KEY); ALTER TABLE nameless REPLICA IDENTITY NOTHING;
		CREATE TABLE elder (id text PRIMARY KEY); CREATE TABLE heir () INHERITS (elder);
		CREATE TABLE loose (id text PRIMARY KEY, wo_id text); CREATE TABLE computed (id text PRIMARY KEY, crew text GENERATED ALWAYS AS (id) VIRTUAL)`)
	for want, spoil := range map[string]func(*source.Source){
		"has no table nothing":           func(s *source.Source) { s.Tables[0] = "nothing=jobs" },
		"It has jobs":                    func(s *source.Source) { s.Tables[0] = "wo=orders" },
		"inherit from public.elder":      func(s *source.Source) { s.Tables[0] = "elder=jobs" },
		"has no primary key":             func(s *source.Source) { s.Tables[0] = "keyless=jobs" },
		"REPLICA IDENTITY DEFAULT":       func(s *source.Source) { s.Tables[0] = "nameless=jobs" },
		"needs exactly one foreign key":  func(s *source.Source) { s.Tables[1], s.WriteBack = "loose=jobs.parts", nil },
		"is generated":                   func(s *source.Source) { s.Tables, s.WriteBack = []string{"computed=jobs"}, nil },
		"a --table must fill jobs too":   func(s *source.Source) { s.Tables, s.WriteBack = s.Tables[1:], nil },
		"public.wo has no column depot":  func(s *source.Source) { s.Spaces[0] = "d1:{depot}" },
		"cannot name a space":            func(s *source.Source) { s.Spaces[0] = "d1: {crew}" },
		"fills no field of jobs":         func(s *source.Source) { s.WriteBack[0] = "pence" },
		"version 9 is not published":     func(s *source.Source) { s.Version = 9 },
		"jobs has no field cost":         func(s *source.Source) { s.Columns = []string{"wo.pence=cost"} },
		"Leave one out":                  func(s *source.Source) { s.Columns = []string{"wo.pence=minutes"} },
		"--name must be":                 func(s *source.Source) { s.Name = "x'y" },
		"SYSTEM SET wal_level = logical": func(s *source.Source) { s.URL = must.Get(plainServer(t).NewDatabase(t.Context())) },
	} {
		s := w.source()
		spoil(s)
		w.refuses(s, want)
	}
}

func plainServer(t *testing.T) *postgres.Server {
	server := must.Get(postgres.Start("fsync=off"))
	t.Cleanup(func() { must.Do(t, server.Close()) })
	return server
}

func TestACopyAgainSendsOnlyWhatHasChanged(t *testing.T) {
	for want, mishap := range map[string]string{
		"has been truncated":         "CREATE TABLE kept AS TABLE wo; TRUNCATE wo CASCADE; INSERT INTO wo TABLE kept",
		"has been dropped":           "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()",
		"no column gives jobs.title": "ALTER TABLE wo RENAME title TO heading",
	} {
		t.Run(want, func(t *testing.T) {
			w := newWorld(t)
			stop := w.start()
			w.hears("following")
			stop()
			w.selects("0", "SELECT count(*) FROM pg_replication_slots WHERE active AND database = current_database()")
			ana := w.device(1)
			must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"status": "closed", "minutes": 30}))
			w.sync(ana)
			w.sql("%s", mishap)
			w.sql("UPDATE wo SET minutes = minutes + 5; DELETE FROM wo WHERE id = 'j2'; UPDATE wo SET crew = 'b' WHERE id = 'j3'")
			w.refuses(w.source(), want)
			s := w.source()
			s.CopyAgain = true
			w.follow(s)
			w.selects("closed 35", "SELECT status, minutes FROM wo WHERE id = 'j1'")
			w.shows("d1:a", "jobs", "j2", nil)
			w.shows("d1:b", "jobs", "j3", fields{"minutes": 15, "title": "Job 3"})
			w.hasConflicts(0)
		})
	}
}

func TestAColumnThatIsAddedOrRewrittenIsCopied(t *testing.T) {
	w := newWorld(t)
	w.sql("ALTER TABLE wo DROP notes")
	s := w.source()
	s.WriteBack = nil
	w.follow(s)
	w.hears("following")
	w.sql("ALTER TABLE wo ADD notes text DEFAULT 'None'; ALTER TABLE wo ALTER cable_cm TYPE numeric USING cable_cm * 2; UPDATE wo SET status = 'wip' WHERE id = 'j1'")
	w.settles()
}

func TestASecondInstanceTakesOver(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	w.follow(w.source())
	w.hears("standing by")
	stop()
	w.sql("UPDATE wo SET minutes = minutes + 1")
	w.settles()
	w.selects("44", "SELECT sum(minutes) FROM wo")
}

func TestARestoreGetsBackWhatItLost(t *testing.T) {
	for _, isSourceFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("the source returns first: ", isSourceFirst), func(t *testing.T) {
			w := newWorld(t)
			stop := w.start()
			ana, bo := w.device(1), w.device(1)
			dir := w.backUp()
			w.sql("UPDATE wo SET status = 'assigned', minutes = minutes + 5 WHERE id IN ('j1', 'j2'); UPDATE wo SET crew = 'b' WHERE id = 'j2'")
			w.sql("INSERT INTO wo (id, title, crew) VALUES ('j5', 'New', 'c')")
			w.settles()
			w.sync(ana)
			must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"status": "closed", "minutes": 45}))
			must.Get(ana.Space("d1:b").Update("jobs", "j2", fields{"status": "closed"}))
			must.Get(ana.Space("d1:c").Update("jobs", "j5", fields{"status": "closed"}))
			must.Get(ana.Space("d1:a").Create("jobs", "hers", fields{"title": "Leak", "minutes": 1}))
			must.Get(bo.Space("d1:a").Update("jobs", "j3", fields{"status": "his"}))
			w.sync(ana, bo)
			w.settles()
			for range 2 {
				w.sql("UPDATE wo SET minutes = minutes + 2 WHERE id = 'hers'")
				w.settles()
			}
			w.passes()
			stop()

			w.restore(dir)
			if !isSourceFirst {
				w.sync(ana)
			}
			w.follow(w.source())
			w.shows("d1:b", "jobs", "j2", fields{"minutes": 15})
			w.passes()
			w.selects("j3 restored", strings.Replace(problems, "ORDER", "AND id = 'j3' ORDER", 1))
			w.sync(ana)
			const want = "hers  5; j1 closed 45; j2 closed 15; j3 his 10; j5 closed 0"
			w.shows("d1:a", "jobs", "hers", fields{"minutes": 5})
			w.passes()
			w.selects(want, "SELECT id, status, minutes FROM wo WHERE id <> 'j4' ORDER BY id")
			w.sync(bo)
			w.settles()
			w.selects(want, "SELECT id, status, minutes FROM wo WHERE id <> 'j4' ORDER BY id")
			w.selects("", strings.Replace(problems, "ORDER", "AND id <> 'j4' ORDER", 1))
			w.hasConflicts(0)
		})
	}
}

func TestTheJournalKeepsWhatABackupLacks(t *testing.T) {
	w := newWorld(t)
	catchUp := func() { // a batch that is stopped before it is marked as sent would be marked later, and so not be old
		defer w.start()()
		w.selects("0", "SELECT count(*) FROM shapeshift_source.journal WHERE sent IS NULL")
	}
	catchUp()
	dir := w.backUp()
	run := func(oldest time.Time) {
		s := w.source()
		s.OldestBackup = func(context.Context) (time.Time, error) { return oldest, nil }
		defer w.follow(s)()
		w.sql("UPDATE wo SET minutes = minutes + 1")
		w.settles()
		w.selects("0", "SELECT count(*) FROM shapeshift_source.journal WHERE sent IS NULL OR sent < now() - interval '2 days'")
	}
	w.sql("UPDATE shapeshift_source.journal SET sent = sent - interval '3 days'")
	run(time.Now().Add(-24 * time.Hour))
	w.restore(dir)
	catchUp()
	w.selects("44", "SELECT sum(minutes) FROM wo")

	w.sql("UPDATE shapeshift_source.journal SET sent = sent - interval '3 days'")
	run(time.Now())
	w.restore(dir)
	w.refuses(w.source(), "older than the source's journal")
}

func TestADatabaseThatHasGoneBackInTimeIsRefused(t *testing.T) {
	w := newWorld(t)
	w.start()()
	w.sql("CREATE TABLE earlier AS TABLE shapeshift_source.spaces")
	stop := w.start()
	w.sql("UPDATE wo SET minutes = 1")
	w.settles()
	stop()
	w.sql("DELETE FROM shapeshift_source.spaces; INSERT INTO shapeshift_source.spaces TABLE earlier")
	w.refuses(w.source(), "put back to an earlier time")
	w.sql("DROP SCHEMA shapeshift_source CASCADE; UPDATE wo SET minutes = 10")
	w.start()
}

func TestAnAmendmentCorrectsWhatWasWrittenBack(t *testing.T) {
	w := newWorld(t)
	w.start()
	wrong := string(must.Get(os.ReadFile("testdata/3.yaml")))
	must.Get(w.client.Publish(t.Context(), model.File{Name: "3.yaml", Source: wrong}))
	ana := w.device(3)
	must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"cable_m": 4}))
	w.sync(ana)
	w.selects("40", "SELECT cable_cm FROM wo WHERE id = 'j1'")
	must.Get(w.client.Amend(t.Context(), model.File{Name: "3.yaml", Source: strings.ReplaceAll(wrong, "10.0", "100.0")}))
	w.selects("400; 100; 100; 100", "SELECT cable_cm FROM wo ORDER BY id")
}

func TestWriteBackOutlastsTheLog(t *testing.T) {
	w := newWorld(t, func(config *node.Config) { config.LogBytes = 1 })
	w.start()()
	ana := w.device(1)
	must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"status": "closed"}))
	must.Get(ana.Space("d1:a").Delete("jobs.parts", "p1"))
	must.Get(ana.Space("d1:a").Create("jobs", "new", fields{"title": "Leak", "parts": []any{fields{"id": "p9", "sku": "seal"}}}))
	w.sync(ana)
	w.trimLog("d1:a")
	w.start()
	w.selects("closed", "SELECT status FROM wo WHERE id = 'j1'")
}
