package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Nobody races here, so the sweep logs nothing, and the records that it had to read are still there to be counted.
func TestASweepReadsOnlyRecordsWhoseAmendedFieldsWereWrittenUnderTheLens(t *testing.T) {
	t.Parallel()
	n := nodetest.Start(t, 1, func(*node.Config) {})[0]
	operator := &admin.Client{URLs: []string{n.URL}, Patience: time.Minute}
	write := func(writer, op, field string, from, to int) {
		var ops []lens.NamedOp
		for i := from; i < to; i++ {
			ops = append(ops, lens.NamedOp{Op: op, Collection: "jobs", ID: fmt.Sprint(i), Set: map[string]any{field: writer}})
		}
		must.Get(operator.Submit(t.Context(), spaces[0], model.Edits{Version: 1, Writer: writer, Edits: []model.Edit{{Seq: 1, Ops: ops}}}))
	}
	must.Get(operator.Publish(t.Context(), model.File{Name: "001.yaml", Source: `{version: 1, steps: [{create: jobs, fields: {address: string, title: string}}]}`}))
	write("office", "create", "address", 0, 100)
	write("ana", "update", "address", 0, 50)
	must.Get(operator.Publish(t.Context(), split("; ")))
	write("bo", "update", "title", 0, 100)
	write("cleo", "update", "address", 0, 7)
	must.Do(t, n.Fold(t.Context(), spaces[0]))
	write("di", "update", "title", 0, 100)
	write("ed", "update", "address", 5, 12)
	amend(t, operator)
	write("flo", "update", "address", 60, 100)
	must.Do(t, n.Leader.Replica(n.Shards.Of(spaces[0])).ReadSpace(spaces[0], func(r *space.Reader) error {
		if keys := r.Space(spaces[0]).MayNeedRepair(r.Facts().Resolver, func() {}); len(keys) != 12 {
			t.Errorf("it would read %d records, not 12: %v", len(keys), keys)
		}
		return nil
	}))
}
