package source_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/lab/postgres"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first random history")
	histories = flag.Uint64("histories", 2, "how many random histories to play")
	harsh     = flag.Bool("harsh", false, "also pause and starve nodes")
)

// A game is a random history in which the database and offline tablets edit the same rows.
type game struct {
	*world
	dice    *rand.Rand
	server  *postgres.Server
	cluster *local.Cluster
	sources [2]*exec.Cmd
	tablets []tablet
	jobs    []string
	count   int
	// minutes has what everybody has added to each job. Each status and each word of the notes is new, and replaced has the statuses
	// that somebody saw and then wrote over.
	minutes         map[string]int
	statuses, words map[string][]string
	replaced        map[string]bool
}

type tablet struct {
	*client.Client
	status string // the name of that field
}

func (g *game) fresh(prefix string) string {
	g.count++
	return fmt.Sprint(prefix, g.count, "x")
}

func (g *game) startSource(i int) {
	g.sources[i] = exec.Command(localtest.Binary(g.T), "source", "postgres", "--url", g.front.URL, "--from", g.database, "--version", "1",
		"--table", "wo=jobs,part=jobs.parts", "--space", "d1:{crew}", "--write-back", "status,minutes,notes,part.qty")
	g.sources[i].Stderr = g.Output()
	must.Do(g, g.sources[i].Start())
}

func (g *game) killSource(i int) {
	_ = g.sources[i].Process.Kill()
	if _ = g.sources[i].Wait(); g.sources[i].ProcessState.Exited() {
		g.Error("the source had given up")
	}
}

func (g *game) editRow() {
	id, by := g.jobs[g.dice.IntN(len(g.jobs))], 1+g.dice.IntN(9)
	switch g.dice.IntN(9) {
	case 0, 1:
		status := g.fresh("e")
		g.replaced[g.sql("UPDATE wo SET status = '%s' FROM (SELECT status FROM wo WHERE id = '%s' FOR UPDATE) seen WHERE id = '%[2]s' RETURNING seen.status", status, id)] = true
		g.statuses[id] = append(g.statuses[id], status)
	case 2, 3:
		g.sql("UPDATE wo SET minutes = minutes + %d WHERE id = '%s'", by, id)
		g.minutes[id] += by
	case 4:
		word := g.fresh("e")
		g.sql("UPDATE wo SET notes = '%s ' || notes, title = '%[1]s' WHERE id = '%s'", word, id)
		g.words[id] = append(g.words[id], word)
	case 5:
		g.sql("UPDATE wo SET crew = '%c', minutes = minutes + %d WHERE id = '%s'", 'a'+g.dice.IntN(3), by, id)
		g.minutes[id] += by
	case 6:
		g.sql("INSERT INTO part VALUES ('%s', '%s', 'nut', 1); UPDATE part SET qty = qty + 1 WHERE wo_id = '%[2]s'", g.fresh("p"), id)
	case 7:
		g.sql("DELETE FROM part WHERE id = (SELECT min(id) FROM part WHERE wo_id = '%s')", id)
	case 8:
		id = g.fresh("j")
		g.sql("INSERT INTO wo (id, title, crew, notes) VALUES ('%s', 'New', 'b', 'Ring first.')", id)
		g.jobs = append(g.jobs, id)
	}
}

func (g *game) editRecord(t tablet) {
	space := t.Space(crews[g.dice.IntN(len(crews))])
	shown := space.List("jobs")
	if len(shown) == 0 {
		return
	}
	job, by := shown[g.dice.IntN(len(shown))], 1+g.dice.IntN(9)
	id := job["id"].(string)
	switch g.dice.IntN(8) {
	case 0, 1:
		status := g.fresh("t")
		must.Get(space.Update("jobs", id, fields{t.status: status}))
		g.replaced[fmt.Sprint(job[t.status])], g.statuses[id] = true, append(g.statuses[id], status)
		// A status of its own is no rival while a restore has that held and out of sight.
		for _, held := range t.Rejected() {
			if op := held.Ops()[0]; op.ID == id && op.Set[t.status] != nil {
				g.replaced[fmt.Sprint(op.Set[t.status])] = true
			}
		}
	case 2, 3:
		must.Get(space.Increment("jobs", id, "minutes", float64(by)))
		g.minutes[id] += by
	case 4:
		word := g.fresh("t")
		must.Get(space.Update("jobs", id, fields{"notes": fmt.Sprint(job["notes"], " ", word)}))
		g.words[id] = append(g.words[id], word)
	case 5:
		for _, part := range job["parts"].([]any) {
			if id := part.(fields)["id"].(string); g.dice.IntN(3) == 0 {
				must.Get(space.Delete("jobs.parts", id))
			} else {
				must.Get(space.Update("jobs.parts", id, fields{"qty": 100 + by}))
			}
		}
	case 6:
		must.Get(space.Edit(lens.NamedOp{Op: "create", Collection: "jobs.parts", ID: g.fresh("p"), Parent: id, Set: fields{"sku": "pin", "qty": by}}))
	case 7:
		id = g.fresh("j")
		must.Get(space.Create("jobs", id, fields{"title": "Found", "notes": "Ring first.", "minutes": by}))
		g.minutes[id] = by
	}
}

func (g *game) play(turns int) {
	for range turns {
		time.Sleep(time.Duration(g.dice.IntN(15)) * time.Millisecond) // so that faults land in every stage
		switch t, roll := g.tablets[g.dice.IntN(len(g.tablets))], g.dice.IntN(100); {
		case *harsh && roll < 2:
			g.hinderANode(roll == 0)
		case roll < 42:
			g.editRow()
		case roll < 84:
			g.editRecord(t)
		case roll < 95:
			g.sync(t.Client)
		case roll < 98:
			i := g.dice.IntN(2)
			g.killSource(i)
			g.startSource(i)
		case roll < 99:
			must.Do(g, g.server.Kill())
			must.Do(g, g.server.Restart())
			g.catchesUp()
		default:
			victim := g.cluster.Nodes[g.dice.IntN(3)]
			must.Do(g, victim.Kill())
			g.editRow()
			must.Do(g, victim.Start())
			must.Do(g, victim.WaitReady(g.Context()))
		}
	}
}

