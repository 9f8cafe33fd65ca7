package decide_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A repair takes the step again from its history alone, which must then say that the rejected edits explain its base.
func TestADeleteOnTopOfARejectedRestoreIsNoted(t *testing.T) {
	r := newRig(t, quota.Default)
	office := r.tablet("office")
	office.push(office.edit(create("j", `"title": "Pump"`)))
	ana := r.tablet("ana")
	rejected := ana.run(ana.edit(remove("j")), ana.edit(`{"op": "restore", "collection": "jobs", "id": "j"}`))
	rejected.Fingerprint = "any reason to reject them will do"
	r.expect(verdicts(ana.sendRuns(rejected)), "2:invalid 3:invalid")
	r.expect(ana.push(ana.edit(remove("j"))), "4")
	noted := 0
	r.View(crew, func(v *space.View) {
		for _, notes := range v.Log(3) {
			noted += len(notes)
		}
	})
	r.expect(noted, 1)
}
