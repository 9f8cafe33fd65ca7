package source_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

const visits = "CREATE TABLE visit (id text PRIMARY KEY, job text, remark text); INSERT INTO visit VALUES ('v1', 'j1', 'Seen'), ('v2', 'j1', 'Seen')"

func TestOnlyAnEditFromTheFieldRemovesARowPastAFilter(t *testing.T) {
	w := newWorld(t)
	w.sql("%s, ('v3', 'j1', 'Void'), ('v4', 'j1', 'Seen')", visits)
	w.publishes(`{version: 3, steps: [{filter: visits, where: 'remark != "Void"'}]}`)
	s := w.withVisits()
	s.Version, s.Columns = 3, []string{"status=state"}
	stop := w.follow(s)
	w.hears("following")
	w.sql("UPDATE visit SET remark = 'Void' WHERE id = 'v2'")
	w.shows("d1:a", "visits", "v2", fields{"remark": "Void"})
	w.writes("d1:a", "update", "visits", "v4", fields{"remark": "Void"})
	w.selects("v1; v2; v3", "SELECT id FROM visit ORDER BY id")
	stop()
	w.sql("DELETE FROM shapeshift_source.problems")
	w.sql("VACUUM FULL visit")
	w.follow(s)
	w.selects("v2 deleted; v3 deleted", problems)
	w.selects("v1; v2; v3", "SELECT id FROM visit ORDER BY id")
}

func (w *world) startsAsNew() {
	w.selects("0", "SELECT count(*) FROM pg_replication_slots WHERE active AND database = current_database()")
	w.sql("DROP SCHEMA shapeshift_source CASCADE")
	w.mu.Lock()
	w.said = nil
	w.mu.Unlock()
	w.follow(w.source())
	w.hears("following")
}

func TestARowRestoresADeletedRecordThatTheSourceHasNeverSeen(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	w.sql("DELETE FROM part; DELETE FROM wo WHERE id = 'j2'")
	w.settles()
	stop()
	w.startsAsNew()
	d := w.device(1)
	must.Get(d.Space("d1:a").Create("jobs", "hers", fields{"title": "Leak"}))
	must.Get(d.Space("d1:a").Delete("jobs", "hers"))
	w.sync(d)
	w.passes()
	w.sql("INSERT INTO wo (id, title, crew) VALUES ('j2', 'Again', 'a'), ('hers', 'Ours', 'a'), ('j5', 'New', 'a'); INSERT INTO part VALUES ('p1', 'j3', 'nut', 5)")
	w.passes()
	w.shows("d1:a", "jobs", "j2", fields{"title": "Again"})
	w.shows("d1:a", "jobs", "hers", fields{"title": "Ours"})
	w.settles()
	w.selects("p1 j3 5", "SELECT id, wo_id, qty FROM part")
	w.selects("", problems)
}

func TestTheFirstCopyListsARowWhoseRecordIsDeleted(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	w.sql("DELETE FROM part")
	w.settles()
	stop()
	w.sql("INSERT INTO part VALUES ('p1', 'j1', 'nut', 5), ('p2', 'j1', 'nut', 5)")
	w.startsAsNew()
	w.selects("p1 deleted", problems)
	w.sql("VACUUM FULL part")
	w.hears("compared with their records again")
	w.passes()
	w.selects("p1; p2", "SELECT id FROM part ORDER BY id")
}

func TestChildrenThatComeBackWithTheirParentsRowAreWrittenBack(t *testing.T) {
	w := newWorld(t)
	w.sql(visits)
	w.follow(w.withVisits())
	w.settles()
	w.passes()
	d := w.device(1)
	must.Get(d.Space("d1:a").Update("visits", "v1", fields{"remark": "Hers"}))
	must.Get(d.Space("d1:a").Create("visits", "new", fields{"job": "j1", "remark": "Hers"}))
	w.sql("DELETE FROM wo WHERE id = 'j1'")
	w.shows("d1:a", "jobs", "j1", nil)
	w.sync(d)
	w.passes()
	w.sql("INSERT INTO wo (id, title, crew) VALUES ('j1', 'Again', 'a')")
	w.selects("new Hers; v1 Hers; v2 Seen", "SELECT id, remark FROM visit ORDER BY id")
}

func TestARowIsPutBackWithItsOwnValuesInTheColumnsThatAreNotWrittenBack(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.writes("d1:a", "update", "jobs.parts", "p1", fields{"sku": "hers", "qty": 7})
	w.writes("d1:a", "delete", "jobs.parts", "p1", nil)
	w.selects("", "SELECT id FROM part")
	w.writes("d1:a", "restore", "jobs.parts", "p1", nil)
	w.selects("bolt 7", "SELECT sku, qty FROM part")
	w.passes()
	w.shows("d1:a", "jobs.parts", "p1", fields{"sku": "hers", "qty": 7})
}

