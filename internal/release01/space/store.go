// Package space is what a shard does with an edit: it gives the verdict, appends to the log of the
// edit's space, and later folds that log into records.
//
// Apply appends. To decide an edit, a shard needs only its writer's next number and a small index
// of the space's ids, so a run of a thousand updates costs two writes and reads no record. Records
// rest in compressed pages, and the part of a log that is not yet in them is its tail. In the
// background the log is sealed into compressed segments, and now and then its tail is folded into
// the pages. A device that catches up is sent pages and segments unopened, and does the merging
// itself. A [View] merges the tail into the records that it reads.
//
// Invariants:
//
//   - Every command is idempotent, because a proposal that timed out may still be applied.
//   - Verdicts and logs depend only on the commands. Each replica chooses when to fold and trim,
//     and a reader can tell only by how far back the log goes.
//   - A replica's applied index is never ahead of its data. The store has no write-ahead log, so the index
//     reaches the disk only in the same flush as the writes that it covers. A store that has lost files is
//     therefore either unreadable or visibly behind, and Raft's log or a peer makes up the difference.
//   - No table of the store has keys of two shards, so damage costs one replica at most.
//   - Edits are stored as they were written. A lens function runs here only for a rule, on a small excerpt of a record.
//
// A guide to the files:
//
//   - Verdicts: machine.go applies the commands of command.go. decide.go gives verdicts from the index, which
//     index.go stores and state.go holds in memory.
//   - What a space keeps: log.go, page.go and conflicts.go. upkeep.go says when to rewrite them, fold.go does it, and
//     expiry.go drops what is old.
//   - Reading: reader.go, view.go, tail.go and past.go answer queries. pull.go and download.go catch devices up.
//   - Rules: rules.go applies them, and held.go keeps the edits that they cannot judge.
//   - Moves: move.go moves a record to another space. forward.go sends late edits after it, way.go finds where it is
//     now, and delivery.go is what moves and late edits share. handover.go gives whole spaces to a new shard.
//   - Erasure: erase.go erases records and fields, erase_files.go their files, and redact.go says which values go.
//     erase_search.go finds them in rejected edits that are too large for Apply to search.
//   - Storage: pending.go holds applied writes in memory before they go to Pebble. keys.go is the format on the disk,
//     tables.go keeps shards apart in it, and patrol.go is the checksum scrub. fault.go contains the shard's own bugs.
//   - Load: pressure.go measures how short of CPU the node is, and pace.go slows compactions.
//
// The package leaves out validation, which happens once, before the proposal, and replication.
package space

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/rules"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/value"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/integrity"
)

// Defaults for [Config].
const (
	DefaultLogBytes     = 16 << 20
	DefaultHistoryBytes = 2 << 30
	DefaultCacheBytes   = 256 << 20
	DefaultIndexedIDs   = 20_000_000
	DefaultEraseWithin  = time.Hour
)

// Config describes the store that holds all of a node's replicas.
type Config struct {
	Dir string
	FS  vfs.FS // faults go in through it
	// LogBytes is how much of each space's log is kept once it is folded, unpacked. HistoryBytes is how
	// much of the disk all those may take together. A device that has missed more is sent pages.
	LogBytes, HistoryBytes int64
	// CacheBytes is the size of the cache of disk blocks. Half as much again holds unpacked pages.
	CacheBytes int64
	// IndexedIDs is how many record ids are kept in memory, at about 30 bytes each.
	IndexedIDs int64
	// EraseWithin is how soon after an erasure the store's files must be rid of the values.
	EraseWithin time.Duration
	// Reads are the named reads that other nodes may ask for.
	Reads []Runner
	// Budget is charged for the reads that run here.
	Budget   *budget.Node
	Observer Observer
	Logger   *slog.Logger
	// Siblings is nil if there are no other replicas to ask about a fault.
	Siblings Siblings
	// MayHaveApplied, if set, reports whether the replica may have applied an entry before, to a state that has since lost it.
	MayHaveApplied func(shard uint32, entry uint64) bool

	// Uncontained lets a panic through, and makes any other fault in Apply an error. It is for tests, which must not miss a bug.
	Uncontained bool
	// Stepped leaves sealing, folding and trimming to the caller of [Store.Step].
	Stepped bool

	// These are the constants of the same names, unless a test sets them.
	rewriteBytes, pageBytes, pieceBytes, indexBlockBytes, keptDeletes, transferFileBytes, searchedBytes int
	lookupIDs, conflictRetentionEdits                                                                   uint64
}

