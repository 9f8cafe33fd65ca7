package flow

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

// A dozen would leave the shortest connection no time for an answer.
func TestABriefConnectionListsOnlyTheNewestUnfinishedFrames(t *testing.T) {
	var in Inbox
	for i := range 12 {
		if _, err := in.Begin(&wire.Begin{Name: wire.NameOf(fmt.Sprint(i)), Size: 100}); err != nil {
			t.Fatal(err)
		}
	}
	brief := in.Reconnect(true)
	if len(brief) != 2 || brief[1].(*wire.Holding).Name != wire.NameOf("11") || len(in.Reconnect(false)) != 12 {
		t.Errorf("it lists %v", brief)
	}
}
