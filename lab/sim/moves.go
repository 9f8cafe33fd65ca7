package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These runs move jobs between three spaces on two real shards, while a technician's late edits chase them.

// crewNames are the spaces. The second is on another shard than the other two.
var crewNames = func() (names []string) {
	for i := 0; len(names) < 3; i++ {
		if name := fmt.Sprintf("g%d:crew", i); int(routing.Of(name, movingShards)) == len(names)%movingShards {
			names = append(names, name)
		}
	}
	return names
}()

const movingShards = 2

func taskKey(id string) lens.Key {
	return lens.Key{Table: translator().Catalog().Version(1).Table("tasks").Slot, ID: id}
}

// A holding is a task as one space has it.
type holding struct {
	Head      uint64
	Task      map[string]any // nil if it is not there
	Photos    int            // records, whether or not the task is there
	Conflicts []string       // who lost each to whom
}

type holdingQuestion struct{ Space, ID string }

var holdings = query.Read[holdingQuestion, holding]{Name: "holding", Run: func(r *space.Reader, q holdingQuestion) (h holding, _ error) {
	v, t := r.Space(q.Space), r.Translator()
	h.Head = v.Head()
	h.Task, _ = t.Get(1, "tasks", q.ID, v)
	for id := range v.Scan(t.Catalog().Version(1).Table("tasks.photos").Slot, "") {
		if strings.HasPrefix(id, q.ID+"/") {
			h.Photos++
		}
	}
	for _, c := range v.WithConflicts(taskKey(q.ID)).Clone().Conflicts {
		h.Conflicts = append(h.Conflicts, c.Lost.Subject+" to "+c.Won.Subject)
	}
	return h, nil
}}

func (c *client) look(name, id string) (h holding) {
	c.persist(func(c *client) (err error) {
		h, err = routing.AskAbout(context.Background(), c.mover.Client, name, holdings, holdingQuestion{name, id})
		return err
	})
	return h
}

func (c *client) move(id, from, to string) {
	move := routing.Move{From: from, To: to, Record: taskKey(id), Seen: c.look(from, id).Head, Caller: decide.Caller{Subject: "dispatcher"}}
	c.persistWithRivals(func(carrier *client) error {
		_, err := carrier.mover.Move(context.Background(), move, carrier.account)
		if carrier != c && errors.Is(err, routing.ErrNoRecord) { // it has come back since
			return nil
		}
		return err
	})
}

// A tablet numbers one subject's edits to the first space, and has seen it so far.
type tablet struct {
	subject, author string
	seq, seen       uint64
}

// send has some edits decided, which must all get one verdict.
func (c *client) send(from *tablet, want lens.Code, edits ...[]lens.NamedOp) {
	var bodies []string
	for _, named := range edits {
		ops := sure(lower.Resolve(translator(), 1, named))
		for i := range ops {
			ops[i].Seen = lens.Sight{Cursor: lens.Cursor{Epoch: epoch, Position: from.seen}}
		}
		c.queues.expect(from.author)
		bodies = append(bodies, string((&wire.Edit{Ops: ops}).Append(nil)))
	}
	run := wire.Run{
		Space: crewNames[0], Writer: program.Writer(from.subject, from.author, ""), Seq: from.seq + 1,
		Version: 1, Fingerprint: translator().Catalog().Version(1).Fingerprint, Edits: wire.MakeEdits(bodies...),
	}
	from.seq += uint64(len(edits))
	c.persistWithRivals(func(c *client) error {
		outcomes, err := c.mover.Submit(context.Background(), routing.Submission{
			Subject: from.subject, Author: from.author, Caller: 1, Runs: []routing.Run{{Run: run}}, Account: c.account,
		})
		if err == nil {
			isWrong := slices.ContainsFunc(outcomes[0].Verdicts, func(v wire.Verdict) bool { return v.Code != want })
			c.must(outcomes[0].Status == wire.Decided && !isWrong, "the edits of %s from %d got %+v", from.author, run.Seq, outcomes)
		}
		return err
	})
	c.check(c.queues.finished(from.author))
}

// A job is one task, and the technician who went offline while it was in the first space.
type job struct {
	id    string
	ana   tablet
	edits int // how many rounds of them she has sent
	// visits counts those that another tablet has added to the task.
	visits int
}

func task(op, id string, set, base map[string]any) lens.NamedOp {
	return lens.NamedOp{Op: op, Collection: "tasks", ID: id, Set: set, Base: base}
}

