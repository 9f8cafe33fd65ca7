package flow

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An Outbox is the frames that wait for one device. It keeps those that must stay in order in order, lets
// the others pass, and makes changes smaller on their way out. The zero Outbox is ready. One that has been used must not be copied.
type Outbox struct {
	window  Window
	control []byte // Pongs and Holdings, which pass everything
	urgent  lane
	bulk    lane
	barrier Mark      // of the last frames in bulk that no change may pass
	current *Transfer // that the last Begin named

	holdings []wire.Holding
	listed   int // how many the device has had, with those that have been continued
	// Subject and Author are the device's. Its runs in kept are not sent back to it.
	Subject, Author string
	Epoch           uint64 // of the connection
	Names           *Names // which it shares with other outboxes, or nil
	kept            []uint64
	headers         headers
}

// A Mark is a place in the bulk frames of an [Outbox]. It counts their bytes since the connection began.
type Mark int

// A lane is frames in order.
type lane struct {
	queue    []string  // each is one or more frames, and may be shared with other devices
	short    [4]string // holds a short queue, so that a live change touches no other memory
	transfer *Transfer // a frame that has left the queue, and is going in parts
	// These count bytes as they were queued. A frame is done once the last of it has left.
	added, done, leaving int
}

func (l *lane) add(frames string) {
	if l.queue == nil {
		l.queue = l.short[:0]
	}
	if cap(l.queue) <= len(l.short) && len(l.queue) == cap(l.queue) {
		defer clear(l.short[:]) // the queue is about to leave it
	}
	l.queue, l.added = append(l.queue, frames), l.added+len(frames)
}

// Bytes returns how much is waiting.
func (o *Outbox) Bytes() int {
	return len(o.control) + o.urgent.added - o.urgent.done + o.bulk.added - o.bulk.done
}

// Control queues a frame that measures or steers the link itself.
func (o *Outbox) Control(frame string) { o.control = append(o.control, frame...) }

// Urgent queues frames that somebody is waiting for, and that may pass all bulk data.
func (o *Outbox) Urgent(frames string) { o.urgent.add(frames) }

// Ordered queues frames that no later change may pass, such as an entry of the catalog.
func (o *Outbox) Ordered(frames string) { o.barrier = o.Bulk(frames) }

// Bulk queues frames that the changes of other spaces may pass, and returns their end.
func (o *Outbox) Bulk(frames string) Mark {
	o.bulk.add(frames)
	return Mark(o.bulk.added)
}

// Live queues a change that has just happened, given the end of its space's last frames, and returns the new
// end. A small one passes other spaces' bulk data, unless such changes are too much for the link by themselves.
func (o *Outbox) Live(change string, after Mark) Mark {
	w := &o.window
	w.live = w.live || w.Pings() == 0 // a download that is under way keeps its window
	if Mark(o.bulk.done) < max(after, o.barrier) || o.urgent.added-o.urgent.done+len(change) > w.Part() || w.inFlight > 2*w.Size() {
		return o.Bulk(change)
	}
	o.urgent.add(change)
	return after
}

// SetBrief says that the connection may carry only a few bytes.
func (o *Outbox) SetBrief() { o.window.Brief = true }

// SetBatched says that the connection is made of requests. See [Window.Batched].
func (o *Outbox) SetBatched() { o.window.Batched = true }

// IsBrief reports whether SetBrief has been called.
func (o *Outbox) IsBrief() bool { return o.window.Brief }

// Holding notes that the device has the start of a frame, in case that frame is sent again.
func (o *Outbox) Holding(f *wire.Holding) {
	if len(o.holdings) < wire.MaxHoldings {
		o.holdings, o.listed = append(o.holdings, *f), o.listed+1
	}
}

// Resuming reports whether the device has the start of a frame that has not been sent again yet.
func (o *Outbox) Resuming() bool { return len(o.holdings) > 0 }

// Restarting reports whether the device has come with the starts of several frames. One is usual after a lost
// connection. Another says that a frame changed before the device could finish it.
func (o *Outbox) Restarting() bool { return o.listed > 1 }

// Keeps notes that the device has a run of its own, by its digest. The oldest is forgotten if there are too
// many, and is then sent in full.
func (o *Outbox) Keeps(digest uint64) {
	if !slices.Contains(o.kept, digest) {
		o.kept = append(o.kept[max(0, len(o.kept)+1-wire.MaxKept):], digest)
	}
}

// ForgetKept is for a device that has left a space, and so has let go of its runs there.
func (o *Outbox) ForgetKept() { o.kept = nil }

// Pong takes the device's acknowledgement, and reports whether one was due.
func (o *Outbox) Pong(f *wire.Pong, now time.Duration) bool {
	_, ok := o.window.Pong(f, now)
	return ok
}

// Next appends the next message to an empty buffer. It appends nothing if nothing waits, or if all that waits
// must wait for a Pong.
func (o *Outbox) Next(message []byte, now time.Duration) []byte {
	message, o.control = append(message, o.control...), nil
	message = o.drain(message, &o.urgent)
	if o.urgent.added == o.urgent.done && o.window.Open() {
		message = o.drain(message, &o.bulk)
	}
	if len(message) == 0 {
		return message
	}
	return o.window.sealSparingly(message, o.Bytes(), now)
}

