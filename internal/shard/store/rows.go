package store

import (
	"iter"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Rows is one space in a [Snapshot].
type Rows struct {
	*Snapshot
	Header
	keys     spaceKeys
	buffered Overlay
	lazy     bool // the snapshot has yet to be opened
}

// Space returns a space of the snapshot, which is empty if nobody has written to it.
func (s *Snapshot) Space(name string) *Rows {
	rows := &Rows{Snapshot: s, keys: keysOf(s.shard.id, name)}
	rows.readHeader()
	return rows
}

func (r *Rows) readHeader() {
	stored, _ := r.get(r.keys.key(headerRow))
	var err error
	r.Header, err = decodeHeader(stored)
	r.Fail(err)
}

// Rows returns one space as it is now. In its snapshot, all other spaces may be out of date.
func (s *Shard) Rows(space string) *Rows {
	rows := &Rows{Snapshot: &Snapshot{shard: s}, keys: keysOf(s.id, space)}
	rows.capture()
	return rows
}

func (r *Rows) capture() {
	s := r.shard
	s.mu.Lock()
	b := s.spaces[r.keys.name]
	if r.open(); b != nil {
		r.Header, r.buffered = b.Header, b.rows.sorted().clone()
	}
	if s.mu.Unlock(); b == nil {
		r.readHeader()
	}
}

// LazyRows is [Shard.Rows] for a transaction. Most of those read only a row that is still in memory, so it takes no snapshot until
// the first scan. If the space has changed by the time of a read, that fails with [ErrStale].
func (s *Shard) LazyRows(space string) *Rows {
	h, ok := s.knownHeader(space)
	if !ok {
		return s.Rows(space)
	}
	return &Rows{Snapshot: &Snapshot{shard: s}, Header: h, keys: keysOf(s.id, space), lazy: true}
}

// Pin takes the snapshot of lazy rows now.
func (r *Rows) Pin() {
	if began := r.Header; !r.TryPin() {
		r.Header = began
		r.Fail(ErrStale)
	}
}

// TryPin is [Rows.Pin], but reports whether the space was unchanged, and does not fail. If it was not, the rows must only be closed.
func (r *Rows) TryPin() bool {
	began := r.Revision
	if r.lazy && r.err == nil {
		r.lazy = false
		r.capture()
	}
	return r.Revision == began
}

// Get returns the value of a row, which is the caller's to keep. It may share memory with a command.
func (r *Rows) Get(key string) (value string, found bool) {
	if r.err != nil {
		return "", false
	} else if r.lazy {
		return r.getLazily(key)
	} else if row, ok := r.buffered.Get(key); ok {
		return row.Value, !row.Deleted
	}
	return r.get(r.keys.key(key))
}

func (r *Rows) getLazily(key string) (value string, found bool) {
	row, buffered, current := r.peek(key)
	if value, found = row.Value, !row.Deleted; current && !buffered {
		var err error
		value, found, err = r.shard.store.get(r.keys.key(key))
		r.Fail(err)
		_, _, current = r.peek(key)
	}
	if current {
		return value, found
	}
	r.Pin()
	return r.Get(key)
}

// peek looks in the shard's buffer, and says whether that shows the space to be unchanged.
func (r *Rows) peek(key string) (row command.Row, buffered, current bool) {
	r.shard.mu.Lock()
	defer r.shard.mu.Unlock()
	b := r.shard.spaces[r.keys.name]
	if b == nil || b.Revision != r.Revision {
		return row, false, false
	}
	row, buffered = b.rows.get(key)
	return row, buffered, true
}

// Scan ranges over the rows whose keys have a prefix, which is at least a kind, from a key on. A key and its value are valid only
// until the next.
func (r *Rows) Scan(prefix, from string) iter.Seq2[string, string] {
	r.Pin()
	from = max(from, prefix)
	return r.buffered.Over(func(yield func(key, value string) bool) {
		row, skip := make([]byte, 0, keyRoom), kindEnd+hashBytes+len(r.keys.name)+1
		for k, stored := range r.scan(r.keys.key(prefix), r.keys.key(from)) {
			if row = append(append(row[:0], prefix[0]), k[skip:]...); !yield(wire.Freeze(row), wire.Freeze(stored)) {
				return
			}
		}
	}, prefix, from)
}

// Kinds ranges over the kinds of which a transaction may write rows.
func Kinds(yield func(kind byte) bool) {
	for kind := range byte(KindLast + 1) {
		if IsRowKind(kind) && !yield(kind) {
			return
		}
	}
}

// Entries ranges over the entries in some values of the log that end after a position. Each is valid until the next.
func (s *Snapshot) Entries(values iter.Seq2[string, string], after uint64) iter.Seq[*command.Entry] {
	return func(yield func(*command.Entry) bool) {
		var e command.Entry
		for _, value := range values {
			for in := wire.NewReader(value); in.More(); {
				e.Read(&in)
				if s.Fail(Unreadable(in.Err())); s.err != nil || e.Last > after && !yield(&e) {
					return
				}
			}
		}
	}
}
