package judge_test

import (
	"strings"
	"testing"
)

// After an amendment a record may move before it is repaired. Its sum is wrong by the new lens in both spaces, until the repair.
func TestARecordMustArriveAsItLeftAndAddUpInTheEnd(t *testing.T) {
	r := newWatchedTrial()
	ana := r.device("ana")
	r.send(ana, edit(ana, 2, "create", "pump", set{"title": "Pump", "priority": 1}), "")
	r.send(ana, edit(ana, 2, "update", "pump", set{"priority": 3}), "")
	r.spoil("pump", r.set("priority", 30))
	left := r.record("pump").Clone()
	if r.watcher.Arrived(r.Translator(), r.key("pump"), left, left); r.found != "" {
		t.Errorf("an unchanged arrival gives %q", r.found)
	}
	r.needFinding(t, "add up to 3")

	r.spoil("pump", r.set("city", "Hull"))
	if r.watcher.Arrived(r.Translator(), r.key("pump"), left, r.record("pump")); !strings.Contains(r.found, "the server did not change") {
		t.Errorf("a changed arrival gives %q", r.found)
	}
}
