package space

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A fault is a panic, or a stored value that has a good checksum and does not decode. Either is likely to be a bug, and
// every replica then meets it. So unlike damage to a disk, it is no reason for a replica to give up its data.
//
// A fault in a read or in upkeep fails only that work. If it is one replica's alone, package scrub has that one rebuilt.
//
// After a fault in Apply, the replica undoes what the command has written, and tries it again with empty caches. If that
// fails too, it asks the other replicas. If a majority have failed, each refuses the command, and the shard goes on
// without it. Its sender keeps the edits, and can send them again once the bug is fixed. If another replica has applied
// the command, this one is damaged after all.

// ErrFault marks a fault.
var ErrFault = errors.New("the server has met an internal error, which its log describes")

const (
	// A replica asks the others about a fault so often, and for so long. After that it cannot tell the fault from damage.
	faultPoll = 5 * time.Millisecond
	faultWait = 20 * time.Second
	// keptFaults is how many refused entries a replica remembers for those that lag. One that lags further is rebuilt.
	keptFaults = 1024
)

// unreadable marks a stored value that does not decode. Pages and segments have checksums of their own.
func unreadable(err error) error {
	if errors.Is(err, wire.ErrDamaged) {
		return corrupt(err)
	}
	return fmt.Errorf("%w: a stored value cannot be read: %w", ErrFault, err)
}

// A fatal panic is one after which nothing in the store can be trusted. It is never contained.
type fatal string

func (f fatal) Error() string { return string(f) }

// contain, when it is deferred, turns a panic into a fault.
func (m *machine) contain(err *error) {
	if m.store.config.Uncontained {
		return
	}
	switch cause := recover().(type) {
	case nil:
	case fatal:
		panic(cause)
	default:
		m.store.config.Logger.Error("a panic was contained", "shard", m.shard, "panic", cause, "stack", string(debug.Stack()))
		*err = ErrFault
	}
}

// A savepoint is how much had been written since the last commit, when a command or one of its runs began.
type savepoint struct {
	bytes, changes int
	writes         uint32
}

func (m *machine) save() { m.saved = savepoint{m.batch.Len(), len(m.appended), m.batch.Count()} }

// rollBack undoes what has been written since the savepoint, commits the rest, and forgets all that is cached.
func (m *machine) rollBack() error {
	kept := slices.Clone(m.batch.Repr()[:max(m.saved.bytes, batchrepr.HeaderLen)])
	batchrepr.SetCount(kept, m.saved.writes)
	m.batch.Reset()
	m.appended, m.rows, m.edit = m.appended[:m.saved.changes], rows{}, wire.Edit{}
	defer m.unloadAll()
	if err := m.batch.SetRepr(kept); err != nil {
		return err
	}
	return m.commit()
}

func (m *machine) attempt(command []byte) (result Result, err error) {
	defer m.contain(&err)
	m.save()
	return m.execute(command)
}

// carryOut executes a command, and deals with any fault.
func (m *machine) carryOut(command []byte) (result Result, err error) {
	for range 2 {
		if result, err = m.attempt(command); !errors.Is(err, ErrFault) || m.store.config.Uncontained {
			return result, err
		} else if slices.Contains([]byte{commandCatalog, commandImport, commandHandOver}, command[0]) {
			return result, corrupt(err) // they change more than can be undone, and no writer has a say in them
		} else if err := m.rollBack(); err != nil {
			return result, err
		}
	}
	if m.faults.add(m.entry); !m.othersFail() {
		return result, corrupt(err)
	}
	logger := m.store.config.Logger.With("shard", m.shard, "entry", m.entry, "command", command[0], "error", err)
	if b, ok := BatchIn(command); ok && len(b.Runs) > 0 {
		logger = logger.With("subject", b.Subject, "space", b.Runs[0].Space)
	}
	logger.Error("a command cannot be applied, and has been refused; this is a bug")
	return Result{Refusal: Faulted}, nil
}

// Siblings gives a query to each of the other replicas of a shard. It returns the answers of those that gave one, how
// many replicas vote, and whether this node's is one of them.
type Siblings func(ctx context.Context, shard uint32, query []byte) (answers [][]byte, voters int, votes bool)

// What a replica has made of an entry.
const (
	entryAhead = iota
	entryApplied
	entryFailed
)

// othersFail reports whether a majority of the replicas fail on the entry that is being applied.
func (m *machine) othersFail() bool {
	if m.store.config.Siblings == nil {
		return true
	}
	ctx, cancel := context.WithTimeout(m.store.ctx, faultWait)
	defer cancel()
	for more := true; more; more = pause.For(ctx, faultPoll) {
		answers, voters, votes := m.store.config.Siblings(ctx, m.shard, wire.AppendUint([]byte{queryFault}, m.entry))
		var count [entryFailed + 1]int
		for _, answer := range answers {
			if len(answer) == 1 && answer[0] <= entryFailed {
				count[answer[0]]++
			}
		}
		if votes {
			count[entryFailed]++
		}
		if count[entryFailed] > voters/2 {
			return true
		} else if count[entryApplied] > 0 {
			return false
		}
	}
	return false
}

// faults is what a replica can tell the others while its Apply is waiting.
type faults struct {
	mu      sync.Mutex
	applied uint64
	entries []uint64 // those on which it has failed
}

func (f *faults) add(entry uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.entries = append(f.entries[max(len(f.entries)+1-keptFaults, 0):], entry)
}

func (f *faults) reach(applied uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.applied = applied
}

func (f *faults) about(entry uint64) byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.Contains(f.entries, entry) {
		return entryFailed
	} else if f.applied >= entry {
		return entryApplied
	}
	return entryAhead
}
