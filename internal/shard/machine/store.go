// Package machine is the replicated state machine of a shard, and the store that holds all of a node's.
//
// Applying is small on purpose. A transaction is checked against three numbers and its bytes are written, unopened: no lens, merge
// or rule runs here, so a bug in one of those can neither split the replicas nor stop them. machine.go applies commands,
// install.go installs transactions, facts.go keeps the catalog and the lineage of epochs, and import.go is a shard's part in splits and restores.
package machine

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scope"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/internal/shard/upkeep"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Config describes the store that holds all of a node's replicas.
type Config struct {
	Dir string
	FS  vfs.FS // faults go in through it
	// See [upkeep.Config].
	LogBytes, HistoryBytes int64
	// CacheBytes is the size of the cache of disk blocks. As much again holds unpacked pages and tails.
	CacheBytes int64
	// ScopeBytes bounds the memory of the indexes from which parts of spaces are served.
	ScopeBytes int64
	// ScratchDir, unless it is empty, is where the scratch file goes, which has at most ScratchBytes. That does not go through FS.
	ScratchDir   string
	ScratchBytes int64
	// EraseWithin is how soon after an erasure the store's files must be rid of the values.
	EraseWithin time.Duration
	// Reads are the named reads that other nodes may ask for.
	Reads []query.Runner
	// Budget is charged for the reads that run here.
	Budget   *budget.Node
	Observer Observer
	Logger   *slog.Logger

	// See [space.Options].
	StagePatience time.Duration
	// Uncontained lets a panic through. It is for tests, which must not miss a bug.
	Uncontained bool
	// Tests make these small: the size of a page, of a segment, of one transaction of a fold, of a piece of a download,
	// and of the ledgers that a space may have.
	PageBytes, SegmentBytes, RewriteBytes, PieceBytes, LedgerBytes int
}

// An Observer hears what happens to the replicas in a store. Its methods must not block.
type Observer interface {
	// Appended reports a change, as a frame, once readers can see it. It may keep the frame, and must not change it.
	Appended(shard uint32, space string, frame []byte)
	// Skipped reports that a shard's logs have moved on, or gone, without calls to Appended.
	Skipped(shard uint32)
	// Evolved reports a shard's new catalog. It leaves out the one that a replica opens with, which the cluster may have given up.
	Evolved(*lens.Translator)
	// Corrupt reports damage to a shard's files.
	Corrupt(shard uint32)
}

// Unobserved is an [Observer] that does nothing.
type Unobserved struct{}

// These implement [Observer].
func (Unobserved) Appended(uint32, string, []byte) {}
func (Unobserved) Skipped(uint32)                  {}
func (Unobserved) Evolved(*lens.Translator)        {}
func (Unobserved) Corrupt(uint32)                  {}

// A Store holds the replicas of one node. It implements [cluster.Machines], and what package lead needs.
type Store struct {
	// Upkeep says how loaded the node is. Its Run must be called, with the node's leader.
	*upkeep.Upkeep

	config  Config
	disk    *store.Store
	options *space.Options
	queries *query.Server
	open    sync.Map // shard -> *space.Replica

	ctx        context.Context // of its background work
	stop       context.CancelFunc
	background sync.WaitGroup

	mu       sync.Mutex
	newest   compiled          // shared by the shards that have its entries
	resolver *resolve.Resolver // the last that was made
}

// Open opens the store in config.Dir, creating it if need be. If the files are damaged, the error wraps [cluster.ErrCorrupt].
func Open(config Config) (*Store, error) {
	config.Logger, config.CacheBytes = cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), cmp.Or(config.CacheBytes, store.DefaultCacheBytes)
	if config.Budget == nil {
		config.Budget = budget.New(0)
	}
	if config.Observer == nil {
		config.Observer = Unobserved{}
	}
	s := &Store{
		Upkeep: upkeep.New(upkeep.Config{
			LogBytes: config.LogBytes, HistoryBytes: config.HistoryBytes, Logger: config.Logger,
			RewriteBytes: config.RewriteBytes, LedgerBytes: config.LedgerBytes,
		}),
		config: config, queries: query.NewServer(config.Reads, config.Budget, 1+rand.Uint64N(value.MaxSafeInt)),
		options: &space.Options{
			Logger: config.Logger, Cache: space.NewCache(int(config.CacheBytes)),
			PageBytes: config.PageBytes, SegmentBytes: config.SegmentBytes, Uncontained: config.Uncontained, StagePatience: config.StagePatience,
		},
	}
	if config.LogBytes != 0 && config.SegmentBytes == 0 { // only what is sealed can be trimmed
		s.options.SegmentBytes = int(min(config.LogBytes, space.DefaultSegmentBytes))
	}
	s.queries.PieceBytes, s.queries.Scopes = config.PieceBytes, scope.NewPool(config.ScopeBytes)
	s.options.Cache.AlsoForget = s.Scopes().Forget
	var err error
	s.disk, err = store.Open(store.Config{
		Dir: config.Dir, FS: config.FS, CacheBytes: config.CacheBytes, EraseWithin: config.EraseWithin, Logger: config.Logger,
		Corrupt: config.Observer.Corrupt, Slowdown: func() float64 { return s.Load().Slowdown() },
	})
	if err != nil {
		return nil, err
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	if config.ScratchDir != "" {
		s.options.Cache.Unpacked = space.NewUnpacked(config.ScratchDir, config.ScratchBytes)
		s.background.Go(s.tidyUnpacked)
	}
	return s, nil
}

