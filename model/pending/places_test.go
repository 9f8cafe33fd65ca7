package pending_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A restore has undone the job's move to "b", and the device has downloaded only "a" when the next restore comes.
func TestASecondRestoreDoesNotBringBackACopyFromBeforeTheFirst(t *testing.T) {
	w := newWorld(t)
	key, b, lost := w.key("j"), w.Space("b"), lens.NewState(w.t)
	moved := w.a.Copy().Records.Record(key.Table, key.ID).Clone()
	moved.Home, moved.Arrived = "a", 20
	lost.Put(key, moved)
	b.SetCopy(pending.Copy{Records: lost, Cursor: lens.Cursor{Epoch: epoch - 1, Position: 20}})
	w.SetEpoch(epoch + 1)
	w.expect([]int{len(w.a.List(1, "jobs")), len(b.List(1, "jobs"))}, []int{1, 0})

	w.SetPlace(lens.Address{Key: key, Home: "a"}, pending.Place{Space: "c", Cursor: at(5)})
	w.expect(len(b.List(1, "jobs")), 0)
}

// A recovery has torn the edit, and its verdict is that of the part which was applied again in "b". The job is in "c".
func TestTheVerdictOfATornEditHidesNoneOfItsRecords(t *testing.T) {
	w := newWorld(t)
	e := w.saveIn(w.a, parse[lens.NamedOp](update(`{"note": "x"}`)), lens.NamedOp{Op: "create", Collection: "jobs", ID: "k"})
	key, records, head := w.key("j"), lens.NewState(w.t), lens.Cursor{Epoch: epoch + 1, Position: 30}
	moved := w.a.Copy().Records.Record(key.Table, key.ID).Clone()
	moved.Home, moved.Arrived = "a", 20
	records.Put(key, moved)
	w.SetEpoch(head.Epoch)
	w.Decide(e, wire.Verdict{At: head, Space: "b"})
	for _, name := range []string{"a", "b"} {
		w.Space(name).SetCopy(pending.Copy{Records: lens.NewState(w.t), Cursor: head})
	}
	w.expect(len(w.Absorbed()), 1)
	w.Space("c").SetCopy(pending.Copy{Records: records, Cursor: head})
	w.expect(len(w.Space("c").List(1, "jobs")), 1)
}

// A restore has undone the job's move to "b", and the device has downloaded only "b" again.
func TestASecondCreateDoesNotStandInForARecordWhoseMoveIsUndone(t *testing.T) {
	w := newWorld(t)
	b, head := w.follow("b"), lens.Cursor{Epoch: epoch + 1, Position: 1}
	w.moveJob(w.a, b, 20)
	w.a.Copy().Records.(*lens.State).Put(w.key("j"), nil)
	w.a.Advance(at(21), w.key("j"))
	w.saveIn(b, parse[lens.NamedOp](update(`{"tags": ["a", "b"]}`)))
	w.save(`{"op": "create", "collection": "jobs", "id": "j", "set": {"tags": []}}`)
	w.SetEpoch(head.Epoch)
	download := func(space string) {
		w.NotePlaces(func(_ lens.Key, in string) bool { return in == space })
		w.Space(space).SetCopy(pending.Copy{Records: lens.NewState(w.t), Cursor: head})
	}
	download("b")
	w.expect([]int{len(w.a.List(1, "jobs")), len(b.List(1, "jobs"))}, []int{0, 0})

	download("a") // the restore has lost the first job, so the id is free
	w.expect(len(w.a.List(1, "jobs")), 1)
}

func TestASecondCreateDoesNotShowOnARecordThatHasMoved(t *testing.T) {
	w := newWorld(t)
	b := w.follow("b")
	w.moveJob(w.a, b, 20)
	w.a.Copy().Records.(*lens.State).Put(w.key("j"), nil)
	w.a.Advance(at(21), w.key("j"))
	before := b.List(1, "jobs")
	w.save(`{"op": "create", "collection": "jobs", "id": "j", "set": {"note": "another job"}}`)
	w.expect(b.List(1, "jobs"), before)
	w.expect(len(w.a.List(1, "jobs")), 0)
}

// The feed of "a" had not told of the job's leaving when the cluster was lost. The visit was added during an earlier stay in "c".
func TestAnOutdatedCopyDoesNotComeBackWithoutItsChildAfterARestore(t *testing.T) {
	w := newWorld(t)
	b, head := w.follow("b"), lens.Cursor{Epoch: epoch + 1, Position: 1}
	w.follow("c")
	key := lens.Key{Table: w.t.Catalog().Version(1).Table("jobs.visits").Slot, ID: "v"}
	for i, s := range []*pending.Space{w.a, b} {
		visit := w.a.Copy().Records.Record(key.Table, key.ID).Clone()
		visit.Home, visit.Arrived = "c", uint64(10+10*i)
		s.Copy().Records.(*lens.State).Put(key, visit)
		s.Advance(at(visit.Arrived), key)
	}
	w.moveJob(w.a, b, 20)
	w.expect([]int{len(w.a.List(1, "jobs")), len(b.List(1, "jobs"))}, []int{0, 1})
	whole := b.List(1, "jobs")

	w.SetEpoch(head.Epoch)
	w.NotePlaces(func(_ lens.Key, in string) bool { return in == "b" })
	b.SetCopy(pending.Copy{Records: lens.NewState(w.t), Cursor: head})
	if jobs := w.a.List(1, "jobs"); len(jobs) > 0 {
		t.Errorf("the outdated copy shows: %v", jobs)
	}
	w.a.SetCopy(pending.Copy{Records: w.a.Copy().Records, Cursor: head})
	w.expect(w.a.List(1, "jobs"), whole)
}

// The job has gone through "b" to a space that the device does not follow, where the visit is born. The feed of "b" lags.
func TestAFeedThatLagsDoesNotShowAJobWithoutTheDevicesNewChild(t *testing.T) {
	w := newWorld(t)
	b, key := w.follow("b"), w.key("j")
	job := w.a.Copy().Records.Record(key.Table, key.ID).Clone()
	e := w.save(`{"op": "create", "collection": "jobs.visits", "id": "w", "parent": "j"}`)
	w.a.Copy().Records.(*lens.State).Put(key, nil)
	w.a.Advance(at(10), key)
	w.Decide(e, wire.Verdict{At: at(30), Space: "c"})
	w.expect([]bool{w.HasNewLingerers(), len(w.Absorbed()) > 0}, []bool{true, false})
	job.Home, job.Arrived = "a", 20
	b.Copy().Records.(*lens.State).Put(key, job)
	b.Advance(at(20), key)
	visit, _, _ := b.Get(1, "jobs.visits", "w")
	w.expect([]bool{len(b.List(1, "jobs")) == 1, visit != nil}, []bool{true, true})

	b.Copy().Records.(*lens.State).Put(key, nil)
	b.Advance(at(22), key)
	w.Pass(e)
	w.expect(len(w.Absorbed()), 1)
}
