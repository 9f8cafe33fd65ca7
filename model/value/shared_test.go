package value_test

import (
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/value"
)

// loose returns the bytes of a value as a careless device might write them: with keys in any order or twice, and with numbers too long.
func loose(random *rand.Rand, depth int) []byte {
	number := func(b []byte, n int) []byte {
		if b = binary.AppendUvarint(b, uint64(n)); random.IntN(20) == 0 {
			b[len(b)-1] |= 0x80
			return append(b, 0)
		}
		return b
	}
	text := func(b []byte) []byte {
		s := []string{"", "a", "b", "seal", strings.Repeat("é", 70)}[random.IntN(5)]
		return append(number(b, len(s)), s...)
	}
	tags := []value.Tag{value.TagNull, value.TagTrue, value.TagUint, value.TagNegative, value.TagString, value.TagArray, value.TagObject, value.TagObject}
	tag := tags[random.IntN(len(tags)-3*(depth/3))]
	switch b := []byte{byte(tag)}; tag {
	case value.TagUint, value.TagNegative:
		return number(b, 1+random.IntN(300))
	case value.TagString:
		return text(b)
	case value.TagArray, value.TagObject:
		count := random.IntN(4)
		for b = number(b, count); count > 0; count-- {
			if tag == value.TagObject {
				b = text(b)
			}
			b = append(b, loose(random, depth+1)...)
		}
		return b
	default:
		return b
	}
}

func TestAValueIsCanonicalIfEncodingGivesItsBytes(t *testing.T) {
	answers := map[bool]int{}
	for seed := range uint64(20000) {
		raw := value.Raw(loose(rand.New(rand.NewPCG(seed, 0)), 0))
		again, err := value.Encode(raw.Decode())
		if answers[again == raw]++; raw.Check() != nil || err != nil || raw.IsCanonical() != (again == raw) {
			t.Fatalf("seed %d: %q is encoded as %q (%v, %v)", seed, raw, again, raw.Check(), err)
		}
		for end := range len(raw) {
			if value.Size(string(raw[:end])) != 0 {
				t.Fatalf("seed %d: the first %d bytes of %q have a size", seed, end, raw)
			}
		}
	}
	if min(answers[true], answers[false]) < 1000 {
		t.Errorf("the answers were %v", answers)
	}
}

func TestArraysThatShareItemsDecodeAsTheyDoAlone(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var shared value.Shared
		var items [][]byte
		var got, want []any
		for range 30 {
			at := random.IntN(len(items) + 1)
			items = slices.Delete(items, at, min(at+random.IntN(2), len(items)))
			for range random.IntN(3) {
				items = slices.Insert(items, at, loose(random, 1))
			}
			raw := value.Raw(append([]byte{byte(value.TagArray), byte(len(items))}, slices.Concat(items...)...))
			got, want = append(got, shared.Decode(raw)), append(want, raw.Decode())
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}

func TestBytesEncodeAValueIfEncodeGivesThem(t *testing.T) {
	random, equal := rand.New(rand.NewPCG(1, 0)), 0
	for range 20_000 {
		v := value.Raw(loose(random, 2)).Decode()
		own, _ := value.Encode(v)
		raw, _ := value.Encode(value.Raw(loose(random, 2)).Decode())
		if raw.Encodes(v) != (raw == own) || !own.Encodes(v) {
			t.Fatalf("%q and %v", raw, v)
		} else if raw == own {
			equal++
		}
	}
	if equal < 100 {
		t.Errorf("only %d were equal", equal)
	}
}
