package decide_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

// manyOps is how many ops an edit has, and leastRests how often work on all of them must let other work go first.
const manyOps, leastRests = 1024, 15

func editOfManyOps(t *testing.T) (*tablet, []string) {
	ana := newRig(t, quota.Default).tablet("ana")
	ops := []string{create("j", "")}
	for i := 1; i < manyOps; i++ {
		ops = append(ops, update("j", fmt.Sprintf(`"risk": %d`, i)))
	}
	return ana, ops
}

func TestAnEditOfManyOpsIsDecidedWithRests(t *testing.T) {
	ana, ops := editOfManyOps(t)
	rests := 0
	edit := &resolve.Edit{Stamp: lens.Stamp{Position: 1, Version: 1, Op: lens.OpKey{Writer: ana.writer, Seq: 1}}, Ops: ana.edit(ops...).Ops, Rest: func() { rests++ }}
	if out := resolve.New(ana.t, nil).Decide(&fullSteps{}, edit); out.Rejection != nil || rests < leastRests {
		t.Errorf("after %d rests, its rejection is %v", rests, out.Rejection)
	}
}

func TestOneRecordOfManyOpsIsFoldedWithRests(t *testing.T) {
	ana, ops := editOfManyOps(t)
	ana.push(ana.edit(ops...))
	rests := 0
	ana.View(crew, func(v *space.View) {
		for range v.Fold(space.Folding{RewriteBytes: 1 << 20, Rest: func() { rests++ }}) {
		}
	})
	if rests < 2*leastRests { // it installs the ops, and then derives their claims
		t.Errorf("it has rested %d times", rests)
	}
}
