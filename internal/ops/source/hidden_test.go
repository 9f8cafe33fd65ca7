package source_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestWorkOnAHiddenRecordReachesItsRowOnceTheDatabaseShowsIt(t *testing.T) {
	w := newWorld(t)
	w.sql(visits)
	w.publishes(`{version: 3, steps: [{filter: jobs, where: 'title != "Parked"'}]}`)
	s := w.withVisits()
	s.Version, s.Columns = 3, []string{"status=state"}
	w.follow(s)
	w.hears("following")

	t.Log("past a filter")
	w.sql("UPDATE wo SET title = 'Parked' WHERE id = 'j3'")
	w.shows("d1:a", "jobs", "j3", fields{"title": "Parked"})
	w.books("j3", 30)
	w.passes()
	w.sql("UPDATE wo SET title = 'Open' WHERE id = 'j3'")
	w.selects("40", "SELECT minutes FROM wo WHERE id = 'j3'")

	t.Log("from below a deleted parent")
	ana := w.device(1)
	must.Get(ana.Space("d1:a").Update("visits", "v1", fields{"remark": "Gas"}))
	w.writes("d1:a", "delete", "jobs", "j1", nil)
	w.sync(ana)
	w.passes()
	w.sql("UPDATE wo SET title = 'Merged' WHERE id = 'j2'; UPDATE visit SET job = 'j2' WHERE id = 'v1'")
	w.selects("Gas", "SELECT remark FROM visit WHERE id = 'v1'")
}

// withAssets follows a table that is its own parent.
func withAssets(t *testing.T) *world {
	w := newWorld(t)
	w.sql("CREATE TABLE asset (id text PRIMARY KEY, parent text, name text); INSERT INTO asset VALUES ('pump', NULL, 'Pump'), ('seal', 'pump', 'Seal')")
	w.publishes("{version: 3, steps: [{create: assets, fields: {name: string, parent: {type: ref, to: assets, on_delete: cascade}}}]}")
	s := w.source()
	s.Version, s.Columns, s.Tables, s.WriteBack = 3, []string{"status=state"}, append(s.Tables, "asset=assets"), append(s.WriteBack, "asset.name")
	s.Spaces = append(s.Spaces, "asset=d1:a")
	w.follow(s)
	w.hears("following")
	return w
}

func TestATreeThatIsInsertedAgainHasItsNewRecordsAndNoDeletedRow(t *testing.T) {
	w := withAssets(t)
	for _, id := range []string{"pump", "seal"} {
		w.sql("DELETE FROM asset WHERE id = '%s'", id)
		w.passes()
	}
	ops := []lens.NamedOp{ // an edit that names only hidden records is rejected
		{Op: "update", Collection: "jobs", ID: "j2", Set: fields{"title": "Job 2"}},
		{Op: "create", Collection: "assets", ID: "valve", Set: fields{"parent": "pump", "name": "Valve"}},
	}
	must.Get(w.client.Submit(t.Context(), "d1:a", model.Edits{Version: 3, Writer: "ana", Edits: []model.Edit{{Seq: 1, Ops: ops}}}))
	w.passes()
	w.sql("INSERT INTO asset VALUES ('pump', NULL, 'Pump')")
	w.version = 3
	w.shows("d1:a", "assets", "valve", fields{"name": "Valve"})
	w.shows("d1:a", "assets", "seal", nil)
	w.selects("pump; valve", "SELECT id FROM asset ORDER BY id")
}

func TestAChildThatWasDeletedWhileHiddenStaysDeletedWhenItsParentIsInsertedAgain(t *testing.T) {
	t.Parallel()
	for name, columns := range map[string][]string{"written back": {"status", "part.qty"}, "only sent": {"status"}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			s := w.source()
			s.WriteBack = columns
			w.follow(s)
			w.hears("following")
			w.settles()
			w.writes("d1:a", "delete", "jobs", "j1", nil)
			w.selects("j1 deleted", problems)
			w.sql("DELETE FROM wo WHERE id = 'j1'")
			w.selects("0", "SELECT count(*) FROM shapeshift_source.problems")
			w.passes()
			w.selects("0", "SELECT count(*) FROM shapeshift_source.problems")
			w.sql("INSERT INTO wo (id, title, crew) VALUES ('j1', 'Again', 'a'); INSERT INTO part VALUES ('p2', 'j1', 'seal', 2)")
			w.settles()
			w.selects("p2", "SELECT id FROM part")
		})
	}
}

// The job keeps its row. The office deletes its children one by one, and inserts two of them again.
func TestTheDeleteOfAHiddenChildIsOwedThoughItsParentHasARow(t *testing.T) {
	t.Parallel()
	for name, columns := range map[string][]string{"written back": {"status", "part.qty", "visit.remark"}, "only sent": nil} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.sql("%s; INSERT INTO part VALUES ('p2', 'j1', 'nut', 1)", visits)
			s := w.withVisits()
			s.WriteBack = columns
			w.follow(s)
			w.hears("following")
			w.writes("d1:a", "delete", "jobs", "j1", nil)
			for _, id := range []string{"p1", "p2", "v1", "v2"} {
				w.sql("DELETE FROM part WHERE id = '%s'; DELETE FROM visit WHERE id = '%[1]s'", id)
			}
			w.sql("UPDATE wo SET title = 'Marked' WHERE id = 'j2'")
			w.shows("d1:a", "jobs", "j2", fields{"title": "Marked"})
			w.selects("", "SELECT id FROM shapeshift_source.problems WHERE kind = 'to_cluster'")
			w.sql("INSERT INTO part VALUES ('p2', 'j1', 'nut', 5); INSERT INTO visit VALUES ('v2', 'j1', 'Again')")
			w.selects("p2; v2", "SELECT id FROM shapeshift_source.problems WHERE kind = 'to_cluster' AND reason <> '' ORDER BY id")
			w.writes("d1:a", "restore", "jobs", "j1", nil)
			w.shows("d1:a", "visits", "v1", nil)
			w.shows("d1:a", "visits", "v2", fields{"remark": "Again"})
			w.settles()
			w.selects("p2 5; v2 Again", "SELECT id, qty::text FROM part UNION SELECT id, remark FROM visit ORDER BY id")
			w.selects("", problems)
		})
	}
}

// The job is restored after the source has read its part as hidden, and before it reads the job again.
func TestAChildIsNotListedIfItsParentIsRestoredBetweenTwoReads(t *testing.T) {
	w := newWorld(t)
	w.start()()
	w.writes("d1:a", "delete", "jobs", "j1", nil)
	var hasReadPart, isWaiting atomic.Bool
	restored, release := context.WithCancel(t.Context())
	defer release()
	slow := httptest.NewServer(http.HandlerFunc(func(to http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/p1") {
			hasReadPart.Store(true)
		} else if strings.HasSuffix(r.URL.Path, "/j1") && hasReadPart.Load() {
			isWaiting.Store(true)
			<-restored.Done()
		}
		w.front.Config.Handler.ServeHTTP(to, r)
	}))
	t.Cleanup(func() { slow.CloseClientConnections(); slow.Close() })
	s := w.source()
	s.Client.URLs = []string{slow.URL}
	w.follow(s)
	w.awaits(true, func() any { return isWaiting.Load() })
	w.writes("d1:a", "restore", "jobs", "j1", nil)
	release()
	w.passes()
	w.selects("", problems)
	w.settles()
}
