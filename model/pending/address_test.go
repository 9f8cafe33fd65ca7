package pending_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
)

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
		key, b := w.key("j"), w.Space("b")
		b.SetCopy(pending.Copy{Records: lens.NewState(w.t), Cursor: at(3)})
		for _, step := range steps {
			switch step {
			case move:
				arrived := w.a.Copy().Records.Record(key.Table, key.ID).Clone()
				arrived.Home, arrived.Arrived = "a", 20
				b.Copy().Records.Put(key, arrived)
				b.Advance(at(20), key)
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
