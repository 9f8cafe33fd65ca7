package socket

// Hurry has the connection read frames that carry nothing as fast as they come, for a test that needs many.
func (c *Conn) Hurry() { c.gap = 0 }

// ShortenListening is for a test whose messages each take fifty times as long to answer as a ping.
func ShortenListening() (restore func()) {
	slice := listening.Slice
	listening.Slice /= 50
	return func() { listening.Slice = slice }
}
