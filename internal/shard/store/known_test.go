package store

import (
	"io"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
)

// These tests show bugs that are still open. See docs/known-issues.md.

// Each write of the copy takes a quarter of an hour, in which all that has been sent changes (P18).
func TestACopyOfAShardThatChangesFasterThanItIsSentKeepsNoErasedValues(t *testing.T) {
	if longest := everyRowKeepsChanging(t); longest > 3 {
		must.KnownBug(t, "the copy keeps erased values for as long as it takes to send the changes twice")
	}
}

// During a paced copy, an admin erases one record after another that has left this shard, each of which has the shard rewrite a page (P14).
func TestEditsHaveATurnDuringAPacedCopyThoughErasuresGoOn(t *testing.T) {
	const erasures, pageBytes, sentPerErasure = 10, 20_000, 16 << 10
	r := startRig(t, Config{})
	snapshot := must.Get(r.Transfer()).(*transfer)
	defer snapshot.Close()
	link := &pace{Writer: io.Discard, changed: &r.changed}
	link.allowed.Store(r.changed.Load())
	snapshot.pace.Store(link)
	for i := range uint64(erasures) {
		r.install(command.Transaction{Space: "north:crew", Urgent: true, Rows: []command.Row{{Key: "Ypage", Value: noise(i, pageBytes)}}})
		if must.Get(link.Write(make([]byte, sentPerErasure))); !snapshot.IsOutpaced() {
			return
		}
	}
	must.KnownBug(t, "edits are held back all the time, although none has been made")
}
