package routing_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Late edits add a power of two each to two jobs that keep moving. Some are held, and some meet a deleted job. An admin
// applies those again, while each node is killed in turn. In the end every addition must have counted exactly once.
// Package space has a model test with more kinds of event, on one replica.
func TestEachAdditionCountsOnceThroughMovesRepeatsAndKills(t *testing.T) {
	t.Parallel()
	const additions = 48
	ctx, dir, dice := t.Context(), t.TempDir(), rand.New(rand.NewPCG(32, 1))
	must.Do(t, os.WriteFile(filepath.Join(dir, "1.yaml"), []byte("{version: 1, steps: [{create: jobs, fields: {n: int, used: {type: int, merge: sum}}}]}"), 0o600))
	cluster := localtest.Start(t, local.Config{Nodes: 3, Shards: 2, Migrations: dir})
	operator := &admin.Client{URLs: cluster.URLs(), Patience: 2 * time.Minute}
	spaces, ids, numbers := []string{"g0:crew", "g1:crew", "g2:crew"}, []string{"a", "b"}, map[string]uint64{}
	where := map[string]string{"a": spaces[0], "b": spaces[0]}
	send := func(space string, ops ...lens.NamedOp) model.Verdict {
		numbers[space]++
		return must.Get(operator.Submit(ctx, space, model.Edits{Version: 1, Writer: "w", Edits: []model.Edit{{Seq: numbers[space], Ops: ops}}}))[0]
	}
	publish := func(rules string) {
		must.Get(operator.PublishRules(ctx, model.File{Source: "{version: 1, rules: [" + rules + "]}"}))
	}
	reapplyAll := func() (left int) {
		for _, space := range spaces {
			for _, j := range must.Get(operator.Rejections(ctx, space, "")).Rejections {
				if j.Ops == nil || j.Reapplied != 0 {
					continue
				} else if _, err := operator.Reapply(ctx, space, j.Position, model.Reapply{}); admin.Is(err, model.Refused) {
					left++
				} else {
					must.Do(t, err)
				}
			}
		}
		return left
	}
	for _, id := range ids {
		send(spaces[0], lens.NamedOp{Op: "create", Collection: "jobs", ID: id, Set: map[string]any{"used": 0}})
	}
	publish("{name: odd, collection: jobs, on: update, allow: 1 / (after.n % 2) > 0}")

	var killer errgroup.Group
	codes := map[lens.Code]int{}
	for n := range additions {
		if n%(additions/len(cluster.Nodes)) == 4 {
			must.Do(t, killer.Wait())
			victim := cluster.Nodes[n*len(cluster.Nodes)/additions]
			killer.Go(func() error { return errorOf(victim.Kill, victim.Start, func() error { return victim.WaitReady(ctx) }) })
		}
		id, to, deleted := ids[dice.IntN(2)], spaces[dice.IntN(3)], n%5 == 0
		if to != where[id] {
			must.Get(operator.Move(ctx, where[id], "jobs", id, 1, to))
			where[id] = to
		}
		if deleted {
			send(to, lens.NamedOp{Op: "delete", Collection: "jobs", ID: id})
		}
		var ops []lens.NamedOp
		for _, id := range ids {
			ops = append(ops, lens.NamedOp{Op: "update", Collection: "jobs", ID: id, Set: map[string]any{"n": n, "used": 1 << n}, Base: map[string]any{"used": 0}})
		}
		if codes[send(spaces[0], ops...).Code]++; deleted {
			send(to, lens.NamedOp{Op: "restore", Collection: "jobs", ID: id})
		}
		if n%7 == 6 {
			reapplyAll()
		}
	}
	must.Do(t, killer.Wait())
	publish("") // so the leaders apply the held edits while the admin does
	if left := reapplyAll(); left != 0 || slices.Contains([]int{codes[""], codes[lens.PartlyApplied]}, 0) {
		t.Errorf("%d edits could not be applied again, and the verdicts were %v", left, codes)
	}
	for _, id := range ids {
		job, _, err := operator.Record(ctx, where[id], "jobs", id, 1)
		if must.Do(t, err); fmt.Sprint(job["used"]) != fmt.Sprint(float64(1<<additions-1)) {
			t.Errorf("%s has used %v, want %d", id, job["used"], 1<<additions-1)
		}
	}
}

// errorOf runs some steps until one fails.
func errorOf(steps ...func() error) (err error) {
	for i := 0; i < len(steps) && err == nil; i++ {
		err = steps[i]()
	}
	return err
}
