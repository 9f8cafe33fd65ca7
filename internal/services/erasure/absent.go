package erasure

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// After a restore or an unsafe recovery, only devices have the edits that were lost. One of those may have given a record's child, item
// or file to another record, and an erasure would take it for good. The cluster cannot know when all have returned, since it has
// also lost all word of the devices that began meanwhile. So for a retention, such an erasure must be asked for with `now`.

// canGive reports whether a table's records can have anything that goes with them, and that an edit can give to another.
func canGive(catalog *schema.Catalog, table schema.Slot) bool {
	for _, links := range catalog.BindingLinks() {
		if slices.ContainsFunc(links, func(link schema.Link) bool { return link.Table == table }) {
			return true
		}
	}
	return slices.ContainsFunc(catalog.Versions(), func(v *schema.Version) bool {
		return slices.ContainsFunc(v.Slots, func(slot schema.SlotDef) bool { return slot.Table == table && hasItemsOrFiles(slot.Type) })
	})
}

func hasItemsOrFiles(t schema.Type) bool {
	for _, field := range t.Fields {
		if hasItemsOrFiles(field) {
			return true
		}
	}
	return t.Kind == schema.File || t.Of != nil && (t.Kind == schema.Array && t.Of.Kind == schema.Object || hasItemsOrFiles(*t.Of))
}

// recentLoss returns about when the cluster last went back to an earlier state. It is zero unless devices may still be expected back from then.
func (e *Eraser) recentLoss(ctx context.Context) (time.Time, error) {
	restored, err := e.Shards.Restored(ctx)
	var at uint64
	for i, epoch := range e.Cluster.Epochs() { // each is named for about when it began
		if i > 0 {
			at = max(at, epoch)
		} else if restored.Backup != "" && !e.Cluster.IsUpgraded() { // an upgrade takes the steps of a restore, and loses nothing
			at = max(restored.Time, epoch)
		}
	}
	if since := time.UnixMilli(int64(at)); time.Since(since) <= e.Retention {
		return since, err
	}
	return time.Time{}, err
}

// earlyGate opens once every leader refuses such an erasure. One of release 0.3 lets it pass once the devices that it knows have synced.
var earlyGate = cluster.Gate{Name: "leaving it to the leader to refuse an early erasure", Protocol: 21}

// refuseForOldLeaders returns the [*Refusal] that a leader of release 0.3 would not give, while the cluster may have one.
func (e *Eraser) refuseForOldLeaders(ctx context.Context, order Order) error {
	isAtRisk := order.Patient && canGive(e.Shards.Translator().Catalog(), order.Record.Table)
	if !isAtRisk || e.Cluster.Require(earlyGate) == nil {
		return nil
	}
	refusal, err := e.refuseIfEarly(ctx)
	if refusal != nil {
		return refusal
	}
	return err
}

// refuseIfEarly returns a refusal if devices may have edits that the cluster has lost.
func (e *Eraser) refuseIfEarly(ctx context.Context) (*Refusal, error) {
	since, err := e.recentLoss(ctx)
	if err != nil || since.IsZero() {
		return nil, err
	}
	return &Refusal{IsEarly: true, Reason: fmt.Sprintf("the cluster was restored or recovered at about %s, and cannot know whether every device has synced since. "+
		"One that has not may have given this record's children or files to another record, and they would be erased too. "+
		"Let the devices sync, and then pass now, which is needed until %s",
		since.UTC().Format(time.RFC3339), since.Add(e.Retention).UTC().Format(time.RFC3339))}, nil
}
