package scratch

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"iter"
	"math"
	"sync"
	"sync/atomic"
)

const keyBytes, nonceBytes = 16, 12

// A Key seals some lists. It is safe for concurrent use.
type Key struct {
	cipher cipher.AEAD
	lists  atomic.Uint64 // how many it has sealed
}

// NewKey returns a random key. It fails only if Go has been told to forbid this use of AES.
func NewKey() (*Key, error) {
	secret := make([]byte, keyBytes)
	_, _ = rand.Read(secret) // it never fails
	block, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	gcm, err := cipher.NewGCM(block)
	return &Key{cipher: gcm}, err
}

// A List is some strings in a [File]. It takes four bytes of memory for each, and is safe for concurrent use.
type List struct {
	file   *File
	volume *volume
	key    *Key
	number uint64   // among its key's lists
	blocks []uint32 // of the volume, which hold the sealed strings end to end
	ends   []uint32 // of each sealed string
	isFree bool     // the file's lock guards it
	isRead atomic.Bool
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Write writes a list of so many strings. appendString appends the one at an index.
func (f *File) Write(key *Key, count int, appendString func(b []byte, index int) []byte) (_ *List, err error) {
	l := &List{file: f, key: key, number: key.lists.Add(1), ends: make([]uint32, count)}
	buffer, nonce := buffers.Get().(*[]byte), make([]byte, nonceBytes)
	defer buffers.Put(buffer)
	b := (*buffer)[:0]
	for i := range count {
		start := len(b)
		b = appendString(b, i)
		b = key.cipher.Seal(b[:start], l.nonce(nonce, i), b[start:], nil)
		l.ends[i] = uint32(len(b))
	}
	b = append(b, make([]byte, -len(b)&(pageBytes-1))...)
	if *buffer = b; int64(len(b)) > math.MaxUint32 {
		return nil, ErrFull
	}
	if l.volume, l.blocks, err = f.allocate(blocksFor(len(b))); err != nil {
		return nil, err
	}
	f.written.Add(int64(len(b)))
	if err := l.transfer(b, 0, l.volume.WriteAt); err != nil {
		l.Free()
		f.refuseWrites()
		return nil, err
	}
	return l, nil
}

// nonce fills in that of the string at an index. No two strings of one key have the same.
func (l *List) nonce(b []byte, index int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(b[:0], l.number), uint32(index))
}

// runs ranges over the stretches of the volume that hold so many of the list's bytes from an offset. Each has a place and a size.
func (l *List) runs(offset, bytes int) iter.Seq2[int64, int] {
	return func(yield func(int64, int) bool) {
		for end := offset + bytes; offset < end; {
			i, within := offset/blockBytes, offset%blockBytes
			place, size := int64(l.blocks[i])*blockBytes+int64(within), blockBytes-within
			for ; offset+size < end && l.blocks[i+1] == l.blocks[i]+1; i++ {
				size += blockBytes
			}
			if size = min(size, end-offset); !yield(place, size) {
				return
			}
			offset += size
		}
	}
}

// transfer reads or writes the list's bytes from an offset.
func (l *List) transfer(b []byte, offset int, call func([]byte, int64) (int, error)) error {
	for place, size := range l.runs(offset, len(b)) {
		if _, err := call(b[:size], place); err != nil {
			return err
		}
		b = b[size:]
	}
	return nil
}

// Prefetch has the kernel fetch the whole list, unless it has been asked to. The first read does so too.
// One that was written in advance may have left the kernel's cache
// by then, and to fetch all of it costs about as much as to fetch a few of its strings.
func (l *List) Prefetch() {
	if l.isRead.Load() || l.isRead.Swap(true) {
		return
	}
	for place, size := range l.runs(0, int(l.ends[len(l.ends)-1])) {
		_ = l.volume.Prefetch(place, int64(size)) // it is only advice
	}
}

// Read returns the string at an index, in memory of its own.
func (l *List) Read(index int) ([]byte, error) {
	l.Prefetch()
	start := 0
	if index > 0 {
		start = int(l.ends[index-1])
	}
	size := int(l.ends[index]) - start
	b := make([]byte, size+nonceBytes)
	sealed := b[:size]
	if err := l.transfer(sealed, start, l.volume.ReadAt); err != nil {
		return nil, err
	}
	return l.key.cipher.Open(sealed[:0], l.nonce(b[size:], index), sealed, nil)
}

// Free gives back the list's part of the file. It may be called again, and beside reads, which may then fail.
func (l *List) Free() {
	l.file.mu.Lock()
	defer l.file.mu.Unlock()
	if !l.isFree {
		l.isFree, l.volume.free = true, append(l.volume.free, l.blocks...)
	}
}
