package client

import (
	"crypto/rand"
	"fmt"
	"sync"
)

// To record a verdict takes room, so a storage that edits had filled could never be rid of them. The device therefore
// keeps a reserve. A new edit is refused unless it fits beside that, and only syncing the queue may use it.
//
// The reserve is many small values, because a B-tree writes a value again whenever its neighbours change.
const reserveParts, reservePartBytes = 256, 4 << 10

// noise is what every reserve holds, since a file system may compress.
var noise = sync.OnceValue(func() []byte {
	b := make([]byte, reserveParts*reservePartBytes)
	rand.Read(b)
	return b
})

// setReserve takes or frees the reserve, in a commit of its own.
func (c *Client) setReserve(held bool) error {
	if held && c.reserved {
		return nil
	}
	writes := map[string][]byte{}
	for i := range reserveParts {
		key := fmt.Sprintf("%s/%03d", kindReserve, i)
		if writes[key] = nil; held {
			writes[key] = noise()[i*reservePartBytes:][:reservePartBytes]
		}
	}
	err := c.config.Storage.Commit(writes)
	c.reserved = held && err == nil // after a failure it may be there or not
	return err
}
