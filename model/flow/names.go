package flow

import (
	"sync"
	"unsafe"
	"weak"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// A change of under minSharedBytes is about as quickly hashed as looked up.
	minSharedBytes = 2 << 10
	// maxNames is how many are remembered. That is many seconds of a storm's changes.
	maxNames = 4096
)

// Names remembers the names of large changes, so that one which goes to a whole crew is hashed once. It knows a change by where it
// lies in memory, and does not keep that alive. It is safe for concurrent use, and the zero Names is ready.
type Names struct {
	mu    sync.Mutex
	known map[place]wire.Name
}

// A place stands for a string. Weak pointers to different objects differ, even if one has taken the other's memory.
type place struct {
	start weak.Pointer[byte]
	bytes int
}

// of is [wire.NameOf]. n may be nil.
func (n *Names) of(frame string) wire.Name {
	if n == nil || len(frame) < minSharedBytes || !wire.IsChange(frame) {
		return wire.NameOf(frame)
	}
	at := place{weak.Make(unsafe.StringData(frame)), len(frame)}
	n.mu.Lock()
	name, isKnown := n.known[at]
	n.mu.Unlock()
	if isKnown {
		return name
	}
	name = wire.NameOf(frame)
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.known == nil || len(n.known) >= maxNames {
		n.known = map[place]wire.Name{}
	}
	n.known[at] = name
	return name
}
