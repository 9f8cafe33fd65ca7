package cluster_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// The toy Machine is a set of words. A command is a word and any padding after a space; a query
// returns the set. It lives in memory, and Sync writes it to one file.

var errBadQuery = errors.New("the toy does not know that query")

type toys struct {
	files             vfs.FS
	open              sync.Map // of *toy
	flushing, writing sync.Mutex
	// applying holds up every Apply while it is locked.
	applying sync.RWMutex
	// rotten makes every Apply report corruption, until the state is discarded.
	rotten   atomic.Bool
	discards atomic.Int64
	// beforeRestore, if set, runs as a Restore begins.
	beforeRestore atomic.Pointer[func()]
	// outdated, if set, runs once in a copy, which then goes on from a later state.
	outdated atomic.Pointer[func()]
	// outpaced is what each copy says.
	outpaced atomic.Bool
	// refusesCopies fails every Snapshot.
	refusesCopies atomic.Bool
	// whileRestoring, if set, runs when a Restore has read its stream.
	whileRestoring atomic.Pointer[func()]
	// restoreError, if set, fails every Restore, until the state is discarded.
	restoreError atomic.Pointer[error]
}

func toyPath(shard uint32) string { return fmt.Sprintf("/data/state/%d", shard) }

func (t *toys) Machine(shard uint32) cluster.Machine { return &toy{toys: t, path: toyPath(shard)} }

// flush makes the open toys durable unasked, as a real store may at any moment.
func (t *toys) flush() (err error) {
	t.flushing.Lock()
	defer t.flushing.Unlock()
	for toy := range t.open.Range {
		err = errors.Join(err, toy.(cluster.Machine).Sync())
	}
	return err
}

func (t *toys) Discard(shard uint32) error {
	t.rotten.Store(false)
	t.restoreError.Store(nil)
	t.discards.Add(1)
	return writeFile(t.files, toyPath(shard), []byte("{}"))
}

type toyState struct {
	Applied uint64
	Words   map[string]bool
}

type toy struct {
	*toys
	path  string
	mu    sync.Mutex
	state toyState
}

func (t *toy) Open() (uint64, error) {
	content, err := readFile(t.files, t.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if err == nil && json.Unmarshal(content, &t.state) != nil {
		return 0, cluster.ErrCorrupt
	}
	t.open.Store(t, nil)
	return t.state.Applied, nil
}

func (t *toy) Apply(entries []cluster.Entry) error {
	t.applying.RLock()
	defer t.applying.RUnlock()
	if t.rotten.Load() {
		return fmt.Errorf("toy: %w", cluster.ErrCorrupt)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.state.Words == nil {
		t.state.Words = map[string]bool{}
	}
	for i, e := range entries {
		if e.Index <= t.state.Applied {
			panic(fmt.Sprintf("entry %d applied after %d", e.Index, t.state.Applied))
		}
		word, _, _ := bytes.Cut(e.Command, []byte(" "))
		t.state.Words[string(word)], t.state.Applied = true, e.Index
		entries[i].Result = bytes.Clone(word)
	}
	return nil
}

// Query returns every word, or for "?word" only that one if it is there.
func (t *toy) Query(req []byte) ([]byte, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch word, one := bytes.CutPrefix(req, []byte("?")); {
	case one && t.state.Words[string(word)]:
		return word, nil
	case one:
		return nil, nil
	case len(req) > 0:
		return nil, errBadQuery
	}
	return json.Marshal(slices.Sorted(maps.Keys(t.state.Words)))
}

func (t *toy) encode() []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	encoded, _ := json.Marshal(t.state)
	return encoded
}

func (t *toy) Sync() error {
	t.writing.Lock()
	defer t.writing.Unlock()
	return writeFile(t.files, t.path, t.encode())
}

func (t *toy) Close() error {
	t.flushing.Lock()
	defer t.flushing.Unlock()
	t.open.Delete(t)
	return nil
}

type toySnapshot struct {
	toys  *toys
	state []byte
}

func (s *toySnapshot) WriteTo(w io.Writer) (int64, error) {
	if hook := s.toys.outdated.Swap(nil); hook != nil {
		(*hook)()
		return 0, cluster.ErrOutdated
	}
	return bytes.NewReader(s.state).WriteTo(w)
}

func (s *toySnapshot) Resume(later cluster.Snapshot) { s.state = later.(*toySnapshot).state }
func (s *toySnapshot) IsOutpaced() bool              { return s.toys.outpaced.Load() }
func (*toySnapshot) Close() error                    { return nil }

func (t *toy) Snapshot() (cluster.Snapshot, error) {
	if t.refusesCopies.Load() {
		return nil, errors.New("the toy sends no copy")
	}
	return &toySnapshot{t.toys, t.encode()}, nil
}

func (t *toy) Restore(r io.Reader) error {
	if hook := t.beforeRestore.Load(); hook != nil {
		(*hook)()
	}
	if err := t.restoreError.Load(); err != nil {
		return *err
	}
	var state toyState
	if err := json.NewDecoder(r).Decode(&state); err != nil {
		return err
	}
	if hook := t.whileRestoring.Load(); hook != nil {
		(*hook)()
	}
	t.mu.Lock()
	t.state = state
	t.mu.Unlock()
	return t.Sync()
}

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// writeFile replaces a file atomically and durably.
func writeFile(files vfs.FS, path string, content []byte) error {
	if err := files.MkdirAll(files.PathDir(path), 0o755); err != nil {
		return err
	}
	file, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	err = errors.Join(err, file.Sync(), file.Close(), files.Rename(path+".new", path))
	for ; err == nil && path != "/"; path = files.PathDir(path) {
		if file, err = files.OpenDir(files.PathDir(path)); err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
	}
	return err
}
