package reads

import (
	"github.com/shapeshift-sync/shapeshift/next/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/next/model/lens"
)

// A composite has no index of its ids, so a page of one reads all of its sources in the space.

func (s *scene) row() (lens.Row, *model.Problem) {
	row, ok := s.t.Row(s.Version, s.Collection, s.ID, s)
	if !ok {
		return row, s.noRecord(nil)
	}
	return row, nil
}

func (s *scene) deletedRow() (lens.Row, *model.Problem) {
	row, ok := s.t.DeletedRow(s.Version, s.Collection, s.ID, s)
	if !ok {
		return row, model.NoRecord.With("%s %.80q is not among those that are deleted", s.Collection, s.ID)
	}
	return row, nil
}

func (s *scene) compositeRecord() ([]lens.Untranslated, *model.Problem) {
	find := s.row
	if s.Deleted {
		find = s.deletedRow
	}
	row, problem := find()
	if problem == nil {
		s.write(row.Document)
	}
	return row.Untranslated, problem
}

func (s *scene) compositeRecords(page model.Records, room *pageRoom) model.Records {
	last, rowsAfter := "", s.t.RowsAfter
	if s.Deleted {
		rowsAfter = s.t.DeletedRowsAfter
	}
	for after, again := &s.AfterKey, false; after != nil; again = true {
		if again && len(*after) <= maxKeyBytes { // a search may have found nothing so far, so the page may be empty
			page.Next = after
			break
		}
		var rows []lens.Row
		rows, after = rowsAfter(s.Version, s.Collection, *after, 2*pageBytes, s)
		for _, row := range rows {
			shown := s.matches(row.Document)
			if last != "" && (again || shown && room.full()) {
				if page.Next = keyBetween(last, row.ID); page.Next != nil {
					return page
				}
			}
			if last = row.ID; shown {
				room.take(s.write(row.Document))
			}
			if shown && len(row.Untranslated) > 0 {
				page.Untranslated[row.ID] = row.Untranslated
			}
		}
	}
	return page
}

// maxKeyBytes is the longest key at which a page may end. The id of an entity can be far too long for a URL.
const maxKeyBytes = 2 << 10

// keyBetween returns a key that is not before last, and is before next. It returns nil if it finds no short one.
func keyBetween(last, next string) *string {
	if len(last) <= maxKeyBytes {
		return &last
	}
	for end := range next[:min(len(next), maxKeyBytes)] {
		if next[:end] > last {
			return new(next[:end])
		}
	}
	return nil
}
