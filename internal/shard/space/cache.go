package space

import (
	"container/list"
	"strings"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Cache keeps the pages and tails that readers have lately unpacked. Each is a fact about the past, so nothing in it is ever
// wrong: it only falls out of use.
type Cache struct {
	// Unpacked, unless it is nil, has the pages whose records are read one at a time.
	Unpacked *Unpacked
	// AlsoForget, unless it is nil, drops the values of a space from whatever else holds them in memory.
	AlsoForget func(space string)

	mu     sync.Mutex
	room   int       // bytes
	order  list.List // of *cacheItem, the last used first
	byName map[cacheKey]*list.Element
}

// The things that are cached.
const (
	cachedRecords = iota
	cachedLedgers
	cachedConflicts
	cachedLinks
	cachedTail
	cachedSignposts
)

// A cacheKey identifies one item in the cache.
type cacheKey struct {
	loading uint64 // of the replica, whose content a restore replaces
	space   string
	past    uint64 // see [Layout]
	what    int
	// Of a page, these are its range and position. Of a tail, number is the catalog's revision.
	after, through lens.Key
	number         uint64
	link           schema.Slot
	// Of signposts, this is the key of their layer.
	row string
}

// itemBytes is about what the cache spends on an item, besides its value.
const itemBytes = 400

type cacheItem struct {
	name  cacheKey
	value any
	bytes int
}

// NewCache returns a cache of so many bytes.
func NewCache(bytes int) *Cache { return &Cache{room: bytes, byName: map[cacheKey]*list.Element{}} }

// cached returns what load makes of something in a space, unless the cache has it already.
func cached[T any](v *View, name cacheKey, load func() (value T, bytes int)) T {
	if value, ok := v.recall(name).(T); ok {
		return value
	}
	value, bytes := load()
	v.Fail(v.Use(bytes))
	v.keep(name, value, bytes)
	return value
}

func (v *View) complete(name cacheKey) cacheKey {
	name.loading, name.space, name.past = v.facts.Loading, v.name, v.layout.past
	return name
}

func (v *View) recall(name cacheKey) any {
	c := v.replica.Cache
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.byName[v.complete(name)]
	if e == nil {
		return nil
	}
	c.order.MoveToFront(e)
	return e.Value.(*cacheItem).value
}

// keep puts something in the cache, unless the read that made it has failed, or has seen a rewrite that may never be committed.
func (v *View) keep(name cacheKey, value any, bytes int) {
	if v.Err() != nil || v.layout.version != v.committed.version {
		return
	}
	c, item := v.replica.Cache, &cacheItem{v.complete(name), value, bytes}
	item.name.space = strings.Clone(item.name.space)
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.byName[item.name]; e != nil {
		c.remove(e)
	}
	c.byName[item.name] = c.order.PushFront(item)
	// The newest stays, or a tail that is over the limit by itself would be read again for every edit.
	for c.room -= itemBytes + item.bytes; c.room < 0 && c.order.Len() > 1; {
		c.remove(c.order.Back())
	}
}

// Forget drops all that the cache has of a space, as an erasure must.
func (c *Cache) Forget(space string) {
	if c.Unpacked != nil {
		c.Unpacked.forget(space)
	}
	if c.AlsoForget != nil {
		c.AlsoForget(space)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, e := range c.byName {
		if name.space == space {
			c.remove(e)
		}
	}
}

func (c *Cache) remove(e *list.Element) {
	item := c.order.Remove(e).(*cacheItem)
	delete(c.byName, item.name)
	c.room += itemBytes + item.bytes
}