// An Observer hears what happens to the replicas in a store. Its methods must not block.
type Observer interface {
	// Appended reports a change, as a frame, once readers can see it.
	Appended(shard uint32, space string, frame []byte)
	// Skipped reports that a shard's logs have moved on, or gone, without calls to Appended.
	Skipped(shard uint32)
	// Evolved reports a shard's new catalog.
	Evolved(*lens.Translator)
	// Corrupt reports damage to a shard's files.
	Corrupt(shard uint32)
}

// A Store holds the replicas of one node in one database. It implements [cluster.Machines].
type Store struct {
	config         Config
	options        *pebble.Options
	disk           *pacedDisk
	db             *pebble.DB
	patrols        *rate.Limiter // of the bytes that they all read
	reads          map[string]Runner
	upkeep         *upkeep
	unpacked       *cache
	stops          *cache // where replays have given up, apart from their progress, which any large page can push out
	vetted         Vetted
	nextCompaction atomic.Pointer[compaction]
	opening        uint64         // random, and new each time that the store is opened
	indexed        atomic.Int64   // ids in the loaded indexes of all shards
	uses, loadings atomic.Uint64  // of states, and of replicas
	using          sync.WaitGroup // reads and patrols may outlast a machine, but not the database

	flushes struct {
		mu    sync.Mutex // is held during one
		begun atomic.Uint64
		err   error // of the last
	}

	ctx  context.Context // of its background work
	stop context.CancelFunc

	mu         sync.Mutex
	open       map[uint32]*machine
	newest     *lens.Translator // shared by the shards that have its revision
	newestBook *rules.Book
}

// Open opens the store in config.Dir, creating it if need be. If the files are damaged, the error
// wraps [cluster.ErrCorrupt].
func Open(config Config) (*Store, error) {
	config.setDefaults()
	s := &Store{
		config: config, stops: newCache(stopsBytes), unpacked: newCache(int(config.CacheBytes / 2)), patrols: rate.NewLimiter(patrolBytesPerSecond, patrolBurstBytes),
		opening: 1 + rand.Uint64N(value.MaxSafeInt), reads: map[string]Runner{}, open: map[uint32]*machine{},
	}
	s.nextCompaction.Store(new(compaction))
	for _, read := range config.Reads {
		s.reads[read.name()] = read
	}
	s.disk = newPacedDisk(config.FS, runtime.GOMAXPROCS(0))
	s.upkeep = newUpkeep(&s.config)
	s.options = s.pebbleOptions()
	var err error
	if s.db, err = integrity.Open(config.Dir, s.options); integrity.IsDamage(err) {
		return nil, corrupt(err)
	} else if err != nil {
		return nil, err
	}
	if err := config.FS.RemoveAll(s.incomingDir()); err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.using.Go(s.keepPace)
	if !config.Stepped {
		s.upkeep.start(s.ctx, &s.using)
		s.using.Go(s.keepCompacting)
		s.using.Go(s.keepWritingBack)
	}
	return s, nil
}

// keepPace lets compactions go faster as the store falls behind, and measures its load.
func (s *Store) keepPace() {
	for pause.For(s.ctx, paceEvery) {
		s.disk.keepUpWith(s.db.Metrics().Levels[0].Sublevels, s.Load())
		if !s.config.Stepped {
			s.upkeep.measureLoad(paceEvery)
		}
	}
}

