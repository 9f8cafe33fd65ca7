package reads

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Limits on a page.
const (
	DefaultPageItems = 1000
	MaxPageItems     = 10_000
	// pageBytes is the size at which a page ends. Its last item may take it over.
	pageBytes = 4 << 20
)

// A page that outlasted its asker's wait would be asked for again for ever. So one that translates ops has only a share of that wait.
const (
	// changesShare is small, since a stream goes on by itself, and its reader hears nothing until a page is whole.
	changesShare = 40
	historyShare = 4
)

// timer returns a function that reports whether a page has used one part in so many of the asker's wait.
func (s *scene) timer(share time.Duration) (late func() bool) {
	began := time.Now()
	return func() bool { return s.Wait > 0 && time.Since(began) > s.Wait/share }
}

// A pageRoom is the room left in a page.
type pageRoom struct {
	items, bytes int
	scene        *scene // nil for a read that loads no records
	took         bool
}

func (q *Question) budget() pageRoom {
	if q.Limit <= 0 {
		return pageRoom{items: DefaultPageItems, bytes: pageBytes}
	}
	return pageRoom{items: min(q.Limit, MaxPageItems), bytes: pageBytes}
}

// budget begins a list of the page, whose work is counted afresh.
func (s *scene) budget() pageRoom {
	room := s.Question.budget()
	room.scene, s.worked, s.shown = s, 0, 0
	return room
}

func (r *pageRoom) full() bool { return r.items <= 0 || r.bytes <= 0 }

// spent reports whether the page must end, for its size or for its cost. It always has room for one item.
func (r *pageRoom) spent() bool {
	s := r.scene
	return r.full() || s != nil && (s.stopped != nil || r.took && s.worked+s.swept > pageWork)
}

// take counts one item of roughly this size.
func (r *pageRoom) take(bytes int) {
	r.items, r.took = r.items-1, true
	r.grow(bytes)
}

// grow counts a part of an item.
func (r *pageRoom) grow(bytes int) {
	if r.bytes -= bytes; r.scene != nil {
		r.scene.use(2 * bytes) // the item, and the answer that it is copied into
	}
}

// weigh returns roughly the size of a value as JSON.
func weigh(v any) int {
	size := 8
	switch v := v.(type) {
	case string:
		size += len(v)
	case []any:
		for _, item := range v {
			size += weigh(item)
		}
	case map[string]any:
		for key, item := range v {
			size += len(key) + weigh(item)
		}
	}
	return size
}

func weighOps(ops []lens.NamedOp) (size int) {
	for i := range ops {
		size += value.ItemWeight + len(ops[i].ID) + weigh(ops[i].Set)
	}
	return size
}
