package client_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// These tests show bugs that are still open. See the known issues in the README.

// A job moves away, and another gets its id in the old space. When the first is erased, the old space tells no device.
// So a tablet keeps the values of its rejected edit to the erased job (P18).
func TestADeviceForgetsAnErasedRecordWhoseIDIsInUseAgain(t *testing.T) {
	w := &world{t, t.Context(), startNode(t), "north:crew"}
	ana, hers := w.open(w.config(1, client.NewMemory()))
	operator := admin.New(w.url, "")
	must.Get(hers.Create(inspections, "x", fields{"title": "First"}))
	w.sync(ana)
	must.Get(hers.Delete(inspections, "x"))
	must.Get(hers.Update(inspections, "x", fields{"notes": "secret"}))
	must.Get(hers.Restore(inspections, "x"))
	w.sync(ana)
	must.Get(operator.Move(w.ctx, w.space, inspections, "x", 1, "south:crew"))
	w.sync(ana)
	must.Get(hers.Create(inspections, "x", fields{"title": "Namesake"}))
	w.sync(ana)
	must.Get(operator.EraseRecord(w.ctx, "south:crew", inspections, "x", 1, model.Erase{}))
	if w.sync(ana); len(ana.Rejected()[0].Ops()[0].Set) > 0 {
		must.KnownBug(t, "the rejected edit is still %v", ana.Rejected()[0].Ops())
	}
}
