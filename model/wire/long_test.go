package wire_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// longText returns a few megabytes that pack to about half.
func longText() string {
	dice, text := rand.New(rand.NewPCG(1, 1)), make([]byte, 3<<20+17)
	for i := range text {
		text[i] = "0123456789abcdef"[dice.IntN(16)]
	}
	return string(text)
}

func TestLongDataIsPackedWithRests(t *testing.T) {
	text, rests := longText(), 0
	packer := wire.Packer{Rest: func() { rests++ }}
	for _, data := range []string{text, strings.Repeat("ab", 5000), strings.Repeat("a", 1<<20)} { // an encoder is used again either way
		packed := packer.Pack(data)
		if got, err := packed.Unpack(len(data)); got != data || packed.Codec != wire.Zstd {
			t.Errorf("%d bytes have the codec %d, and unpack to %d: %v", len(data), packed.Codec, len(got), err)
		}
	}
	if rests < 24 {
		t.Errorf("it has rested %d times", rests)
	}
}

func TestLongResultsArePackedWithRests(t *testing.T) {
	text, _ := value.Encode(longText())
	rests := 0
	w := wire.ResultWriter{NewRest: func() func() { return func() { rests++ } }}
	for range 2 {
		rests = 0
		w.Add(&wire.Result{Effects: []lens.Effect{{Cells: []lens.Cell{{Set: lens.Set{Slot: 4098, Value: text}}}}}})
		var got value.Raw
		change := wire.Change{Results: <-w.TakeSoon().Done}
		if err := change.EachResult(func(r *wire.Result) { got = r.Effects[0].Cells[0].Value }); err != nil || got != text || rests < 24 {
			t.Errorf("after %d rests, it has %d of %d bytes: %v", rests, len(got), len(text), err)
		}
	}
}

func TestALongCopyIsWhole(t *testing.T) {
	if text := longText(); string(wire.AppendLong([]byte("a"), text)) != "a"+text {
		t.Error("it differs")
	}
}
