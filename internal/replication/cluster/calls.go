package cluster

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
)

// controlTimeout bounds a call by which nodes manage the cluster. All of them are retried.
const controlTimeout = 2 * time.Second

// Those calls are rare and small, so they are JSON, to which fields can be added.

func serveJSON[Request, Reply any](serve func(context.Context, Request) (Reply, error)) peer.Handler {
	return func(ctx context.Context, body []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, err
		}
		reply, err := serve(ctx, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	}
}

// A caller is the network, or a relay over it.
type caller interface {
	Call(ctx context.Context, addr, method string, request []byte) ([]byte, error)
}

func callJSON[Reply any](
	ctx context.Context, peers caller, addr, method string, request any,
) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	body, err := json.Marshal(request)
	if err == nil {
		body, err = peers.Call(ctx, addr, method, body)
	}
	if err == nil {
		err = json.Unmarshal(body, &reply)
	}
	return reply, err
}

// callAll calls many nodes at once, and returns the replies that came, by address.
func callAll[Reply any](
	ctx context.Context, peers *peer.Network, addrs []string, method string, request any,
) map[string]Reply {
	replies := map[string]Reply{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, addr := range addrs {
		calls.Go(func() {
			if reply, err := callJSON[Reply](ctx, peers, addr, method, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				replies[addr] = reply
			}
		})
	}
	calls.Wait()
	return replies
}

// missing returns the addresses that have no reply.
func missing[Reply any](addrs []string, replies map[string]Reply) (silent []string) {
	for _, addr := range addrs {
		if _, ok := replies[addr]; !ok {
			silent = append(silent, addr)
		}
	}
	return silent
}
