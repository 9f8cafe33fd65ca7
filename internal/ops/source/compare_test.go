package source_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/source"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// withVisits returns the usual source with one more table, whose records are children in a collection of their own.
func (w *world) withVisits() *source.Source {
	w.sql(`CREATE TABLE IF NOT EXISTS visit (id text PRIMARY KEY, job text REFERENCES wo ON DELETE CASCADE, remark text)`)
	s := w.source()
	s.Tables, s.WriteBack = append(s.Tables, "visit=visits"), append(s.WriteBack, "visit.remark")
	return s
}

// trimLog fills a space until its log has lost all that it has now.
func (w *world) trimLog(space string) {
	head, count := must.Get(w.client.Log(w.Context(), space, 0)).Head, 0
	w.awaits(true, func() any {
		count++
		w.writes(space, "create", "spares", fmt.Sprint(count%20), fields{"data": fmt.Sprint(count, strings.Repeat("x", 900_000))})
		return must.Get(w.client.Log(w.Context(), space, 0)).Floor > head
	})
}

func (w *world) moves(id, from, to string) {
	must.Get(w.client.Move(w.Context(), from, "jobs", id, 1, to))
}

func TestDeletesAreWrittenBackThoughTheLogHasBeenTrimmed(t *testing.T) {
	w := newWorld(t, func(config *node.Config) { config.LogBytes = 1 })
	stop := w.follow(w.withVisits())
	w.sql("INSERT INTO visit VALUES ('v1', 'j1', 'Wet'), ('v3', 'j3', 'Dry')")
	w.shows("d1:a", "visits", "v1", fields{"remark": "Wet"})
	w.passes()
	stop()
	w.writes("d1:a", "delete", "visits", "v1", nil)
	w.writes("d1:a", "delete", "jobs", "j3", nil)
	w.trimLog("d1:a")
	w.follow(w.withVisits())
	w.selects("j3 deleted", problems)
	w.selects("v3", "SELECT id FROM visit")
}

func TestAFieldThatIsComputedFromAnotherRecordIsWrittenBack(t *testing.T) {
	w := newWorld(t)
	w.publishes("{version: 3, steps: [{add: visits.job_state, type: string, from: job.state}]}")
	s := w.withVisits()
	w.sql("ALTER TABLE wo RENAME status TO state; ALTER TABLE visit ADD job_state text")
	s.Version, s.WriteBack = 3, []string{"state", "visit.job_state"}
	w.follow(s)
	w.hears("following")
	w.writes("d1:a", "create", "visits", "v1", fields{"job": "j1"})
	w.selects("open", "SELECT job_state FROM visit")
	w.writes("d1:a", "update", "jobs", "j1", fields{"status": "closed"})
	w.selects("closed", "SELECT job_state FROM visit")
	w.sql("UPDATE wo SET state = 'billed'")
	w.selects("billed", "SELECT job_state FROM visit")
}

func TestAChildThatComesIntoSightBecomesARow(t *testing.T) {
	w := newWorld(t)
	w.follow(w.withVisits())
	w.hears("following")
	ana := w.device(1)
	must.Get(ana.Space("d1:a").Create("visits", "hidden", fields{"job": "j2"}))
	w.writes("d1:a", "delete", "jobs", "j2", nil)
	w.sync(ana)
	w.passes()
	w.writes("d1:a", "restore", "jobs", "j2", nil)
	w.writes("drafts:ana", "create", "jobs", "new", fields{"title": "Leak"})
	w.writes("drafts:ana", "create", "visits", "brought", fields{"job": "new"})
	w.moves("new", "drafts:ana", "d1:b")
	w.selects("brought; hidden", "SELECT id FROM visit ORDER BY 1")
}

