package judge_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// raceOnJoinedFields has Ana and Bo each change the title, which a later version has joined with the location and cut up again.
func raceOnJoinedFields(t *testing.T) *trial {
	dir := t.TempDir()
	joins := "version: 7\nsteps:\n  - {merge: inspections, from: [title, location], into: label, separator: ' at '}\n" +
		"  - {split: inspections.label, into: [head, tail], separator: ': '}\n"
	must.Do(t, os.WriteFile(filepath.Join(dir, "7.yaml"), []byte(joins), 0o600))
	r := newTrial(dir)
	office := r.device("office")
	edit(office, 2, "create", "pump", set{"title": "Pump", "location": "York"})
	office.Sync()
	ana, bo := r.device("ana"), r.device("bo")
	edit(ana, 2, "update", "pump", set{"title": "Valve"})
	ana.Sync()
	edit(bo, 2, "update", "pump", set{"title": "Tap"})
	bo.Sync()
	return r
}

func TestARaceThatNoNarrowRuleCoversIsStillJudged(t *testing.T) {
	if found, tally := raceOnJoinedFields(t).judge(); len(found) > 0 || tally.Others != 1 {
		t.Fatalf("found %q, in %v", found, tally)
	}
	for lost, plant := range map[string]func(*trial){
		"Valve": func(r *trial) { r.record("pump").Conflicts = nil },
		"Tap":   func(r *trial) { r.spoil("pump", r.set("title", "Valve")) },
	} {
		r := raceOnJoinedFields(t)
		plant(r)
		if found, _ := r.judge(); len(found) != 1 || !strings.Contains(found[0], `["`+lost+`"]`) {
			t.Errorf("found %q, want the loss of %s", found, lost)
		}
	}
}
