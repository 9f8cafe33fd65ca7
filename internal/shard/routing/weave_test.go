package routing

import (
	"errors"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestAWeaveKeepsItsPackedRunsOnlyIfEachNumberHasOneBody(t *testing.T) {
	weaveFrom := func(second uint64) carrier {
		weave := wire.Weave{Stretches: []wire.Stretch{{Run: 0, Count: 1}, {Run: 1, Count: 2}, {Run: 0, Count: 1}}}
		for _, seq := range []uint64{1, second} {
			weave.Runs = append(weave.Runs, wire.Run{Space: "north:crew", Writer: 1, Seq: seq, Edits: wire.MakeEdits("a", "b")})
		}
		k := carrier{Submission: &Submission{Weave: &weave}}
		for _, head := range weave.Heads() {
			k.rest = append(k.rest, Run{Run: head})
		}
		return k
	}
	if err := checkNumbers(weaveFrom(2).rest); !errors.Is(err, ErrBadRun) {
		t.Errorf("a weave whose runs share a number gives %v", err)
	}
	k, wholes := weaveFrom(3), 0
	must.Do(t, errors.Join(checkNumbers(k.rest), k.unweave()))
	for _, run := range k.rest {
		wholes += min(run.Whole.Count, 1)
	}
	if wholes != 2 {
		t.Errorf("%d stretches begin a whole run", wholes)
	}
}

// A leader would otherwise log the device's bytes in place of an edit that its carrier has cut out and rewritten.
func TestASliceOfAStretchBeginsNoWholeRun(t *testing.T) {
	run := Run{Run: wire.Run{Seq: 1, Edits: wire.MakeEdits("a")}, Whole: wire.MakeEdits("a")}
	if slice := must.Get(run.Slice(0, 1)); slice.Whole.Count != 0 {
		t.Errorf("it has %+v", slice.Whole)
	}
}
