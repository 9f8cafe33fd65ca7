package store

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
)

// A rowLog is the buffered writes to one space. They are appended as they come, and put in order only when somebody needs that.
//
// A space's memory has left the processor's caches by the time of its next edit, so to insert each row into a tree would wait for
// memory at every key that it passed. Most rows are not read until the shard writes back, and a follower's hardly ever.
type rowLog struct {
	older  Overlay
	recent []command.Row // oldest first
}

// maxRecentRows bounds the rows that a lookup goes through one by one.
const maxRecentRows = 64

func (l *rowLog) write(row command.Row) {
	if l.recent == nil {
		l.recent = make([]command.Row, 0, maxRecentRows/8)
	} else if len(l.recent) == maxRecentRows {
		l.sorted()
	}
	l.recent = append(l.recent, row)
}

// get returns the last write to a key, if there is one.
func (l *rowLog) get(key string) (command.Row, bool) {
	for _, row := range slices.Backward(l.recent) {
		if row.Key == key {
			return row, true
		}
	}
	return l.older.Get(key)
}

// sorted returns all the writes. The caller may change them.
func (l *rowLog) sorted() *Overlay {
	for _, row := range l.recent {
		l.older.Write(row)
	}
	clear(l.recent)
	l.recent = l.recent[:0]
	return &l.older
}
