package wire

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/flate"
)

// inflateByLibrary returns what a stream holds, if it is sound, ends with the data and holds at most so many bytes.
func inflateByLibrary(data []byte, limit int64) (_ []byte, ok bool) {
	source := bytes.NewReader(data)
	out, err := io.ReadAll(io.LimitReader(flate.NewReader(source), limit+1))
	return out, err == nil && source.Len() == 0 && int64(len(out)) <= limit
}

// checkInflate reports whether the stream is sound.
func checkInflate(t *testing.T, data []byte) bool {
	t.Helper()
	want, isSound := inflateByLibrary(data, 1<<18)
	if len(want) > 1<<18 {
		return false
	}
	for size := max(len(want)-1, 0); size <= len(want)+1; size++ {
		got := make([]byte, size)
		if ok := inflate(got, string(data), math.MaxInt); ok != (isSound && size == len(want)) || ok && !bytes.Equal(got, want) {
			t.Fatalf("%x into %d bytes: inflated %t, and the library %t with %d bytes", data, size, ok, isSound, len(want))
		}
	}
	return isSound
}

// randomStream packs data that has repeats, and symbols so rare that their codes are long, in several blocks.
func randomStream(dice *rand.Rand) []byte {
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, dice.IntN(12)-2)
	var data []byte
	for range 1 + dice.IntN(3) {
		start, spread := len(data), math.Pow(2, 5*dice.Float64())
		for size := start + dice.IntN(1<<dice.IntN(17)); len(data) < size; {
			if data = append(data, byte(dice.ExpFloat64()*spread)); dice.IntN(16) == 0 {
				from := len(data) - 1 - dice.IntN(min(len(data), 1<<dice.IntN(16)))
				for i := range dice.IntN(1 << dice.IntN(10)) {
					data = append(data, data[from+i])
				}
			}
		}
		_, _ = w.Write(data[start:])
		if dice.IntN(2) == 0 {
			_ = w.Flush()
		}
	}
	_ = w.Close()
	return packed.Bytes()
}

func TestInflateAcceptsWhatTheLibraryDoes(t *testing.T) {
	dice, stillSound := rand.New(rand.NewPCG(1, 2)), 0
	for range 400 {
		data := randomStream(dice)
		if !checkInflate(t, data) || checkInflate(t, data[:len(data)-1]) || checkInflate(t, append(bytes.Clone(data), 0)) {
			t.Fatalf("%x is not sound, or is so with another length", data)
		}
		for range 20 {
			damaged := bytes.Clone(data)
			if damaged[dice.IntN(min(len(data), 1<<dice.IntN(12)))] ^= 1 << dice.IntN(8); checkInflate(t, damaged) {
				stillSound++
			}
		}
	}
	if stillSound < 400 {
		t.Errorf("only %d damaged streams were sound", stillSound)
	}
}

func FuzzInflate(f *testing.F) {
	for dice, n := rand.New(rand.NewPCG(3, 4)), 0; n < 40; {
		if data := randomStream(dice); len(data) < 400 {
			f.Add(data)
			n++
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) { checkInflate(t, data) })
}

func BenchmarkInflate(b *testing.B) {
	var text []byte
	for dice := rand.New(rand.NewPCG(5, 6)); len(text) < 40<<10; {
		text = fmt.Appendf(text, "%x %d Mill Lane;", dice.Uint32(), dice.IntN(240))
	}
	data := deflate(string(text), nil)
	b.Run("own", func(b *testing.B) {
		for b.SetBytes(int64(len(text))); b.Loop(); {
			inflate(text, data, math.MaxInt)
		}
	})
	b.Run("library", func(b *testing.B) {
		r := flate.NewReader(nil)
		for b.SetBytes(int64(len(text))); b.Loop(); {
			_ = r.(flate.Resetter).Reset(bytes.NewReader(bytesOf(data)), nil)
			_, _ = io.ReadFull(r, text)
		}
	})
}
