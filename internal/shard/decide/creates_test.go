package decide_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

func TestADeleteConflictsWithAnUnseenCreateThatChangedNoValue(t *testing.T) {
	for name, hasSeen := range map[string]bool{"seen": true, "unseen": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, quota.Quotas{})
			office := r.tablet("office")
			office.push(office.edit(create("j", `"title": "Roof"`)))
			ana, bo, want := r.tablet("ana"), r.tablet("bo"), []string{"ana"}
			ana.push(ana.edit(create("j", `"title": "Roof"`)))
			if hasSeen {
				bo, want = r.tablet("cy"), nil
			}
			bo.push(bo.edit(remove("j")))
			r.expect(r.losers(crew), want)
		})
	}
}

func TestADeleteConflictsWithAnUnseenCreateThatHasNoWrites(t *testing.T) {
	r := newRig(t, quota.Quotas{})
	office := r.tablet("office")
	office.push(office.edit(create("j", `"title": "Roof"`)))
	ana, bo := r.tablet("ana"), r.tablet("bo")
	ana.push(ana.edit(create("j", "")))
	bo.push(bo.edit(remove("j")))
	r.expect(r.losers(crew), []string{"ana"})
}