func (c *Config) setDefaults() {
	if c.FS == nil {
		c.FS = vfs.Default
	}
	c.LogBytes = cmp.Or(c.LogBytes, DefaultLogBytes)
	c.CacheBytes = cmp.Or(c.CacheBytes, DefaultCacheBytes)
	c.IndexedIDs = cmp.Or(c.IndexedIDs, DefaultIndexedIDs)
	c.rewriteBytes = cmp.Or(c.rewriteBytes, rewriteBytes)
	c.keptDeletes = cmp.Or(c.keptDeletes, keptDeletes)
	c.transferFileBytes = cmp.Or(c.transferFileBytes, transferFileBytes)
	c.searchedBytes = cmp.Or(c.searchedBytes, searchedBytes)
	c.pageBytes = cmp.Or(c.pageBytes, pageBytes)
	c.indexBlockBytes = cmp.Or(c.indexBlockBytes, indexBlockBytes)
	c.HistoryBytes = cmp.Or(c.HistoryBytes, DefaultHistoryBytes)
	c.conflictRetentionEdits = cmp.Or(c.conflictRetentionEdits, conflictRetentionEdits)
	c.lookupIDs = cmp.Or(c.lookupIDs, lookupIDs)
	c.pieceBytes = cmp.Or(c.pieceBytes, pieceBytes)
	c.EraseWithin = cmp.Or(c.EraseWithin, DefaultEraseWithin)
	if c.Budget == nil {
		c.Budget = budget.New(0)
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
}

// segmentBytes is the constant, but a log that is kept shorter than that is sealed sooner.
func (c *Config) segmentBytes() int { return int(min(segmentBytes, c.LogBytes)) }

func (s *Store) pebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          s.disk,
		DisableWAL:                  true, // see the package's invariants
		FormatMajorVersion:          pebble.FormatNewest,
		CacheSize:                   s.config.CacheBytes,
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       1000, // a stall here would stall every ack
		// Two levels below the first, rather than four, so that a record is rewritten less often.
		L0CompactionThreshold:      8,
		LBaseMaxBytes:              1 << 30,
		MaxOpenFiles:               1000,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		Logger:                     pebbleLogger{s.config.Logger},
		EventListener:              &pebble.EventListener{DataCorruption: s.reportCorruption},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.TargetFileSizes[0] = 8 << 20
	options.Levels[0].BlockSize = 16 << 10
	options.Experimental.ReadSamplingMultiplier = -1 // or a fold's reads would start compactions
	options.Experimental.SpanPolicyFunc = s.splitTables
	// Pages and segments are compressed already, and the rest is small or short-lived.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.EnsureDefaults()
	return options
}

// Machine returns the state machine of a shard, not yet opened.
func (s *Store) Machine(shard uint32) cluster.Machine {
	return &machine{store: s, shard: shard, spaces: map[string]*state{}}
}

// Discard durably deletes a shard. That reads none of its tables, so no damage can prevent it.
func (s *Store) Discard(shard uint32) error {
	if err := s.db.Excise(context.Background(), shardSpan(shard)); err != nil {
		return err
	}
	s.noteCompaction()
	return s.sync()
}

// sync makes all that has been applied durable, for every shard, by writing it out as tables.
// Shards tend to ask together, and share the first flush that begins afterwards.
func (s *Store) sync() error {
	f := &s.flushes
	before := f.begun.Load()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.begun.CompareAndSwap(before, before+1) {
		s.writeBack()
		f.err = s.db.Flush()
	}
	return f.err
}

// read runs f on this node's replica of a shard, as it is now.
func (s *Store) read(shard uint32, f func(*Reader) error) error { return s.replica(shard).read(f) }

// replica returns a shard's machine. If none is open, it returns one whose reads fail.
func (s *Store) replica(shard uint32) *machine {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m := s.open[shard]; m != nil {
		return m
	}
	return new(machine)
}

// Head returns the last position in a space's log on this node's replica, which may lag.
func (s *Store) Head(shard uint32, space string) (head uint64, err error) {
	err = s.replica(shard).readSpace(space, func(r *Reader) error {
		head = r.Space(space).Head()
		return nil
	})
	return head, err
}

// Close closes the store. Its machines must be closed first.
func (s *Store) Close() error {
	s.stop()
	s.using.Wait()
	s.disk.hurry() // Pebble waits for its compactions, and a shard may be waiting for this node to restart
	return errors.Join(s.sync(), s.db.Close())
}

// compile compiles a catalog. Shards get the same entries in the same order, so they can share one.
func (s *Store) compile(catalog *schema.Catalog, last *rules.Book) (*lens.Translator, *rules.Book, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newest != nil && s.newest.Catalog().Revision() == catalog.Revision() {
		return s.newest, s.newestBook, nil
	}
	t, err := lens.New(catalog)
	if err != nil {
		return nil, nil, err
	}
	book, err := rules.New(t, last)
	if err == nil && (s.newest == nil || s.newest.Catalog().Revision() < catalog.Revision()) {
		s.newest, s.newestBook = t, book
	}
	return t, book, err
}

var errClosed = errors.New("this node has no open replica of the shard")

// classify marks damage to stored data, so that the cluster rebuilds the replica.
func classify(err error) error {
	if isBadBlock(err) {
		return corrupt(err)
	}
	return err
}

func corrupt(err error) error { return fmt.Errorf("%w: %w", cluster.ErrCorrupt, err) }

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf follows a failed write or fsync, after which nothing on the disk can be trusted.
func (l pebbleLogger) Fatalf(format string, args ...any) { panic(fatal(fmt.Sprintf(format, args...))) }
