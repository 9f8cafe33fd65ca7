package store

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestOnlyCompactionsAreSlowedAndOnlyWhileThatIsSafeAndUseful(t *testing.T) {
	for _, c := range []struct {
		name      string
		category  vfs.DiskWriteCategory
		edits     bool
		sublevels int32
		slowdown  float64
		want      time.Duration
	}{
		{"a compaction", CompactionFile, true, easySublevels, 1, time.Second},
		{"under pressure", CompactionFile, true, easySublevels + 2*doublingSublevels, 4, time.Second},
		{"falling behind", CompactionFile, true, easySublevels + 2*doublingSublevels, 1, time.Second / 4},
		{"far behind", CompactionFile, true, 1000, 1, 0},
		{"with no edits", CompactionFile, false, 0, 1, 0},
		{"a flush", "pebble-memtable-flush", true, 0, 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, start := newPacedDisk(vfs.NewMem(), 1), time.Now()
			d.edited.Store(c.edits)
			d.keepUpWith(c.sublevels, c.slowdown)
			file := must.Get(d.Create("1.sst", c.category))
			block := make([]byte, 16<<10)
			for range compactionBytesPerCore / len(block) {
				must.Get(file.Write(block))
			}
			if took := time.Since(start); (took - c.want).Abs() > time.Second/10 {
				t.Errorf("%s: a second's worth took %v, want %v", c.name, took, c.want)
			}
		})
	}
}

func TestATableIsWholeOnTheDiskOnceItIsSynced(t *testing.T) {
	memory := vfs.NewCrashableMem()
	file := must.Get(newPacedDisk(memory, 1).Create("1.sst", CompactionFile))
	want := bytes.Repeat([]byte("block"), tableWriteBytes/3)
	for block := range slices.Chunk(want, 1000) {
		must.Get(file.Write(bytes.Clone(block)))
	}
	must.Do(t, file.SyncData())
	must.Do(t, must.Get(memory.OpenDir("")).Sync())

	got := must.Get(io.ReadAll(must.Get(memory.CrashClone(vfs.CrashCloneCfg{}).Open("1.sst"))))
	if !bytes.Equal(got, want) {
		t.Errorf("%d of %d bytes outlived a loss of power", len(got), len(want))
	}
}

func TestAScrubGoesSlowerUnderPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowdown = 4
		r := startRig(t, Config{Slowdown: func() float64 { return slowdown }})
		r.put(crew, "A", strings.Repeat("x", scrubBytesPerSecond))
		r.check(r.store.Sync())
		synctest.Wait() // for its first scrub
		r.store.scrubs = rate.NewLimiter(scrubBytesPerSecond, slowdown*scrubStepBytes)
		began := time.Now()
		r.check(r.store.checkShard(t.Context(), r.id))
		if took := time.Since(began).Round(time.Second); took != slowdown*time.Second {
			t.Errorf("a second's worth took %v", took)
		}
	})
}
