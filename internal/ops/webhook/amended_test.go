package webhook_test

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func metres(factor string) model.File {
	const steps = "version: 7\nsteps: [{convert: gauges, from: [cm], to: {m: number}, up: {m: cm / %s}, down: {cm: m * %[1]s}}]"
	return model.File{Name: "007.yaml", Source: fmt.Sprintf(steps, factor)}
}

// startWithWrongLens has one gauge, which the sink's version shows wrongly.
func startWithWrongLens(t *testing.T) *office {
	o := start(t)
	must.Get(o.client.Publish(t.Context(), model.File{Name: "006.yaml", Source: "version: 6\nsteps: [{create: gauges, fields: {cm: number}}]"}))
	o.client.AllowLoss, o.sink.Version = true, 7
	must.Get(o.client.Publish(t.Context(), metres("10.0")))
	o.write(crew, 6, lens.NamedOp{Op: "create", Collection: "gauges", ID: "g", Set: fields{"cm": 300}})
	return o
}

func (o *office) amend(factor string) {
	must.Get(admin.Post[json.RawMessage](o.Context(), o.client, "/v1/admin/catalog/amend", model.Amend{File: metres(factor), AllowLoss: true}))
}

// deliversStale runs the sink, and checks which of its new events have the gauges as stale. The receiver ignores an id that it has had.
func (o *office) deliversStale(want ...bool) {
	o.Helper()
	had := len(o.accepted)
	must.Do(o, o.once())
	var told []bool
	for _, e := range o.accepted[had:] {
		if !slices.ContainsFunc(o.accepted[:had], func(earlier event) bool { return earlier.ID == e.ID }) {
			var change model.Change
			must.Do(o, json.Unmarshal(e.Data, &change))
			told = append(told, slices.Contains(change.Stale, lens.Place{Collection: "gauges"}))
		}
	}
	if !slices.Equal(told, want) {
		o.Errorf("the new events have the gauges as stale: %v, not %v", told, want)
	}
}

func TestAQuietSpaceTellsOfEachAmendmentOnce(t *testing.T) {
	for _, fromNow := range []bool{false, true} {
		t.Run(fmt.Sprint("from now: ", fromNow), func(t *testing.T) {
			o := startWithWrongLens(t)
			o.sink.FromNow = fromNow
			must.Do(t, o.once())
			for _, factor := range []string{"1000.0", "100.0"} {
				o.amend(factor)
				o.deliversStale(true)
				o.deliversStale()
			}
		})
	}
}

func TestARunningSinkTellsOfAnAmendment(t *testing.T) {
	o := startWithWrongLens(t)
	defer o.follow()()
	o.eventually("the create", func() bool { return len(o.told(crew)) == 1 })
	o.amend("100.0")
	o.eventually("the amendment", func() bool { return len(o.told(crew)) == 2 })
}

func TestAnAmendmentIsToldBeforeTheEditsThatFollowIt(t *testing.T) {
	o := startWithWrongLens(t)
	must.Do(t, o.once())
	o.amend("100.0")
	o.write(crew, 1, op("update", "missing", fields{"title": "x"}))
	o.create(crew, 0, 2)
	o.deliversStale(true, false, false)
}

// A sink that is killed sends its last edits again, under the ids that they had.
func TestAnAmendmentIsToldAlthoughTheNextEditIsARepeat(t *testing.T) {
	o := startWithWrongLens(t)
	must.Do(t, o.once())
	state := must.Get(os.ReadFile(o.sink.State))
	o.create(crew, 0, 1)
	o.deliversStale(false)
	must.Do(t, os.WriteFile(o.sink.State, state, 0o600))
	o.amend("100.0")
	o.deliversStale(true)
}
