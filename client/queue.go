package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Verdict is the server's decision on an edit. It has a code only if the edit was rejected.
type Verdict struct {
	Code   lens.Code `json:"code,omitempty"`
	Reason string    `json:"reason,omitempty"`
}

// Applied reports whether all of the edit took effect. If the code is [lens.PartlyApplied], some of it did.
func (v Verdict) Applied() bool { return v.Code == "" }

// An Edit is an atomic list of ops that is safe on the device.
type Edit struct {
	Space   string
	Version uint32 // that wrote it, which may be older than the app

	client     *Client
	id         uint64 // its place in the queue
	entry      entry  // guarded by client.mu
	ops        []lens.Op
	seen, time uint64
	promise    *promise // guarded by client.mu
}

// A promise is where an edit's verdict is awaited. A restore that takes one back makes a new promise.
type promise struct {
	once    sync.Once
	done    chan struct{}
	verdict Verdict // set before done is closed
}

func newPromise() *promise { return &promise{done: make(chan struct{})} }

func (p *promise) keep(v Verdict) {
	p.once.Do(func() {
		p.verdict = v
		close(p.done)
	})
}

// An entry is an edit as it is stored.
type entry struct {
	Space       string   `json:"space"`
	User        string   `json:"user,omitempty"`
	Launch      uint64   `json:"launch"`
	Seq         uint64   `json:"seq"`
	Version     uint32   `json:"version"`
	Fingerprint string   `json:"fingerprint"`
	Body        []byte   `json:"body"`
	Verdict     *Verdict `json:"verdict,omitempty"`
	// Parts names the records whose ops were rejected, if the edit was partly applied. It then stays in the queue for the
	// sake of its other ops, as an applied edit does, until it is Settled.
	Parts   []wire.RejectedPart `json:"parts,omitempty"`
	Settled bool                `json:"settled,omitempty"`
	// Through is a position at or before which the log holds the edit, once it is applied.
	Through uint64 `json:"through,omitempty"`
	// Logged is set once the device's copy of the space has passed the edit, so that it no longer
	// belongs in the overlay.
	Logged bool `json:"logged,omitempty"`
	// Refused says that the log has done that by refusing the edit.
	Refused bool `json:"refused,omitempty"`
	// ShownUntil is the position at which that happened. Edits that have seen it were not made on top of this one.
	ShownUntil uint64 `json:"shownUntil,omitempty"`
	// InFormer is set if it was Logged when a restore came, so that it is not shown again on the records from before that.
	InFormer bool `json:"inFormer,omitempty"`
	// Outdated is set if it was among the rejected when a restore came, so that its cursor is of another history.
	Outdated bool `json:"outdated,omitempty"`
	// Aside is set while the edit is neither shown nor sent.
	Aside bool `json:"aside,omitempty"`
	// Resent is set once it has been set aside and sent again, so that the server may have skipped its number.
	Resent bool `json:"resent,omitempty"`
	// Erased has the records of its ops that have been erased. Those ops are still sent, but shown nowhere.
	Erased []replica.Key `json:"erased,omitempty"`
	// Unmade has the identities of the rejected creates that its ops name.
	Unmade []uint64 `json:"unmade,omitempty"`
	// Read is how far the device had read the edit's space when it left that, if this was its last pending edit there.
	Read *place `json:"read,omitempty"`
	// Saw names some of the writes that its author had seen: see sight.go.
	Saw []string `json:"saw,omitempty"`
	// Behind has the last edit of each other launch that was pending when it was made, or when a pending one was: see covered.go.
	Behind []byte `json:"behind,omitempty"`
	journey
}

func (c *Client) newEdit(id uint64, stored entry) (*Edit, error) {
	var body wire.Edit
	if err := body.Decode(wire.Freeze(stored.Body)); err != nil {
		return nil, err
	}
	e := &Edit{Space: stored.Space, Version: stored.Version, client: c, id: id, entry: stored,
		ops: body.Ops, seen: body.Seen, time: body.Time}
	if e.promise = newPromise(); stored.Verdict != nil {
		e.promise.keep(*stored.Verdict)
	}
	return e, nil
}

