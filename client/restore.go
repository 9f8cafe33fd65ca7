package client

import (
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A cluster that is restored from a backup loses the edits that it acknowledged after that. So a device keeps its latest
// applied edits, and after a restore sends again, unasked, every edit that it has. The server skips the ops that it has,
// and lets newer values stand.

// historyBytes is how much of its applied edits a device keeps for each space that it follows.
const historyBytes = 4 << 20

// former describes a replica from before a restore or some damage, which stays on show until a download replaces it.
type former struct {
	// Cursor is zero if the cluster may use its position again.
	Cursor lens.Cursor `json:"cursor"`
	// Fingerprints are those of the versions that wrote the replica.
	Fingerprints map[uint32]string `json:"fingerprints"`
}

// downloadAgain has the next feed replace the replica, which the versions with these fingerprints wrote.
func (s *Space) downloadAgain(fingerprints map[uint32]string) {
	if s.former == nil && s.cursor().Position > 0 {
		s.former = &former{s.cursor(), fingerprints}
	}
	s.replica.Cursor, s.replica.Time = 0, 0
	s.client.dropStaged(s)
}

// trimHistory forgets the oldest applied edits, until the rest take at most so many bytes. Unless that is 0, it keeps a stub of each user's
// last that it forgets, so that the app is told if a restore loses those.
func (s *Space) trimHistory(bytes int) {
	count := 0
	for rest := s.historyBytes; count < len(s.history) && (rest > bytes || bytes == 0); count++ {
		rest -= len(s.history[count].body)
	}
	old := s.history[:count]
	var stubs []*Edit
	if bytes > 0 {
		stubs = lastOfEachUser(old)
	}
	s.leaveOnly(stubs, old)
	gone := count - len(stubs)
	clear(old)
	copy(old[gone:], stubs)
	s.history = s.history[gone:]
}

// keepOnlyStubs is for applied edits whose values must leave the device. Of those that go, each user keeps a stub of their last.
func (s *Space) keepOnlyStubs(goes func(*Edit) bool) {
	old := slices.DeleteFunc(slices.Clone(s.history), func(e *Edit) bool { return !goes(e) })
	stubs := lastOfEachUser(old)
	for _, e := range stubs {
		s.client.noteForgotten(e)
		e.edit.TakeNotes(new(pending.Edit)) // values could be guessed from their digests
		s.client.saveEdit(e)
	}
	s.history = slices.DeleteFunc(s.history, func(e *Edit) bool { return goes(e) && !slices.Contains(stubs, e) })
	s.leaveOnly(stubs, old)
}

// lastOfEachUser returns the last of some edits that each user made, since only a user's own token can send a stub.
func lastOfEachUser(edits []*Edit) (last []*Edit) {
	for _, e := range edits {
		if e.notes.Reapplied || len(e.edit.Ops) == 0 {
			continue
		}
		if i := slices.IndexFunc(last, func(known *Edit) bool { return known.notes.User == e.notes.User }); i < 0 {
			last = append(last, e)
		} else if e.id > last[i].id {
			last[i] = e
		}
	}
	return last
}

// leaveOnly makes stubs of some of the old edits of the history, and releases the others.
func (s *Space) leaveOnly(stubs, old []*Edit) {
	for _, e := range old {
		if size := len(e.body); !slices.Contains(stubs, e) {
			s.release(e)
		} else if e.edit.Stub() {
			e.body = e.edit.Body()
			s.historyBytes += len(e.body) - size
			s.client.saveEdit(e)
		}
	}
}

func (s *Space) forgetOldest() {
	e := s.history[0]
	s.history[0], s.history = nil, s.history[1:]
	s.release(e)
}

// release is for an edit that has left the history.
func (s *Space) release(e *Edit) {
	s.historyBytes -= len(e.body)
	if !e.notes.Reapplied {
		s.client.forget(e)
	}
}

// dropHistory forgets all the applied edits, and reports whether there were any. They are only a precaution, so they make way
// when the storage is full.
func (c *Client) dropHistory() (had bool) {
	for _, s := range c.spaces {
		had = had || len(s.history) > 0
		s.trimHistory(0)
	}
	return had
}

// AdoptCluster makes the device sync with the cluster that it has found at its URL, while its state is
// [session.DifferentCluster]. Its records are replaced by that cluster's, and its pending edits are sent there.
func (c *Client) AdoptCluster() error {
	if c.Status().State != session.DifferentCluster {
		return errors.New("the device has not met a different cluster")
	}
	c.Disconnect()
	defer c.Connect()
	return c.update(func() error {
		c.identity.Cluster = 0
		c.dropHistory() // those edits are another cluster's data
		return c.startOver(0)
	})
}

// startOver forgets all that the device believed about the cluster's history, and queues all its edits again. Its records stay
// on show until downloads replace them, so the old lenses stay too. Epoch 0 says that positions may be used again.
func (c *Client) startOver(epoch uint64) error {
	fingerprints, ended := c.keepFormerCatalog(), c.identity.Epoch
	past := catalogPast{c.catalog.Entries(), map[int]*lens.Translator{}}
	clear(c.unsavedEntries)
	for revision := range c.catalog.Revision() {
		c.unsaved[entryKey(revision+1)] = nil
	}
	for _, s := range c.spaces {
		if s.downloadAgain(fingerprints); s.former != nil && epoch == 0 {
			s.former.Cursor = lens.Cursor{}
			c.shown.ForgetViews()
		}
		s.left, s.history, s.historyBytes = nil, nil, 0
		c.dropNotices(s.name)
		c.saveSpace(s)
	}
	c.identity.Epoch, c.requeues, c.held = epoch, c.requeues+1, nil
	if c.shown.SetEpoch(epoch); epoch == 0 {
		c.shown.ForgetPlaces()
	}
	c.saveIdentity()
	for _, e := range c.editsWhere(func(e *Edit) bool { return e.edit.Verdict != nil || epoch == 0 }) {
		c.untrack(e)
		if past.pinSums(e); e.isApplied() {
			e.notes.Rejection = nil
		} else {
			e.notes.Rejection, e.notes.Reapplied = e.verdict(), e.notes.Reapplied && !e.isRejected() // the restore may have lost what the admin did
		}
		if e.edit.Resend(ended); epoch == 0 {
			e.edit.DropPositions()
		}
		e.body, e.isAbsorbed, e.notes.InCopy = e.edit.Body(), false, false
		c.track(e)
		c.saveEdit(e)
	}
	for _, e := range c.editsWhere(anyEdit) {
		c.offerAgain(e)
		if c.hide(e); c.shown.Tie(&e.edit) {
			e.body = e.edit.Body()
			c.saveEdit(e)
		}
	}
	if err := c.setCatalog(schema.NewCatalog()); err != nil {
		return err
	}
	c.showEdits()
	return nil
}
