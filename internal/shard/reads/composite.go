package reads

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A composite has no index of its ids, so a page of one reads all of its sources in the space.

func (s *scene) row() (lens.Row, *model.Problem) {
	row, ok := s.t.Row(s.Version, s.Collection, s.ID, s)
	if !ok {
		return row, s.noRecord(nil)
	}
	return row, nil
}

func (s *scene) compositeRecord() ([]lens.Untranslated, *model.Problem) {
	row, problem := s.row()
	if problem == nil {
		s.write(row.Document)
	}
	return row.Untranslated, problem
}

func (s *scene) compositeRecords(page model.Records, room *pageRoom) model.Records {
	rows := slices.DeleteFunc(s.t.Rows(s.Version, s.Collection, s), func(row lens.Row) bool { return row.ID <= s.AfterKey || !s.matches(row.Document) })
	for i, row := range rows {
		if i > 0 && room.full() {
			page.Next = &rows[i-1].ID
			break
		}
		room.take(s.write(row.Document))
		if len(row.Untranslated) > 0 {
			page.Untranslated[row.ID] = row.Untranslated
		}
	}
	return page
}
