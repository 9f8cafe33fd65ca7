package gateway

import (
	"context"
	"io"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

const (
	connectionsPerSubject = 1024
	// freeMessageBytes is how much of a message may arrive before it is charged to its subject.
	freeMessageBytes = liveBytes
)

// subjects counts the connections of each subject.
type subjects struct {
	mu          sync.Mutex
	connections map[string]int // by payer
}

// A subject is whoever holds a connection's token.
type subject struct {
	name, payer string
	account     *budget.Account
	message     budget.Tab // the one that is arriving or being handled, if it is large
}

// acquire counts a connection, or returns nil if its subject has too many.
func (ss *subjects) acquire(grant *auth.Grant, node *budget.Node) *subject {
	payer := grant.Payer()
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if payer != "" && ss.connections[payer] >= connectionsPerSubject {
		return nil
	}
	if ss.connections == nil {
		ss.connections = map[string]int{}
	}
	ss.connections[payer]++
	account := node.Open(payer)
	return &subject{name: grant.Subject, payer: payer, account: account, message: budget.Tab{Account: account}}
}

func (ss *subjects) release(s *subject) {
	if s == nil {
		return
	}
	s.message.Settle()
	s.account.Close()
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.connections[s.payer]--; ss.connections[s.payer] == 0 {
		delete(ss.connections, s.payer)
	}
}

// pace returns once the subject can afford to have a frame read, or ctx has ended.
func (s *subject) pace(ctx context.Context, frame wire.Frame, bytes int) {
	price := budget.Frame(bytes)
	switch frame.(type) {
	case *wire.Follow, *wire.Sync, *wire.Token:
		price += budget.Query
	}
	_ = s.account.Pace(ctx, price)
}

// read reads the rest of a message. A large one is charged as it arrives, so that a device on a slow link holds
// only what it has sent, and stays charged until its frames have been handled.
func (s *subject) read(ctx context.Context, r io.Reader, limit int) (string, error) {
	message, err := s.readUpTo(ctx, &chargedReader{r, &s.message, freeMessageBytes}, limit+1)
	if len(message) > limit {
		return "", malformed("a message may take at most %d bytes", wire.MaxDeviceMessageBytes)
	}
	return message, err
}

func (s *subject) readUpTo(ctx context.Context, r io.Reader, limit int) (string, error) {
	message, err := s.account.ReadUpTo(ctx, r, limit)
	return wire.Freeze(message), err
}

type chargedReader struct {
	io.Reader
	tab  *budget.Tab
	free int
}

func (r *chargedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	charged := max(n-r.free, 0)
	if r.free = max(r.free-n, 0); charged > 0 && r.tab.Add(2*charged) != nil { // the piece, and its place in the whole
		return 0, busy(budget.ErrNoRoom.Error())
	}
	return n, err
}
