package wire_test

import (
	"compress/flate"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func bodiesOf(e wire.Edits) (bodies []string) {
	for _, body := range e.All {
		bodies = append(bodies, body)
	}
	return bodies
}

func TestEditsComeBackFromPacking(t *testing.T) {
	number := rapid.Uint64Range(0, value.MaxSafeInt)
	sound := rapid.Custom(func(t *rapid.T) string {
		e := rapid.SampledFrom([]wire.Edit{edit, rareEdit, {}}).Draw(t, "edit")
		if e.Time, e.Ops = number.Draw(t, "time"), slices.Clone(e.Ops); len(e.Ops) > 0 {
			e.Ops[0].Seen.Cursor = lens.Cursor{Epoch: number.Draw(t, "epoch"), Position: number.Draw(t, "seen")}
		}
		return string(e.Append(nil))
	})
	rapid.Check(t, func(t *rapid.T) {
		bodies := rapid.SliceOfN(rapid.OneOf(sound, rapid.Just("")), 1, 80).Draw(t, "bodies")
		if rapid.Bool().Draw(t, "with junk") {
			bodies = append(bodies, "\xff"+rapid.String().Draw(t, "junk"))
		}
		sent := wire.MakeEdits(bodies...).Pack()
		var got wire.Edits
		r := wire.NewReader(string(sent.Append(nil)))
		got.Read(&r)
		if _, err := got.Vet(); err != nil || r.Done() != nil || !slices.Equal(bodiesOf(got), bodies) || got.Size() < wire.MakeEdits(bodies...).Size() {
			t.Fatalf("got %q in %d bytes", bodiesOf(got), got.Size())
		}
	})
}

// Columns fall back to rows when they cannot take a body apart, so this fails if they lag behind its format.
func TestABacklogIsSmallerInColumns(t *testing.T) {
	var rows []byte
	e := edit
	for i := range uint64(500) {
		e.Time += i * i * 7919 % 60_000
		e.Ops = slices.Clone(e.Ops)
		e.Ops[0].ID = fmt.Sprint("i", i*i%977)
		rows = wire.AppendString(rows, string(e.Append(nil)))
	}
	inColumns, inRows := wire.EditsOf(500, string(rows)).Pack().PackedSize(), len(wire.Pack(string(rows)).Data)
	if inColumns > inRows*9/10 {
		t.Errorf("it takes %d bytes, and %d in rows", inColumns, inRows)
	}
}

func TestDamagedEditsAreNeverTakenForEmpty(t *testing.T) {
	damaged := wire.EditsOf(3, edits.Joined())
	if damaged.Check() == nil || bodiesOf(damaged)[2] == "" {
		t.Errorf("got %q", bodiesOf(damaged))
	}
}

func TestEditsInNeedlesslyManyBlocksAreRefused(t *testing.T) {
	rows := wire.AppendString(nil, strings.Repeat("valve ", 10_000))
	for blockBytes, refused := range map[int]bool{100: true, 4000: false} {
		var out strings.Builder
		w, _ := flate.NewWriter(&out, flate.HuffmanOnly)
		for block := range slices.Chunk(rows, blockBytes) {
			_, _ = w.Write(block)
			_ = w.Flush()
		}
		_ = w.Close()
		var e wire.Edits
		r := wire.NewReader("\x01\x00" + string((&wire.Packed{Codec: wire.Deflate, Size: len(rows), Data: out.String()}).Append(nil)))
		e.Read(&r)
		if _, err := e.Vet(); e.Check() != nil || (err != nil) != refused {
			t.Errorf("in blocks of %d bytes: %v, %v", blockBytes, e.Check(), err)
		}
	}
}

// Columns have a directory, so they can pass a limit that the rows are within.
func TestEditsOfAnySizeCanBeUnpackedOnceTheyArePacked(t *testing.T) {
	for short := range 64 {
		text, _ := value.Encode(strings.Repeat("x", wire.MaxDeviceMessageBytes-short))
		e := wire.Edit{Ops: []lens.Op{{Address: lens.Address{Key: i0}, Writes: []lens.Write{{Set: lens.Set{Slot: 2, Value: text}}}}}}
		if err := wire.MakeEdits(string(e.Append(nil))).Pack().Check(); err != nil {
			t.Fatalf("with a value of %d bytes: %v", len(text), err)
		}
	}
}

func TestARunIsKeptWholeIfItIsSmallOncePacked(t *testing.T) {
	of := func(count int) wire.Edits {
		return wire.MakeEdits(slices.Repeat([]string{strings.Repeat("valve ", 1000)}, count)...)
	}
	if plain, packed, vast := of(40).Bounded(), of(40).Pack().Bounded(), of(50).Pack().Bounded(); plain || !packed || vast {
		t.Errorf("got %v, %v and %v", plain, packed, vast)
	}
}

func TestARepeatCopiesOnlyWhatItsEditsState(t *testing.T) {
	const first = "\x06\x05valve\x00"
	for name, c := range map[string]struct {
		values string
		layout int
		sound  bool
	}{
		"as stated":          {first + "\x09\x01\x06\x01\x01\x01h\x03\x04\x01\x00", 6, true},
		"more than stated":   {first + "\x09\x01\x06\x01\x01\x01h\x03\x04\x01\x00", 5, false},
		"less than stated":   {first + "\x09\x01\x06\x01\x01\x01h\x03\x04\x01\x00", 7, false},
		"past the end":       {first + "\x09\x01\x06\x01\x01\x01h\x05\x04\x01\x00", 6, false},
		"cut short":          {first + "\x09\x01\x06\x01\x01\x01h\x03\x04", 6, false},
		"with nothing ahead": {"\x09\x01\x06\x01\x01\x01h\x03\x04\x01\x00" + first, 6, false},
	} {
		columns := [19]string{strings.Repeat("\x00", 6), strings.Repeat("\x02\x00\x05\x00\x01\x10", 2), "\x01a\x01a", c.values}
		var data []byte
		for _, column := range columns {
			data = wire.AppendUint(data, len(column))
		}
		packed := wire.Packed{Data: string(data) + strings.Join(columns[:], "")}
		var e wire.Edits
		r := wire.NewReader(string(packed.Append([]byte{2, byte(c.layout)})))
		e.Read(&r)
		if _, err := e.Vet(); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		} else if c.sound && bodiesOf(e)[1] != strings.Replace(bodiesOf(e)[0], "valve", "halve", 1) {
			t.Errorf("%s: got %q", name, bodiesOf(e))
		}
	}
}
