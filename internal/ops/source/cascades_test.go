package source_test

import (
	"net/url"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestADeleteChangesNoRowThatTheRoleCannotRead(t *testing.T) {
	t.Parallel()
	const key = "(id int, part text REFERENCES part ON DELETE "
	for name, ledger := range map[string]string{
		"no grant":   "CREATE TABLE ledger " + key + "SET NULL)",
		"partitions": "CREATE TABLE ledger " + key + "CASCADE) PARTITION BY LIST (id); CREATE TABLE rest PARTITION OF ledger DEFAULT",
		"policies":   "CREATE TABLE ledger " + key + "CASCADE); GRANT SELECT ON ledger TO PUBLIC; ALTER TABLE ledger ENABLE ROW LEVEL SECURITY",
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			s, address := w.source(), must.Get(url.Parse(w.database))
			role := "sync_" + address.Path[1:]
			address.User = url.User(role)
			s.URL = address.String()
			w.sql("CREATE ROLE %s LOGIN REPLICATION; GRANT CREATE ON DATABASE %s TO %[1]s; GRANT ALL ON wo, part TO %[1]s", role, address.Path[1:])
			w.sql("CREATE PUBLICATION shapeshift_source FOR TABLE wo, part WITH (publish_via_partition_root)")
			w.sql("INSERT INTO part VALUES ('p2', 'j1', 'nut', 1); %s; INSERT INTO ledger VALUES (1, 'p2')", ledger)
			w.follow(s)
			w.settles()
			w.writes("d1:a", "delete", "jobs.parts", "p2", nil)
			w.writes("d1:a", "delete", "jobs.parts", "p1", nil)
			w.selects("p2", "SELECT id FROM shapeshift_source.problems WHERE reason LIKE '%other rows refer to it%'")
			w.selects("p2", "SELECT id FROM part")
			w.selects("p2", "SELECT part FROM ledger")
		})
	}
}

// The trigger holds a delete that has begun until the ledger's row has been committed. That row's own lock would do so for only 100 ms.
func TestADeleteChangesNoRowThatIsCommittedWhileItWaits(t *testing.T) {
	w := newWorld(t)
	w.sql(`CREATE TABLE ledger (part text REFERENCES part ON DELETE CASCADE);
		CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS $$ BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NULL; END $$;
		CREATE TRIGGER linger BEFORE DELETE ON part FOR EACH STATEMENT EXECUTE FUNCTION linger()`)
	w.start()
	open := w.begins("SELECT pg_advisory_xact_lock(7); INSERT INTO ledger VALUES ('p1')")
	w.writes("d1:a", "delete", "jobs.parts", "p1", nil)
	w.selects("t", `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'advisory')
		OR EXISTS (SELECT FROM shapeshift_source.problems WHERE reason LIKE '%lock timeout%')`)
	must.Get(open.Exec(t.Context(), "COMMIT"))
	w.selects("p1", `UPDATE shapeshift_source.problems SET retry = now();
		SELECT id FROM shapeshift_source.problems WHERE reason LIKE '%other rows refer to it%'`)
	w.selects("p1", "SELECT part FROM ledger")
}
