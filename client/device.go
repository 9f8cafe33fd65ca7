package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device is a Client as its session sees it. Each method is a rule of spec/protocol.md.
type device Client

func (d *device) Hello(hello *wire.Hello) {
	c := (*Client)(d)
	c.mu.Lock()
	defer c.mu.Unlock()
	hello.Author, hello.Version, hello.Fingerprint = c.identity.Author, c.version.Number, c.version.Fingerprint
	hello.Cluster, hello.Epoch, hello.Revision = c.identity.Cluster, c.identity.Epoch, c.catalog.Revision()
	if hello.Revision > 0 {
		hello.Digest = c.catalog.Entries()[hello.Revision-1].Digest
	}
	c.held = c.heldEdits()
	// Under another subject the server would take an edit that it has decided for a new one.
	subject, known := c.identity.Subjects[c.config.User]
	hello.Subject, hello.Pinned = subject, known && (c.pushed || len(c.held) > 0 || slices.ContainsFunc(c.queue, c.isSendable))
	if c.isPresumed && hello.Token != "" { // until she has connected, her name stands for her subject
		hello.Subject, hello.Pinned = cmp.Or(subject, c.config.User), true
	}
	c.subjectIsSure, c.backlog = hello.Pinned, c.lastID
}

// Defers has a download after a restore or an upgrade wait for the backlog's verdicts, since records may not list edits that are so old.
// Every feed waits once a record with a full list of writers has ended a connection.
func (d *device) Defers(space string) bool {
	c := (*Client)(d)
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.defers(c.space(space))
}

func (c *Client) defers(s *Space) bool {
	isOld := s.former != nil || s.converted.Position != 0 && s.replica.Cursor == 0
	c.metFullList = c.metFullList && c.awaitsBacklog()
	return c.metFullList || isOld && c.awaitsBacklog()
}

func (d *device) Stalled() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.backlog = 0
}

func (d *device) Follow(follow *wire.Follow) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := (*Client)(d).space(follow.Space)
	follow.Cursor, follow.Time, follow.Resume, s.denied = s.replica.Cursor, s.replica.Time, s.replica.Download.Resume, ""
	follow.Replaces = follow.Cursor == 0 && s.former != nil
}

func (d *device) Cursors() (cursors []wire.Frame) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.spaces {
		if s.left != nil && (*Client)(d).hasEditsTo(s.name) {
			cursors = append(cursors, s.left)
		}
	}
	return cursors
}