func TestRecordsThatHaveNoRowAtTheStartAreListed(t *testing.T) {
	w := newWorld(t)
	w.startAndStop()
	w.sql("DROP SCHEMA shapeshift_source CASCADE; DELETE FROM wo WHERE id = 'j2'")
	w.writes("d1:a", "create", "jobs", "new", fields{"title": "Leak", "parts": []any{fields{"id": "p9"}}})
	w.follow(w.source())
	w.hears("had no row")
	w.selects("j2 no_row; new no_row; p9 no_row", problems)
	w.writes("d1:a", "update", "jobs", "j2", fields{"status": "late"})
	w.passes()
	w.selects("j1; j3; j4", "SELECT id FROM wo ORDER BY 1")

	w.writes("d1:a", "delete", "jobs", "j2", nil)
	w.sql("DELETE FROM shapeshift_source.problems WHERE id <> 'j2'")
	w.settles()
	w.selects("", problems)
}

func TestARowThatTheDatabaseDeletedStaysDeletedWhenItsParentIsRestored(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.writes("d1:a", "delete", "jobs", "j1", nil)
	w.sql("DELETE FROM part")
	w.passes()
	w.writes("d1:a", "restore", "jobs", "j1", nil)
	w.shows("d1:a", "jobs.parts", "p1", nil)
	w.settles()
	w.selects("", problems)
}

func TestARowThatWriteBackDeletedIsPutBackWhole(t *testing.T) {
	w := newWorld(t)
	w.sql(`ALTER TABLE part ADD line int GENERATED ALWAYS AS IDENTITY, ADD twice int GENERATED ALWAYS AS (2 * qty) STORED; INSERT INTO part VALUES ('p2', 'j1'), ('p3', 'j1');
		CREATE TABLE charge (part text REFERENCES part ON DELETE CASCADE); INSERT INTO charge VALUES ('p2')`)
	w.follow(w.source())
	w.hears("following")
	w.sql("ALTER TABLE part ADD invoice text; UPDATE part SET invoice = 'INV-' || id")
	for _, id := range []string{"p1", "p2", "p3"} {
		w.writes("d1:a", "delete", "jobs.parts", id, nil)
	}
	w.selects("p2 to_database", problems)
	w.selects("p2", "SELECT id FROM part JOIN charge ON part = id")
	w.writes("d1:a", "restore", "jobs.parts", "p1", nil)
	w.selects("1 4 INV-p1", "SELECT line, twice, invoice FROM part WHERE id = 'p1'")

	t.Log("unless it has been erased")
	const copies = "SELECT count(*) FROM shapeshift_source.shadows WHERE strpos(data, 'INV-p3') > 0"
	w.selects("1", copies)
	must.Get(w.client.EraseRecord(t.Context(), "d1:a", "jobs", "j1", 1, model.Erase{}))
	w.selects("0", copies)
}

func TestAStandInIsNeverWritten(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.publishes("{version: 3, steps: [{convert: jobs.cable_cm, to: {cable: string}, up: string(cable_cm), down: double(cable)}]}")
	w.version = 3
	w.writes("d1:a", "update", "jobs", "j1", fields{"cable": "about 3", "state": "done"})
	w.writes("d1:a", "create", "jobs", "new", fields{"cable": "about 4", "title": "Leak"})
	w.selects("j1 to_database; new to_database", problems)
	w.selects("done 100", "SELECT status, cable_cm FROM wo WHERE id IN ('j1', 'new')")
	w.writes("d1:a", "update", "jobs", "j1", fields{"cable": "3"})
	w.writes("d1:a", "update", "jobs", "new", fields{"cable": "4"})
	w.selects("3; 4", "SELECT cable_cm FROM wo WHERE id IN ('j1', 'new') ORDER BY id")
	w.selects("", problems)
}

