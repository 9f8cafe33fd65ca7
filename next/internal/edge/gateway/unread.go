package gateway

// freeBytes is how much may wait for a device without being charged to its subject's account. A device
// that keeps up stays within it. When the account has no room, the subject's feeds wait, holding no page,
// so a device is never dropped for being slow.
const freeBytes = 32 << 10

// A tab is what a connection has of its subject's budget. It is guarded by conn.mu.
type tab struct {
	paid    int  // bytes
	fetched int  // bytes of pages that wait for their turn in the outbox
	aborted bool // nothing waits any longer
}

// afford reports whether so many more bytes may wait for the device. The caller holds c.mu, and if it
// does not then queue them, it settles.
func (c *conn) afford(bytes int) bool {
	if c.queued+c.fetched+bytes <= c.paid+freeBytes || bytes == 0 || c.closing {
		return true
	}
	if !c.subject.account.TryBuffer(bytes) {
		return false
	}
	c.paid += bytes
	return true
}

// settle gives back what was paid for bytes that no longer wait. The caller holds c.mu.
func (c *conn) settle() {
	waiting := c.queued + c.fetched
	if c.aborted {
		waiting = 0
	}
	if c.paid > waiting {
		c.subject.account.Release(c.paid - waiting)
		c.paid = waiting
		c.roomy.Broadcast()
	}
}
