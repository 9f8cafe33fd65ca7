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
