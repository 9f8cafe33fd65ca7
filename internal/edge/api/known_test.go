package api_test

import (
	"net/http"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests show bugs that are still open. See the known issues in the README.

// The job "between" has a photo from "first", moves, and gives the photo on. Nothing of it is then in another record's history.
func TestAnErasureIsNotRefusedForAnItemThatWasGivenOnInALaterSpace(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	office, _ := photographed(t, s, spaces[0], "first", "between")
	office.send(2, give("of-first", "between")).verdicts("applied")
	s.moveJob("between", spaces[0], spaces[1])
	s.desk("bo", spaces[1]).send(2, op("create", "jobs", "last", `{}`), give("of-first", "last")).verdicts("applied", "applied")
	if a := s.eraseJob(spaces[1], "between", ""); a.status != http.StatusOK {
		must.KnownBug(t, "the answer is %s", a.body)
	}
}
