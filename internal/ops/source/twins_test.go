package source_test

import "testing"

const (
	copyMinutes = "ALTER TABLE wo ADD wide numeric(12, 2); UPDATE wo SET wide = minutes"
	swapMinutes = "ALTER TABLE wo DROP minutes; ALTER TABLE wo RENAME wide TO minutes"
	allMinutes  = "SELECT string_agg(minutes::int::text, ' ' ORDER BY id) FROM wo"
)

func TestASumsColumnThatIsSwappedForItsCopyAddsUpBothSides(t *testing.T) {
	t.Parallel()
	for name, isFollowed := range map[string]bool{"copied while the source runs": true, "copied while it is stopped": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.sql("UPDATE wo SET minutes = 0 WHERE id = 'j2'")
			stop := w.start()
			w.hears("following")
			if !isFollowed {
				stop()
			}
			if w.sql(copyMinutes); isFollowed {
				w.passes()
				stop()
			}
			for _, id := range []string{"j1", "j2", "j3"} {
				w.books(id, 90)
			}
			w.sql("UPDATE wo SET minutes = 11, wide = 11 WHERE id = 'j3'")
			w.sql(swapMinutes)
			w.sql("UPDATE wo SET minutes = minutes + 5")
			w.start()
			w.selects("105 95 106 15", allMinutes)
			w.hasConflicts(0)
		})
	}
}

func TestACopyOfASumThatHasFallenBehindTakesNothingAwayUntold(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	w.hears("following")
	w.sql(copyMinutes)
	w.books("j1", 90)
	w.selects("100 10 10 10", allMinutes) // write-back leaves the copy as it is
	stop()
	w.sql(swapMinutes)
	w.start()
	w.hasConflicts(1)
}

func TestAColumnThatHadASumsFigureAndWasDroppedIsNoCopyOfIt(t *testing.T) {
	w := newWorld(t)
	stop := w.start()
	w.hears("following")
	w.sql(copyMinutes)
	w.passes()
	const hasTwins = "SELECT data::jsonb ? 'twins' FROM shapeshift_source.state"
	w.selects("t", hasTwins)
	w.sql("ALTER TABLE wo DROP wide")
	w.selects("f", hasTwins)
	stop()
	w.books("j1", 90)
	w.sql("ALTER TABLE wo DROP minutes; ALTER TABLE wo ADD minutes int; UPDATE wo SET minutes = CASE id WHEN 'j1' THEN 100 ELSE 10 END")
	w.start()
	w.selects("100 10 10 10", allMinutes)
}

func TestColumnsThatHaveASumsFigureByChanceDoNotSwellTheShadows(t *testing.T) {
	w := newWorld(t)
	addZeros := func(prefix string) {
		for i := range 30 {
			w.sql("ALTER TABLE wo ADD %s%d int DEFAULT 0", prefix, i)
		}
	}
	const mostTwins = "SELECT coalesce(max(jsonb_array_length(data::jsonb -> 'twins')), 0) FROM shapeshift_source.shadows"
	addZeros("old")
	w.follow(w.source())
	w.hears("following")
	w.sql("UPDATE wo SET minutes = 0")
	w.passes()
	w.selects("16", mostTwins)

	t.Log("only the last are watched")
	addZeros("new")
	w.sql("UPDATE wo SET title = 'Changed'")
	w.selects("16", mostTwins)
}

func TestACopyOfASumsColumnMayBeOlderThanTheLastComparison(t *testing.T) {
	w := newWorld(t)
	w.sql("ALTER TABLE wo ADD wide int")
	stop := w.follow(w.source())
	w.hears("following")
	w.sql("UPDATE wo SET wide = minutes")
	w.selects("4", "SELECT count(*) FROM shapeshift_source.shadows WHERE data::jsonb ? 'twins'")
	stop()
	w.books("j1", 90)
	w.sql(swapMinutes)
	w.sql("UPDATE wo SET minutes = minutes - 10")
	w.start()
	w.selects("90 0 0 0", allMinutes)
	w.hasConflicts(0)
}
