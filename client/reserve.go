package client

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// To record a verdict takes room, so a storage that edits had filled could never be rid of them. The device therefore
// keeps a reserve. A new edit is refused unless it fits beside that, and only syncing the queue may use it.
//
// The reserve is many small values, because a B-tree writes a value again whenever its neighbours change.
const reserveParts, reservePartBytes = 256, 4 << 10

const (
	// deletingParts are the last parts of the reserve, which only [Client.shed] may use.
	deletingParts = 32
	// shedAtOnce is how many edits fit in them, if each rewrites two pages of a B-tree.
	shedAtOnce = 16
)

// noise is what every reserve holds, since a file system may compress.
var noise = sync.OnceValue(func() []byte {
	b := make([]byte, reserveParts*reservePartBytes)
	rand.Read(b)
	return b
})

// setReserve takes the reserve, or frees all that syncing may use of it, in a commit of its own.
func (c *Client) setReserve(held bool) error {
	if held && c.reserved {
		return nil
	}
	end := reserveParts
	if !held {
		end -= deletingParts
	}
	err := c.setParts(0, end, held)
	c.reserved = held && err == nil // after a failure it may be there or not
	return err
}

func reserveKey(part int) string { return fmt.Sprintf("%s/%03d", kindReserve, part) }

func (c *Client) setParts(first, end int, held bool) error {
	writes := map[string][]byte{}
	for i := first; i < end; i++ {
		if writes[reserveKey(i)] = nil; held {
			writes[reserveKey(i)] = noise()[i*reservePartBytes:][:reservePartBytes]
		}
	}
	return c.config.Storage.Commit(writes)
}

// shed follows a rewind. A B-tree needs room even to delete, so this gives up the history and the cached files in small commits that
// do nothing else. It reports whether it has made any room.
func (c *Client) shed() (hasFreed bool) {
	hasHistory := slices.ContainsFunc(slices.Collect(maps.Values(c.spaces)), func(s *Space) bool { return len(s.history) > 0 })
	if !hasHistory && len(c.cachedFiles()) == 0 {
		return false
	}
	c.reserved = false
	if c.setParts(reserveParts-deletingParts, reserveParts, false) != nil {
		return false
	}
	for most := 1; c.giveUp(most); most = min(2*most, shedAtOnce) {
		if c.commitBesideReserve() != nil {
			_ = c.rewind() // the caller has a failure to report already
			break
		}
		hasFreed = true
	}
	_ = c.setParts(reserveParts-deletingParts, reserveParts, true) // or else the next new edit takes it
	return hasFreed
}

// giveUp forgets at most so many edits of the history, or else one cached file. It reports whether there was any.
func (c *Client) giveUp(edits int) bool {
	for _, s := range c.spaces {
		if len(s.history) > 0 {
			for range min(edits, len(s.history)) {
				s.forgetOldest()
			}
			return true
		}
	}
	cached := c.cachedFiles()
	if len(cached) > 0 {
		c.deleteFile(cached[len(cached)-1])
	}
	return len(cached) > 0
}
