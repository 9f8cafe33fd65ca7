package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device is a Client as its session sees it. Each method is a rule of docs/protocol.md.
type device Client

func (d *device) Hello(hello *wire.Hello) {
	d.mu.Lock()
	defer d.mu.Unlock()
	hello.Author, hello.Version, hello.Fingerprint = d.identity.Author, d.version.Number, d.version.Fingerprint
	hello.Cluster, hello.Epoch, hello.Revision = d.identity.Cluster, d.identity.Epoch, d.catalog.Revision()
	if hello.Revision > 0 {
		hello.Digest = d.catalog.Entries()[hello.Revision-1].Digest
	}
	// Under another subject the server would take an edit that it has decided for a new one.
	c := (*Client)(d)
	subject, known := c.identity.Subjects[c.config.User]
	hello.Subject, hello.Pinned = subject, known && (c.pushed || slices.ContainsFunc(c.queue, c.pending))
	c.subjectIsSure = hello.Pinned
}

func (d *device) Follow(follow *wire.Follow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := (*Client)(d).space(follow.Space)
	follow.Cursor, follow.Time, follow.Resume, s.denied = s.replica.Cursor, s.replica.Time, s.replica.Download.Resume, ""
}

func (d *device) Cursors() (cursors []wire.Frame) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range d.queue {
		if read := e.entry.Read; read != nil {
			cursors = append(cursors, &wire.Cursor{Space: e.Space, Position: read.Cursor, Time: read.Time})
		}
	}
	return cursors
}

func (d *device) Fill(batch *session.Batch) {
	c := (*Client)(d)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.subjectIsSure || c.commit() != nil { // if it cannot commit, it could not save a verdict
		return
	}
	c.pushed = c.pushed || len(c.queue) > 0
	batch.TrimFor(c.translator)
	for e := range c.sendable {
		head := wire.Run{
			Space: e.Space, Launch: e.entry.Launch, Seq: e.entry.Seq,
			Version: e.Version, Fingerprint: e.entry.Fingerprint,
		}
		if !batch.Add(&head, e.sentBody()) {
			return
		}
	}
}

func (d *device) Status(status session.Status) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.status = status
	(*Client)(d).notify()
}

func (d *device) Welcome(welcome *wire.Welcome) error {
	c := (*Client)(d)
	return c.update(func() error {
		c.subjectIsSure = true
		subject, known := c.identity.Subjects[c.config.User]
		if known && subject == welcome.Subject && c.identity.Cluster == welcome.Cluster && c.identity.Epoch == welcome.Epoch {
			return nil // so that it needs no room
		}
		c.identity.Cluster, c.identity.Epoch = welcome.Cluster, welcome.Epoch
		c.identity.Subjects[c.config.User] = welcome.Subject
		c.saveIdentity()
		return nil
	})
}

func (d *device) Catalog(text string) error {
	var entry schema.Entry
	if err := json.Unmarshal([]byte(text), &entry); err != nil {
		return fmt.Errorf("%w: a catalog entry: %w", session.ErrProtocol, err)
	}
	c := (*Client)(d)
	return c.update(func() error {
		if entry.Revision <= c.catalog.Revision() {
			return nil
		}
		catalog, err := c.catalog.Apply(entry)
		if err == nil {
			err = c.setCatalog(catalog)
		}
		if err == nil {
			c.unsavedEntries[entryKey(entry.Revision)] = []byte(text)
			_ = c.commitEntries() // only the feeds have to wait for that
		}
		return err
	})
}

// onFeed handles a frame of a space's feed, unless the app has just left the space.
func (d *device) onFeed(name string, handle func(*Client, *Space) error) error {
	c := (*Client)(d)
	return c.update(func() error {
		s := c.spaces[name]
		if s == nil || !s.followed {
			return nil
		}
		if err := c.commitEntries(); err != nil {
			return err // so that all that is unsaved below is this frame's
		}
		if err := handle(c, s); err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		c.saveSpace(s)
		front := c.front()
		rest := c.queue[len(front):]
		c.settle(s)
		if err := c.commit(); err != nil {
			return errors.Join(err, c.rewind(s, append(front, rest...)))
		}
		return nil
	})
}

