package sim

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These runs move jobs between three spaces on two real shards, while a technician's late edits chase them. The
// commands and reads are the real ones. Package routing needs a real node, so its part is played here, by clients
// that repeat any request which is not answered soon.

const (
	secondMigration = `{version: 2, steps: [{create: tasks, fields: {title: string, notes: string,
		hours: {type: int, merge: sum}, photos: {type: list, of: string}}}]}`
	// requestLimit is how long a client waits for an answer before it asks again.
	requestLimit = 300 * time.Millisecond
)

// crews are the spaces, with their groups.
var (
	crewNames  = []string{"a:crew", "b:crew", "c:crew"}
	crewGroups = map[string]uint64{"a:crew": 1, "b:crew": 2, "c:crew": 1}
)

// tasks returns the catalog of these runs.
func tasks() *lens.Translator {
	first := translator().Catalog()
	entry, _, err := migration.Publish(first, sure(migration.Parse("0002_tasks.yaml", []byte(secondMigration))))
	return sure(lens.New(sure(first.Apply(sure(entry, err)))))
}

// A holding is a task as one space has it.
type holding struct {
	Head      uint64
	Task      map[string]any // nil if it is not there
	Photos    int            // records, whether or not the task is there
	Conflicts []string       // who lost each to whom
}

type holdingQuestion struct{ Space, ID string }

var holdings = space.Read[holdingQuestion, holding]{Name: "holding", Run: func(r *space.Reader, q holdingQuestion) (h holding, _ error) {
	v, t := r.Space(q.Space), r.Translator()
	version := t.Catalog().Version(2)
	table := version.Table("tasks")
	h.Head = v.Head()
	h.Task, _ = t.Document(2, table.Identity(), q.ID, v.Record(table.Slot, q.ID), v)
	for id := range v.Scan(version.Table("tasks.photos").Slot, "") {
		if strings.HasPrefix(id, q.ID+"/") {
			h.Photos++
		}
	}
	for c := range v.Conflicts(v.Departure(wire.Key{Table: table.Slot, ID: q.ID}).Left) {
		if c.ID == q.ID && len(t.Unmerged(c)) > 0 {
			h.Conflicts = append(h.Conflicts, c.Lost.Subject+" to "+c.Won.Subject)
		}
	}
	return h, nil
}}

// A client is one thread of a story. It runs only between its calls of wait, so a run still replays exactly.
type client struct {
	*world
	t       *lens.Translator
	suspend func(struct{}) bool
	resume  func() (struct{}, bool)
	done    bool
	// onStep, if set, is called when a command has been proposed, and again when it has been applied. If it
	// returns true, the client loses the answer and all that it was doing, and starts its request again.
	onStep func() (dies bool)
	died   bool
	// rivals, if set, takes the clients that this one starts. Those wait for up to their slowness before each request.
	rivals   *[]*client
	slowness time.Duration
}

func (w *world) spawn(t *lens.Translator, story func(*client)) *client {
	c := &client{world: w, t: t}
	c.resume, _ = iter.Pull(func(suspend func(struct{}) bool) {
		c.suspend = suspend
		story(c)
		c.done = true
	})
	w.after(0, func() { c.resume() })
	return c
}

func (c *client) wait(d time.Duration) {
	c.after(d, func() { c.resume() })
	c.suspend(struct{}{})
}

func (w *world) leader(group uint64) *node {
	for _, n := range w.nodes {
		if n.running() && n.process.core.Replica(group) != nil && n.process.core.Replica(group).Status().Leads && !w.oneIn(8) {
			return n
		}
	}
	return nil
}

