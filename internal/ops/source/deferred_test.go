package source_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// A restore loses Ana's job, with what she and the office have added to it in turn. The office's edits return first, and must wait for hers.
// Each addition is a power of two, so the total shows which was lost or doubled.
func TestEditsThatWaitForALostRecordCountOnce(t *testing.T) {
	for _, turns := range []string{"office ana", "office ana office", "office office", "office ana office ana, more", "office ana office, refused", "ana, refused when empty"} {
		t.Run(turns, func(t *testing.T) {
			before, after, _ := strings.Cut(turns, ", ")
			after, beginsEmpty := strings.CutSuffix(after, " when empty")
			migrations := "testdata/migrations"
			if beginsEmpty {
				migrations = withOptionalMinutes(t)
			}
			w := newWorld(t, func(config *node.Config) { config.Migrations = must.Get(migration.Load(migrations)) })
			w.migrations = migrations
			stop := w.start()
			ana, dir := w.device(1), w.backUp()
			crew, minutes, words := ana.Space("d1:a"), 1, []string{}
			add := func(who string) {
				word := fmt.Sprint(who, len(words))
				if who == "ana" {
					job, _ := crew.Get("jobs", "hers")
					must.Get(crew.Update("jobs", "hers", fields{"minutes": 2*minutes + 1, "notes": fmt.Sprint(job["notes"], " ", word)}))
					w.sync(ana)
				} else {
					w.sql("UPDATE wo SET minutes = minutes + %d, notes = '%s ' || notes WHERE id = 'hers'", minutes+1, word)
				}
				minutes, words = 2*minutes+1, append(words, word)
			}
			first := fields{"title": "Leak", "crew": "a", "minutes": minutes, "notes": "Ring."}
			if beginsEmpty { // the column's default is then the office's first edit
				first["minutes"], minutes = nil, 0
			}
			must.Get(crew.Create("jobs", "hers", first))
			w.sync(ana)
			w.settles()
			w.sync(ana)
			for who := range strings.FieldsSeq(before) {
				add(who)
				w.settles()
				w.sync(ana)
			}
			w.passes()
			stop()

			w.restore(dir)
			stop = w.follow(w.source())
			w.hears(`"hers": jobs "hers" does not exist`) // a part has been tried alone
			switch after {
			case "more":
				add("office")
				w.passes()
			case "refused": // for a while
				stop()
				w.sync(ana)
				w.demands(`id != "hers"`)
				w.follow(w.source())
				w.selects("hers", "SELECT id FROM shapeshift_source.problems WHERE kind = 'to_cluster' AND reason <> '' AND detail = ''")
				w.demands("true")
			}
			w.sync(ana)
			w.selects("", "SELECT id FROM shapeshift_source.problems WHERE id = 'hers' AND kind = 'to_cluster'")
			w.passes()
			w.settles()
			w.selects(fmt.Sprint(minutes), "SELECT minutes FROM wo WHERE id = 'hers'")
			notes := w.sql("SELECT notes FROM wo WHERE id = 'hers'")
			for _, word := range words {
				if strings.Count(notes, word) != 1 {
					t.Errorf("the notes are %q, and should have %q once", notes, word)
				}
			}
		})
	}
}

// withOptionalMinutes returns a copy of the migrations in which a job's minutes have no default.
func withOptionalMinutes(t *testing.T) (dir string) {
	dir = t.TempDir()
	must.Do(t, os.CopyFS(dir, os.DirFS("testdata/migrations")))
	first := filepath.Join(dir, "1.yaml")
	must.Do(t, os.WriteFile(first, bytes.Replace(must.Get(os.ReadFile(first)), []byte("default: 0, "), nil, 1), 0o600))
	return dir
}

// A rule refuses the office's returning edits while the job is closed. What Ana added after them must not be sent as the office's.
func TestEditsThatARuleRefusesAfterARestoreCountOnce(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	ana, dir := w.device(1), w.backUp()
	crew := ana.Space("d1:a")
	must.Get(crew.Create("jobs", "hers", fields{"title": "Leak", "crew": "a", "notes": "Ring.", "cable_cm": 1}))
	w.sync(ana)
	w.settles()
	w.sql("UPDATE wo SET notes = notes || ' Urgent.', cable_cm = 13, minutes = 13 WHERE id = 'hers'")
	w.settles()
	w.sync(ana)
	must.Get(crew.Update("jobs", "hers", fields{"notes": "Ring. Urgent. Fitted one valve."}))
	w.sync(ana)
	w.settles()
	w.passes()
	stop()

	w.restore(dir)
	stop = w.follow(w.source())
	w.hears(`"hers": jobs "hers" does not exist`)
	stop()
	w.sync(ana)
	w.demands("minutes != 13 && (cable_cm == null || cable_cm != 13.0)")
	w.follow(w.source())
	w.selects("hers", "SELECT id FROM shapeshift_source.problems WHERE kind = 'to_cluster' AND reason <> '' AND detail = ''")
	t.Log("to mend the row is enough")
	w.sql("UPDATE wo SET cable_cm = 14, minutes = 14 WHERE id = 'hers'")
	w.selects("", "UPDATE shapeshift_source.problems SET retry = now(); SELECT id FROM shapeshift_source.problems WHERE id = 'hers' AND kind = 'to_cluster'")
	w.passes()
	w.settles()
	w.selects("14 14 1 1", "SELECT minutes, cable_cm, regexp_count(notes, 'Fitted'), regexp_count(notes, 'Urgent') FROM wo WHERE id = 'hers'")
}

