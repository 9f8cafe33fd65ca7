// Package store keeps the shards of one node in one Pebble database. It knows that a shard has spaces, and that a space has a
// header, a log and rows. It does not know what any of those mean.
//
// Invariants:
//
//   - A replica's applied index is never ahead of its data. The store has no write-ahead log, so the index reaches the disk only
//     in the same flush as the writes that it covers. A store that has lost files is therefore either unreadable or visibly
//     behind, and Raft's log or a peer makes up the difference.
//   - No table of the store has keys of two shards, so damage costs one replica at most.
//   - Replicas of a space that have the same revision read the same, byte for byte.
//
// A guide to the files: keys.go is the format on the disk, and tables.go keeps shards apart in it. shard.go installs transactions,
// and buffer.go holds their writes in memory for a while. snapshot.go and rows.go read. transfer.go and incoming.go copy a shard to
// another replica, and backup.go and import.go take its spaces elsewhere. scrub.go checks checksums, pace.go slows compactions, and cache.go
// sizes the cache.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/descriptors"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/integrity"
)

// Defaults for [Config].
const (
	DefaultCacheBytes  = 256 << 20
	DefaultEraseWithin = time.Hour
)

// Config describes a store.
type Config struct {
	Dir string
	FS  vfs.FS // faults go in through it
	// CacheBytes is the size of the cache of disk blocks.
	CacheBytes int64
	// EraseWithin is how soon after an erasure the store's files must be rid of the values.
	EraseWithin time.Duration
	Logger      *slog.Logger
	// Corrupt, if set, hears of damage to the files of an open shard. It must not block.
	Corrupt func(shard uint32)
	// Slowdown, if set, says how many times slower than usual compactions and scrubs should go.
	Slowdown func() float64

	transferFileBytes int // the constant of that name, unless a test sets it
}

// A Store holds the replicas of one node.
type Store struct {
	config         Config
	options        *pebble.Options
	disk           *pacedDisk
	cache          *blockCache
	db             *pebble.DB
	scrubs         *rate.Limiter // of the bytes that they all read
	nextCompaction atomic.Pointer[compaction]

	flushes struct {
		mu    sync.Mutex // is held during one
		begun atomic.Uint64
		err   error // of the last
	}

	ctx  context.Context // of its background work
	stop context.CancelFunc

	closing sync.RWMutex   // orders the end of ctx with additions to using
	using   sync.WaitGroup // reads and scrubs may outlast a shard, but not the database

	mu   sync.Mutex
	open map[uint32]*Shard
}

// Open opens the store in config.Dir, creating it if need be. If the files are damaged, the error wraps [cluster.ErrCorrupt].
func Open(config Config) (*Store, error) {
	config.setDefaults()
	s := &Store{config: config, scrubs: rate.NewLimiter(scrubBytesPerSecond, scrubBurstBytes), open: map[uint32]*Shard{}}
	s.nextCompaction.Store(new(compaction))
	s.disk, s.cache = newPacedDisk(wholeTables{config.FS}, runtime.GOMAXPROCS(0)), newBlockCache(config.CacheBytes)
	defer s.cache.Unref() // the database keeps it
	s.options = s.pebbleOptions()
	var err error
	if s.db, err = integrity.Open(config.Dir, s.options); integrity.IsDamage(err) {
		return nil, Corrupt(err)
	} else if err != nil {
		return nil, err
	}
	if err := config.FS.RemoveAll(s.incomingDir()); err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	s.cache.balance(s.db.Metrics())
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.using.Go(s.keepPace)
	s.using.Go(s.keepWritingBack)
	return s, nil
}

// keepPace lets compactions go faster as the store falls behind, and keeps the cache at its size.
func (s *Store) keepPace() {
	for pause.For(s.ctx, paceEvery) {
		metrics := s.db.Metrics()
		s.disk.keepUpWith(metrics.Levels[0].Sublevels, s.config.Slowdown())
		s.cache.balance(metrics)
	}
}