func TestARecordThatLeavesTheSourcesSpacesBeforeItHasARowIsListed(t *testing.T) {
	w := newWorld(t)
	w.startAndStop()
	w.writes("d1:a", "create", "jobs", "hers", fields{"title": "Leak"})
	must.Get(w.client.Move(t.Context(), "d1:a", "jobs", "hers", 1, "archive:2027"))
	w.follow(w.source())
	w.selects("hers to_database", problems)
	must.Get(w.client.Move(t.Context(), "archive:2027", "jobs", "hers", 1, "d1:b"))
	w.selects("b", "SELECT crew FROM wo WHERE id = 'hers'")
	w.selects("", problems)
}

func TestADeleteOfARecordThatAFilterHidesIsListed(t *testing.T) {
	w := newWorld(t)
	w.publishes(`{version: 3, steps: [{filter: jobs, where: 'title != "Void"'}]}`)
	s := w.source()
	s.Version, s.Columns = 3, []string{"status=state"}
	w.follow(s)
	w.settles()
	w.sql("UPDATE wo SET title = 'Void' WHERE id = 'j2'")
	w.shows("d1:a", "jobs", "j2", fields{"title": "Void"})
	w.sql("DELETE FROM wo WHERE id = 'j2'")
	w.selects("j2", "SELECT id FROM shapeshift_source.problems WHERE kind = 'to_cluster' AND reason LIKE '%a filter%'")
	w.writes("d1:a", "delete", "jobs", "j2", nil)
	w.awaits("", func() any {
		w.sql("UPDATE shapeshift_source.problems SET retry = now() WHERE kind = 'to_cluster'")
		return w.sql(problems)
	})
}

// followsChecks starts a source with a table of children that have two parents, of which the job is the second.
func (w *world) followsChecks() {
	w.publishes(`{version: 3, steps: [{create: checks, fields: {
		asset: {type: ref, to: spares, on_delete: cascade}, job: {type: ref, to: jobs, on_delete: cascade}, remark: string}}]}`)
	w.version = 3
	w.sql(`CREATE TABLE spare (id text PRIMARY KEY, crew text); INSERT INTO spare VALUES ('x1', 'a'), ('x2', 'a');
		CREATE TABLE checks (id text PRIMARY KEY, asset text, job text, remark text); INSERT INTO checks VALUES ('c1', 'x1', 'j1'), ('c2', 'x2', 'j2')`)
	s := w.source()
	s.Version, s.Columns = 3, []string{"status=state"}
	s.Tables, s.WriteBack = append(s.Tables, "spare=spares", "checks"), append(s.WriteBack, "checks.remark")
	w.follow(s)
	w.hears("following")
}

func TestAMoveDeletesNoRowOfAChildThatItsOtherParentHides(t *testing.T) {
	w := newWorld(t)
	w.followsChecks()
	w.writes("d1:a", "delete", "spares", "x1", nil)
	w.selects("x1 deleted", problems)
	w.sql("UPDATE wo SET crew = 'b' WHERE id = 'j1'")
	w.shows("d1:b", "jobs", "j1", fields{"crew": "b"})
	w.writes("d1:a", "restore", "spares", "x1", nil)
	w.selects("c1 deleted", problems)
	w.writes("d1:a", "delete", "checks", "c2", nil)
	w.selects("c1", "SELECT id FROM checks")
}

func TestAChildGoesWithItsSecondParentWhileItHasNoFirst(t *testing.T) {
	w := newWorld(t)
	w.followsChecks()
	w.sql("INSERT INTO wo (id, title, crew) VALUES ('x1', 'Namesake', 'b'); INSERT INTO checks VALUES ('c3', NULL, 'x1', 'New'); UPDATE checks SET asset = NULL WHERE id = 'c2'")
	w.shows("d1:b", "checks", "c3", fields{"job": "x1"})
	w.shows("d1:a", "checks", "c2", fields{"asset": nil})
	w.sql("UPDATE wo SET crew = 'c' WHERE id = 'x1'")
	w.shows("d1:c", "checks", "c3", fields{"job": "x1"})
	w.sql("UPDATE checks SET remark = 'Moved' WHERE id = 'c3'")
	w.shows("d1:c", "checks", "c3", fields{"remark": "Moved"})

	w.writes("d1:c", "create", "checks", "hers", fields{"job": "x1"})
	w.writes("d1:a", "delete", "checks", "c2", nil)
	w.selects("c1; c3; hers", "SELECT id FROM checks ORDER BY id")
	w.sql("UPDATE checks SET remark = 'Ours' WHERE id = 'hers'; DELETE FROM checks WHERE id = 'c3'")
	w.shows("d1:c", "checks", "hers", fields{"remark": "Ours"})
	w.shows("d1:c", "checks", "c3", nil)
	w.selects("", problems)
}

