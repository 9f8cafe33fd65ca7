package sim

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// These runs send pushes that go to and fro between six spaces on three shards, while readers look for an edit that shows before an
// earlier one (P5). Nothing waits for a staged space here, so whoever meets one has it ruled on at once. Meanwhile senders and leaders
// die at any step, shards are split, and a backup is taken, which is restored at the end.

// The first shards hold the spaces, the next take halves of them, and the last take the backup.
const (
	spanShards, childShards, restoredShards = 3, 2, 2
	spacesPerShard                          = 2
)

// spanNames are the spaces, in order of hash.
var spanNames = func() (names []string) {
	const count = spanShards * spacesPerShard
	for i := 0; len(names) < count; i++ {
		if name := fmt.Sprintf("g%d:crew", i); int(routing.Of(name, count)) == len(names) {
			names = append(names, name)
		}
	}
	return names
}()

// evenRanges shares the hashes out among so many shards, from one on.
func evenRanges(first uint32, count uint64) (ranges placement.Ranges) {
	for i := range count {
		ranges = append(ranges, placement.Range{Shard: first + uint32(i), Start: i * placement.Hashes / count, End: (i + 1) * placement.Hashes / count})
	}
	return ranges
}

// A tally is a task whose hours count one tablet's edits. Those are sent to its home, which it may have left.
type tally struct{ id, home, at string }

// A roamer is a tablet that writes to all the spaces.
type roamer struct {
	author  string
	tallies []*tally
	// made has the tally of each edit that it has made, and numbers that edit's number in its space.
	made    []*tally
	numbers []uint64
	next    map[string]uint64
	// Of those edits, it has verdicts on the first answered, and somebody knows that the first known are decided.
	answered, known int
}

func (c *client) newRoamer(author string) *roamer {
	r := &roamer{author: author, next: map[string]uint64{}}
	for i, name := range append(spanNames[:len(spanNames):len(spanNames)], spanNames[c.random.IntN(len(spanNames))]) {
		t := &tally{fmt.Sprint(author, "'s ", i), name, name}
		creation := task("create", t.id, map[string]any{"hours": 0.0}, nil)
		c.persist(func(c *client) error { return c.submit(author, []routing.Run{runOf(t.id, name, 1, 0, creation)}) })
		r.tallies = append(r.tallies, t)
	}
	moved := r.tallies[len(spanNames)] // an edit to it stops its share of a span
	moved.at = spanNames[(slices.Index(spanNames, moved.home)+1+c.random.IntN(len(spanNames)-1))%len(spanNames)]
	c.move(moved.id, moved.home, moved.at)
	return r
}

// runOf returns a run of one edit, which a launch makes when it has seen its space up to a position.
func runOf(launch, name string, seq, seen uint64, op lens.NamedOp) routing.Run {
	ops := sure(lower.Resolve(translator(), 1, []lens.NamedOp{op}))
	ops[0].Seen = lens.Sight{Cursor: lens.Cursor{Epoch: epoch, Position: seen}}
	return routing.Run{Run: wire.Run{
		Space: name, Writer: program.Writer("ana", launch, name), Seq: seq, Version: 1,
		Fingerprint: translator().Catalog().Version(1).Fingerprint, Edits: wire.MakeEdits(string((&wire.Edit{Ops: ops}).Append(nil))),
	}}
}

// submit has some runs applied.
func (c *client) submit(author string, runs []routing.Run) error {
	outcomes, err := c.mover.Submit(context.Background(), routing.Submission{Subject: "ana", Author: author, Caller: 1, Runs: runs, Account: c.account})
	for i, outcome := range outcomes {
		c.must(outcome.Status == wire.Decided && len(outcome.Verdicts) == 1, "edit %d of %s to %s got %+v", runs[i].Seq, author, runs[i].Space, outcome)
		// A backup may have a later edit in the tablet's own space, and lack a late one in another shard. That one is then kept.
		v := outcome.Verdicts[0]
		c.must(v.Code == "" || v.Code == lens.Overtaken && v.Space != "" && v.At.Epoch != epoch, "edit %d of %s to %s got %+v", runs[i].Seq, author, runs[i].Space, outcome)
	}
	return err
}

// roam has a tablet make some edits, most of them to some of its spaces.
func (c *client) roam(r *roamer) {
	usual := c.random.Perm(len(spanNames))[:2+c.random.IntN(len(spanNames)-1)]
	for range 8 + c.random.IntN(32) {
		t := r.tallies[usual[c.random.IntN(len(usual))]]
		if c.oneIn(60) {
			t = r.tallies[len(spanNames)]
		}
		r.next[t.home]++
		r.made, r.numbers = append(r.made, t), append(r.numbers, r.next[t.home])
	}
}

// push sends the edits of a tablet that have no verdicts.
func (c *client) push(r *roamer) {
	var runs []routing.Run
	for i, t := range r.made[r.answered:] {
		runs = append(runs, runOf(r.author, t.home, r.numbers[r.answered+i], 0, add(t.id, "hours")))
	}
	c.persistWithRivals(func(c *client) error { return c.submit(r.author, runs) })
	r.answered += len(runs)
	r.known = max(r.known, r.answered)
}

// watch reads a tally, which must count every edit that was known to be decided when the read began, and every edit before those.
func (c *client) watch(r *roamer, t *tally) {
	known := r.known
	hours := c.look(t.at, t.id).Task["hours"].(float64)
	counted := 0.0
	for i, other := range r.made {
		if other != t {
			continue
		} else if counted++; counted <= hours {
			r.known = max(r.known, i+1)
		} else {
			c.must(i >= known, "%s lacks edit %d of %s, whose first %d were decided", t.at, i+1, r.author, known)
		}
	}
	c.must(hours <= counted, "%s counts %v of the %v edits of %s", t.at, hours, counted, r.author)
}

