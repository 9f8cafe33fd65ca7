package main

import (
	"path/filepath"
	"testing"
	"time"
)

func TestARecordingGivesTheSameResultsEachTime(t *testing.T) {
	f, path := loadFleet("../../scenarios/national.yaml", "data.crew_records=200", "edits.daily=10"), filepath.Join(t.TempDir(), "recording")
	var hashes [2][2]uint64
	for i := range hashes {
		p := newPlayer(f, f.recording(path, size{crews: 2, over: 2 * time.Minute, absence: 24 * time.Hour}))
		p.isWarm = true
		if backlog, live := p.decide(); backlog.edits == 0 || live.edits == 0 || p.fold().edits < backlog.edits+live.edits {
			t.Errorf("with %d edits of backlogs and %d live ones, some phase had too few", backlog.edits, live.edits)
		}
		hashes[i] = [2]uint64{p.hashLogs(), p.hashPages()}
		p.close()
	}
	if hashes[0] != hashes[1] {
		t.Errorf("the hashes of the log and the pages were %x, and then %x", hashes[0], hashes[1])
	}
}
