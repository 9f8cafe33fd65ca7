package client

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/internal/panics"
	"github.com/shapeshift-sync/shapeshift/client/internal/stored"
	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A record that changes is stored under a key of its own, as every record was in release 0.3, and each launch loads all of those.
// Once a space has many, they are packed into pages, which are read only when they are needed: see package stored. Packing changes
// nothing that the app sees, and is one commit. So it may fail, be killed or be put off, and it is also how an old storage is converted.

// manyRecords is how many loose records of a space are worth packing, and how many of a table are worth an index. Tests lower it.
var manyRecords = 256

const (
	// packingLull is how long the client waits for more changes before it packs.
	packingLull = 250 * time.Millisecond
	// maxLooseBytes is how much of a space may be loose before packing waits no longer.
	maxLooseBytes = 24 << 20
	// packedAtOnce is how many records one commit packs, since the app waits for it.
	packedAtOnce = 2048
	// packingPause is how long a storage that has refused pages is given none.
	packingPause = time.Minute
)

// packing is a part of a [Client].
type packing struct {
	// pages has them all, without their checksums, unless the storage is a [Pager].
	pages       map[string][]byte
	packTimer   *time.Timer
	nextPacking time.Time
}

func pageKey(space string, number uint32) string {
	return PagePrefix + space + "/" + strconv.FormatUint(uint64(number)|1<<32, 16)[1:]
}

// A writer is the [stored.Writer] of a space.
type writer struct {
	*Client
	space string
}

func (w writer) Loose(key lens.Key, body []byte) {
	w.unsaved[kindRecord+"/"+w.space+"/"+strconv.FormatUint(uint64(key.Table), 16)+"/"+key.ID] = body
}

func (w writer) Batch(number uint64, data []byte) {
	w.unsaved[numberedKey(kindBatch+"/"+w.space, number)] = data
}

func (w writer) Page(number uint32, data []byte) { w.unsaved[pageKey(w.space, number)] = data }

func (w writer) Head(data []byte) {
	if w.unsaved[kindHead+"/"+w.space] = data; data != nil {
		w.needFormat()
	}
}

// needFormat comes with each write that an earlier release would misread.
func (c *Client) needFormat() {
	if c.identity.Format < format {
		c.identity.Format = format
		c.saveIdentity()
	}
}

func (c *Client) newReplica(space string) *replica.Replica {
	read := func(number uint32) (string, bool) { return c.readPage(pageKey(space, number)) }
	return &replica.Replica{Store: stored.New(c.translator, read), Author: c.identity.Author}
}

func (s *Space) records() *stored.Records { return s.replica.Store.(*stored.Records) }

// showsReplica reports whether the copy on show is the replica itself.
func (s *Space) showsReplica() bool { return s.shown().Copy().Records == s.replica.Store }

// loadUnpaged returns what is stored, but for the pages.
func (c *Client) loadUnpaged() (map[string][]byte, error) {
	if pager, ok := c.config.Storage.(Pager); ok {
		return pager.LoadUnpaged()
	}
	all, err := c.config.Storage.Load()
	if err != nil {
		return nil, err
	}
	c.pages = map[string][]byte{}
	for key, data := range all {
		if strings.HasPrefix(key, PagePrefix) {
			if value, isSound := unseal(key, data); isSound {
				c.pages[key] = value
			}
			delete(all, key)
		}
	}
	return all, nil
}

// keepPages is told of what has been committed.
func (c *Client) keepPages(writes map[string][]byte) {
	if c.pages == nil {
		return
	}
	for key, data := range writes {
		if data == nil {
			delete(c.pages, key)
		} else if strings.HasPrefix(key, PagePrefix) {
			c.pages[key] = data
		}
	}
}

// page fails if one is lost or damaged, or cannot be read.
func (c *Client) page(key string) (data []byte, ok bool) {
	if data, ok = c.unsaved[key]; ok {
		return data, data != nil
	} else if pager, isPager := c.config.Storage.(Pager); isPager {
		sealed, _ := pager.Page(key) // it then has no checksum
		return unseal(key, sealed)
	}
	data, ok = c.pages[key]
	return data, ok
}

func (c *Client) readPage(key string) (string, bool) {
	data, ok := c.page(key)
	if !ok {
		c.damage = cmp.Or(c.damage, fmt.Errorf("%w: records may be missing until the next sync", ErrDamaged))
		c.syncSoon()
	}
	return wire.Freeze(data), ok
}