// releaseOverdue does for one space what its leader does when it has been left staged.
func (c *client) releaseOverdue(name string) error {
	shard := c.mover.Of(name)
	c.hosts[shard] = c.awaitLeader(shard)
	if err := c.leading.ReleaseOverdue(context.Background(), shard, name); !isWorthRepeating(err) && !space.Is(err, space.ErrMoved) {
		return err
	}
	return nil
}

// dieOrKill is a client's onStep. It may kill the client, a shard's leader, or both.
func (w *world) dieOrKill() bool {
	if victim := w.leader(groupOf(w.ranges[w.random.IntN(len(w.ranges))].Shard)); victim != nil && w.oneIn(150) {
		w.Faults++
		victim.crash(true)
		w.after(w.between(0, time.Second), victim.start)
	}
	return w.oneIn(40)
}

// RunSpans plays such a run, through two storms of faults.
func RunSpans(seed uint64, trace io.Writer) Result {
	dice := rand.New(rand.NewPCG(seed, 3))
	config := Config{Seed: seed, Nodes: 3 + dice.IntN(2), DeadAfter: 3 * time.Second, KeepBytes: 1 << (14 + dice.IntN(4)), Trace: trace}
	config.Founders, config.Shards, config.IsLoadEmpty = config.Nodes, spanShards+childShards+restoredShards, true
	return withTasks(config, func(w *world) {
		w.ranges = evenRanges(0, spanShards)
		roamers, isOver := make([]*roamer, 2), false
		w.awaitClients(w.spawn(func(c *client) {
			for i := range roamers {
				roamers[i] = c.newRoamer(fmt.Sprint("tablet ", i))
			}
		}))
		var clients, rivals []*client
		busy := func(pause time.Duration, step func(*client)) {
			clients = append(clients, w.spawn(func(c *client) {
				for c.onStep, c.rivals, c.isImpatient = w.dieOrKill, &rivals, true; !isOver; c.wait(w.between(0, pause)) {
					step(c)
				}
			}))
		}
		for _, r := range roamers {
			busy(600*time.Millisecond, func(c *client) { c.isSluggish = c.oneIn(2); c.roam(r); c.push(r) })
			for range 3 {
				busy(40*time.Millisecond, func(c *client) { c.watch(r, r.tallies[w.random.IntN(len(r.tallies))]) })
			}
		}
		sweep := func(c *client) {
			c.persist(func(c *client) error { return c.releaseOverdue(spanNames[w.random.IntN(len(spanNames))]) })
		}
		busy(100*time.Millisecond, sweep)
		var kept backup
		answered := make([]int, len(roamers))
		operator := w.spawn(func(c *client) {
			for _, chore := range w.random.Perm(childShards + 1) {
				if c.awaitStage(); chore < childShards {
					c.splitShard(uint32(chore), spanShards+uint32(chore))
					continue
				}
				for i, r := range roamers {
					answered[i] = r.answered
				}
				kept = c.backUp()
			}
		})
		for range 2 {
			w.run(2 * time.Second)
			w.storm()
			w.recoverFully()
		}
		w.awaitClients(operator)
		isOver = true
		clients = append(clients, w.spawn(func(c *client) { // for the readers that the others have left waiting
			for ; slices.ContainsFunc(slices.Concat(clients, rivals), func(other *client) bool { return other != c && !other.done }); c.wait(20 * time.Millisecond) {
				sweep(c)
			}
		}))
		w.awaitClients(clients...)
		w.must(w.affirmed > 0, "no span has taken effect")
		w.awaitClients(w.spawn(func(c *client) {
			c.verifyTallies(roamers)
			c.restore(kept, evenRanges(spanShards+childShards, restoredShards))
			for i, r := range roamers { // the backup has what was answered before it began, and the tablets still have the rest
				r.answered, r.known = answered[i], answered[i]
				c.releaseAll()
				for _, t := range r.tallies {
					c.watch(r, t)
					r.known = answered[i]
				}
				c.push(r)
				r.tallies = r.tallies[:len(spanNames)]
			}
			c.verifyTallies(roamers)
		}))
	})
}

// awaitStage returns after a while, and then soon after some space has been staged.
func (c *client) awaitStage() {
	c.wait(c.between(0, 3*time.Second))
	isStaged := func(n *node) bool {
		return n.running() && slices.ContainsFunc(spanNames, func(name string) bool {
			return n.process.machines.(shards).Replica(c.ranges.Of(uint64(space.Hash(name))).Shard).IsStaged(name)
		})
	}
	for deadline := c.now + 5*time.Second; c.now < deadline && !slices.ContainsFunc(c.nodes, isStaged); {
		c.wait(time.Millisecond)
	}
}

// releaseAll has a transaction on each space, which no staged one allows.
func (c *client) releaseAll() {
	for _, name := range spanNames {
		c.persist(func(c *client) error { return c.mover.Quarantine(context.Background(), name, false) })
	}
}

// verifyTallies checks that each edit counts once, when all have their verdicts.
func (c *client) verifyTallies(roamers []*roamer) {
	c.releaseAll()
	for _, r := range roamers {
		for _, t := range r.tallies {
			c.watch(r, t)
		}
	}
}
