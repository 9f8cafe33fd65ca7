package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/shapeshift-sync/shapeshift/schema"
	"github.com/shapeshift-sync/shapeshift/wire"
)

// learnCatalog catches the node up with every catalog command that has reported success. Such an
// entry is in every shard, so any will do.
func (c *conn) learnCatalog() error {
	ctx, cancel := context.WithTimeout(c.ctx, shardTimeout)
	defer cancel()
	return c.gateway.Shards.Learn(ctx, uint32(rand.N(c.gateway.Shards.Count())))
}

// refusal says why the device's app may not sync under a catalog, if it may not.
func (c *conn) refusal(catalog *schema.Catalog) *wire.Close {
	number := c.hello.Version
	switch version := catalog.Version(number); {
	case version == nil:
		return held("version %d is not published", number)
	case version.Fingerprint != c.hello.Fingerprint:
		return held("the app's version %d is not the one that was published", number)
	case catalog.Retired(number):
		return upgradeRequired("version %d is retired", number)
	}
	for _, version := range catalog.Versions() {
		if version.Level > int(c.hello.Level) {
			return upgradeRequired("version %d needs a newer SDK", version.Number)
		}
	}
	return nil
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
	for _, frame := range c.gateway.catalog.of(catalog)[c.revision:] {
		c.enqueue(frame)
	}
	c.revision = catalog.Revision()
}

// catalogFrames are the catalog's entries as devices get them, each encoded once.
type catalogFrames struct {
	mu     sync.Mutex
	frames []string
}

func (cf *catalogFrames) of(catalog *schema.Catalog) []string {
	cf.mu.Lock()
	defer cf.mu.Unlock()
	for _, entry := range catalog.Entries()[min(uint64(len(cf.frames)), catalog.Revision()):] {
		encoded, err := json.Marshal(schema.Entry{
			Revision: entry.Revision, Kind: entry.Kind, Number: entry.Number, Version: entry.Version,
		})
		if err != nil {
			panic(fmt.Sprintf("catalog entry %d came from JSON, but will not go back: %v", entry.Revision, err))
		}
		cf.frames = append(cf.frames, encode(&wire.Catalog{Entry: string(encoded)}))
	}
	return cf.frames[:catalog.Revision()]
}
