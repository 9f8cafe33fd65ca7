package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/lab/history"
)

const (
	// writeInterval is the pause between an office's requests, and so how exactly a stall is measured.
	writeInterval = 100 * time.Millisecond
	readInterval  = 100 * time.Millisecond
	// requestTimeout is how long an HTTP client waits for one node before it tries another.
	requestTimeout = time.Second
)

// An office writes to one space over HTTP, one request at a time, and never gives up on an edit.
// The gaps between its acks are how stalls are measured.
type office struct {
	*run
	dice   dice
	space  string
	writer string
	seq    uint64
	node   int // it moves on from a node that does not answer, and now and then anyway

	mu      sync.Mutex
	lastAck time.Time
	longest time.Duration // of the gaps since stall was last called
	delay   error         // what has last held it up, since its last ack
}

func (r *run) newOffice(index int, space string) *office {
	return &office{run: r, dice: newDice(r.config.Seed, officeStreams+uint64(index)), space: space,
		writer: fmt.Sprint("office-", index), node: index, lastAck: time.Now()}
}

// nodeAt returns a client that tries one node once.
func (r *run) nodeAt(url string) *admin.Client {
	return &admin.Client{URLs: []string{url}, Token: r.adminToken,
		HTTP: &http.Client{Timeout: requestTimeout, Transport: r.transport}}
}

// write sends requests until load ends. The last one may take until ctx ends.
func (o *office) write(ctx, load context.Context) error {
	for ; load.Err() == nil; sleep(load, writeInterval) {
		if o.seq > backlogEdits && !o.witness.Saw(o.id(o.seq-backlogEdits)) {
			o.heldUp(errors.New("the witness is behind"))
			continue
		}
		request := o.draft()
		sends := 1
		if o.dice.oneIn(10) {
			sends++ // as if the first answer were lost
		}
		for range sends {
			if err := o.send(ctx, request); err != nil {
				return fmt.Errorf("%s: %w", o.writer, err)
			}
		}
	}
	o.recorder.Record(history.Event{Settled: &history.Settled{Author: o.writer, Time: o.recorder.Now()}})
	return nil
}

func (o *office) id(seq uint64) history.EditID {
	return history.EditID{Space: o.space, Author: o.writer, Seq: seq}
}

func (o *office) draft() model.Edits {
	request := model.Edits{Version: pick(o.dice, o.releases.supported(0)), Writer: o.writer}
	for range 1 + o.dice.IntN(3) {
		o.seq++
		ops := o.draw(o.dice, o.space, request.Version, func(string) bool { return true })
		if o.dice.oneIn(50) {
			ops[0].Set = map[string]any{pick(o.dice, []string{"title", "no_such_field"}): true}
		}
		request.Edits = append(request.Edits, model.Edit{Seq: o.seq, Version: request.Version, Ops: ops})
		o.recorder.Record(history.Event{Edit: &history.Edit{
			EditID: o.id(o.seq), Version: request.Version, Ops: ops, Start: o.recorder.Now()}})
	}
	return request
}

func (o *office) send(ctx context.Context, request model.Edits) error {
	for {
		urls := o.cluster.URLs()
		verdicts, err := o.nodeAt(urls[o.node%len(urls)]).Submit(ctx, o.space, request)
		if err != nil || o.dice.oneIn(10) {
			o.node++
		}
		switch {
		case err == nil && len(verdicts) != len(request.Edits):
			return fmt.Errorf("%d verdicts for %d edits", len(verdicts), len(request.Edits))
		case err == nil:
			o.acked(verdicts)
			return nil
		case admin.Is(err, model.UpgradeRequired):
			o.refused(o.writer, request.Version)
			request.Version++
		case ctx.Err() != nil || !isDelay(err):
			return err
		}
		o.heldUp(err)
		sleep(ctx, writeInterval/10)
	}
}

// refused records that a client was told to upgrade.
func (r *run) refused(author string, version uint32) {
	r.recorder.Record(history.Event{Refusal: &history.Refusal{Author: author, Version: version, Time: r.recorder.Now()}})
}

// isDelay reports whether err only says to try again. Any other answer to a good request is wrong.
func isDelay(err error) bool {
	_, answered := errors.AsType[*model.Problem](err)
	return !answered || admin.Is(err, model.Unavailable) || admin.Is(err, model.RateLimited)
}

func (o *office) acked(verdicts []model.Verdict) {
	for _, v := range verdicts {
		o.recorder.Record(history.Event{Verdict: &history.Verdict{
			EditID: o.id(v.Seq), Code: string(v.Code), Reason: v.Reason, Time: o.recorder.Now()}})
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.longest, o.lastAck, o.delay = max(o.longest, time.Since(o.lastAck)), time.Now(), nil
}

func (o *office) heldUp(by error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.delay = by
}

// stalled describes a space from which the office gets no acks.
func (o *office) stalled() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return errors.Join(fmt.Errorf("%s takes no edits", o.space), o.delay)
}

func (o *office) ackedSince(t time.Time) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.lastAck.After(t)
}

// stall returns the longest gap between two acks since it was last called.
func (o *office) stall() (longest time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	longest, o.longest = o.longest, 0
	return longest
}

// browse reads records over HTTP, at any version and from any node, until ctx ends. A wrong
// refusal fails the run only then, since what follows it may show the cause.
func (r *run) browse(ctx context.Context, d dice) (wrong error) {
	for ; ctx.Err() == nil; sleep(ctx, d.between(0, 2*readInterval)) {
		read := history.Read{Space: pick(d, r.spaces), Version: pick(d, r.releases.supported(0)),
			Collection: "jobs", ID: d.record(), Start: r.recorder.Now()}
		doc, at, err := r.nodeAt(pick(d, r.cluster.URLs())).Record(ctx, read.Space, read.Collection, read.ID, read.Version)
		read.Cursor, read.End = at.Cursor.Position, r.recorder.Now()
		if doc != nil {
			read.Records = append(read.Records, doc)
		}
		switch {
		case err == nil:
			r.recorder.Record(history.Event{Read: &read})
		case admin.Is(err, model.UpgradeRequired):
			r.refused("", read.Version)
		case !isDelay(err) && wrong == nil:
			wrong = fmt.Errorf("reading %s at version %d: %w", read.Space, read.Version, err)
		}
	}
	return wrong
}
