package source_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestARoleThatOwnsNothingIsEnough(t *testing.T) {
	w := newWorld(t)
	s, address := w.source(), must.Get(url.Parse(w.database))
	role := "sync_" + address.Path[1:]
	w.sql("CREATE ROLE %s LOGIN; GRANT CREATE ON DATABASE %s TO %[1]s; GRANT SELECT, INSERT, UPDATE, DELETE ON wo, part TO %[1]s", role, address.Path[1:])
	address.User = url.User(role)
	s.URL = address.String()
	w.refuses(s, "Run ALTER ROLE")
	w.sql("ALTER ROLE %s REPLICATION", role)
	const publication = "CREATE PUBLICATION \"shapeshift_source\" FOR TABLE public.wo, public.part WITH (publish_via_partition_root, publish_generated_columns = stored)"
	w.refuses(s, publication)
	w.sql(publication)
	w.follow(s)
	w.settles()
	w.passes()
}

const partitioned = `ALTER TABLE part RENAME TO flat;
	CREATE TABLE part (id text PRIMARY KEY, wo_id text NOT NULL REFERENCES wo ON DELETE CASCADE, sku text, qty int) PARTITION BY RANGE (id);
	CREATE TABLE early PARTITION OF part FOR VALUES FROM ('p0') TO ('p3');
	CREATE TABLE late (qty int, sku text, wo_id text NOT NULL, id text NOT NULL); ALTER TABLE part ATTACH PARTITION late FOR VALUES FROM ('p3') TO ('p6');
	DROP TABLE flat; INSERT INTO part VALUES ('p1', 'j1', 'bolt', 2), ('p4', 'j2', 'nut', 1)`

func TestPartitionsAreFollowed(t *testing.T) {
	for name, change := range map[string]string{
		"rows":     "UPDATE part SET id = 'p5' WHERE id = 'p1'; UPDATE late SET qty = 9",
		"attach":   "CREATE TABLE more (LIKE part); INSERT INTO more VALUES ('p7', 'j3', 'pin', 1); ALTER TABLE part ATTACH PARTITION more DEFAULT",
		"detach":   "ALTER TABLE part DETACH PARTITION late",
		"truncate": "TRUNCATE late",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.sql(partitioned)
			w.start()
			ana := w.device(1)
			must.Get(ana.Space("d1:a").Update("jobs.parts", "p4", fields{"qty": 3}))
			w.sync(ana)
			w.selects("3", "SELECT qty FROM late")
			w.sql("%s", change)
			w.settles()
		})
	}
}

func TestAPublicationThatLosesATableIsMended(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.hears("following")
	w.sql("ALTER PUBLICATION shapeshift_source DROP TABLE part")
	w.sql("UPDATE part SET qty = 7")
	w.settles()
}

func TestKeysThatAreSwappedInOneTransaction(t *testing.T) {
	w := newWorld(t)
	w.sql(`ALTER TABLE part DROP CONSTRAINT part_wo_id_fkey, ADD FOREIGN KEY (wo_id) REFERENCES wo ON UPDATE CASCADE ON DELETE CASCADE;
		UPDATE wo SET minutes = 7, notes = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i) WHERE id = 'j1'`)
	w.start()
	w.sql("UPDATE wo SET id = 'x' WHERE id = 'j1'; UPDATE wo SET id = 'j1' WHERE id = 'j2'; UPDATE wo SET id = 'j2' WHERE id = 'x'")
	w.settles()
	w.sql("UPDATE wo SET id = 'j7' WHERE id = 'j2'")
	w.settles()
	w.sql("UPDATE wo SET id = 'j2' WHERE id = 'j7'")
	w.settles()
	w.hasConflicts(0)
}

// A stopper ends a source once it has copied a batch.
type stopper struct {
	*world
	stop func()
}

func (s stopper) Copied(_, _ uint64) { s.stop() }

