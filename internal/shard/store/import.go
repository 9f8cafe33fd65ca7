package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Import writes the pieces of a backup as they are. No transaction may be installed between a [Shard.Purge] and the last piece.
func (s *Shard) Import(index uint64, pieces []command.Piece) error {
	var rows []command.Item
	for _, p := range pieces {
		if _, isHeader, err := HeaderIn(p.Item); err != nil || !isHeader && !IsRowKind(p.Key[0]) || strings.IndexByte(p.Space, 0) >= 0 {
			return fmt.Errorf("%w: it imports the key %.40q of %.40q", ErrInvalid, p.Key, p.Space)
		} else if p.Split {
			keys := keysOf(s.id, p.Space)
			begun, _, err := s.store.get(keys.key(p.Key))
			if err != nil {
				return err
			} else if uint64(len(begun)) != p.Offset {
				continue
			}
			p.Value = begun + p.Value
		}
		rows = append(rows, p.Item)
	}
	return s.commit(index, nil, func(batch *pebble.Batch) {
		for _, row := range rows {
			keys := keysOf(s.id, row.Space)
			set(batch, keys.key(row.Key), row.Value)
			if h, _, _ := HeaderIn(row); h.Head > 0 {
				set(batch, nameKey(s.id, row.Space), "")
			} else if row.Space == "" { // its rows come from several shards
				set(batch, keys.key(headerRow), wire.Freeze((&Header{Revision: 1}).append(nil)))
			}
		}
	})
}

// Purge deletes the spaces from a hash on, and writes facts in the same step.
func (s *Shard) Purge(index uint64, from uint32, facts ...Fact) error {
	snapshot := s.Snapshot()
	var names []string
	for name := range snapshot.Spaces("") {
		if Hash(name) >= from {
			names = append(names, name)
		}
	}
	if err := snapshot.Close(); err != nil {
		return err
	}
	err := s.commit(index, facts, func(batch *pebble.Batch) {
		for _, name := range names {
			_ = batch.Delete(nameKey(s.id, name), nil)
		}
		for start, end := range s.spansFrom(from) {
			_ = batch.DeleteRange(start, end, nil)
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.spaces)
	return err
}

// spansFrom ranges over the spans, one of each kind, that hold the spaces from a hash on.
func (s *Shard) spansFrom(hash uint32) func(yield func(start, end key) bool) {
	return func(yield func(start, end key) bool) {
		for kind := byte(kindFact + 1); kind <= KindLast; kind++ {
			if kind != kindName && !yield(binary.BigEndian.AppendUint32(shardKey(s.id, kind), hash), shardKey(s.id, kind+1)) {
				return
			}
		}
	}
}

// CompactFrom rewrites the tables that may still hold what has been deleted of the spaces from a hash on.
func (s *Shard) CompactFrom(ctx context.Context, hash uint32) error {
	return s.compact(ctx, s.spansFrom(hash))
}

// CompactSpace rewrites the tables that may still hold values which have been deleted from a space, or replaced there.
func (s *Shard) CompactSpace(ctx context.Context, name string) error {
	keys := keysOf(s.id, name)
	return s.compact(ctx, func(yield func(start, end key) bool) {
		for kind := byte(kindFact + 1); kind <= KindLast; kind++ {
			if start := keys.key(string(rune(kind))); kind != kindName && !yield(start, start.end()) {
				return
			}
		}
	})
}

func (s *Shard) compact(ctx context.Context, spans func(yield func(start, end key) bool)) error {
	if !s.store.enter() {
		return ErrClosed
	}
	defer s.store.using.Done()
	defer s.store.noteCompaction()
	s.writeBack()
	for start, end := range spans {
		if err := s.store.db.Compact(ctx, start, end, false); err != nil {
			return err
		}
	}
	return nil
}
