package marks

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A fold may take any front of a tail, while later steps keep coming. Each record must then still have exactly its own later steps.
func TestATailKeepsTheStepsAfterEachFoldAndFreesTheOthers(t *testing.T) {
	type noted struct {
		stamp lens.Stamp
		note  string
	}
	random := rand.New(rand.NewPCG(1, 2))
	var all tail
	var want [5][]noted
	var last [len(want)]uint32
	var position, folded uint64
	for range 60 {
		for range random.IntN(200) {
			position += uint64(random.IntN(2)) // an edit may have several steps
			position = max(position, folded+1)
			record, writer := random.IntN(len(want)), position/20+random.Uint64N(3)
			step := noted{
				lens.Stamp{Position: position, Subject: fmt.Sprint(writer), Op: lens.OpKey{Writer: writer, Seq: position}},
				strings.Repeat(fmt.Sprint(position%10), random.IntN([]int{100, 1000, 2 * chunkBytes}[random.IntN(21)/10])),
			}
			last[record] = all.add(last[record], &lens.Step{Stamp: step.stamp}, anyField, 1, "", step.note)
			want[record] = append(want[record], step)
		}
		folded = min(folded+random.Uint64N(position-folded+10), position)
		dropped, wantedBytes := all.dropThrough(folded), 0
		for record := range want {
			last[record] = placeAfter(last[record], dropped)
			want[record] = slices.DeleteFunc(want[record], func(step noted) bool { return step.stamp.Position <= folded })
			var got []noted
			for _, place := range all.after(0, last[record]) {
				var step lens.Step
				_, note := all.read(place, &step)
				got, wantedBytes = append(got, noted{step.Stamp, note}), wantedBytes+len(note)
			}
			if !slices.Equal(got, want[record]) {
				t.Fatalf("after a fold through %d, record %d has %d steps, which are not its %d", folded, record, len(got), len(want[record]))
			}
		}
		if all.bytes > 2*wantedBytes+3*chunkBytes || len(all.sources) > len(all.links) {
			t.Fatalf("%d steps with %d bytes take %d, and have %d sources", len(all.links), wantedBytes, all.bytes, len(all.sources))
		}
	}
}