func TestAStopInACopyOrALongTransactionDoublesNothing(t *testing.T) {
	w := newWorld(t)
	w.sql("INSERT INTO wo (id, title, crew, minutes) SELECT 'k' || i, 'Bulk', 'b', 1 FROM generate_series(1, 17000) i")
	ctx, cancel := context.WithCancel(t.Context())
	s := w.source()
	s.Observer = stopper{w, cancel}
	must.Do(t, s.Run(ctx))
	w.sql("DELETE FROM wo WHERE id = 'j2'; UPDATE wo SET minutes = 2 WHERE id IN ('k1', 'k17000')")
	stop := w.start()
	w.hears("following")
	w.sql("%s", strings.Repeat("UPDATE wo SET minutes = minutes + 1;", 8)) // more rows than one piece has
	w.selects("t", "SELECT (data::jsonb -> 'place' -> 'events')::int > 0 FROM shapeshift_source.state")
	stop()
	w.start()
	w.selects("153056", "SELECT sum(minutes) FROM wo")
	w.hasConflicts(0)
}

func TestASecondRestoreDoublesNothing(t *testing.T) {
	for _, isLater := range []bool{false, true} {
		t.Run(fmt.Sprint("from a later backup: ", isLater), func(t *testing.T) {
			w := newWorld(t)
			stop := w.start()
			ana, dir := w.device(1), w.backUp()
			for round, crew := range []string{"b", "c"} {
				w.sql("UPDATE wo SET status = 'e%d', minutes = minutes + 5, crew = '%s' WHERE id = 'j1'", round, crew)
				w.settles()
				w.sync(ana)
				must.Get(ana.Space("d1:"+crew).Update("jobs", "j1", fields{"status": "closed", "minutes": 115 + 105*round}))
				w.sync(ana)
				w.selects("closed", "SELECT status FROM wo WHERE id = 'j1'")
				stop()
				w.restore(dir)
				stop = w.follow(w.source())
				w.shows("d1:"+crew, "jobs", "j1", fields{"crew": crew})
				if isLater {
					dir = w.backUp()
				}
				w.sync(ana)
				w.settles()
				w.selects(fmt.Sprint("closed ", 115+105*round), "SELECT status, minutes FROM wo WHERE id = 'j1'")
			}
		})
	}
}

func TestARestoreThatSetsEditsAsideKeepsTheDatabasesOwn(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	ana, dir := w.device(1), w.backUp()
	w.sql("UPDATE wo SET status = 'assigned', minutes = 15 WHERE id = 'j1'")
	must.Get(ana.Space("d1:a").Update("jobs", "j2", fields{"status": "junk", "minutes": 999}))
	w.sync(ana)
	w.selects("junk", "SELECT status FROM wo WHERE id = 'j2'")
	w.settles()
	stop()
	nodes := []string{nodetest.Start(w, 1, func(config *node.Config) { config.Cluster.Shards = 2 })[0].URL}
	b := must.Get(backup.Open(dir))
	b.SetAside = true
	must.Do(w, b.Restore(w.Context(), &admin.Client{URLs: nodes, Patience: patience}, func(backup.Progress) {}))
	w.nodes.Store(&nodes)
	w.follow(w.source())
	w.shows("d1:a", "jobs", "j1", fields{"status": "assigned", "minutes": 15})
	w.sync(ana)
	w.selects("j2 restored", problems)

	t.Log("to be rid of the row's values, write the fields in the cluster")
	for seq, set := range []fields{{"status": "checked"}, {"minutes": 11}} {
		op := lens.NamedOp{Op: "update", Collection: "jobs", ID: "j2", Set: set}
		must.Get(w.client.Submit(t.Context(), "d1:a", model.Edits{Version: 1, Writer: "office", Edits: []model.Edit{{Seq: uint64(seq + 1), Ops: []lens.NamedOp{op}}}}))
	}
	w.selects("checked 999", "SELECT status, minutes FROM wo WHERE id = 'j2'")
	t.Log("a sum goes back only once the line has been deleted, since a device might be away")
	w.sql("DELETE FROM shapeshift_source.problems WHERE id = 'j2'")
	w.settles()
	w.selects("checked 11", "SELECT status, minutes FROM wo WHERE id = 'j2'")
}

