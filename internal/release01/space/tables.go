package space

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// No Pebble table (an sstable) has keys of two shards. This lets a damaged replica be deleted safely. To cut one
// shard out of a table that others share, Pebble must read the table, and it handles damage there badly: it fails, or
// retries for ever, or takes a bad block for the end of the table and drops the other shards' keys. A table that
// belongs wholly to one shard is deleted without being read. latent-damage.md has the story.

// maxSplitShards is the most shards whose pages and sealed logs have tables of their own. That costs a flush three
// more files for each, and their syncs.
const maxSplitShards = 64

// splitTables says where a table must end: with its shard, and where the shard's sealed logs, the blocks of its indexes and its
// pages begin. Those are nearly all of the bytes, and would otherwise be rewritten by compactions of
// the small keys beside them, which change all the time.
func (s *Store) splitTables(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch shard, kind, n := shardOf(first), first[4], len(s.open); {
	case n == 0 || n > maxSplitShards || kind >= kindPage:
		end = shardSpan(shard).End
	case kind >= kindIndexBlock:
		end = shardKey(shard, kindPage)
	case kind >= kindFilter:
		end = shardKey(shard, kindIndexBlock)
	default:
		end = shardKey(shard, kindFilter)
	}
	return pebble.SpanPolicy{}, end, nil
}

// tables returns the tables that are wanted, by the shards of their first and last keys.
func (s *Store) tables(wanted func(first, last uint32) bool) ([]pebble.SSTableInfo, error) {
	levels, err := s.db.SSTables()
	return slices.DeleteFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool {
		return !wanted(shardOf(t.Smallest.UserKey), shardOf(t.Largest.UserKey))
	}), err
}

func (s *Store) tablesOf(shard uint32) ([]pebble.SSTableInfo, error) {
	return s.tables(func(first, _ uint32) bool { return first == shard })
}
