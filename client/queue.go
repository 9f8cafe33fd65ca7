package client

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Pending returns the user's edits that have no verdict, oldest first. An applied edit stays among them
// while a feed has yet to bring its record, as after a restore, so that the work is never out of sight.
func (c *Client) Pending() []*Edit {
	c.mu.Lock()
	defer c.mu.Unlock()
	edits := slices.DeleteFunc(slices.Clone(c.queue), func(e *Edit) bool { return !c.isSendable(e) || e.notes.Rejection != nil })
	for _, applied := range c.shown.Unshown() {
		e, s := c.edits[stamp{applied.Space, applied.Writer, applied.Seq}], c.spaces[cmp.Or(applied.Verdict.Space, applied.Space)]
		if e != nil && s != nil && s.followed && s.denied == "" {
			edits = append(edits, e)
		}
	}
	slices.SortFunc(edits, byID)
	return edits
}

// Rejected returns the user's rejected edits, oldest first. They are kept until they are dismissed or retried, even
// if an admin applies them: see [Edit.Reapplied].
func (c *Client) Rejected() []*Edit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.editsWhere(func(e *Edit) bool { return c.own(e) && e.isListedAsRejected() })
}

// Aside returns the user's edits that are set aside, oldest first: by [Client.SetAside], or by a restore whose operator asked for that.
func (c *Client) Aside() []*Edit {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.editsWhere(func(e *Edit) bool { return c.own(e) && (e.notes.Aside || e.isReturned()) })
}

// editsWhere returns those of all the device's edits that pass a test, oldest first.
func (c *Client) editsWhere(test func(*Edit) bool) []*Edit {
	found := slices.DeleteFunc(slices.Collect(maps.Values(c.edits)), func(e *Edit) bool { return !test(e) })
	slices.SortFunc(found, byID)
	return found
}

func byID(a, b *Edit) int { return cmp.Compare(a.id, b.id) }
func anyEdit(*Edit) bool  { return true }

func (c *Client) own(e *Edit) bool        { return e.notes.User == c.config.User }
func (c *Client) has(e *Edit) bool        { return c.edits[e.stamp()] == e }
func (c *Client) isSendable(e *Edit) bool { return c.own(e) && !e.notes.Aside }

// Retry dismisses a rejected edit, and makes it again at the back of the queue. It merges as it would have the first time, and
// takes effect only once, even if an admin applies it too. To pass its [Edit.Ops] to [Space.Edit] would make a second change.
//
// One that was rejected as [lens.Forgotten] may have been applied already, and would then count twice, so show its user the reason first.
// An edit that was rejected as [lens.Parted] or [lens.TooLarge] becomes one edit for each of its ops, and Retry returns the last.
// If a restore has lost the first write to an entity that it changes, an edit that creates the entity goes ahead of it.
func (c *Client) Retry(e *Edit) (again *Edit, err error) {
	defer c.session.Wake()
	err = c.update(func() error {
		if !c.own(e) {
			return ErrUserChanged
		} else if !c.has(e) || !e.isListedAsRejected() {
			return errors.New("the edit is not rejected, or has been dismissed or retried")
		}
		again, err = c.retry(e)
		return err
	})
	return again, err
}

// retry makes some rejected edits again, in one commit, and returns the last of the new ones.
func (c *Client) retry(rejected ...*Edit) (last *Edit, _ error) {
	var parts []*Edit
	inSpace := map[string]int{}
	for _, e := range rejected {
		s := c.space(e.Space)
		for _, ops := range s.shown().Retry(&e.edit) {
			last = s.newEdit(inSpace[e.Space], e.Version, e.notes.Fingerprint)
			last.id, last.edit.Ops, last.notes.LastForbidden = c.lastID+uint64(len(parts))+1, ops, e.notes.LastForbidden
			parts = append(parts, last)
			inSpace[e.Space]++
		}
		last.edit.TakeNotes(&e.edit)
	}
	if err := c.enqueue(parts, rejected...); err != nil {
		return nil, err
	}
	return last, nil
}

// SetAside takes a pending edit whose version is not published out of the line, so that the edits
// behind it can be sent. It is kept, unseen, until it is dismissed or sent again.
func (c *Client) SetAside(e *Edit) error {
	defer c.session.Wake()
	return c.update(func() error {
		if !c.own(e) {
			return ErrUserChanged
		} else if !c.has(e) || e.verdict() != nil {
			return errDecided
		} else if v := c.catalog.Version(e.Version); v != nil && v.Fingerprint == e.notes.Fingerprint {
			return fmt.Errorf("version %d is published, so the edit will get a verdict", e.Version)
		}
		e.notes.Aside = true
		c.hide(e)
		c.saveEdit(e)
		return nil
	})
}