// Scopes returns the indexes from which parts of spaces are served.
func (s *Store) Scopes() *scope.Pool { return s.queries.Scopes }

// Unpacked returns the pages in the scratch file, or nil if there is none.
func (s *Store) Unpacked() *space.Unpacked { return s.options.Cache.Unpacked }

func (s *Store) tidyUnpacked() {
	defer s.Unpacked().Close()
	for pause.For(s.ctx, time.Second) {
		s.Unpacked().Tidy(time.Second)
	}
}

// Machine returns the state machine of a shard, not yet opened.
func (s *Store) Machine(shard uint32) cluster.Machine { return &machine{store: s, id: shard} }

// Discard durably deletes a shard.
func (s *Store) Discard(shard uint32) error { return s.disk.Discard(shard) }

// Replica returns this node's replica of a shard, which may lag. It is nil if there is none, and reads of that fail.
func (s *Store) Replica(shard uint32) *space.Replica {
	replica, _ := s.open.Load(shard)
	r, _ := replica.(*space.Replica)
	return r
}

// Head returns the last position in a space's log on this node's replica, which may lag.
func (s *Store) Head(shard uint32, name string) (uint64, error) {
	r := s.Replica(shard)
	switch f := r.Facts(); {
	case f == nil:
		return 0, store.ErrClosed
	case f.Importing:
		return 0, space.ErrRestoring
	case f.Bounds.Reached(command.Closed, name):
		return 0, space.ErrMoved
	}
	h, err := r.Shard.Header(name)
	return h.Head, err
}

// Backup writes this node's replica of a shard for [ReadBackup]. It fails with [store.ErrBehind] unless the replica has applied the
// entry at index. Each group of spaces is as it is at one moment.
func (s *Store) Backup(shard uint32, index uint64, w io.Writer) error {
	r := s.Replica(shard)
	began := r.Facts()
	if began == nil {
		return store.ErrClosed
	} else if began.Importing {
		return space.ErrRestoring
	}
	return r.Shard.Backup(index, w, func() error {
		if now := r.Facts(); now == nil || now.Loading != began.Loading || now.Bounds[command.Closed] != began.Bounds[command.Closed] {
			return errors.New("the replica was replaced or split during the backup")
		}
		return nil
	})
}

// Close closes the store. Its machines must be closed first.
func (s *Store) Close() error {
	s.stop()
	s.Scopes().Close()
	s.background.Wait()
	return s.disk.Close()
}

// A compiled catalog is known by a digest of its stored entries. Its revision would not do, since a disk from before an unsafe
// recovery may have others in the same places.
type compiled struct {
	*lens.Translator
	digest uint64
}

// resolverOf returns a resolver, which shards share if they can, since it keeps each field that it has compiled.
func (s *Store) resolverOf(t *lens.Translator, lineage resolve.Lineage) *resolve.Resolver {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.resolver == nil || !s.resolver.IsFor(t, lineage) {
		s.resolver = resolve.New(t, lineage)
	}
	return s.resolver
}

// compile compiles a catalog, unless another shard has just had the same one compiled.
func (s *Store) compile(catalog *schema.Catalog, digest uint64) (*lens.Translator, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newest.Translator != nil && s.newest.digest == digest {
		return s.newest.Translator, nil
	}
	t, err := lens.New(catalog)
	if err == nil && (s.newest.Translator == nil || s.newest.Catalog().Revision() <= catalog.Revision()) {
		s.newest = compiled{t, digest}
	}
	return t, err
}
