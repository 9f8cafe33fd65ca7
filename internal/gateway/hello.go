package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/internal/auth"
	"github.com/shapeshift-sync/shapeshift/schema"
	"github.com/shapeshift-sync/shapeshift/wire"
)

var tokenExpired = &wire.Close{Cause: wire.NeedsAuth, Reason: "the token has expired"}

func expired(grant *auth.Grant, now time.Time) bool {
	return !grant.Expires.IsZero() && now.After(grant.Expires)
}

// greet welcomes a device, or returns the Close that turns it away. The cheap checks come first.
func (c *conn) greet(hello *wire.Hello) error {
	g := c.gateway
	if hello.Protocol != wire.Protocol {
		return upgradeRequired("this server speaks protocol %d, not %d", wire.Protocol, hello.Protocol)
	}
	if hello.Author == "" || len(hello.Author) > wire.MaxAuthorBytes || !utf8.ValidString(hello.Author) {
		return malformed("an author is from 1 to %d bytes of UTF-8", wire.MaxAuthorBytes)
	}
	grant, err := c.verify(hello.Token)
	if err != nil {
		return err
	}
	if url, ok := g.homeOf(hello); ok {
		return &wire.Close{Cause: wire.Moved, Reason: "another node holds " + hello.Home, URL: url}
	}
	if hello.Epoch != 0 && hello.Epoch != c.epoch {
		return restored(c.epoch)
	}
	if c.subject = g.subjects.acquire(grant); c.subject == nil {
		return busy("this subject has too many connections")
	}
	g.know(c)
	// The message that the Hello came in is not kept, and neither is the token.
	c.hello = wire.Hello{
		Author: strings.Clone(hello.Author), Version: hello.Version,
		Fingerprint: strings.Clone(hello.Fingerprint), Level: hello.Level,
	}
	if g.Shards.Translator().Catalog().Version(hello.Version) == nil {
		if err := c.learnCatalog(); err != nil {
			return busy("the catalog cannot be read just now")
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.sight()
	if refusal := c.refusal(g.Shards.Translator().Catalog()); refusal != nil {
		return refusal
	}
	c.revision = hello.Revision
	c.welcome(grant)
	c.evolveLocked()
	return nil
}

func (c *conn) verify(token string) (*auth.Grant, error) {
	ctx, cancel := context.WithTimeout(c.ctx, shardTimeout)
	defer cancel()
	grant, err := c.gateway.Verifier.Verify(ctx, token)
	switch {
	case errors.Is(err, auth.ErrUnavailable):
		return nil, busy(err.Error())
	case err != nil:
		return nil, &wire.Close{Cause: wire.NeedsAuth, Reason: err.Error()}
	}
	return grant, nil
}

// homeOf returns the URL of a node that holds the device's home space, unless this one will do.
func (g *Gateway) homeOf(hello *wire.Hello) (url string, ok bool) {
	if !g.Steer || hello.Home == "" {
		return "", false
	}
	leader, _ := g.Cluster.Route(g.Shards.Of(hello.Home))
	if leader == g.Cluster.Self().Address {
		return "", false
	}
	for _, node := range g.Cluster.Nodes() {
		if node.Address == leader && node.Live && !node.Leaving && node.URL != "" {
			return node.URL, true
		}
	}
	return "", false
}

// learnCatalog catches the node up with every catalog command that has reported success. Such an
// entry is in every shard, so any will do.
func (c *conn) learnCatalog() error {
	ctx, cancel := context.WithTimeout(c.ctx, shardTimeout)
	defer cancel()
	return c.gateway.Shards.Learn(ctx, uint32(rand.N(c.gateway.Shards.Count())))
}

// welcome takes a grant into use. The caller holds c.mu.
func (c *conn) welcome(grant *auth.Grant) {
	c.grant, c.heard = grant, time.Now()
	welcome := &wire.Welcome{Epoch: c.epoch, Subject: grant.Subject}
	if !grant.Expires.IsZero() {
		welcome.ExpiresIn = uint64(max(time.Until(grant.Expires).Milliseconds(), 1))
	}
	c.enqueue(encode(welcome))
}

// renew replaces the connection's grant, and ends the feeds that the new one does not allow.
func (c *conn) renew(token string) error {
	grant, err := c.verify(token)
	if err != nil {
		return err
	}
	if grant.Subject != c.subject.name {
		return &wire.Close{Cause: wire.NeedsAuth, Reason: "the new token is for another subject"}
	}
	c.mu.Lock()
	c.welcome(grant)
	c.mu.Unlock()
	for _, space := range c.followed() {
		if !grant.CanRead(space) {
			c.deny(space)
		}
	}
	return nil
}

// currentGrant returns the grant, or the Close for one that has expired or is of a past epoch.
func (c *conn) currentGrant() (*auth.Grant, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if expired(c.grant, time.Now()) {
		return nil, tokenExpired
	}
	if refusal := c.outdated(); refusal != nil {
		return nil, refusal
	}
	return c.grant, nil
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

func restored(epoch uint64) *wire.Close {
	return &wire.Close{Cause: wire.Restored, Reason: "the cluster may lack edits that this device has seen", Epoch: epoch}
}

// outdated returns the Close for a connection that has outlived its epoch, or else nil.
func (c *conn) outdated() *wire.Close {
	if epoch := c.gateway.Cluster.Identity().Epoch; epoch != c.epoch {
		return restored(epoch)
	}
	return nil
}

func held(format string, args ...any) *wire.Close {
	return &wire.Close{Cause: wire.Held, Reason: fmt.Sprintf(format, args...), Wait: jitter(heldWait)}
}

func upgradeRequired(format string, args ...any) *wire.Close {
	return &wire.Close{Cause: wire.UpgradeRequired, Reason: fmt.Sprintf(format, args...)}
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
		encoded, err := json.Marshal(schema.Entry{Revision: entry.Revision, Kind: entry.Kind, Number: entry.Number, Version: entry.Version})
		if err != nil {
			panic(fmt.Sprintf("catalog entry %d came from JSON, but will not go back: %v", entry.Revision, err))
		}
		cf.frames = append(cf.frames, encode(&wire.Catalog{Entry: string(encoded)}))
	}
	return cf.frames[:catalog.Revision()]
}