func (d *device) Change(change *wire.Change) error {
	return d.onFeed(change.Space, func(c *Client, s *Space) error {
		var gone *arrival
		var leaving map[replica.Key]bool
		if change.IsMove() {
			gone, leaving = c.noteDeparture(s, change), s.leavingBy(change)
		}
		touched, conflicts, err := s.replica.Advance(change)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(touched, func(key replica.Key) bool { return s.stored(key) == nil }) {
			c.notePurges(s, change, leaving)
		}
		for _, key := range touched {
			c.unsaved[recordKey(s.name, key)] = nil
			if record := s.replica.Record(key.Table, key.ID); record.Status() != lens.Missing {
				c.unsaved[recordKey(s.name, key)] = wire.AppendRecord(nil, record)
			}
		}
		c.dropStaged(s) // the server chose the log after all
		c.keepConflicts(s.name, conflicts)
		switch {
		case change.IsMove():
			s.noteLeft(slices.DeleteFunc(slices.Clone(touched), func(key replica.Key) bool { return !leaving[key] }))
			c.noteArrivals(s, touched, change.Position-1, true)
			c.showUnchanged(gone)
		case change.Author != c.identity.Author:
		case change.Via != "":
			c.noteForwarded(s, change)
		default:
			c.recognise(change)
		}
		return c.erase(s, change)
	})
}

// recognise finds the device's own edits in a change.
func (c *Client) recognise(change *wire.Change) {
	applied, forwarded := make([]bool, change.Edits.Count), make([]bool, change.Edits.Count)
	bodies := make([]string, change.Edits.Count)
	for i, body := range change.Edits.All {
		bodies[i], forwarded[i] = body, wire.Forwarded(body)
		applied[i] = !wire.Rejected(body) && !forwarded[i]
	}
	for e := range c.writtenBy(change.Space, change.Launch, change.Seq+uint64(len(applied))) {
		i := e.entry.Seq - change.Seq
		if e.entry.Seq < change.Seq || c.identity.Subjects[e.entry.User] != change.Subject {
			continue
		}
		if forwarded[i] {
			c.noteEnded(e, e.Space, bodies[i])
		} else {
			c.expireOver(e)
			e.entry.journey, e.entry.Refused = journey{}, !applied[i]
			for j := 0; j < len(e.ops) && !applied[i]; j++ { // no copy of a record that has moved is to show it
				e.entry.end(keyOf(&e.ops[j]))
			}
		}
		e.entry.Logged, e.entry.ShownUntil, e.entry.Away = true, change.Position+i, forwarded[i]
		c.saveEdit(e)
		if applied[i] {
			c.decide(e, nil, change.Position+i)
		} else if !forwarded[i] {
			c.noteUnmade(e)
		}
	}
}

func (d *device) Snapshot(step *wire.Snapshot) error {
	return d.onFeed(step.Space, func(c *Client, s *Space) error {
		if step.First {
			c.dropStaged(s)
		}
		if err := s.replica.Download.Add(step); err != nil {
			return err
		}
		c.unsaved[stagedKey(s.name, s.replica.Download.Steps-1)] = wire.AppendFrame(nil, step)
		c.keepConflicts(s.name, step.Conflicts)
		if step.Resume != "" {
			// A long list of erasures takes several steps. No version has written it.
			first, _, _ := wire.NextFrame(step.Log)
			if change, ok := first.(*wire.Change); ok && change.Version == 0 {
				return c.erase(s, change)
			}
			return nil
		}
		known, had, installed := s.replica.Cursor, s.arrived(), c.watchDownload(s)
		parents := c.parentsInBackup(s, step.Restored)
		if err := c.installSnapshot(s, step); err != nil {
			return err
		}
		installed()
		c.noteReturned(s, slices.Concat(had, parents))
		c.noteRemoved(s, had)
		c.noteArrivals(s, s.arrived(), known, false)
		for _, mark := range step.Marks {
			c.absorb(s, c.identity.Subjects[c.config.User], mark)
		}
		for _, mark := range step.Shared {
			c.absorb(s, mark.Subject, mark.Mark)
		}
		return wire.EachChange(step.Log, func(change *wire.Change) error { return c.erase(s, change) })
	})
}

// absorb takes out of the overlay the edits of a subject that a snapshot holds.
func (c *Client) absorb(s *Space, subject string, mark wire.Mark) {
	for e := range c.writtenBy(s.name, mark.Launch, mark.Next) {
		if c.identity.Subjects[e.entry.User] == subject {
			if !e.entry.Logged {
				e.entry.ShownUntil = s.replica.Cursor
			}
			e.entry.Logged, e.entry.Away = true, e.entry.Away || s.mayHaveGone(e)
			c.saveEdit(e)
		}
	}
}

func (d *device) CaughtUp(*wire.CaughtUp) error { return nil }

