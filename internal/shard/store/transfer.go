package store

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A shard is sent to another replica as its keys and values in order, each with its length; then
// an empty key; then a checksum of all that.
//
// A transfer keeps the store's tables as they were when it began, with any values that have been erased since, in any shard.
// So once it has outlasted an erasure, it goes on from a later moment. It then begins a new pass over the keys, which has
// only what has changed until it reaches the point where the last pass stopped. The receiver merges each pass into what it has.
//
// The changes may take long to send, as when an erased field was in every page. Both ends keep the old values meanwhile. So a pass
// may hurry: it has the receiver drop all that it has yet to bring up to date, or it stops before it has gained much.
//
// If that happens again and again, the shard changes faster than it can be sent. The copy is then paced: edits wait whenever the shard
// has changed by more than a share of what the pass has sent. A paced pass ends in time even if nothing is erased, so its changes stay few.
const (
	// A copy is paced once so many passes have hurried.
	pacedAfterPasses = 4
	// A paced pass sends so many bytes for each that the shard may change.
	sentPerChanged = 4
	// maxHurriedPasses makes every copy end, even if erasures alone outpace it, or the two moments take too long to compare.
	maxHurriedPasses = 8

	maxTransferItemBytes = 1 << 30
	transferFileBytes    = 64 << 20
	transferBufferBytes  = 256 << 10
)

// These keys are too short to be a shard's.
const (
	transferPass    = "p" // a new pass begins
	transferDelete  = "d" // the value is a key that an earlier pass has sent, and that is gone
	transferCut     = "c" // the value is a key, from which on all that earlier passes have sent is to be dropped
	transferPadding = "-" // the value is to be ignored
)

// A pass sends a byte of padding for so many that it passes over. So neither end works for long without a word to the other.
const passedPerPadding = 64

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A compaction is one that has taken values out of the store's tables, or the next that will. Either they have been erased,
// or they have left this node, which will not hear if they are.
type compaction struct{ ended atomic.Pointer[time.Time] }

// noteCompaction tells the moments that are open that they alone now keep some values.
func (s *Store) noteCompaction() { s.nextCompaction.Swap(new(compaction)).ended.Store(new(time.Now())) }

// A moment is a snapshot that may be open for long.
type moment struct {
	*Snapshot
	next *compaction
}

// hasOutlasted reports whether it has kept erased values on the disk for so many quarters of [Config.EraseWithin].
func (m moment) hasOutlasted(quarters time.Duration) bool {
	ended := m.next.ended.Load()
	return ended != nil && time.Since(*ended) >= quarters*m.shard.store.config.EraseWithin/4
}

// A transferWriter writes that stream.
type transferWriter struct {
	out     *bufio.Writer
	item    []byte
	sum     uint32
	written int64
}

func (w *transferWriter) put(k, stored []byte) error {
	w.item = wire.AppendString(wire.AppendString(w.item[:0], wire.Freeze(k)), wire.Freeze(stored))
	w.sum, w.written = crc32.Update(w.sum, castagnoli, w.item), w.written+int64(len(w.item))
	_, err := w.out.Write(w.item)
	return err
}

// end must not follow a failed read. Without it, a stream cut short by a damaged block cannot be taken for a whole one.
func (w *transferWriter) end() error {
	end := binary.BigEndian.AppendUint32([]byte{0}, crc32.Update(w.sum, castagnoli, []byte{0}))
	w.written += int64(len(end))
	_, err := w.out.Write(end)
	return cmp.Or(err, w.out.Flush())
}

type transfer struct {
	moment
	transferWriter
	earlier moment // what the last pass was of, until the changes since have been sent
	from    key    // the first key that no pass has reached
	hurried int    // how many passes have hurried
	warning sync.Once

	pace atomic.Pointer[pace] // nil unless the pass is paced
}

// A pace passes on what a paced pass sends, and counts it.
type pace struct {
	io.Writer
	began   time.Time
	changed *atomic.Int64
	allowed atomic.Int64 // what that may reach
}

func (p *pace) Write(b []byte) (int, error) {
	n, err := p.Writer.Write(b)
	p.allowed.Add(int64(n / sentPerChanged))
	return n, err
}

// IsOutpaced implements [cluster.Resumable].
func (t *transfer) IsOutpaced() bool {
	p := t.pace.Load()
	return p != nil && p.changed.Load() > p.allowed.Load()
}

// isOverdue reports whether a paced pass has gone on for a quarter of [Config.EraseWithin].
func (t *transfer) isOverdue() bool {
	p := t.pace.Load()
	return p != nil && time.Since(p.began) >= t.shard.store.config.EraseWithin/4
}

