package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// These tests show bugs that are still open. See the known issues in the README.

// The job "between" has a photo from "first", moves, gives the photo on, and moves again. Nothing of it is then in another record's history.
func TestAnErasureIsNotRefusedForAnItemThatWasGivenOnBetweenTwoMoves(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	givenOnInALaterSpace(t, s, spaces)
	s.moveJob("between", spaces[1], spaces[2])
	if a := s.eraseJob(spaces[2], "between", ""); a.status != http.StatusOK {
		must.KnownBug(t, "the answer is %s", a.body)
	}
}

// The photo lives on with "last", which has never been in the space that keeps the edit.
func TestAnErasureKeepsARejectedEditToAnItemThatWasGivenOnInALaterSpace(t *testing.T) {
	t.Parallel()
	s, spaces := startWithPhotos(t), crews(t)
	givenOnInALaterSpace(t, s, spaces)
	s.desk("cleo", spaces[0]).send(2, op("update", "photos", "of-first", `{"url": 5, "caption": "Work"}`))
	s.get("/v1/spaces/" + spaces[0] + "/rejections").says("Work")
	s.eraseJob(spaces[1], "between", "").has(`{}`)
	isKept := strings.Contains(string(s.get("/v1/spaces/"+spaces[0]+"/rejections").body), "Work")
	s.eraseJob(spaces[1], "last", `{"reserve": true}`)
	s.eraseJob(spaces[0], "first", "").has(`{}`)
	s.get("/v1/spaces/" + spaces[0] + "/rejections").omits("Work")
	if !isKept {
		must.KnownBug(t, "the edit lost its values before its photo was erased")
	}
}
