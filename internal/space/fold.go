package space

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/cluster"
	"github.com/shapeshift-sync/shapeshift/lens"
	"github.com/shapeshift-sync/shapeshift/wire"
)

const (
	// foldStepBytes is about how much of a tail one fold takes, which bounds its memory.
	foldStepBytes = 2 << 20

	// A conflict is kept until both of these have passed since it: the count is there so that no
	// wrong clock can drop one early.
	conflictRetention      = 90 * 24 * time.Hour
	conflictRetentionEdits = 1_000_000
)

// keptConflicts are the conflicts that one fold found.
type keptConflicts struct {
	time      uint64
	conflicts []lens.Conflict
}

func (k *keptConflicts) append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(b, k.time), k.conflicts, wire.AppendConflict)
}

func (k *keptConflicts) read(r *wire.Reader) {
	k.time, k.conflicts = r.Uint(), wire.ReadList(r, wire.ReadConflict)
}

// fold merges the front of a space's tail into its records, trims its log, and returns how far the
// records now go. It is one atomic write, to keys that Apply never writes once the space exists.
func (m *machine) fold(name string) (folded uint64, err error) {
	m.folding.Lock()
	defer m.folding.Unlock()
	batch := m.store.db.NewBatch()
	defer batch.Close()
	err = m.read(func(r *Reader) error {
		f := folding{View: r.Space(name), batch: batch}
		f.run(uint64(m.store.config.LogBytes))
		folded = f.next.folded
		return nil
	})
	if errors.Is(err, cluster.ErrCorrupt) {
		m.store.config.Observer.Corrupt(m.shard)
	}
	if err != nil || batch.Empty() {
		return folded, err
	}
	return folded, batch.Commit(pebble.NoSync)
}

// folding is the work of one fold.
type folding struct {
	*View
	batch *pebble.Batch
	next  header
	body  []byte // scratch
}

func (f *folding) run(keepLogBytes uint64) {
	f.next = f.header
	ts := f.touched(f.folded, foldStepBytes)
	if ts.through == f.folded {
		return
	}
	f.next.folded, f.next.usage = ts.through, ts.usage
	f.next.logBytes += uint64(ts.bytes)
	if conflicts := f.mergeAll(ts, f.writeRecord); len(conflicts) > 0 {
		kept := keptConflicts{ts.time, conflicts}
		f.set(f.key(kindConflicts).number(ts.through), kept.append(nil))
	}
	f.trimLog(keepLogBytes)
	f.trimConflicts(ts.time)
	f.set(f.key(kindHeader), f.next.append(nil))
}

func (f *folding) writeRecord(m *merged) {
	f.body = wire.AppendRecord(f.body[:0], &m.Record)
	f.set(f.key(kindRecord).record(m.recordID), f.body)
	f.next.recordBytes += uint64(len(f.body) - m.oldBytes)
	if m.oldBytes == 0 {
		f.next.records++
	}
	if m.oldBytes == 0 || m.Deleted != m.wasDeleted {
		f.set(f.key(kindIndex).record(m.recordID), wire.AppendBool(nil, m.Deleted))
	}
	link, ok := f.reader.links.native[m.table]
	if !ok {
		return
	}
	if parent := m.Text(link); parent != m.oldParent {
		if m.oldParent != "" {
			f.delete(f.key(kindChild).slot(link).text(m.oldParent).rest(m.id))
		}
		f.set(f.key(kindChild).slot(link).text(parent).rest(m.id), nil)
	}
}

func (f *folding) trimLog(keepBytes uint64) {
	if f.next.logBytes <= keepBytes {
		return
	}
	for k, frame := range f.frames(f.floor) {
		if f.next.logBytes < keepBytes+uint64(len(frame)) {
			return
		}
		f.delete(k)
		f.next.floor = k.lastNumber()
		f.next.logBytes -= uint64(len(frame))
	}
}

func (f *folding) trimConflicts(now uint64) {
	if f.folded <= conflictRetentionEdits {
		return
	}
	for k, stored := range f.reader.scan(f.key(kindConflicts), nil) {
		r := wire.NewReader(wire.Freeze(stored))
		if k.lastNumber() > f.folded-conflictRetentionEdits || r.Uint()+uint64(conflictRetention.Milliseconds()) > now {
			return
		}
		f.delete(k)
	}
}

// set and delete cannot fail: only an indexed batch returns errors.
func (f *folding) set(k key, value []byte) { _ = f.batch.Set(k, value, nil) }
func (f *folding) delete(k key)            { _ = f.batch.Delete(k, nil) }
