package backup

import (
	"encoding/json"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
)

func TestFollowersOfTwoReleasesSeeNoErasureInEachOthersPoints(t *testing.T) {
	const marks = `{"crew":""}` // as release 0.2 writes them
	ours, theirs := contents{erasureMarks: newErasureMarks()}, contents{}
	ours.add(command.Item{Space: "crew"})
	var read struct{ Marks json.RawMessage }
	if must.Do(t, json.Unmarshal(must.Get(json.Marshal(ours)), &read)); string(read.Marks) != marks {
		t.Errorf("release 0.2 would read %s", read.Marks)
	}
	ours.Rewrites["crew"] = "which that release does not note"
	if must.Do(t, json.Unmarshal([]byte(`{"marks":`+marks+`}`), &theirs)); ours.erasedSince(theirs.erasureMarks) {
		t.Error("the upgrade looks like an erasure")
	}
}
