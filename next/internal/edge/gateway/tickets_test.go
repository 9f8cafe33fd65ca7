package gateway_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/next/internal/node"
	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

// lapsing is a verifier whose tokens can all be ended.
type lapsing struct{ ended atomic.Bool }

func (v *lapsing) Verify(ctx context.Context, token string) (*auth.Grant, error) {
	if v.ended.Load() {
		return nil, auth.ErrInvalid
	}
	return tokens{}.Verify(ctx, token)
}

func TestATicketIsGoodOnEveryNodeForAsLongAsItsToken(t *testing.T) {
	verifier := new(lapsing)
	servers := startNodes(t, 3, func(config *node.Config) { config.Verifier = verifier })
	token := "ana:" + strings.Repeat("north", 10)
	redeem := func(s server) *device { return s.dial(t, hello(wire.TicketOf(token), 1), &wire.Brief{Ticket: true}) }

	await[*wire.Welcome](servers[0].dial(t, hello(token, 1))) // which offers nothing
	for _, s := range servers {
		redeem(s).awaitClose(wire.Busy)
	}
	await[*wire.Welcome](servers[0].dial(t, hello(token, 1), &wire.Brief{}))
	for _, s := range servers {
		answer := redeem(s).next()
		for refusal, ok := answer.(*wire.Close); ok && refusal.Cause == wire.Busy; refusal, ok = answer.(*wire.Close) {
			answer = redeem(s).next() // the token is still on its way between the nodes
		}
		if welcome, ok := answer.(*wire.Welcome); !ok || welcome.Subject != "ana" {
			t.Fatalf("the ticket brought %+v", answer)
		}
	}
	verifier.ended.Store(true)
	for _, s := range servers {
		redeem(s).awaitClose(wire.NeedsAuth)
	}
}
