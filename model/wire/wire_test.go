package wire_test

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var update = flag.Bool("update", false, "rewrite spec/protocol.json")

// TestBytesHaveNotChanged fails when the encoding changes. Devices in tunnels cannot be told, so it may only grow.
func TestBytesHaveNotChanged(t *testing.T) {
	backlog := wire.MakeEdits(slices.Repeat([]string{string(edit.Append(nil)), "", string(rareEdit.Append(nil))}, 10)...).Pack()
	golden := map[string]string{
		"edit body":          hex.EncodeToString(edit.Append(nil)),
		"rare edit body":     hex.EncodeToString(rareEdit.Append(nil)),
		"page":               hex.EncodeToString(page.Append(nil)),
		"edits in columns":   hex.EncodeToString(backlog.Append(nil)),
		"record body":        hex.EncodeToString(wire.AppendRecord(nil, &record)),
		"raised record body": hex.EncodeToString(wire.AppendRecord(nil, &lens.Record{Born: 9*lens.MaxOps + 1, FirstBorn: 7 * lens.MaxOps})),
		"woven push":         hex.EncodeToString(wire.AppendFrame(nil, wovenPush())),
		"server's change":    hex.EncodeToString(ownChange().AppendFrame(nil)),
	}
	for _, frame := range frames {
		golden[reflect.TypeOf(frame).Elem().Name()] = hex.EncodeToString(wire.AppendFrame(nil, frame))
	}
	got, _ := json.MarshalIndent(map[string]any{"protocol": wire.Protocol, "source": "model/wire/examples_test.go", "hex": golden},
		"", "  ")
	const path = "../../spec/protocol.json"
	if *update {
		if err := os.WriteFile(path, append(got, '\n'), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if want, _ := os.ReadFile(path); string(got) != strings.TrimSpace(string(want)) {
		t.Fatalf("the encoding is no longer that of %s:\n%s", path, got)
	}
}

func TestFramesComeBackFromOneMessage(t *testing.T) {
	var message []byte
	for _, frame := range frames {
		message = wire.AppendFrame(message, frame)
	}
	rest := string(message)
	for _, want := range frames {
		got, after, err := wire.NextFrame(rest)
		if rest = after; err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestAFrameCutShortIsMalformed(t *testing.T) {
	for _, frame := range frames {
		encoded := string(wire.AppendFrame(nil, frame))
		for n := range len(encoded) {
			if _, _, err := wire.NextFrame(encoded[:n]); !errors.Is(err, wire.ErrMalformed) {
				t.Fatalf("%d bytes of %T: %v", n, frame, err)
			}
		}
	}
}

func TestFramesAndFieldsOfLaterReleasesAreIgnored(t *testing.T) {
	for _, want := range frames {
		switch want.(type) {
		case *wire.Part, *wire.Segment: // their last fields run to their ends
			continue
		}
		r := wire.NewReader(string(wire.AppendFrame(nil, want)))
		longer := wire.AppendString(wire.AppendUint(nil, r.Uint()), r.Text()+"\x07new")
		unknown, rest, err := wire.NextFrame("\x3c\x02ab" + string(longer))
		if _, ok := unknown.(*wire.Unknown); !ok || err != nil {
			t.Fatalf("got %+v, %v", unknown, err)
		}
		if got, _, err := wire.NextFrame(rest); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestDetailsOfLaterReleasesAreKept(t *testing.T) {
	const extra = "\x63\x03new"
	op := rareEdit.Ops[0]
	op.Extra = extra
	if got := wire.CloneOp(&op); !reflect.DeepEqual(got, op) {
		t.Errorf("got %+v", got)
	}
	later := lens.Effect{Kind: 200, Extra: extra, Opened: []lens.Conflict{{Kind: 100, Extra: extra}}}
	if got := entriesOf(t, new(wire.OwnChange(later))); !reflect.DeepEqual(got[0].Effects, []lens.Effect{later}) {
		t.Errorf("got %+v", got)
	}
}

func TestTheHelloOfRelease01SaysWhoMustUpgrade(t *testing.T) {
	hello, _ := hex.DecodeString("0127070174" + "03616e61" + "02" + "1030313233343536373839616263646566" + "014d6305036e3a6300" + "0374656d")
	hello[1] = byte(len(hello) - 2)
	got, _, err := wire.NextDeviceFrame(string(hello))
	if h, ok := got.(*wire.Hello); err != nil || !ok || h.Protocol != 7 || h.Author != "ana" || h.Version != 2 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestEditsAndRecordsComeBack(t *testing.T) {
	var e wire.Edit
	for _, want := range []wire.Edit{rareEdit, edit} {
		if err := e.Decode(string(want.Append(nil))); err != nil || e.Time != want.Time || !reflect.DeepEqual(e.Ops, want.Ops) {
			t.Errorf("got %+v, %v", e, err)
		}
	}
	body := string(edit.Append(nil))
	if n := testing.AllocsPerRun(10, func() { _ = e.Decode(body) }); n != 0 {
		t.Errorf("decoding into a used Edit allocates %v times", n)
	}
	var r lens.Record
	if err := wire.DecodeRecord(string(wire.AppendRecord(nil, &record)), &r); err != nil || !reflect.DeepEqual(r, record) {
		t.Errorf("got %+v, %v", r, err)
	}
	got, err := wire.UnpackConflicts(packedConflicts())
	if err != nil || len(got) != 2 || got[1].Record != i1 || !reflect.DeepEqual(got[1].Conflict, conflicts[1]) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func entriesOf(t *testing.T, c *wire.Change) (entries []wire.Entry) {
	t.Helper()
	err := c.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
		kept := wire.Entry{Stamp: e.Stamp, Result: e.Result}
		kept.Effects = append([]lens.Effect(nil), e.Effects...)
		for i := range e.Ops {
			kept.Ops = append(kept.Ops, wire.CloneOp(&e.Ops[i]))
		}
		entries = append(entries, kept)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return entries
}

func TestAChangeGivesEachEditWithItsResult(t *testing.T) {
	got := entriesOf(t, change)
	if len(got) != 2 || !reflect.DeepEqual(got[0].Ops, edit.Ops) || !reflect.DeepEqual([]wire.Result{got[0].Result, got[1].Result}, results) {
		t.Fatalf("got %+v", got)
	}
	if s := got[1].Stamp; s.Position != 302 || s.Op != (lens.OpKey{Writer: 12, Seq: 5}) || s.Time != change.Time || got[0].Stamp.Time != edit.Time {
		t.Errorf("got the stamp %+v", s)
	}
	if got := entriesOf(t, ownChange()); !reflect.DeepEqual(got[0].Effects, ownEffects) {
		t.Errorf("got %+v", got)
	}
}

func TestAChangeThatIsCutKeepsEachResultWithItsEdit(t *testing.T) {
	for position, cut := range map[uint64]int{297: 0, 299: 0, 300: 0, 301: 1} {
		c := *change
		if err := c.CutThrough(position); err != nil || c.Previous() != position {
			t.Fatalf("cut through %d, it follows %d: %v", position, c.Previous(), err)
		}
		want := entriesOf(t, change)[cut:]
		for i := range want {
			want[i].Index = i
		}
		if got := entriesOf(t, &c); !reflect.DeepEqual(got, want) {
			t.Errorf("cut through %d, it has %+v", position, got)
		}
	}
}

func TestARejectedEditNeedNotBeSound(t *testing.T) {
	c := wire.Change{Edits: wire.MakeEdits(string(edit.Append(nil)), "\xff"), Results: wire.PackResults(wire.Result{Index: 1, Code: lens.Invalid})}
	if got := entriesOf(t, &c); len(got[0].Ops) != 2 || got[0].Code != "" || got[1].Ops != nil {
		t.Errorf("got %+v", got)
	}
	for _, index := range []int{0, 2} {
		c.Results = wire.PackResults(wire.Result{Index: index, Code: lens.Invalid})
		if c.Each(nil, new(wire.Entry), func(*wire.Entry) error { return nil }) == nil {
			t.Errorf("with a result for edit %d there is no error", index)
		}
	}
}

func TestVerdictsOnConsecutiveEditsAreJoined(t *testing.T) {
	at := func(position uint64) lens.Cursor { return lens.Cursor{Epoch: 1, Position: position} }
	each := []wire.Verdict{
		{Seq: 1, Count: 1, At: at(10)}, {Seq: 2, Count: 1, At: at(11)}, {Seq: 3, Count: 1, At: at(13)},
		{Seq: 4, Count: 1, At: at(14), Stray: true}, {Seq: 5, Count: 1, Code: lens.Forbidden}, {Seq: 6, Count: 1, Code: lens.Forbidden},
	}
	var o wire.Outcome
	for _, v := range each {
		o.Verdicts = wire.AddVerdict(o.Verdicts, v)
	}
	if got := slices.Collect(o.Each); len(o.Verdicts) != 4 || o.Through() != 14 || !reflect.DeepEqual(got, each) {
		t.Errorf("got %+v", o)
	}
}

func TestSpaceNames(t *testing.T) {
	for name, ok := range map[string]bool{
		"north:crew-12": true, "a:b:c": true, "user:ana@example.com": true,
		"north": false, ":a": false, "a:": false, "a:b/c": false, "a:\x00": false, "a:*": false,
		"a:" + strings.Repeat("b", wire.MaxSpaceBytes): false,
	} {
		if err := wire.CheckSpace(name); (err == nil) != ok {
			t.Errorf("%q: %v", name, err)
		}
	}
}

// FuzzDecode checks that no bytes crash a decoder, and that whatever decodes survives a round trip.
func FuzzDecode(f *testing.F) {
	for _, frame := range frames {
		f.Add(wire.AppendFrame(nil, frame))
	}
	f.Add(edit.Append(nil))
	f.Add(rareEdit.Append(nil))
	f.Add([]byte(change.Results.Data))
	f.Add(wire.AppendRecord(nil, &record))
	f.Fuzz(func(t *testing.T, data []byte) {
		if frame, _, err := wire.NextFrame(string(data)); err == nil {
			again, _, err := wire.NextFrame(string(wire.AppendFrame(nil, frame)))
			if _, isUnknown := frame.(*wire.Unknown); !isUnknown && (err != nil || !reflect.DeepEqual(again, frame)) {
				t.Fatalf("%+v came back as %+v, %v", frame, again, err)
			}
		}
		var batch wire.Edits
		r := wire.NewReader(string(data))
		batch.Read(&r)
		if plain, err := batch.Unpack(); err == nil && plain.Size() > batch.Size() {
			t.Fatalf("edits of at most %d bytes have %d", batch.Size(), plain.Size())
		}
		_ = wire.DecodeRecord(string(data), new(lens.Record))
		unchecked := wire.Page{Through: wire.LastKey, Count: len(data) / 16, Records: wire.Packed{Size: len(data), Data: string(data)}}
		_, _ = unchecked.Unpack()
		decided := wire.Change{Edits: edits, Results: unchecked.Records}
		_ = decided.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
			for step := range e.Steps() {
				lens.Install(record.Clone(), step)
			}
			return nil
		})
		var e wire.Edit
		if e.Decode(string(data)) != nil {
			return
		}
		for _, op := range e.Ops {
			if clone := wire.CloneOp(&op); !reflect.DeepEqual(clone, op) {
				t.Fatalf("%+v came back as %+v", op, clone)
			}
			for _, set := range op.Writes {
				if set.Value.Check() != nil {
					continue
				}
				if v := set.Value.Decode(); !reflect.DeepEqual(raw(v).Decode(), v) {
					t.Fatalf("%v did not come back", v)
				}
			}
		}
	})
}