func (s *Shard) moment() moment {
	next := s.store.nextCompaction.Load()
	return moment{s.Snapshot(), next}
}

// Transfer captures the shard for another replica's [Shard.Restore].
func (s *Shard) Transfer() (cluster.Snapshot, error) {
	m := s.moment()
	if m.err != nil {
		return nil, m.Close()
	}
	m.release() // the cluster reads it only while the machine is open, and may drop it as the node stops
	return &transfer{moment: m, from: shardKey(s.id, 0)}, nil
}

func (t *transfer) Resume(later cluster.Snapshot) {
	t.earlier, t.moment = t.moment, later.(*transfer).moment
}

func (t *transfer) Close() error { return errors.Join(t.closeEarlier(), t.moment.Close()) }

func (t *transfer) closeEarlier() (err error) {
	if t.earlier.Snapshot != nil {
		err, t.earlier = t.earlier.Close(), moment{}
	}
	return err
}

func (t *transfer) WriteTo(w io.Writer) (int64, error) {
	if t.hurried >= pacedAfterPasses {
		p := &pace{Writer: w, began: time.Now(), changed: &t.shard.changed}
		p.allowed.Store(p.changed.Load())
		t.pace.Store(p)
		w = p
	}
	if t.hurried >= maxHurriedPasses {
		t.warning.Do(func() {
			t.shard.store.config.Logger.Warn("a shard is rewritten as fast as it is copied, so both nodes may keep erased values until the copy ends", "shard", t.shard.id)
		})
	}
	t.out, t.written = bufio.NewWriterSize(w, transferBufferBytes), 0
	err := t.writePass()
	return t.written, err
}

// writePass does not stop before it has sent more that is new than it has sent again, unless it hurries.
func (t *transfer) writePass() error {
	mayHurry, reached := t.hurried < maxHurriedPasses, t.from
	if t.earlier.Snapshot != nil {
		if err := errors.Join(t.writeChanges(mayHurry), t.closeEarlier()); err != nil {
			return err
		}
	}
	again, wasCut := t.written, !bytes.Equal(t.from, reached)
	for k, stored := range t.scan(shardKey(t.shard.id, 0)[:4], t.from) {
		hasGained := t.written > 2*again
		if (hasGained || mayHurry && t.written > again) && t.hasOutlasted(1) || hasGained && t.isOverdue() {
			if t.from = bytes.Clone(k); wasCut || !hasGained {
				t.hurried++
			}
			return cmp.Or(t.out.Flush(), cluster.ErrOutdated)
		} else if err := t.put(k, stored); err != nil {
			return err
		}
	}
	if t.err != nil {
		return t.err
	}
	return t.end()
}

// writeChanges begins a pass, with the differences between the two moments in the keys that have been sent. If it
// cuts that short, the keys that are left count as unsent.
func (t *transfer) writeChanges(mayCut bool) error {
	err, passed := t.put([]byte(transferPass), nil), 0
	padding, start := make([]byte, transferBufferBytes), shardKey(t.shard.id, 0)
	t.earlier.within(start, t.from, func(was *pebble.Iterator) {
		t.within(start, t.from, func(is *pebble.Iterator) {
			hasOld, hasNew := was.First(), is.First()
			for err == nil && (hasOld || hasNew) && cmp.Or(t.err, t.earlier.err, was.Error(), is.Error()) == nil {
				isOld := hasOld && (!hasNew || bytes.Compare(was.Key(), is.Key()) <= 0)
				isNew := hasNew && (!hasOld || bytes.Compare(is.Key(), was.Key()) <= 0)
				if mayCut && t.earlier.hasOutlasted(3) {
					next := was
					if isNew {
						next = is
					}
					t.from = bytes.Clone(next.Key())
					err = t.put([]byte(transferCut), t.from)
					return
				}
				before, _ := t.earlier.value(was, isOld)
				now, _ := t.value(is, isNew)
				if !isNew {
					err = t.put([]byte(transferDelete), was.Key())
				} else if !isOld || !bytes.Equal(before, now) {
					err = t.put(is.Key(), now)
				}
				if isOld {
					passed += len(was.Key()) + len(before)
					hasOld = was.Next()
				}
				if isNew {
					hasNew = is.Next()
				}
				if err == nil && passed >= len(padding)*passedPerPadding {
					err, passed = t.put([]byte(transferPadding), padding), 0
				}
			}
		})
	})
	return cmp.Or(err, t.err)
}