func (d *device) Denied(denied *wire.Denied) error {
	return d.onFeed(denied.Space, func(_ *Client, s *Space) error {
		s.denied = denied.Reason
		return nil
	})
}

func (d *device) Outcome(run *wire.Run, outcome *wire.Outcome) error {
	c := (*Client)(d)
	return c.update(func() error {
		for e := range c.writtenBy(run.Space, run.Launch, run.Seq+uint64(run.Edits.Count)) {
			if outcome.Status == wire.Decided && e.entry.Seq >= run.Seq {
				c.decide(e, session.RejectionOf(e.entry.Seq, outcome), outcome.Through)
			}
		}
		return c.saveVerdicts(c.space(run.Space))
	})
}

// saveVerdicts settles and commits the verdicts of one outcome, or takes them back. If the app were
// told of a rejection that storage lacks and then killed, the edit would come back into its view.
// The edits are pending again, so the next connection brings the same verdicts.
//
// An applied edit shows the same either way. So with no room its verdict stays in memory, and the rest of the queue can go.
func (c *Client) saveVerdicts(s *Space) error {
	front, rejected := c.front(), len(c.rejected)
	rest := c.queue[len(front):]
	c.settle(s)
	err := c.commit()
	if err != nil {
		for _, e := range c.decided {
			if e.isWhollyApplied() && c.unsaved[editKey(e.id)] != nil {
				delete(c.unsaved, editKey(e.id))
			}
		}
		err = c.commit()
	}
	if err != nil {
		for _, e := range c.decided {
			e.entry.Verdict, e.entry.Parts, e.entry.Settled, e.entry.Through = nil, nil, false, 0
			c.saveEdit(e)
		}
		c.queue, c.rejected, c.decided = append(front, rest...), c.rejected[:rejected], nil
	}
	return err
}

func (e *Edit) isWhollyApplied() bool {
	return e.entry.Verdict != nil && e.entry.Verdict.Applied() && e.entry.Parts == nil
}

func (d *device) Restored(epoch uint64) error {
	c := (*Client)(d)
	return c.update(func() error {
		if err := c.startOver(epoch, false); err != nil || c.commit() == nil {
			return err
		}
		return c.commitEditsFirst() // if it is cut short, the next connection is told of the restore again
	})
}

// startOver forgets all that the device believed about the cluster's history. Its records stay on show
// until snapshots replace them, so the old lenses stay too. Its queue is sent again.
func (c *Client) startOver(epoch uint64, adopted bool) error {
	former, formerEpoch := c.keepFormerCatalog(), c.identity.Epoch
	clear(c.unsavedEntries)
	for revision := range c.catalog.Revision() {
		c.unsaved[entryKey(revision+1)] = nil
	}
	c.identity.Epoch, c.restores, c.installs = epoch, c.restores+1, c.installs+1
	c.identity.Adopted = adopted
	c.saveIdentity()
	for _, e := range c.queue {
		if c.space(e.Space).former == nil {
			e.entry.InFormer = e.entry.Logged && !e.entry.Refused
		}
	}
	for _, s := range c.spaces {
		if s.replica.Cursor > 0 {
			s.former, s.formerEpoch, s.formerCursor = former, formerEpoch, s.replica.Cursor
		}
		s.replica.Cursor, s.replica.Time = 0, 0
		c.dropStaged(s)
		c.saveSpace(s)
	}
	c.doubtArrivals()
	for _, e := range c.queue {
		if e.entry.Verdict != nil && !slices.Contains(c.ahead, e) {
			e.promise = newPromise()
		}
		e.ops = c.fromBefore(e.ops, formerEpoch, e.reached())
		e.entry.journey = journey{Left: e.entry.Left || e.entry.Away, Away: len(e.entry.Over) > 0, Over: e.entry.Over}
		e.seen, e.entry.Parts, e.entry.Read, e.entry.Refused = 0, nil, nil, false
		e.ops = lens.AfterRestore(e.ops)
		body := wire.Edit{Time: e.time, Ops: e.ops}
		e.entry.Body, e.entry.Verdict, e.entry.Through, e.entry.Logged = body.Append(nil), nil, 0, false
		c.saveEdit(e)
	}
	for _, e := range c.rejected {
		e.ops, e.entry.Outdated = c.fromBefore(e.ops, formerEpoch, e.reached()), true
		e.entry.Body = (&wire.Edit{Seen: e.seen, Time: e.time, Ops: e.ops}).Append(nil)
		c.saveEdit(e)
	}
	c.ahead = nil
	return c.setCatalog(schema.NewCatalog())
}
