package gateway

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/services/lasting"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device whose token holds only a part of a space is never sent that space's log. Its feed is not subscribed to the hub, but to
// a [watch], which has it pull when there is something for it. Package scope makes the answers.

// A part is what a feed of a scope has besides. It is guarded by conn.mu.
type part struct {
	// interests are those of the last page, under the catalog's revision then.
	interests query.Interests
	revision  uint64
}

// mayFollow reports whether a device may follow a space, and tells it why if it may not.
//
// An SDK from before scopes has one copy of a space for all the users of a device, and would show one user's part to the next.
func (c *conn) mayFollow(grant *auth.Grant, space string) (bool, error) {
	switch {
	case !c.audit(grant, "follow", space, grant.CanFollow(space)):
		c.deny(space)
	case !grant.ReadsPart(space):
		return true, nil
	case c.hello.Can&wire.CanKeepScopesApart == 0:
		c.denyPart(space, fmt.Sprintf("this token holds only a part of %s, and this SDK cannot keep the parts of different users apart: upgrade it", space))
	default:
		return c.checkScopes(space)
	}
	return false, nil
}

func (c *conn) denyPart(space, reason string) {
	c.denial.Store(new(refusalNow("forbidden", reason)))
	c.denyBecause(space, reason)
}

// checkScopes denies a part of a space while the scopes are revoked.
func (c *conn) checkScopes(space string) (mayFollow bool, _ error) {
	revision := c.gateway.Shards.Revision()
	err := c.gateway.CheckScopes(c.ctx)
	if err == nil {
		return true, nil
	} else if !errors.Is(err, lasting.ErrScopesRevoked) {
		return false, busy("the scopes cannot be read just now")
	}
	c.denyPart(space, err.Error())
	c.locked(func() {
		c.partsDeniedAt = revision
		c.retryParts()
	})
	return false, nil
}

// retryParts has a device connect again if the catalog has changed since it was denied a part for want of scopes. The caller holds c.mu.
func (c *conn) retryParts() {
	if c.partsDeniedAt != 0 && c.partsDeniedAt < c.revision {
		c.closeLocked(elsewhere("the scopes may have been published again"))
	}
}

// subscribe has a new feed hear of its space's changes. time is the one that the device has with its cursor.
func (f *follow) subscribe(grant *auth.Grant, time uint64) {
	g := f.conn.gateway
	if !grant.ReadsPart(f.next.Space) {
		f.next.Snapshot = f.next.Snapshot || wire.IsMark(time) // its copy is of a part
		f.cancel = g.Hub.Subscribe(f.next.Space, f)
		return
	}
	f.part, f.next.Part, f.next.Tail = new(part), &query.Part{Mark: time}, false
	f.cancel = g.watches.join(f)
}

// beforePullOfPart comes before each pull of a scope. The caller holds conn.mu.
func (f *follow) beforePullOfPart() {
	f.next.Part.Claims, f.next.TimedSince = f.conn.grant.Claims, f.conn.gateway.Cluster.OpenSince(timedMarks)
	f.next.Sliced = f.next.Sliced || f.conn.out.IsBrief() && f.pulled < slicedBytes
}

// isForFormerToken reports whether the token has changed during a pull of a scope. The caller holds conn.mu.
func (f *follow) isForFormerToken() bool {
	return f.part != nil && f.next.Part.Claims != f.conn.grant.Claims
}

// afterPullOfPart comes once a page of a scope has been queued. The caller holds conn.mu.
func (f *follow) afterPullOfPart(page *query.Pulled) {
	f.next.Part.Mark, f.part.revision = page.Mark, page.Revision
	if f.part.interests != page.Interests {
		f.part.interests = query.Interests(strings.Clone(string(page.Interests)))
	}
	if c := f.conn; page.Revision < c.revision { // the shard has yet to hear of an entry, which may change the scope
		time.AfterFunc(pullRetry, func() { c.locked(f.pullAgain) })
	}
}

// pullAgain has a feed pull even if it is level. The caller holds conn.mu.
func (f *follow) pullAgain() {
	if !f.left {
		f.isPullDue = true
		f.startPulling()
	}
}

// pullParts is for a new token or catalog, either of which may change a scope with no change to its log. The caller holds c.mu.
func (c *conn) pullParts() {
	for _, f := range c.follows {
		if f.part != nil {
			f.pullAgain()
		}
	}
}

// checkExtents returns the Close for a new token that has the whole of a followed space where the last had a part, or the reverse.
// The device connects again at once, and downloads that space. The caller holds c.mu.
func (c *conn) checkExtents(grant *auth.Grant) error {
	for space, f := range c.follows {
		if grant.CanFollow(space) && grant.ReadsPart(space) != (f.part != nil) {
			return elsewhere("the new token holds more or less of " + space)
		}
	}
	return nil
}

// awaitAnyArrivals comes before a change of a scope that drops records, in a space from which some have moved. The change does not say
// which have, nor for where, so it waits for a round of every other feed that is not itself waiting. A brief connection does not
// wait, since it might never see those rounds (P13). The caller holds conn.mu.
func (f *follow) awaitAnyArrivals(bytes int) (hasWaited bool) {
	c, rounds := f.conn, map[*follow]int{}
	if c.out.IsBrief() {
		return false
	}
	for _, other := range c.follows {
		if other != f {
			rounds[other] = other.askForRound()
		}
	}
	f.waitsAt, c.fetched = 1, c.fetched+bytes // older than any departure, so this is the feed that goes on if two wait for each other
	f.awaitFeeds(func() bool {
		for other, round := range rounds {
			if other.finished < round && other.waitsAt == 0 && !other.isGivenUp() {
				return true
			}
		}
		return false
	})
	f.waitsAt, c.fetched = 0, c.fetched-bytes
	return true
}
