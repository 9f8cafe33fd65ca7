package pending_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func (w *world) follow(name string) *pending.Space {
	w.Space(name).SetCopy(pending.Copy{Records: lens.NewState(w.t), Cursor: at(3)})
	return w.Space(name)
}

func (w *world) moveJob(from, to *pending.Space, position uint64) {
	key := w.key("j")
	arrived := from.Copy().Records.Record(key.Table, key.ID).Clone()
	arrived.Home, arrived.Arrived = "a", position
	to.Copy().Records.(*lens.State).Put(key, arrived)
	to.Advance(at(position), key)
}

// A new visit follows its job into a space where the device has written to another visit with that id.
func TestAnOpDoesNotShowOnAPendingRecordFromAnotherSpace(t *testing.T) {
	const (
		move        = "the job moves"
		own         = `{"op": "create", "collection": "jobs.visits", "id": "w", "parent": "j"}`
		otherUpdate = `{"op": "update", "collection": "jobs.visits", "id": "w", "set": {"who": "Cy"}}`
		otherCreate = `{"op": "create", "collection": "jobs.visits", "id": "w", "parent": "k", "set": {"who": "Cy"}}`
	)
	for _, steps := range [][]string{{own, otherUpdate, move}, {otherUpdate, own, move}, {otherUpdate, move, own}, {own, otherCreate, move}} {
		w := newWorld(t)
		b := w.follow("b")
		for _, step := range steps {
			switch step {
			case move:
				w.moveJob(w.a, b, 20)
			case own:
				w.save(step)
			default:
				w.saveIn(b, parse[lens.NamedOp](step))
			}
		}
		job, _, _ := b.Get(1, "jobs", "j")
		w.shows(job["visits"], `[{"id": "w", "who": null}]`)
		w.expect(w.saveIn(b, parse[lens.NamedOp](otherUpdate)).Ops[0].Home, "a")
	}
}

func TestAChildThatWasFirstMadeWithoutItsParentFollowsThat(t *testing.T) {
	w := newWorld(t)
	b, c := w.follow("b"), w.follow("c")
	w.saveIn(b, parse[lens.NamedOp](`{"op": "create", "collection": "jobs.visits", "id": "w", "parent": "j"}`))
	w.moveJob(w.a, b, 20)
	w.saveIn(b, parse[lens.NamedOp](`{"op": "create", "collection": "jobs.visits", "id": "w", "parent": "j", "set": {"who": "Cy"}}`))
	w.moveJob(b, c, 30)
	job, _, _ := c.Get(1, "jobs", "j")
	w.shows(job["visits"], `[{"id": "w", "who": "Cy"}]`)
}

func TestACopyThatArrivesAfterANewerOneHasLeftStaysHidden(t *testing.T) {
	w := newWorld(t)
	key, lagging, c := w.key("j"), w.follow("b"), w.follow("c")
	older := w.a.Copy().Records.Record(key.Table, key.ID).Clone()
	w.moveJob(w.a, c, 30)
	for _, s := range []*pending.Space{w.a, c} {
		w.NotePlaces(func(_ lens.Key, in string) bool { return w.Space(in) == s })
		s.Copy().Records.(*lens.State).Put(key, nil)
		s.Advance(at(31), key)
	}
	older.Home, older.Arrived = "a", 20
	lagging.Copy().Records.(*lens.State).Put(key, older)
	lagging.Advance(at(20), key)
	w.shows(lagging.List(1, "jobs"), `[]`)
}

func TestAnOpFromBeforeTheCreateOfItsRecordShowsWithThat(t *testing.T) {
	w := newWorld(t)
	b := w.follow("b")
	w.moveJob(w.a, b, 20)
	w.save(`{"op": "update", "collection": "jobs.visits", "id": "w", "set": {"who": "Cy"}}`)
	w.save(`{"op": "create", "collection": "jobs.visits", "id": "w", "parent": "j"}`)
	job, _, _ := b.Get(1, "jobs", "j")
	w.shows(job["visits"], `[{"id": "w", "who": "Cy"}]`)
}

// The form has the visit from a read of its job, so no view is remembered under the visit's own name.
func TestAnEntryKeepsItsHomeInAFormThatIsSavedAfterItHasLeft(t *testing.T) {
	w := newWorld(t)
	keys := []lens.Key{w.key("j"), {Table: w.t.Catalog().Version(1).Table("jobs.visits").Slot, ID: "v"}}
	for _, key := range keys {
		r := w.a.Copy().Records.Record(key.Table, key.ID).Clone()
		r.Home, r.Arrived = "office", 10
		w.a.Copy().Records.(*lens.State).Put(key, r)
	}
	w.a.Advance(at(10), keys...)
	w.a.List(1, "jobs")
	for _, key := range keys {
		w.a.Copy().Records.(*lens.State).Put(key, nil)
	}
	w.a.Advance(at(11), keys...)
	e := w.save(`{"op": "update", "collection": "jobs.visits", "id": "v", "base": {"who": "Bo"}, "set": {"who": "Cy"}}`)
	w.expect(e.Ops[0].Home, "office")
	e = w.save(`{"op": "create", "collection": "jobs.visits", "id": "w", "parent": "j"}`)
	w.expect(e.Ops[0].Parents[0].Home, "office")
}

func TestARetryNeverPartsAMoveFromItsFields(t *testing.T) {
	for _, code := range []lens.Code{lens.TooLarge, lens.Parted} {
		e := pending.Edit{Ops: []lens.Op{{}, {Transfer: &lens.Transfer{To: "south"}}}, Verdict: &wire.Verdict{Code: code}}
		if edits := e.Retry(); len(edits) != 1 {
			t.Errorf("after %s, a move is retried as %d edits", code, len(edits))
		}
	}
}
