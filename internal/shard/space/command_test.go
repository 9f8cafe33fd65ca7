package space

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A change here needs a new protocolVersion in package peer. One to a command also needs a new
// DiskFormat in package cluster, and the old bytes must still be read, since Raft logs hold them.
// So does a change to the verdict that a command gets.
func TestCommandsAndPullsChangeOnlyWithTheirNumbers(t *testing.T) {
	batch := Batch{Subject: "s", Author: "a", Caller: 1, Time: 2, Runs: []Run{{
		Space: "n:c", Launch: 3, Seq: 4, Version: 5, Edits: wire.MakeEdits(""), Digests: []uint64{6},
		Refused: []wire.Rejection{{Seq: 4, Count: 1, Code: "c", Reason: "r"}},
	}}}
	skipping := batch
	skipping.Skip = true
	pull := Pull{Space: "n:c", Subject: "s", Author: "a", Cursor: 1, Resume: "r", Tail: true, Lone: true, Time: 2}
	page := Pulled{Revision: 1, Head: 2, Forked: true, Cursor: 3, Resume: "r"}
	const plain = "01 00 0173 0161 01 02 01 036e3a63 03 04 05 0100000100 01 0401 0163 0172 00 00 00 01 0006"
	for want, got := range map[string][]byte{
		plain + " 00 00000000 0000 00 00 00 00 00 00":        batch.Command(),
		plain + " 01 00000000 0000 00 00 00 00 00 00":        skipping.Command(),
		"01 036e3a63 0173 0161 01 0172 00 01 01 02 00 00 00": pull.Query(),
		"01 02 01 03 0172 00 00 00 00000000":                 page.appendTo(nil),
	} {
		if fmt.Sprintf("%x", got) != strings.ReplaceAll(want, " ", "") {
			t.Errorf("%s is now %x", want, got)
		}
	}
}
