package client

import (
	"maps"
	"sync"
)

// Storage is a device's durable map. Neither side changes a value once it has passed between them.
type Storage interface {
	// Load returns everything that is stored, in a map that the caller may change.
	Load() (map[string][]byte, error)
	// Commit makes all of the writes or none, and returns nil only once they would survive a loss
	// of power. A nil value deletes its key.
	Commit(writes map[string][]byte) error
}

// A Pager is storage that need not be loaded whole. Nearly all that a large device holds is under keys that begin with [PagePrefix].
type Pager interface {
	// LoadUnpaged is Load without those keys.
	LoadUnpaged() (map[string][]byte, error)
	// Page returns the value of one of them, or nil.
	Page(key string) ([]byte, error)
}

// PagePrefix begins the keys of pages.
const PagePrefix = kindPage + "/"

// A Compactor is storage that keeps old copies of values until it is told not to, as it is after an erasure.
type Compactor interface{ Compact() error }

// Memory is storage that outlives a client, but not the process.
type Memory struct {
	mu     sync.Mutex
	values map[string][]byte
}

// NewMemory returns empty storage.
func NewMemory() *Memory { return &Memory{values: map[string][]byte{}} }

// Clone returns a backup of m.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{values: maps.Clone(m.values)}
}

// Load implements [Storage].
func (m *Memory) Load() (map[string][]byte, error) { return m.Clone().values, nil }

// Commit implements [Storage].
func (m *Memory) Commit(writes map[string][]byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, value := range writes {
		if value == nil {
			delete(m.values, key)
		} else {
			m.values[key] = value
		}
	}
	return nil
}