// saveRecords comes before each commit.
func (c *Client) saveRecords() {
	for _, s := range c.spaces {
		records := s.records()
		loose := records.Backlog()
		holdsErased := c.erasing && records.HasPages() && (loose.Records > 0 || loose.HasBatches)
		isFirstDownload := c.isSealed && min(loose.Unsaved, loose.Records) >= manyRecords && !records.HasPages()
		if holdsErased || isFirstDownload {
			s.pack(math.MaxInt)
		} else {
			records.Save(writer{c, s.name}, max(2, manyRecords/8))
		}
		s.dropSpilled()
		s.repairPages()
	}
}

func (s *Space) pack(most int) {
	s.records().Pack(writer{s.client, s.name}, indexer{s.client.indexer}, most)
	s.reader.Forget()
}

// repairPages has a space downloaded again if one of its pages has turned out to be damaged.
func (s *Space) repairPages() {
	if c := s.client; s.records().IsDamaged() && s.replica.Cursor > 0 {
		s.downloadAgain(c.fingerprints())
		c.saveSpace(s)
		s.isRefollowing, c.requeues = true, c.requeues+1
	}
}

// refollow starts the feeds of those spaces again.
func (c *Client) refollow() {
	c.following.Lock()
	defer c.following.Unlock()
	var names []string
	c.mu.Lock()
	for name, s := range c.spaces {
		if s.repairPages(); s.isRefollowing && s.hasFeed {
			names = append(names, name)
		}
		s.isRefollowing = false
	}
	c.mu.Unlock()
	for _, name := range names {
		c.session.Leave(name)
		c.session.Follow(name)
	}
}

// dropStrayPages deletes the pages whose directory has been lost, since no erasure would find them.
func (c *Client) dropStrayPages() {
	all, _ := c.config.Storage.Load() // of a damaged storage, it takes what it can get
	maps.DeleteFunc(all, func(key string, _ []byte) bool { return !strings.HasPrefix(key, PagePrefix) })
	for _, s := range c.spaces {
		for number := range s.records().Pages() {
			delete(all, pageKey(s.name, number))
		}
	}
	for _, f := range c.kept {
		for key := range f.chunkKeys {
			delete(all, key)
		}
	}
	for key := range all {
		if !c.writing[path.Base(path.Dir(key))] { // or else it is of a file that is being added
			c.unsaved[key], c.erasing = nil, true
		}
	}
}

func (s *Space) isDueForPacking() bool {
	loose := s.records().Backlog()
	return loose.Records >= manyRecords || loose.HasBatches
}

// dueForPacking returns a space that is worth packing, or nil, and whether that cannot wait.
func (c *Client) dueForPacking() (due *Space, isUrgent bool) {
	for _, s := range c.spaces {
		if s.isDueForPacking() {
			if due = s; s.records().Backlog().Bytes > maxLooseBytes {
				return s, true
			}
		}
	}
	return due, false
}

// packSoon comes after each event.
func (c *Client) packSoon() {
	due, isUrgent := c.dueForPacking()
	switch {
	case due == nil:
	case isUrgent:
		c.packAfter(0)
	default:
		c.packAfter(packingLull)
	}
}

func (c *Client) packAfter(wait time.Duration) {
	if c.packTimer != nil {
		c.packTimer.Reset(wait)
		return
	}
	c.packTimer = time.AfterFunc(wait, func() {
		defer panics.Catch()
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.closed.Err() != nil {
			return
		} else if s, _ := c.dueForPacking(); s != nil && c.rearrange(func() { s.pack(packedAtOnce) }) {
			c.packAfter(time.Millisecond)
		}
	})
}

// packLast leaves little for the next launch to load.
func (c *Client) packLast() {
	if c.packTimer != nil {
		c.packTimer.Stop()
	}
	for _, s := range c.spaces {
		s.packWhileDue()
	}
}

// packWhileDue takes several commits, since each holds all that it writes in memory. It reports whether it could finish.
func (s *Space) packWhileDue() bool {
	for s.isDueForPacking() {
		if !s.client.rearrange(func() { s.pack(packedAtOnce) }) {
			return false
		}
	}
	return true
}

// rearrange commits a change that only makes reading quicker, and reports whether it could. It never takes room that edits need.
func (c *Client) rearrange(change func()) bool {
	if !c.isSealed || time.Now().Before(c.nextPacking) || c.commitBesideReserve() != nil {
		return false
	}
	var err error
	if len(c.queue) > 0 {
		err = c.setReserve(true)
	}
	if err == nil {
		change()
		if err = c.commitBesideReserve(); err != nil {
			err = errors.Join(err, c.rewind())
			c.notify()
		}
	}
	if err != nil {
		c.nextPacking = time.Now().Add(packingPause)
	}
	return err == nil
}