func TestARecordThatWaitsForItsRowIsNotForgottenForNewsOfItsIDElsewhere(t *testing.T) {
	w := newWorld(t)
	w.sql("ALTER TABLE wo ADD CONSTRAINT dry CHECK (title <> 'Leak')")
	stop := w.start()
	w.writes("d1:a", "create", "jobs", "hers", fields{"title": "Leak"})
	w.selects("hers to_database", problems)
	w.passes()
	stop()
	w.writes("d1:b", "create", "jobs", "hers", fields{"title": "Other"})
	w.writes("d1:b", "delete", "jobs", "hers", nil)
	w.follow(w.source())
	w.passes()
	w.sql("ALTER TABLE wo DROP CONSTRAINT dry; UPDATE shapeshift_source.problems SET retry = now()")
	w.selects("Leak a", "SELECT title, crew FROM wo WHERE id = 'hers'")
}

func TestARowThatHasBeenTakenOffItsParentDoesNotGoWithThat(t *testing.T) {
	w := newWorld(t)
	w.sql(visits)
	w.follow(w.withVisits())
	w.shows("d1:a", "visits", "v1", fields{"job": "j1"})
	w.sql("UPDATE visit SET job = NULL WHERE id = 'v1'")
	w.selects("v1 to_cluster", problems)
	w.writes("d1:a", "delete", "jobs", "j1", nil)
	w.passes()
	w.selects("j1; v1", "SELECT id FROM shapeshift_source.problems WHERE kind = 'deleted' ORDER BY id")
	w.selects("v1; v2", "SELECT id FROM visit ORDER BY id")
}

func TestARemovalThatHasBeenUndoneRemovesNoRowPastAFilter(t *testing.T) {
	w := newWorld(t)
	w.sql(visits)
	w.publishes(`{version: 3, steps: [{filter: visits, where: 'remark != "Void"'}]}`)
	s := w.withVisits()
	s.Version, s.Columns = 3, []string{"status=state"}
	stop := w.follow(s)
	w.hears("following")
	stop()
	w.writes("d1:a", "delete", "visits", "v1", nil)
	w.writes("d1:a", "restore", "visits", "v1", nil)
	w.writes("d1:a", "update", "visits", "v2", fields{"remark": "Void"})
	w.writes("d1:a", "update", "visits", "v2", fields{"remark": "Seen"})
	w.sql("UPDATE visit SET remark = 'Void'")
	w.follow(s)
	w.selects("v1 deleted; v2 deleted", problems)
	w.selects("v1; v2", "SELECT id FROM visit ORDER BY id")
}

func TestARowIsSentToItsParentsSpaceWhereverADeletedNamesakeWasNoted(t *testing.T) {
	w := newWorld(t)
	w.sql("UPDATE wo SET crew = 'b' WHERE id = 'j3'; INSERT INTO part VALUES ('p2', 'j2', 'nut', 1)")
	stop := w.start()
	w.sql("DELETE FROM part")
	w.settles()
	stop()
	w.startsAsNew()
	w.sql("UPDATE wo SET crew = 'c' WHERE id = 'j2'")
	w.settles()
	w.sql("INSERT INTO part VALUES ('p1', 'j3', 'nut', 5), ('p2', 'j2', 'nut', 6)")
	w.settles()
	w.selects("p1 j3 5; p2 j2 6", "SELECT id, wo_id, qty FROM part ORDER BY id")
	w.selects("", problems)
}

func TestAFilterThatReadsOtherRecordsRemovesNoRow(t *testing.T) {
	w := newWorld(t)
	w.sql("%s; UPDATE visit SET remark = id", visits)
	w.publishes(`{version: 3, steps: [{filter: visits, join: {twins: visits.remark == remark}, where: "size(twins.id) == 0 || twins.id[0] == id"}]}`)
	s := w.withVisits()
	s.Version, s.Columns = 3, []string{"status=state"}
	stop := w.follow(s)
	w.hears("following")
	stop()
	w.writes("d1:a", "update", "visits", "v2", fields{"remark": "v1"})
	w.writes("d1:a", "update", "visits", "v2", fields{"remark": "v2"})
	w.sql("UPDATE visit SET remark = 'v2' WHERE id = 'v1'")
	w.follow(s)
	w.awaits(true, func() any { return w.sql(problems) == "v2 deleted" || w.sql("SELECT id FROM visit") == "v1" })
	if left := w.sql("SELECT id FROM visit ORDER BY id"); left != "v1; v2" {
		t.Fatalf("only %s is left", left)
	}
	t.Log("a delete still removes one")
	w.writes("d1:a", "delete", "visits", "v1", nil)
	w.selects("v2", "SELECT id FROM visit")
}
