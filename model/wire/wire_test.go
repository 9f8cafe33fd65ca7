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
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var update = flag.Bool("update", false, "rewrite spec/protocol.json")

func raw(v any) value.Raw {
	encoded, err := value.Encode(v)
	if err != nil {
		panic(err)
	}
	return encoded
}

var (
	edit = wire.Edit{Seen: 300, Time: 1798761500000, Ops: []lens.Op{
		{Kind: lens.Create, Table: 4096, ID: "i1", Sets: []lens.Set{
			{Slot: 4097, Value: raw("Valve 4 🔧"), Base: value.MakeDiff(raw("Valve 12 🔧"), raw("Valve 4 🔧"))},
			{Slot: 4098, Value: raw(-1.25), Base: value.MakeDiff(raw(2), raw(-1.25))},
			{Slot: 8192, Value: raw([]any{nil, true, false, 300, -7, value.MaxSafeInt, map[string]any{"a": "b"}})},
		}},
		{Kind: lens.Delete, Table: 4096, ID: "i0", Sets: []lens.Set{}, Follows: lens.MakeFollows(lens.Followed{Seq: 3, Shown: true}, lens.Followed{Launch: 11, Seq: 200})},
	}}
	edits = wire.MakeEdits(string(edit.Append(nil)), "")
	// refusal holds the place of edit in a log, if it is rejected because its record was deleted.
	refusal = wire.Edit{Seen: 300, Ops: []lens.Op{{Kind: lens.Refuse, Table: 4096, ID: "i1", Refused: edit.Ops}}}

	ana    = lens.Stamp{Position: 7, Version: 1, Subject: "tech-1", Author: "ana", Launch: 12, Seq: 4, Time: 1798761500000}
	bo     = lens.Stamp{Position: 9, Version: 2, Subject: "office", Author: "bo", Seq: 1, Time: 1798761600000}
	record = lens.Record{Born: 7 * lens.MaxOps, Deleted: true, Deletion: bo, Cells: []lens.Cell{
		{Stamp: ana, Set: lens.Set{Slot: 4097, Value: raw("a")}},
		{Stamp: ana, Set: lens.Set{Slot: 4098, Value: raw(2)}, Reported: true},
		{
			Stamp: bo, Set: lens.Set{Slot: 8192, Value: raw(nil), Base: value.MakeDiff(raw(2), raw(nil))},
			Merge: &lens.Merge{Contested: []lens.Contest{{Slot: 4098, Rule: lens.Sum}}, Horizon: 3, With: ana},
		},
	}}
	conflicts = []lens.Conflict{
		{Table: 4096, ID: "i1", Lost: record.Cells[0], Won: record.Cells[2], Before: record.Cells[:2]},
		{Kind: lens.Refusal, Table: 4096, ID: "i1", Lost: lens.Cell{Stamp: bo}, Won: lens.Cell{Stamp: ana}, Work: edit.Ops, Seen: 5},
		{Kind: lens.Deletion, Table: 4096, ID: "i1", Won: lens.Cell{Stamp: bo}, Seen: 6, Follows: edit.Ops[1].Follows},
	}
)

// A page and a segment repeat themselves, so that they are worth packing.
var (
	page = wire.PackPage(wire.Key{Table: 4096, ID: "h"}, wire.LastKey, 9, []wire.KeyedRecord{
		{Key: wire.Key{Table: 4096, ID: "i1"}, Body: string(wire.AppendRecord(nil, &record))},
		{Key: wire.Key{Table: 4096, ID: "i2"}, Body: string(wire.AppendRecord(nil, &record))},
	})
	sealed  = strings.Repeat(string(wire.AppendFrame(nil, change)), 2)
	segment = &wire.Segment{Size: len(sealed), Frames: wire.PackToKeep(sealed)}
	change  = &wire.Change{
		Space: "n:c", Position: 301, Revision: 5, Time: 1798761600000, Subject: "tech-1",
		Author: "ana", Launch: 12, Seq: 4, Version: 2, Edits: edits,
	}
)

const fingerprint = "0123456789abcdef"

var (
	pushed = wire.Run{Space: "n:c", Launch: value.MaxSafeInt, Seq: 4, Version: 2, Fingerprint: fingerprint, Edits: edits}
	name   = wire.NameOf("abc")
	patch  = wire.Patches(wire.AppendPatch(nil, 0, ""))
)

