package backup_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

var (
	firstSeed = flag.Uint64("laws.seed", 1, "the first seed of TestEachOpCountsOnceOnTheRecordThatItsAuthorMeant")
	seeds     = flag.Uint64("laws.seeds", 1, "how many seeds it plays")
)

// Each record says in which space it was created, so its author and the checker both know its address. Each op adds a random
// amount to a sum, and so the sum shows which ops it has had, and how often.
const (
	counted     = "home: string, tag: string, risk: int, total: {type: int, default: 0, merge: sum}"
	countingApp = "{version: 1, steps: [{create: jobs, fields: {" + counted + "}}," +
		"{create: notes, fields: {job: {type: ref, to: jobs, on_delete: cascade}, " + counted + "}}]}"
)

// What the rules make of an op with a risk.
var ruleBooks = map[string]string{"open": "risk >= 0", "strict": "risk != 1", "broken": "1 / (risk - 1) < 0"}

var (
	lawSpaces      = []string{"a:crew", "b:crew", "c:crew", "d:crew"}
	lawCollections = []string{"jobs", "notes"}
)

type address struct{ collection, home, id string }

type countedOp struct {
	address
	amount int64
	// isOptional says that an admin has applied it, which its device may not know, and which a restore may have undone.
	isOptional bool
	// sibling is the other op of its edit, or nil. hasSurvived says that a torn restore has kept this one.
	sibling     *countedOp
	hasSurvived bool
	story       string
}

// isTorn reports whether a torn restore has kept the op and lost its sibling. Nothing can take it back if that is rejected when it returns.
func (op *countedOp) isTorn() bool {
	return op.hasSurvived && op.sibling != nil && !op.sibling.hasSurvived
}

// A game is devices, a dispatcher and an operator, who act at random while nodes are killed.
type game struct {
	*site
	dice     *rand.Rand
	dir      string
	bundle   schema.Bundle
	storages []client.Storage
	tablets  []*client.Client
	ops      map[string]*countedOp // by tag
	backups  []string              // of the present cluster
	torn     []string              // the backup of each shard in the torn restore
	older    []*countedOp          // than that restore
	busy     sync.WaitGroup
	verdicts sync.Map // by tag, for the story of a failure
	counts   map[string]int
}

func TestEachOpCountsOnceOnTheRecordThatItsAuthorMeant(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			g := newGame(t, seed)
			for era := range 3 {
				for round := range 3 {
					g.play(round == 1)
					if round < 2 {
						g.backUp()
					}
				}
				if era < 2 {
					g.restore(seed%3 == uint64(era)) // every third game has no torn one
				}
			}
			g.settle()
			g.check()
			t.Log(g.counts)
		})
	}
}

func newGame(t *testing.T, seed uint64) *game {
	g := &game{dice: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), ops: map[string]*countedOp{}, counts: map[string]int{}}
	must.Do(t, os.WriteFile(filepath.Join(g.dir, "1.yaml"), []byte(countingApp), 0o600))
	g.site, g.bundle = start(t, local.Config{Nodes: 3, Shards: 4, Migrations: g.dir}), must.Get(migration.Catalog(g.dir)).Bundle(1)
	for i := range 4 {
		g.storages, g.tablets = append(g.storages, client.NewMemory()), append(g.tablets, nil)
		g.launch(i)
		g.sync(g.tablets[i])
	}
	t.Cleanup(func() {
		for _, c := range g.tablets {
			c.Close()
		}
	})
	return g
}

func (g *game) launch(i int) {
	if g.tablets[i] != nil {
		must.Do(g.t, g.tablets[i].Close())
	}
	url := g.URLs[0]
	g.tablets[i] = must.Get(client.Open(client.Config{
		Network: session.Network{URLs: g.URLs}, Bundle: g.bundle, Storage: g.storages[i], Spaces: lawSpaces, Offline: true,
		OnVerdict: func(e *client.Edit, v client.Verdict) {
			writer, seq := e.Number()
			for _, op := range e.Ops() {
				g.verdicts.Store(op.Set["tag"], fmt.Sprintf("%v; %x/%d got %q from %s", g.verdictsOn(op.Set["tag"]), writer%4096, seq, v.Code, url))
			}
		},
	}))
}

func (g *game) verdictsOn(tag any) any {
	story, _ := g.verdicts.LoadOrStore(tag, "")
	return story
}

func pick[T any](g *game, all []T) T { return all[g.dice.IntN(len(all))] }

// play takes some steps, none of which waits for the cluster.
func (g *game) play(withKill bool) {
	const steps = 150
	victim, killAt := pick(g, g.cluster.Nodes), g.dice.IntN(steps/2)
	for step := range steps {
		if withKill && step == killAt {
			must.Do(g.t, victim.Kill())
		}
		i := g.dice.IntN(len(g.tablets))
		switch c, roll := g.tablets[i], g.dice.IntN(100); {
		case roll < 50:
			g.edit(c)
		case roll < 68:
			g.move(c)
		case roll < 80:
			c.Connect()
		case roll < 85:
			c.Disconnect()
		case roll < 87:
			g.launch(i)
		case roll < 94:
			if rejected := c.Rejected(); len(rejected) > 0 {
				if _, err := c.Retry(pick(g, rejected)); err == nil { // it may have been released meanwhile
					g.counts["retries"]++
				}
			}
		case roll < 97:
			g.reapply()
		default:
			book := pick(g, slices.Sorted(maps.Keys(ruleBooks)))
			g.busy.Go(func() { _ = g.setRules(book) })
		}
		pause.For(g.ctx, time.Duration(g.dice.IntN(12))*time.Millisecond) // this paces the load, and waits for nothing
	}
	if withKill {
		must.Do(g.t, victim.Start())
		must.Do(g.t, g.cluster.WaitReady(g.ctx))
	}
	g.busy.Wait()
}

