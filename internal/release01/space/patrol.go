package space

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
// has a patrol, which reads all its tables, beginning when it opens. Nothing waits for that.
const (
	// All of a store's patrols share one pace, at which 8 GB take a quarter of an hour. A small store
	// fits in the burst, and is checked at once.
	patrolBytesPerSecond = 8 << 20
	patrolBurstBytes     = 128 << 20
	// patrolStepBytes is how much is read between pauses. Waking for each block would cost more than reading it.
	patrolStepBytes = 256 << 10
	// patrolRest is the pause between a shard's rounds.
	patrolRest = 6 * time.Hour
)

func (s *Store) patrol(ctx context.Context, shard uint32) {
	for ok := true; ok; ok = pause.For(ctx, patrolRest) {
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
		for owed += bytes; owed >= patrolStepBytes && err == nil; owed -= patrolStepBytes {
			err = s.patrols.WaitN(ctx, patrolStepBytes)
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

// reportDamage tells the observer only of a shard that is open. The patrol of any other will tell it then.
func (s *Store) reportDamage(shard uint32, err error) {
	s.config.Logger.Error("a file of the state store is corrupt", "shard", shard, "error", err)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[shard] != nil {
		s.config.Observer.Corrupt(shard)
	}
}
