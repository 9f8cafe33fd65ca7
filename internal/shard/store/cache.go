package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	memTableBytes = 64 << 20
	// Writes stop while maxMemTables wait to be flushed. Pebble keeps one more as a spare.
	maxMemTables     = 4
	allMemTableBytes = (maxMemTables + 1) * memTableBytes
)

// A blockCache is a cache of Pebble's whose size does not depend on the write buffers.
//
// Pebble takes each of those, which it calls memtables, out of its cache, and so can leave a small cache with nothing. This one is
// larger than it should be by the most that they take, and holds back whatever part of that they are not using.
type blockCache struct {
	*pebble.Cache
	mu      sync.Mutex
	held    int // bytes
	release func()
}

func newBlockCache(bytes int64) *blockCache {
	c := pebble.NewCache(bytes + allMemTableBytes)
	return &blockCache{Cache: c, held: allMemTableBytes, release: c.Reserve(allMemTableBytes)}
}

// balance is told of the store's present write buffers.
func (c *blockCache) balance(m *pebble.Metrics) {
	c.mu.Lock()
	defer c.mu.Unlock()
	unused := max(allMemTableBytes-int(m.MemTable.Size+m.MemTable.ZombieSize), 0)
	if unused != c.held {
		c.release()
		c.held, c.release = unused, c.Reserve(unused)
	}
}