func (g *game) setRules(book string) error {
	source := fmt.Sprintf("{version: 1, rules: [{name: risk, collection: jobs, valid: %[1]q}, {name: noted, collection: notes, valid: %[1]q}]}", ruleBooks[book])
	_, err := admin.Post[any](g.ctx, g.Client, "/v1/admin/rules/publish", fields{"file": model.File{Name: "rules.yaml", Source: source}})
	return err
}

// edit changes or creates one or two records. Ids come from a small pool, so that many spaces use each.
func (g *game) edit(c *client.Client) {
	name := pick(g, lawSpaces)
	space, ops, made := c.Space(name), []lens.NamedOp(nil), map[string]*countedOp{}
	for range 1 + g.dice.IntN(4)/3 {
		collection, amount := pick(g, lawCollections), 1+g.dice.Int64N(1<<30)
		id, tag := fmt.Sprint(g.dice.IntN(24)), fmt.Sprint("op-", len(g.ops)+len(made))
		if shown := space.List(collection); len(shown) > 0 && g.dice.IntN(5) > 0 {
			id = pick(g, shown)["id"].(string)
		}
		op := lens.NamedOp{Op: "update", Collection: collection, ID: id, Set: fields{"tag": tag, "risk": g.dice.IntN(8) / 7}}
		doc, _ := space.Get(collection, id)
		if jobs := space.List("jobs"); slices.ContainsFunc(ops, func(other lens.NamedOp) bool { return other.Collection == collection && other.ID == id }) {
			continue
		} else if doc != nil {
			op.Base, op.Increment = doc, map[string]float64{"total": float64(amount)}
		} else if op.Op, op.Set["home"], op.Set["total"], doc = "create", name, amount, op.Set; collection == "notes" && len(jobs) == 0 {
			continue
		} else if collection == "notes" {
			op.Set["job"] = pick(g, jobs)["id"]
		}
		ops, made[tag] = append(ops, op), &countedOp{address: address{collection, fmt.Sprint(doc["home"]), id}, amount: amount, story: fmt.Sprint(op.Op, " ", len(ops), " in ", name)}
	}
	if _, err := space.Edit(ops...); err == nil { // a sync may have taken a record away meanwhile
		for tag, op := range made {
			g.ops[tag] = op
			for _, other := range made {
				if other != op {
					op.sibling = other
				}
			}
		}
	}
}

func (g *game) move(c *client.Client) {
	from, to := pick(g, lawSpaces), pick(g, lawSpaces)
	if jobs := c.Space(from).List("jobs"); len(jobs) > 0 && from != to {
		id := pick(g, jobs)["id"].(string)
		g.busy.Go(func() { _, _ = g.Move(g.ctx, from, "jobs", id, 1, to) }) // many are refused
	}
}

type keptEdits struct {
	Rejections []struct {
		Position uint64
		Ops      []lens.NamedOp
	}
}

func (g *game) reapply() {
	name := pick(g, lawSpaces)
	kept, _ := admin.Get[keptEdits](g.ctx, admin.New(pick(g, g.URLs), ""), "/v1/spaces/"+name+"/rejections")
	if len(kept.Rejections) > 0 {
		edit := pick(g, kept.Rejections)
		for _, op := range edit.Ops {
			g.ops[op.Set["tag"].(string)].isOptional = true
		}
		g.busy.Go(func() { _, _ = g.Reapply(g.ctx, name, edit.Position, model.Reapply{}) })
	}
}

// backUp begins a backup, which the next round runs beside.
func (g *game) backUp() {
	dir := g.t.TempDir()
	g.backups = append(g.backups, dir)
	g.busy.Go(func() {
		if _, err := backup.Take(g.ctx, g.Client, dir, quiet); err != nil {
			g.t.Error(err)
		}
	})
}

// restore replaces the cluster. If it is to be torn, each shard comes from either of two backups, as after an unsafe recovery.
func (g *game) restore(isTorn bool) {
	must.Do(g.t, g.cluster.Kill())
	g.site = start(g.t, local.Config{Nodes: 3, Shards: 4})
	if isTorn {
		g.torn = []string{pick(g, g.backups), pick(g, g.backups), g.backups[0], g.backups[1]}
		g.older = slices.Collect(maps.Values(g.ops))
		g.restoreTorn(g.torn...)
	} else {
		must.Do(g.t, must.Get(backup.Open(pick(g, g.backups))).Restore(g.ctx, g.Client, quiet))
	}
	g.backups = nil
	for i := range g.tablets {
		g.launch(i)
	}
}

// settle mends the rules, retries what was rejected, and syncs until the rules hold no edit.
func (g *game) settle() {
	must.Do(g.t, g.setRules("open"))
	for _, c := range slices.Concat(g.tablets, g.tablets) {
		g.sync(c)
		for _, e := range c.Rejected() {
			_, _ = c.Retry(e) // it may have been released meanwhile
		}
	}
	for isHeld := true; isHeld; {
		isHeld = false
		for _, c := range g.tablets {
			g.sync(c)
			for _, e := range c.Rejected() {
				isHeld = isHeld || must.Get(e.Wait(g.ctx)).Code == lens.RuleUndecided
			}
		}
	}
}