var errDecided = errors.New("the edit has a verdict, or has been dismissed")

// Resend makes an edit that was set aside pending again. Its ops keep their keys, so none is applied twice.
func (c *Client) Resend(e *Edit) error {
	defer c.session.Wake()
	return c.update(func() error {
		if !c.own(e) {
			return ErrUserChanged
		} else if !c.has(e) || e.verdict() != nil && !e.isReturned() {
			return errDecided
		} else if !e.notes.Aside && !e.isReturned() {
			return nil
		}
		// The server may have passed its number, so it goes under a writer of its own.
		c.untrack(e)
		e.edit.Ops = slices.Concat(e.edit.Retry()...)
		e.edit.Writer, e.edit.Seq, e.edit.Verdict, e.notes.Aside, e.notes.Rejection = session.NewWriter(), 1, nil, false, nil
		e.body = e.edit.Body()
		c.track(e)
		c.saveEdit(e)
		c.showEdits()
		return nil
	})
}

// Dismiss forgets an edit that is rejected or set aside.
func (c *Client) Dismiss(e *Edit) error {
	return c.update(func() error {
		if !c.own(e) {
			return ErrUserChanged
		} else if c.has(e) && (e.notes.Aside || e.isRejected() || e.isReturned()) {
			c.forget(e)
		} else if c.has(e) && e.notes.Reapplied {
			c.dismissReapplied(e)
		}
		return nil
	})
}

// enqueue commits and shows some new edits, perhaps in place of others.
func (c *Client) enqueue(edits []*Edit, instead ...*Edit) error {
	if c.config.User == nobody {
		return ErrSignedOut
	}
	for _, e := range edits {
		if e.body = e.edit.Body(); len(e.body) > wire.MaxEditBytes {
			return &lens.Error{Code: lens.TooLarge, Reason: fmt.Sprintf("one edit can take at most %d bytes", wire.MaxEditBytes)}
		}
	}
	err := c.commitEdits(edits, instead)
	if err != nil && !c.takesNothing && c.trimCache(0) && c.commit() == nil {
		err = c.commitEdits(edits, instead)
	}
	if err != nil && !c.takesNothing && c.dropHistory() {
		if c.commit() == nil {
			err = c.commitEdits(edits, instead)
		} else if failure := c.rewind(); failure != nil || !c.shed() {
			err, c.takesNothing = errors.Join(err, failure), true
		} else {
			err = c.commitEdits(edits, instead)
		}
	}
	if err != nil {
		return err
	}
	for _, e := range instead {
		c.untrack(e)
	}
	for _, e := range edits {
		c.lastID = e.id
		if s := c.space(e.Space); e.edit.Writer == s.writer { // one that is withheld has a writer of its own
			s.seq = e.edit.Seq
		}
		c.track(e)
		c.show(e)
	}
	return nil
}

// commitEdits stores new edits beside the reserve. If that fails they do not exist, and the next commit removes whatever
// the failed one may have left.
func (c *Client) commitEdits(edits, instead []*Edit) error {
	if err := c.setReserve(true); err != nil {
		return fmt.Errorf("keep a reserve in the device's storage: %w", err)
	}
	c.keepBundle()
	for _, e := range edits {
		c.saveEdit(e)
	}
	for _, e := range instead {
		c.unsaveEdit(e)
	}
	unqueueUploads := c.queueUploads(edits, instead)
	if err := c.commitBesideReserve(); err != nil {
		unqueueUploads()
		for _, e := range edits {
			c.unsaveEdit(e)
		}
		for _, e := range instead {
			c.saveEdit(e)
		}
		c.repairs = maps.Clone(c.unsaved)
		return err
	}
	return nil
}

// track lists an edit where its state says that it belongs.
func (c *Client) track(e *Edit) {
	c.edits[e.stamp()] = e
	c.noteForbidden(e)
	if e.isAbsorbed {
		s := c.space(e.Space)
		s.history, s.historyBytes = append(s.history, e), s.historyBytes+len(e.body)
	} else if e.edit.Verdict == nil {
		i, _ := slices.BinarySearchFunc(c.queue, e, byID)
		c.queue = slices.Insert(c.queue, i, e)
	}
	if e.verdict() == nil && e.promise.isKept() {
		e.promise = newPromise()
	}
}

// untrack takes an edit that is not absorbed out of memory.
func (c *Client) untrack(e *Edit) {
	c.hide(e)
	c.dequeue(e)
	delete(c.edits, e.stamp())
}