func TestARuleRefusesOrHoldsAChangeUntilItIsMended(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.demands("minutes < 100")
	w.sql("UPDATE wo SET minutes = minutes + 1; UPDATE wo SET minutes = 200 WHERE id = 'j1'")
	w.selects("j1 to_cluster", problems)
	w.shows("d1:a", "jobs", "j2", fields{"minutes": 11})
	w.demands("1000 / (minutes - 50) != 12345")
	w.settles()
	w.sql("UPDATE wo SET minutes = 50 WHERE id = 'j1'; UPDATE wo SET minutes = 20 WHERE id = 'j2'")
	w.selects("j1 undecided; j2 undecided", problems)
	w.sql("UPDATE wo SET minutes = minutes + 1, status = 'x' WHERE id IN ('j1', 'j2')")
	w.shows("d1:a", "jobs", "j2", fields{"status": "x"})
	w.demands("true")
	w.settles()
	w.selects("", problems)
}

func TestARecordThatIsRestoredHasWhatItsRowGotMeanwhile(t *testing.T) {
	w := newWorld(t)
	w.start()
	ana := w.device(1)
	must.Get(ana.Space("d1:a").Delete("jobs", "j1"))
	w.sync(ana)
	w.selects("j1 deleted", problems)
	w.sql("UPDATE wo SET minutes = minutes + 1, title = 'Later'; INSERT INTO part VALUES ('p2', 'j1', 'nut', 1); UPDATE part SET qty = 5")
	w.shows("d1:a", "jobs", "j2", fields{"minutes": 11})
	w.sql("UPDATE wo SET crew = 'b' WHERE id = 'j1'")
	w.passes()
	must.Get(w.client.Submit(t.Context(), "d1:a", model.Edits{Version: 1, Writer: "office", Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{{Op: "restore", Collection: "jobs", ID: "j1"}}}}}))
	w.settles()
	w.selects("11 Later b", "SELECT minutes, title, crew FROM wo WHERE id = 'j1'")
	w.selects("p1 5; p2 5", "SELECT id, qty FROM part ORDER BY 1")
	w.selects("", problems)
}

func TestASourceThatStartsAsNewWritesOverRecordsThatHaveMoved(t *testing.T) {
	w := newWorld(t)
	w.sql("INSERT INTO part VALUES ('p2', 'j2', 'nut', 1), ('p3', 'j1', 'pin', 1)")
	stop := w.start()
	w.sql("UPDATE wo SET crew = 'b' WHERE id IN ('j1', 'j2')")
	w.settles()
	w.sql("DELETE FROM part WHERE id = 'p3'")
	w.settles()
	stop()
	ana := w.device(1)
	must.Get(ana.Space("d1:b").Update("jobs", "j1", fields{"status": "hers"}))
	w.sync(ana)
	w.sql(`DROP SCHEMA shapeshift_source CASCADE; UPDATE wo SET minutes = 12; UPDATE part SET qty = 4;
		UPDATE wo SET crew = 'a' WHERE id = 'j2'; INSERT INTO part VALUES ('p3', 'j1', 'pin', 2)`)
	w.start()
	w.selects("", problems)
	w.selects("48", "SELECT sum(minutes) FROM wo")
	if !slices.ContainsFunc(w.conflicts(), func(c model.Conflict) bool { return strings.Contains(string(must.Get(json.Marshal(c.Lost))), "hers") }) {
		t.Error("her status was overwritten with no conflict")
	}
}

