package reads

import (
	"github.com/shapeshift-sync/shapeshift/internal/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/space"
	"github.com/shapeshift-sync/shapeshift/lens"
)

// Found is a record, and the fields of it on which a lens failed.
type Found struct {
	Document     model.Document
	Untranslated []lens.Untranslated
}

// Record reads the record ID of Collection.
var Record = define("record", func(s *scene) (found Found, _ *model.Problem) {
	record := s.Record(s.table.Slot, s.ID)
	if found.Document, found.Untranslated = s.document(s.ID, record); found.Document != nil {
		return found, nil
	}
	return found, s.noRecord(record)
})

func (s *scene) document(id string, record *lens.Record) (model.Document, []lens.Untranslated) {
	return s.t.Document(s.Version, s.table.Slot, id, record, s.View)
}

func (s *scene) noRecord(record *lens.Record) *model.Problem {
	why := "is hidden with its parent"
	switch record.Status() {
	case lens.Missing:
		why = "does not exist"
	case lens.Deleted:
		why = "is deleted"
	}
	return model.NoRecord.With("%s %.80q %s", s.Collection, s.ID, why)
}

// Records reads the records of Collection whose ids follow AfterKey.
var Records = define("records", func(s *scene) (model.Records, *model.Problem) {
	page := model.Records{Records: []model.Document{}, Untranslated: map[string][]lens.Untranslated{}}
	room, last := s.budget(), ""
	for id, record := range s.Scan(s.table.Slot, s.AfterKey) {
		document, untranslated := s.document(id, record)
		if document == nil {
			continue
		}
		if room.spent() {
			page.Next = &last
			break
		}
		room.take(weigh(document))
		page.Records, last = append(page.Records, document), id
		if len(untranslated) > 0 {
			page.Untranslated[id] = untranslated
		}
	}
	return page, nil
})

// Spaces lists the spaces of a shard whose names follow AfterKey.
var Spaces = space.Read[Question, model.Spaces]{Name: "spaces", Run: listSpaces}

func listSpaces(r *space.Reader, q Question) (page model.Spaces, _ error) {
	room := q.budget()
	for name := range r.Spaces(q.AfterKey) {
		if room.spent() {
			page.Next = &page.Spaces[len(page.Spaces)-1].Name
			break
		}
		room.take(len(name))
		v := r.Space(name)
		page.Spaces = append(page.Spaces, model.Space{Name: name, Head: v.Head(), Floor: v.Floor(), Records: v.Count()})
	}
	return page, nil
}