// The office's change to the part returns after the delete that followed it, and can never be applied.
func TestAChildThatWasDeletedLosesItsRowThoughAnEditWaitsForIt(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	ana, dir := w.device(1), w.backUp()
	w.sql("UPDATE part SET qty = 7")
	w.settles()
	w.passes()
	stop()
	w.restore(dir)
	must.Get(ana.Space("d1:a").Delete("jobs.parts", "p1"))
	w.sync(ana)
	w.follow(w.source())
	w.selects("", "SELECT id FROM part")
	w.selects("", "UPDATE shapeshift_source.problems SET retry = now(); SELECT kind FROM shapeshift_source.problems WHERE id = 'p1'")
}

// The part's create waits for Ana's job, which returns deleted. The office has deleted the part meanwhile.
func TestARowThatIsDeletedWhileItsCreateWaitsStopsNoOther(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	ana, dir := w.device(1), w.backUp()
	must.Get(ana.Space("d1:a").Create("jobs", "hers", fields{"title": "Leak", "crew": "a"}))
	w.sync(ana)
	w.settles()
	w.sql("INSERT INTO part VALUES ('p2', 'hers', 'nut', 1)")
	w.settles()
	w.passes()
	stop()
	w.restore(dir)
	stop = w.follow(w.source())
	w.hears(`"p2": jobs "hers" does not exist`)
	stop()
	must.Get(ana.Space("d1:a").Delete("jobs", "hers"))
	w.sync(ana)
	w.sql("DELETE FROM part WHERE id = 'p2'")
	w.follow(w.source())
	w.selects("", "UPDATE shapeshift_source.problems SET retry = now(); SELECT kind FROM shapeshift_source.problems WHERE id = 'p2'")
	w.passes()
	w.writes("d1:a", "restore", "jobs", "hers", nil)
	w.settles()
	w.selects("p1", "SELECT id FROM part")
}

// As above, but the job returns alive, and a rule refuses the part's create.
func TestARowThatIsDeletedWhileItsRefusedCreateWaitsStopsNoOther(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	ana, dir := w.device(1), w.backUp()
	must.Get(ana.Space("d1:a").Create("jobs", "hers", fields{"title": "Leak", "crew": "a"}))
	w.sync(ana)
	w.settles()
	w.sql("INSERT INTO part VALUES ('p2', 'hers', 'nut', 1)")
	w.settles()
	w.passes()
	stop()
	w.restore(dir)
	stop = w.follow(w.source())
	w.hears(`"p2": jobs "hers" does not exist`)
	stop()
	w.sync(ana)
	must.Get(w.client.PublishRules(t.Context(), model.File{Name: "rules.yaml", Source: `{version: 1, rules: [{name: r, collection: jobs.parts, valid: 'sku != "nut"'}]}`}))
	w.sql("DELETE FROM part WHERE id = 'p2'")
	w.follow(w.source())
	w.selects("", "UPDATE shapeshift_source.problems SET retry = now(); SELECT kind FROM shapeshift_source.problems WHERE id = 'p2'")
	w.passes()
	w.settles()
}

func TestAChildThatWaitsWhileItsParentMovesIsFoundByEditsToItsFirstSpace(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	ana, bo, dir := w.device(1), w.device(1), w.backUp()
	must.Get(ana.Space("d1:a").Edit(lens.NamedOp{Op: "create", Collection: "jobs.parts", ID: "hers", Parent: "j2", Set: fields{"qty": 1}}))
	w.sync(ana)
	w.settles()
	w.sql("INSERT INTO part VALUES ('erps', 'j2', 'nut', 1); UPDATE part SET qty = qty + 1 WHERE wo_id = 'j2'")
	w.settles()
	w.sync(bo)
	must.Get(bo.Space("d1:a").Update("jobs.parts", "erps", fields{"qty": 104}))
	w.sync(bo)
	w.settles()
	w.sql("UPDATE wo SET crew = 'b' WHERE id = 'j2'")
	w.settles()
	stop()

	w.restore(dir)
	w.follow(w.source())
	w.shows("d1:b", "jobs.parts", "erps", fields{"qty": 2})
	w.sync(ana, bo)
	w.shows("d1:b", "jobs.parts", "erps", fields{"qty": 104})
	w.settles()
	w.hasConflicts(0)
}
