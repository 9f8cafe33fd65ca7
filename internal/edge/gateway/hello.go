package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/trail"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxSDKName is how many characters are kept of the name that a device gives its SDK.
const maxSDKName = 40

func sdkName(hello *wire.Hello) string { return fmt.Sprintf("%.*s", maxSDKName, hello.SDK) }

// lapse returns the Close for a grant that has expired or been revoked, or else nil.
func lapse(grant *auth.Grant, now time.Time) *wire.Close {
	if !grant.Expires.IsZero() && now.After(grant.Expires) {
		return tokenExpired
	}
	if err := grant.Revoked(); err != nil {
		return &wire.Close{Cause: wire.NeedsAuth, Reason: err.Error()}
	}
	return nil
}

// greet welcomes a device, or returns the Close that turns it away. The cheap checks come first.
func (c *conn) greet(hello *wire.Hello) error {
	g := c.gateway
	if hello.Protocol != wire.Protocol && hello.Author == "" { // its Hello could not be read
		return otherProtocol(hello.Protocol)
	}
	if hello.Author == "" || len(hello.Author) > wire.MaxAuthorBytes || !utf8.ValidString(hello.Author) {
		return malformed("an author is from 1 to %d bytes of UTF-8", wire.MaxAuthorBytes)
	}
	grant, err := c.verify(hello.Token)
	if err != nil {
		c.sightUnverified(hello, cmp.Or(auth.ClaimedSubject(hello.Token), hello.Subject), err)
		return err
	}
	if hello.Pinned && hello.Subject != grant.Subject {
		reason := fmt.Sprintf("the token is for %q, and the device's edits are by %q", grant.Subject, hello.Subject)
		refusal := &wire.Close{Cause: wire.NeedsAuth, Reason: reason}
		c.sightUnverified(hello, hello.Subject, refusal)
		return refusal
	}
	if c.subject = g.subjects.acquire(grant, g.Budget); c.subject == nil {
		return busy("this subject has too many connections")
	}
	g.know(c)
	if c.subject.account.Spend(budget.Query) > helloTimeout {
		return busy(budget.ErrNoTime.Error())
	}
	// The message that the Hello came in is not kept.
	c.hello = wire.Hello{
		Protocol: hello.Protocol, Author: strings.Clone(hello.Author), Version: hello.Version,
		Fingerprint: strings.Clone(hello.Fingerprint), Level: hello.Level,
		SDK: sdkName(hello), Can: hello.Can & wire.NodeCapabilities,
	}
	c.readOnly = !grant.Admin && len(grant.Write)+len(grant.WritePart) == 0
	if err := c.checkHistory(hello); err != nil {
		if refusal, ok := errors.AsType[*wire.Close](err); ok && refusal.Cause == wire.DifferentCluster {
			c.locked(func() { c.sightClosing(refusal) })
		}
		return err
	}
	if g.Shards.Translator().Catalog().Version(hello.Version) == nil {
		if err := c.learnCatalog(); err != nil {
			return busy("the catalog cannot be read just now")
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.out.IsBrief() {
		g.tickets.offer(hello.Token)
	}
	c.tooOld = c.whyTooOld(g.Shards.Translator().Catalog())
	c.sight()
	if refusal := c.refusal(g.Shards.Translator().Catalog()); refusal != nil {
		return refusal
	}
	c.revision, c.out.Epoch, c.out.Subject, c.out.Author = hello.Revision, c.epoch, grant.Subject, c.hello.Author
	c.noteHome(hello.Home)
	c.welcome(grant)
	c.advise(g.quiet(0), g.spread(), c.newSpare(g.spareURL))
	if c.evolveLocked(); g.Cluster.IsStarved() {
		c.leaveStarved(g.leaderURL)
	} else {
		c.leaveIfRidOfHome()
	}
	return nil
}

// checkHistory returns the Close for a device whose data is from another cluster, or from a history that this one has lost.
// A device of another protocol is left as it is. It will be told to upgrade, once the operator's list has it.
func (c *conn) checkHistory(hello *wire.Hello) error {
	if hello.Protocol != wire.Protocol {
		return nil
	}
	if err := c.checkCluster(hello.Cluster); err != nil {
		return err
	}
	if hello.Epoch != 0 && hello.Epoch != c.epoch {
		return restored(c.epoch)
	}
	return c.checkCatalog(hello)
}

func otherProtocol(protocol uint32) *wire.Close {
	return upgradeRequired("this server speaks protocol %d, not %d", wire.Protocol, protocol)
}

func (c *conn) verify(token string) (*auth.Grant, error) {
	ctx, cancel := context.WithTimeout(c.ctx, shardTimeout)
	defer cancel()
	grant, err := c.gateway.Verifier.Verify(ctx, token)
	if err == nil {
		err = grant.FitsEdits()
	}
	switch {
	case errors.Is(err, auth.ErrUnavailable):
		return nil, busy(err.Error())
	case err != nil:
		c.gateway.Trail.Note(trail.Event{Action: "connect", Claimed: auth.ClaimedSubject(token), Refusal: err.Error()})
		return nil, &wire.Close{Cause: wire.NeedsAuth, Reason: err.Error()}
	}
	return grant, nil
}

// audit notes a use of a space that the token does not allow, or that an admin makes. It returns allowed.
func (c *conn) audit(grant *auth.Grant, verb, space string, allowed bool) bool {
	if !allowed || grant.Admin && grant.Subject != "" {
		event := trail.Event{Subject: grant.Subject, Action: verb + " " + space, From: c.hello.Author}
		if !allowed {
			event.Refusal = "the token does not allow it"
			c.denial.Store(new(refusalNow("forbidden", "the token does not allow it to "+event.Action)))
		}
		c.gateway.Trail.Note(event)
	}
	return allowed
}

// welcome takes a grant into use. The caller holds c.mu.
func (c *conn) welcome(grant *auth.Grant) {
	first := c.grant == nil
	c.grant, c.heard = grant, time.Now()
	welcome := &wire.Welcome{Cluster: c.gateway.clusterID(), Epoch: c.epoch, Subject: grant.Subject, Node: c.gateway.uploads.node}
	welcome.Can, welcome.Refusal = c.hello.Can, c.tooOld
	if !grant.Expires.IsZero() {
		welcome.ExpiresIn = uint64(max(time.Until(grant.Expires).Milliseconds(), 1))
	}
	if first {
		c.enqueueControl(welcome) // nothing may pass it
	} else {
		c.enqueue(encode(welcome)) // it must not pass a Denied, which it lifts
	}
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
	if c.locked(func() { err = c.checkExtents(grant) }); err != nil {
		return err
	}
	c.locked(func() { c.welcome(grant) })
	for _, space := range c.followed() {
		if !grant.CanFollow(space) {
			c.deny(space)
		}
	}
	c.locked(c.meetAll)
	c.locked(c.pullParts)
	return nil
}

// currentGrant returns the grant, or the Close for one that has lapsed or is of a past epoch.
func (c *conn) currentGrant() (*auth.Grant, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if refusal := lapse(c.grant, time.Now()); refusal != nil {
		return nil, refusal
	}
	if refusal := c.outdated(); refusal != nil {
		return nil, refusal
	}
	return c.grant, nil
}

// outdated returns the Close for a connection that has outlived its epoch, or else nil.
func (c *conn) outdated() *wire.Close {
	if epoch := c.gateway.Cluster.Identity().Epoch; epoch != c.epoch {
		return restored(epoch)
	}
	return nil
}
