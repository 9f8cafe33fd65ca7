package cluster

import (
	"context"
	"errors"

	"github.com/shapeshift-sync/shapeshift/internal/replication/placement"
	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// Errors with which a [LeaderHandler] has its call repeated: at whichever node leads by then, or after a pause.
var (
	ErrNotLeader = replica.ErrNotHere
	ErrBusy      = replica.ErrBusy
)

// A LeaderHandler answers calls on a node that believes that it leads the shard. It runs on a goroutine of the caller's, so it may
// block. It must not change the request.
type LeaderHandler func(ctx context.Context, shard uint32, request []byte) ([]byte, error)

// HandleAtLeader sets what answers [Node.CallLeader] on this node. Until then, calls wait.
func (n *Node) HandleAtLeader(handler LeaderHandler) { n.handler.Store(&handler) }

// CallLeader has a shard's leader answer a request. It goes on through failures until ctx ends or the epoch changes, so the
// handler may run more than once, and even if CallLeader fails. Of an error from another node, only the text survives.
func (n *Node) CallLeader(ctx context.Context, shard uint32, request []byte) ([]byte, error) {
	group, err := n.awaitShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	era := n.peers.Era()
	if v := n.groups[group].view.Load(); v.leads() {
		if answer, err := v.worker.call(ctx, request); !worthRepeating(err) {
			return answer, err
		}
	}
	return n.atLeader(ctx, era, group, methodCall, (*worker).call, request)
}

func (w *worker) call(ctx context.Context, request []byte) ([]byte, error) {
	handler := w.node.handler.Load()
	if w.group == placement.Directory || !w.node.groups[w.group].view.Load().leads() {
		return nil, ErrNotLeader
	} else if handler == nil {
		return nil, ErrBusy
	}
	answer, err := (*handler)(ctx, uint32(w.group-1), request)
	if err != nil {
		for _, known := range []error{ErrNotLeader, ErrBusy, errNoRoom} {
			if errors.Is(err, known) {
				return nil, known // callers know these by their text
			}
		}
	}
	return answer, err
}

// ProposeHere is one try of [Node.Propose], for a command that this node has computed as the shard's leader, in an epoch. The
// command may be applied even if it fails. A [LeaderHandler] should return that error, and will be called again.
func (n *Node) ProposeHere(ctx context.Context, shard uint32, epoch uint64, cmd []byte) ([]byte, error) {
	v := n.viewOf(shard)
	switch {
	case len(cmd) > MaxCommandBytes:
		return nil, ErrTooLarge
	case !v.leads() || epoch != n.Identity().Epoch:
		return nil, ErrNotLeader
	}
	return n.timed(func() ([]byte, error) { return v.worker.propose(ctx, cmd) })
}
