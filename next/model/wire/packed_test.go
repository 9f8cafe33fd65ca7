package wire_test

import (
	"errors"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

func TestPackedBytesComeBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := strings.Repeat(string(rapid.SliceOf(rapid.Byte()).Draw(t, "unit")), rapid.IntRange(0, 300).Draw(t, "times"))
		sent := wire.Pack(data)
		var got wire.Packed
		r := wire.NewReader(string(sent.Append(nil)))
		got.Read(&r)
		back, err := got.Unpack(len(data))
		if err = errors.Join(err, r.Done()); err != nil || back != data || len(sent.Data) > len(data) {
			t.Fatalf("%d bytes were packed into %d and came back as %d: %v", len(data), len(sent.Data), len(back), err)
		}
	})
}

func TestPackedBytesMustBeWhatTheyClaim(t *testing.T) {
	const size = 1 << 20
	honest := wire.Pack(strings.Repeat("a", size))
	for name, p := range map[string]wire.Packed{
		"over the limit":        wire.Pack(strings.Repeat("a", size+1)),
		"plain, over the limit": {Size: size + 1, Data: strings.Repeat("a", size+1)},
		"larger than stated":    {Codec: wire.Deflate, Size: 100, Data: honest.Data},
		"smaller than stated":   {Codec: wire.Deflate, Size: size, Data: wire.Pack(strings.Repeat("a", 999)).Data},
		"cut short":             {Codec: wire.Deflate, Size: size, Data: honest.Data[:len(honest.Data)-1]},
		"with more behind it":   {Codec: wire.Deflate, Size: size, Data: honest.Data + "x"},
	} {
		if _, err := p.Unpack(size); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