func TestACopyThatNobodyAskedForEmptiesNoCollection(t *testing.T) {
	w := newWorld(t)
	w.sql(partitioned)
	w.start()()
	w.sql("TRUNCATE part")
	w.refuses(w.source(), "public.part has been truncated")
	w.shows("d1:a", "jobs.parts", "p1", fields{"qty": 2})
	s := w.source()
	s.CopyAgain = true
	w.follow(s)
	w.settles()
}

func TestAHeldEditThatIsThenRefusedIsAppliedByAnAdmin(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.demands("1000 / (minutes - 50) != 12345")
	w.sql("UPDATE wo SET minutes = 50 WHERE id = 'j1'; UPDATE wo SET minutes = 20 WHERE id = 'j2'")
	w.selects("j1 undecided; j2 undecided", problems)
	w.demands("minutes != 50")
	last := func() model.Rejection {
		all := must.Get(w.client.Rejections(t.Context(), "d1:a", "")).Rejections
		return all[len(all)-1]
	}
	w.awaits(false, func() any { return lens.IsHold(last().Code, last().Reason) })
	w.demands("true")
	must.Get(w.client.Reapply(t.Context(), "d1:a", last().Position, model.Reapply{}))
	w.settles()
	w.selects("50; 20; 10; 10", "SELECT minutes FROM wo ORDER BY id")
	w.selects("", problems)
}

func TestWriteBackUndoesNoChangeThatCommitsWhileItWaits(t *testing.T) {
	w := newWorld(t)
	w.start()
	ana, locker := w.device(1), must.Get(pgx.Connect(t.Context(), w.database))
	defer locker.Close(t.Context())
	must.Get(locker.Exec(t.Context(), "BEGIN; UPDATE wo SET minutes = minutes + 1 WHERE id = 'j1'"))
	must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"minutes": 20}))
	w.sync(ana)
	must.Get(locker.Exec(t.Context(), `SET statement_timeout = '2min'; DO $$ BEGIN
		WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY(pg_blocking_pids(pid))) LOOP PERFORM pg_sleep(0.005); END LOOP;
		END $$; COMMIT`))
	w.passes()
	w.selects("21", "SELECT minutes FROM wo WHERE id = 'j1'")
	w.settles()
}

// demands publishes a rule that every job must meet.
func (w *world) demands(test string) {
	must.Get(w.client.PublishRules(w.Context(), model.File{Name: "rules.yaml", Source: "version: 1\nrules:\n  - {name: r, collection: jobs, valid: '" + test + "'}\n"}))
}

func TestADeleteThatMustWaitOutlastsAChangeToItsParent(t *testing.T) {
	w := newWorld(t)
	w.sql("INSERT INTO part SELECT 'q' || i, 'j1', 'nut', 1 FROM generate_series(1, 12) i")
	w.start()()
	ana, bo := w.device(1), w.device(1)
	must.Get(bo.Space("d1:a").Update("jobs", "j1", fields{"notes": "Dog. Ring first.", "minutes": 11}))
	must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"notes": "Ring first. Made safe.", "minutes": 12}))
	for i := range 12 {
		must.Get(ana.Space("d1:a").Delete("jobs.parts", fmt.Sprint("q", i+1)))
	}
	w.sync(bo, ana)
	w.sql(`CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
		CREATE TRIGGER skip BEFORE DELETE ON part FOR EACH ROW EXECUTE FUNCTION skip()`)
	w.follow(w.source())
	w.selects("13", "SELECT minutes FROM wo WHERE id = 'j1'")
	w.sql("DROP TRIGGER skip ON part")
	w.selects("p1", "SELECT id FROM part")
}

