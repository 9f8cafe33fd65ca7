package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An edit is decided as a whole, while its space waits. Each op reads the whole of a value that it merges with, however small its change.
const (
	// maxRereadBytes bounds the values that the ops of one edit read again, after an earlier op has.
	maxRereadBytes = 8 << 20
	// These are about how much quicker a text is to read than an array, a map or JSON of its size, by its words and whole.
	wordsDiscount, textDiscount = 8, 128
)

var errRereads = &Error{TooLarge, "too many of the edit's ops change the same large values; send them as several edits"}

// Rereads counts the values that one edit reads again. Its zero value is ready.
type Rereads struct {
	isRead map[fieldOf]bool
	bytes  int
}

type fieldOf struct {
	record Key
	first  schema.Slot
}

// Add notes that an op has read the field of a slot, in a record with some cells. byWords says that it merges as text.
func (r *Rereads) Add(record Key, s *Slot, cells []Cell, byWords bool) {
	field, largest := s.Field(), 0
	if key := (fieldOf{record, field[0].ID}); !r.isRead[key] {
		if r.isRead == nil {
			r.isRead = map[fieldOf]bool{}
		}
		r.isRead[key] = true
		return
	}
	for i := range cells {
		for set := range cells[i].All {
			size := len(set.Value)
			if isText := set.Value.Tag() == value.TagString; isText && byWords {
				size /= wordsDiscount
			} else if isText {
				size /= textDiscount
			}
			if size > largest && hasSlot(field, set.Slot) {
				largest = size
			}
		}
	}
	r.bytes += largest
}

func hasSlot(slots []*Slot, id schema.Slot) bool {
	return slices.ContainsFunc(slots, func(s *Slot) bool { return s.ID == id })
}

// Err returns the rejection of an edit that has read too much again, or nil.
func (r *Rereads) Err() *Error {
	if r.bytes > maxRereadBytes {
		return errRereads
	}
	return nil
}
