package space

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A live edit writes three keys: its change, its writer's progress and the shard's applied index. Inserting each into
// Pebble at once would cost more than deciding the edit, and compactions would later pay for each key again. Raft's
// log has already made the edit durable. So a shard keeps the rows that it has written in memory for some seconds, as
// a write-back cache does, and then writes them to Pebble in one batch. By then most rows have been overwritten, and
// a space's many changes can share one key.
//
// What Pebble holds of a shard is therefore its whole state as of an earlier entry. That is enough for upkeep, and after a
// crash Raft applies the rest again. Others see the pending rows in one of three ways:
//
//   - [machine.read] first writes them back.
//   - [machine.readSpace] lays those of one space over the database. Devices catch up through this.
//   - [state.get] looks among them for one key.
//
// live-edits.md has the measurements.

const (
	// A shard writes back once it holds maxPendingBytes, or has held anything for maxPendingAge, or has had nothing for quietTime.
	maxPendingBytes = 2 << 20
)

// polledKinds are written back at once, so that the node's polls for work can use [machine.readStored].
var polledKinds = []byte{kindCatalog, kindDelivery, kindErasure}

// pending is the writes that one shard has committed and has not yet given to Pebble. It has no pointers to follow, for the
// processor or for the garbage collector.
type pending struct {
	mu    sync.Mutex
	bytes arena
	rows  []pendingRow
	tags  []uint32         // for each row, a hash of its space's name
	byKey hashTable[int32] // the index of each row, but for those of logs, which are never written twice
	shown int              // the bytes of rows that have been copied for reads
}

type pendingRow struct {
	key, value extent
	deleted    bool
}

func spaceTag(name string) uint32 { return uint32(xxh3.HashString(name)) }

// tag returns the spaceTag of a key's space, or 0 if it has none.
func (k key) tag() uint32 {
	kind, name := k.kind(), k[kindEnd:]
	if slices.Contains(shardsOwnKinds, kind) {
		return 0
	} else if kind != kindName {
		name = name[hashBytes:]
	}
	return spaceTag(wire.Freeze(name[:bytes.IndexByte(name, 0)]))
}

// canWait reports whether a batch may be kept in memory.
func canWait(batch *pebble.Batch) bool {
	if batch.Len() > maxPendingBytes/2 {
		return false
	}
	for r := batch.Reader(); ; {
		op, k, _, more, err := r.Next()
		if !more {
			return err == nil
		} else if op != pebble.InternalKeyKindSet && op != pebble.InternalKeyKindDelete || slices.Contains(polledKinds, key(k).kind()) {
			return false
		}
	}
}

// take copies the rows of a batch that can wait. The caller holds p.mu, as for the methods that follow.
func (p *pending) take(batch *pebble.Batch) {
	for r := batch.Reader(); ; {
		op, k, value, more, _ := r.Next() // canWait has read it all
		if !more {
			return
		}
		row := pendingRow{value: p.bytes.keep(wire.Freeze(value)), deleted: op == pebble.InternalKeyKindDelete}
		if key(k).kind() != kindLog {
			h := key(k).hash()
			if i, ok := p.byKey.get(h); ok {
				p.rows[i].value, p.rows[i].deleted = row.value, row.deleted
				continue
			}
			p.byKey.set(h, int32(len(p.rows)))
		}
		row.key = p.bytes.keep(wire.Freeze(k))
		p.rows, p.tags = append(p.rows, row), append(p.tags, key(k).tag())
	}
}

