//go:build previous

package source_test

import (
	"flag"
	"os/exec"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// `make test-upgrade` builds that release, and runs these.
var previous = flag.String("previous", "", "the `binary` of release 0.4")

// startPrevious is [world.start] with the source of that release, which so makes the tables.
func (w *world) startPrevious() (stop func()) {
	cmd := exec.Command(*previous, "source", "postgres", "--url", w.front.URL, "--from", w.database, "--version", "1",
		"--table", "wo=jobs,part=jobs.parts", "--space", "d1:{crew}", "--write-back", "status,minutes,notes,cable_cm,part.qty")
	cmd.Stderr = w.Output()
	must.Do(w, cmd.Start())
	stop = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	w.Cleanup(stop)
	w.settles()
	w.passes()
	return stop
}

func TestThePreviousReleasesSourceGoesOn(t *testing.T) {
	w := newWorld(t)
	dir, stop := w.backUp(), w.startPrevious()
	w.demands("minutes != 15")
	w.sql("UPDATE wo SET minutes = 15 WHERE id = 'j2'")
	w.selects("j2 to_cluster", problems)
	stop()
	w.demands("true")
	must.Get(w.client.Reapply(t.Context(), "d1:a", must.Get(w.client.Rejections(t.Context(), "d1:a", "")).Rejections[0].Position, model.Reapply{}))
	ana := w.device(1)
	must.Get(ana.Space("d1:a").Increment("jobs", "j1", "minutes", 100))
	must.Get(ana.Space("d1:a").Create("jobs", "new", fields{"title": "Leak"}))
	w.sync(ana)
	w.sql("UPDATE wo SET minutes = minutes + 1, crew = 'b' WHERE id = 'j1'; DELETE FROM wo WHERE id = 'j3'")
	stop = w.start()
	w.passes()
	w.shows("d1:a", "jobs", "j2", fields{"minutes": 15})
	w.settles()
	w.selects("j1 111; j2 15; j4 10; new 0", "SELECT id, minutes FROM wo ORDER BY id")
	w.selects("", problems)
	w.hasConflicts(0)

	t.Log("its journal still serves a restore")
	stop()
	w.restore(dir)
	w.follow(w.source())
	w.shows("d1:b", "jobs", "j1", fields{"minutes": 11})
}

func TestThePreviousReleasesTruncateIsStillAnswered(t *testing.T) {
	w := newWorld(t)
	w.sql(partitioned)
	w.startPrevious()()
	w.sql("TRUNCATE part; INSERT INTO part VALUES ('p1', 'j1', 'bolt', 2)")
	w.refuses(w.source(), "has been truncated")
}

func TestThePreviousReleasesWaitingEditsCountOnce(t *testing.T) {
	w := newWorld(t)
	stop := w.startPrevious()
	ana, bo, dir := w.device(1), w.device(1), w.backUp()
	must.Get(ana.Space("d1:a").Create("jobs", "hers", fields{"title": "Leak", "crew": "a", "minutes": 1}))
	must.Get(bo.Space("d1:a").Update("jobs", "j1", fields{"status": "his"}))
	w.sync(ana, bo)
	w.settles()
	w.sql("UPDATE wo SET minutes = minutes + 100 WHERE id = 'hers'")
	w.settles()
	w.passes()
	w.restore(dir)
	w.selects("hers to_cluster", "SELECT id, kind FROM shapeshift_source.problems WHERE kind = 'to_cluster' AND reason <> ''")
	w.selects("j1", "DELETE FROM shapeshift_source.problems WHERE id = 'j1' RETURNING id") // which left the row alone in that release
	stop()

	w.follow(w.source())
	w.hears("following")
	w.sync(ana)
	w.shows("d1:a", "jobs", "hers", fields{"minutes": 101})
	w.passes()
	w.shows("d1:a", "jobs", "hers", fields{"minutes": 101})
	w.selects("hers  101; j1 his 10", "SELECT id, status, minutes FROM wo WHERE id IN ('hers', 'j1') ORDER BY id")
	w.selects("restored", "SELECT kind FROM shapeshift_source.problems WHERE id = 'j1'")
}

func TestThePreviousReleaseGoesOnIfItsSetUpIsRefused(t *testing.T) {
	w := newWorld(t)
	w.sql("ALTER TABLE part DROP CONSTRAINT part_pkey, ADD PRIMARY KEY (id) DEFERRABLE, REPLICA IDENTITY FULL")
	w.startPrevious()()
	w.refuses(w.source(), "NOT DEFERRABLE")
	w.selects("1 2", "SELECT data::jsonb -> 'format', (SELECT count(*) FROM pg_publication_tables) FROM shapeshift_source.state")
	w.startPrevious()
}

func TestThePreviousReleasesTableIsNotTrustedOnceItHasBeenUnpublished(t *testing.T) {
	w := newWorld(t)
	w.startPrevious()()
	w.sql("ALTER TABLE part DROP CONSTRAINT part_pkey")
	w.refuses(w.source(), "has no primary key")
	w.sql("TRUNCATE part; ALTER TABLE part ADD PRIMARY KEY (id)")
	for range 2 { // it is published again at the first start
		w.refuses(w.source(), "while it was not published")
	}
	w.shows("d1:a", "jobs.parts", "p1", fields{"qty": 2})
}

func TestThePreviousReleasesRowsAreKeptWhenItsBackupIsRestoredAgain(t *testing.T) {
	w := newWorld(t)
	stop := w.startPrevious()
	const minutes, line = "SELECT minutes FROM wo WHERE id = 'j1'", "SELECT kind FROM shapeshift_source.problems WHERE id = 'j1' AND reason <> ''"
	ana, dir := w.device(1), w.backUp()
	must.Get(ana.Space("d1:a").Increment("jobs", "j1", "minutes", 90))
	w.sync(ana)
	w.selects("100", minutes)
	w.restore(dir)
	w.selects("restored", line)
	w.sync(ana)
	w.selects("", line)
	stop()
	stop = w.follow(w.source())
	w.hears("following")
	stop()

	w.restore(dir)
	w.follow(w.source())
	w.selects("restored", line)
	w.passes()
	w.selects("100", minutes)
}

func TestThePreviousReleasesSumMayFallUnlessARestoreHasLostMore(t *testing.T) {
	w := newWorld(t)
	stop := w.startPrevious()
	dir := w.backUp()
	w.books("j2", 90)
	w.selects("100", "SELECT minutes FROM wo WHERE id = 'j2'")
	w.restore(dir)
	w.selects("restored", "SELECT kind FROM shapeshift_source.problems WHERE id = 'j2'")
	w.passes()
	stop()
	w.books("j1", -5)
	w.books("j2", -5)
	w.sql("UPDATE wo SET minutes = minutes + 1 WHERE id = 'j1'")
	w.follow(w.source())
	w.selects("6", "SELECT minutes FROM wo WHERE id = 'j1'")
	w.passes()
	w.selects("j2 restored", problems)
	w.selects("100", "SELECT minutes FROM wo WHERE id = 'j2'")
}
