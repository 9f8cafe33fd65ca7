package cluster

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

const (
	// MaxCommandBytes bounds one command.
	MaxCommandBytes = 8 << 20

	// The pause between two tries of a request doubles from the first of these to the second.
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 200 * time.Millisecond
)

// ErrTooLarge reports a command of more than MaxCommandBytes.
var ErrTooLarge = errors.New("command too large")

// A try that fails with this, or with one of package replica's errors, is repeated. They cross the network as their text.
var errNoRoom = errors.New("the leader's disk is nearly full")

// These only explain a request that ran out of time.
var (
	errNoLeader = errors.New("no leader is known")
	errNoAnswer = errors.New("the leader did not answer")
)

// A service is something that a replica does for a request.
type service func(w *worker, ctx context.Context, body []byte) ([]byte, error)

// Propose has a shard apply cmd, and returns the result. It goes on through failures until ctx
// ends or the epoch changes, so cmd may be applied more than once, and even if Propose fails. The
// caller must not change cmd afterwards.
func (n *Node) Propose(ctx context.Context, shard uint32, cmd []byte) ([]byte, error) {
	group, err := n.awaitShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	return n.timed(func() ([]byte, error) { return n.propose(ctx, group, cmd) })
}

// timed records how long a proposal takes, if it succeeds.
func (n *Node) timed(propose func() ([]byte, error)) ([]byte, error) {
	start := time.Now()
	result, err := propose()
	if err == nil {
		n.metrics.proposals.Observe(time.Since(start).Seconds())
	}
	return result, err
}

func (n *Node) propose(ctx context.Context, group uint64, cmd []byte) ([]byte, error) {
	if len(cmd) > MaxCommandBytes {
		return nil, ErrTooLarge
	}
	era, toldOf := n.peers.Era(), &n.groups[group].toldOf
	if era != toldOf.Load() && n.config.Recovered != nil && group != placement.Directory {
		if _, err := n.proposeIn(ctx, era, group, n.config.Recovered(n.layout.Load().Epoch^era)); err != nil {
			return nil, err
		}
		toldOf.Store(era)
	}
	return n.proposeIn(ctx, era, group, cmd)
}

func (n *Node) proposeIn(ctx context.Context, era, group uint64, cmd []byte) ([]byte, error) {
	if v := n.groups[group].view.Load(); v.leads() && era == n.peers.Era() {
		if result, err := v.worker.propose(ctx, cmd); !worthRepeating(err) {
			return result, err
		}
	}
	return n.atLeader(ctx, era, group, methodPropose, (*worker).propose, cmd)
}

// worthRepeating reports whether a try at this node's own replica is to be followed by those of atLeader, which
// also explains a context that has ended.
func worthRepeating(err error) bool {
	return err == replica.ErrNotHere || err == replica.ErrBusy || err == errNoRoom ||
		err == context.Canceled || err == context.DeadlineExceeded
}

// Query asks a shard's Machine, which has by then applied every command that succeeded before the
// call. It goes on through failures until ctx ends. An error of the Machine's own is returned at
// once; from another node, only its text survives.
func (n *Node) Query(ctx context.Context, shard uint32, req []byte) ([]byte, error) {
	group, err := n.awaitShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	return n.query(ctx, group, methodQuery, req)
}

func (n *Node) query(ctx context.Context, group uint64, method string, req []byte) ([]byte, error) {
	if v := n.groups[group].view.Load(); v != nil && v.Current && !v.worker.lagging.Load() {
		if answer, err := v.worker.queryWithin(ctx, localTimeout, req); !worthRepeating(err) {
			return answer, err
		} else if err == replica.ErrBusy && !v.worker.lagging.Swap(true) {
			time.AfterFunc(laggingFor, func() { v.worker.lagging.Store(false) })
		}
	}
	return n.atLeader(ctx, n.peers.Era(), group, method, (*worker).query, req)
}

// Download is Query for a page of a download. However many of those wait for a link, other answers pass them.
// With atLeader it always asks the leader's Machine, so that every node gets the same replica's answer.
func (n *Node) Download(ctx context.Context, shard uint32, req []byte, atLeader bool) ([]byte, error) {
	group, err := n.awaitShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	if v := n.groups[group].view.Load(); v.leads() || !atLeader && v.sound() {
		if generation, ok := v.worker.confirmedSince(ctx); ok {
			if answer, err := v.worker.ask(generation, req); !worthRepeating(err) {
				return answer, err
			}
		}
	}
	if !atLeader {
		return n.query(ctx, group, methodDownload, req)
	}
	return n.atLeader(ctx, n.peers.Era(), group, methodDownload, (*worker).query, req)
}

