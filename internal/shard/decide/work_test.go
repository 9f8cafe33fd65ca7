package decide_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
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

// Other goroutines pack the result, and a fold copies it later, so no stopwatch sees that work.
func TestASmallWriteIsChargedForItsLongResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // so that no time is charged
		const textBytes = 320 // a longer result would be packed, by a pooled encoder that must not be made in the bubble
		r := newRig(t, quota.Default)
		ana := r.tablet("ana")
		ana.push(ana.edit(create("j", `"notes": "Seized"`)))
		bo := r.tablet("bo")
		ana.push(ana.edit(update("j", fmt.Sprintf(`"notes": "Seized %s"`, strings.Repeat("x", textBytes)))))
		if reply := bo.sendRuns(bo.run(bo.edit(update("j", `"notes": "Valve: Seized"`)))); reply.Work < budget.Results(textBytes) {
			t.Errorf("the reply %q charges %v", verdicts(reply), reply.Work)
		}
	})
}

// One push can begin a thousand spaces in a few commits, and each is then a cost to every replica.
func TestTheFirstEditOfASpaceIsChargedForTheSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // so that no time is charged
		ana := newRig(t, quota.Default).tablet("ana")
		for i, isCharged := range []bool{true, false} {
			reply := ana.sendRuns(ana.run(ana.edit(create(fmt.Sprint("j", i), `"notes": "Seized"`))))
			if reply.Work >= budget.NewSpace != isCharged {
				t.Errorf("edit %d is charged %v", i+1, reply.Work)
			}
		}
	})
}

// A new leader or a new version has every busy space read its tail again, and each waits for the others.
func TestAnEditIsNotChargedForTheTimeThatItsSpaceStoodBack(t *testing.T) {
	r := newRig(t, quota.Default)
	ana := r.tablet("ana")
	for i := range 2000 {
		ana.sendRuns(ana.run(ana.edit(create(fmt.Sprint("j", i), `"notes": "Seized"`))))
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range 3 {
		go func() {
			for t.Context().Err() == nil {
			}
		}()
	}
	// The system may hold up any one edit in the midst of its own work. So the test looks for one that it has left alone.
	var charged, stoodBack time.Duration
	for i := 0; i < 20 && stoodBack <= 2*charged; i++ {
		r.Do(crew, (*lead.Tx).DropMemos)
		run, began := ana.run(ana.edit(update("j0", fmt.Sprintf(`"notes": "%d"`, i)))), time.Now()
		charged = ana.sendRuns(run).Work
		stoodBack = time.Since(began) - charged
	}
	if stoodBack <= 2*charged {
		t.Errorf("it is charged %v, and only %v is left out", charged, stoodBack)
	}
}
