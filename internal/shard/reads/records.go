package reads

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/cases"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Record reads the record ID of Collection, as one line. The body is the fields on which a lens failed.
var Record = define("record", (*scene).record)

func (s *scene) record() ([]lens.Untranslated, *model.Problem) {
	s.noteMove()
	if s.table == nil {
		return s.compositeRecord()
	}
	record := s.Record(s.table.Slot, s.ID)
	document, untranslated := s.document(s.ID, record)
	if document == nil {
		return nil, s.noRecord(record)
	}
	s.use(weigh(document))
	if s.stopped == nil {
		s.write(document)
		s.noteEntries(s.ID)
	}
	return untranslated, nil
}

func (s *scene) document(id string, record *lens.Record) (model.Document, []lens.Untranslated) {
	if s.Deleted {
		return s.t.DeletedDocument(s.Version, s.table.Identity(), id, record, s)
	}
	return s.t.Document(s.Version, s.table.Identity(), id, record, s)
}

// noRecord says why the reader does not see the record ID, which may be nil.
func (s *scene) noRecord(record *lens.Record) *model.Problem {
	why := "is hidden with its parent"
	switch {
	case !record.Exists():
		return s.missingRecord()
	case record.Deleted():
		why = "is deleted"
	case s.Deleted:
		why = "is not deleted"
	case len(s.t.Catalog().Conditions(s.t.Catalog().Version(s.Version), s.table)) > 0:
		why = "does not meet the collection's condition, or " + why
	}
	return model.NoRecord.With("%s %.80q %s", s.Collection, s.ID, why)
}

func (s *scene) missingRecord() *model.Problem {
	var owner seat.Seat
	if s.table != nil {
		owner, _ = seat.Read(s.View, lens.Key{Table: s.table.Slot, ID: s.ID}).Owner()
	}
	switch {
	case owner.Erased:
		return model.NoRecord.With("%s %.80q has been erased", s.Collection, s.ID)
	case owner.IsHere():
		return model.NoRecord.With("%s %.80q does not exist", s.Collection, s.ID)
	}
	problem := model.NoRecord.With("%s %.80q has moved to %s", s.Collection, s.ID, owner.Pointer)
	problem.MovedTo = owner.Pointer
	return problem
}

// Records reads the records of Collection whose ids follow AfterKey, as lines. The body is the rest
// of the page.
var Records = define("records", func(s *scene) (model.Records, *model.Problem) {
	s.noteMove()
	return s.records(new(s.budget())), nil
})

func (s *scene) records(room *pageRoom) model.Records {
	page := model.Records{Records: []model.Document{}, Untranslated: map[string][]lens.Untranslated{}}
	if s.table == nil {
		return s.compositeRecords(page, room)
	}
	last := ""
	for id, record := range s.Scan(s.table.Slot, s.AfterKey) {
		if !record.IsLive() && !s.Deleted {
			continue
		}
		if s.worked > pageWork && last != "" { // hidden records may have done that, so the page may be empty
			page.Next = &last
			break
		}
		document, untranslated := s.document(id, record)
		if document != nil && room.full() && last != "" {
			page.Next = &last
			break
		}
		written, shown := len(s.lines), document != nil && s.stopped == nil && s.matches(document)
		if shown {
			room.take(s.write(document))
		}
		if s.tooLarge() && last == "" {
			s.oversized = id
			break
		} else if s.tooLarge() { // it may fit in a page of its own
			s.lines, s.stopped, page.Next = s.lines[:written], nil, &last
			break
		}
		if shown {
			s.noteEntries(id)
		}
		if last = id; shown && len(untranslated) > 0 {
			page.Untranslated[id] = untranslated
		}
	}
	return page
}

// Known reads which of IDs a record of Collection has taken, even one that is deleted, hidden or erased, or has moved away.
var Known = define("known", func(s *scene) (model.IDs, *model.Problem) {
	tables, rows := []*schema.Table{s.table}, map[string]bool{}
	if s.table == nil {
		tables = s.t.Catalog().Version(s.Version).Sources(s.Collection)
		among, shared := s.t.RowsAmong(s.Version, s.Collection, s.IDs, s)
		for _, id := range shared {
			rows[id] = true
		}
		for _, row := range among {
			rows[row.ID] = s.View.Record(row.Table.Slot, row.Record) != nil // an entity may be only implied
		}
	}
	known := model.IDs{IDs: []string{}}
	for _, id := range s.IDs {
		if rows[id] || slices.ContainsFunc(tables, func(table *schema.Table) bool {
			if table.Source != nil && table.Source.Kind == schema.Items {
				return false // its ids are those of the records that hold the arrays
			}
			_, isOwned := seat.Read(s.View, lens.Key{Table: table.Slot, ID: id}).Owner()
			return isOwned || s.Record(table.Slot, id) != nil
		}) {
			known.IDs = append(known.IDs, id)
		}
	}
	for _, mark := range slices.Compact(slices.Sorted(slices.Values(s.Marks))) {
		if id := erase.ImportedItem(s.View, mark); id != "" {
			known.IDs = append(known.IDs, id)
		}
		for _, table := range tables {
			for key := range seat.After(s.View, lens.Key{Table: table.Slot, ID: mark + strings.Repeat("\x00", len(mark))}) { // seats sort by length first
				if key.Table != table.Slot || len(key.ID) != 2*len(mark) || !strings.HasPrefix(key.ID, mark) {
					break
				}
				known.IDs = append(known.IDs, key.ID)
			}
		}
	}
	return known, nil
})

// matches reports whether a value has the text that the reader searches for. The names of fields do not count.
func (s *scene) matches(v any) bool {
	switch v := v.(type) {
	case map[string]any:
		return s.Search == "" || slices.ContainsFunc(slices.Collect(maps.Values(v)), s.matches)
	case []any:
		return slices.ContainsFunc(v, s.matches)
	case float64:
		return strings.Contains(strconv.FormatFloat(v, 'f', -1, 64), s.Search)
	}
	return v != nil && strings.Contains(cases.Fold().String(fmt.Sprint(v)), s.Search)
}
