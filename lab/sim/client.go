package sim

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// requestLimit is how long a client waits for an answer before it asks again.
const requestLimit = 300 * time.Millisecond

var (
	errDied     = errors.New("the client has died")
	errTimedOut = errors.New("the answer has come too late")
)

// A client is one thread of a story. It runs only between its calls of wait, so a run still replays exactly.
//
// It has the real code that carries edits and moves, and that decides them at a leader, and it stands in for that code's node.
// A leader's part runs in the client's own thread, on the replica of whichever node leads. So clients race as rival leaders do.
type client struct {
	*world
	routing.Node // is nil: moves and edits need only the methods below

	mover   *routing.Mover
	leading *lead.Leader
	known   placement.Ranges // the world's, as they were when it last paused
	account *budget.Account
	handler cluster.LeaderHandler
	hosts   map[uint32]*process // for each shard, the process in which it is acting as the leader

	suspend func(struct{}) bool
	resume  func() (struct{}, bool)
	done    bool
	// onStep, if set, is called when a command has been proposed, and again when it has been applied. If it
	// returns true, the client loses the answer and all that it was doing, and starts its request again.
	onStep func() (dies bool)
	died   bool
	// isImpatient has it give up on a few calls that have been answered, and go on.
	isImpatient bool
	// rivals, if set, takes the clients that this one starts. Those wait for up to their slowness before each request.
	rivals   *[]*client
	slowness time.Duration
	// isSluggish has its leader's clock gain time now and then, so that passes end early.
	isSluggish bool
	gained     time.Duration
}

func (c *client) clock() time.Time {
	if c.isSluggish && c.oneIn(12) {
		c.gained += 150 * time.Millisecond
	}
	return time.Unix(1, 0).Add(c.now + c.gained)
}

func (w *world) spawn(story func(*client)) *client {
	c := &client{world: w, account: budget.New(0).Open(""), hosts: map[uint32]*process{}, known: w.ranges}
	leader, catalog := lead.New(lead.Config{Cluster: c, Replicas: c, MayBatch: func() bool { return !w.isGateShut }}), sure(routing.NewCatalog())
	catalog.Offer(translator())
	decider := decide.New(decide.Config{Leader: leader, Now: c.clock})
	c.mover = routing.NewMover(routing.New(c, catalog, leader), decider, 0)
	c.leading, c.mover.CallsAtOnce = leader, 1
	c.mover.Pause = func(context.Context, time.Duration) bool {
		c.wait(c.between(0, 50*time.Millisecond))
		c.known = w.ranges
		return true
	}
	c.resume, _ = iter.Pull(func(suspend func(struct{}) bool) {
		c.suspend = suspend
		story(c)
		leader.Close()
		c.done = true
	})
	w.after(0, func() { c.resume() })
	return c
}

func (c *client) wait(d time.Duration) {
	c.after(d, func() { c.resume() })
	c.suspend(struct{}{})
}

// persist repeats a request, as a caller does whose node has died, until it succeeds.
func (c *client) persist(request func(*client) error) {
	for c.died = false; ; c.died = false {
		// After a split, the new shard's next leader may have yet to apply the end of its filling.
		if err := request(c); !c.died && !space.Is(err, space.ErrRestoring) && !errors.Is(err, errTimedOut) {
			c.check(err)
			return
		}
	}
}

// persistWithRivals sometimes has another client make the request too, as a node does whose caller has given up on it. That pauses
// between its steps, so the record may move on before it is done.
func (c *client) persistWithRivals(request func(*client) error) {
	for c.rivals != nil && c.oneIn(3) {
		*c.rivals = append(*c.rivals, c.spawn(func(rival *client) {
			rival.slowness = c.between(0, 500*time.Millisecond)
			rival.persist(request)
		}))
		if c.oneIn(2) {
			c.wait(c.between(0, time.Second))
		}
	}
	c.persist(request)
}

// finishMove carries a space's move to its end, if it has one and its shard has a leader.
func (c *client) finishMove(name string) error {
	shard := c.mover.Of(name)
	if c.hosts[shard] = c.awaitLeader(shard); !c.died {
		if err := c.mover.Finish(context.Background(), name); !isWorthRepeating(err) {
			return err
		}
	}
	return nil
}

func isWorthRepeating(err error) bool {
	return errors.Is(err, cluster.ErrNotLeader) || errors.Is(err, cluster.ErrBusy)
}

// isDelay reports whether a read has met a space that is staged, or that a split has taken away.
func isDelay(err error) bool {
	return errors.Is(err, cluster.ErrBusy) || errors.Is(err, space.ErrMoved)
}

func groupOf(shard uint32) uint64 { return uint64(shard) + 1 }

