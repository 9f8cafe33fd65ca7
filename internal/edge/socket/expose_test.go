package socket

// Hurry has the connection read frames that carry nothing as fast as they come, for a test that needs many.
func (c *Conn) Hurry() { c.gap = 0 }
