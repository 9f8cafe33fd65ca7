package cluster

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// deciderTimeout is how long one decider is waited for, before the next is asked.
const deciderTimeout = time.Second

type deciderQuestion struct {
	Entry replica.Position
	Query []byte
}

type deciderAnswer struct {
	// Answer is nil if the replica abstains.
	Answer []byte
	// Deciders are by the replica's log as it was after it had answered.
	Deciders []string
}

// AskDeciders gives a query to the Machine of each other replica that must agree before an entry is refused. It returns the answers of
// those that gave one, and whether all did. It passes over replicas that abstain and nodes that an operator is abandoning, and fails only
// if this one is stopping.
func (n *Node) AskDeciders(ctx context.Context, shard uint32, index uint64, query []byte) (answers [][]byte, all bool, err error) {
	group, err := n.awaitShard(ctx, shard)
	if err != nil {
		return nil, false, err
	}
	var deciders []string
	var entry replica.Position
	if n.withReplica(group, func(r *replica.Replica) { deciders, entry = r.Deciders(index), r.At(index) }) != nil || len(deciders) == 0 {
		return nil, false, n.Err()
	}
	question, _ := json.Marshal(deciderQuestion{entry, query}) // numbers and bytes cannot fail
	all = true
	for i := 0; i < len(deciders); i++ {
		if deciders[i] == n.config.Advertise || slices.Contains(n.directive.Load().conditions().Excused, deciders[i]) {
			continue
		}
		try, cancel := context.WithTimeout(ctx, deciderTimeout)
		encoded, err := relay{n, group}.Call(try, deciders[i], methodDecider, addressed(group, question))
		cancel()
		var a deciderAnswer
		if err != nil || json.Unmarshal(encoded, &a) != nil {
			all = false
			continue
		}
		if a.Answer != nil {
			answers = append(answers, a.Answer)
		}
		deciders = append(deciders, slices.DeleteFunc(a.Deciders, func(addr string) bool { return slices.Contains(deciders, addr) })...)
	}
	return answers, all, n.Err()
}

// MayHaveApplied reports whether this node's replica may have applied an entry before it restarted or lost its state. It must
// then not agree to refuse that entry.
func (n *Node) MayHaveApplied(shard uint32, index uint64) bool {
	may := true
	if group, ok := n.groupOf(shard); ok && n.withReplica(group, func(r *replica.Replica) { may = r.MayHaveApplied(index) }) == nil {
		return may
	}
	return true
}

// withReplica has the loop call f with the node's replica of a group.
func (n *Node) withReplica(group uint64, f func(*replica.Replica)) error {
	var r *replica.Replica
	if err := n.loop.do(func() {
		if r = n.loop.core.Replica(group); r != nil {
			f(r)
		}
	}); err != nil || r == nil {
		return replica.ErrNotHere
	}
	return nil
}

func (n *Node) answerDecider(ctx context.Context, req []byte) (_ []byte, err error) {
	var q deciderQuestion
	var a deciderAnswer
	group, size := binary.Uvarint(req)
	if size <= 0 || json.Unmarshal(req[size:], &q) != nil || !isClosed(n.formed) {
		return nil, replica.ErrNotHere
	}
	var abstains bool
	if err := n.withReplica(group, func(r *replica.Replica) { abstains = r.Abstain(q.Entry) }); err != nil {
		return nil, err
	} else if abstains {
		return json.Marshal(a)
	}
	if a.Answer, err = n.here(ctx, group, (*worker).peek, q.Query); err != nil {
		return nil, err
	}
	if n.withReplica(group, func(r *replica.Replica) { a.Deciders = r.Deciders(q.Entry.Index) }) != nil || len(a.Deciders) == 0 {
		return nil, replica.ErrNotHere
	}
	return json.Marshal(a)
}
