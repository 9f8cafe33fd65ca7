package source_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAColumnsDefaultGivesWayToWhatIsTypedMeanwhile(t *testing.T) {
	w := newWorld(t)
	w.sql(`ALTER TABLE wo ALTER status SET DEFAULT 'new';
		CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			WHILE NOT pg_try_advisory_xact_lock(1) LOOP PERFORM pg_sleep(0.005); END LOOP; RETURN NULL; END $$;
		CREATE TRIGGER linger AFTER INSERT ON wo FOR EACH ROW EXECUTE FUNCTION linger()`)
	w.startAndStop()
	w.restore(w.backUp()) // after which the cluster is stricter about cursors
	stop, gate := w.start(), must.Get(pgx.Connect(t.Context(), w.database))
	must.Get(gate.Exec(t.Context(), "SELECT pg_advisory_lock(1)"))
	w.writes("d1:a", "create", "jobs", "n1", fields{"title": "Leak"})
	w.selects("1", "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'")
	w.writes("d1:a", "update", "jobs", "n1", fields{"status": "done"})
	must.Do(t, gate.Close(t.Context()))
	w.passes()
	w.hasConflicts(0)
	const status = "SELECT status FROM wo WHERE id = 'n1'"
	w.selects("done", status)
	w.settles()

	t.Log("the same value is the office's own once it has chosen that")
	stop()
	ana := w.device(1)
	must.Get(ana.Space("d1:a").Update("jobs", "n1", fields{"status": "closed"}))
	w.sync(ana)
	w.sql("UPDATE wo SET status = 'new' WHERE id = 'n1'")
	w.start()
	w.passes()
	w.selects("new", status)
	w.hasConflicts(1)
}