// drain fills a message from a lane. A frame that is larger than a part is cut, and waits for the window.
func (o *Outbox) drain(message []byte, l *lane) []byte {
	part := o.window.Cut()
	for len(message) < part {
		if l.transfer != nil {
			if !o.window.Open() {
				break
			}
			message = o.appendPart(message, l, part-len(message))
			continue
		}
		if len(l.queue) == 0 {
			break
		}
		frame, rest := cutUnit(l.queue[0])
		if l.queue[0] = rest; rest == "" {
			l.pop()
		}
		l.leaving = len(frame)
		var change wire.Change
		isChange := wire.IsChange(frame)
		isRead := isChange && (len(o.kept) > 0 || o.headers.mayRepeat())
		if isRead {
			_, _ = wire.DecodeChange(frame, &change) // a shard made it
			if echo := o.echo(&change); echo != "" {
				frame, isChange = echo, false
			}
		}
		switch {
		case len(frame) > part || len(frame) > MinPart && o.Resuming():
			l.transfer = o.begin(frame)
			continue
		case isChange && !isRead:
			message = append(message, frame...)
			o.headers.add(unreadHeader)
		case isChange:
			message = o.appendChange(message, frame, &change)
		default:
			message = append(message, frame...)
		}
		l.done += l.leaving
	}
	return message
}

// cutUnit cuts off the first frame, or else all the last steps of downloads with which the frames begin. Those go in one message or
// one transfer, so a device gets all or none, and a record that has moved between their spaces never shows in neither.
func cutUnit(frames string) (unit, rest string) {
	unit, rest, _ = wire.CutFrame(frames)
	for last := unit; wire.EndsDownload(last); {
		next, after, err := wire.CutFrame(rest)
		if err != nil || !wire.EndsDownload(next) {
			break
		}
		last, rest = next, after
	}
	return frames[:len(frames)-len(rest)], rest
}

func (l *lane) pop() {
	l.queue[0] = "" // even an empty rest points into its frames, and would keep them in memory
	if l.queue = l.queue[1:]; len(l.queue) == 0 {
		l.queue = nil
	}
}

// begin starts a transfer after whatever the device holds of it.
func (o *Outbox) begin(frame string) *Transfer {
	t := &Transfer{Frame: frame, Name: o.Names.of(frame)}
	o.holdings = slices.DeleteFunc(o.holdings, func(h wire.Holding) bool {
		if h.Name == t.Name {
			t.Sent = int(min(h.Bytes, uint64(len(frame))))
		}
		return h.Name == t.Name
	})
	return t
}

func (o *Outbox) appendPart(message []byte, l *lane, bytes int) []byte {
	if o.current != l.transfer {
		o.current, message = l.transfer, l.transfer.AppendBegin(message, 0)
	}
	if message = l.transfer.AppendPart(message, bytes); l.transfer.Done() {
		l.transfer, o.current, l.done = nil, nil, l.done+l.leaving
	}
	return message
}

// echo returns the frame that stands for a change, if the device has its bytes. It compares the content, so
// a clone of the device, or a run that the shard has encoded again, gets the whole change.
func (o *Outbox) echo(c *wire.Change) string {
	if len(o.kept) == 0 || c.Author != o.Author || c.Subject != o.Subject || c.Epoch != o.Epoch || !isOrdinary(c) {
		return ""
	}
	run := wire.Run{Space: c.Space, Writer: c.Writer, Seq: c.Seq, Version: c.Version, Edits: c.Edits}
	digest := run.Digest()
	i := slices.Index(o.kept, digest)
	if i < 0 {
		return ""
	}
	o.kept = slices.Delete(o.kept, i, i+1)
	return wire.Freeze(wire.AppendFrame(nil, &wire.Echo{
		Space: c.Space, Position: c.Position, Revision: c.Revision, Time: c.Time, Digest: digest, Results: c.Results,
	}))
}

// isOrdinary reports whether a change has none of the fields that its short forms lack.
func isOrdinary(c *wire.Change) bool { return c.Via == "" && c.Skipped == 0 }

// A header is the part of a change that its writer's next change is likely to repeat.
type header struct {
	space, subject, author  string
	writer, epoch, revision uint64
	version                 uint32
}

func headerOf(c *wire.Change) header {
	return header{c.Space, c.Subject, c.Author, c.Writer, c.Epoch, c.Revision, c.Version}
}

// headers is the server's copy of the ring that a [wire.ShortChange] refers to. It holds hashes, which take a
// tenth of the memory. Their seed is secret, so nobody can choose a name that collides with another.
type headers struct {
	hashes [wire.RememberedChanges]uint64
	count  int
	// misses is how many changes have been added since one could be made short.
	misses int
}

const (
	// In a crowd of writers a header leaves the ring before it is repeated. So after maxMisses, the next unreadChanges go out unread.
	maxMisses, unreadChanges = 2 * wire.RememberedChanges, 30 * wire.RememberedChanges
	// unreadHeader stands for the hash of such a change.
	unreadHeader = 0
)

func (w *headers) mayRepeat() bool { return w.misses%(maxMisses+unreadChanges) < maxMisses }

func (w *headers) add(hash uint64) {
	w.hashes[w.count%len(w.hashes)] = hash
	w.count, w.misses = w.count+1, w.misses+1
}

var headerSeed = maphash.MakeSeed()

func (o *Outbox) appendChange(message []byte, frame string, c *wire.Change) []byte {
	w, hash := &o.headers, maphash.Comparable(headerSeed, headerOf(c))
	i := slices.Index(w.hashes[:min(w.count, len(w.hashes))], hash)
	if i < 0 || !isOrdinary(c) {
		w.add(hash)
		return append(message, frame...)
	}
	w.misses = 0
	short := wire.ShortChange{Index: uint64(i), Position: c.Position, Time: c.Time, Seq: c.Seq, Edits: c.Edits, Results: c.Results}
	return short.AppendFrame(message)
}
