package cluster

import (
	"errors"
	"io"
)

// ErrCorrupt marks damage to a Machine's stored state. When an error that wraps it comes from
// any method of a Machine, the node throws that replica away and rebuilds it from the others.
// Any other error from Open, Apply, Sync or Restore stops the node, unless a Restore lacks space.
var ErrCorrupt = errors.New("stored state is corrupt")

// An Entry is one committed command.
type Entry struct {
	// Index is the entry's place in the shard's log. Indexes rise, with gaps.
	Index   uint64
	Command []byte
	Result  []byte
	// Doubted says that the other replicas may have refused the command, so the Machine must ask them before it applies it.
	Doubted bool
}

// A Machine is the state of one replica of one shard. Apply, Snapshot and Restore are never called at the
// same time as each other. Sync may run beside the first two. Query, and a Snapshot's WriteTo, run beside all.
type Machine interface {
	// Open returns the index of the last entry that the stored state includes, or zero.
	Open() (applied uint64, err error)
	// Apply carries out entries in order, and sets their results. It must be deterministic, and
	// store the last index atomically with its effects. It need not sync. It must not reuse the
	// bytes of a result.
	Apply([]Entry) error
	// Query reads the present state.
	Query(req []byte) ([]byte, error)
	// Sync makes durable all that had been applied when it was called.
	Sync() error
	// Snapshot captures the present state, applied index included. It must be quick.
	Snapshot() (Snapshot, error)
	// Restore replaces the state with what a Snapshot wrote, atomically and durably.
	Restore(io.Reader) error
	Close() error
}

// A Refuser is a Machine that can agree with its other replicas, through [Node.AskDeciders], to pass over a command. Package replica has the rules.
type Refuser interface {
	// Barred returns the index of the last entry that it has stored a promise never to apply, or zero. It must not block.
	Barred() uint64
}

// A Snapshot is a Machine's state at one moment.
type Snapshot interface {
	io.WriterTo
	io.Closer
}

// ErrOutdated is how the WriteTo of a [Resumable] says that it has stopped, because it should not keep so old a state.
var ErrOutdated = errors.New("the snapshot is to go on from a later moment")

// A Resumable is a Snapshot that can go on from a later one.
type Resumable interface {
	Snapshot
	// Resume takes over a later Snapshot of the same Machine. The next WriteTo continues the stream, which is then one of that state.
	Resume(later Snapshot)
	// IsOutpaced reports whether the state has changed by more than the stream can keep up with. For as long as it says so, the
	// leader holds back the commands that [Config.MayWait] picks out. It may be called beside the other methods, and must not block.
	IsOutpaced() bool
}

// Machines gives a node the Machine of each shard that is placed on it.
type Machines interface {
	// Machine returns a shard's Machine, not yet opened. It may be called again once the last one
	// for that shard has been closed.
	Machine(shard uint32) Machine
	// Discard durably deletes a shard's state, if there is any. Its Machine is not open.
	Discard(shard uint32) error
}