// Wait returns the edit's verdict, once it has one. An edit that is pending again after a restore gets another.
func (e *Edit) Wait(ctx context.Context) (Verdict, error) {
	p := locked(e.client, &e.promise)
	select {
	case <-p.done:
	case <-e.client.closed.Done():
		ctx = e.client.closed
	case <-ctx.Done():
	}
	select {
	case <-p.done:
		return p.verdict, nil
	default:
		return Verdict{}, context.Cause(ctx)
	}
}

// Number returns the launch and the number under which the log holds the edit, or will.
func (e *Edit) Number() (launch, seq uint64) {
	stored := locked(e.client, &e.entry)
	return stored.Launch, stored.Seq
}

// Ops returns the ops as they were written, in the words of the edit's version. Once an edit has been partly applied,
// they are those that were rejected. To make those again, use [Client.Retry].
func (e *Edit) Ops() (named []lens.NamedOp) {
	e.client.mu.Lock()
	defer e.client.mu.Unlock()
	translator := e.client.writer(e)
	for i, op := range e.unapplied() {
		named = append(named, translator.Describe(e.Version, &op))
		named[i].Base = translator.Bases(e.Version, &op)
	}
	return named
}

// rejectedParts returns the code of each record whose ops were rejected, if the edit's others were applied.
func (e *Edit) rejectedParts() map[wire.Key]lens.Code {
	codes := map[wire.Key]lens.Code{}
	for _, part := range e.entry.Parts {
		codes[part.Key] = part.Code
	}
	return codes
}

// unapplied returns the edit's ops, less those that were applied although others were rejected.
func (e *Edit) unapplied() []lens.Op {
	if e.entry.Parts == nil {
		return e.ops
	}
	codes := e.rejectedParts()
	return slices.DeleteFunc(slices.Clone(e.ops), func(op lens.Op) bool { return codes[wire.Key(keyOf(&op))] == "" })
}

// Seen returns the last position of its space's log that the device had when it made the edit.
func (e *Edit) Seen() uint64 { return locked(e.client, &e.seen) }

// Follows returns, for each op, the device's earlier edits that it names as having been on show.
func (e *Edit) Follows() (follows []lens.Follows) {
	for _, op := range locked(e.client, &e.ops) {
		follows = append(follows, op.Follows)
	}
	return follows
}

// Pending returns the user's edits that have no verdict, oldest first.
func (c *Client) Pending() []*Edit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.queue), func(e *Edit) bool { return !c.pending(e) && !(c.own(e) && c.isAhead(e)) })
}

// Rejected returns the user's rejected edits. They are kept until they are dismissed or retried.
func (c *Client) Rejected() []*Edit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.allRejected()
}

func (c *Client) allRejected() []*Edit {
	partly := slices.DeleteFunc(c.front(), func(e *Edit) bool { return e.entry.Parts == nil || e.entry.Settled })
	return slices.DeleteFunc(slices.Concat(c.rejected, partly), func(e *Edit) bool { return !c.own(e) })
}

// SetAside takes a pending edit whose version is not published out of the line, so that the edits
// behind it can be sent. It is kept, unseen, until it is dismissed or sent again.
func (c *Client) SetAside(e *Edit) error {
	return c.moveAside(e, true)
}

// Resend makes an edit that was set aside pending again. It has kept its number, so it cannot be
// applied twice.
func (c *Client) Resend(e *Edit) error {
	return c.moveAside(e, false)
}

// Aside returns the user's edits that are set aside, oldest first.
func (c *Client) Aside() []*Edit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(c.queue), func(e *Edit) bool { return !c.own(e) || !e.entry.Aside })
}

func (c *Client) moveAside(e *Edit, aside bool) error {
	defer c.session.Wake()
	return c.update(func() error {
		if !slices.Contains(c.queue, e) || e.entry.Verdict != nil {
			return errors.New("the edit has a verdict, or has been dismissed")
		}
		if v := c.catalog.Version(e.Version); aside && v != nil && v.Fingerprint == e.entry.Fingerprint {
			return fmt.Errorf("version %d is published, so the edit will get a verdict", e.Version)
		}
		e.entry.Resent = e.entry.Resent || e.entry.Aside
		e.entry.Aside, c.space(e.Space).overlay = aside, nil
		c.expireOver(e)
		c.saveEdit(e)
		return nil
	})
}

