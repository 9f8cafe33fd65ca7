package session

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/flow"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestPushesShrinkOnlyOnceTwoInARowAreLost(t *testing.T) {
	var p pushes
	send := func(answer wire.Status) (edits int) {
		f := p.build(new(flow.Window), func(b *Batch) {
			for seq := uint64(1); b.Add(&wire.Run{Space: space, Writer: 1, Seq: seq}, strings.Repeat("x", 500)); seq++ {
			}
		})
		outcomes := make([]wire.Outcome, len(f.runs))
		outcomes[len(outcomes)-1].Status = answer
		p.answered(outcomes)
		return f.edits
	}
	whole := send(wire.Incomplete)
	for i, answer := range []wire.Status{wire.Decided, wire.Incomplete, wire.Incomplete} {
		if got := send(answer); got != whole {
			t.Errorf("push %d has %d edits, and the first had %d", i+2, got, whole)
		}
	}
	if got := send(wire.Decided); got >= whole {
		t.Errorf("after two losses a push still has %d edits", got)
	}
}
