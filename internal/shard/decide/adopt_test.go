package decide_test

import (
	"maps"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAnEditThatAForgottenLaunchMayHaveSentIsRejected(t *testing.T) {
	r := newRig(t, quota.Default)
	ana, bo := r.tablet("ana"), r.tablet("bo")
	old, later, others := ana.edit(create("a", ``)), ana.edit(create("b", ``)), bo.edit(create("c", ``))
	old.Time, later.Time, others.Time = 1000, 1001, 1000
	r.Do(crew, func(tx *lead.Tx) {
		tx.BeginAfter(8)
		tx.Append(new(wire.OwnChange()))
		tx.Adopt(maps.All(map[lens.Key]*resolve.Record{}), nil)
		decide.AdoptForgotten(tx, ana.Subject, ana.Author, 5, 1000)
	})
	r.expect(ana.push(old, later), "10:writer_forgotten 11")
	r.expect(bo.push(others), "12")
}
