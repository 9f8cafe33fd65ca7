package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests show bugs that are still open. See the known issues in the README.

func TestAnErasureIsNotRefusedForAnItemOfALaterNamesake(t *testing.T) {
	t.Parallel()
	s, spaces := withANamesake(t, false)
	if got := s.eraseJob(spaces[1], "j", ""); got.status != http.StatusOK {
		must.KnownBug(t, "the answer is %s", got.body)
	}
}

// An old app has given the photos of two jobs the same id. One job has left with its photo, and the other is erased (P16).
func TestAnErasureKeepsARejectedEditToAnotherRecordsItemWithTheSameID(t *testing.T) {
	t.Parallel()
	s, spaces := startWithChosenIDs(t), crews(t)
	s.createJob(spaces[0], "leaves", "p")
	s.syncedDesk("ana", spaces[0]).send(2, invalidWorkOn("p")).verdicts("invalid")
	s.moveJob("leaves", spaces[0], spaces[1])
	s.createJob(spaces[0], "erased", "p")
	s.eraseJob(spaces[0], "erased", "").has(`{}`)
	if !strings.Contains(string(s.get("/v1/spaces/"+spaces[0]+"/rejections").body), "Work on p") {
		must.KnownBug(t, "the edit is no longer kept")
	}
}