// Fill sends each held edit once on each connection, since only its present verdict can say that it has been released.
func (d *device) Fill(batch *session.Batch) {
	c := (*Client)(d)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.subjectIsSure || c.commit() != nil { // if it cannot commit, it could not save a verdict
		return
	}
	for _, edits := range [...][]*Edit{c.dueQuestions(), c.queue} {
		for _, e := range edits {
			if head := e.run(); c.isSendable(e) && c.has(e) {
				if c.pushed = true; !batch.Add(&head, wire.Freeze(e.body)) {
					return
				}
			}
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
	defer c.requeueForToken()
	return c.update(func() error {
		c.subjectIsSure = true
		subject, known := c.identity.Subjects[c.config.User]
		if known && subject == welcome.Subject && c.identity.Cluster == welcome.Cluster && c.identity.Epoch == welcome.Epoch {
			return nil // so that it needs no room
		}
		if !known {
			c.identity.Later = append(c.identity.Later, c.config.User)
		}
		c.identity.Cluster, c.identity.Epoch = welcome.Cluster, welcome.Epoch
		c.identity.Subjects[c.config.User], c.shown.Subject = welcome.Subject, welcome.Subject
		c.shown.SetEpoch(welcome.Epoch)
		c.saveIdentity()
		return nil
	})
}

// onFeed handles a frame of a space's feed, unless the app has just left the space.
func (d *device) onFeed(name string, handle func(*Client, *Space) error) error {
	c := (*Client)(d)
	return c.update(func() error { return c.takeFrame(name, handle) })
}

func (c *Client) takeFrame(name string, handle func(*Client, *Space) error) error {
	s := c.spaces[name]
	if s == nil || !s.followed {
		return nil
	} else if err := c.makingRoom(c.commitEntries); err != nil {
		return err
	}
	return c.applyFrame(s, handle)
}

func (c *Client) applyFrame(s *Space, handle func(*Client, *Space) error) error {
	if err := handle(c, s); err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	c.saveSpace(s)
	return nil
}

func (d *device) Change(change *wire.Change) error { return d.onFeed(change.Space, advancing(change)) }

// Changes does in memory just what Change would do for each, and commits once.
func (d *device) Changes(changes []*wire.Change) error {
	c := (*Client)(d)
	var refusal error
	err := c.update(func() error {
		if err := c.makingRoom(c.commitEntries); err != nil {
			return err
		}
		for i := 0; i < len(changes) && refusal == nil; i++ {
			if s := c.spaces[changes[i].Space]; s != nil && s.followed {
				refusal = c.applyFrame(s, advancing(changes[i]))
				c.absorbAndPlace()
			}
		}
		return nil // so that those before a refusal are saved before the app sees them
	})
	return cmp.Or(refusal, err)
}

// advancing returns the handler of a change.
func advancing(change *wire.Change) func(*Client, *Space) error {
	return func(c *Client, s *Space) error {
		if err := c.admitChange(change); err != nil {
			return err
		}
		c.noteMoved(s, change)
		news, err := s.replica.Advance(change)
		if err != nil {
			return err
		}
		s.admit()
		c.dropStaged(s) // the server chose the log after all
		c.saveNews(s, &news)
		c.takeNotices(s.name, &news)
		// A listed retry has the same ops as an edit that the device has forgotten. A change with no author may move records in.
		if hasForgotten := c.recognise(s, news.Applied); hasForgotten || change.Author == "" {
			c.findReapplied(s)
		}
		if news.HasRelease {
			c.askAboutHeldNow()
		} else if wire.IsMark(change.Time) {
			c.askAboutReleasedIn(s)
		}
		if s.showsReplica() {
			s.shown().Advance(s.cursor(), news.Touched...)
		} else {
			s.showCopy()
		}
		c.erase(s.name, news.Erased, func(key lens.Key) bool { return slices.Contains(news.Touched, key) })
		return nil
	}
}

// recognise takes the device's own edits in the log of a space for their verdicts. A rejected edit that an admin
// has applied is known by its ops. It reports whether the device has forgotten any of them.
func (c *Client) recognise(s *Space, applied []replica.Applied) (hasForgotten bool) {
	for _, a := range applied {
		for _, key := range [...]lens.OpKey{a.Op, a.First} {
			e := c.edits[stamp{cmp.Or(a.Via, s.name), key.Writer, key.Seq}]
			hasForgotten = hasForgotten || e == nil && key == a.Op
			if e != nil && c.identity.Subjects[e.notes.User] == a.Subject && (key == a.Op || e.isRejected()) {
				v := wire.Verdict{At: lens.Cursor{Epoch: a.Epoch, Position: a.Position}, Stray: a.Stray}
				if s.name != e.Space {
					v.Space = s.name
				}
				c.decide(e, v)
			}
		}
	}
	return hasForgotten
}

func (d *device) Snapshot(step *wire.Snapshot) error { return d.onFeed(step.Space, taking(step)) }

func (d *device) EndDownloads(steps []*wire.Snapshot) error {
	c := (*Client)(d)
	return c.update(func() error {
		for _, step := range steps {
			if err := c.takeFrame(step.Space, taking(step)); err != nil {
				return err
			}
		}
		return nil
	})
}

// taking returns the handler of a step of a download.
func taking(step *wire.Snapshot) func(*Client, *Space) error {
	return func(c *Client, s *Space) error {
		if step.First {
			c.dropStaged(s)
		}
		unfinished := s.replica.Download
		if !step.First && step.Resume == "" {
			s.replica.Download = unfinished.Clone()
		}
		if err := s.replica.Download.Add(step); err != nil {
			return err
		} else if step.Resume != "" {
			s.download = s.replica.Download
			c.unsaved[stagedKey(s.name, s.download.Steps-1)] = wire.AppendFrame(nil, step)
			return nil
		}
		old := *s.replica
		news, err := s.install(step)
		if err == nil && c.admitDownload(s.records()) != nil {
			old.Download = unfinished
			*s.replica = old
			return errFullList
		}
		for i := range old.Download.Steps - 1 {
			c.unsaved[stagedKey(s.name, i)] = nil
		}
		if err != nil {
			return err
		} else if s.former != nil && s.shown().HasOvertaken(s.replica, step.Cursor) {
			old.Download = replica.Download{}
			*s.replica, s.download = old, old.Download
			return errors.New("the download must be made again, since it lacks a record that has come back after a restore")
		}
		c.shown.NotePlaces(func(key lens.Key, in string) bool { return in == s.name || s.replica.Record(key.Table, key.ID) != nil }) // the old records are still on show
		c.saveConflicts(s.name, old.Store, false)
		c.saveConflicts(s.name, s.replica, true)
		s.former = nil
		s.admit()
		c.takeNotices(s.name, &news)
		c.recognise(s, news.Applied)
		c.findReapplied(s)
		if c.askAboutHeldIn(s); news.HasRelease {
			c.askAboutHeldNow()
		}
		s.showCopy()
		c.erase(s.name, news.Erased, func(key lens.Key) bool { return old.Record(key.Table, key.ID).Exists() })
		c.trimDismissed()
		return nil
	}
}

func (d *device) Outcome(run *wire.Run, outcome *wire.Outcome) error {
	return d.Outcomes([]wire.Run{*run}, []wire.Outcome{*outcome})
}

// Outcomes fails if a rejection cannot be saved. If the app were told of that and then killed, the edit would come back into its view.
// An applied edit shows the same either way. So with no room its verdict stays in memory, and the rest of the queue can go.
func (d *device) Outcomes(runs []wire.Run, outcomes []wire.Outcome) error {
	c, rejects, isHandled := (*Client)(d), false, false
	err := c.update(func() error {
		isHandled = true
		for i := range runs {
			rejects = c.takeOutcome(&runs[i], &outcomes[i]) || rejects
		}
		return nil
	})
	if isHandled && !rejects {
		return nil
	}
	return err
}

// takeOutcome gives a run's edits their verdicts, and reports whether any is rejected.
func (c *Client) takeOutcome(run *wire.Run, outcome *wire.Outcome) (rejects bool) {
	for v := range outcome.Each {
		if e := c.edits[stamp{run.Space, run.Writer, v.Seq}]; e != nil && outcome.Status == wire.Decided {
			c.held, rejects = slices.DeleteFunc(c.held, func(held *Edit) bool { return held == e }), rejects || v.Code != ""
			c.decide(e, c.unlessReleased(e, v))
		}
	}
	return rejects
}

func (d *device) Restored(epoch uint64) error {
	c := (*Client)(d)
	return c.update(func() error { return c.startOver(epoch) })
}
