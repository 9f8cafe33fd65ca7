package gateway

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
)

// sightEvery is how often a device that stays connected is said to be there still.
const sightEvery = 5 * time.Minute

// readOnlyDevices is the one author that stands for all the devices of a subject who cannot write. An author's
// id is the device's word, and such a subject must not be able to store anything by making them up.
const readOnlyDevices = "(read-only)"

// sight tells of a device whose token has been checked, and of whether its app may sync. It gives
// the time that the device was last heard, since one that has fallen silent here may be back
// elsewhere, on another version. It does not wait. The caller holds c.mu.
func (c *conn) sight() {
	s := census.Sighting{Author: c.hello.Author, Subject: c.subject.name, Version: c.hello.Version, Time: c.heard}
	s.SDK, s.Level, s.Refused = c.hello.SDK, c.hello.Level, c.tooOld
	if c.readOnly {
		s.Author = readOnlyDevices
	} else {
		for name := range c.follows {
			s.Spaces = append(s.Spaces, census.Tag(name))
		}
	}
	if refusal := c.refusal(c.gateway.Shards.Translator().Catalog()); refusal != nil {
		s.Refused = refusal.Reason
	}
	c.sighted = time.Now()
	c.gateway.Presence.Saw(s)
}

// sightAgain tells of a device that was welcomed, if it has not been told of for this long.
func (c *conn) sightAgain(after time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.grant != nil && time.Since(c.sighted) >= after {
		c.sight()
	}
}