func TestAFirstCopyFindsARecordThatWasNeverInItsRowsSpace(t *testing.T) {
	w := newWorld(t)
	w.start()()
	ana := w.device(1)
	must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"status": "hers"}))
	w.sync(ana)
	w.sql("DROP SCHEMA shapeshift_source CASCADE; UPDATE wo SET crew = 'b', minutes = 12 WHERE id = 'j1'; UPDATE part SET qty = 4")
	w.follow(w.source())
	w.shows("d1:b", "jobs.parts", "p1", fields{"qty": 4})
	if twin, _, _ := w.client.Record(t.Context(), "d1:a", "jobs", "j1", 1); twin != nil {
		t.Fatalf("d1:a still has %v", twin)
	}
	w.settles()
	w.selects("", problems)
	if !slices.ContainsFunc(w.conflicts(), func(c model.Conflict) bool { return strings.Contains(string(must.Get(json.Marshal(c.Lost))), "hers") }) {
		t.Error("her status was overwritten with no conflict")
	}
}

// The office may mean to take back an addition that is lost for good, or to withdraw as much while that is still to return.
func TestAChangeToASumThatARestoreHasLeftShortIsTold(t *testing.T) {
	for _, returns := range []bool{true, false} {
		t.Run(fmt.Sprint("the device returns: ", returns), func(t *testing.T) {
			w := newWorld(t)
			stop := w.start()
			ana, dir := w.device(1), w.backUp()
			must.Get(ana.Space("d1:a").Update("jobs", "j1", fields{"minutes": 15}))
			w.sync(ana)
			w.settles()
			stop()
			w.restore(dir)
			w.follow(w.source())
			w.selects("j1 restored", problems)

			w.sql("UPDATE wo SET minutes = 10 WHERE id = 'j1'")
			const notice = "minutes went from 15 to 10 in the row, and goes from 10 to 5 in the record"
			w.hears(notice)
			w.selects("j1", "SELECT id FROM shapeshift_source.problems WHERE strpos(reason, '"+notice+"') > 0")
			w.shows("d1:a", "jobs", "j1", fields{"minutes": 5})
			if returns {
				w.sync(ana)
			} else {
				bo := w.device(1)
				must.Get(bo.Space("d1:a").Update("jobs", "j1", fields{"minutes": 10}))
				w.sync(bo)
			}
			w.settles()
			w.selects("", problems)
			w.selects("10", "SELECT minutes FROM wo WHERE id = 'j1'")
		})
	}
}

func TestARefusalOutdatesTheBatchThatWasPlannedMeanwhile(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.demands("minutes < 100")
	w.sql(`BEGIN; UPDATE wo SET minutes = 200, status = 'wip' WHERE id = 'j1';
		INSERT INTO wo (id, title, crew) SELECT 'k' || i, 'Fills the first batch', 'b' FROM generate_series(1, 8192) i; COMMIT;
		UPDATE wo SET minutes = 20 WHERE id = 'j1'`)
	w.shows("d1:a", "jobs", "j1", fields{"minutes": 20, "status": "wip"})
	w.settles()
	w.selects("", problems)
	w.hasConflicts(0)
}

func TestARestoreRepeatsNoMoveThatItsBackupHas(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	w.moves("j1", "d1:a", "d1:b")
	w.settles()
	w.sql("UPDATE wo SET crew = 'a' WHERE id = 'j1'")
	w.settles()
	w.passes()
	stop()
	w.restore(w.backUp())
	w.follow(w.source())
	w.passes()
	w.selects("a", "SELECT crew FROM wo WHERE id = 'j1'")
	w.settles()
}

// The move has been written to its row, and the source stops before the stream has brought that back.
func TestAMoveThatIsLostOnItsWayRoundIsMadeAgain(t *testing.T) {
	w := newWorld(t)
	w.startAndStop()
	dir := w.backUp()
	w.sql(`UPDATE wo SET crew = 'b' WHERE id = 'j1';
		UPDATE shapeshift_source.shadows SET data = data::jsonb || jsonb_build_object('arrived', 'd1:b', 'arrivedIn', (SELECT data::jsonb -> 'epoch' FROM shapeshift_source.state)) WHERE id = 'j1'`)
	w.restore(dir)
	w.follow(w.source())
	w.shows("d1:b", "jobs", "j1", fields{"crew": "b"})
}