// request sends a command or a query to the leader of a space's group, until it is answered or the client has died.
func (c *client) request(name string, message []byte, isCommand bool) (answer []byte) {
	group := crewGroups[name]
	if c.slowness > 0 {
		c.wait(c.between(0, c.slowness))
	}
	for answered := false; !answered && !c.died; c.wait(time.Millisecond) {
		n := c.leader(group)
		if n == nil {
			c.wait(20 * time.Millisecond)
			continue
		}
		p, current := n.process, true
		step := func() { c.died = c.died || current && isCommand && c.onStep != nil && c.onStep() }
		take := func(given []byte) {
			if current {
				answer, answered = slices.Clone(given), true
				c.after(0, step)
			}
		}
		p.after(0, func() {
			if r := p.core.Replica(group); r == nil {
				return
			} else if !isCommand {
				if ticket, err := r.Read(); err == nil {
					p.worker(group).reads = append(p.worker(group).reads, read{replica: r, ticket: ticket, query: message, answer: take})
				}
			} else if at, err := r.Propose(message); err == nil {
				p.worker(group).proposals = append(p.worker(group).proposals, proposal{at: at, answer: take})
				c.after(c.between(0, 2*time.Millisecond), step)
			}
		})
		for deadline := c.now + requestLimit; !answered && !c.died && c.now < deadline; {
			c.wait(2 * time.Millisecond)
		}
		c.wait(0)
		current = false
	}
	return answer
}

func (c *client) propose(name string, command []byte) (result space.Result) {
	if answer := c.request(name, command, true); !c.died {
		result = sure(space.DecodeResult(answer))
	}
	return result
}

func ask[Q, A any](c *client, name string, read space.Read[Q, A], question Q) (answer A) {
	query, group := sure(read.Query(question)), crewGroups[name]
	if n := c.nodes[c.random.IntN(len(c.nodes))]; read.Stale && n.running() && n.process.workers[group] != nil {
		if encoded, err := n.process.workers[group].Query(0, query); err == nil { // however far behind it is
			c.wait(c.between(0, 5*time.Millisecond))
			return sure(read.Answer(encoded))
		}
	}
	if encoded := c.request(name, query, false); !c.died {
		answer = sure(read.Answer(encoded))
	}
	return answer
}

// persist repeats a request, as a caller does whose node has died, until it reports that it is done.
func (c *client) persist(request func() (done bool)) {
	for c.died = false; !request() || c.died; {
		c.died = false
	}
}

// deliver, carry and pickUp are routing's.
func (c *client) deliver(name space.DeliveryName) {
	if finish := c.carry(name); finish != nil {
		c.propose(name.Space, finish)
	}
}

func (c *client) carry(name space.DeliveryName) (finish []byte) {
	d := c.pickUp(name)
	if d == nil {
		return nil
	}
	var reply space.Reply
	if d.Move != nil {
		if result := c.propose(d.Move.To, d.Arrive(space.NoObstacle, 1)); !c.died {
			reply = sure(space.DecodeReply(result))
		}
	}
	for i, trail := range d.Trails {
		d.Laid(i, c.propose(trail.Space, trail.Command(d.Subject, 1)))
	}
	for i, batch := range d.Batches {
		if outcomes := c.decide(batch); !c.died {
			d.Decided(i, outcomes[0])
		}
	}
	return d.Finish(reply, 1)
}

func (c *client) pickUp(name space.DeliveryName) *space.Delivery {
	stays := func(q space.StaysQuestion) (answer space.Verbatim, _ error) {
		if answer = ask(c, q.Space, space.ReadStays, q); c.died {
			return answer, errors.New("the client has died")
		}
		return answer, nil
	}
	for !c.died {
		d := sure(space.DecodeDelivery(name, ask(c, name.Space, space.ReadDelivery, name.Question(""))))
		if d == nil || d.IsPinned() {
			return d
		}
		pin, _, err := d.FindWay(c.t, stays)
		if c.must(c.died || err == nil, "finding the way: %v", err); d.Pinned(c.propose(name.Space, pin)) {
			return d
		}
	}
	return nil
}

func (c *client) decide(b space.Batch) []wire.Outcome {
	for name := b.Runs[0].Space; !c.died; {
		result := c.propose(name, b.Command())
		switch b.Finish = ""; result.Refusal {
		case space.NotRefused:
			return result.Outcomes
		case space.Leaving:
			c.deliver(space.DeliveryOf(name, space.Writer{}))
		case space.Forwarding:
			delivery := space.DeliveryOf(name, b.WriterOf(&b.Runs[0]))
			c.rival(delivery)
			b.Finish = string(c.carry(delivery))
		default:
			c.must(false, "%s gives refusal %d", name, result.Refusal)
		}
	}
	return nil
}

