package space

import (
	"container/list"
	"strings"
	"sync"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A cache keeps the pages and segments that readers have lately unpacked, and the records that they
// have replayed. Each is a fact about the past, so nothing in it is ever wrong: it only falls out of use.
type cache struct {
	mu     sync.Mutex
	room   int       // bytes
	order  list.List // of *cacheItem, the last used first
	byName map[cacheKey]*list.Element
}

// A cacheKey identifies one item in the cache. Which fields it uses depends on the kind of item:
//
//   - A segment, or the summary of a change that waits to be sealed: its last position.
//   - A page: the position of the fold that wrote it, and its last key.
//   - A replayed record: its key.
//   - The filters of a tail: the positions at which the tail begins and ends.
//   - The log's loose entries: none of those.
type cacheKey struct {
	loading          uint64 // of the replica, whose content a restore replaces
	space            string
	redacted         uint64 // how far the space had been, since an erasure does change the past
	after, position  uint64
	record           wire.Key
	checksum         uint32
	summary, filters bool
}

// clone returns a key that pins no buffer.
func (name cacheKey) clone() cacheKey {
	name.space, name.record.ID = strings.Clone(name.space), strings.Clone(name.record.ID)
	return name
}

// itemBytes is about what the cache spends on an item, besides its value.
const itemBytes = 400

type cacheItem struct {
	name  cacheKey
	value any
	bytes int
}

func newCache(bytes int) *cache { return &cache{room: bytes, byName: map[cacheKey]*list.Element{}} }

// cached returns what load makes of something in a space, unless the cache has it already.
func cached[T any](v *View, name cacheKey, load func() (value T, bytes int)) T {
	name = v.cacheKey(name)
	if value, ok := v.reader.machine.store.unpacked.get(name).(T); ok {
		return value
	}
	value, bytes := load()
	v.keep(name, value, bytes)
	return value
}

// wanted stands in the cache for something that has been needed once.
type wanted struct{}

// isFirstUse reports whether something has not been needed lately, and notes that it now has. Among many spaces most pages are
// read once and then not for a long time, so to keep them would only cost an allocation and push out those that are in use.
func (v *View) isFirstUse(name cacheKey) bool {
	if name = v.cacheKey(name); v.reader.machine.store.unpacked.get(name) != nil {
		return false
	}
	v.keep(name, wanted{}, 0)
	return true
}

// cacheKey completes a key with the view's space.
func (v *View) cacheKey(name cacheKey) cacheKey {
	name.loading, name.space, name.redacted = v.reader.loading, v.name, v.redacted
	return name
}

// keep puts something in the cache, unless the read that made it has failed or it is in an arena.
func (v *View) keep(name cacheKey, value any, bytes int) {
	if v.reader.err == nil && v.arena == nil {
		v.reader.machine.store.unpacked.put(&cacheItem{name.clone(), value, bytes})
	}
}

func (c *cache) get(name cacheKey) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byName[name]
	if e == nil {
		return nil
	}
	c.order.MoveToFront(e)
	return e.Value.(*cacheItem).value
}

// take is get for something that is needed only once.
func (c *cache) take(name cacheKey) any {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byName[name]
	if e == nil {
		return nil
	}
	c.remove(e)
	return e.Value.(*cacheItem).value
}

func (c *cache) put(item *cacheItem) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.byName[item.name]; e != nil {
		c.remove(e)
	}
	c.byName[item.name] = c.order.PushFront(item)
	for c.room -= itemBytes + item.bytes; c.room < 0; {
		c.remove(c.order.Back())
	}
}

func (c *cache) remove(e *list.Element) {
	item := c.order.Remove(e).(*cacheItem)
	delete(c.byName, item.name)
	c.room += itemBytes + item.bytes
}