// QueryStale is Query for an answer that may lack the latest commands. It saves the round trips that would rule that out.
func (n *Node) QueryStale(ctx context.Context, shard uint32, req []byte) ([]byte, error) {
	group, err := n.awaitShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	if v := n.groups[group].view.Load(); v != nil && v.Current {
		if answer, err := v.worker.peek(ctx, req); !worthRepeating(err) {
			return answer, err
		}
	}
	return n.atLeader(ctx, n.peers.Era(), group, methodPeek, (*worker).peek, req)
}

// QueryReplica asks one replica's Machine as it is now, however far behind. It tries once.
func (n *Node) QueryReplica(ctx context.Context, addr string, shard uint32, req []byte) ([]byte, error) {
	group, err := n.awaitShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	return n.at(ctx, addr, group, methodPeek, (*worker).peek, req)
}

func (n *Node) awaitShard(ctx context.Context, shard uint32) (uint64, error) {
	if err := n.await(ctx); err != nil {
		return 0, err
	}
	group, ok := n.groupOf(shard)
	if !ok {
		return 0, fmt.Errorf("there is no shard %d", shard)
	}
	return group, nil
}

// atLeader tries a request at the group's leader until it is served or ctx ends. A proposal also ends with its era.
func (n *Node) atLeader(ctx context.Context, era, group uint64, method string, serve service, body []byte) ([]byte, error) {
	defer n.suspect(group)()
	route, delay, why := &n.groups[group].route, minRetryDelay, errNoLeader
	for ctx.Err() == nil {
		if n.ctx.Err() != nil {
			return nil, ErrClosed
		} else if (method == methodPropose || method == methodCall) && era != n.peers.Era() {
			return nil, errNewEpoch
		}
		h := route.hop.Load()
		if h.leader == "" {
			n.awaitLeader(ctx, group, h)
			continue
		}
		try, cancel := context.WithCancel(ctx)
		detach := context.AfterFunc(h.ctx, cancel)
		answer, err := n.at(try, h.leader, group, method, serve, body)
		recalled := try.Err() != nil
		detach()
		cancel()
		switch why = err; {
		case err == nil:
			return answer, nil
		case recalled:
			why, delay = errNoAnswer, minRetryDelay
		case err == replica.ErrBusy || err == errNoRoom || errors.Is(err, peer.ErrOverflow):
		case err == replica.ErrNotHere || errors.Is(err, peer.ErrUnreachable):
			route.doubt(h)
			delay = min(delay, seekInterval)
		default:
			return nil, err
		}
		n.metrics.retries.Inc()
		pause.For(ctx, delay/2+rand.N(delay/2))
		delay = min(2*delay, maxRetryDelay)
	}
	return nil, fmt.Errorf("%s: %w (%s)", placement.GroupName(group), ctx.Err(), why.Error())
}

// at tries a request at one node.
func (n *Node) at(
	ctx context.Context, addr string, group uint64, method string, serve service, body []byte,
) ([]byte, error) {
	if addr == n.config.Advertise {
		return n.here(ctx, group, serve, body)
	}
	answer, err := relay{n, group}.Call(ctx, addr, method, addressed(group, body))
	if text, ok := err.(peer.RemoteError); ok {
		for _, known := range []error{replica.ErrNotHere, replica.ErrBusy, errNoRoom} {
			if string(text) == known.Error() {
				return nil, known
			}
		}
	}
	return answer, err
}

func (n *Node) here(ctx context.Context, group uint64, serve service, body []byte) ([]byte, error) {
	if group < uint64(len(n.groups)) {
		if v := n.groups[group].view.Load(); v.sound() {
			return serve(v.worker, ctx, body)
		}
	}
	return nil, replica.ErrNotHere
}

func addressed(group uint64, body []byte) []byte {
	return append(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64+len(body)), group), body...)
}

func (n *Node) serveReplica(serve service) peer.Handler {
	return func(ctx context.Context, req []byte) ([]byte, error) {
		group, size := binary.Uvarint(req)
		if size <= 0 {
			return nil, errors.New("malformed request")
		}
		return n.here(ctx, group, serve, req[size:])
	}
}
