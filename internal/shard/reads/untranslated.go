package reads

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// searchRecords is how many records one page of a search looks at, whatever it finds.
const searchRecords = 20_000

// Untranslated finds the records, and the items of lists, in which a lens fails for the reader, and the items that no list has.
// AfterKey is "collection/id". A page may be empty, and still have a next.
var Untranslated = define("untranslated", func(s *scene) (model.UntranslatedRecords, *model.Problem) {
	page := model.UntranslatedRecords{Records: []model.UntranslatedRecord{}}
	tables := s.t.Catalog().Version(s.Version).Tables
	name, after, _ := strings.Cut(s.AfterKey, "/")
	first := slices.IndexFunc(tables, func(t schema.Table) bool { return name == "" || t.Name == name })
	if first < 0 && name != "" {
		return page, model.BadRequest.With("after must be the next of an earlier page")
	}
	room, looked := s.budget(), 0
	for _, table := range tables[max(first, 0):] {
		for id, record := range s.Scan(table.Slot, after) {
			if looked++; room.spent() || looked > searchRecords || looked > 1 && s.worked > pageWork {
				page.Next = new(table.Name + "/" + after)
				return page, nil
			}
			after = id
			_, fields := s.t.View(s.Version, table.Identity(), id, record, s.View)
			if s.isOrphan(&table, record) {
				fields = []lens.Untranslated{{Field: "parent", Written: []lens.NamedWrite{}}}
				if link := record.Last(table.Link.Slot); link != nil {
					fields[0].Written = append(fields[0].Written, s.t.NameWrite(&link.Stamp, link.Set))
				}
			} else if len(fields) == 0 || !s.t.Visible(s.Version, table.Identity(), id, record, s) {
				continue
			}
			size := 0
			for _, field := range fields {
				for _, write := range field.Written {
					size += weigh(write.Value)
				}
			}
			room.take(size)
			page.Records = append(page.Records, model.UntranslatedRecord{Collection: table.Name, ID: id, Fields: fields})
		}
		after = ""
	}
	return page, nil
})

// isOrphan reports whether an item of a list has no parent. A version that shows the list as a collection can leave it so.
func (s *scene) isOrphan(table *schema.Table, record *lens.Record) bool {
	return table.List != nil && record.IsLive() && !s.Record(table.Link.Table, record.Text(table.Link.Slot)).Exists()
}
