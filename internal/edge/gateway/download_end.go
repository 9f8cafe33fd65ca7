package gateway

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Two downloads are read at different moments. A record that moves in between, to the space that was read first, is in neither.
// So a download that is waiting gets a sequel: one more step, with a page of its log that is read after the other has ended.
// A brief connection goes without, since the next must be able to continue the same bytes (P13). So does a part of a space,
// whose token may not read the whole log.
// On any connection, a feed is not called level until it has been read after every download that it waited with.

// noResume is the token of a sequel. No shard knows it, so a device that has stopped just there downloads the space again.
const noResume = "-"

// An ending is the state of a download that waits for other feeds. It is guarded by conn.mu.
type ending struct {
	// lastStep is the frame that installs the download, and is empty unless that is waiting. sequel has the steps that go before it.
	lastStep, sequel string
	// asOf is that of the [query.Pulled].
	asOf uint64
	// readAfter is what downloadsEnded was when the space was last read.
	readAfter int
	// owed is the round that the feed must finish before it is called level.
	owed int
}

// lacksSequel reports whether the feed's download is waiting, and another has ended since it was read. The caller holds conn.mu.
func (f *follow) lacksSequel() bool {
	return f.lastStep != "" && f.part == nil && f.readAfter < f.conn.downloadsEnded && !f.conn.out.IsBrief()
}

// endDownload queues the last page of a download, whose last step waits for the other feeds. It brings the page's cursor up to what
// it has queued. The caller holds conn.mu.
func (f *follow) endDownload(page *query.Pulled) {
	c, last := f.conn, page.Frames
	for _, rest, err := wire.CutFrame(last); err == nil && rest != ""; _, rest, err = wire.CutFrame(last) {
		last = rest
	}
	f.enqueue(page.Frames[:len(page.Frames)-len(last)])
	c.downloadsEnded++
	f.lastStep, f.sequel, f.asOf, f.readAfter = strings.Clone(last), "", page.AsOf, c.downloadsEnded
	for _, other := range c.follows {
		if other.lastStep == "" && (other.caughtUp || !c.out.IsBrief()) {
			other.askForRound()
		} else if other != f {
			other.owed = other.begun + 1
		}
	}
	for f.awaitOthers(); f.lacksSequel() && !f.left && !c.closing && len(c.early) == 0; f.awaitOthers() {
		f.readSequel(page)
	}
	if f.lastStep != "" && !f.left {
		c.sendLastSteps()
	}
	c.fetched, f.sequel = c.fetched-len(f.sequel), "" // of a feed that has been left
}

// awaitOthers waits until no other feed is behind, and then until this one lacks its sequel or none does. So each sequel is
// usually read once, however many downloads there are. The caller holds conn.mu.
func (f *follow) awaitOthers() {
	f.awaitFeeds(func() bool {
		for _, other := range f.conn.follows {
			isBehind := other.finished < max(other.wanted, 1) && other.lastStep == "" && other.waitsAt == 0
			if (isBehind || other.lacksSequel() && !f.lacksSequel()) && other.isWorthWaitingFor(departure{time: f.asOf}) {
				return f.lastStep != ""
			}
		}
		return false
	})
}

// readSequel reads a page of the log behind a download, and keeps it up to the first departure whose arrival the device would lack.
// If that fails, the round that the feed owes brings the log. The caller holds conn.mu.
func (f *follow) readSequel(download *query.Pulled) {
	c, ended := f.conn, f.conn.downloadsEnded
	pull := query.Pull{Space: f.next.Space, Subject: f.next.Subject, Author: f.next.Author, Payer: f.next.Payer, Cursor: download.Cursor}
	var page query.Pulled
	var err error
	f.fetchBegan = time.Now()
	c.unlocked(func() { page, err = c.fetch(c.ctx, &pull) })
	f.fetchBegan, f.readAfter = time.Time{}, ended
	if err != nil || f.lastStep == "" || f.part != nil || wire.IsSnapshot(page.Frames) || !c.afford(len(page.Frames)) {
		return
	}
	if page.HasMoves {
		c.evolveLocked()
		frames := c.exposeDepartures(page.Frames, pull.Cursor)
		if cut, cursor, ok := c.firstUnmatchedDeparture(frames); ok {
			frames, page.Cursor = frames[:cut], cursor
		}
		f.addSequel(frames, download.Cursor, page.Cursor)
		download.Cursor = page.Cursor
	}
	if page.Cursor == page.Head && !f.lacksSequel() {
		f.owed = 0
	}
}

// addSequel has a waiting download take in the log between two positions, and end at the second. The caller holds conn.mu.
func (f *follow) addSequel(log string, after, through uint64) {
	if through == after {
		return
	}
	last := wire.Snapshot{Space: f.next.Space, Cursor: through}
	if f.next.Lone {
		_ = wire.EachChange(log, func(change *wire.Change) error { // the device reports any that are malformed
			last.Time = change.Time
			return nil
		})
	}
	step := encode(&wire.Snapshot{Space: f.next.Space, Log: log, Cursor: after, Resume: noResume})
	f.sequel, f.lastStep = f.sequel+step, encode(&last)
	f.conn.fetched += len(step)
}

// firstUnmatchedDeparture finds the first departure among some frames whose arrival no waiting download is known to have.
// It returns its offset, and the position before it. The caller holds c.mu.
func (c *conn) firstUnmatchedDeparture(frames string) (offset int, cursor uint64, ok bool) {
	for passed := 0; ; {
		d, start, end, found := c.nextDeparture(frames[passed:])
		if !found {
			return 0, 0, false
		} else if to := c.follows[d.to]; to.lastStep == "" || to.asOf <= d.time {
			var change wire.Change
			_, _ = wire.DecodeChange(frames[passed+start:passed+end], &change) // it has just been decoded
			return passed + start, change.Previous(), true
		}
		passed += end
	}
}

// sendLastSteps sends all that are waiting side by side, so that the device installs them together. The caller holds c.mu.
func (c *conn) sendLastSteps() {
	var sequels, steps strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c.follows)) { // the same bytes each time, so that the next connection can continue them
		sequels.WriteString(c.follows[name].sequel)
		steps.WriteString(c.follows[name].lastStep)
	}
	end := c.enqueueBulk(sequels.String() + steps.String())
	for _, f := range c.follows {
		if f.lastStep != "" {
			c.fetched -= len(f.sequel)
			f.lastStep, f.sequel, f.end = "", "", max(f.end, end)
		}
	}
	c.roomy.Broadcast()
}
