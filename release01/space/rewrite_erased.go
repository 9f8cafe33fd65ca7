package space

import (
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// When a space logs an erasure, its log is sealed and folded at once. The erased values then remain only in the
// space's history, its pages and its stored conflicts, and each replica rewrites those by itself. The log keeps every
// position and every other edit, so cursors stay valid and other records keep their history. The store's tables still
// hold the old bytes until they have been compacted. The space's header records the progress of both the rewrite and
// the compaction, so a restart forgets neither.

func (h *header) redactionIsDue() bool {
	return h.redacted < h.erased && h.erased <= h.folded && !h.unfinished()
}

// redact rewrites what holds erased values. If that is too much for one commit, the next finds the rest.
func (w *rewrite) redact() {
	if !w.redactionIsDue() {
		return
	}
	x := newRedaction(w.reader.translator.Catalog(), w.erasuresIn(w.redacted, w.erased)...)
	if w.redactLog(x) && w.redactMentions(x) && w.redactConflicts(x) && w.redactPages(x) {
		w.next.redacted = w.erased
	}
}

func (w *rewrite) hasRoom() bool { return w.batch.Len() < rewriteBytes }

func (w *rewrite) redactLog(x *redaction) (finished bool) {
	for last, entry := range w.entries(w.floor) {
		if last > w.folded || !w.hasRoom() {
			return last > w.folded
		}
		var frames []byte
		changed, size, counted := false, 0, w.unpackedSize(entry)
		for _, change := range w.changesIn(entry) {
			changed = x.edits(&change.Edits, change.Position) || changed
			frames = wire.AppendFrame(frames, change)
			size += change.Edits.Size() - change.Edits.PackedSize()
		}
		// A purge has counted as a whole segment. That ends here, or a few hundred erasures would push all else out of the history.
		if size = min(size+len(frames), counted); changed || size < counted {
			segment := wire.AppendFrame(nil, &wire.Segment{Size: size, Frames: wire.PackToKeep(wire.Freeze(frames))})
			w.set(w.key(kindSealed).number(last), segment)
			w.next.floorBytes += uint64(counted - size)
			w.next.historyBytes += uint64(len(segment)) - uint64(len(entry))
		}
	}
	return true
}

func (w *rewrite) redactConflicts(x *redaction) (finished bool) {
	for k, stored := range w.reader.scan(w.key(kindConflicts), nil) {
		var old chunk
		w.reader.fail(decode(wire.Freeze(stored), old.read))
		conflicts, err := unpackConflicts(old.all, nil)
		if err != nil {
			w.reader.fail(unreadable(err))
		}
		var common, all []byte
		changed := false
		for _, found := range conflicts {
			c := w.decodeConflict(&found)
			stays, altered := x.conflict(&c)
			if changed = changed || altered; !stays {
				continue
			} else if altered {
				found.encoded = wire.Freeze(wire.AppendConflict(&c, nil))
			}
			if all = found.append(all); found.common {
				common = found.append(common)
			}
		}
		if !changed {
			continue
		} else if !w.hasRoom() {
			return false
		}
		w.next.conflictBytes += uint64(len(all)) - uint64(old.all.Size)
		if w.delete(k); len(all) > 0 {
			w.set(k, (&chunk{old.time, old.authors, wire.PackToKeep(wire.Freeze(common)), wire.PackToKeep(wire.Freeze(all))}).append(nil))
		}
	}
	return true
}

// redactPages leaves each page as of the same position, since a device that has it redacts its own copy.
func (w *rewrite) redactPages(x *redaction) (finished bool) {
	if len(x.slots) == 0 {
		return true
	}
	for stored := range w.pagesFrom(successor(wire.Key{})) {
		page, changed := w.unpack(stored), false
		for i := range page.records {
			changed = x.record(&page.records[i].Body) || changed
		}
		if !changed {
			continue
		} else if !w.hasRoom() {
			return false
		}
		pages := packer{rewrite: w, asOf: page.AsOf}
		pages.replace(page, page.records)
		pages.finish()
	}
	return true
}
