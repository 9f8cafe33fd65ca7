package client

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"
)

// Storage is a device's durable map. Neither side changes a value once it has passed between them.
type Storage interface {
	// Load returns everything that is stored, in a map that the caller may change.
	Load() (map[string][]byte, error)
	// Commit makes all of the writes or none, and returns nil only once they would survive a loss
	// of power. A nil value deletes its key.
	Commit(writes map[string][]byte) error
}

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

// lockTimeout is how long OpenFile waits for another process to let go of the file.
const lockTimeout = time.Second

var bucket = []byte("shapeshift")

// File is storage in one bbolt file, which is locked while it is open.
type File struct {
	db   *bbolt.DB
	path string
}

// OpenFile opens the file at path, or creates it.
func OpenFile(path string) (*File, error) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockTimeout})
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	err = db.Update(func(tx *bbolt.Tx) error {
		_, err := tx.CreateBucketIfNotExists(bucket)
		return err
	})
	if err = errors.Join(err, syncDir(filepath.Dir(path))); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &File{db, path}, nil
}

// syncDir makes the name of a new file durable, which syncing the file does not.
func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Load implements [Storage].
func (f *File) Load() (map[string][]byte, error) {
	values := map[string][]byte{}
	return values, f.db.View(func(tx *bbolt.Tx) error {
		return tx.Bucket(bucket).ForEach(func(key, value []byte) error {
			values[string(key)] = bytes.Clone(value)
			return nil
		})
	})
}

// Commit implements [Storage].
func (f *File) Commit(writes map[string][]byte) error {
	return f.db.Update(func(tx *bbolt.Tx) (err error) {
		b := tx.Bucket(bucket)
		// Out of order, bbolt takes quadratic time over a large transaction.
		for _, key := range slices.Sorted(maps.Keys(writes)) {
			if value := writes[key]; value == nil {
				err = b.Delete([]byte(key))
			} else {
				err = b.Put([]byte(key), value)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Compact implements [Compactor]. bbolt leaves old values in its free pages, so a new file takes this one's place.
func (f *File) Compact() error {
	draft := f.path + ".new"
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	fresh, err := bbolt.Open(draft, 0o600, &bbolt.Options{Timeout: lockTimeout})
	if err != nil {
		return err
	}
	if err = bbolt.Compact(fresh, f.db, 0); err == nil {
		err = os.Rename(draft, f.path)
	}
	if err != nil {
		return errors.Join(err, fresh.Close(), os.Remove(draft))
	}
	old := f.db
	f.db = fresh
	return errors.Join(syncDir(filepath.Dir(f.path)), old.Close())
}

// Close closes the file.
func (f *File) Close() error { return f.db.Close() }
