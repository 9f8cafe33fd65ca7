package client

import (
	"context"
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/client/session"
)

// ErrSignedOut refuses an edit or a connection between [Client.SignOut] and [Client.SetUser].
var ErrSignedOut = errors.New("nobody is signed in")

// ErrUserChanged ends a request that began for another user, or a wait for her edits or files, which are still unsent.
var ErrUserChanged = errors.New("the user has changed, and has left work unsent")

// nobody is the user meanwhile. No edit, file or copy is ever theirs.
const nobody = "\x00"

// A TokenSource is called before each connection, and again before its token expires.
type TokenSource = func(context.Context) (string, error)

// User returns who is using the device: see [Config.User]. It is empty once they have signed out.
func (c *Client) User() string {
	if user := locked(c, &c.config.User); user != nobody {
		return user
	}
	return ""
}

// SetUser hands the device to a user, as if the app had been opened with their name and their source of tokens. Live queries go on, with
// what that user may see. Other users' edits and files wait, unseen, until they are back. It works offline, and cannot check who it is given.
// It lasts through later launches that have no [Config.User].
func (c *Client) SetUser(user string, token TokenSource) error {
	if user == "" || user == nobody {
		return errors.New("a user needs a name")
	}
	return c.changeUser(user, token, func() {})
}

// SignOut hides the user's spaces and work until [Client.SetUser], or a launch with [Config.User]. With remove it also deletes the spaces that no
// other user of the device may read. Edits and files that are not sent yet are always kept, and it returns how many of the user's those are.
func (c *Client) SignOut(remove bool) (unsent int, err error) {
	err = c.changeUser(nobody, nil, func() {
		if unsent = c.unsent()[c.config.User]; remove {
			c.removeUser()
		}
	})
	return unsent, err
}

// removeUser takes from the device what only the user may read.
func (c *Client) removeUser() {
	c.identity.Removed = withName(c.identity.Removed, c.config.User)
	c.erasing = true // a download or a copy of hers that another's has replaced may still be in the file
	c.saveIdentity()
	for _, s := range c.spaces {
		if len(s.readers) == 0 || slices.Equal(s.readers, []string{c.config.User}) {
			s.keepOnlyStubs(func(e *Edit) bool { return slices.Contains(c.identity.Removed, e.notes.User) }) // a restore may need the others' edits
		}
		s.removeReader()
	}
}

// resumeTurn comes once the identity has been loaded. A launch that names no user is that of whoever was last handed the device.
func (c *Client) resumeTurn() {
	switch holder := c.identity.Holder; {
	case holder == "" || holder == c.config.User:
	case c.config.User == "":
		c.config.User, c.isPresumed = holder, true
	case holder != nobody: // it is no longer hers, and the app may not name the next user either
		c.identity.Holder = nobody
		c.saveIdentity()
	}
}

// Unsent counts, for each user who has any, the edits that have no verdict or wait for access, and the files that the server lacks.
func (c *Client) Unsent() map[string]int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unsent()
}

func (c *Client) unsent() map[string]int {
	counts := map[string]int{}
	for _, e := range slices.Concat(c.queue, c.editsWhere((*Edit).waitsForAccess)) {
		if !e.edit.IsStub() { // it only asks whether a restore has lost work, and its user may never return
			counts[e.notes.User]++
		}
	}
	for _, u := range c.uploads {
		counts[u.User]++
	}
	return counts
}

// leftUnsent comes at the end of a wait that began for a user.
func (c *Client) leftUnsent(user string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if user != c.config.User && c.unsent()[user] > 0 {
		return ErrUserChanged
	}
	return nil
}

// changeUser first does some last work for the present one. The user changes even if that cannot be saved.
func (c *Client) changeUser(user string, token TokenSource, last func()) error {
	c.control.Lock()
	defer c.control.Unlock()
	if c.stop != nil {
		c.disconnect()
		defer c.connect()
	}
	c.session.Forget()
	err := c.update(func() error {
		last()
		return nil
	})
	return errors.Join(err, c.update(func() error {
		c.config.User, c.config.Network.Token, c.shown.Subject = user, token, c.identity.Subjects[user]
		c.identity.Holder, c.isPresumed = user, false
		c.saveIdentity()
		c.writable, c.held, c.pushed, c.subjectIsSure, c.requeues = nil, nil, false, false, c.requeues+1
		c.shown.ForgetViews()
		for _, e := range c.edits { // first, or those that are applied would count as shown by a copy that is only hidden
			c.hide(e)
		}
		for _, s := range c.spaces {
			s.writer, s.seq, s.denied = session.NewWriter(), 0, ""
			s.showCopy()
		}
		c.showEdits()
		if len(c.editsWhere(func(e *Edit) bool { return e.isShown && e.isApplied() })) > 0 {
			c.placeSoon()
		}
		return c.inherit()
	}))
}

// token returns a user's token, or "" if the app gives none. It fails unless that user has the device both before and after.
func (c *Client) token(ctx context.Context, user string) (token string, err error) {
	c.mu.Lock()
	source, present := c.config.Network.Token, c.config.User
	c.mu.Unlock()
	switch {
	case present != user:
		return "", ErrUserChanged
	case user == nobody:
		return "", ErrSignedOut
	case source != nil:
		token, err = source(ctx)
	}
	if locked(c, &c.config.User) != user {
		return "", ErrUserChanged
	}
	return token, err
}
