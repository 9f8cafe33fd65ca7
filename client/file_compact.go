package client

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/bbolt"
)

// compactionBytes is how much Compact copies in one transaction.
const compactionBytes = 8 << 20

// Compact implements [Compactor]. bbolt leaves old values in its free pages, so a new file takes this one's place.
// That lacks any of the client's pages that are in bad blocks, as the client notices when it next reads one.
func (f *File) Compact() error {
	err := f.replace(func(fresh *bbolt.DB) error { return bbolt.Compact(fresh, f.db, compactionBytes) })
	if errors.Is(err, ErrDamaged) {
		return f.replace(f.salvage)
	}
	return err
}

func (f *File) replace(fill func(fresh *bbolt.DB) error) error {
	draft := f.path + ".new"
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	var file *os.File
	open := func(path string, flag int, mode os.FileMode) (_ *os.File, err error) {
		file, err = os.OpenFile(path, flag, mode)
		return file, err
	}
	fresh, err := bbolt.Open(draft, 0o600, &bbolt.Options{Timeout: lockTimeout, OpenFile: open})
	if err != nil {
		return err
	}
	if err = catchingDamage(func() error { return fill(fresh) }); err == nil {
		err = os.Rename(draft, f.path)
	}
	if err != nil {
		return errors.Join(err, fresh.Close(), os.Remove(draft))
	}
	old := f.db
	f.db, f.pageFinder = fresh, pageFinder{file: file}
	return errors.Join(syncDir(filepath.Dir(f.path)), old.Close())
}

// salvage copies all the pages that can be read, since some are unsent files. It fails unless it can copy everything else.
func (f *File) salvage(fresh *bbolt.DB) error {
	return f.db.View(func(old *bbolt.Tx) error {
		err := fresh.Update(func(tx *bbolt.Tx) error {
			from := old.Bucket(bucket)
			if from == nil {
				return ErrDamaged
			}
			to, err := tx.CreateBucket(bucket)
			if err != nil {
				return err
			}
			return errors.Join(from.ForEach(to.Put), to.SetSequence(from.Sequence()))
		})
		pages := old.Bucket(pagesBucket)
		if err != nil || pages == nil {
			return err
		}
		for keys := readableKeys(pages); err == nil && len(keys) > 0; {
			err = fresh.Update(func(tx *bbolt.Tx) (err error) {
				for size := 0; err == nil && len(keys) > 0 && size < compactionBytes; keys = keys[1:] {
					var value []byte
					if isReadable(func() { value = bytes.Clone(pages.Get([]byte(keys[0]))) }) {
						size, err = size+len(value), writePage(tx, keys[0], value)
					}
				}
				return err
			})
		}
		return err
	})
}

func isReadable(read func()) bool {
	return catchingDamage(func() error {
		read()
		return nil
	}) == nil
}

// readableKeys returns, in order, the keys of a bucket that are not in bad blocks. A cursor cannot step over such a block. So wherever
// one stops a walk, this seeks every key that branches off the last, and walks both ways from any that is new.
func readableKeys(b *bbolt.Bucket) []string {
	found, cursor, stops := map[string]bool{}, b.Cursor(), []string{PagePrefix + "~"}
	walk := func(start, step func() ([]byte, []byte)) {
		var last string
		hasEnded := isReadable(func() {
			for key, _ := start(); len(key) > 0 && len(key) <= bbolt.MaxKeySize && !found[string(key)]; key, _ = step() {
				last, found[string(key)] = string(key), true
			}
		})
		if !hasEnded && last != "" {
			stops = append(stops, last)
		}
	}
	walk(cursor.First, cursor.Next)
	walk(cursor.Last, cursor.Prev)
	for ; len(stops) > 0; stops = stops[1:] {
		for probe := range branchesOf(stops[0]) {
			seek := func() ([]byte, []byte) { return cursor.Seek(probe) }
			walk(seek, cursor.Next)
			walk(func() ([]byte, []byte) { seek(); return cursor.Prev() }, cursor.Prev)
		}
	}
	return slices.Sorted(maps.Keys(found))
}

// branchesOf yields each beginning of a key, with each byte after it.
func branchesOf(key string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i := range key {
			for next := range math.MaxUint8 + 1 {
				if !yield(append([]byte(key[:i]), byte(next))) {
					return
				}
			}
		}
	}
}
