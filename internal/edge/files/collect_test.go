package files_test

import (
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestOnlyWhatNothingNamesIsCollected(t *testing.T) {
	s := start(t, 1, files.Options{})
	bo := s.as(auth.Grant{Subject: "bo", Write: []string{crew}})
	kept := map[string]file{}
	keep := func(why string) string {
		kept[why] = s.put(crew, newFile(100))
		return kept[why].String()
	}
	replaced, orphan, unfinished := s.put(crew, newFile(100)), s.put(other, newFile(100)), newFile(100)
	s.send(0, crew, unfinished, 0, 50, "")
	s.write(1, 0, "create", "contested", fields{"title": "x"})
	s.write(1, 1, "update", "contested", fields{"photo": keep("it lost a conflict")})
	bo.write(1, 1, "update", "contested", fields{"photo": keep("it won a conflict")})
	s.write(1, 0, "create", "replaced", fields{"photo": replaced.String()})
	s.write(1, 4, "update", "replaced", fields{"photo": keep("only an old version shows it")})
	s.forgetHistories()
	s.write(1, 0, "create", "changed", fields{"photo": keep("it is in a record's history")})
	s.write(1, 6, "update", "changed", fields{"photo": nil})
	must.Do(t, s.nodes[0].Fold(s.ctx, crew))
	s.write(2, 0, "create", "new", fields{"signatures": []any{keep("it is in an array")}, "extra": fields{"a": keep("it is in JSON")}})
	s.write(1, 0, "create", "deleted", fields{"photo": keep("its record can be restored")})
	s.write(1, 0, "delete", "deleted", nil)
	s.write(1, 0, "update", "missing", fields{"photo": keep("its edit was rejected")})
	s.write(1, 0, "create", "invalid", fields{"title": 7, "photo": keep("its edit was invalid")})
	late := keep("an edit named it after 89 days")
	s.pass(89)
	s.reads(crew, replaced, "")
	s.write(1, 0, "create", "late", fields{"photo": late})
	s.pass(10)

	for why, f := range kept {
		if s.objects(f) != 1 {
			t.Errorf("a file is gone, although %s", why)
		}
		s.reads(crew, f, "")
	}
	for _, f := range []file{replaced, orphan, unfinished} {
		if s.reads(crew, f, "not_arrived"); s.objects(f) > 0 {
			t.Error("an unused file is still stored")
		}
	}
	s.reads(crew, s.put(crew, replaced), "")
}

func TestAnAbsentDeviceKeepsTheFilesOfItsDay(t *testing.T) {
	s := start(t, 1, files.Options{})
	// One tablet was there when its file was offered, and the other had long been lost.
	seen, unseen := s.put(crew, newFile(100)), s.put(other, newFile(100))
	s.heard("underground", crew, s.now())
	s.heard("lost", other, s.now().Add(-100*day))
	s.pass(200)
	s.reads(crew, seen, "")
	s.reads(other, unseen, "not_arrived")

	for range 9 {
		s.heard("underground", crew, s.now())
		s.reads(crew, seen, "")
		s.pass(10)
	}
	s.pass(2)
	s.reads(crew, seen, "not_arrived")
}

// Its edits may wait behind one to a quarantined space.
func TestADeviceThatConnectsAndCannotSendKeepsTheFilesOfItsDay(t *testing.T) {
	s := start(t, 1, files.Options{})
	seen, stuck := s.put(crew, newFile(100)), census.Sighting{Author: "stuck", Spaces: []uint32{census.Tag(crew)}}
	for i := range uint32(20) {
		stuck.Work.Pending.Age = i * uint32(10*day/time.Second)
		stuck.Time, stuck.Work.Time, stuck.Work.Pending.Count = s.now(), s.now(), 1
		must.Do(t, census.Record(s.ctx, s.nodes[0].Leader, 0, []census.Sighting{stuck}))
		s.pass(10)
	}
	s.reads(crew, seen, "")
}

func TestAnAbsentDeviceKeepsAFileThatItSawNamedLongBeforeItsUpload(t *testing.T) {
	s, f := start(t, 1, files.Options{}), newFile(100)
	s.write(1, 0, "create", "a", fields{"photo": f.String()})
	s.heard("underground", crew, s.now())
	*s.days += 100
	must.Do(t, s.nodes[0].Leader.Do(s.ctx, 0, crew, func(tx *lead.Tx) error {
		rows.Put(tx, rows.File{Hash: f.Hash, Generation: 1, Offered: uint64(s.now().UnixMilli())})
		return nil
	}))
	s.put(crew, f)
	s.write(1, 1, "update", "a", fields{"photo": nil})
	s.forgetHistories()
	s.pass(100)
	s.reads(crew, f, "")
}

func TestAFileAgesByNeitherClockAlone(t *testing.T) {
	s := start(t, 1, files.Options{})
	f := s.put(crew, newFile(100))
	for i := range time.Duration(200) {
		must.Do(t, s.nodes[0].Files.Sweep(s.ctx, files.Sweep{Now: s.now(), Elapsed: day, Retention: retention}))
		must.Do(t, s.nodes[0].Files.Sweep(s.ctx, files.Sweep{Now: s.now().Add(i * day), Elapsed: time.Second, Retention: retention}))
	}
	s.reads(crew, f, "")
}

func TestAVeryLateUploadReachesARecordThatHasMovedTwice(t *testing.T) {
	const third = "east:crew"
	s, f := start(t, 1, files.Options{}), newFile(100)
	s.write(1, 0, "create", "a", fields{"photo": f.String()})
	s.move("a", crew, other, third)
	must.Do(t, s.nodes[0].Leader.Do(s.ctx, 0, other, func(tx *lead.Tx) error {
		for key, seats := range seat.All(tx.View) {
			move.Forget(tx, lens.Address{Key: key, Home: seats[0].Home})
		}
		return nil
	}))
	must.Do(t, s.nodes[0].Fold(s.ctx, other))
	s.pass(200)
	s.reads(third, s.put(crew, f), "")
}
