package reads

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/shapeshift-sync/shapeshift/internal/api/model"
	"github.com/shapeshift-sync/shapeshift/lens"
	"github.com/shapeshift-sync/shapeshift/wire"
)

const (
	// What a node keeps of bookmarks. The oldest give way.
	maxBookmarks     = 256
	maxBookmarkBytes = 64 << 20
	// markedRecordBytes is about what a record takes in a bookmark, besides its id and its body.
	markedRecordBytes = 96
)

// A bookmark spares the next page of a feed its replay. It holds every record that the log has touched
// from its floor up to a position, as replaying would leave it.
//
// One begins empty at the floor, and each page adds the records that it
// has advanced. A record that it lacks has no op to replay, so rewinding that is as good. It is only
// ever a saving: a page that finds none replays, as do those after it.
type bookmark struct {
	at      bookmarkKey
	records map[recordKey]string // encoded, so that they keep no part of the log alive
	bytes   int
}

// A bookmarkKey names a position in one history, under the catalog that pruned the records.
type bookmarkKey struct {
	space    string
	cursor   model.Cursor
	revision uint64
}

func (s *scene) bookmarkKey(position uint64) bookmarkKey {
	return bookmarkKey{s.Space, *s.cursor(position), s.t.Catalog().Revision()}
}

// takeBookmark returns the bookmark for After, which is then the caller's alone, or nil.
func (s *scene) takeBookmark() *bookmark {
	if s.After == s.Floor() {
		return &bookmark{records: map[recordKey]string{}}
	}
	return bookmarks.take(s.bookmarkKey(s.After))
}

// leaveBookmark moves b on to a position, at which the records that a page touched now stand. A reader
// that has reached the head needs none.
func (s *scene) leaveBookmark(b *bookmark, touched map[recordKey]*past, position uint64) {
	if b == nil || position == s.Head() {
		return
	}
	var scratch []byte
	for key, p := range touched {
		if p.then.Born == 0 {
			continue // the page ended before its creation
		}
		old, known := b.records[key]
		if !known {
			b.bytes += markedRecordBytes + len(key.id)
		}
		scratch = wire.AppendRecord(scratch[:0], p.then)
		b.records[recordKey{key.table, strings.Clone(key.id)}] = string(scratch)
		b.bytes += len(scratch) - len(old)
	}
	b.at = s.bookmarkKey(position)
	bookmarks.put(b)
}

// recall returns a copy of a record, or nil if there is no bookmark or it lacks the record.
func (b *bookmark) recall(key recordKey) *lens.Record {
	if b == nil || b.records[key] == "" {
		return nil
	}
	record := new(lens.Record)
	if err := wire.DecodeRecord(b.records[key], record); err != nil {
		panic(fmt.Sprintf("a bookmark's own copy of %q: %v", key.id, err))
	}
	return record
}

// A shelf holds bookmarks, oldest first.
type shelf struct {
	mu    sync.Mutex
	all   []*bookmark
	bytes int
}

// bookmarks is the process's shelf. A key means the same at every replica.
var bookmarks shelf

func (s *shelf) take(at bookmarkKey) *bookmark {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.remove(at)
}

func (s *shelf) put(b *bookmark) {
	if b.bytes > maxBookmarkBytes {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.remove(b.at)
	s.all, s.bytes = append(s.all, b), s.bytes+b.bytes
	for len(s.all) > maxBookmarks || s.bytes > maxBookmarkBytes {
		s.remove(s.all[0].at)
	}
}

func (s *shelf) remove(at bookmarkKey) *bookmark {
	i := slices.IndexFunc(s.all, func(b *bookmark) bool { return b.at == at })
	if i < 0 {
		return nil
	}
	b := s.all[i]
	s.all, s.bytes = slices.Delete(s.all, i, i+1), s.bytes-b.bytes
	return b
}
