package pending_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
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