// hinderANode pauses or starves a node for long enough that it loses its shards, while the database goes on.
func (g *game) hinderANode(isPause bool) {
	const length = 3 * time.Second
	paused, running := 180*time.Millisecond, 20*time.Millisecond
	if isPause {
		paused = length
	}
	victim, ended := g.cluster.Nodes[g.dice.IntN(3)], make(chan error)
	ctx, cancel := context.WithTimeout(g.Context(), length)
	defer cancel()
	go func() { ended <- victim.Starve(ctx, paused, running) }()
	for ; ctx.Err() == nil; time.Sleep(length / 10) {
		g.editRow()
	}
	must.Do(g, <-ended)
}

// catchesUp waits until a source is at work again, so that most of a game is played while one is.
func (g *game) catchesUp() {
	g.selects("1", "SELECT count(*) FROM pg_replication_slots WHERE active")
}

// rejections syncs every tablet, and describes the edits that are rejected or held.
func (g *game) rejections() any {
	var text string
	for _, t := range g.tablets {
		g.sync(t.Client)
		for _, e := range t.Rejected() {
			text += fmt.Sprintf("%+v: %+v\n", e.Ops(), must.Get(e.Wait(g.Context())))
		}
	}
	return text
}

func (g *game) showLogs() {
	for _, space := range crews {
		for after := new(model.Cursor); after != nil && g.Failed(); {
			page := must.Get(g.client.Log(g.Context(), space, after.Position))
			for _, e := range page.Edits {
				g.Logf("%s %s", space, must.Get(json.Marshal(e)))
			}
			after = page.Next
		}
	}
}

// judge returns a line for each piece of work that is lost or doubled.
func (g *game) judge() (wrongs []string) {
	lost := map[string]string{}
	for _, c := range g.conflicts() {
		lost[c.ID] += string(must.Get(json.Marshal(c.Lost)))
	}
	for id, want := range g.minutes {
		if got := g.sql("SELECT minutes FROM wo WHERE id = '%s'", id); got != fmt.Sprint(want) {
			wrongs = append(wrongs, fmt.Sprintf("%s has %s minutes, want %d", id, got, want))
		}
	}
	for id, statuses := range g.statuses {
		final := g.sql("SELECT status FROM wo WHERE id = '%s'", id)
		for _, status := range statuses {
			if status != final && !g.replaced[status] && !strings.Contains(lost[id], status) {
				wrongs = append(wrongs, fmt.Sprintf("the status %s of %s was overwritten unseen, with no conflict", status, id))
			}
		}
	}
	for id, words := range g.words {
		kept := g.sql("SELECT notes FROM wo WHERE id = '%s'", id)
		for _, word := range words {
			if count := strings.Count(kept, word); count > 1 || count == 0 && !strings.Contains(lost[id], word) {
				wrongs = append(wrongs, fmt.Sprintf("the notes of %s have %s %d times: %s", id, word, count, kept))
			}
		}
	}
	return wrongs
}

func TestBothSidesEndEqualThroughKillsAMigrationAndARestore(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := &game{
				dice: rand.New(rand.NewPCG(seed, 1)), server: must.Get(postgres.Start(settings...)), jobs: []string{"j1", "j2", "j3", "j4"},
				minutes: map[string]int{"j1": 10, "j2": 10, "j3": 10, "j4": 10}, statuses: map[string][]string{}, words: map[string][]string{}, replaced: map[string]bool{},
			}
			t.Cleanup(func() { _ = g.server.Close() })
			g.world = newFront(t, g.server)
			g.cluster = localtest.Start(t, local.Config{Binary: localtest.Binary(t), Nodes: 3, Shards: 3, Migrations: "testdata/migrations"})
			g.nodes.Store(new(g.cluster.URLs()))
			for i := range g.sources {
				g.startSource(i)
				defer g.killSource(i)
			}
			g.settles()
			g.tablets = []tablet{{g.device(1), "status"}, {g.device(2), "state"}, {g.device(2), "state"}}
			g.play(120)
			must.Get(g.client.Publish(t.Context(), model.File{Name: "3.yaml", Source: string(must.Get(os.ReadFile("testdata/3.yaml")))}))
			g.tablets = append(g.tablets, tablet{g.device(3), "state"})
			dir := g.backUp()
			g.play(120)

			must.Do(t, g.cluster.Kill())
			g.cluster = localtest.Start(t, local.Config{Binary: localtest.Binary(t), Nodes: 3, Shards: 3})
			g.editRow()
			g.restoreTo(dir, g.cluster.URLs()...)
			g.play(160)

			defer g.showLogs()
			g.awaits("", g.rejections) // an edit is held until what it needs has returned
			g.settles()
			g.selects("", strings.Replace(problems, "ORDER", "AND kind <> 'restored' ORDER", 1))
			if wrongs := g.judge(); len(wrongs) > 0 {
				t.Fatal(strings.Join(wrongs, "\n"))
			}

			// The judge misses none of three pieces of work that never arrived.
			g.minutes["j1"]++
			g.statuses["j1"], g.words["j1"] = append(g.statuses["j1"], g.fresh("s")), append(g.words["j1"], g.fresh("w"))
			if wrongs := g.judge(); len(wrongs) != 3 {
				t.Errorf("in a spoiled record, the judge found %q", wrongs)
			}
		})
	}
}
