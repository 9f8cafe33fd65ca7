package client

import (
	"bytes"
	"os"
	"unsafe"

	"go.etcd.io/bbolt"
)

// bbolt reads through a map of its file, and all that it has touched there counts as the app's memory. To drop that and touch it again
// costs ten times as much as a plain read. So a File asks bbolt only where a page is, and remembers that.

// unmapAfter is after how many such questions the map is dropped.
const unmapAfter = 128

// A pageFinder is a part of a [File].
type pageFinder struct {
	file *os.File
	// places says where values are in the file. A write to any page may move the others.
	places    map[string]extent
	questions int
}

type extent struct {
	offset int64
	size   int
}

// Page implements [Pager].
func (f *File) Page(key string) (value []byte, err error) {
	if at, ok := f.places[key]; ok {
		value = make([]byte, at.size)
		_, err = f.file.ReadAt(value, at.offset)
		return value, err
	}
	read := func(tx *bbolt.Tx) error {
		if f.questions++; f.questions%unmapAfter == 0 {
			defer f.unmap(tx)
		}
		b := tx.Bucket(pagesBucket)
		if b == nil {
			return nil
		}
		cursor := b.Cursor()
		if found, mapped := cursor.Seek([]byte(key)); string(found) == key {
			value = bytes.Clone(mapped)
			f.notePlace(b, key, mapped)
		}
		return nil
	}
	err = catchingDamage(func() error { return f.db.View(read) })
	return value, err
}

// dropMap follows a commit, in which bbolt has read the neighbours of all that it wrote.
func (f *File) dropMap() {
	drop := func(tx *bbolt.Tx) error {
		f.unmap(tx)
		return nil
	}
	_ = catchingDamage(func() error { return f.db.View(drop) }) // it only saves memory
}

func (f *File) notePlace(b *bbolt.Bucket, key string, mapped []byte) {
	offset := int64(uintptr(unsafe.Pointer(unsafe.SliceData(mapped))) - f.db.Info().Data)
	if b.Root() == 0 || offset < 0 || offset >= b.Tx().Size() { // a small bucket is a part of the root, which every commit moves
		return
	} else if f.places == nil {
		f.places = map[string]extent{}
	}
	f.places[key] = extent{offset, len(mapped)}
}

func writePage(tx *bbolt.Tx, key string, value []byte) error {
	b, err := tx.CreateBucketIfNotExists(pagesBucket)
	if err != nil {
		return err
	} else if value == nil {
		return b.Delete([]byte(key))
	}
	return b.Put([]byte(key), value)
}
