package client

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"go.etcd.io/bbolt"
)

// lockTimeout is how long OpenFile waits for another process to let go of the file.
const lockTimeout = time.Second

// maxLockTries is how many files it waits for in turn.
const maxLockTries = 5

// The pages have a bucket of their own, so that the rest can be read and counted without them.
var bucket, pagesBucket = []byte("shapeshift"), []byte("pages")

// File is storage in one bbolt file, which is locked while it is open.
type File struct {
	db   *bbolt.DB
	path string
	// lacksCommit says that bbolt may have gone back by one commit, which it does without a word if that one's header is damaged.
	lacksCommit bool
	// isCutShort says that the file was shorter than its header claims, and so bbolt's map of it may be too.
	isCutShort bool
	pageFinder
}

// OpenFile opens the file at path, or creates it.
func OpenFile(path string) (*File, error) {
	f := &File{path: path}
	if err := catchingDamage(f.open); err != nil {
		if f.db != nil {
			err = errors.Join(err, f.db.Close())
		}
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return f, nil
}

func (f *File) open() error {
	file, err := f.lock()
	if err != nil {
		return err
	}
	// Compact must find the same file, whatever the working directory is by then.
	if f.path, err = filepath.Abs(f.path); err != nil {
		return err
	} else if f.path, err = filepath.EvalSymlinks(f.path); err != nil {
		return err
	}
	f.pageFinder = pageFinder{file: file}
	f.lacksCommit = !isSoundHeader(file, 0) || !isSoundHeader(file, f.db.Info().PageSize)
	measure := func(tx *bbolt.Tx) error {
		info, err := file.Stat()
		f.isCutShort = err != nil || info.Size() < tx.Size()
		return nil
	}
	return errors.Join(f.db.View(measure), syncDir(filepath.Dir(f.path)))
}

// lock opens the database. While it waits, the process that has it may put another file in its place, so it may have to begin again.
func (f *File) lock() (file *os.File, err error) {
	open := func(path string, flag int, mode os.FileMode) (_ *os.File, err error) {
		if file, err = os.OpenFile(path, flag, mode); err == nil {
			emptyIfUnfinished(file)
		}
		return file, err
	}
	for range maxLockTries {
		if f.db, err = bbolt.Open(f.path, 0o600, &bbolt.Options{Timeout: lockTimeout, OpenFile: open}); err != nil {
			return nil, err
		}
		locked, lockedErr := file.Stat()
		named, namedErr := os.Stat(f.path)
		if err = errors.Join(lockedErr, namedErr); err != nil || os.SameFile(locked, named) {
			return file, err
		} else if err = f.db.Close(); err != nil {
			return nil, err
		}
	}
	return nil, errors.New("another process has it open")
}

// isSoundHeader checks one of bbolt's two meta pages.
func isSoundHeader(file *os.File, offset int) bool {
	const start, end = 16, 72
	page, sum := make([]byte, end+8), fnv.New64a()
	_, err := file.ReadAt(page, int64(offset))
	sum.Write(page[start:end])
	return err == nil && sum.Sum64() == binary.NativeEndian.Uint64(page[end:])
}

// catchingDamage makes an error of the panic or the fault with which bbolt meets a damaged page.
func catchingDamage(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, cause)
		}
	}()
	return use()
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
	values, err := f.LoadUnpaged()
	read := func(tx *bbolt.Tx) error {
		if b := tx.Bucket(pagesBucket); b != nil {
			for key, value := range entries(b) {
				values[string(key)] = bytes.Clone(value)
			}
		}
		return nil
	}
	return values, errors.Join(err, catchingDamage(func() error { return f.db.View(read) }))
}

// LoadUnpaged implements [Pager]. If the file has lost some values, it adds a key that the client takes for damage.
func (f *File) LoadUnpaged() (map[string][]byte, error) {
	values, isWhole := map[string][]byte{}, !f.lacksCommit
	read := func(tx *bbolt.Tx) error {
		b := tx.Bucket(bucket)
		if b == nil && tx.ID() > 1 { // a new file has had no commit
			return ErrDamaged
		} else if b == nil {
			return nil
		}
		for key, value := range entries(b) {
			values[string(key)], isWhole = bytes.Clone(value), isWhole && b.Get(key) != nil
		}
		f.unmap(tx)
		isWhole = isWhole && (b.Sequence() == 0 || b.Sequence() == uint64(len(values)))
		return nil
	}
	err := catchingDamage(func() error { return f.db.View(read) })
	if !isWhole {
		values[kindLost] = []byte{}
	}
	return values, err
}

// Commit implements [Storage]. The bucket's sequence counts its keys, or is 0 if they have yet to be counted.
func (f *File) Commit(writes map[string][]byte) error {
	_, repairs := writes[kindLost]
	if repairs { // a key that is out of its place cannot be deleted
		if err := f.Compact(); err != nil {
			return err
		}
	}
	write := func(tx *bbolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(bucket)
		if err != nil {
			return err
		}
		count := b.Sequence()
		if repairs || count == 0 {
			count = 0
			for range entries(b) {
				count++
			}
		}
		// Out of order, bbolt takes quadratic time over a large transaction.
		for _, key := range slices.Sorted(maps.Keys(writes)) {
			if strings.HasPrefix(key, PagePrefix) {
				f.places = nil
				if err := writePage(tx, key, writes[key]); err != nil {
					return err
				}
				continue
			} else if b.Get([]byte(key)) != nil {
				count--
			}
			if value := writes[key]; value == nil {
				err = b.Delete([]byte(key))
			} else {
				err, count = b.Put([]byte(key), value), count+1
			}
			if err != nil {
				return err
			}
		}
		if len(writes) >= unmapAfter {
			f.unmap(tx)
		}
		return b.SetSequence(count)
	}
	update := func() error { return f.db.Update(write) }
	err := catchingDamage(update)
	if errors.Is(err, ErrDamaged) && f.Compact() == nil { // the new file lacks the bad block
		err = catchingDamage(update)
	}
	f.dropMap()
	f.lacksCommit = f.lacksCommit && (err != nil || !repairs)
	return err
}

func entries(b *bbolt.Bucket) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		cursor := b.Cursor()
		for key, value := cursor.First(); key != nil && yield(key, value); {
			key, value = cursor.Next()
		}
	}
}

// Close closes the file.
func (f *File) Close() error { return f.db.Close() }
