package client

import (
	"maps"
	"slices"
)

// An edit that was made with no user is inherited by the next one. If the storage is a backup, the device may have sent that edit
// under another name since. The server then repeats its verdict.

// inherit gives the user what the device has from launches with none.
func (c *Client) inherit() error {
	if slices.Contains(c.identity.Removed, c.config.User) {
		c.identity.Removed = withoutName(c.identity.Removed, c.config.User)
		c.saveIdentity()
	}
	if c.config.User != nobody {
		c.adoptCopies()
		c.adoptEdits()
	}
	return nil
}

// adoptEdits gives the user the edits that were made with none. If the device has connected so, they are that subject's.
func (c *Client) adoptEdits() {
	theirs, hasConnected := c.identity.Subjects[""]
	own, isKnown := c.identity.Subjects[c.config.User]
	// The empty subject names nobody. Its edits wait for another launch with no user, unless the device has been handed on and will have none.
	isHeir := isKnown && own == theirs && (own != "" || c.identity.Holder != "")
	if c.config.User == "" || hasConnected && !isHeir {
		return
	}
	edits := c.editsWhere(func(e *Edit) bool { return e.notes.User == "" })
	for _, e := range edits {
		e.notes.User = c.config.User
		c.saveEdit(e)
	}
	c.adoptFiles()
	if len(edits) > 0 {
		c.requeues++
		c.showEdits()
	}
}

func (c *Client) adoptFiles() {
	for _, u := range slices.Collect(maps.Values(c.uploads)) {
		if u.User == "" {
			c.dropUploads(func(other *Upload) bool { return other == u })
			u.User = c.config.User
			if own := c.uploads[u.key()]; own != nil {
				u.NamedBy, u.Repeats = slices.Concat(u.NamedBy, own.NamedBy), u.Repeats && own.Repeats
			}
			c.putUpload(u)
		}
	}
	for _, f := range c.kept {
		if slices.Contains(f.Adders, "") {
			f.Adders = withName(withoutName(f.Adders, ""), c.config.User)
			c.saveFile(f)
		}
	}
}
