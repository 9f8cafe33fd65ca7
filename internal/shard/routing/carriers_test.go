package routing

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestOneSubjectsDeliveriesHoldUpNobodyElses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var others, own atomic.Int32
		paid := make(chan struct{})
		c := newCarriers(func(d space.Listed) {
			if d.Subject != "mallory" {
				others.Add(1)
				return
			}
			<-paid
			own.Add(1)
		})
		for i := range 3 * deliveriesListed {
			c.offer(t.Context(), space.Listed{DeliveryName: space.DeliveryName{Space: "north:a", Writer: fmt.Sprint(i / 2)}, Subject: "mallory"})
		}
		synctest.Wait()
		c.offer(t.Context(), space.Listed{DeliveryName: space.DeliveryName{Space: "south:a"}, Subject: "ana"})
		if synctest.Wait(); others.Load() != 1 {
			t.Error("another subject's delivery waits")
		}
		close(paid)
		if c.running.Wait(); own.Load() != deliveriesListed || len(c.subjects) > 0 {
			t.Errorf("%d were carried, and %d subjects are remembered", own.Load(), len(c.subjects))
		}
	})
}

func TestAnOpThatMayFollowAChainOfReferencesCostsMore(t *testing.T) {
	file := must.Get(migration.Parse("m.yaml", []byte(`version: 1
steps:
  - {create: jobs}
  - {create: visits, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}
  - {create: folders, fields: {parent: {type: ref, to: folders, on_delete: cascade}}}
  - {create: papers, fields: {folder: {type: ref, to: folders, on_delete: cascade}}}`)))
	entry, _, err := migration.Publish(new(schema.Catalog), file)
	must.Do(t, err)
	tr := must.Get(lens.New(must.Get(schema.Replay([]schema.Entry{entry}))))
	for collection, dear := range map[string]bool{"jobs": false, "visits": false, "folders": true, "papers": true} {
		edit := wire.Edit{Ops: must.Get(tr.Resolve(1, []lens.NamedOp{{Op: "create", Collection: collection, ID: "a"}}))}
		var work load
		must.Get(validate(tr, &Run{Run: wire.Run{Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))}}, &work))
		if price := work.price(); price > 0 != dear {
			t.Errorf("one op on %s costs %v more than an edit", collection, price)
		}
	}
}