func (w *world) leader(group uint64) *node {
	for _, n := range w.nodes {
		if n.running() && n.process.leads(group) && !w.oneIn(8) {
			return n
		}
	}
	return nil
}

func (p *process) leads(group uint64) bool {
	return p.core.Replica(group) != nil && p.core.Replica(group).Status().Leads
}

func (c *client) awaitLeader(shard uint32) *process {
	for c.wait(c.between(0, c.slowness+time.Millisecond)); ; c.wait(20 * time.Millisecond) {
		if n := c.leader(groupOf(shard)); n != nil {
			return n.process
		}
	}
}

// atLeader tries something at one leader of a shard after another.
func (c *client) atLeader(shard uint32, try func(*process) ([]byte, error)) ([]byte, error) {
	for !c.died {
		if answer, err := try(c.awaitLeader(shard)); !isWorthRepeating(err) {
			return answer, err
		}
	}
	return nil, errDied
}

// request gives one process a command or a query.
func (c *client) request(p *process, shard uint32, message []byte, isCommand bool) (answer []byte, err error) {
	group, current := groupOf(shard), true
	step := func() { c.died = c.died || current && isCommand && c.onStep != nil && c.onStep() }
	isAnswered := false
	take := func(given []byte, failure error) {
		if current {
			answer, err, isAnswered = slices.Clone(given), failure, true
			c.after(0, step)
		}
	}
	err = cluster.ErrNotLeader
	p.after(0, func() {
		if r := p.core.Replica(group); r == nil {
			return
		} else if !isCommand {
			if ticket, err := r.Read(); err == nil {
				p.worker(group).reads = append(p.worker(group).reads, read{replica: r, ticket: ticket, query: message, answer: take})
			}
		} else if at, err := r.Propose(message); err == nil {
			p.worker(group).proposals = append(p.worker(group).proposals, proposal{at: at, answer: func(result []byte) { take(result, nil) }})
			c.after(c.between(0, 2*time.Millisecond), step)
		}
	})
	for deadline := c.now + requestLimit; !isAnswered && !c.died && c.now < deadline; {
		c.wait(2 * time.Millisecond)
	}
	c.wait(0)
	if current = false; c.died {
		return nil, errDied
	}
	return answer, err
}

// The rest implements [routing.Node], [lead.Cluster] and [lead.Replicas].

func (c *client) Identity() cluster.Identity {
	return cluster.Identity{Epoch: c.lineage[len(c.lineage)-1], Shards: c.Shards, FirstShards: c.Shards}
}

func (c *client) Epochs() []uint64                             { return c.lineage }
func (*client) Overridden() bool                               { return false }
func (c *client) Ranges() placement.Ranges                     { return c.known }
func (c *client) HandleAtLeader(handler cluster.LeaderHandler) { c.handler = handler }

func (c *client) Leads(shard uint32) bool {
	p := c.hosts[shard]
	return p.node.process == p && p.leads(groupOf(shard))
}

func (c *client) Replica(shard uint32) *space.Replica {
	return c.hosts[shard].machines.(shards).Replica(shard)
}

func (c *client) CallLeader(ctx context.Context, shard uint32, request []byte) ([]byte, error) {
	if bytes.Contains(request, []byte(`"Fate":"affirmed"`)) {
		c.affirmed++
	}
	answer, err := c.atLeader(shard, func(p *process) ([]byte, error) {
		c.hosts[shard] = p
		return c.handler(context.WithoutCancel(ctx), shard, request) // a deadline would be in real time
	})
	if c.isImpatient && err == nil && c.oneIn(20) {
		return nil, errTimedOut
	}
	return answer, err
}

func (c *client) ProposeHere(_ context.Context, shard uint32, _ uint64, command []byte) ([]byte, error) {
	return c.queues.note(command, func() ([]byte, error) { return c.request(c.hosts[shard], shard, command, true) })
}

func (c *client) Query(_ context.Context, shard uint32, query []byte) ([]byte, error) {
	return c.atLeader(shard, func(p *process) ([]byte, error) { return c.request(p, shard, query, false) })
}

func (c *client) Download(ctx context.Context, shard uint32, query []byte, _ bool) ([]byte, error) {
	return c.Query(ctx, shard, query)
}

func (c *client) QueryStale(ctx context.Context, shard uint32, query []byte) ([]byte, error) {
	if n := c.nodes[c.random.IntN(len(c.nodes))]; n.running() && n.process.workers[groupOf(shard)] != nil {
		if answer, err := n.process.workers[groupOf(shard)].Query(0, query); err == nil { // however far behind it is
			return answer, nil
		}
	}
	return c.Query(ctx, shard, query)
}
