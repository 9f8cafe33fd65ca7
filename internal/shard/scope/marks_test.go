package scope_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAMarkWithNoTimeIsStillGoodAfterTheUpgrade(t *testing.T) {
	r, ana, _ := twoJobs(t)
	r.dispatch(`update jobs j-ana {"title": "Valve"}`)
	ana.sync()
	page := must.Get(r.Leading().Pull(query.Pull{Space: depot, Cursor: ana.Cursor - 1}))
	must.Do(t, wire.EachChange(page.Frames, func(change *wire.Change) error {
		ana.timedSince = change.Time + 1
		return nil
	}))
	untimed := ana.Time
	r.dispatch(`update jobs j-bo {"assignee": "ana"}`)
	ana.sync()
	expect(t, "her jobs", ana.ids("jobs"), "j-ana j-bo")
	ana.timedSince = 1
	r.dispatch(`update jobs j-bo {"assignee": "bo"}`)
	ana.sync()
	expect(t, "her jobs", ana.ids("jobs"), "j-ana")
	expect(t, "downloads", ana.newCopies, 1)
	expect(t, "a mark for the same jobs is as before", ana.Time == untimed, false)
}