var frames = []wire.Frame{
	&wire.Hello{
		Protocol: 3, Token: "t", Author: "ana", Version: 2, Fingerprint: fingerprint,
		Level: 1, Cluster: 77, Epoch: 99, Revision: 5, Home: "n:c",
	},
	&wire.Follow{Space: "n:c", Cursor: 300, Resume: "\x01\xff", Tail: true},
	&wire.Leave{Space: "n:c"},
	&wire.Push{Runs: []wire.Run{pushed}},
	&wire.Token{Token: "t2"},
	&wire.Sync{ID: 1},
	&wire.Rewind{Skip: true},
	&wire.Brief{Ticket: true},
	&wire.Drop{Name: name},
	&wire.Kept{Digests: []uint64{pushed.Digest()}},
	&wire.Cursor{Space: "n:c", Position: 300, Time: 7},
	&wire.Ping{},
	&wire.Begin{Name: name, Size: 3000, Offset: 1000, Holder: 5},
	&wire.Part{Data: "abc"},
	&wire.Holding{Name: name, Bytes: 1000},
	&wire.Welcome{Cluster: 77, Epoch: 99, Subject: "tech-1", ExpiresIn: 60_000, Node: 5},
	&wire.Catalog{Entry: `{"revision":6,"kind":"retire","number":1}`},
	change,
	segment,
	&wire.Snapshot{
		Space: "n:c", First: true, Total: 1, Cursor: 9, Marks: []wire.Mark{{Launch: 12, Next: 6}},
		Keep: true, Page: "page", Offset: 3, PageBytes: 7, Log: "log",
		Conflicts: conflicts,
	},
	&wire.CaughtUp{Space: "n:c", Cursor: 302},
	&wire.Verdicts{Wait: 250, Outcomes: []wire.Outcome{
		{Next: 6, Through: 302, Rejections: []wire.Rejection{{Seq: 5, Count: 1, Code: lens.TooLarge, Reason: "why"}}},
		{Status: wire.Gap, Next: 1},
	}},
	&wire.Denied{Space: "n:c", Reason: "why"},
	&wire.Synced{ID: 1},
	&wire.Pong{At: 1500},
	&wire.Behind{Space: "n:c", Head: 900},
	&wire.Echo{Space: "n:c", Position: 301, Revision: 5, Time: 1798761600000, Digest: pushed.Digest(), Patches: patch},
	&wire.ShortChange{Index: 3, Position: 303, Time: 1798761600000, Seq: 6, Edits: edits.Patched(patch)},
	&wire.Close{Cause: wire.Moved, Reason: "why", Wait: 10, URL: "https://b.example", Epoch: 99},
}

// since2 are the frames that gained a last field in protocol 2. Where it is zero it is left out.
var since2 = []wire.Frame{
	&wire.Hello{
		Protocol: 3, Token: "t", Author: "ana", Version: 2, Fingerprint: fingerprint,
		Level: 1, Cluster: 77, Epoch: 99, Revision: 5, Home: "n:c", Digest: value.MaxSafeInt, Pinned: true, Subject: "tech-1",
	},
	&wire.Follow{Space: "n:c", Cursor: 300, Time: 1798761600000},
	&wire.Snapshot{Space: "n:c", Cursor: 9, Time: 1798761600000},
}

