package space

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func (r *rig) headerOf(space string) (h header) {
	r.view(space, func(v *View) { h = v.header })
	return h
}

func TestASpaceIsFoldedOnceItsLogHasGrownByAShareOfItsRecords(t *testing.T) {
	r := startBusyRig(t, Config{})
	start, folds := r.headerOf(crew), uint64(0)
	for last := start; last.sealedWeight-start.sealedWeight < start.pageBytes; {
		r.noteEach(10)
		if r.steps(); r.store.FoldDebt() != 0 {
			t.Fatalf("%d edits are owed, and no work is due", r.store.FoldDebt())
		}
		now := r.headerOf(crew)
		if tail := now.sealedWeight - now.foldedWeight; tail > now.pageBytes/foldShare*3/2 {
			t.Fatalf("a tail of %d bytes is left, on pages of %d", tail, now.pageBytes)
		}
		if now.folded > last.folded {
			folds++
		}
		last = now
	}
	if folds < foldShare-1 || folds > foldShare+1 {
		t.Errorf("it was folded %d times", folds)
	}
}

func TestWorkThatWasDueBeforeACrashIsDueAfterIt(t *testing.T) {
	r := startBusyRig(t, Config{})
	r.noteEach(busyRecordBytes)
	r.check(r.Sync())
	if r.crash(); r.store.FoldDebt() != busyRecords {
		t.Errorf("%d edits are owed", r.store.FoldDebt())
	}
	if r.steps(); r.headerOf(crew).folded <= busyRecords {
		t.Error("nothing was folded")
	}
}

func TestHistoryStaysWithinTheNodesBudgetAndQuietSpacesKeepTheirs(t *testing.T) {
	const budget, spaces = 2 << 20, 8
	r := newRig(t, fernhollow(), Config{HistoryBytes: budget})
	defer r.close()
	write := func(space, round int) {
		ops := make([]lens.NamedOp, 100)
		for i := range ops {
			ops[i] = op("create", "inspections", "a", map[string]any{"title": noise(uint64(round*len(ops)+i), 1000)})
		}
		run := r.run(uint64(round*len(ops)+1), 1, ops...)
		run.Space = fmt.Sprint("north:", space)
		r.submit(tablet, run)
		r.steps()
	}
	write(0, 0)
	write(0, 1)
	for round := range 12 {
		for space := 1; space < spaces; space++ {
			write(space, round)
		}
	}
	var stored int64
	for space := range spaces {
		r.view(fmt.Sprint("north:", space), func(v *View) {
			for k, frame := range v.reader.scan(v.key(kindSealed), nil) {
				if k.lastNumber() <= v.folded {
					stored += int64(len(frame))
				}
			}
			if quiet := space == 0; quiet != (v.floor == 0) {
				t.Errorf("space %d is trimmed through %d", space, v.floor)
			}
		})
	}
	if stored > budget || stored < budget/2 || stored != r.store.HistoryBytes() {
		t.Errorf("the histories take %d bytes, and the store says %d", stored, r.store.HistoryBytes())
	}
}

func TestReadingARecordOpensOnlyThePartsOfTheTailThatTouchIt(t *testing.T) {
	r := startBusyRig(t, Config{})
	r.noteEach(400)
	r.sealAll()
	r.view(crew, func(v *View) { v.stretches() })
	before := r.store.unpacked.order.Len()
	for _, kept := range []bool{false, true} { // they stay in the cache only once they are read again
		r.view(crew, func(v *View) {
			record := v.Record(r.catalog().Version(1).Tables[0].Slot, "0500")
			if opened := r.store.unpacked.order.Len() - before; len(v.tail) < 8 || opened != 2 || len(record.Cells) != 2 {
				t.Errorf("%d pages and segments were unpacked, behind a tail of %d", opened, len(v.tail))
			}
			if v.pages[0].borrowed == kept || slices.ContainsFunc(v.tail[:len(v.tail)-1], func(s stretch) bool { return s.opened }) != kept {
				t.Errorf("they should be kept: %v", kept)
			}
		})
	}
}

func TestFoldsLagWhenManyTailsAreLongAndNotWhenOneIs(t *testing.T) {
	r := startRig(t, fernhollow())
	lagAfter := func(spaces, intervals int) float64 {
		for space := range spaces {
			run := r.run(1, 1, op("create", "inspections", "a", map[string]any{"title": strings.Repeat("x", intervals*minFoldWeight*maxPacking)}))
			run.Space = fmt.Sprint("north:", len(r.log), "-", space)
			r.submit(tablet, run)
		}
		r.store.upkeep.measureLoad(time.Hour)
		return r.store.Load().FoldLag
	}
	if one, many := lagAfter(1, 15), lagAfter(fewTails, 2*easyTail); one != 0 || many < 1 {
		t.Errorf("the lag is %v behind one long tail, and %v behind many", one, many)
	}
	if r.steps(); lagAfter(0, 0) != 0 {
		t.Error("there is a lag with nothing to fold")
	}
}

func TestInAStormFoldsWaitForALongerTailAndAreMadeUpAfterwards(t *testing.T) {
	r := startBusyRig(t, Config{})
	grow := func(intervals float64) (folded uint64) {
		start := r.headerOf(crew)
		for now := start; float64(now.sealedWeight-start.foldedWeight) < intervals*float64(start.interval(&r.store.config)); now = r.headerOf(crew) {
			r.noteEach(10)
			r.store.upkeep.measureLoad(time.Microsecond)
			r.steps()
		}
		return r.headerOf(crew).folded - start.folded
	}
	if grow(stormTail+0.1) == 0 {
		t.Error("a storm that goes on has put off a fold for too long")
	}
	if folded := grow(stormTail - 0.4); folded != 0 || r.store.FoldDebt() == 0 {
		t.Errorf("%d edits were folded in a storm, and %d are owed", folded, r.store.FoldDebt())
	}
	before := r.headerOf(crew).folded
	for r.store.Load().Storm {
		r.store.upkeep.measureLoad(time.Second)
	}
	if r.steps(); r.headerOf(crew).folded == before || r.store.FoldDebt() != 0 {
		t.Errorf("after the storm, %d edits are owed", r.store.FoldDebt())
	}
}

func TestAFollowerFoldsSeldomAndCatchesUpOnceItLeadsOutsideAStorm(t *testing.T) {
	r := startBusyRig(t, Config{})
	lead := func(leads bool) { r.store.SetLeading(func(uint32) bool { return leads }) }
	tail := func() float64 {
		r.steps()
		h := r.headerOf(crew)
		return float64(h.sealedWeight-h.foldedWeight) / float64(h.interval(&r.store.config))
	}
	lead(false)
	for edits := 0; tail() < followerIntervals-1; edits += 10 {
		if r.noteEach(10); edits > 100*busyRecords {
			t.Fatal("a follower keeps its tail short")
		}
	}
	for _, atLeader := range []bool{false, true} {
		pull := Pull{Space: crew, Snapshot: true, AtLeader: atLeader}
		if page := must.Get(DecodePulled(must.Get(r.Query(pull.Query())))); page.AskLeader == atLeader || page.AskLeader != (page.Frames == "") {
			t.Errorf("asked as the leader: %v, and it sent %d bytes", atLeader, len(page.Frames))
		}
	}
	r.store.upkeep.measureLoad(time.Microsecond)
	if lead(true); tail() < followerIntervals-1 {
		t.Error("a new leader has folded in a storm")
	}
	for r.store.Load().Storm {
		r.store.upkeep.measureLoad(time.Second)
	}
	if lead(true); tail() > 1.5 {
		t.Errorf("a leader has a tail of %.1f intervals", tail())
	}
}