// Dismiss forgets an edit that is rejected or set aside.
func (c *Client) Dismiss(e *Edit) error {
	return c.update(func() error {
		c.dismiss(e)
		return nil
	})
}

func (c *Client) dismiss(e *Edit) {
	if i := slices.Index(c.queue, e); i >= 0 && e.entry.Aside {
		c.queue = slices.Delete(c.queue, i, i+1)
		c.unsaved[editKey(e.id)] = nil
	} else if i >= 0 && e.entry.Parts != nil { // what is left of it is an applied edit
		e.entry.Verdict, e.entry.Parts = &Verdict{}, nil
		c.saveEdit(e)
	}
	if i := slices.Index(c.rejected, e); i >= 0 {
		c.rejected = slices.Delete(c.rejected, i, i+1)
		c.unsaved[editKey(e.id)] = nil
		c.space(e.Space).noteDismissed(e)
	}
	c.dropProofs(e)
}

func (c *Client) own(e *Edit) bool     { return e.entry.User == c.config.User }
func (c *Client) pending(e *Edit) bool { return c.own(e) && e.entry.Verdict == nil && !e.entry.Aside }

// enqueue makes a new edit, and says in it what its author had seen.
func (c *Client) enqueue(s *Space, ops []lens.Op, stale []lens.StaleBase) (*Edit, error) {
	s.view().ground(ops, c.launch)
	seen := min(s.seenBy(ops), s.seenWith(ops, stale))
	s.followTaken(ops)
	if ops = s.withMeant(ops); s.former != nil { // it still shows what a restore may have lost
		ops = lens.AfterRestore(ops)
	}
	seen = s.uncovered(ops, seen)
	return c.commitEdit(s, ops, seen, entry{Version: c.version.Number, Fingerprint: c.version.Fingerprint, Saw: s.writesSeenBy(ops, seen)})
}

// commitEdit numbers an edit and commits it. If that fails the edit does not exist, and the next
// commit removes whatever the failed one may have left.
func (c *Client) commitEdit(s *Space, ops []lens.Op, seen uint64, stored entry) (*Edit, error) {
	body := wire.Edit{Seen: seen, Time: uint64(max(0, time.Now().UnixMilli())), Ops: ops}
	stored.Space, stored.User, stored.Launch, stored.Seq = s.name, c.config.User, c.launch, s.seq+1
	stored.Body, stored.Behind = body.Fitted(c.translator), s.view().pending.otherLaunches(c.launch)
	e, err := c.newEdit(c.lastID+1, stored)
	if err != nil {
		return nil, err
	}
	if len(e.entry.Body) > wire.MaxEditBytes {
		return nil, &lens.Error{Code: lens.TooLarge, Reason: fmt.Sprintf("one edit can take at most %d bytes", wire.MaxEditBytes)}
	}
	if err := c.setReserve(true); err != nil {
		return nil, fmt.Errorf("keep a reserve in the device's storage: %w", err)
	}
	c.keepBundle()
	c.saveEdit(e)
	if err := c.commitBesideReserve(); err != nil {
		c.unsaved[editKey(e.id)] = nil
		return nil, err
	}
	c.lastID, s.seq, c.queue = e.id, e.entry.Seq, append(c.queue, e)
	if s.overlay != nil {
		s.overlay.apply(e)
	}
	return e, nil
}

// writtenBy ranges over the queued edits that one launch made to one space, with numbers below end.
// They are in order, so it need not look at the rest of a backlog.
func (c *Client) writtenBy(space string, launch, end uint64) iter.Seq[*Edit] {
	return func(yield func(*Edit) bool) {
		for _, e := range c.queue {
			if e.entry.Launch == launch && e.Space == space && (e.entry.Seq >= end || !yield(e)) {
				return
			}
		}
	}
}

// sendable yields the pending edits that may be sent now. A run of resent edits may have to go again under another
// launch, so those behind it wait for its verdicts.
func (c *Client) sendable(yield func(*Edit) bool) {
	var last *entry
	for _, e := range c.queue {
		if !c.pending(e) {
			continue
		}
		next := &e.entry
		if last != nil && last.Resent &&
			!(next.Resent && next.Space == last.Space && next.Launch == last.Launch && next.Seq == last.Seq+1) {
			return
		}
		if last = next; !yield(e) {
			return
		}
	}
}