// rival sometimes has another client carry a delivery too, as a shard's leader does. It pauses between its requests,
// so the record may move on before it is done.
func (c *client) rival(name space.DeliveryName) {
	if c.rivals == nil || !c.oneIn(3) {
		return
	}
	*c.rivals = append(*c.rivals, c.spawn(c.t, func(rival *client) {
		rival.slowness = c.between(0, 500*time.Millisecond)
		rival.deliver(name)
	}))
	if c.oneIn(4) {
		c.wait(c.between(0, time.Second))
	}
}

func (c *client) move(id, from, to string) {
	mv := space.Move{From: from, To: to, Subject: "dispatcher", Record: wire.Key{Table: c.t.Catalog().Version(2).Table("tasks").Slot, ID: id}}
	c.persist(func() bool {
		at := ask(c, from, space.Where, space.WhereQuestion{Space: from, Record: mv.Record})
		if at.Status == lens.Missing {
			c.must(c.died || at.To == to, "%s was to move from %s to %s, and is %+v", id, from, to, at)
			return true
		}
		c.propose(from, mv.Begin(at.Head, 1))
		c.deliver(space.DeliveryOf(from, space.Writer{}))
		return false
	})
}

// A tablet numbers one subject's edits to one space, and has seen it so far.
type tablet struct {
	space, subject, author string
	seq, seen              uint64
}

func (c *client) send(from *tablet, edits ...[]lens.NamedOp) {
	var bodies []string
	for _, named := range edits {
		c.queues.expect(from.author, len(named))
		bodies = append(bodies, string((&wire.Edit{Seen: from.seen, Ops: sure(c.t.Resolve(2, named))}).Append(nil)))
	}
	b := space.Batch{
		Subject: from.subject, Author: from.author, Caller: 2, Time: 1, Writer: space.Caller{Claims: "\x08\x00"},
		Runs: []space.Run{{Space: from.space, Launch: 1, Seq: from.seq + 1, Version: 2, Edits: wire.MakeEdits(bodies...)}},
	}
	from.seq += uint64(len(edits))
	c.persist(func() bool {
		outcomes := c.decide(b)
		c.must(c.died || len(outcomes[0].Rejections) == 0 && outcomes[0].Status == wire.Decided, "the edits of %+v got %+v", from, outcomes)
		return true
	})
	c.check(c.queues.finished(from.author))
}

func (c *client) look(name, id string) (h holding) {
	c.persist(func() bool { h = ask(c, name, holdings, holdingQuestion{name, id}); return true })
	return h
}

// A job is one task, and the technician who went offline while it was in the first space.
type job struct {
	id    string
	ana   tablet
	edits int // how many rounds of them she has sent
}

func task(op, id string, set, base map[string]any) lens.NamedOp {
	return lens.NamedOp{Op: op, Collection: "tasks", ID: id, Set: set, Base: base}
}

// newJob creates a task, and another that never moves. The office then changes a title that Ana will overwrite unseen.
func (c *client) newJob(id string) *job {
	j, office := &job{id: id, ana: tablet{space: crewNames[0], subject: "ana", author: "tablet of " + id}}, &tablet{space: crewNames[0], subject: "office", author: id}
	c.send(&j.ana, []lens.NamedOp{task("create", "stays-"+id, map[string]any{"hours": 0.0}, nil)})
	c.send(office, []lens.NamedOp{task("create", id, map[string]any{"title": "Pump", "notes": "seen", "hours": 0.0}, nil), j.photo(0)})
	j.ana.seen = c.look(crewNames[0], id).Head
	c.send(office, []lens.NamedOp{task("update", id, map[string]any{"title": "unseen"}, nil)})
	return j
}

func (j *job) photo(n int) lens.NamedOp {
	return lens.NamedOp{Op: "create", Collection: "tasks.photos", ID: fmt.Sprint(j.id, "/", n), Parent: j.id, Set: map[string]any{"value": fmt.Sprint(n)}}
}

// work sends a round of Ana's edits. A sum shows any that is applied twice or never, and the photos show their order.
func (c *client) work(j *job) {
	j.edits++
	hour := func(id string) lens.NamedOp {
		return task("update", id, map[string]any{"hours": float64(j.edits)}, map[string]any{"hours": float64(j.edits - 1)})
	}
	c.send(&j.ana, []lens.NamedOp{hour(j.id), hour("stays-" + j.id)}, []lens.NamedOp{j.photo(j.edits)},
		[]lens.NamedOp{task("update", j.id, map[string]any{"title": fmt.Sprint(j.edits), "notes": fmt.Sprint(j.edits)}, nil)})
	if c.rivals != nil { // the photo was created on its way, so only a trail can lead to it
		again := j.photo(j.edits)
		again.Op, again.Parent = "update", ""
		c.send(&j.ana, []lens.NamedOp{again})
	}
}

