package decide_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

func TestATextThatKeepsARejectedWordIsInDoubtInOnePushOrTwo(t *testing.T) {
	for _, isOnePush := range []bool{true, false} {
		r := newRig(t, quota.Default)
		office := r.tablet("office")
		office.push(office.edit(create("j", `"title": "Pump"`)), office.edit(update("j", `"title": "Valve"`)))
		ana := r.tablet("ana")
		rejected, next := ana.edit(update("j", `"title": "Valve approved"`), remove("missing")), ana.edit(update("j", `"title": "Valve approved today"`))
		if isOnePush {
			ana.push(rejected, next)
		} else {
			ana.push(rejected)
			ana.push(next)
		}
		r.expect([]int{len(r.kept()), r.conflicts("j")}, []int{1, 1})
	}
}