func TestWhatATriggerKeepsComesRound(t *testing.T) {
	w := newWorld(t)
	w.sql(`UPDATE wo SET notes = (SELECT string_agg(md5(i::text), ' ') FROM generate_series(1, 300) i);
		CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.notes = OLD.notes; NEW.crew = OLD.crew; RETURN NEW; END $$;
		CREATE TRIGGER keep BEFORE UPDATE ON wo FOR EACH ROW EXECUTE FUNCTION keep()`)
	w.start()
	w.writes("d1:a", "update", "jobs", "j1", fields{"notes": "Short."})
	w.moves("j2", "d1:a", "d1:b")
	w.settles()
}

func TestAMoveIsWrittenBackOnlyIfItHasOneMeaning(t *testing.T) {
	w := newWorld(t)
	w.sql(`CREATE TABLE t (id text PRIMARY KEY, region text, crew text, title text, status text);
		INSERT INTO t VALUES ('own', 'north-east', '8', 'a'), ('beside', 'west', '1', 'a'), ('other', 'south-west', '2', 'a'), ('unsure', 'west', '1', 'a')`)
	s := w.only("t=jobs", "status")
	s.Spaces = []string{"d1:{region}-{crew}"}
	w.follow(s)
	w.hears("following")
	w.moves("own", "d1:north-east-8", "d1:north-east-7")
	w.moves("beside", "d1:west-1", "d1:south-west-2")
	w.moves("unsure", "d1:west-1", "d1:a-b-c")
	w.selects("unsure to_database", problems)
	w.selects("south-west 2; south-west 2; north-east 7; west 1", "SELECT region, crew FROM t ORDER BY id")
}

func TestAMoveThatCannotBeWrittenIsListed(t *testing.T) {
	w := newWorld(t)
	w.sql("CREATE TABLE t (crew text, id int, title text, status text, PRIMARY KEY (crew, id)); INSERT INTO t VALUES ('a', 1, 'a'), ('a', 2, 'a')")
	s := w.only("t=jobs", "status")
	s.Spaces = []string{"d1:{crew}"}
	w.follow(s)
	w.hears("following")
	w.moves("a,1", "d1:a", "d1:b")
	w.moves("a,2", "d1:a", "archive:2026")
	w.hears("crew is part of the row's key")
	w.hears("which --space d1:{crew} cannot name")

	t.Log("late work on the archived record still reaches its row")
	w.writes("d1:a", "update", "jobs", "a,2", fields{"status": "late"})
	w.selects("late", "UPDATE shapeshift_source.problems SET retry = now(); SELECT status FROM t WHERE id = 2")
	w.moves("a,1", "d1:b", "d1:a")
	w.moves("a,2", "archive:2026", "d1:a")
	w.selects("", problems)
}

func TestAMoveThatOverrulesTheFieldsIsListed(t *testing.T) {
	w := newWorld(t)
	w.startAndStop()
	w.sql("UPDATE wo SET crew = 'b' WHERE id IN ('j1', 'j2')")
	w.moves("j1", "d1:a", "d1:c")
	w.moves("j2", "d1:a", "d1:b")
	w.start()
	w.selects("j1 moved", problems)
}

func TestANamesakeInAnotherSpaceDoesNotTakeTheRow(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.writes("d1:b", "create", "jobs", "j1", fields{"title": "Twin", "status": "twin"})
	w.selects("j1 to_database", problems)
	w.selects("a open", "SELECT crew, status FROM wo WHERE id = 'j1'")
}

func TestASumDoesNotGoBackWhileADeviceIsAway(t *testing.T) {
	for _, sign := range []float64{1, -1} {
		t.Run(fmt.Sprint(sign), func(t *testing.T) {
			w := newWorld(t)
			stop := w.start()
			ana, bo, dir := w.device(1), w.device(1), w.backUp()
			must.Get(ana.Space("d1:a").Increment("jobs", "j1", "minutes", 2*sign))
			must.Get(bo.Space("d1:a").Increment("jobs", "j1", "minutes", 5*sign))
			w.sync(ana, bo)
			const minutes = "SELECT minutes FROM wo WHERE id = 'j1'"
			w.selects(fmt.Sprint(10+7*sign), minutes)
			w.passes()
			stop()
			w.restore(dir)
			w.follow(w.source())
			w.sync(ana)
			w.passes()
			w.selects(fmt.Sprint(10+7*sign), minutes)

			must.Get(bo.Space("d1:a").Increment("jobs", "j1", "minutes", sign))
			w.sync(bo)
			w.selects(fmt.Sprint(10+8*sign), minutes)
			w.selects("", "SELECT kind FROM shapeshift_source.problems WHERE id = 'j1'")
		})
	}
}

