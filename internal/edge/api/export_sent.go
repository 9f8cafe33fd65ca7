package api

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// sentInMemory is how many bytes of hashes an export holds before it moves them to a temporary file.
	sentInMemory = 32 << 20
	idHashBytes  = 8
)

// A shelf is the records of one space that share their ids: those of one collection, or of all sides of a partition.
type shelf struct{ space, collection string }

// sentIDs remembers which records an export has sent, by a hash of each id. The caller must close it.
type sentIDs struct {
	limit   int    // see sentInMemory
	dir     string // for the file
	pages   map[shelf][]sentPage
	file    *os.File
	spilled int64  // how many bytes of hashes are in the file
	latest  []byte // the rest of them
}

// A sentPage has the range of some ids, and where their hashes are.
type sentPage struct {
	first, last string
	from, to    int64
}

func appendIDHash(b []byte, id string) []byte {
	return binary.BigEndian.AppendUint64(b, xxh3.HashString(id))
}

func (s *sentIDs) add(to shelf, ids []string) (err error) {
	if len(ids) == 0 {
		return nil
	}
	from := s.spilled + int64(len(s.latest))
	s.pages[to] = append(s.pages[to], sentPage{slices.Min(ids), slices.Max(ids), from, from + int64(len(ids)*idHashBytes)})
	for _, id := range ids {
		s.latest = appendIDHash(s.latest, id)
	}
	if len(s.latest) < s.limit {
		return nil
	} else if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "export-"); err != nil {
			return err
		}
		_ = os.Remove(s.file.Name()) // so that a crash leaves nothing, where the system allows it
	}
	_, err = s.file.Write(s.latest)
	s.spilled, s.latest = s.spilled+int64(len(s.latest)), s.latest[:0]
	return err
}

func (s *sentIDs) has(on shelf, id string) (bool, error) {
	count, err := s.count(on, id)
	return count > 0, err
}

func (s *sentIDs) count(on shelf, id string) (count int, _ error) {
	sought := appendIDHash(nil, id)
	for _, page := range s.pages[on] {
		if id < page.first || id > page.last {
			continue
		}
		hashes := make([]byte, page.to-page.from)
		if page.from >= s.spilled {
			copy(hashes, s.latest[page.from-s.spilled:])
		} else if _, err := s.file.ReadAt(hashes, page.from); err != nil {
			return 0, err
		}
		for hash := range slices.Chunk(hashes, idHashBytes) {
			if bytes.Equal(hash, sought) {
				count++
			}
		}
	}
	return count, nil
}

func (s *sentIDs) close() {
	if s.file != nil { // nothing in it is needed any more
		_ = s.file.Close()
		_ = os.Remove(s.file.Name())
	}
}
