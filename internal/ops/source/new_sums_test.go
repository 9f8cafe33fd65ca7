package source_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// withoutMinutes has a source copy the tables while they have no column for the sum, and a device book 90 minutes on j1, j2 and j3.
func withoutMinutes(t *testing.T) *world {
	w := newWorld(t)
	w.sql("ALTER TABLE wo DROP minutes")
	s := w.source()
	s.WriteBack = slices.DeleteFunc(s.WriteBack, func(name string) bool { return name == "minutes" })
	stop := w.follow(s)
	w.hears("following")
	for _, id := range []string{"j1", "j2", "j3"} {
		w.books(id, 90)
	}
	stop()
	return w
}

func (w *world) books(id string, minutes float64) {
	d := w.device(1)
	must.Get(d.Space("d1:a").Increment("jobs", id, "minutes", minutes))
	w.sync(d)
}

func TestTheFiguresOfASumsNewColumnAreNoDifferences(t *testing.T) {
	w := withoutMinutes(t)
	w.sql("ALTER TABLE wo ADD minutes int; UPDATE wo SET minutes = CASE id WHEN 'j1' THEN 90 WHEN 'j2' THEN 80 WHEN 'j4' THEN 7 END")
	stop := w.start()
	const minutes = "SELECT string_agg(minutes::text, ' ' ORDER BY id) FROM wo"
	w.selects("90 80 90 7", minutes)
	if w.hasConflicts(1); w.conflicts()[0].ID != "j2" {
		t.Errorf("the conflict is over %s, whose figure was not replaced", w.conflicts()[0].ID)
	}

	t.Log("later changes add up")
	stop()
	w.sql("UPDATE wo SET minutes = 0")
	w.start()()
	for _, id := range []string{"j1", "j2", "j3", "j4"} {
		w.books(id, 1)
	}
	w.sql("UPDATE wo SET minutes = minutes + 5")
	w.start()
	w.selects("6 6 6 6", minutes)
	w.hasConflicts(1)
}

func TestASumsNewColumnMayBeFilledAfterItsCopy(t *testing.T) {
	for _, definition := range []string{"int", "int NOT NULL DEFAULT 0"} {
		t.Run(definition, func(t *testing.T) {
			w := withoutMinutes(t)
			w.sql("ALTER TABLE wo ADD minutes %s; UPDATE wo SET title = 'Copied'", definition)
			s := w.source()
			s.WriteBack = nil
			w.follow(s)
			w.shows("d1:a", "jobs", "j4", fields{"title": "Copied"})
			w.sql("UPDATE wo SET title = 'Streamed'")
			w.shows("d1:a", "jobs", "j4", fields{"title": "Streamed"})

			w.books("j4", 30) // its record had no figure that the column could lack
			w.sql("UPDATE wo SET title = 'Filled', minutes = CASE id WHEN 'j4' THEN 5 ELSE 90 END")
			w.shows("d1:a", "jobs", "j1", fields{"title": "Filled", "minutes": 90})
			w.shows("d1:a", "jobs", "j4", fields{"title": "Filled", "minutes": 35})
			w.hasConflicts(0)
		})
	}
}

func TestASumsColumnThatIsAddedAgainCountsNothingTwice(t *testing.T) {
	t.Parallel()
	for name, isFollowed := range map[string]bool{"followed meanwhile": true, "stopped meanwhile": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.startAndStop()
			if w.sql("ALTER TABLE wo DROP minutes; UPDATE wo SET title = 'Dropped'"); isFollowed {
				s := w.source()
				s.WriteBack, s.CopyAgain = []string{"status"}, true
				stop := w.follow(s)
				w.shows("d1:a", "jobs", "j4", fields{"title": "Dropped"})
				stop()
			}
			for _, id := range []string{"j1", "j2", "j3", "j4"} {
				w.books(id, 90)
			}
			// These are the record's figure, a stale one, the former column's, and none.
			w.sql("ALTER TABLE wo ADD minutes int; UPDATE wo SET minutes = CASE id WHEN 'j1' THEN 100 WHEN 'j2' THEN 80 WHEN 'j3' THEN 10 END")
			w.start()
			const minutes = "SELECT string_agg(minutes::text, ' ' ORDER BY id) FROM wo"
			w.selects("100 80 100 100", minutes)
			w.sql("UPDATE wo SET minutes = minutes + 5")
			w.settles()
			w.selects("105 85 105 105", minutes)
			if w.hasConflicts(1); w.conflicts()[0].ID != "j2" {
				t.Errorf("the conflict is over %s, whose figure was not replaced", w.conflicts()[0].ID)
			}
		})
	}
}

func TestAFieldThatALaterVersionHasMadeASumIsOne(t *testing.T) {
	w := newWorld(t)
	w.sql("ALTER TABLE part DROP qty")
	s := w.source()
	s.WriteBack = nil
	w.follow(s)
	w.hears("following")
	w.publishes("{version: 3, steps: [{alter: jobs.parts.qty, merge: sum}]}")
	w.writes("d1:a", "update", "jobs.parts", "p1", fields{"qty": 30})
	w.sql("ALTER TABLE part ADD qty int; UPDATE part SET qty = 30, sku = 'filled'")
	w.shows("d1:a", "jobs.parts", "p1", fields{"sku": "filled", "qty": 30})
}
