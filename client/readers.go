package client

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The users of a device share its copy of a space, but each sees that only once the server has sent them the space.
// A copy of a scope has one reader, and so has the whole copy that replaces it.

func (s *Space) isHidden() bool {
	return len(s.readers) > 0 && !slices.Contains(s.readers, s.client.config.User)
}

// admit notes that the server has brought the copy up to date for the user, or found it so.
func (s *Space) admit() {
	isScope := wire.IsMark(s.replica.Time)
	if s.addReader(); isScope || s.isScope {
		s.readers, s.isScope = []string{s.client.config.User}, isScope
	}
}

func (s *Space) addReader() {
	if slices.Contains(s.readers, s.client.config.User) {
		return
	}
	wasHidden := s.isHidden()
	if s.readers = append(s.readers, s.client.config.User); wasHidden {
		s.showCopy()
	}
}

// showsNotice reports whether the user may see a notice from the space. The device's other users may have had conflicts over what her scope lacks.
func (s *Space) showsNotice(c *lens.Conflict) bool {
	subject := s.client.identity.Subjects[s.client.config.User]
	return !s.isHidden() && (!s.isScope || c.Lost.Subject == subject || c.Won.Subject == subject)
}

// adoptCopies gives the user the copies that were downloaded with none, unless that was with another person's token.
// Until the user has connected, their name stands for their subject.
func (c *Client) adoptCopies() {
	user, subjects := c.config.User, c.identity.Subjects
	if user == "" || subjects[""] != "" && subjects[""] != cmp.Or(subjects[user], user) {
		return
	}
	for _, s := range c.spaces {
		if i := slices.Index(s.readers, ""); i >= 0 && (s.isHidden() || subjects[""] != "") {
			if s.addReader(); subjects[""] != "" { // a copy that needed no token stays open to all
				s.readers = slices.Delete(s.readers, i, i+1)
			}
			c.saveSpace(s)
		}
	}
}

func (d *device) CaughtUp(at *wire.CaughtUp) error {
	c := (*Client)(d)
	c.mu.Lock()
	isNews := c.space(at.Space).isHidden()
	c.mu.Unlock()
	if !isNews { // so that it needs no room
		return nil
	}
	return d.onFeed(at.Space, func(_ *Client, s *Space) error {
		s.admit()
		return nil
	})
}

// Denied hides a space from the user. If nobody else may read it, its copy leaves the device, which would hear of no erasure there.
func (d *device) Denied(denied *wire.Denied) error {
	c := (*Client)(d)
	return c.update(func() error {
		s := c.space(denied.Space)
		s.denied = denied.Reason
		s.removeReader()
		return nil
	})
}

func (s *Space) removeReader() {
	c := s.client
	c.erasing = c.erasing || s.replica.Download.Steps > 0 // it may be hers
	if c.dropStaged(s); len(s.readers) == 0 || s.isHidden() {
		s.showCopy()
		return
	}
	if s.readers = withoutName(s.readers, c.config.User); len(s.readers) == 0 {
		s.dropCopy()
	}
	c.saveSpace(s)
	s.showCopy()
}

// firstUsers returns the readers of a copy that has none noted: all who had used the device before readers were.
func (c *Client) firstUsers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.identity.Subjects)), func(user string) bool { return slices.Contains(c.identity.Later, user) })
}
