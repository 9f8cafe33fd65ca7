package client

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var errTooManySpaces = fmt.Errorf("a device follows at most %d spaces", wire.MaxFollows)

// Follow keeps a copy of a space on the device, in this launch and later ones.
//
// One launch may follow at most [wire.MaxFollows] spaces. Those of earlier launches give way to them: see [Space.Denied].
func (c *Client) Follow(name string) error { return c.follow(name, false) }

// follow can be told to accept a space that is over the limit. That has no feed until there is room, and [Client.Sync] says so.
func (c *Client) follow(name string, mayExceed bool) error {
	if err := wire.CheckSpace(name); err != nil {
		return err
	}
	return c.changeFeeds(func() error {
		s := c.space(name)
		hasRoom := s.isAsked && !s.isCrowdedOut || len(c.followed(true)) < wire.MaxFollows
		if !hasRoom && !mayExceed {
			return errTooManySpaces
		}
		if s.isAsked = true; !s.followed { // so that a device with no room can be opened
			s.followed, s.left = true, nil
			c.saveSpace(s)
			s.showCopy()
		}
		return nil
	})
}

// Leave drops the device's copy of a space. Edits to it are still sent.
func (c *Client) Leave(name string) error {
	return c.changeFeeds(func() error {
		s := c.space(name)
		if !s.followed {
			return nil
		}
		left := &wire.Cursor{Space: name, Position: s.replica.Cursor, Time: s.replica.Time}
		s.dropCopy()
		s.keepOnlyStubs(anyEdit)
		if s.followed = false; left.Position > 0 && c.hasEditsTo(name) {
			s.left = left
		}
		c.saveSpace(s)
		s.showCopy()
		return nil
	})
}

// Spaces returns the spaces that are followed: first those of this launch, and then those that earlier ones have not left.
func (c *Client) Spaces() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return append(c.followed(true), c.followed(false)...)
}

func (c *Client) followed(isAsked bool) (names []string) {
	for name, s := range c.spaces {
		if s.followed && s.isAsked == isAsked {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Denied returns why a followed space is not kept up to date, or "" if it is. If the server refuses to send it, the user is shown none of
// its records. If it is an earlier launch's, and the device follows too many, they stay as they were.
func (s *Space) Denied() string {
	s.client.mu.Lock()
	defer s.client.mu.Unlock()
	if s.isCrowdedOut {
		return errTooManySpaces.Error()
	}
	return s.denied
}

// downloadCrowdedOut has the spaces that no barrier covers come whole, when they next have feeds. Their logs could bring a copy from
// before an edit that no longer lingers.
func (c *Client) downloadCrowdedOut() {
	for _, s := range c.spaces {
		if s.isCrowdedOut && (s.replica.Cursor > 0 || s.replica.Time > 0 || s.replica.Download.Steps > 0) {
			s.downloadAgain(c.fingerprints())
			c.saveSpace(s)
		}
	}
}

// overLimit returns an error if a space that this launch follows has no feed, because it follows too many. The caller holds c.mu.
func (c *Client) overLimit() error {
	if len(c.spaces) <= wire.MaxFollows {
		return nil
	}
	for _, name := range c.followed(true) {
		if c.spaces[name].isCrowdedOut {
			return fmt.Errorf("%s does not sync, since %w", name, errTooManySpaces)
		}
	}
	return nil
}

// changeFeeds handles an event, and then has the session follow what the storage says, whether the event was saved or not.
func (c *Client) changeFeeds(change func() error) error {
	c.following.Lock()
	defer c.following.Unlock()
	defer c.alignFeeds()
	return c.update(change)
}

func (c *Client) alignFeeds() {
	names := c.Spaces()
	names = names[:min(len(names), wire.MaxFollows)]
	var ended, begun []string
	c.mu.Lock()
	for name, s := range c.spaces {
		hasFeed := slices.Contains(names, name)
		if hasFeed && !s.hasFeed {
			begun = append(begun, name)
		} else if !hasFeed && s.hasFeed {
			ended = append(ended, name)
		}
		s.hasFeed, s.isCrowdedOut, s.isAsked = hasFeed, s.followed && !hasFeed, s.followed && s.isAsked
	}
	c.mu.Unlock()
	for _, name := range ended {
		c.session.Leave(name)
	}
	for _, name := range begun {
		c.session.Follow(name)
	}
}