// TestBytesHaveNotChanged fails when the encoding changes. Devices in tunnels cannot be told, so a
// change that is meant needs a new [wire.Protocol], with the old one still served.
func TestBytesHaveNotChanged(t *testing.T) {
	backlog := wire.MakeEdits(slices.Repeat([]string{string(edit.Append(nil)), "", string(refusal.Append(nil))}, 10)...).Pack()
	golden := map[string]string{
		"edit body":        hex.EncodeToString(edit.Append(nil)),
		"refusal body":     hex.EncodeToString(refusal.Append(nil)),
		"page":             hex.EncodeToString(page.Append(nil)),
		"edits in columns": hex.EncodeToString(backlog.Append(nil)),
		"record body":      hex.EncodeToString(wire.AppendRecord(nil, &record)),
	}
	named := wire.Edit{Ops: []lens.Op{{Kind: lens.Update, Table: 4096, ID: "i1",
		Meant: lens.Meant("").WithRecord(lens.Named{Identity: 77, New: true}).WithParent(4097, lens.Named{Identity: 1 << 40}).WithBefore(300)}}}
	golden["named edit body"] = hex.EncodeToString(named.Append(nil))
	golden["record body with aliases"] = hex.EncodeToString(wire.AppendRecord(nil, &lens.Record{Born: 7 * lens.MaxOps, Aliases: []uint64{77, 78}}))
	golden["remade record body"] = hex.EncodeToString(wire.AppendRecord(nil, &lens.Record{Born: 7 * lens.MaxOps, Aliases: []uint64{77}, Remade: 1}))
	for _, frame := range frames {
		golden[reflect.TypeOf(frame).Elem().Name()] = hex.EncodeToString(wire.AppendFrame(nil, frame))
	}
	for _, frame := range since2 {
		golden[reflect.TypeOf(frame).Elem().Name()+" 2"] = hex.EncodeToString(wire.AppendFrame(nil, frame))
	}
	got, _ := json.MarshalIndent(map[string]any{"protocol": wire.Protocol, "source": "model/wire/wire_test.go", "hex": golden},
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
	frames := slices.Concat(frames, since2)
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

func TestEditsAndRecordsComeBack(t *testing.T) {
	var e wire.Edit
	body := string(edit.Append(nil))
	if err := e.Decode(body); err != nil || e.Seen != edit.Seen || !reflect.DeepEqual(e.Ops, edit.Ops) {
		t.Errorf("got %+v, %v", e, err)
	}
	if n := testing.AllocsPerRun(10, func() { _ = e.Decode(body) }); n != 0 {
		t.Errorf("decoding into a used Edit allocates %v times", n)
	}
	var r lens.Record
	if err := wire.DecodeRecord(string(wire.AppendRecord(nil, &record)), &r); err != nil || !reflect.DeepEqual(r, record) {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestACellKeepsItsEarlierWritersAndItsShares(t *testing.T) {
	want := lens.Conflict{Table: 4096, ID: "i1", Won: record.Cells[0]}
	want.Won.Apart, want.Won.Reported = true, true
	want.Lost = lens.Cell{Stamp: bo, Set: record.Cells[0].Set, Merge: &lens.Merge{With: ana, Earlier: []lens.Stamp{bo, ana}},
		Shares: &lens.Shares{{Stamp: ana, Slot: 4097, Pieces: raw([]any{"a"})}, {Stamp: bo, Slot: 4097, Pieces: value.Null}}}
	var got lens.Conflict
	if wire.ReadConflict(&got, new(wire.NewReader(string(wire.AppendConflict(&want, nil))))); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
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
	f.Add(wire.AppendRecord(nil, &record))
	f.Fuzz(func(t *testing.T, data []byte) {
		if frame, _, err := wire.NextFrame(string(data)); err == nil {
			again, _, err := wire.NextFrame(string(wire.AppendFrame(nil, frame)))
			if err != nil || !reflect.DeepEqual(again, frame) {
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
		var e wire.Edit
		if e.Decode(string(data)) != nil {
			return
		}
		for _, op := range e.Ops {
			for _, set := range op.Sets {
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

func TestSeekFindsTheRejectionOfEachEdit(t *testing.T) {
	rejections := wire.Rejections{
		{Seq: 1, Count: 1, Reason: "passed over"}, {Seq: 3, Count: 2, Reason: "a"},
		{Seq: 5, Count: 1, Reason: "b"}, {Seq: 7, Count: 1, Reason: "c"},
	}
	got := ""
	for seq := uint64(2); seq <= 8; seq++ {
		if j := rejections.Seek(seq); j != nil {
			got += j.Reason
		} else {
			got += "."
		}
	}
	if want := ".aab.c."; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestOnlyADeviceOfThisProtocolIsToldWhichIDsWereTaken(t *testing.T) {
	for protocol, want := range map[uint32]int{wire.Protocol: 1, wire.PushOnlyProtocol: 0} {
		sent := &wire.Verdicts{Outcomes: []wire.Outcome{{Rejections: []wire.Rejection{
			{Code: lens.IDTaken},
			{Code: lens.PartlyApplied, Parts: []wire.RejectedPart{{Key: wire.Key{Table: 1, ID: "a"}, Code: lens.Forbidden}}},
			{Code: lens.IDTaken, Taken: []wire.Key{{Table: 1, ID: "b"}}},
		}}}}
		got, _, err := wire.NextFrame(string(wire.AppendFrame(nil, sent.For(protocol))))
		if err != nil || len(got.(*wire.Verdicts).Outcomes[0].Rejections[2].Taken) != want {
			t.Errorf("protocol %d got %+v, %v", protocol, got, err)
		}
	}
}
