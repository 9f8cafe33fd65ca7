package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/next/internal/node"
	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

// faultyTokens returns neither a grant nor an error for the token "bug".
type faultyTokens struct{ tokens }

func (f faultyTokens) Verify(ctx context.Context, token string) (*auth.Grant, error) {
	if token == "bug" {
		var grant *auth.Grant
		return &auth.Grant{Subject: grant.Subject}, nil
	}
	return f.tokens.Verify(ctx, token)
}

// editUntilAlone has a new device make one edit after another, until the gateway has no other connection. One edit would
// not do: its change passes the pacer by if the follower is still pulling, or is being written to just then.
func (s server) editUntilAlone(t *testing.T) {
	writer := s.dial(t, hello("cy:north", 1))
	defer func() { _ = writer.socket.CloseNow() }()
	for seq, deadline := uint64(1), time.Now().Add(patience); time.Now().Before(deadline); seq++ {
		writer.push(run(crew, seq, 1, create(fmt.Sprint("cy", seq), "Pump")))
		if open, _ := s.Gateway.Connections(); open == 1 {
			return
		}
	}
	t.Fatal("no change has ended the follower's connection")
}

func TestABugEndsOnlyTheConnectionThatMeetsIt(t *testing.T) {
	t.Parallel()
	var backlog []string
	for i := range 40 {
		backlog = append(backlog, create(fmt.Sprint(i), "Pump"))
	}
	for name, bug := range map[string]struct {
		spoiled string
		frame   wire.Frame
	}{
		"in reading":      {"", &wire.Token{Token: "bug"}},
		"under a lock":    {"follows", &wire.Sync{ID: 1}},
		"in a push":       {"lanes", &wire.Push{Runs: []wire.Run{run(crew, 1, 1, backlog...)}}},
		"in a pull":       {"lanes", &wire.Follow{Space: "north:other"}},
		"in a change":     {spoiled: "pacer"},
		"in the greeting": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startNodes(t, 1, func(config *node.Config) { config.Verifier = faultyTokens{} })[0]
			var d *device
			mend := func() {}
			if bug.frame == nil && bug.spoiled == "" {
				d = s.dial(t, hello("bug", 1))
			} else {
				d = s.dial(t, hello("ana:north", 1), &wire.Follow{Space: crew})
				await[*wire.CaughtUp](d)
				mend = s.Gateway.Spoil(bug.spoiled)
				if bug.frame != nil {
					d.send(bug.frame)
				} else {
					s.editUntilAlone(t)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			for err := error(nil); err == nil; {
				_, _, err = d.socket.Read(ctx)
			}
			for open, counted := 1, 1; open+counted > 0; time.Sleep(time.Millisecond) {
				if open, counted = s.Gateway.Connections(); ctx.Err() != nil {
					t.Fatalf("%d connections are open, and %d are counted", open, counted)
				}
			}
			mend()
			other := s.dial(t, hello("bo:north", 1), &wire.Follow{Space: crew})
			await[*wire.CaughtUp](other)
			if outcome := other.push(run(crew, 1, 1, backlog...))[0]; outcome.Status != wire.Decided {
				t.Errorf("another device got %+v", outcome)
			}
		})
	}
}
