package faults

import (
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/lab/faults/overlay"
)

func buildNode(t *testing.T) string {
	node := filepath.Join(t.TempDir(), "faultnode")
	must.Do(t, overlay.Build(t.Context(), node, nil))
	return node
}

// One fault of each family. `make faults` has them all, and clock jumps, for which the standard
// library must be built again.
func TestShortRun(t *testing.T) {
	node := buildNode(t)
	kinds := []string{"kill-leader", "power-loss-all", "pause-leader", "partition-one-way",
		"old-disk-worst-case", "empty-disk", "flipped-bits"}
	result := Run(t.Context(), Config{Node: node, Dir: must.EvidenceDir(t), Seed: 1, Faults: len(kinds), Kinds: kinds, Rate: 1000})
	t.Log(result)
	if r := result.Report; !result.OK() || r.Edits == 0 || r.Rejected == 0 || r.Reads == 0 || r.Conflicts == 0 {
		t.Fatal(r)
	}
}

func TestRevertsUnderFaults(t *testing.T) {
	kinds := []string{"kill-leader", "pause-leader", "power-loss-all"}
	result := Run(t.Context(), Config{Node: buildNode(t), Dir: must.EvidenceDir(t), Seed: 1, Nodes: 3, Faults: len(kinds), Kinds: kinds, Rate: 100, Reverts: true})
	if t.Log(result); !result.OK() || result.Reverts == 0 {
		t.Fail()
	}
}

func TestPushesAcrossShardsUnderFaults(t *testing.T) {
	kinds := []string{"kill-leader", "pause-leader", "power-loss-all"}
	result := Run(t.Context(), Config{Node: buildNode(t), Dir: must.EvidenceDir(t), Seed: 1, Nodes: 3, Faults: len(kinds), Kinds: kinds, Rate: 1000, Spans: true, Splits: true})
	if t.Log(result); !result.OK() || result.Report.Edits == 0 {
		t.Fail()
	}
}
