package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A live edit writes four keys: its entry, its writer's receipt, its space's header and the shard's applied index. Inserting each
// into Pebble at once would cost more than deciding the edit, and compactions would later pay for each key again. Raft's log has
// already made the edit durable. So a shard keeps what it has written in memory for some seconds, as a write-back cache does, and
// then gives it to Pebble in one batch. By then most rows have been overwritten, and a space's many entries can share one key.
//
// What Pebble holds of a shard is therefore its whole state as of an earlier entry. After a crash, Raft applies the rest again.
// journal/live-edits.md has the measurements.

const (
	// A shard writes back once it holds maxBufferedBytes, or has held anything for maxBufferedAge, or has had nothing for quietTime.
	maxBufferedBytes = 2 << 20
	maxBufferedAge   = 10 * time.Second
	quietTime        = time.Second
	// rowBytes is about what a buffered row takes beside its strings.
	rowBytes = 48
	// maxJoinedBytes bounds a value that holds several loose entries.
	maxJoinedBytes = 4 << 10
	// maxKnownSpaces is how many headers a shard keeps in memory after writing them back.
	maxKnownSpaces = 1 << 14
)

// A buffer is what a shard has installed and has not yet given to Pebble. The shard's lock guards it.
type buffer struct {
	applied, stored uint64 // the last index, and the one that Pebble has
	spaces          map[string]*bufferedSpace
	dirty           []*bufferedSpace
	bytes           int
	since           time.Time // when the first write came
	active          bool      // a write has come since the last call of writeBackIfDue
}

// A bufferedSpace has a space's present header, and its rows that Pebble lacks.
type bufferedSpace struct {
	spaceKeys
	Header
	rows    rowLog
	isDirty bool
	isNew   bool // its name has yet to be listed
	// storedLoose has the keys under which Pebble has loose entries, of those after the position knownAfter. So sealing seldom has to read.
	storedLoose []string
	knownAfter  uint64
}

// touch returns the buffer of a space that is about to change, and that has this header.
func (s *Shard) touch(name string, h Header) *bufferedSpace {
	b := s.spaces[name]
	if b == nil {
		b = &bufferedSpace{spaceKeys: keysOf(s.id, strings.Clone(name)), Header: h, knownAfter: h.Head}
		s.spaces[b.name] = b
	}
	if s.active = true; len(s.dirty) == 0 {
		s.since = time.Now()
	}
	if !b.isDirty {
		b.isDirty, s.dirty = true, append(s.dirty, b)
	}
	return b
}

func (s *Shard) write(b *bufferedSpace, row command.Row) {
	b.rows.write(row)
	s.bytes += rowBytes + len(row.Key) + len(row.Value)
	s.changed.Add(int64(len(row.Key) + len(row.Value)))
}

// dropLoose deletes a value of loose entries. One that is still in the buffer has never been in Pebble, and leaves no trace.
func (s *Shard) dropLoose(b *bufferedSpace, k string) {
	if row, ok := b.rows.sorted().Get(k); ok && isLoose(row) {
		b.rows.sorted().tree.Delete(k)
	} else {
		s.write(b, command.Row{Key: k, Deleted: true})
		b.storedLoose = slices.DeleteFunc(b.storedLoose, func(stored string) bool { return stored == k })
	}
}

// knownLooseKeys is [Shard.looseKeys] from memory. It is not ok if some of the entries are older than the space's buffer.
func (s *Shard) knownLooseKeys(t *command.Transaction) (keys []string, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.spaces[t.Space]
	if b == nil || slices.ContainsFunc(t.Sealed, func(stretch command.Stretch) bool { return stretch.After < b.knownAfter }) {
		return nil, false
	}
	all := slices.Clone(b.storedLoose)
	for row := range b.rows.sorted().All {
		if isLoose(row) {
			all = append(all, row.Key)
		}
	}
	for _, stretch := range t.Sealed {
		after, last := LogKey(stretch.After), LogKey(stretch.Through)
		for _, k := range all {
			if k > after && k <= last {
				keys = append(keys, k)
			}
		}
	}
	return keys, true
}

func isLoose(row command.Row) bool {
	return row.Key[0] == KindLog && strings.HasPrefix(row.Value, "\x01") // see [command.Entry.Append]
}

// finish ends the writes of an entry.
func (s *Shard) finish(index uint64) {
	if s.applied = index; s.bytes >= maxBufferedBytes {
		s.writeBackLocked()
	}
}

// writeBack gives Pebble all that is buffered, in one batch.
func (s *Shard) writeBack() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeBackLocked()
}

func (s *Shard) writeBackLocked() {
	if len(s.dirty) == 0 && s.stored == s.applied {
		return
	}
	batch := s.store.db.NewBatch(pebble.WithInitialSizeBytes(s.bytes+keyRoom), pebble.WithMaxRetainedSizeBytes(2*maxBufferedBytes))
	defer batch.Close()
	s.appendTo(batch)
	if err := s.commitLocked(batch); err != nil {
		panic(Fatal(fmt.Sprintf("shard %d: %v", s.id, err))) // with no write-ahead log, Pebble has no reason to refuse
	}
	for _, b := range s.dirty {
		b.rows, b.isDirty, b.isNew = rowLog{}, false, false
	}
	if s.dirty, s.bytes = nil, 0; len(s.spaces) > maxKnownSpaces {
		clear(s.spaces)
	}
	s.store.disk.edited.Store(true)
}

// appendTo writes the buffer to a batch in order of key, in which Pebble inserts them soonest.
func (s *Shard) appendTo(batch *pebble.Batch) {
	type spaceRow struct {
		*bufferedSpace
		command.Row
	}
	slices.SortFunc(s.dirty, func(a, b *bufferedSpace) int {
		return cmp.Or(cmp.Compare(a.hash, b.hash), strings.Compare(a.name, b.name))
	})
	var byKind [KindLast + 1][]spaceRow
	for _, b := range s.dirty {
		if b.isNew {
			set(batch, nameKey(s.id, b.name), "")
		}
		byKind[kindHeader] = append(byKind[kindHeader], spaceRow{b, command.Row{Key: headerRow, Value: wire.Freeze(b.Header.append(nil))}})
		for row := range b.rows.sorted().All {
			byKind[row.Key[0]] = append(byKind[row.Key[0]], spaceRow{b, row})
		}
	}
	var k key
	var joined []byte // loose entries that go under the key of the next
	for _, rows := range byKind {
		for i, row := range rows {
			k = row.appendKey(k[:0], row.Key)
			switch {
			case row.Deleted:
				_ = batch.Delete(k, nil)
			case !isLoose(row.Row):
				set(batch, k, row.Value)
			default:
				joined = append(joined, row.Value...)
				if i+1 == len(rows) || rows[i+1].bufferedSpace != row.bufferedSpace || !isLoose(rows[i+1].Row) || len(joined) >= maxJoinedBytes {
					set(batch, k, wire.Freeze(joined))
					joined, row.storedLoose = joined[:0], append(row.storedLoose, strings.Clone(row.Key))
				}
			}
		}
	}
}

func (s *Store) keepWritingBack() {
	for pause.For(s.ctx, quietTime) {
		for _, shard := range s.shards() {
			shard.writeBackIfDue()
		}
	}
}

func (s *Shard) writeBackIfDue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	quiet := !s.active
	if s.active = false; quiet || time.Since(s.since) >= maxBufferedAge {
		s.writeBackLocked()
	}
}