// appendTo writes rows to a batch in order of key, in which Pebble inserts them soonest. It joins a space's small changes
// into values of up to aloneBytes. A purge counts as large, so the seal that it forces deletes every value before it.
func (p *pending) appendTo(batch *pebble.Batch, rows []pendingRow) {
	slices.SortFunc(rows, func(a, b pendingRow) int { return bytes.Compare(p.bytes.at(a.key), p.bytes.at(b.key)) })
	var joined, last []byte // changes that have yet to be written, and the key of the last
	finish := func() {
		if len(joined) > 0 {
			_ = batch.Set(last, joined, nil) // as with machine.set
			joined = joined[:0]
		}
	}
	for _, row := range rows {
		k, value := key(p.bytes.at(row.key)), p.bytes.at(row.value)
		small := k.kind() == kindLog && isSmallEntry(value)
		if !small || len(joined)+len(value) > aloneBytes || !bytes.HasPrefix(last, k[:len(k)-numberBytes]) {
			finish()
		}
		switch {
		case small:
			joined, last = append(joined, value...), k
		case row.deleted:
			_ = batch.Delete(k, nil)
		default:
			_ = batch.Set(k, value, nil)
		}
	}
	finish()
}

func isSmallEntry(frame []byte) bool {
	size, err := entrySize(frame)
	return err == nil && size < aloneBytes
}

// get returns the value of k, if a pending row has written or deleted it.
func (p *pending) get(k key) (value string, found, decides bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	i, ok := p.byKey.get(k.hash())
	if !ok {
		return "", false, false
	}
	return string(p.bytes.at(p.rows[i].value)), !p.rows[i].deleted, true
}

// publish makes the batch that Apply has built visible, after all that is pending.
func (m *machine) publish() error {
	p := &m.pending
	p.mu.Lock()
	defer p.mu.Unlock()
	// An import brings the keys of other replicas as they are, and in pieces.
	if m.imported.unfinished || !canWait(m.batch) {
		m.writeBackLocked()
		if err := m.batch.Commit(pebble.NoSync); err != nil {
			return err
		}
		return nil
	}
	p.take(m.batch)
	if len(p.bytes) >= maxPendingBytes {
		m.writeBackLocked()
	}
	return nil
}

// writeBack gives Pebble all that is pending, in one batch. Any goroutine may call it.
func (m *machine) writeBack() {
	m.pending.mu.Lock()
	defer m.pending.mu.Unlock()
	m.writeBackLocked()
}

func (m *machine) writeBackLocked() {
	p := &m.pending
	if len(p.rows) == 0 {
		return
	}
	batch := m.store.db.NewBatchWithSize(len(p.bytes))
	defer batch.Close()
	p.appendTo(batch, p.rows)
	if err := batch.Commit(pebble.NoSync); err != nil {
		panic(err) // with no write-ahead log, Pebble has no reason to refuse
	}
	p.byKey.clear()
	p.bytes, p.rows, p.tags, p.shown = p.bytes[:0], p.rows[:0], p.tags[:0], 0
}

// iterateSpace returns an iterator in which one space is as Apply has left it, and the batch that must be closed after it.
//
// Apply waits while the space's rows are copied into that batch. Suppose that Mallory leaves 20,000 rows pending, and then
// causes a thousand reads. To copy the rows for each would stop the shard for seconds. So once reads have copied as much as may
// be pending, the shard writes back instead. All the reads together then cost about as much as one full write-back.
func (m *machine) iterateSpace(name string, options *pebble.IterOptions) (*pebble.Iterator, *pebble.Batch, error) {
	p, tag := &m.pending, spaceTag(name)
	p.mu.Lock()
	defer p.mu.Unlock()
	var rows []pendingRow
	for i := range p.tags {
		if p.tags[i] == tag {
			rows = append(rows, p.rows[i])
			p.shown += len(p.bytes.at(p.rows[i].key)) + len(p.bytes.at(p.rows[i].value))
		}
	}
	if p.shown > maxPendingBytes {
		m.writeBackLocked()
		rows = nil
	}
	overlay := m.store.db.NewIndexedBatch()
	p.appendTo(overlay, rows)
	iterator, err := overlay.NewIter(options)
	return iterator, overlay, err
}

// machines returns those that are open.
func (s *Store) machines() []*machine {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.open))
}
