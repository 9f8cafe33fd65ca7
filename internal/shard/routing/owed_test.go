package routing_test

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
)

func TestADownloadThatItsShardCouldNotNoteStillCounts(t *testing.T) {
	t.Run("his edit comes first", func(t *testing.T) { downloadOnALowDisk(t, func(*node) {}) })
	t.Run("the node delivers its note unasked", func(t *testing.T) {
		downloadOnALowDisk(t, func(n *node) {
			paid, stop := context.WithCancel(t.Context())
			defer stop()
			go n.PayOwed(paid)
			n.SaveOwed(paid, func(all routing.OwedNotes) error {
				if len(all.Notes) == 0 {
					stop()
				}
				return nil
			})
		})
	})
}

// downloadOnALowDisk has Bo download a space that can store nothing. His node restarts, his job moves, and he then edits that.
func downloadOnALowDisk(t *testing.T, pay func(*node)) {
	n, _ := withJobs(t)
	n.lowShards.Store(n.Of(a), true)
	page := must.Get(n.Pull(t.Context(), &query.Pull{Space: a, Subject: "bo", Snapshot: true, MayWrite: true}))
	n.expect(page.IsStranger, true)

	var saved []byte
	stopped, stop := context.WithCancel(t.Context())
	stop()
	n.SaveOwed(stopped, func(all routing.OwedNotes) (err error) {
		saved, err = json.Marshal(all)
		return err
	})
	var all routing.OwedNotes
	must.Do(t, json.Unmarshal(saved, &all))
	n.Client = routing.New(n.member, n.Catalog, n.leader) // as after a restart
	n.Owe(all)
	n.lowShards.Clear()

	n.moveJob("j", a, b)
	pay(n)
	for name, want := range map[string]string{"bo": "ok@b", "cy": "forbidden@b"} {
		tablet := n.tablet(name, a)
		n.expect(tablet.push(tablet.edit(update("j", `"count": 1`))), want)
	}
}
