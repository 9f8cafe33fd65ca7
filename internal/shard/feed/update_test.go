package feed_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/feed"
)

// A device that has followed an empty space may hear of its first changes only by their head. It must then be sent the log.
func TestAHeadAloneDoesNotContinueAnEmptyLog(t *testing.T) {
	if (feed.Update{Head: 4}).Continues(0) {
		t.Error("a feed at position 0 would move to the head without any change")
	}
	if first := (feed.Update{Head: 4, Frame: "a change"}); !first.Continues(0) || first.Continues(1) {
		t.Error("the first change continues position 0, and no other")
	}
}
