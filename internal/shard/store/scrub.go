package store

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/integrity"
)

// A replica with damage that nothing reads counts as a copy until the day that it is needed. So each
// has a checksum scrub, which reads all its tables, beginning when it opens. Nothing waits for that.
const (
	// All of a store's scrubs share one pace, at which 8 GB take a quarter of an hour. A small store
	// fits in the burst, and is checked at once. Under pressure each byte counts several times.
	scrubBytesPerSecond = 8 << 20
	scrubBurstBytes     = 128 << 20
	// scrubStepBytes is how much is read between pauses. Waking for each block would cost more than reading it.
	scrubStepBytes = 256 << 10
	// scrubRest is the pause between a shard's rounds.
	scrubRest = 6 * time.Hour
)

func (s *Store) scrub(ctx context.Context, shard uint32) {
	for ok := true; ok; ok = pause.For(ctx, scrubRest) {
		switch err := s.checkShard(ctx, shard); {
		case err == nil || ctx.Err() != nil:
		case isBadBlock(err):
			s.reportDamage(shard, err)
		default:
			s.config.Logger.Warn("the state store cannot be checked", "shard", shard, "error", err)
		}
	}
}

// isBadBlock reports whether a read failed for a wrong checksum, or a sector that the disk has lost.
func isBadBlock(err error) bool { return pebble.IsCorruptionError(err) || errors.Is(err, syscall.EIO) }

func (s *Store) checkShard(ctx context.Context, shard uint32) error {
	owed := 0
	pace := func(bytes int) (err error) {
		for owed += bytes; owed >= scrubStepBytes && err == nil; owed -= scrubStepBytes {
			err = s.scrubs.WaitN(ctx, int(scrubStepBytes*s.config.Slowdown()))
		}
		return err
	}
	tables, err := s.tablesOf(shard)
	for i := 0; i < len(tables) && err == nil; i++ {
		err = integrity.CheckTable(s.config.Dir, s.options, tables[i], pace)
	}
	return err
}

// damagePause holds up whatever has met damage. Pebble's background work tries again at once, for as
// long as the table is there, which would take a core and fill the disk with complaints.
const damagePause = 100 * time.Millisecond

// reportCorruption passes on damage that Pebble has met, as in a compaction.
func (s *Store) reportCorruption(info pebble.DataCorruptionInfo) {
	s.reportDamage(shardOf(info.Bounds.Start), fmt.Errorf("%s: %w", info.Path, info.Details))
	time.Sleep(damagePause)
}

// reportDamage tells the observer only of a shard that is open. The scrub of any other will tell it then.
func (s *Store) reportDamage(shard uint32, err error) {
	s.config.Logger.Error("a file of the state store is corrupt", "shard", shard, "error", err)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[shard] != nil {
		s.config.Corrupt(shard)
	}
}