// tour sends one run of edits that go to and fro between some jobs, and the tasks that have stayed.
func (c *client) tour(bo *tablet, jobs []*job) {
	var edits [][]lens.NamedOp
	for range 6 {
		id := jobs[c.random.IntN(len(jobs))].id
		if c.oneIn(4) {
			id = "stays-" + id
		}
		edits = append(edits, []lens.NamedOp{task("update", id, nil, nil)})
	}
	c.send(bo, edits...)
}

// verify checks that the task is in one space, with all that was written to it, and that nothing of it is in any other.
func (c *client) verify(j *job, at string) {
	var photos []any
	for n := range j.edits + 1 {
		photos = append(photos, fmt.Sprint(n))
	}
	want := fmt.Sprint(map[string]any{"id": j.id, "title": j.edits, "notes": j.edits, "hours": j.edits, "photos": photos}, len(photos), []string{"office to ana"})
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
	office := &tablet{space: crewNames[0], subject: "office", author: "late office of " + j.id, seen: j.ana.seen}
	c.send(office, []lens.NamedOp{task("update", j.id, map[string]any{"notes": "last"}, nil)})
	conflicts := c.look(at, j.id).Conflicts
	c.must(slices.Contains(conflicts, "ana to office"), "after the office's last edit, %s has the conflicts %v", at, conflicts)
}

// withTasks makes a cluster whose two shards know of tasks, and runs a story in it.
func withTasks(config Config, story func(*world, *lens.Translator)) (result Result) {
	config.Real, config.Moves, config.Shards, config.Replicas = true, true, 2, 3
	w, t := newWorld(config), tasks()
	defer w.close()
	result.Err = w.guard(func() {
		w.load(200 * time.Millisecond)
		w.recoverFully()
		w.awaitClients(w.spawn(t, func(c *client) {
			for _, name := range crewNames {
				c.propose(name, sure(space.CatalogCommand(t.Catalog().Entries()[1])))
			}
		}))
		story(w, t)
	})
	result.Counts, result.Digest, result.Simulated = w.Counts, w.digest.Sum64(), w.now
	return result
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
	return withTasks(Config{Seed: seed, Nodes: 3, Founders: 3, DeadAfter: time.Hour, KeepBytes: 1 << 20, Trace: trace}, func(w *world, t *lens.Translator) {
		for fatal, reached := 0, true; reached; fatal++ {
			for _, group := range []uint64{1, 2} {
				reached = false
				w.awaitClients(w.spawn(t, func(c *client) {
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
						c.work(j)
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
	return withTasks(config, func(w *world, t *lens.Translator) {
		jobs, places, over := make([]*job, 3), map[*job]string{}, false
		w.awaitClients(w.spawn(t, func(c *client) {
			for i := range jobs {
				jobs[i] = c.newJob(fmt.Sprint("job-", i))
				places[jobs[i]] = crewNames[0]
				c.work(jobs[i])
			}
		}))
		var clients, rivals []*client
		busy := func(pause time.Duration, step func(*client)) {
			clients = append(clients, w.spawn(t, func(c *client) {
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
		bo := &tablet{space: crewNames[0], subject: "ana", author: "second tablet", seen: jobs[len(jobs)-1].ana.seen}
		busy(2*time.Second, func(c *client) { c.tour(bo, jobs) })
		busy(100*time.Millisecond, func(c *client) {
			c.died = false
			c.deliver(space.DeliveryOf(crewNames[w.random.IntN(len(crewNames))], space.Writer{}))
		})
		for range 2 {
			w.storm()
			w.recoverFully()
		}
		over = true
		w.awaitClients(clients...)
		w.awaitClients(rivals...)
		w.check(w.queues.err)
		w.awaitClients(w.spawn(t, func(c *client) {
			for _, j := range jobs {
				c.verify(j, places[j])
				c.overwrite(j, places[j])
			}
		}))
	})
}
