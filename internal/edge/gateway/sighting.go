package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// sightEvery is how often a device that stays connected is said to be there still.
const sightEvery = 5 * time.Minute

// readOnlyDevices, with the subject behind it, is the one author that stands for all the devices of a subject who cannot
// write. An author's id is the device's word, and such a subject must not be able to store anything by making them up.
const readOnlyDevices = "(read-only) "

// maxReason is how many characters are kept of the reason for a refusal, which may quote a token.
const maxReason = 300

func refusalNow(cause wire.Cause, reason string) census.Refusal {
	return census.Refusal{Time: time.Now(), Cause: string(cause), Reason: fmt.Sprintf("%.*s", maxReason, reason)}
}

// sight tells of a device whose token has been checked, and of whether its app may sync. It gives
// the time that the device was last heard, since one that has fallen silent here may be back
// elsewhere, on another version. It does not wait. The caller holds c.mu.
func (c *conn) sight() { c.sightClosing(c.closedFor) }

// sightClosing is sight for a connection that ends with a Close, unless that is nil.
func (c *conn) sightClosing(farewell *wire.Close) {
	c.sighted = time.Now()
	c.gateway.Presence.Saw(c.sighting(farewell))
}

func (c *conn) sighting(farewell *wire.Close) census.Sighting {
	s := census.Sighting{Author: c.hello.Author, Subject: c.subject.name, Version: c.hello.Version, Time: c.heard}
	s.SDK, s.Level, s.Work, s.Synced = c.hello.SDK, c.hello.Level, c.work, c.lastSynced
	if c.grant != nil {
		s.Connected, s.Left = c.opened, c.ctx.Err() != nil
	}
	if c.work.Synced { // it would have said if that had changed
		s.Synced = c.heard
	}
	if c.readOnly {
		s.Author = readOnlyDevices + s.Subject
	} else if c.grant != nil {
		c.listSpaces(&s)
	}
	if refusal := c.whyRefused(farewell); refusal != nil {
		s.Refusal = refusalNow(refusal.Cause, refusal.Reason)
		s.Refused = s.Refusal.Reason
	} else if denial := c.denial.Load(); denial != nil {
		s.Refusal = *denial
	}
	return s
}

// listSpaces gives a sighting the spaces that the device keeps. The caller holds c.mu.
func (c *conn) listSpaces(s *census.Sighting) {
	var idle []uint32
	add := func(name string) {
		if c.grant.CanPush(name) {
			s.Spaces = append(s.Spaces, census.Tag(name))
		} else {
			idle = append(idle, census.Tag(name))
		}
	}
	for name := range c.follows {
		add(name)
	}
	for name := range c.unfollowed {
		add(name)
	}
	s.Spaces, s.Idle, s.IsWhole = append(s.Spaces, idle...), len(idle), c.work.Synced && len(c.unfollowed) < wire.MaxFollows
}

// noteUnfollowed is for a space that the device asks about, or stops following. A device asks at each sync about every space that it
// keeps without a feed, so one whose feed has ended is doubtful until the next. The caller holds c.mu.
func (c *conn) noteUnfollowed(name string, isDoubtful bool) {
	_, isKnown := c.unfollowed[name]
	if c.follows[name] != nil || wire.CheckSpace(name) != nil || !c.grant.CanPush(name) || !isKnown && len(c.unfollowed) == wire.MaxFollows {
		return
	} else if c.unfollowed == nil {
		c.unfollowed = map[string]bool{}
	}
	if c.unfollowed[strings.Clone(name)] = isDoubtful; !isKnown && !isDoubtful {
		c.sight()
	}
}

// dropDoubtful takes those spaces for left, as a sync begins. The caller holds c.mu.
func (c *conn) dropDoubtful() {
	had := len(c.unfollowed)
	if maps.DeleteFunc(c.unfollowed, func(_ string, isDoubtful bool) bool { return isDoubtful }); len(c.unfollowed) < had {
		c.sight()
	}
}

// whyRefused returns what keeps the device from syncing, or nil. A Close that the next connection gets over does not count.
func (c *conn) whyRefused(farewell *wire.Close) *wire.Close {
	if farewell != nil && farewell.Cause != wire.Busy && farewell.Cause != wire.Moved && farewell.Cause != wire.Restored {
		return farewell
	}
	refusal := c.refusal(c.gateway.Shards.Translator().Catalog())
	if refusal == nil && c.tooOld != "" {
		return upgradeRequired("%s", c.tooOld)
	}
	return cmp.Or(refusal, c.holdUp.Load())
}

// noteHoldUp takes in why a push must wait for somebody, or nil if it need not, and tells of any change.
func (c *conn) noteHoldUp(holdUp *wire.Close) {
	if was := c.holdUp.Swap(holdUp); (was == nil) != (holdUp == nil) {
		c.sightAgain(0)
	}
}

// sightAgain tells of a device that was welcomed, if it has not been told of for this long.
func (c *conn) sightAgain(after time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.grant != nil && time.Since(c.sighted) >= after {
		c.sight()
	}
}

// sightUnverified tells of a device that claims to be a subject's, if err refuses its token.
func (c *conn) sightUnverified(hello *wire.Hello, subject string, err error) {
	refusal, ok := errors.AsType[*wire.Close](err)
	// A cluster with no id may be waiting for a restore.
	if !ok || refusal.Cause != wire.NeedsAuth || subject == "" || len(subject) > auth.MaxSubjectBytes || c.gateway.clusterID() == 0 {
		return
	}
	s := census.Sighting{
		Author: strings.Clone(hello.Author), Subject: strings.Clone(subject), Version: hello.Version, SDK: sdkName(hello),
		Time: time.Now(), Refusal: refusalNow(refusal.Cause, refusal.Reason), Claimed: c.work,
	}
	s.Unverified, s.Refusal.Unverified = true, true
	c.gateway.Presence.Saw(s)
}

// report takes in what a device that has been welcomed says of its work.
func (c *conn) report(report *wire.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.work = census.Work{Time: time.Now(), Report: *report}
	if report.Pending.Count == 0 { // the edit may have been set aside
		c.holdUp.Store(nil)
	}
	if report.Synced {
		if c.lastSynced.IsZero() && report.Took > 0 {
			c.gateway.metrics.toSynced.Observe(float64(report.Took) / 1000)
		}
		c.lastSynced = c.heard
	}
	c.sight()
}
