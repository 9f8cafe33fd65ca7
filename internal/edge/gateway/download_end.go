package gateway

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The last step of a download that replaces a copy waits for the other feeds. Meanwhile it may get a sequel: see sequel.go.
// On any connection, a feed is not called level until it has been read after every download that it waited with.

// An ending is the state of a download that waits for other feeds. It is guarded by conn.mu.
type ending struct {
	// lastStep is the frame that installs the download, and is empty unless that is waiting.
	lastStep string
	// endsAt is the cursor that the device has once it has installed the download.
	endsAt uint64
	sequel sequel
	// asOf is that of the [query.Pulled].
	asOf uint64
	// owed is the round that the feed must finish before it is called level.
	owed int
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
	f.lastStep, f.endsAt, f.asOf = strings.Clone(last), page.Cursor, page.AsOf
	f.sequel = sequel{through: page.Cursor, readAfter: c.downloadsEnded}
	for _, other := range c.follows {
		if other.lastStep == "" && (other.caughtUp || !c.out.IsBrief()) {
			other.askForRound()
		} else if other != f {
			other.owed = other.begun + 1
		}
	}
	for f.awaitOthers(); f.lacksSequel() && !f.left && !c.closing && len(c.early) == 0; f.awaitOthers() {
		f.readSequel()
	}
	if f.lastStep != "" && !f.left {
		c.sendLastSteps()
	}
	page.Cursor = f.endsAt
	f.dropSequel() // of a feed that has been left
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

// sendLastSteps sends all that are waiting side by side, so that the device installs them together. The caller holds c.mu.
func (c *conn) sendLastSteps() {
	c.cutSequels()
	var sequels, steps strings.Builder
	for _, name := range slices.Sorted(maps.Keys(c.follows)) { // the same bytes each time, so that the next connection can continue them
		sequels.WriteString(c.follows[name].takeSequel())
		steps.WriteString(c.follows[name].lastStep)
	}
	end := c.enqueueBulk(sequels.String() + steps.String())
	for _, f := range c.follows {
		if f.lastStep != "" {
			f.lastStep, f.end = "", max(f.end, end)
		}
	}
	c.roomy.Broadcast()
}