func (c *Config) setDefaults() {
	c.FS, c.Logger = cmp.Or(c.FS, vfs.Default), cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.CacheBytes, c.EraseWithin = cmp.Or(c.CacheBytes, DefaultCacheBytes), cmp.Or(c.EraseWithin, DefaultEraseWithin)
	c.transferFileBytes = cmp.Or(c.transferFileBytes, transferFileBytes)
	if c.Corrupt == nil {
		c.Corrupt = func(uint32) {}
	}
	if c.Slowdown == nil {
		c.Slowdown = func() float64 { return 1 }
	}
}

func (s *Store) pebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          s.disk,
		DisableWAL:                  true, // see the package's invariants
		FormatMajorVersion:          pebble.FormatNewest,
		Cache:                       s.cache.Cache,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: maxMemTables,
		L0StopWritesThreshold:       1000, // a stall here would stall every ack
		// Two levels below the first, rather than four, so that a record is rewritten less often. Pebble compacts the first at half as many
		// sublevels as its threshold. journal/bytes-written.md has the measurements.
		L0CompactionThreshold:      16,
		LBaseMaxBytes:              1 << 30,
		MaxOpenFiles:               descriptors.Tables(),
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		Logger:                     pebbleLogger{s.config.Logger},
		EventListener:              &pebble.EventListener{DataCorruption: s.reportCorruption},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].BlockSize = 16 << 10
	options.Experimental.ReadSamplingMultiplier = -1 // or a fold's reads would start compactions
	// By default, Pebble opens a table once more for each scan that reads ahead in it.
	options.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	options.Local.ReadaheadConfig.Set(objstorageprovider.FadviseSequential, objstorageprovider.SysReadahead)
	options.Experimental.SpanPolicyFunc = s.splitTables
	// Pages and segments are compressed already, and the rest is small or short-lived.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.EnsureDefaults()
	return options
}

// Discard durably deletes a shard. That reads none of its tables, so no damage can prevent it.
func (s *Store) Discard(shard uint32) error {
	if err := s.db.Excise(context.Background(), shardSpan(shard)); err != nil {
		return err
	}
	s.noteCompaction()
	return s.Sync()
}

// Sync makes all that has been applied durable, for every shard, by writing it out as tables.
// Shards tend to ask together, and share the first flush that begins afterwards.
func (s *Store) Sync() error {
	f := &s.flushes
	before := f.begun.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.begun.CompareAndSwap(before, before+1) {
		for _, shard := range s.shards() {
			shard.writeBack()
		}
		f.err = s.db.Flush()
	}
	return f.err
}

// shards returns those that are open.
func (s *Store) shards() []*Shard {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.open))
}

// enter keeps the database open until using.Done is called, and reports false if it is closing.
func (s *Store) enter() bool {
	s.closing.RLock()
	defer s.closing.RUnlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.using.Add(1)
	return true
}

// Close closes the store, once its snapshots are closed. Its shards must be closed first.
func (s *Store) Close() error {
	s.closing.Lock()
	s.stop()
	s.closing.Unlock()
	s.using.Wait()
	s.disk.hurry() // Pebble waits for its compactions, and a shard may be waiting for this node to restart
	return errors.Join(s.Sync(), s.db.Close())
}

// Errors of a read.
var (
	// ErrClosed says that the store is closed. Another node may be able to answer.
	ErrClosed = cluster.ErrNotLeader
	// ErrUnreadable marks stored bytes that have the right checksum and make no sense. That is a bug, and no sign of a bad disk.
	ErrUnreadable = errors.New("the shard cannot read what it has stored")
	// ErrStale says that a space changed while it was being read without a snapshot.
	ErrStale = errors.New("the space has changed since the transaction began")
)

// Unreadable wraps the error of a decoder in [ErrUnreadable], unless it is nil.
func Unreadable(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}

// classify marks damage to stored data, so that the cluster rebuilds the replica.
func classify(err error) error {
	if err != nil && isBadBlock(err) && !errors.Is(err, cluster.ErrCorrupt) {
		return Corrupt(err)
	}
	return err
}

// Corrupt wraps an error in [cluster.ErrCorrupt].
func Corrupt(err error) error { return fmt.Errorf("%w: %w", cluster.ErrCorrupt, err) }

// A Fatal is the value of a panic that must stop the node, because nothing on the disk can be trusted any more.
type Fatal string

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf follows a failed write or fsync.
func (l pebbleLogger) Fatalf(format string, args ...any) { panic(Fatal(fmt.Sprintf(format, args...))) }