func (c *Client) forget(e *Edit) {
	c.untrack(e)
	c.unsaveEdit(e)
	c.forgotten = append(c.forgotten, e)
}

func (c *Client) dequeue(e *Edit) {
	if i, found := slices.BinarySearchFunc(c.queue, e, byID); found && i == 0 { // this costs nothing for the length of a backlog
		c.queue[0], c.queue = nil, c.queue[1:]
	} else if found {
		c.queue = slices.Delete(c.queue, i, i+1)
	}
}

func (c *Client) belongsOnShow(e *Edit) bool {
	return c.isSendable(e) && !e.isAbsorbed && !e.notes.InCopy && (e.verdict() == nil || e.isApplied()) && c.canRead(e)
}

func (c *Client) show(e *Edit) {
	if e.isShown = c.belongsOnShow(e); e.isShown {
		c.shown.Add(&e.edit)
	}
}

func (c *Client) hide(e *Edit) {
	c.shown.Remove(&e.edit)
	e.isShown = false
}

// showEdits puts on show, in order, just the edits that belong there.
func (c *Client) showEdits() {
	edits := c.editsWhere(func(e *Edit) bool { return !e.isAbsorbed })
	for _, e := range edits {
		c.hide(e)
	}
	for _, e := range edits {
		c.show(e)
	}
}

// decide gives an edit a verdict. Only a rejection can give way to another, as when a held edit is released.
func (c *Client) decide(e *Edit, v wire.Verdict) {
	if v.Code == lens.Forbidden && e.edit.IsStub() { // it has nothing to apply once access returns, and the server refuses only an edit that it lacks
		v.Code, v.Reason = lens.Lost, "a restore has lost it, and any before it"
	}
	old, wasFinal := e.verdict(), e.isFinallyRejected()
	if e.isApplied() || e.edit.Verdict != nil && v.Code != "" && (!lens.IsHold(old.Code, old.Reason) || isAlike(old, &v) || v.Code == lens.Forgotten) {
		return
	}
	c.dequeue(e)
	c.shown.Decide(&e.edit, v)
	e.revision = c.catalog.Revision()
	if e.notes.Rejection != nil && isAlike(e.notes.Rejection, &v) {
		e.edit.Verdict.Reason = e.notes.Rejection.Reason
	} else if c.decided = append(c.decided, e); e.promise.isKept() {
		e.promise = newPromise()
	}
	c.setReapplied(e, v.Code == "" && (e.notes.Reapplied || wasFinal))
	c.noteForbidden(e)
	c.saveVerdict(e)
	if v.Code == "" {
		c.noteOvertaken(e)
	}
	if v.Code != "" {
		c.hide(e)
		for _, s := range c.spaces { // it may be the retry of an edit that has been applied
			c.markIfApplied(e, s)
		}
	} else if old != nil {
		c.show(e)
	}
	switch {
	case v.Code == lens.RecordErased: // only the server can say which of its records is erased
		c.syncSoon()
	case v.Code == "" && c.own(e) && !e.isShown:
		c.absorb(e)
	case v.Code == "" && v.At.Position == 0:
		c.placeSoon()
	}
}

// isAlike reports whether two verdicts differ at most in their wording.
func isAlike(a *Verdict, b *wire.Verdict) bool {
	return a.Code == b.Code && lens.IsHold(a.Code, a.Reason) == lens.IsHold(b.Code, b.Reason)
}

// absorb moves an applied edit that need no longer be shown to the history of its space.
func (c *Client) absorb(e *Edit) {
	s := c.space(e.Space)
	c.hide(e)
	e.isAbsorbed = true
	c.track(e)
	c.saveVerdict(e)
	if s.followed {
		s.trimHistory(historyBytes)
	} else {
		s.keepOnlyStubs(anyEdit)
	}
}

// unplaced returns the applied edits on show that linger, or whose positions the server has forgotten. Any copy that is brought up to date has them.
func (c *Client) unplaced() []*Edit {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hasUnplaced {
		return nil
	}
	c.hasUnplaced = false
	return c.editsWhere(func(e *Edit) bool {
		return e.isShown && e.isApplied() && (e.edit.Verdict.At.Position == 0 || e.edit.Lingers())
	})
}

// placeSoon has a barrier passed, after which the unplaced edits are absorbed.
func (c *Client) placeSoon() {
	c.hasUnplaced = true
	c.syncSoon()
}

func (c *Client) syncSoon() {
	select {
	case c.wantsSync <- struct{}{}:
	default:
	}
}