// renumber gives an edit another launch, since its number was skipped while it was aside. Every copy of the device gives
// it the same one. Its number may have been skipped there too, so it stays Resent. It now has to name the edits before it.
func (c *Client) renumber(e *Edit) {
	if e.entry.Seq > 1 {
		e.ops = slices.Clone(e.ops)
		for i, op := range e.ops {
			followed := slices.AppendSeq([]lens.Followed{{Launch: e.entry.Launch, Seq: e.entry.Seq - 1}}, op.Follows.All)
			e.ops[i].Follows = lens.MakeFollows(followed[max(0, len(followed)-lens.MaxFollows):]...)
		}
		e.entry.Body = (&wire.Edit{Seen: e.seen, Time: e.time, Ops: e.ops}).Fitted(c.translator)
	}
	e.entry.Launch, e.entry.Logged, e.entry.Refused, e.entry.Ended = nextLaunch(e.entry.Launch), false, false, nil
	c.space(e.Space).overlay = nil
	c.saveEdit(e)
}

func nextLaunch(launch uint64) uint64 { return launch%(value.MaxSafeInt-1) + 1 }

// decide gives an edit its verdict. The rejection is nil if it was applied.
func (c *Client) decide(e *Edit, rejection *wire.Rejection, through uint64) {
	if e.entry.Verdict != nil {
		return
	}
	if e.entry.Resent && rejection != nil && rejection.Code == lens.Overtaken {
		c.renumber(e)
		return
	}
	e.entry.Verdict, e.entry.Through = &Verdict{}, through
	c.decided, c.decidedID = append(c.decided, e), max(c.decidedID, e.id)
	if rejection != nil {
		e.entry.Verdict, e.entry.Parts = &Verdict{rejection.Code, rejection.Reason}, rejection.Parts
		c.noteTaken(e)
		c.noteUnmade(e)
		c.noteUncreated(e, rejection.Taken)
		codes := e.rejectedParts()
		c.redact(e, func(op *lens.Op, _ lens.Set) bool { // the server keeps its ops on other records
			return rejection.Code == lens.RecordErased || codes[wire.Key(keyOf(op))] == lens.RecordErased
		})
	}
	c.saveEdit(e)
	c.expireOver(e)
}

// settle takes edits to s out of the overlay once the server's cells hold them, and out of the
// queue once they have a verdict too.
func (c *Client) settle(s *Space) {
	s.overlay = nil
	front := c.front()
	kept := slices.DeleteFunc(front, func(e *Edit) bool {
		switch {
		case e.Space != s.name || e.entry.Verdict == nil:
			return false
		case !e.entry.Verdict.Applied() && e.entry.Parts == nil:
			c.rejected = append(c.rejected, e)
			return true
		case e.entry.Away:
		case e.entry.Logged || !s.followed || s.replica.Cursor >= e.entry.Through:
			if c.unsaved[editKey(e.id)] = nil; e.entry.Parts != nil {
				c.keepRejectedParts(e)
			}
			return true
		}
		return false
	})
	// Moving these up, and not the rest down, costs nothing for the length of a backlog.
	clear(c.queue[:len(front)])
	c.queue = c.queue[len(front)-len(kept):]
	copy(c.queue, kept)
}

// keepRejectedParts puts an edit that was partly applied among the rejected, once the server's cells hold its other ops.
func (c *Client) keepRejectedParts(e *Edit) {
	if e.entry.Settled = true; !slices.Contains(c.rejected, e) { // it is there if a commit has failed
		c.rejected = append(c.rejected, e)
	}
	c.saveEdit(e)
}

// front returns a copy of the start of the queue, as far as any edit has a verdict.
func (c *Client) front() []*Edit {
	n, _ := slices.BinarySearchFunc(c.queue, c.decidedID+1, func(e *Edit, id uint64) int {
		return cmp.Compare(e.id, id)
	})
	return slices.Clone(c.queue[:n])
}
