package wire_test

import (
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These examples set every field. Their bytes are in spec/protocol.json, which the TypeScript SDK is tested against too.

func raw(v any) value.Raw {
	encoded, err := value.Encode(v)
	if err != nil {
		panic(err)
	}
	return encoded
}

func set(slot schema.Slot, v any) lens.Set { return lens.Set{Slot: slot, Value: raw(v)} }

func write(slot schema.Slot, base, v any) lens.Write {
	return lens.Write{Set: set(slot, v), Base: value.MakeDiff(raw(base), raw(v))}
}

var (
	i0, i1  = lens.Key{Table: 4096, ID: "i0"}, lens.Key{Table: 4096, ID: "i1"}
	seen    = lens.Cursor{Epoch: 99, Position: 300}
	earlier = lens.OpKey{Writer: 11, Seq: 200, Index: 1}

	edit = wire.Edit{Time: 1798761500000, Ops: []lens.Op{
		{Address: lens.Address{Key: i1}, Seen: lens.Sight{Cursor: seen}, Writes: []lens.Write{
			write(4097, "Valve 12 🔧", "Valve 4 🔧"),
			write(4098, 2, -1.25),
			{Set: set(8192, []any{nil, true, false, 300, -7, value.MaxSafeInt, map[string]any{"a": "b"}})},
		}},
		{
			Address: lens.Address{Key: i0}, Writes: []lens.Write{write(lens.DeletedSlot, false, true)},
			Seen: lens.Sight{Cursor: seen, Mine: []lens.Numbered{{Writer: 11, Seq: 200}, {Writer: 13, Seq: 1}}},
		},
	}}
	rareEdit = wire.Edit{Ops: []lens.Op{
		{
			Address: lens.Address{Key: i1, Home: "n:d"}, Create: true, WholeCopy: true, Program: true, Through: 8193, Confirmed: seen,
			Writes: []lens.Write{
				{Set: set(4097, 5), Fill: true},
				{Set: set(4098, 7), Base: value.MakeDiff(raw(2), raw(7)), Increment: true},
				{Set: set(4099, []any{map[string]any{"$id": "i1~a"}}), Items: &lens.ItemNotes{Guessed: []string{"i1~a"}, Returned: []string{"i1~b"}, Presumed: []string{"i1~c"}}},
			},
			Seen: lens.Sight{Cursor: seen, Except: []lens.Exception{
				{Record: i0, Slot: 4099, Cursor: lens.Cursor{Epoch: 98, Position: 7}},
				{Slot: 4098, NoCursor: true},
			}},
			Needs:   earlier,
			Parents: []lens.Parent{{Slot: 4100, Address: lens.Address{Key: i0, Home: "n:e"}, Needs: earlier}},
			Again:   &lens.Again{Key: earlier, First: seen, Former: []lens.Cursor{seen}, Rejected: lens.Forbidden},
		},
		{Address: lens.Address{Key: i1}, Move: &lens.ItemMove{
			Slot: 4099, Item: "i1~a", Value: raw(map[string]any{"$id": "i1~a"}),
			To: lens.Address{Key: i0, Home: "n:e"}, ToNeeds: earlier, Order: []string{"i0~c", "i1~a"},
		}},
		{Address: lens.Address{Key: i1}, Settle: &lens.Settlement{Conflict: conflicts[1].ID(), Digest: 7, Lost: true, In: lens.Address{Key: i0}}},
	}}
	edits = wire.MakeEdits(string(edit.Append(nil)), "")

	ana = lens.Stamp{Epoch: 99, Position: 7, Version: 1, Subject: "tech-1", Author: "ana", Op: lens.OpKey{Writer: 12, Seq: 4}, Time: 1798761500000}
	bo  = lens.Stamp{Epoch: 99, Position: 9, Version: 2, Subject: "office", Author: "bo", Op: earlier, Time: 1798761600000}

	record = lens.Record{Home: "n:d", Born: 7 * lens.MaxOps, Arrived: 20, Frozen: 30, Cells: []lens.Cell{
		{Stamp: ana, Set: set(4097, "a")},
		{Stamp: ana, Set: set(4098, 2), Fill: true},
		{Stamp: bo, Set: set(4101, "x"), Wide: &lens.Wide{
			Sets:         []lens.Set{set(8192, nil)},
			Untranslated: []lens.Failure{{Slot: 8192, Offer: []lens.Set{set(4101, "x")}}},
		}},
	}}
	conflicts = []lens.Conflict{
		{Lost: lens.Side{Stamp: ana, Sets: []lens.Set{set(4097, "a")}}, Won: lens.Side{Stamp: bo, Sets: []lens.Set{set(4097, "b")}}},
		{Kind: lens.Hidden, Item: "i1~a", Below: i0, Lost: lens.Side{Stamp: bo, Omitted: true}},
	}

	results = []wire.Result{
		{Effects: []lens.Effect{
			{Omitted: []schema.Slot{4098}, Overwrote: []schema.Slot{4097}, Cells: []lens.Cell{{Set: set(4098, 3)}}},
			{Record: lens.Address{Key: i0}, Opened: conflicts, Closed: []lens.ConflictID{conflicts[0].ID()}},
			{Kind: lens.Skip, Op: 1},
		}},
		{Index: 1, Code: lens.TooLarge},
	}
	change = &wire.Change{
		Space: "n:c", Position: 301, Skipped: 3, Epoch: 99, Revision: 5, Time: 1798761600000, Subject: "tech-1",
		Author: "ana", Writer: 12, Seq: 4, Version: 2, Edits: edits, Results: wire.PackResults(results...), Via: "n:d",
	}
	ownEffects = []lens.Effect{
		{Kind: lens.Put, Record: lens.Address{Key: i1}, Space: "n:d", Whole: &lens.Record{Born: record.Born, Cells: record.Cells, Conflicts: conflicts}},
		{Kind: lens.Erase, Record: lens.Address{Key: i0, Home: "n:e"}},
	}
)

func ownChange() *wire.Change {
	c := wire.OwnChange(ownEffects...)
	c.Space, c.Position, c.Epoch = "n:c", 303, 99
	return &c
}

func packedConflicts() wire.Packed {
	var b []byte
	for _, c := range conflicts {
		b = (&wire.KeyedConflict{Record: i1, Conflict: c}).Append(b)
	}
	return wire.Packed{Size: len(b), Data: string(b)}
}

// A page and a segment repeat themselves, so that they are worth packing.
var (
	page = wire.PackPage(lens.Key{Table: 4096, ID: "h"}, wire.LastKey, 9, []wire.KeyedRecord{
		{Key: i0, Body: string(wire.AppendRecord(nil, &record))},
		{Key: i1, Body: string(wire.AppendRecord(nil, &record))},
	})
	sealed  = strings.Repeat(string(wire.AppendFrame(nil, change)), 2)
	segment = &wire.Segment{Size: len(sealed), Frames: wire.PackToKeep(sealed)}
)

const fingerprint = "0123456789abcdef"

var (
	pushed = wire.Run{Space: "n:c", Writer: value.MaxSafeInt, Seq: 4, Version: 2, Fingerprint: fingerprint, Edits: edits}
	name   = wire.NameOf("abc")
)

var frames = []wire.Frame{
	&wire.Hello{
		Protocol: wire.Protocol, Token: "t", Author: "ana", Version: 2, Fingerprint: fingerprint, Level: 1, Cluster: 77, Epoch: 99,
		Revision: 5, Home: "n:c", Digest: value.MaxSafeInt, Pinned: true, Subject: "tech-1", SDK: "js/0.2.0", Can: 5,
	},
	&wire.Follow{Space: "n:c", Cursor: 300, Resume: "\x01\xff", Tail: true, Time: 1798761600000},
	&wire.Leave{Space: "n:c"},
	&wire.Push{Runs: []wire.Run{pushed}},
	&wire.Token{Token: "t2"},
	&wire.Sync{ID: 1, Spaces: []string{"n:c"}},
	&wire.Rewind{},
	&wire.Brief{Ticket: true},
	&wire.Report{
		Synced: true, Took: 1500, Pending: wire.Tally{Count: 600, Age: 86400}, Rejected: wire.Tally{Count: 1, Age: 2},
		Files: wire.Tally{Count: 3, Age: 4}, OthersPending: wire.Tally{Count: 5, Age: 6}, OthersFiles: wire.Tally{Count: 7, Age: 8},
	},
	&wire.Drop{Name: name},
	&wire.Kept{Digests: []uint64{pushed.Digest()}},
	&wire.Cursor{Space: "n:c", Position: 300, Time: 7},
	&wire.Ping{},
	&wire.Begin{Name: name, Size: 3000, Offset: 1000, Holder: 5},
	&wire.Part{Data: "abc"},
	&wire.Holding{Name: name, Bytes: 1000},
	&wire.Questions{Questions: []wire.Erased{{ID: 1, Space: "n:c", Records: []lens.Address{{Key: i0, Home: "n:e"}}}, {ID: 2, Space: "n:d"}}},
	&wire.Erased{ID: 3, Space: "n:c", Records: []lens.Address{{Key: i0, Home: "n:e"}}, Last: 40},
	&wire.Welcome{Cluster: 77, Epoch: 99, Subject: "tech-1", ExpiresIn: 60_000, Node: 5, Can: 3, Refusal: "too old"},
	&wire.Catalog{Entry: `{"revision":6,"kind":"retire","number":1}`},
	change,
	segment,
	&wire.Snapshot{
		Space: "n:c", First: true, Keep: true, Total: 1, Page: "page", Offset: 3, PageBytes: 7, Log: "log", Cursor: 9,
		Through: i1, Conflicts: packedConflicts(), Resume: "\x01\xff", Time: 1798761600000,
	},
	&wire.CaughtUp{Space: "n:c", Cursor: 302, Moving: true},
	&wire.Verdicts{Wait: 250, Outcomes: []wire.Outcome{
		{Next: 8, Verdicts: []wire.Verdict{
			{Seq: 4, Count: 2, At: seen},
			{Seq: 6, Count: 1, Code: lens.TooLarge, Reason: "why"},
			{Seq: 7, Count: 1, At: seen, Space: "n:d", Stray: true, Earlier: []lens.Cursor{{}, seen}},
		}},
		{Status: wire.Unpublished},
	}},
	&wire.Denied{Space: "n:c", Reason: "why"},
	&wire.Synced{ID: 1, Early: true},
	&wire.Pace{Quiet: 2000, Spread: 5000, Spare: "https://b.example"},
	&wire.Pong{At: 1500},
	&wire.Behind{Space: "n:c", Head: 900, Moving: true},
	&wire.Echo{Space: "n:c", Position: 301, Revision: 5, Time: 1798761600000, Digest: pushed.Digest(), Results: change.Results},
	&wire.ShortChange{Index: 3, Position: 303, Time: 1798761600000, Seq: 6, Edits: edits, Results: change.Results},
	&wire.Close{Cause: wire.Moved, Reason: "why", Wait: 10, URL: "https://b.example", Epoch: 99},
}
