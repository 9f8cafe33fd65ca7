// Package upload sends files from a Go device, as the TypeScript SDK does: on a connection of their own, with only
// a window of bytes in flight, and from wherever the last connection stopped. It keeps no files. The caller must
// keep each one until [Sender.Send] has succeeded.
package upload

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coder/websocket"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/flow"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// patience is how long a server that owes an answer may say nothing.
	patience = 10 * time.Second
	// The wait between connections is random, and its bound doubles from the first of these to the second.
	firstBackoff, maxBackoff = 250 * time.Millisecond, 4 * time.Second
)

// A Refusal is the server's answer to a request that failed.
type Refusal wire.FileAnswer

func (r *Refusal) Error() string { return r.Code + ": " + r.Detail }

// passing are the codes that say nothing about the file.
var passing = []string{"unavailable", "rate_limited", "needs_auth", "quarantined"}

// IsPassing reports whether the same request may soon succeed.
func (r *Refusal) IsPassing() bool { return slices.Contains(passing, r.Code) }

// A Sender has one connection at a time. It is for one goroutine.
type Sender struct {
	Network session.Network

	node     int
	socket   *websocket.Conn
	opened   time.Time
	window   flow.Window
	moved    bool // the server has taken some bytes on this connection
	message  []byte
	overlaps bool // its node takes numbered uploads
}

// Send returns once the server has stored a file, or has refused it with a [*Refusal], or ctx has ended.
func (s *Sender) Send(ctx context.Context, space string, file schema.FileRef, content io.ReaderAt) error {
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := s.try(ctx, space, file, content)
		if err == nil {
			return nil
		}
		if s.Close(); s.moved {
			backoff, s.moved = firstBackoff, false
		}
		if refusal, ok := errors.AsType[*Refusal](err); ok && !slices.Contains(passing, refusal.Code) {
			return err
		}
		s.node++
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(rand.N(backoff)):
		}
	}
}

// Close drops the connection. The next Send makes another.
func (s *Sender) Close() {
	if s.socket != nil {
		_ = s.socket.CloseNow() // nothing that matters is in flight
		s.socket, s.message = nil, nil
	}
}

func (s *Sender) try(ctx context.Context, space string, file schema.FileRef, content io.ReaderAt) (err error) {
	isNew := s.socket == nil
	if isNew {
		err = s.connect(ctx)
	}
	if err == nil {
		err = s.send(ctx, wire.AppendFileHead(nil, wire.FileRequest{Put: file.String(), Space: space}))
	}
	if err == nil && isNew {
		err = s.awaitWelcome(ctx)
	}
	if err != nil {
		return err
	}
	answer, err := s.receive(ctx)
	for at := answer.Received; err == nil && !answer.Stored; {
		if at < file.Size && s.window.Open() {
			length := min(int64(s.window.Part()), file.Size-at)
			err, at = s.sendPart(ctx, wire.FileRequest{}, io.NewSectionReader(content, at, length)), at+length
		} else if answer, err = s.receive(ctx); err == nil {
			s.acknowledge()
		}
	}
	return err
}

// awaitWelcome reads the answer to the token.
func (s *Sender) awaitWelcome(ctx context.Context) error {
	answer, err := s.receive(ctx)
	s.overlaps = answer.Overlaps
	return err
}

// acknowledge takes note of the answer to the oldest part.
func (s *Sender) acknowledge() {
	now := time.Since(s.opened)
	s.window.Pong(&wire.Pong{At: uint64(now.Milliseconds())}, now)
	s.moved = true
}

func (s *Sender) connect(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var token string
	if s.Network.Token != nil {
		if token, err = s.Network.Token(ctx); err != nil {
			return err
		}
	}
	if s.socket, _, err = s.Network.Open(ctx, s.Network.URLs[s.node%len(s.Network.URLs)], wire.FilesPath); err != nil {
		return err
	}
	s.window, s.opened = flow.Window{}, time.Now()
	return s.send(ctx, wire.AppendFileHead(nil, wire.FileRequest{Token: &token}))
}

func (s *Sender) sendPart(ctx context.Context, request wire.FileRequest, part *io.SectionReader) error {
	const roomForPing = 8
	head := wire.AppendFileHead(s.message[:0], request)
	s.message = slices.Grow(head, int(part.Size())+roomForPing)[:len(head)+int(part.Size())]
	if _, err := io.ReadFull(part, s.message[len(head):]); err != nil {
		return &Refusal{Code: "damaged", Detail: err.Error()}
	}
	// Every part is answered, so each stands for a Ping, and none is sent.
	now, pings := time.Since(s.opened), s.window.Pings()
	if s.window.Seal(s.message, now); s.window.Pings() == pings {
		s.window.Ping(s.message, now)
	}
	return s.send(ctx, s.message)
}

func (s *Sender) send(ctx context.Context, message []byte) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.socket.Write(ctx, websocket.MessageBinary, message)
}

// receive passes over the empty messages by which a server says that it is still at work.
func (s *Sender) receive(ctx context.Context) (answer wire.FileAnswer, err error) {
	var message []byte
	for err == nil && len(message) == 0 {
		reading, cancel := context.WithTimeout(ctx, patience)
		_, message, err = s.socket.Read(reading)
		cancel()
	}
	if err == nil {
		answer, _, err = wire.ReadFileMessage[wire.FileAnswer](message)
	}
	if err == nil && answer.Code != "" {
		err = (*Refusal)(&answer)
	}
	return answer, err
}