// newJob creates a task, and another that never moves. The office then changes a title that Ana will overwrite unseen.
func (c *client) newJob(id string) *job {
	j, office := &job{id: id, ana: tablet{subject: "ana", author: "tablet of " + id}}, &tablet{subject: "office", author: id}
	c.send(&j.ana, "", []lens.NamedOp{task("create", "stays-"+id, map[string]any{"hours": 0.0, "visits": 0.0}, nil)})
	c.send(office, "", []lens.NamedOp{task("create", id, map[string]any{"title": "0", "notes": "0", "hours": 0.0, "visits": 0.0}, nil), j.photo(0)})
	j.ana.seen = c.look(crewNames[0], id).Head
	c.send(office, "", []lens.NamedOp{task("update", id, map[string]any{"title": "unseen"}, map[string]any{"title": "0"})})
	return j
}

func (j *job) photo(n int) lens.NamedOp {
	return lens.NamedOp{Op: "create", Collection: "tasks.photos", ID: fmt.Sprint(j.id, "/", n), Parent: j.id, Set: map[string]any{"value": fmt.Sprint(n)}}
}

// work sends a round of Ana's edits. A sum shows any that is applied twice or never, and the photos show their order.
func (c *client) work(j *job) {
	j.edits++
	texts := func(n int) map[string]any { return map[string]any{"title": fmt.Sprint(n), "notes": fmt.Sprint(n)} }
	blank, caption := j.photo(j.edits), j.photo(j.edits) // the photo is created where its task is, so only a pointer can lead to it
	blank.Set = map[string]any{"value": ""}
	caption.Op, caption.Parent, caption.Base = "update", "", blank.Set
	c.send(&j.ana, "", []lens.NamedOp{add(j.id, "hours"), blank}, []lens.NamedOp{add("stays-"+j.id, "hours")},
		[]lens.NamedOp{task("update", j.id, texts(j.edits), texts(j.edits-1))})
	c.send(&j.ana, "", []lens.NamedOp{caption})
}

func add(id, sum string) lens.NamedOp {
	return lens.NamedOp{Op: "update", Collection: "tasks", ID: id, Increment: map[string]float64{sum: 1}}
}

// tour sends one run of edits that go to and fro between some jobs, and the tasks that have stayed.
func (c *client) tour(bo *tablet, jobs []*job) {
	var edits [][]lens.NamedOp
	for range 6 {
		if j := jobs[c.random.IntN(len(jobs))]; c.oneIn(4) {
			edits = append(edits, []lens.NamedOp{add("stays-"+j.id, "visits")})
		} else {
			edits, j.visits = append(edits, []lens.NamedOp{add(j.id, "visits")}), j.visits+1
		}
	}
	c.send(bo, "", edits...)
}

// verify checks that the task is in one space, with all that was written to it, and that nothing of it is in any other.
func (c *client) verify(j *job, at string) {
	var photos []any
	for n := range j.edits + 1 {
		photos = append(photos, fmt.Sprint(n))
	}
	want := fmt.Sprint(map[string]any{"id": j.id, "title": j.edits, "notes": j.edits, "hours": j.edits, "visits": j.visits, "photos": photos}, len(photos), []string{"office to ana"})
	for _, name := range crewNames {
		h := c.look(name, j.id)
		got := fmt.Sprint(h.Task, h.Photos, h.Conflicts)
		c.must(name == at && got == want || name != at && h.Task == nil && h.Photos == 0, "%s has %s, and %s should have %s", name, got, at, want)
	}
	stayed := c.look(crewNames[0], "stays-"+j.id).Task
	c.must(stayed["hours"] == float64(j.edits), "after %d rounds, the task that stayed is %v", j.edits, stayed)
}

// overwrite moves a job round all the spaces, and then has the office write over Ana's notes, which it has never seen.
func (c *client) overwrite(j *job, at string) {
	for i, n := slices.Index(crewNames, at), len(crewNames); i < slices.Index(crewNames, at)+n; i++ {
		c.move(j.id, crewNames[i%n], crewNames[(i+1)%n])
	}
	office := &tablet{subject: "office", author: "late office of " + j.id, seen: j.ana.seen}
	c.send(office, "", []lens.NamedOp{task("update", j.id, map[string]any{"notes": "last"}, map[string]any{"notes": "0"})})
	conflicts := c.look(at, j.id).Conflicts
	c.must(slices.Contains(conflicts, "ana to office"), "after the office's last edit, %s has the conflicts %v", at, conflicts)
}

// withTasks makes a cluster whose shards know of tasks, and runs a story in it.
func withTasks(config Config, story func(*world)) (result Result) {
	config.Real, config.Shards, config.Replicas = true, cmp.Or(config.Shards, movingShards), 3
	w := newWorld(config)
	w.ranges, w.lineage = w.maps[0].Ranges(), []uint64{epoch}
	defer w.close()
	result.Err = w.guard(func() {
		w.load(200 * time.Millisecond)
		w.recoverFully()
		w.awaitClients(w.spawn(func(c *client) {
			for shard := range uint32(config.Shards) {
				for sure(routing.Ask(context.Background(), c.mover.Client, shard, readInstalled, struct{}{})).Opening < openingCommands {
					c.wait(100 * time.Millisecond)
				}
			}
		}))
		story(w)
	})
	result.Counts, result.Digest, result.Simulated = w.Counts, w.digest.Sum64(), w.now
	return result
}

