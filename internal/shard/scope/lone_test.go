package scope_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

func TestASingleNodeTakesItsOwnMarkOnceTheLogHasMovedOn(t *testing.T) {
	r, _, _ := twoJobs(t)
	ana, bo, twin := r.device("ana", nil), r.device("bo", nil), r.device("ana", nil)
	for _, d := range []*device{ana, bo, twin} {
		d.isLone = true
		d.sync()
	}
	twin.Time ^= 1 << 45 // the same records at another time, as in a history that old disks have lost
	for range 3 {
		r.dispatch(`update jobs j-bo {"notes": "Again"}`)
		bo.sync()
		r.Fold(depot)
	}
	r.Do(depot, func(tx *lead.Tx) { tx.Trim(0, 0) })
	r.View(depot, func(v *space.View) { expect(t, "her cursor has left the log", v.Floor() >= ana.Cursor, true) })
	ana.sync()
	twin.sync()
	expect(t, "her copies", ana.newCopies, 1)
	expect(t, "those of a device whose mark the node has not given", twin.newCopies, 2)
}
