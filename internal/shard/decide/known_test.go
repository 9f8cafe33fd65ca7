package decide_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

// An earlier release has left receipts, and no note of the device that they were for.
func TestAnotherUserOfADeviceGetsTheVerdictsOfAnEarlierRelease(t *testing.T) {
	r := newRig(t, quota.Default)
	cleo, tablet := r.tablet("cleo"), r.tablet("ana")
	r.expect(cleo.push(cleo.edit(create("a", `"title": "Valve"`))), "1")
	r.Do(crew, func(tx *lead.Tx) { decide.AdoptWriter(tx, "ana", tablet.writer, 2, nil, 1000) })
	tablet.Subject = "bo"
	got := tablet.push(tablet.edit(create("b", `"title": "Pump"`)))
	if got == "2" {
		must.KnownBug(t, "the edit has been applied again")
	}
	r.expect(got, "1")
}
