package gateway

import (
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/feed"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device installs each feed by itself. If it heard that a record had left one of its spaces before it heard of the arrival in
// another, it would show the record in neither. So a feed waits at such a departure until the other has brought the arrival.
// An arrival is older than its departure, so of two feeds that wait for each other, the one at the older departure goes on.
//
// A download does not say which records have left, nor for where. So its last step, which installs it, waits until every other feed
// is level or is waiting too. All the last steps that have waited are then sent together: see download_end.go.
//
// On brief connections a wait begins anew with each, so it must end by something that outlasts them (P13): see [follow.isWorthWaitingFor].
// For that, a download counts as a departure for every other space, at the time of its last change.

// A feed waits for another for as long as that gets on, but not once a pull of that has taken maxStall, since its shard may be down.
// It checks that every stallPoll.
const maxStall, stallPoll = 10 * time.Second, time.Second

// clockSlack is how far the clocks of two shards' leaders are taken to differ. If they differ by more, a brief connection may not wait.
// It is short, since a device on a slow link can take far longer to read that much of a busy space's log.
const clockSlack = 2 * time.Second

// briefDownloadsGate opens once every shard tells what ends the wait of a download on brief connections.
var briefDownloadsGate = cluster.Gate{Name: "holding a download on brief connections", Protocol: 21}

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
	isLosing  bool // see [query.Pulled]
	// fetchBegan is zero unless a page is being fetched.
	fetchBegan time.Time
	// replaces is that of the [wire.Follow].
	replaces bool
	ending
	// readUntil is the time of the last change that the device had when it sent the Follow, if it has said so.
	readUntil uint64
}

// isGivenUp reports whether no feed should wait for this one. The caller holds conn.mu.
func (f *follow) isGivenUp() bool {
	return f.isFailing || f.left || !f.fetchBegan.IsZero() && time.Since(f.fetchBegan) >= maxStall
}

// isLevelOnlyInName reports whether the feed is given up after it has sent CaughtUp. Only a new connection takes that back, so without
// one the device would call itself synced while it lacks an arrival. The caller holds conn.mu.
func (f *follow) isLevelOnlyInName() bool { return f.caughtUp && !f.left && f.isGivenUp() }

// isWorthWaitingFor reports whether a departure for this feed's space should wait for it. A brief connection may never see this
// feed finish a round, if its space is busy or its shard is down. The caller holds conn.mu.
func (f *follow) isWorthWaitingFor(d departure) bool {
	g := f.conn.gateway
	if f.isGivenUp() {
		return false
	} else if !f.conn.out.IsBrief() {
		return true
	}
	hasArrival := f.readUntil > d.time+uint64(clockSlack.Milliseconds())
	return !hasArrival && !f.isLosing && g.admission.lanesOf(g.Shards.Of(f.next.Space)).silence.length() < maxStall
}

// askForRound has the feed begin another round, and returns its number. The caller holds conn.mu.
func (f *follow) askForRound() int {
	f.wanted = f.begun + 1
	f.startPulling()
	return f.wanted
}

// awaitFeeds waits for as long as some other feed is behind. The caller holds conn.mu.
func (f *follow) awaitFeeds(isBehind func() bool) {
	c := f.conn
	c.roomy.Broadcast()
	poll := time.AfterFunc(stallPoll, func() { c.locked(c.roomy.Broadcast) })
	defer poll.Stop()
	for isBehind() && !f.left && !c.closing && len(c.early) == 0 { // no other space may hold up an early Sync
		poll.Reset(stallPoll)
		c.roomy.Wait()
	}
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
		} else if _, err = wire.DecodeChange(frame, &change); err != nil || !change.MayDepart() {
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
	return expose(frames, cursor, func(changes string) bool {
		_, _, _, ok := c.nextDeparture(changes)
		return ok
	})
}

// expose replaces each segment whose changes after a cursor are wanted with those changes.
func expose(frames string, cursor uint64, isWanted func(changes string) bool) string {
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
			if isWanted(changes) {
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
func (c *conn) mayOvertakeArrival(u feed.Update) bool {
	if !u.MayDepart {
		return false
	}
	_, _, _, ok := c.nextDeparture(u.Frame)
	return ok
}

// awaitArrivals queues a page up to its last departure, and waits at each for its arrival. It returns the rest of the page.
// The caller holds conn.mu.
func (f *follow) awaitArrivals(page *query.Pulled) (rest string, hasWaited bool) {
	c := f.conn
	endsDownload := page.Resume == "" && wire.IsSnapshot(page.Frames)
	mayTakeRecords := page.Resume == "" && page.HasMoves || endsDownload && f.replaces
	for mayTakeRecords && c.mayFollowMore && !c.closing && !f.left {
		c.roomy.Wait()
	}
	if f.isLosing = page.IsLosing; f.isLosing {
		c.roomy.Broadcast()
	}
	if !mayTakeRecords || endsDownload && c.out.IsBrief() && !f.next.WantsTime || len(c.follows) == 1 || f.left {
		return page.Frames, false
	} else if endsDownload {
		f.endDownload(page)
		return "", true
	} else if f.part != nil {
		return page.Frames, f.awaitAnyArrivals(len(page.Frames))
	}
	frames := c.exposeDepartures(page.Frames, f.next.Cursor)
	d, start, end, ok := c.nextDeparture(frames)
	if !ok {
		return frames, false
	}
	rounds := map[*follow]int{}
	for passed := 0; ok && !f.left; d, start, end, ok = c.nextDeparture(frames[passed:]) {
		f.enqueue(frames[:passed+start])
		frames, passed = frames[passed+start:], end-start
		other := c.follows[d.to]
		if rounds[other] == 0 { // a round that begins now brings every arrival of this page's departures
			rounds[other] = other.askForRound()
		}
		f.waitsAt, c.fetched = d.time, c.fetched+len(frames)
		f.awaitFeeds(func() bool {
			return other.finished < rounds[other] && other.waitsAt < d.time && other.isWorthWaitingFor(d)
		})
		f.waitsAt, c.fetched = 0, c.fetched-len(frames)
		if other.finished < rounds[other] && other.isLevelOnlyInName() {
			c.closeLocked(elsewhere("a space that a record has moved to cannot be read just now"))
		}
	}
	return frames, true
}
