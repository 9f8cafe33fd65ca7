package source_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestARefusedEditThatAnAdminAppliesCountsOnce(t *testing.T) {
	for _, isAfterRetry := range []bool{false, true} {
		t.Run(fmt.Sprint("after the source's own retry: ", isAfterRetry), func(t *testing.T) {
			w := newWorld(t)
			stop := w.start()
			w.demands("minutes != 15")
			w.sql("UPDATE wo SET minutes = minutes + 5 WHERE id = 'j1'")
			w.selects("j1 to_cluster", problems)
			if !isAfterRetry {
				stop()
			}
			if w.demands("true"); isAfterRetry {
				w.settles()
			}
			must.Get(w.client.Reapply(t.Context(), "d1:a", must.Get(w.client.Rejections(t.Context(), "d1:a", "")).Rejections[0].Position, model.Reapply{}))
			if !isAfterRetry {
				w.follow(w.source())
			}
			w.passes()
			w.selects("", problems)
			w.shows("d1:a", "jobs", "j1", fields{"minutes": 15})
			w.settles()
		})
	}
}

func TestTheRowsOfAHeldEditThatIsRefusedAreSentAgain(t *testing.T) {
	w := newWorld(t)
	w.start()
	w.demands("1000 / (minutes - 50) != 12345")
	w.sql("UPDATE wo SET minutes = 50 WHERE id = 'j1'; UPDATE wo SET minutes = 20, title = 'New' WHERE id = 'j2'; INSERT INTO wo (id, title, crew) VALUES ('j5', 'New', 'a')")
	w.selects("j1 undecided; j2 undecided; j5 undecided", problems)
	w.demands("minutes != 50")
	w.shows("d1:a", "jobs", "j2", fields{"minutes": 20, "title": "New"})
	w.selects("j1 to_cluster", problems)
	w.sql("UPDATE wo SET minutes = 51 WHERE id = 'j1'")
	w.settles()
	w.selects("51; 20; 10; 10; 0", "SELECT minutes FROM wo ORDER BY id")
}

func TestASpaceInQuarantineStopsNoOther(t *testing.T) {
	w := newWorld(t)
	w.sql("UPDATE wo SET crew = 'b' WHERE id IN ('j1', 'j2')")
	stop := w.start()
	w.hears("following")
	must.Get(w.client.Quarantine(t.Context(), "d1:b", true))
	w.sql("UPDATE wo SET minutes = minutes + 1; UPDATE wo SET crew = 'c' WHERE id = 'j2'")
	w.shows("d1:a", "jobs", "j3", fields{"minutes": 11})
	w.sql("UPDATE wo SET minutes = minutes + 2; UPDATE wo SET crew = 'b' WHERE id = 'j3'")
	w.shows("d1:a", "jobs", "j4", fields{"minutes": 13})
	w.selects("j1; j2; j3", "SELECT DISTINCT id FROM shapeshift_source.problems WHERE reason <> '' ORDER BY 1")

	t.Log("nor does it stop a start, or a copy")
	stop()
	w.sql("ALTER TABLE wo ALTER minutes TYPE bigint; UPDATE wo SET minutes = minutes + 4")
	w.follow(w.source())
	w.shows("d1:a", "jobs", "j4", fields{"minutes": 17})
	must.Get(w.client.Quarantine(t.Context(), "d1:b", false))
	w.selects("", problems)
	w.settles()
	w.selects("68", "SELECT sum(minutes) FROM wo")
}
