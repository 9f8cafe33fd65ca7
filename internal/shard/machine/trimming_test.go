package machine_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
)

// The space is far larger than its log, and the writers use a part of the device's link. Upkeep folds and trims as it would by itself.
func TestUpkeepFoldsOftenEnoughForADownloadToKeepAheadOfItsTrims(t *testing.T) {
	config := tiny
	config.LogBytes, config.PieceBytes, config.RewriteBytes = 64<<10, 0, 0
	w := newWorld(t, 1, shardtest.Config{Store: config})
	w.ids = 16_000
	for range 400 {
		w.edit(40)
		w.Settle()
	}
	download := func(between func()) int {
		d := w.device("reader")
		d.pull.Sliced = true
		for pulls := 0; d.pull.Cursor == 0; pulls++ {
			if d.step(w.Leading(), 1<<30); pulls > 200 {
				t.Fatal("the download does not end")
			}
			between()
		}
		d.sync()
		return d.counts.pages
	}
	quiet := download(func() {})
	if busy := download(func() { w.edit(60); w.Settle() }); busy > quiet*3/2 {
		t.Errorf("it took %d pages, and %d with no writer", busy, quiet)
	}
}
