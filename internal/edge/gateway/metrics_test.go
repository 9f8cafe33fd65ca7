package gateway

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A run that was left undecided may have rejections among the edits that were decided before it stopped.
func TestTheCountOfAppliedEditsNeverUnderflows(t *testing.T) {
	for _, outcome := range []wire.Outcome{{Status: wire.Decided, Next: 4}, {Status: wire.Unpublished, Next: 3}} {
		registry := prometheus.NewRegistry()
		p := &push{Submission: routing.Submission{Runs: []routing.Run{{Run: wire.Run{Seq: 1, Edits: wire.MakeEdits("a", "b", "c")}}}}}
		outcome.Verdicts = []wire.Verdict{{Seq: 1, Count: 1, Code: lens.Invalid}}
		newMetrics(registry).answered(p, &wire.Verdicts{Outcomes: []wire.Outcome{outcome}}, 0)
		families, _ := registry.Gather()
		for _, family := range families {
			for _, m := range family.GetMetric() {
				if count := m.GetCounter().GetValue(); family.GetName() == "shapeshift_device_edits_total" && count > 3 {
					t.Errorf("with status %v, a run of 3 edits counts as %g that are %s", outcome.Status, count, m.GetLabel()[0].GetValue())
				}
			}
		}
	}
}
