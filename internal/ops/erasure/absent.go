package erasure

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// After a restore or an unsafe recovery, only devices have the edits that were lost. One of those may have given a record's child, item
// or file to another record, and an erasure would take it for good. So a new erasure is refused until the space's devices have synced.

var absenceGate = cluster.Gate{Name: "asking which devices have yet to return", Protocol: 20}

// A device that has just synced takes a moment to be listed so. An erasure asks so many times, with this rest between.
const (
	absenceTries = 4
	absenceRest  = 300 * time.Millisecond
)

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

// Caution returns what the erasure of one of a table's records may have taken although no known device is absent, or "".
func (e *Eraser) Caution(ctx context.Context, table schema.Slot) (string, error) {
	if since, err := e.recentLoss(ctx); err != nil || since.IsZero() || !canGive(e.Shards.Translator().Catalog(), table) {
		return "", err
	}
	return "The cluster has been restored or recovered, and cannot know of a device that began to work in the space in the time that it lost. " +
		"If one has yet to sync, and had given this record's children or files to another, they are erased too.", nil
}

// awaitDevices returns a refusal if some of the space's devices may have edits that the cluster has lost.
func (s *site) awaitDevices() (*Refusal, error) {
	since, err := s.recentLoss(s.ctx)
	q := presence.Return{Space: s.name, Since: since, Heard: time.Now().Add(-s.Retention)}
	if err != nil || since.IsZero() || s.Cluster.Require(absenceGate) != nil {
		return nil, err
	}
	for try := 1; ; try++ {
		subjects, err := presence.Unreturned(s.ctx, s.Shards, q)
		if err != nil || len(subjects) == 0 {
			return nil, err
		} else if try < absenceTries && pause.For(s.ctx, absenceRest) {
			continue
		}
		whose := ""
		if subject := slices.Max(subjects); subject != "" {
			whose = fmt.Sprintf(", such as that of %.80q", subject)
		}
		return &Refusal{IsEarly: true, Reason: fmt.Sprintf("since the cluster was restored or recovered, it has not heard all from %d of the devices of %s%s. "+
			"Their edits may give this record's children or files to another: let them sync, forget them, or pass now to erase those too",
			len(subjects), s.name, whose)}, nil
	}
}
