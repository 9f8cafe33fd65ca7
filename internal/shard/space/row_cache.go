package space

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A RowCache remembers, from one of a leader's transactions to the next, the small rows that they have read and the rows that they have
// found missing. Each transaction reads about ten, and the store takes several µs for each. The zero RowCache is empty.
//
// It is right only while every transaction on its space uses it, and is installed. Package lead sees to that.
type RowCache struct {
	rows  map[string]cachedRow
	empty []string // prefixes that no key has
	// emptyKinds has a bit for the first letter of each, so that most writes need not look at them.
	emptyKinds uint64
	bytes      int
}

type cachedRow struct {
	value string
	found bool
}

const (
	// A row of more than maxCachedRowBytes is not kept, and the cache starts afresh once it has maxRowCacheBytes.
	maxCachedRowBytes, maxRowCacheBytes = 1 << 10, 128 << 10
	// cachedRowBytes is about what a row takes besides its strings.
	cachedRowBytes = 64
	// maxEmptyPrefixes is small, since each write looks at them all.
	maxEmptyPrefixes = 8
)

// UseRowCache has the transaction read through a cache, and keep that up to date. Call it before the first write.
func (tx *Tx) UseRowCache(c *RowCache) { tx.rowCache = c }

// Bytes returns about how much memory the cache holds.
func (c *RowCache) Bytes() int { return c.bytes }

func (c *RowCache) keep(key string, row cachedRow) {
	if c.forget(key); len(key)+len(row.value) > maxCachedRowBytes {
		return
	}
	if c.rows == nil || c.bytes >= maxRowCacheBytes {
		c.rows, c.bytes = map[string]cachedRow{}, 0
	}
	both := wire.Freeze(append(append(make([]byte, 0, len(key)+len(row.value)), key...), row.value...)) // which are then fetched together
	c.rows[both[:len(key)]] = cachedRow{both[len(key):], row.found}
	c.bytes += cachedRowBytes + len(key) + len(row.value)
}

func (c *RowCache) forget(key string) {
	if old, ok := c.rows[key]; ok {
		delete(c.rows, key)
		c.bytes -= cachedRowBytes + len(key) + len(old.value)
	}
}

// noteWrite takes in a write. It keeps the row only if that has been read.
func (c *RowCache) noteWrite(key string, row cachedRow) {
	if _, ok := c.rows[key]; ok {
		c.keep(key, row)
	}
	if c.emptyKinds&kindBit(key) != 0 {
		c.empty = slices.DeleteFunc(c.empty, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
		c.noteEmptyKinds()
	}
}

func kindBit(key string) uint64 { return 1 << (key[0] % 64) }

func (c *RowCache) noteEmptyKinds() {
	c.emptyKinds = 0
	for _, prefix := range c.empty {
		c.emptyKinds |= kindBit(prefix)
	}
}

func (c *RowCache) isEmpty(prefix string) bool {
	return slices.ContainsFunc(c.empty, func(empty string) bool { return strings.HasPrefix(prefix, empty) })
}

// noteEmpty takes in that no key has a prefix. If there are too many, a shorter one takes the place of the longest.
func (c *RowCache) noteEmpty(prefix string) {
	c.empty = append(c.empty, strings.Clone(prefix))
	slices.SortStableFunc(c.empty, func(a, b string) int { return len(a) - len(b) })
	c.empty = c.empty[:min(len(c.empty), maxEmptyPrefixes)]
	c.noteEmptyKinds()
}
