package client

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Verdict is the server's decision on an edit. It has a code only if the edit was rejected.
type Verdict struct {
	Code   lens.Code `json:"code,omitempty"`
	Reason string    `json:"reason,omitempty"`
}

// Applied reports whether the edit took effect. One that did not has had no effect at all.
func (v Verdict) Applied() bool { return v.Code == "" }

// An Edit is an atomic list of ops that is safe on the device.
type Edit struct {
	Space   string
	Version uint32 // that wrote it, which may be older than the app

	client *Client
	id     uint64 // its place among the device's edits

	// The rest is guarded by client.mu.
	edit    pending.Edit
	body    []byte
	notes   notes
	promise *promise
	isShown bool // it has been added to client.shown
	// isAbsorbed says that it is applied, and no longer needs to be shown: see [Space.history].
	isAbsorbed bool
	// revision is that of the catalog when the client heard the verdict.
	revision uint64
	repeats  []repeat
}

// notes are what the client stores of an edit besides what it sends.
type notes struct {
	User        string `json:"user,omitempty"`
	Fingerprint string `json:"fingerprint"`
	// Aside is set while the edit is neither shown nor sent, because its version is not published.
	Aside bool `json:"aside,omitempty"`
	// InCopy says that release 0.1 had met the edit in the log, so it is not shown on top of that.
	InCopy bool `json:"inCopy,omitempty"`
	// MayBeErased says that a record has been erased which one of its provisional ops may mean.
	MayBeErased bool `json:"mayBeErased,omitempty"`
	// Overtaken says that it was rejected for want of access, or may yet be, and that to retry it unasked could repeat or undo a later edit.
	Overtaken bool `json:"overtaken,omitempty"`
	// LastForbidden is that of its space when it was made.
	LastForbidden uint64 `json:"lastForbidden,omitempty"`
	// Reapplied says that an admin has applied it since it was rejected, and that the app has yet to dismiss it.
	Reapplied bool `json:"reapplied,omitempty"`
	// Rejection is the verdict that it had before a restore, if that was one. It stands until the edit is decided again.
	Rejection *Verdict `json:"rejection,omitempty"`
}

// A stamp names an edit as the log does. In release 0.1 a launch had one writer for all its spaces.
type stamp struct {
	space       string
	writer, seq uint64
}

func (e *Edit) stamp() stamp { return stamp{e.Space, e.edit.Writer, e.edit.Seq} }

// newEdit returns an edit with no ops, which is to follow so many other new ones.
func (s *Space) newEdit(others int, version uint32, fingerprint string) *Edit {
	c, n := s.client, uint64(others)+1
	return &Edit{
		Space: s.name, Version: version, client: c, id: c.lastID + n, notes: notes{User: c.config.User, Fingerprint: fingerprint, LastForbidden: s.lastForbidden}, promise: newPromise(),
		edit: pending.Edit{Space: s.name, Writer: s.writer, Seq: s.seq + n, Version: version, Time: uint64(max(0, time.Now().UnixMilli()))},
	}
}

// verdict returns the verdict that the app knows the edit by, or nil.
func (e *Edit) verdict() *Verdict {
	if v := e.edit.Verdict; v != nil {
		return &Verdict{v.Code, v.Reason}
	}
	return e.notes.Rejection
}

func (e *Edit) isApplied() bool { return e.edit.Verdict != nil && e.edit.Verdict.Code == "" }

// isReturned reports whether the cluster has handed the edit back after a restore, for the app to send again if it likes.
func (e *Edit) isReturned() bool { return e.verdict() != nil && e.verdict().Code == lens.Restored }

func (e *Edit) isRejected() bool {
	return e.verdict() != nil && !e.verdict().Applied() && !e.isReturned()
}

func (e *Edit) run() wire.Run {
	return wire.Run{Space: e.Space, Writer: e.edit.Writer, Seq: e.edit.Seq, Version: e.Version, Fingerprint: e.notes.Fingerprint}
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

func (p *promise) isKept() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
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
	if p.isKept() && p.verdict.Applied() {
		return e.verdictOnRepeats(), nil
	} else if p.isKept() {
		return p.verdict, nil
	}
	return Verdict{}, context.Cause(ctx)
}

// Number returns the writer and the number under which the log holds the edit, or will.
func (e *Edit) Number() (writer, seq uint64) {
	edit := locked(e.client, &e.edit)
	return edit.Writer, edit.Seq
}

// Ops returns the ops as they were written, in the words of the edit's version. To make a rejected edit again, use [Client.Retry].
func (e *Edit) Ops() (named []lens.NamedOp) {
	e.client.mu.Lock()
	defer e.client.mu.Unlock()
	translator := e.client.writer(e)
	for i := range e.edit.Ops {
		named = append(named, translator.Describe(e.Version, &e.edit.Ops[i]))
		named[i].Base = translator.Bases(e.Version, &e.edit.Ops[i])
	}
	return named
}

// Body returns the bytes in which the edit is sent.
func (e *Edit) Body() []byte { return bytes.Clone(locked(e.client, &e.body)) }

// Starts returns what the device keeps beside the body, in order to show the edit while it is pending.
func (e *Edit) Starts() []pending.Start {
	e.client.mu.Lock()
	defer e.client.mu.Unlock()
	return e.edit.Starts()
}

// Seen returns the last position of the log that the edit's author had seen, by the op that had seen least.
func (e *Edit) Seen() (position uint64) {
	for i, op := range locked(e.client, &e.edit.Ops) {
		if i == 0 || op.Seen.Cursor.Position < position {
			position = op.Seen.Cursor.Position
		}
	}
	return position
}

// Follows returns, for each op, the last edit of each earlier launch that it names as having been on show.
func (e *Edit) Follows() (follows [][]lens.Numbered) {
	for _, op := range locked(e.client, &e.edit.Ops) {
		follows = append(follows, op.Seen.Mine)
	}
	return follows
}
