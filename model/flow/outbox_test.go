package flow

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The two rings must stay in step while the outbox does not read the changes that it sends.
func TestChangesAreShortAgainAfterACrowd(t *testing.T) {
	const crowd, after = 3 * (maxMisses + unreadChanges) / 2, unreadChanges + 100
	var out Outbox
	var in Inbox
	isShort := false
	for i := range uint64(crowd + after) {
		writer := i
		if i >= crowd {
			writer = i % 3
		}
		sent := wire.Change{Space: "a:b", Position: i + 1, Subject: fmt.Sprint("user ", writer), Author: fmt.Sprint(writer), Writer: writer + 1, Seq: i + 1, Version: 1, Edits: wire.MakeEdits("")}
		out.Urgent(string(wire.AppendFrame(nil, &sent)))
		frame, _, err := wire.NextFrame(string(out.Next(nil, 0)))
		must.Do(t, err)
		var got wire.Change
		var short *wire.ShortChange
		if short, isShort = frame.(*wire.ShortChange); isShort {
			got = must.Get(in.Lengthen(short))
		} else {
			got = *frame.(*wire.Change)
			in.Remember(&got)
		}
		if got != sent {
			t.Fatalf("change %d arrived as %+v", i, got)
		}
	}
	if !isShort {
		t.Error("the last of three writers' changes was sent whole")
	}
}
