package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/feed"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
)

const (
	ndjson      = "application/x-ndjson"
	eventStream = "text/event-stream"

	// idleBeat is how often a quiet stream looks at its log unasked. It also sends something, to keep proxies from closing it.
	idleBeat = 15 * time.Second
	// tokenCheck is how often a quiet stream asks whether its token has been revoked.
	tokenCheck = time.Second
	// stallPause is how long a stream waits before it asks again of a shard that did not answer, or
	// that has yet to get a change to the catalog.
	stallPause = 500 * time.Millisecond
)

// A follower is one stream of a space's changes.
type follower struct {
	*Server
	call        *call
	question    reads.Question // After is the last position sent
	format      string
	left        int    // changes still to send; negative for no limit
	revision    uint64 // of the shard's catalog, at the last page
	beatDue     time.Time
	woken       chan struct{}
	last        model.Cursor // of the last line sent, or else the caller's
	isLineBegun bool         // with spaces
}

// changes streams a space's applied edits, translated.
func (s *Server) changes(c *call) error {
	q, err := s.question(c, atVersion|afterCursor|resumed)
	if err != nil {
		return err
	}
	follow, err := strconv.ParseBool(cmp.Or(c.query.Get("follow"), "true"))
	if err != nil {
		return model.BadRequest.With("follow must be true or false")
	}
	f := &follower{Server: s, call: c, question: q, format: ndjson, left: cmp.Or(q.Limit, -1), woken: make(chan struct{}, 1)}
	f.last = model.Cursor{Position: q.After, Epoch: q.Epoch, Time: q.AfterTime, Catalog: q.AfterRevision}
	if strings.Contains(c.r.Header.Get("Accept"), eventStream) {
		f.format = eventStream
	}
	if !follow || c.r.Method == http.MethodHead {
		return f.catchUp()
	}
	return f.follow()
}

// Changed wakes the follower, which then reads the log for itself.
func (f *follower) Changed(feed.Update) {
	select {
	case f.woken <- struct{}{}:
	default:
	}
}

// follow sends changes as they happen. Once it has begun, whatever stops it is simply its end: the
// reader resumes from its last cursor, and that request is told why, if there is still a why.
func (f *follower) follow() error {
	c := f.call
	defer f.Hub.Subscribe(f.question.Space, f)()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	go func() {
		defer cancel()
		for c.stillAllowed() == nil && pause.For(ctx, tokenCheck) {
		}
	}()
	if c.ctx = ctx; !c.grant.Expires.IsZero() {
		var cancel context.CancelFunc
		c.ctx, cancel = context.WithDeadline(ctx, c.grant.Expires)
		defer cancel()
	}
	f.putOffBeat()
	defer f.endLine()
	for {
		evolved := f.Shards.Changed() // the version may be retired
		err, wait := f.catchUp(), time.Until(f.beatDue)
		problem, final := errors.AsType[*model.Problem](err)
		final = final && problem.Status != http.StatusTooManyRequests
		c.tab.Settle()
		switch {
		case !c.streaming:
			return err
		case final || f.left == 0 || err != nil && f.Cluster.Serving() != nil:
			return nil
		case err != nil || f.revision < f.Shards.Revision():
			wait = stallPause
		}
		select {
		case <-f.woken:
		case <-evolved:
		case <-time.After(wait):
			if f.beat() != nil {
				return nil
			}
		case <-f.draining:
			return nil
		case <-c.ctx.Done():
			return nil
		}
	}
}

// beat shows that a quiet stream is alive. NDJSON has no line that every reader ignores, but its next line may begin with spaces.
func (f *follower) beat() error {
	if time.Now().Before(f.beatDue) {
		return nil
	}
	f.putOffBeat()
	if f.format == eventStream {
		return f.call.stream(f.format, []byte(":\n\n"))
	}
	f.isLineBegun = true
	return f.call.stream(f.format, []byte(" "))
}

func (f *follower) putOffBeat() { f.beatDue = time.Now().Add(cmp.Or(f.IdleBeat, idleBeat)) }

// endLine makes a change with no ops of the spaces that a stream would end with. It tells nothing, so it needs no valid token.
func (f *follower) endLine() {
	if f.isLineBegun {
		line, _ := appendJSON(nil, model.Change{Cursor: f.last, Origin: model.Origin{Position: f.last.Position}, Ops: []model.Translated{}})
		_ = f.call.write(line) // the stream ends either way
	}
}

// catchUp sends the changes that were in the log when it began. A page may have to replay the log
// before it, so all but the first, for which the reader is waiting, are as large as can be.
func (f *follower) catchUp() error {
	for end, page := uint64(0), reads.DefaultPageItems; f.left != 0; page = reads.MaxPageItems {
		if f.question.Limit = page; f.left > 0 {
			f.question.Limit = min(f.left, page)
		}
		answer, err := askSpace(f.Server, f.call, reads.Changes, f.question)
		if err == nil {
			err = f.send(answer.Bytes, answer.Body.Cursors)
		}
		if err != nil {
			return err
		}
		f.question.After, f.left = answer.Body.Through, f.left-len(answer.Body.Cursors)
		f.question.AfterTime, f.revision = 0, answer.Revision // only the caller's cursor needs checking
		if n := len(answer.Body.Cursors); n > 0 {
			f.last = answer.Body.Cursors[n-1]
			f.question.AfterRevision = answer.Revision
			f.putOffBeat()
		}
		if end = cmp.Or(end, answer.Head.Position); f.question.After >= end {
			f.question.Following = true
			break
		}
	}
	return nil
}

// send passes on lines of changes, which have these cursors.
func (f *follower) send(lines []byte, cursors []model.Cursor) error {
	if f.format == ndjson {
		f.isLineBegun = f.isLineBegun && len(lines) == 0
		return f.call.stream(f.format, lines)
	}
	var events []byte
	for line := range bytes.Lines(lines) {
		events, cursors = fmt.Appendf(events, "id: %s\ndata: %s\n", cursors[0], line), cursors[1:]
	}
	return f.call.stream(f.format, events)
}
