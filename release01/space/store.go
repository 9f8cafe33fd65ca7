// Package space is the state machine of a shard of release 0.1. The upgrade needs it to apply what is left in a Raft log, and to read the result.
//
// machine.go applies commands, which append to the log of a space. Records rest in compressed pages, and a [View] merges the
// log's tail into them. keys.go is the format on the disk. The files that begin with "export" are the way in.
package space

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/rules"
	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

const (
	// The sizes of the caches of disk blocks and of unpacked pages, and how many record ids are kept in memory.
	blockCacheBytes, pageCacheBytes, indexedIDs = 64 << 20, 64 << 20, 2_000_000

	// hashes is the size of the range of hashes that the shards divide among them.
	hashes = 1 << 32
)

// A Store holds the replicas of one node in one database.
type Store struct {
	db             *pebble.DB
	unpacked       *cache
	stops          *cache // where replays have given up, apart from their progress, which any large page can push out
	vetted         Vetted
	indexed        atomic.Int64  // ids in the loaded indexes of all shards
	uses, loadings atomic.Uint64 // of states, and of replicas

	mu         sync.Mutex
	open       map[uint32]*machine
	newest     *lens.Translator // shared by the shards that have its revision
	newestBook *rules.Book
}

// Open opens the store in a directory, which it creates if need be, and which it may change.
func Open(dir string) (*Store, error) {
	if err := checkManifest(dir); err != nil {
		return nil, err
	}
	options := &pebble.Options{
		DisableWAL: true, CacheSize: blockCacheBytes, MemTableSize: 32 << 20, MaxOpenFiles: 500, Logger: quietLogger{},
		DisableAutomaticCompactions: true, L0StopWritesThreshold: math.MaxInt32,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // the read fails too
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db, err := pebble.Open(dir, options)
	return &Store{db: db, stops: newCache(stopsBytes), unpacked: newCache(pageCacheBytes), open: map[uint32]*machine{}}, err
}

// checkManifest compares Pebble's MANIFEST with the length and checksum in the name of its seal. Pebble would take damage to it for a
// torn write, and drop the tables that it names. The OPTIONS file has no checksum, and is removed.
func checkManifest(dir string) (err error) {
	named := func(pattern string) []string {
		names, _ := fs.Glob(os.DirFS(dir), pattern) // the pattern is sound
		return names
	}
	if named("marker.manifest.*") == nil && named("*.sst") != nil {
		return fmt.Errorf("%s has tables, but no file that names its MANIFEST", dir)
	}
	for _, seal := range named("seal.*.*.*") {
		parts := strings.Split(seal, ".")
		content, _ := os.ReadFile(filepath.Join(dir, parts[1])) // its checksum is then wrong
		length, _ := strconv.ParseUint(parts[2], 10, 31)
		if named("marker.manifest.*."+parts[1]) != nil && fmt.Sprintf("%08x", crc32.ChecksumIEEE(content[:min(int(length), len(content))])) != parts[3] {
			return fmt.Errorf("the %s of its state is not as it was when it was synced", parts[1])
		}
	}
	for _, name := range named("OPTIONS-*") {
		err = errors.Join(err, os.Remove(filepath.Join(dir, name)))
	}
	return err
}

// Close closes the store. Its replicas must be closed first.
func (s *Store) Close() error { return s.db.Close() }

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

type quietLogger struct{}

func (quietLogger) Infof(string, ...any)              {}
func (quietLogger) Errorf(string, ...any)             {}
func (quietLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
