package decide_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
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

// onTopOfRejections returns a tablet with a backlog on five jobs, of which a share will be rejected.
func onTopOfRejections(t *testing.T, edits int, share float64, seed uint64) (*tablet, []*pending.Edit) {
	r, random := newRig(t, quota.Default), rand.New(rand.NewPCG(seed, 0))
	office := r.tablet("office")
	for i := range 5 {
		office.push(office.edit(create(fmt.Sprint(i), `"title": "Pump"`)), office.edit(update(fmt.Sprint(i), `"title": "Valve"`)))
	}
	ana, backlog := r.tablet("ana"), []*pending.Edit(nil)
	for i := range edits {
		ops := []string{update(fmt.Sprint(random.IntN(5)), fmt.Sprintf(`"title": "Valve seen w%d w%d"`, i/7, i))}
		if random.Float64() < share {
			ops = append(ops, remove(fmt.Sprint("missing", i)))
		}
		backlog = append(backlog, ana.edit(ops...))
	}
	return ana, backlog
}

// A run remembers the rejections that it has read, and one with a single edit has nothing to remember.
func TestEditsOnTopOfRejectedOnesEndAlikeInOnePushAndOneByOne(t *testing.T) {
	for seed, share := range []float64{0.05, 0.5, 0.97} {
		together, backlog := onTopOfRejections(t, 400, share, uint64(seed))
		singly, same := onTopOfRejections(t, 400, share, uint64(seed))
		var verdicts []string
		for _, e := range same {
			verdicts = append(verdicts, singly.push(e))
		}
		together.expect(together.push(backlog[:300]...)+" "+together.push(backlog[300:]...), strings.Join(verdicts, " "))
		for _, id := range strings.Split("01234", "") {
			together.expect([]any{together.field(id, "title"), together.conflicts(id)}, []any{singly.field(id, "title"), singly.conflicts(id)})
		}
	}
}

func TestARejectedEditDoesNotReadAllThoseBeforeItAgain(t *testing.T) {
	allocations := func(edits int) uint64 {
		ana, backlog := onTopOfRejections(t, edits, 1, 0)
		var before, after runtime.MemStats
		run := ana.run(backlog...)
		runtime.ReadMemStats(&before)
		ana.sendRuns(run)
		runtime.ReadMemStats(&after)
		return (after.TotalAlloc - before.TotalAlloc) / uint64(edits)
	}
	if short, long := allocations(200), allocations(3000); long > 3*short/2 {
		t.Errorf("each of 200 edits allocates %d bytes, and each of 3,000 %d", short, long)
	}
}

// Rejections that came in one push share a receipt, of which only a part may have been on show.
func TestARejectedEditThatWasNotOnShowCountsForNothingInOnePushOrTwo(t *testing.T) {
	var conflicts []int
	for _, isOnePush := range []bool{true, false} {
		r := newRig(t, quota.Default)
		office := r.tablet("office")
		office.push(office.edit(create("j", `"title": "Pump"`)), office.edit(update("j", `"title": "Valve"`)))
		ana := r.tablet("ana")
		shown, unshown := ana.edit(update("j", `"risk": 1`), remove("missing")), ana.edit(update("j", `"title": "Valve approved"`), remove("missing"))
		next := ana.edit(update("j", `"title": "Valve approved today"`))
		next.Writer, next.Seq, next.Ops[0].Seen.Mine = 99, 1, []lens.Numbered{{Writer: shown.Writer, Seq: shown.Seq}}
		if isOnePush {
			ana.push(shown, unshown)
		} else {
			ana.push(shown)
			ana.push(unshown)
		}
		ana.push(next)
		conflicts = append(conflicts, r.conflicts("j"))
	}
	if conflicts[0] != conflicts[1] {
		t.Errorf("one push leaves %d conflicts, and two leave %d", conflicts[0], conflicts[1])
	}
}