func TestAnAmendmentThatIsRepeatedAfterARestoreCorrectsTheRow(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	wrong := string(must.Get(os.ReadFile("testdata/3.yaml")))
	w.publishes(wrong)
	dir := w.backUp()
	amend := func() {
		must.Get(w.client.Amend(t.Context(), model.File{Name: "3.yaml", Source: strings.ReplaceAll(wrong, "10.0", "100.0")}))
	}
	amend()
	ana := w.device(3)
	must.Get(ana.Space("d1:a").Edit(lens.NamedOp{Op: "update", Collection: "jobs", ID: "j1", Set: fields{"cable_m": 4}}))
	w.sync(ana)
	const cable = "SELECT cable_cm FROM wo WHERE id = 'j1'"
	w.selects("400", cable)
	w.passes()
	stop()
	w.restore(dir)
	w.follow(w.source())
	w.sync(ana)
	w.selects("40", cable)
	amend()
	w.selects("400", cable)
}

// A restore can leave a lead to a space that has never heard of the record.
func TestAChildIsLookedForWhereItsParentIs(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.passes()
	w.sql(`INSERT INTO shapeshift_source.problems ("table", id, kind, reason, detail, retry) VALUES ('public.part', 'p1', 'to_database', '', '{"space": "d1:c"}', now())`)
	w.selects("", "SELECT kind FROM shapeshift_source.problems")
}

// The feed then tells only of the restore, and goes on from the oldest edit that is left.
func TestALogThatIsTrimmedAfterARestoreHidesNeitherWorkNorLosses(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	ana, dir := w.device(1), w.backUp()
	must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"status": "hers"}))
	w.sync(ana)
	w.passes()
	stop()
	w.restore(dir)
	w.writes("d1:a", "create", "jobs", "new", fields{"title": "Leak"})
	w.trimLog("d1:a")
	w.follow(w.source())
	w.selects("new", "SELECT id FROM wo WHERE id = 'new'")
	w.passes()
	w.selects("hers restored", "SELECT status, kind FROM wo JOIN shapeshift_source.problems USING (id) WHERE id = 'j1'")
}

func TestASecondRestoreTakesNothingFromTheRows(t *testing.T) {
	for _, hasReturned := range []bool{true, false} {
		t.Run(fmt.Sprint("her device has returned: ", hasReturned), func(t *testing.T) {
			w := newWorld(t)
			stop := w.start()
			const row, lines = "SELECT status, minutes FROM wo WHERE id = 'j1'", "SELECT detail FROM shapeshift_source.problems WHERE id = 'j1' AND kind = 'restored'"
			restore := func(dir string) {
				stop()
				w.restore(dir)
				stop = w.follow(w.source())
			}
			ana, older := w.device(1), w.backUp()
			must.Get(ana.Space("d1:a").Increment("jobs", "j1", "minutes", 90))
			w.sync(ana)
			newer := w.backUp()
			must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"status": "closed"}))
			w.sync(ana)
			w.selects("closed 100", row)
			restore(newer)
			w.selects(`{"status":"closed"}`, lines)
			if hasReturned {
				w.sync(ana)
				w.selects("", lines)
			}
			restore(older)
			w.selects(`{"minutes":100,"status":"closed"}`, lines)
			w.passes()
			w.selects("closed 100", row)
		})
	}
}
