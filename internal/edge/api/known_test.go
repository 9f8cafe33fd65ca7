package api_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests show bugs that are still open. See the known issues in the README.

// A job gives its photo away, and an old app then adds another with the same id. That one is erased with the job (P16).
func TestAnErasureKeepsARejectedEditToAnEarlierItemOfItsRecordWithTheSameID(t *testing.T) {
	t.Parallel()
	s, spaces := startWithChosenIDs(t), crews(t)
	s.createJob(spaces[0], "erased", "p")
	s.createJob(spaces[0], "leaves")
	s.syncedDesk("ana", spaces[0]).send(2, invalidWorkOn("p"), give("p", "leaves")).verdicts("invalid", "applied")
	s.moveJob("leaves", spaces[0], spaces[1])
	s.syncedDesk("bo", spaces[0]).send(1, op("update", "jobs", "erased", `{"photos": [{"id": "p"}]}`)).verdicts("applied")
	s.eraseJob(spaces[0], "erased", "").has(`{}`)
	if !strings.Contains(string(s.get("/v1/spaces/"+spaces[0]+"/rejections").body), "Work on p") {
		must.KnownBug(t, "the edit is no longer kept")
	}
}
