package client

import (
	"errors"
	"fmt"
	"time"
)

// scrubPause keeps a nearly full disk from being filled with a copy of the storage at every commit.
const scrubPause = time.Minute

var errNotScrubbed = errors.New("erased values are still in the device's storage")

// scrub rids the storage of old copies of erased values, if it has any. The debt is stored with the erasure, so it outlasts a launch.
func (c *Client) scrub() error {
	storage, ok := c.config.Storage.(Compactor)
	if ok && c.erasing {
		if err := storage.Compact(); err != nil {
			return fmt.Errorf("%w: %w", errNotScrubbed, err)
		}
		_ = c.config.Storage.Commit(map[string][]byte{kindErasing: nil}) // or else the next launch compacts once more
	}
	c.erasing = false
	return nil
}

// finishErasing is the last step of a sync. To compact takes room for a copy of the storage, so the cache of files gives way.
func (c *Client) finishErasing() error {
	scrub := func() error {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.scrub()
	}
	err := scrub()
	if err == nil {
		return nil
	}
	hadCache := false
	dropCache := func() error {
		hadCache = c.trimCache(0)
		return nil
	}
	if c.update(dropCache) == nil && hadCache {
		return scrub()
	}
	return err
}
