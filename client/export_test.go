package client

// DownloadAgain has every space downloaded again, as it is after a restore.
func (c *Client) DownloadAgain() error {
	return c.update(func() error {
		for _, s := range c.spaces {
			s.downloadAgain(c.fingerprints())
			c.saveSpace(s)
		}
		return nil
	})
}

// So that the few records of a test are packed and indexed, as thousands would be.
func init() { manyRecords, spillBytes = 2, 20_000 }

// Pack packs every loose record now.
func (c *Client) Pack() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.spaces {
		c.rearrange(func() { s.pack(packedAtOnce) })
	}
}

// NeverPack has clients store records as release 0.3 did, until its result is called. No other test may run meanwhile.
func NeverPack() (restore func()) {
	records, bytes := manyRecords, spillBytes
	manyRecords, spillBytes = 1<<30, 1<<30
	return func() { manyRecords, spillBytes = records, bytes }
}

// NoPatience has downloads give up once every node has failed, until its result is called. No other test may run meanwhile.
func NoPatience() (restore func()) {
	patience := outagePatience
	outagePatience = 0
	return func() { outagePatience = patience }
}
