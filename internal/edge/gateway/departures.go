package gateway

import (
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device installs each feed by itself. If it heard that a record had left one of its spaces before it heard of the arrival in
// another, it would show the record in neither. So a feed waits at such a departure until the other has brought the arrival.
// An arrival is older than its departure, so of two feeds that wait for each other, the one at the older departure goes on.

// maxArrivalWait is the longest that one page waits for other feeds, whose shards may be down.
const maxArrivalWait = 10 * time.Second

// A departure is an entry in which records leave for another space.
type departure struct {
	to   string
	time uint64
}

// A crossing is how far a feed has got, as other feeds need to know it. It is guarded by conn.mu.
type crossing struct {
	// These count the feed's rounds of [follow.level]: those begun, those finished, and those that other feeds want finished.
	begun, finished, wanted int
	// waitsAt is the time of the departure at which the feed is waiting, or 0.
	waitsAt   uint64
	isFailing bool // its last pull has failed
}

// endFollows comes after a Follow, with the rest of its message.
func (c *conn) endFollows(rest string) {
	next, _, _ := wire.NextDeviceFrame(rest)
	if _, isFollow := next.(*wire.Follow); !isFollow {
		c.locked(func() { c.mayFollowMore = false })
		c.roomy.Broadcast()
	}
}

// nextDeparture finds the first of some frames that is a departure for a followed space. The caller holds c.mu.
func (c *conn) nextDeparture(frames string) (d departure, start, end int, ok bool) {
	var change wire.Change
	for ; start < len(frames); start = end {
		frame, _, err := wire.CutFrame(frames[start:])
		if end = start + len(frame); err != nil {
			break
		} else if !wire.IsChange(frame) {
			continue
		} else if _, err = wire.DecodeChange(frame, &change); err != nil || !change.IsOwn() {
			continue
		}
		_ = change.EachResult(func(result *wire.Result) { // the device reports any that are malformed
			if len(result.Effects) > 0 && result.Effects[0].Kind == lens.Drop && c.follows[result.Effects[0].Space] != nil {
				d, ok = departure{strings.Clone(result.Effects[0].Space), change.Time}, true
			}
		})
		if ok {
			break
		}
	}
	return d, start, end, ok
}

// exposeDepartures replaces each segment that has such a departure with its changes after a cursor. The caller holds c.mu.
func (c *conn) exposeDepartures(frames string, cursor uint64) string {
	var exposed strings.Builder
	for rest := frames; rest != ""; {
		frame, after, err := wire.NextFrame(rest)
		if err != nil {
			return frames
		}
		encoded := rest[:len(rest)-len(after)]
		if segment, isSegment := frame.(*wire.Segment); isSegment {
			changes, _ := segment.Frames.Unpack(wire.MaxUnpackedBytes)
			changes = changesAfter(changes, cursor)
			if _, _, _, ok := c.nextDeparture(changes); ok {
				encoded = changes
			}
		}
		exposed.WriteString(encoded)
		rest = after
	}
	return exposed.String()
}

// changesAfter leaves out the start of a segment, which the device has. A packed segment can be continued on the next connection.
// Unpacked, that start could fill every connection (P13).
func changesAfter(changes string, cursor uint64) string {
	for changes != "" {
		var change wire.Change
		rest, err := wire.DecodeChange(changes, &change)
		if err != nil || change.Last() > cursor {
			break
		}
		changes = rest
	}
	return changes
}

// mayOvertakeArrival reports whether a live frame is a departure for a followed space. Even if that feed seems level, this node may
// have yet to hear of the arrival, and only a pull can tell. The caller holds c.mu.
func (c *conn) mayOvertakeArrival(frame string) bool {
	if len(c.follows) == 1 {
		return false
	}
	_, _, _, ok := c.nextDeparture(frame)
	return ok
}

// awaitArrivals queues a page up to its last departure, and waits at each for its arrival. It returns the rest of the page.
// The caller holds conn.mu.
func (f *follow) awaitArrivals(page *query.Pulled) (rest string, hasWaited bool) {
	c := f.conn
	for page.HasMoves && c.mayFollowMore && !c.closing && !f.left {
		c.roomy.Wait()
	}
	if !page.HasMoves || c.out.IsBrief() || len(c.follows) == 1 {
		return page.Frames, false
	}
	frames := c.exposeDepartures(page.Frames, f.next.Cursor)
	d, start, end, ok := c.nextDeparture(frames)
	if !ok {
		return frames, false
	}
	isOver, rounds := false, map[*follow]int{}
	defer time.AfterFunc(maxArrivalWait, func() {
		c.locked(func() { isOver = true })
		c.roomy.Broadcast()
	}).Stop()
	for passed := 0; ok && !f.left; d, start, end, ok = c.nextDeparture(frames[passed:]) {
		f.enqueue(frames[:passed+start])
		frames, passed = frames[passed+start:], end-start
		other := c.follows[d.to]
		if rounds[other] == 0 { // a round that begins now brings every arrival of this page's departures
			rounds[other], other.wanted = other.begun+1, other.begun+1
			other.startPulling()
		}
		f.waitsAt, c.fetched = d.time, c.fetched+len(frames)
		c.roomy.Broadcast()
		for other.finished < rounds[other] && other.waitsAt < d.time && !other.isFailing && !other.left &&
			!isOver && !f.left && !c.closing && len(c.early) == 0 { // no other space may hold up an early Sync
			c.roomy.Wait()
		}
		f.waitsAt, c.fetched = 0, c.fetched-len(frames)
	}
	return frames, true
}
