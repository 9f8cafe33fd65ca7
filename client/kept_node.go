package client

// This file makes a device a session.NodeKeeper.

func (d *device) KeptNode() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.identity.Node
}

// KeepNode ignores a failure to save, which costs the next launch only time.
func (d *device) KeepNode(note string) {
	c := (*Client)(d)
	_ = c.update(func() error {
		c.identity.Node = note
		c.saveIdentity()
		return nil
	})
}
