package reads

import (
	"iter"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A small edit can be costly to read. Suppose that a record has a 1 MB address, and that one edit sets
// its city 4,096 times: at a version with only the address, each of those ops is 1 MB. So a read counts
// the bytes of the records that it loads or folds, as well as what it writes, and is charged for both.
const (
	// pageWork is the count at which a page ends.
	pageWork = 16 << 20
	// Past either of these, the remaining ops of an edit are named, but their values are omitted.
	editWork  = 2 * pageWork
	editShown = 3 * pageBytes
	// maxWork is the count at which a read fails. Only a record far over its quota gets there.
	maxWork = 4 * pageWork
	// maxAnswerBytes keeps an answer within what one node may send another. JSON can take six bytes for one that is stored.
	maxAnswerBytes = 7 * pageWork
	// maxReswept bounds what one read may load over and over. It is some seconds of work.
	maxReswept = 100 * pageWork
)

// work counts bytes of records that the read has loaded or is about to fold.
func (s *scene) work(bytes int) {
	if s.worked += bytes; s.worked > maxWork && s.stopped == nil {
		s.stopped = model.TooLarge.With("a record takes more than %d MiB with its lists: delete some of its items", maxWork>>20)
	}
	s.use(bytes)
}

// fit stops the read if an answer of this size is too large to send.
func (s *scene) fit(bytes int) {
	if bytes > maxAnswerBytes && s.stopped == nil {
		s.stopped = model.TooLarge.With("a record takes more than %d MiB as JSON: delete some of its items", maxAnswerBytes>>20)
	}
}

// tooLarge reports whether the read has stopped because of the size of what it met.
func (s *scene) tooLarge() bool { return s.stopped != nil && s.stopped.Code == model.TooLarge.Code }

// use charges memory to the asker, and stops the read if there is none to spare.
func (s *scene) use(bytes int) {
	reused := min(bytes, s.spare)
	if s.spare -= reused; s.stopped == nil {
		if err := s.reader.Use(bytes - reused); err != nil {
			s.stopped = model.RateLimited.With("%v", err)
		}
	}
}

// omitting reports whether the rest of the present edit must go without its values.
func (s *scene) omitting() bool {
	return s.worked > editWork || s.shown > editShown || s.stopped != nil
}

// Record is that of the view, and counts as work.
func (s *scene) Record(table schema.Slot, id string) *lens.Record {
	key := lens.Key{Table: table, ID: id}
	record := s.withoutErased(s.shownOf(key, s.then(key, s.View.Record(table, id))))
	s.work(record.Weight())
	return record
}

// Children is that of the view, and counts as work. It ends early if the read has stopped.
func (s *scene) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	return s.counted(table, s.childrenThen(table, link, parent))
}

// Scan is that of the view, and counts as work. It ends early if the read has stopped.
func (s *scene) Scan(table schema.Slot, after string) iter.Seq2[string, *lens.Record] {
	return s.counted(table, s.allThen(table, s.View.Scan(table, after)))
}

// A sweeping is what a scene knows of its passes over the sources of composites.
type sweeping struct {
	passes  map[schema.Slot]int // over each table
	swept   int                 // bytes of records that they have loaded, and let go of
	reswept int                 // those of them that were loaded by a table's third pass, or a later one
	spare   int                 // bytes that were charged for those, and can be used again
	kept    int                 // the most bytes that one has held in rows
}

// errLong ends a read that may well outlast an ordinary wait. See [Question.Patient].
var errLong = model.Unavailable.With("the collection is made from many records, and takes long to read")

// Sweep makes s a [lens.Sweeper]. It holds one record at a time, so a table may be of any size.
// One pass for its rows and one for its references are all that a page needs. An edit may need them for each op.
func (s *scene) Sweep(table schema.Slot) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		if s.passes == nil {
			s.passes = map[schema.Slot]int{}
		}
		s.passes[table]++
		before, again := s.worked, s.passes[table] > 2
		for id, record := range s.counted(table, s.allThen(table, s.View.Scan(table, ""))) {
			more := yield(id, record)
			s.letGo(s.worked-before, again)
			if !more {
				return
			}
		}
	}
}

// letGo notes that a pass has finished with some bytes of records.
func (s *scene) letGo(bytes int, again bool) {
	if s.worked, s.swept, s.spare = s.worked-bytes, s.swept+bytes, s.spare+bytes; again {
		s.reswept += bytes
	}
	switch {
	case s.stopped != nil:
	case s.swept > maxWork && !s.Patient:
		s.stopped = errLong
	case s.reswept > maxReswept:
		s.stopped = model.TooLarge.With("each op must search all that its collection is made from, which is a lot in this space: send fewer in one edit")
	}
}

// Keeping makes s a [lens.Sweeper].
func (s *scene) Keeping(bytes int) {
	if bytes > maxAnswerBytes && s.stopped == nil {
		s.stopped = model.TooLarge.With("the records that were asked for take more than %d MiB", maxAnswerBytes>>20)
	}
	s.use(max(bytes-s.kept, 0))
	s.kept = max(s.kept, bytes)
}

func (s *scene) counted(table schema.Slot, records iter.Seq2[string, *lens.Record]) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		for id, record := range records {
			if record.IsLive() || s.Deleted { // of any other, only the status is used
				s.work(record.Weight())
			}
			record = s.shownOf(lens.Key{Table: table, ID: id}, record)
			if s.stopped != nil || record != nil && !yield(id, s.withoutErased(record)) {
				return
			}
		}
	}
}

// withoutErased drops the cells of erased fields, which a replica may have yet to rewrite. So views change with the
// catalog's entry, and a copy that is made again because of that entry never holds the values.
func (s *scene) withoutErased(record *lens.Record) *lens.Record {
	for _, slot := range s.t.Catalog().Erased() {
		if record != nil {
			record.EraseSlot(slot)
		}
	}
	if record != nil {
		(&lens.Redactor{Fields: s.t.Catalog().ErasedItemFields()}).Record(record)
	}
	return record
}
