package decide_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestARecordTakesEditsAfterTheErasureOfAnotherWithItsID(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", ``)))
	r.Do(crew, func(tx *lead.Tx) {
		erase.Announce(tx, "", []erase.Erasure{{Address: lens.Address{Key: r.key("j"), Home: "south:crew"}}})
	})
	r.expect(ana.push(ana.edit(update("j", `"title": "Pump"`))), "3")
	r.Lead(1)
	r.expect(ana.push(ana.edit(update("j", `"title": "Valve"`))), "4")
}
