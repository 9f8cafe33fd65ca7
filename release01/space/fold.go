package space

import (
	"bytes"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
)

const (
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
)

// weight is the measure in which a log is compared with its pages. It is their stored size, since that is
// what a download carries, unless they have packed so well that the work of reading them matters more.
func weight(stored, unpacked uint64) uint64 { return max(stored, unpacked/maxPacking) }

// A rewrite is one atomic write to the keys of a space that Apply never writes once the space exists.
// It reads the space as it was, and builds the next header.
type rewrite struct {
	*View
	batch  *pebble.Batch
	next   header
	buffer []byte // scratch
}

// rewrite runs work and commits what it wrote. It returns the space's header as it then is.
func (m *machine) rewrite(space string, work func(*rewrite)) (next header, err error) {
	batch := m.store.db.NewBatch(pebble.WithMaxRetainedSizeBytes(retainedBatchBytes))
	defer batch.Close()
	err = m.readStored(func(r *Reader) error {
		w := rewrite{View: r.Space(space), batch: batch}
		w.arena = r.memory()
		w.next, w.next.usage = w.header, slices.Clone(w.usage)
		work(&w)
		// A header can change by itself, as when the entries that were folded touch no record.
		if !batch.Empty() || !bytes.Equal(w.next.append(nil), w.header.append(nil)) {
			w.next.rewrites++
			w.set(w.key(kindHeader), w.next.append(nil))
		}
		next = w.next
		return nil
	})
	if err != nil || batch.Empty() {
		return next, err
	}
	return next, batch.Commit(pebble.NoSync)
}

// set and delete cannot fail: only an indexed batch returns errors.
func (w *rewrite) set(k key, value []byte) { _ = w.batch.Set(k, value, nil) }
func (w *rewrite) delete(k key)            { _ = w.batch.Delete(k, nil) }

// spill commits the batch early if it is large. It is only for keys that no reader heeds until the
// header says so.
func (w *rewrite) spill() {
	if w.batch.Len() >= rewriteBytes && w.reader.err == nil {
		w.reader.fail(w.batch.Commit(pebble.NoSync))
		w.batch.Reset()
	}
}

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
		if !w.rewritePages(ts, rewriteBytes, nil) {
			return
		}
	case w.recordBytes > uint64(rewriteBytes) || !w.foldAtOnce(ts):
		for k := range w.reader.scan(w.key(kindConflicts), w.key(kindConflicts).number(w.folded+1)) {
			w.delete(k) // left by an attempt that did not finish
		}
		w.keepConflicts(w.conflictsOf(ts, w.folded), w.spill)
		return
	}
	w.next.folded, w.next.foldedBytes, w.next.historyBytes = done.folded, done.foldedBytes, done.historyBytes
	w.next.foldedWeight, w.next.lastCheckpoint = done.foldedWeight, min(goal, done.foldedWeight)
	w.expireConflicts()
	w.packIndex()
}

// foldAtOnce rewrites the pages and stores the conflicts. If those are too many to hold, it writes nothing and returns false.
func (w *rewrite) foldAtOnce(ts touches) bool {
	next, conflicts := w.next, sorter{maxBytes: rewriteBytes}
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
