package gateway

import (
	"context"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

const (
	// ticketBytes bounds the tokens that a node holds for their tickets.
	ticketBytes = 32 << 20

	offerMethod, redeemMethod = "offer token", "redeem ticket"
)

// tickets serve a device whose connections are too short to carry both its token and any work. The device sends only
// a ticket: the last bytes of the token, which are part of its signature. The node looks up the whole token and
// checks it as usual, so a ticket grants nothing that its token does not, and ends when the token expires or is
// revoked.
//
// A device may never hear which node received its token. So that node copies the token to a second node, which any
// node can compute from the ticket. Both copies may be lost: a device whose ticket is unknown sends its token again.
type tickets struct {
	cluster *cluster.Node

	mu         sync.Mutex
	young, old map[string]string // tokens, by ticket; the old go when the young have grown to half of the limit
	youngBytes int
}

func newTickets(member *cluster.Node) *tickets {
	ts := &tickets{cluster: member, young: map[string]string{}}
	member.Peers().Handle(offerMethod, func(_ context.Context, token []byte) ([]byte, error) {
		ts.keep(string(token))
		return nil, nil
	})
	member.Peers().Handle(redeemMethod, func(_ context.Context, ticket []byte) ([]byte, error) {
		return []byte(ts.find(string(ticket))), nil
	})
	return ts
}

func (ts *tickets) keep(token string) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if ts.young[wire.TicketOf(token)] == token {
		return
	}
	if ts.youngBytes += len(token); ts.youngBytes > ticketBytes/2 {
		ts.old, ts.young, ts.youngBytes = ts.young, map[string]string{}, len(token)
	}
	token = strings.Clone(token)
	ts.young[wire.TicketOf(token)] = token
}

func (ts *tickets) find(ticket string) string {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if token, found := ts.young[ticket]; found {
		return token
	}
	return ts.old[ticket]
}

// offer makes the ticket of a token that has been verified good on every node.
func (ts *tickets) offer(token string) {
	if ts.keep(token); wire.TicketOf(token) != token {
		go ts.callHome(context.Background(), wire.TicketOf(token), offerMethod, []byte(token))
	}
}

// redeem returns the token of a ticket, or "" if it cannot be found.
func (ts *tickets) redeem(ctx context.Context, ticket string) string {
	if token := ts.find(ticket); token != "" || len(ticket) != wire.TicketBytes {
		return token
	}
	token := ts.callHome(ctx, ticket, redeemMethod, []byte(ticket))
	if token != "" {
		ts.keep(token)
	}
	return token
}

// callHome calls the live node that ranks highest for a ticket. It returns "" if that fails.
func (ts *tickets) callHome(ctx context.Context, ticket, method string, request []byte) string {
	home, highest := "", uint64(0)
	for _, node := range ts.cluster.Nodes() {
		if rank := xxh3.HashString(node.Address + ticket); node.Live && rank >= highest {
			home, highest = node.Address, rank
		}
	}
	if home == "" || home == ts.cluster.Peers().Address() {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	answer, _ := ts.cluster.Peers().Call(ctx, home, method, request)
	return wire.Freeze(answer)
}
