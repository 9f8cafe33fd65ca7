package decide_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
)

// The edit has one op and a few bytes, so nothing but the leader's time tells what it has cost.
func TestASmallWriteIsChargedForItsMergeWithALargeText(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	ana.push(ana.edit(create("j", `"notes": "Seized"`)))
	bo := r.tablet("bo")
	ana.push(ana.edit(update("j", fmt.Sprintf(`"notes": "Seized%s"`, strings.Repeat(" again", 10_000)))))
	if reply := bo.sendRuns(bo.run(bo.edit(update("j", `"notes": "Valve: Seized"`)))); reply.Work <= 0 {
		t.Errorf("the reply %q charges no work", verdicts(reply))
	}
}