// withMoves is withTasks for a story in which moves may be left unfinished.
func withMoves(config Config, story func(*world)) Result {
	return withTasks(config, func(w *world) {
		over := false
		sweeper := w.spawn(func(c *client) { // as each leader finishes the moves that nobody is carrying
			for ; !over; c.wait(w.between(0, 100*time.Millisecond)) {
				c.persist(func(c *client) error { return c.finishMove(crewNames[w.random.IntN(len(crewNames))]) })
			}
		})
		story(w)
		over = true
		w.awaitClients(sweeper)
	})
}

func (w *world) awaitClients(clients ...*client) {
	w.check(w.await(recoveryLimit, func() error {
		if i := slices.IndexFunc(clients, func(c *client) bool { return !c.done }); i >= 0 {
			return fmt.Errorf("client %d has not finished", i)
		}
		return nil
	}))
}

// RunEveryStep tells one story again and again: a job moves to the other shard, on to a third space and back to
// the first, and late edits follow it after each move. Each time, it kills the leader of one of the shards at another
// step, together with the node that was carrying the work. Its Faults are how many such deaths there were.
func RunEveryStep(seed uint64, trace io.Writer) Result {
	return withMoves(Config{Seed: seed, Nodes: 3, Founders: 3, DeadAfter: time.Hour, KeepBytes: 1 << 20, Trace: trace}, func(w *world) {
		for fatal, reached := 0, true; reached; fatal++ {
			for _, group := range []uint64{1, 2} {
				reached = false
				w.awaitClients(w.spawn(func(c *client) {
					j, steps := c.newJob(fmt.Sprint("job-", fatal, "-", group)), 0
					c.onStep = func() bool {
						if steps++; steps != fatal+1 {
							return false
						}
						victim := w.leader(group)
						for victim == nil {
							victim = w.leader(group)
						}
						reached, w.Faults = true, w.Faults+1
						victim.crash(true)
						w.after(w.between(0, time.Second), victim.start)
						return true
					}
					for i, from := range crewNames {
						c.move(j.id, from, crewNames[(i+1)%len(crewNames)])
						if c.work(j); i == 0 {
							c.send(&j.ana, lens.Parted, []lens.NamedOp{add(j.id, "hours"), add("stays-"+j.id, "hours")})
						}
					}
					c.verify(j, crewNames[0])
				}))
				w.check(w.await(recoveryLimit, w.whole))
			}
		}
	})
}

// RunMoves moves some jobs about at random through two storms of faults, while their late edits are sent, and
// while other clients carry out the same moves and edits, as a shard's leader does.
func RunMoves(seed uint64, trace io.Writer) Result {
	dice := rand.New(rand.NewPCG(seed, 2))
	config := Config{Seed: seed, Nodes: 3 + dice.IntN(3), DeadAfter: 3 * time.Second, KeepBytes: 1 << (12 + dice.IntN(6)), Trace: trace}
	config.Founders = config.Nodes
	return withMoves(config, func(w *world) {
		jobs, places, over := make([]*job, 3), map[*job]string{}, false
		w.isGateShut = seed%3 == 0 // so that each late edit is followed by itself
		w.awaitClients(w.spawn(func(c *client) {
			for i := range jobs {
				jobs[i] = c.newJob(fmt.Sprint("job-", i))
				places[jobs[i]] = crewNames[0]
				c.work(jobs[i])
			}
		}))
		var clients, rivals []*client
		busy := func(pause time.Duration, step func(*client)) {
			clients = append(clients, w.spawn(func(c *client) {
				c.onStep, c.rivals = func() bool { return w.oneIn(30) }, &rivals
				for ; !over; c.wait(w.between(0, pause)) {
					step(c)
				}
			}))
		}
		for _, j := range jobs {
			moves := 0
			busy(time.Second, func(c *client) { c.work(j) })
			busy(time.Second, func(c *client) {
				if to := crewNames[w.random.IntN(len(crewNames))]; to != places[j] && moves < 30 {
					c.move(j.id, places[j], to)
					places[j], moves = to, moves+1
				}
			})
		}
		bo := &tablet{subject: "ana", author: "second tablet", seen: jobs[len(jobs)-1].ana.seen}
		busy(2*time.Second, func(c *client) { c.tour(bo, jobs) })
		for range 2 {
			w.storm()
			w.recoverFully()
		}
		over = true
		w.awaitClients(clients...)
		w.awaitClients(rivals...)
		w.check(w.queues.err)
		w.awaitClients(w.spawn(func(c *client) {
			for _, j := range jobs {
				c.verify(j, places[j])
				c.overwrite(j, places[j])
			}
		}))
	})
}
