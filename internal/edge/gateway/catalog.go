package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// learnCatalog catches the node up with every catalog command that has reported success. Such an
// entry is in every shard, so any will do.
func (c *conn) learnCatalog() error {
	ctx, cancel := context.WithTimeout(c.ctx, shardTimeout)
	defer cancel()
	return c.gateway.Shards.Learn(ctx, uint32(rand.N(c.gateway.Shards.Count())))
}

func (g *Gateway) clusterID() uint64 { return g.Shards.Translator().Catalog().Cluster() }

// checkCluster returns the Close for a device whose data is from another cluster, or that must wait for a restore. It comes before the
// check of the epoch, which would have the device replace its records and send its queue here.
func (c *conn) checkCluster(theirs uint64) error {
	g := c.gateway
	if theirs != 0 && g.clusterID() == 0 && c.learnCatalog() != nil {
		return busy("the catalog cannot be read just now")
	}
	switch ours := g.clusterID(); {
	case theirs == 0 || theirs == ours:
		return c.checkOpen()
	case ours == 0:
		return held("the device's data is from cluster %x, and this one is empty: "+
			"it may have the wrong data directory, or be waiting for a restore", theirs)
	default:
		return differentCluster("the device's data is from cluster %x, and this is cluster %x", theirs, ours)
	}
}

func (c *conn) checkOpen() error {
	ctx, cancel := context.WithTimeout(c.ctx, shardTimeout)
	defer cancel()
	if err := c.gateway.Shards.CheckOpen(ctx); err != nil {
		return busy(err.Error())
	}
	return nil
}

// checkCatalog returns the Close for a device that holds entries which the cluster has lost. It comes
// before the device's pushes and feeds, which would be read under other entries than its own.
func (c *conn) checkCatalog(hello *wire.Hello) error {
	g := c.gateway
	if hello.Revision == 0 {
		return nil
	}
	if hello.Revision > g.Shards.Revision() {
		// A device can be sent an entry before any shard has it, so only the directory can say that it is lost.
		ctx, cancel := context.WithTimeout(c.ctx, shardTimeout)
		defer cancel()
		if err := errors.Join(g.Shards.Refresh(ctx), c.learnCatalog()); err != nil && g.isLone() {
			return busy("the catalog cannot be read just now")
		} else if err != nil { // edits do not wait for the directory
			return nil
		}
	}
	sent := g.catalog.of(g.Shards.Translator().Catalog())
	if hello.Revision <= uint64(len(sent)) && (hello.Digest == 0 || hello.Digest == sent[hello.Revision-1].digest) {
		return nil
	}
	g.metrics.ahead.Inc()
	return restored(0)
}

// refusal says why the device's app may not sync under a catalog, if it may not.
func (c *conn) refusal(catalog *schema.Catalog) *wire.Close {
	number := c.hello.Version
	switch version := catalog.Version(number); {
	case c.hello.Protocol != wire.Protocol:
		return otherProtocol(c.hello.Protocol)
	case version == nil:
		return held("version %d is not published", number)
	case version.Fingerprint != c.hello.Fingerprint:
		return held("the app's version %d is not the one that was published", number)
	case catalog.Retired(number):
		return upgradeRequired("version %d is retired", number)
	}
	return nil
}

// whyTooOld says why the device's SDK cannot follow any space under a catalog, if it cannot. Its edits still mean what they did,
// so they are taken. A release that stops serving old SDKs says so here.
func (c *conn) whyTooOld(catalog *schema.Catalog) string {
	for i, sent := range c.gateway.catalog.of(catalog) {
		if sent.level > int(c.hello.Level) {
			return fmt.Sprintf("version %d needs a newer SDK", catalog.Entries()[i].Number)
		}
	}
	return ""
}

// evolve sends the device the catalog entries that it lacks, unless they shut it out.
func (c *conn) evolve() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.evolveLocked()
}

func (c *conn) evolveLocked() {
	catalog := c.gateway.Shards.Translator().Catalog()
	if c.grant == nil || c.revision >= catalog.Revision() {
		return
	}
	if refusal := c.refusal(catalog); refusal != nil {
		c.closeLocked(refusal)
		return
	}
	if why := c.whyTooOld(catalog); why != "" {
		if c.tooOld == "" { // its next connection delivers its queue
			c.closeLocked(busy(why))
		}
		return
	}
	for _, entry := range c.gateway.catalog.of(catalog)[c.revision:] {
		c.enqueue(entry.frame)
	}
	c.revision = catalog.Revision()
	c.pullParts()
	c.retryParts()
}

// catalogFrames are the catalog's entries as devices get them, each encoded once.
type catalogFrames struct {
	mu      sync.Mutex
	entries []sentEntry
}

type sentEntry struct {
	frame  string
	digest uint64
	level  int // of the expression language
}

func (cf *catalogFrames) of(catalog *schema.Catalog) []sentEntry {
	cf.mu.Lock()
	defer cf.mu.Unlock()
	for _, entry := range catalog.Entries()[min(uint64(len(cf.entries)), catalog.Revision()):] {
		sent := schema.Entry{Revision: entry.Revision, Kind: entry.Kind, Number: entry.Number, Version: entry.Version, Rules: entry.Rules}
		var before uint64
		if n := len(cf.entries); n > 0 {
			before = cf.entries[n-1].digest
		}
		sent.Digest = 1 + xxh3.HashStringSeed(marshal(withoutUnits(sent)), before)%value.MaxSafeInt
		sent.Slots, sent.ItemFields = entry.Slots, entry.ItemFields // outside the digest, which devices that were never sent these still hold
		cf.entries = append(cf.entries, sentEntry{encode(&wire.Catalog{Entry: marshal(sent)}), sent.Digest, entry.Level()})
	}
	return cf.entries[:catalog.Revision()]
}

// withoutUnits returns an entry without what was measured of its lenses, which follows from the rest.
func withoutUnits(entry schema.Entry) schema.Entry {
	if entry.Version != nil {
		entry.Version = new(*entry.Version)
		entry.Version.Lenses = slices.Clone(entry.Version.Lenses)
		for i := range entry.Version.Lenses {
			entry.Version.Lenses[i].Units = nil
		}
	}
	return entry
}

func marshal(entry schema.Entry) string {
	encoded, err := json.Marshal(entry)
	if err != nil {
		panic(fmt.Sprintf("catalog entry %d came from JSON, but will not go back: %v", entry.Revision, err))
	}
	return string(encoded)
}
