package cluster

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// deciderTimeout is how long one decider is waited for, before the next is asked.
const deciderTimeout = time.Second

type deciderQuestion struct {
	Index uint64
	Query []byte
}

type deciderAnswer struct {
	Answer []byte
	// Deciders are by the replica's log as it was after it had answered.
	Deciders []string
}

// AskDeciders gives a query to the Machine of each other replica that must agree before an entry is refused. It returns the answers of
// those that gave one, and whether all did. It passes over nodes that an operator is abandoning, and fails only if this one is stopping.
func (n *Node) AskDeciders(ctx context.Context, shard uint32, index uint64, query []byte) (answers [][]byte, all bool, err error) {
	group, err := n.awaitShard(ctx, shard)
	if err != nil {
		return nil, false, err
	}
	deciders, err := n.deciders(group, index)
	if err != nil {
		return nil, false, n.Err()
	}
	question, _ := json.Marshal(deciderQuestion{index, query}) // a number and bytes cannot fail
	all = true
	for i := 0; i < len(deciders); i++ {
		if deciders[i] == n.config.Advertise || slices.Contains(n.directive.Load().conditions().Excused, deciders[i]) {
			continue
		}
		try, cancel := context.WithTimeout(ctx, deciderTimeout)
		encoded, err := n.at(try, deciders[i], group, methodDecider, (*worker).answerDecider, question)
		cancel()
		var a deciderAnswer
		if err != nil || json.Unmarshal(encoded, &a) != nil {
			all = false
			continue
		}
		answers = append(answers, a.Answer)
		deciders = append(deciders, slices.DeleteFunc(a.Deciders, func(addr string) bool { return slices.Contains(deciders, addr) })...)
	}
	return answers, all, n.Err()
}

func (n *Node) deciders(group, index uint64) ([]string, error) {
	var addresses []string
	if err := n.loop.do(func() {
		if r := n.loop.core.Replica(group); r != nil {
			addresses = r.Deciders(index)
		}
	}); err != nil || len(addresses) == 0 {
		return nil, replica.ErrNotHere
	}
	return addresses, nil
}

func (w *worker) answerDecider(ctx context.Context, body []byte) (_ []byte, err error) {
	var q deciderQuestion
	var a deciderAnswer
	if err := json.Unmarshal(body, &q); err != nil {
		return nil, err
	}
	if a.Answer, err = w.peek(ctx, q.Query); err != nil {
		return nil, err
	}
	if a.Deciders, err = w.node.deciders(w.group, q.Index); err != nil {
		return nil, err
	}
	return json.Marshal(a)
}
