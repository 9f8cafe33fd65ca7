package repair_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/revert"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A busySpace has jobs whose histories are dropped long before the retention, under a wrong lens.
type busySpace struct {
	*testing.T
	node     nodetest.Node
	operator *admin.Client
}

const busy = "north:crew"

func newBusySpace(t *testing.T, separator string) busySpace {
	t.Parallel()
	n := nodetest.Start(t, 1, func(c *node.Config) { c.Cluster.Shards = 2 })[0]
	s := busySpace{t, n, &admin.Client{URLs: []string{n.URL}}}
	must.Get(s.operator.Publish(t.Context(), first, split(separator)))
	s.write("office", 1, lens.NamedOp{Op: "create", Set: map[string]any{"address": "Elm, Ely"}})
	return s
}

// write makes one op on every job.
func (s busySpace) write(writer string, version uint32, op lens.NamedOp) {
	var ops []lens.NamedOp
	for i := range jobs {
		op.Collection, op.ID = "jobs", fmt.Sprint(i)
		ops = append(ops, op)
	}
	must.Get(s.operator.Submit(s.Context(), busy, model.Edits{Version: version, Writer: writer, Edits: []model.Edit{{Seq: 1, Ops: ops}}}))
}

// race has several writers change the same address.
func (s busySpace) race(base string, addresses ...string) {
	for _, address := range addresses {
		s.write(strings.ReplaceAll(address, ", ", "-"), 1, lens.NamedOp{Op: "update", Set: map[string]any{"address": address}, Base: map[string]any{"address": base}})
	}
}

func (s busySpace) dropHistories() {
	const all = 1 << 20
	n, shard := s.node, s.node.Shards.Of(busy)
	must.Do(s, n.Upkeep.Fold(s.Context(), n.Leader, shard, busy))
	must.Do(s, n.Upkeep.ExpireHistories(s.Context(), n.Leader, shard, busy, all))
}

// expectAllListed amends the lens, which must fail, and then asks for the impact.
func (s busySpace) expectAllListed() {
	file := filepath.Join(s.TempDir(), "002.yaml")
	must.Do(s, os.WriteFile(file, []byte(split(", ").Source), 0o600))
	for _, args := range [][]string{{"amend", file}, {"impact", "2"}} {
		out, err := exec.Command(localtest.Binary(s.T), "migrate", args[0], args[1], "--url", s.node.URL).CombinedOutput()
		if listed := strings.Count(string(out), "may not repair every value of jobs"); listed != jobs || (err != nil) != (args[0] == "amend") {
			s.Errorf("migrate %s lists %d of %d jobs, with the error %v", args[0], listed, jobs, err)
		}
	}
}

func TestEveryMergedRecordWithoutItsHistoryIsListedWhereverItIs(t *testing.T) {
	s := newBusySpace(t, " ")
	s.race("Elm, Ely", "Elm, York", "Oak, Ely")
	s.dropHistories()
	must.Get(admin.Post[map[string]any](t.Context(), s.operator, "/v1/spaces/"+busy+"/records/jobs/7/move?version=1", map[string]string{"to": "south:crew"}))
	s.expectAllListed()
}

func TestARecordThatTheWrongLensFailedToMergeIsListed(t *testing.T) {
	s := newBusySpace(t, "; ")
	s.race("Elm, Ely", "Elm, York", "Oak, Ely")
	s.dropHistories()
	s.expectAllListed()
}

func TestARecordStaysListedWhenALaterMergeLeavesItsHistory(t *testing.T) {
	s := newBusySpace(t, " ")
	s.race("Elm, Ely", "Elm, York", "Oak, Ely")
	s.dropHistories()
	amend(t, s.operator)
	s.race("Oak, York", "Oak, Hull", "Ash, York")
	s.dropHistories()
	s.expectAllListed()
}

func TestARecordWhoseWritesNeverRacedIsNotListed(t *testing.T) {
	s := newBusySpace(t, " ")
	s.write("new", 2, lens.NamedOp{Op: "update", Set: map[string]any{"city": "York"}, Base: map[string]any{"city": "Ely"}})
	s.race("Elm, York", "Oak, York")
	s.dropHistories()
	amend(t, s.operator)
	if listed := must.Get(s.operator.Impact(t.Context(), 2)).Unrepaired; len(listed) > 0 {
		t.Errorf("%d jobs are listed", len(listed))
	}
}

func TestARecordThatWasRevertedAcrossTheWrongLensIsListedWithOrWithoutItsHistory(t *testing.T) {
	s := newBusySpace(t, " ")
	s.write("script", 2, lens.NamedOp{Op: "update", Set: map[string]any{"city": "York"}})
	job := revert.Job{Client: s.operator, Revert: model.Revert{Writer: "script", Since: time.Unix(1, 0)}}
	must.Get(job.Run(t.Context()))
	s.expectAllListed()
	s.dropHistories()
	s.expectAllListed()
}

func TestADeletedRecordIsListed(t *testing.T) {
	s := newBusySpace(t, " ")
	s.race("Elm, Ely", "Elm, York", "Oak, Ely")
	s.dropHistories()
	s.write("cleaner", 1, lens.NamedOp{Op: "delete"})
	s.expectAllListed()
}

func TestAnIncrementWithoutItsHistoryIsListedIfItCrossedTheWrongLens(t *testing.T) {
	metres := func(scale string) model.File {
		return model.File{Name: "004.yaml", Source: fmt.Sprintf(
			"{version: 4, steps: [{convert: jobs, from: [cm], to: {m: number}, up: {m: cm / %s}, down: {cm: m * %[1]s}}]}", scale)}
	}
	for _, c := range []struct {
		version uint32
		field   string
		base    float64
		listed  int
	}{{3, "cm", 100, 0}, {4, "m", 10, jobs}} {
		t.Run(c.field, func(t *testing.T) {
			s := newBusySpace(t, ", ")
			sum := model.File{Name: "003.yaml", Source: "{version: 3, steps: [{add: jobs.cm, type: number, merge: sum}]}"}
			must.Get(s.operator.Publish(t.Context(), sum, metres("10.0")))
			s.write("cy", 3, lens.NamedOp{Op: "update", Set: map[string]any{"cm": 100}})
			s.write("ana", c.version, lens.NamedOp{Op: "update", Set: map[string]any{c.field: c.base + 1}, Base: map[string]any{c.field: c.base}})
			s.dropHistories()
			must.Get(s.operator.Amend(t.Context(), metres("100.0")))
			if listed := must.Get(s.operator.Unrepaired(t.Context(), 4)); len(listed) != c.listed {
				t.Errorf("%d jobs are listed, and not %d", len(listed), c.listed)
			}
		})
	}
}
