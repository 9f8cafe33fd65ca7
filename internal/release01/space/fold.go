package space

import (
	"bytes"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

const (
	// A space is folded each time that its log has grown by one part in foldShare of its pages. That
	// bounds both what a fold costs for each edit, and how much of the log a download has to carry.
	foldShare = 4
	// A follower sends no downloads, so it waits for followerIntervals times as much. storm-cost.md has the measurements.
	followerIntervals = 3
	// A small space waits for a log of minFoldWeight, and a large one for no more than maxFoldWeight.
	minFoldWeight = 16 << 10
	maxFoldWeight = 8 << 20
	// maxPacking is the most that compression makes anything lighter. See [weight].
	maxPacking = 4
	// One fold takes at most maxFoldBytes of the log, unpacked, which bounds its memory.
	maxFoldBytes = 16 << 20
	// maxFoldOps bounds it too, since an op of six bytes takes two hundred in memory.
	maxFoldOps = 1 << 18
	// rewriteBytes is about the most that a fold holds of packed pages, or of conflicts. A larger space
	// is folded in several commits.
	rewriteBytes = 32 << 20
	// Pebble reuses the memory of a batch of up to retainedBatchBytes, which holds the pages of an ordinary space.
	retainedBatchBytes = 4 << 20
	// foldLocks is the most spaces of one shard that can be rewritten at once.
	foldLocks = 32
)

// weight is the measure in which a log is compared with its pages. It is their stored size, since that is
// what a download carries, unless they have packed so well that the work of reading them matters more.
func weight(stored, unpacked uint64) uint64 { return max(stored, unpacked/maxPacking) }

// interval returns by what weight the log should grow between two folds.
func (h *header) interval(config *Config) uint64 {
	interval := max(weight(h.pageBytes, h.recordBytes)/foldShare, minFoldWeight)
	interval &^= 1<<(bits.Len64(interval)-4) - 1 // so that it seldom changes
	return min(interval, maxFoldWeight, uint64(config.LogBytes)/maxPacking+1)
}

// tailIntervals returns how long the sealed part of the tail is, in intervals. It leaves out those that only
// a follower waits for, so a fold falls due at about 1 on any replica.
func (h *header) tailIntervals(m *machine) float64 {
	return max(float64(h.sealedWeight-h.foldedWeight)/float64(h.interval(&m.store.config))-float64(m.foldIntervals()-1), 0)
}

// foldIntervals returns by how many intervals this replica lets a log grow between two folds.
func (m *machine) foldIntervals() uint64 {
	if m.follows.Load() {
		return followerIntervals
	}
	return 1
}

// checkpoint returns how far a space should be folded, as the weight of all that its log has had up to
// there. No fold is due unless that is past foldedWeight.
//
// Checkpoints lie at multiples of an interval, and no clock comes into it. Each space's
// multiples have their own offset, or spaces that were filled together would all be folded together.
func (h *header) checkpoint(space string, m *machine) uint64 {
	interval := h.interval(&m.store.config) * m.foldIntervals()
	past := (h.sealedWeight + xxh3.HashString(space)%interval) % interval
	if h.sealedWeight < h.lastCheckpoint+past+(interval+1)/2 { // as it can be when the interval has changed
		return max(h.foldedWeight, h.purgedWeight)
	}
	return max(h.sealedWeight-past, h.purgedWeight)
}

// A rewrite is one atomic write to the keys of a space that Apply never writes once the space exists.
// It reads the space as it was, and builds the next header.
type rewrite struct {
	*View
	config *Config
	batch  *pebble.Batch
	next   header
	buffer []byte // scratch
}

// rewrite runs work and commits what it wrote. It returns the space's header as it then is.
func (m *machine) rewrite(space string, work func(*rewrite)) (next header, err error) {
	lock := &m.folding[hashID(0, space)[0]%foldLocks]
	lock.Lock()
	defer lock.Unlock()
	batch := m.store.db.NewBatch(pebble.WithMaxRetainedSizeBytes(retainedBatchBytes))
	defer batch.Close()
	err = m.readStored(func(r *Reader) error {
		w := rewrite{View: r.Space(space), config: &m.store.config, batch: batch}
		w.arena = r.memory()
		w.next, w.next.usage = w.header, slices.Clone(w.usage)
		if !w.Quarantined() {
			work(&w)
		}
		// A header can change by itself, as when the entries that were folded touch no record.
		if !batch.Empty() || !bytes.Equal(w.next.append(nil), w.header.append(nil)) {
			w.next.rewrites++
			w.set(w.key(kindHeader), w.next.append(nil))
		}
		next = w.next
		return nil
	})
	if errors.Is(err, cluster.ErrCorrupt) {
		m.store.config.Observer.Corrupt(m.shard)
	}
	if err != nil || batch.Empty() {
		return next, err
	}
	m.changed.Add(int64(batch.Len()))
	return next, batch.Commit(pebble.NoSync)
}

// set and delete cannot fail: only an indexed batch returns errors.
func (w *rewrite) set(k key, value []byte) { _ = w.batch.Set(k, value, nil) }
func (w *rewrite) delete(k key)            { _ = w.batch.Delete(k, nil) }

// spill commits the batch early if it is large. It is only for keys that no reader heeds until the
// header says so.
func (w *rewrite) spill() {
	if w.batch.Len() >= w.config.rewriteBytes && w.reader.err == nil {
		w.reader.machine.changed.Add(int64(w.batch.Len()))
		w.reader.fail(w.batch.Commit(pebble.NoSync))
		w.batch.Reset()
	}
}

// fold merges the tail into the pages, as far as the checkpoint.
func (w *rewrite) fold() { w.foldTo(w.checkpoint(w.name, w.reader.machine)) }

// foldTo folds the entries that begin before a weight of the log, or goes on with a fold that has begun.
//
// Most folds are one commit. In a large space, or if there are many conflicts, the first commit stores all the conflicts and notes the
// goal in the header, and each of the others rewrites some of the pages.
func (w *rewrite) foldTo(goal uint64) {
	done := w.next // the header once the fold is over, but for its counts of pages and conflicts
	var ts touches
	for last, frame := range w.entries(w.folded) {
		if w.unfinished() && last > w.foldingTo || last > w.sealed ||
			!w.unfinished() && (done.foldedWeight >= goal || done.foldedBytes >= w.foldedBytes+maxFoldBytes || len(ts) >= maxFoldOps) {
			break
		}
		ts = w.appendTouches(ts, frame)
		stored, unpacked := uint64(len(frame)), uint64(w.unpackedSize(frame))
		done.folded, done.foldedBytes, done.historyBytes = last, done.foldedBytes+unpacked, done.historyBytes+stored
		done.foldedWeight += weight(stored, unpacked)
	}
	if done.folded == w.folded {
		return
	}
	ts.sort()
	w.next.foldingTo = done.folded

	switch {
	case w.unfinished():
		if !w.rewritePages(ts, w.config.rewriteBytes, nil) {
			return
		}
	case w.recordBytes > uint64(w.config.rewriteBytes) || !w.foldAtOnce(ts):
		for k := range w.reader.scan(w.key(kindConflicts), w.key(kindConflicts).number(w.folded+1)) {
			w.delete(k) // left by an attempt that did not finish
		}
		w.keepConflicts(w.conflictsOf(ts, w.folded), w.spill)
		return
	}
	w.next.folded, w.next.foldedBytes, w.next.historyBytes = done.folded, done.foldedBytes, done.historyBytes
	w.next.foldedWeight, w.next.lastCheckpoint = done.foldedWeight, min(goal, done.foldedWeight)
	w.trim(uint64(w.config.LogBytes), math.MaxUint64)
	w.expireConflicts()
	w.packIndex()
}

// foldAtOnce rewrites the pages and stores the conflicts. If those are too many to hold, it writes nothing and returns false.
func (w *rewrite) foldAtOnce(ts touches) bool {
	next, conflicts := w.next, sorter{maxBytes: w.config.rewriteBytes}
	if w.rewritePages(ts, math.MaxInt, conflicts.add); conflicts.until != nil {
		w.batch.Reset() // which held nothing before
		w.next = next
		return false
	}
	w.keepConflicts(slices.Values(conflicts.sorted()), func() {})
	return true
}

// rewritePages applies sorted touches to the pages that lack them, and reports whether it got through
// them all before it had written maxBytes.
func (w *rewrite) rewritePages(ts touches, maxBytes int, found func(*lens.Conflict)) (finished bool) {
	pages := packer{rewrite: w, asOf: w.next.foldingTo}
	defer pages.finish()
	for page, own := range w.touchedPages(ts) {
		if pages.replace(page, w.mergePage(page, own, found)); w.batch.Len() >= maxBytes {
			return false
		}
	}
	return true
}
