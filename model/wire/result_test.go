package wire_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestOneWriterPacksShortAndLongResults(t *testing.T) {
	var w wire.ResultWriter
	codeOf := func(i int) lens.Code { return lens.Code(strings.Repeat(fmt.Sprintf("%04d", i), 256)) }
	var changes []*wire.Change
	for _, count := range []int{1000, 1, 127, 128, 700} {
		for i := range count {
			w.Add(&wire.Result{Index: i, Code: codeOf(count + i)})
		}
		changes = append(changes, &wire.Change{Edits: wire.MakeEdits(make([]string, count)...), Results: w.Take()})
	}
	for _, c := range changes {
		entries := entriesOf(t, c)
		if len(entries) == 0 || c.Results.Codec != wire.Zstd {
			t.Fatalf("%d results have the codec %d", len(entries), c.Results.Codec)
		}
		for i, e := range entries {
			if e.Code != codeOf(len(entries)+i) {
				t.Fatalf("result %d of %d is %.20q", i, len(entries), e.Code)
			}
		}
	}
}
