package routing_test

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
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

// Each edit used to wait a second for the lease. One that takes less shows that none does, so a busy machine only needs more tries.
func TestNoEditWaitsForALeaseThatItsLeaderMayBeTooOldToGive(t *testing.T) {
	n, _ := withJobs(t)
	n.MayLease = func() bool { return false }
	decide.LeaseMethod.Handle(n.leader, func(context.Context, uint32, decide.Renewal) (bool, error) { return false, cluster.ErrBusy })
	n.Owe(routing.OwedNotes{Notes: []routing.Note{{Renewal: &decide.Renewal{Space: a, Subject: "bo", Keys: make([]byte, 8)}}}})
	tablet := n.tablet("bo", a)
	for i := range 30 {
		began := time.Now()
		if tablet.push(tablet.edit(update("j", fmt.Sprint(`"count": `, i)))); time.Since(began) < time.Second {
			return
		}
	}
	t.Error("every edit has waited")
}
