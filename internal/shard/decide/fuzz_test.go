package decide

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// What one node asks of another, what that answers, and a kept edit may all be refused. None may cause a panic.
func FuzzMessages(f *testing.F) {
	verdict := wire.Verdict{Seq: 1, Count: 1, Code: lens.Parted, Space: "b:crew"}
	run := Run{Run: wire.Run{Space: "a:crew", Writer: 1, Seq: 2, Version: 1, Edits: wire.MakeEdits("x")}, Before: &verdict, Redo: &Redo{Decided: &verdict}}
	named := []lens.Address{{Key: lens.Key{Table: 4096, ID: "j"}, Home: "a:crew"}}
	f.Add((&Request{Runs: []Run{run}, Visit: &Visit{Space: "b:crew", Named: named}}).Encode())
	f.Add((&Reply{Outcomes: []wire.Outcome{{Verdicts: []wire.Verdict{verdict}}}, Search: Search{Named: named}}).encode())
	f.Add((&Kept{Position: 1, Code: lens.Invalid, Body: "x"}).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if q := new(Request); q.decode(encoded) == nil {
			must.Do(t, new(Request).decode(q.Encode()))
		}
		if reply, err := DecodeReply(encoded); err == nil {
			must.Get(DecodeReply(reply.encode()))
		}
		new(Kept).Read(new(wire.NewReader(string(encoded))))
	})
}
