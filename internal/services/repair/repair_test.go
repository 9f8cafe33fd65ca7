package repair_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const (
	jobs   = 150 // more than one transaction repairs
	before = "12 Elm, Dover"
	merged = "14 Elm, Hull"
	// unrepaired is the later write, which a lens with the wrong separator cannot cut into parts.
	unrepaired = "14 Elm, Dover"
)

var (
	spaces = []string{"north:crew", "south:crew", "east:crew"}
	first  = model.File{Name: "001.yaml", Source: `{version: 1, steps: [{create: jobs, fields: {address: string}}]}`}
)

func split(separator string) model.File {
	return model.File{Name: "002.yaml", Source: fmt.Sprintf(`{version: 2, steps: [{split: jobs.address, into: [street, city], separator: %q}]}`, separator)}
}

// raced returns a cluster in whose every job one writer has changed the city, and another the street, under a wrong lens.
func raced(t *testing.T, wait time.Duration) ([]nodetest.Node, *admin.Client) {
	nodes := nodetest.Start(t, 3, func(c *node.Config) { c.Cluster.Shards, c.API.Wait = 4, wait })
	operator := &admin.Client{URLs: []string{nodes[0].URL}, Patience: time.Minute}
	must.Get(operator.Publish(t.Context(), first, split("; ")))
	for _, space := range spaces {
		for _, w := range []struct{ writer, op, address string }{{"office", "create", before}, {"cleo", "update", "12 Elm, Hull"}, {"ana", "update", unrepaired}} {
			var ops []lens.NamedOp
			for i := range jobs {
				op := lens.NamedOp{Op: w.op, Collection: "jobs", ID: fmt.Sprint(i), Set: map[string]any{"address": w.address}}
				if w.op == "update" {
					op.Base = map[string]any{"address": before}
				}
				ops = append(ops, op)
			}
			must.Get(operator.Submit(t.Context(), space, model.Edits{Version: 1, Writer: w.writer, Edits: []model.Edit{{Seq: 1, Ops: ops}}}))
		}
		expect(t, operator, space, unrepaired)
	}
	return nodes, operator
}

func expect(t *testing.T, operator *admin.Client, space, address string) {
	t.Helper()
	got := map[any]int{}
	for _, job := range must.Get(operator.AllRecords(t.Context(), space, "jobs", 1)) {
		got[job["address"]]++
	}
	if got[address] != jobs {
		t.Errorf("%s has the addresses %v, want %q", space, got, address)
	}
}

// amend repeats the command until it says that nothing is left to repair.
func amend(t *testing.T, operator *admin.Client) {
	for deadline := time.Now().Add(2 * time.Minute); strings.Contains(must.Get(operator.Amend(t.Context(), split(", "))).Results[0].Note, "still"); {
		if time.Now().After(deadline) {
			t.Fatal("the repair does not end")
		}
	}
}

func TestAnAmendmentRepairsRecordsThatNobodyTouches(t *testing.T) {
	t.Parallel()
	nodes, operator := raced(t, 0)
	for isFolded := false; !isFolded; { // so that one space's races are in its pages, and the others' in their tails
		isFolded = slices.ContainsFunc(nodes, func(n nodetest.Node) bool {
			return n.Cluster.Leads(n.Shards.Of(spaces[0])) && n.Fold(t.Context(), spaces[0]) == nil
		})
	}
	amend(t, operator)
	for _, space := range spaces {
		expect(t, operator, space, merged)
	}
}

func TestARepairThatIsHeldUpSaysSoAndOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	nodes, operator := raced(t, 2*time.Second)
	shards := nodes[0].Shards
	must.Do(t, shards.Quarantine(t.Context(), spaces[0], true))
	if note := must.Get(operator.Amend(t.Context(), split(", "))).Results[0].Note; !strings.Contains(note, "still being repaired") {
		t.Errorf("with a space that cannot be repaired, the answer is %q", note)
	}
	survivor := nodes[0]
	for i, n := range nodes {
		if n.Cluster.Leads(shards.Of(spaces[0])) {
			must.Do(t, n.Cluster.Close())
			survivor = nodes[(i+1)%len(nodes)]
			break
		}
	}
	operator.URLs = []string{survivor.URL}
	must.Do(t, survivor.Shards.Quarantine(t.Context(), spaces[0], false))
	amend(t, operator)
	for _, space := range spaces {
		expect(t, operator, space, merged)
	}
}

func quiet(backup.Progress) {}

// unrepairedBackup returns a backup that has an amendment, and none of its repairs.
func unrepairedBackup(t *testing.T, operator *admin.Client, withRollback bool) *backup.Backup {
	take := func() *backup.Backup {
		dir := t.TempDir()
		must.Get(backup.Take(t.Context(), operator, dir, quiet))
		return must.Get(backup.Open(dir))
	}
	saved := take()
	if withRollback {
		must.Get(operator.Rollback(t.Context(), 2, new(split(", "))))
	} else {
		must.Get(operator.Amend(t.Context(), split(", ")))
	}
	saved.Catalog, saved.KeepTokens = take().Catalog, true // as if the amendment had come while the backup was taken
	return saved
}

func TestARestoreFailsIfItsRepairsDoNotEnd(t *testing.T) { restoreWithoutRepairs(t, false) }

func TestARestoreFailsIfTheRepairsOfARollbackDoNotEnd(t *testing.T) { restoreWithoutRepairs(t, true) }

func restoreWithoutRepairs(t *testing.T, withRollback bool) {
	t.Parallel()
	nodes, operator := raced(t, 2*time.Second)
	must.Do(t, nodes[0].Shards.Quarantine(t.Context(), spaces[0], true))
	saved := unrepairedBackup(t, operator, withRollback)
	fresh := nodetest.Start(t, 1, func(c *node.Config) { c.Cluster.Shards, c.API.Wait = 4, 2*time.Second })[0]
	for { // on a busy machine, an earlier step may run out of time
		err := saved.Restore(t.Context(), &admin.Client{URLs: []string{fresh.URL}}, quiet)
		if admin.IsStillRepairing(err) {
			return
		} else if !admin.Is(err, model.Unavailable) {
			t.Fatalf("the restore ends with %v", err)
		}
	}
}

func TestARestoreWaitsForTheRepairsThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	_, operator := raced(t, 0)
	saved := unrepairedBackup(t, operator, false)
	fresh := nodetest.Start(t, 1, func(c *node.Config) { c.Cluster.Shards, c.API.Wait = 4, 2*time.Minute })[0]
	operator = &admin.Client{URLs: []string{fresh.URL}, Patience: time.Minute}
	must.Do(t, saved.Restore(t.Context(), operator, quiet))
	for _, space := range spaces {
		expect(t, operator, space, merged)
	}
}
