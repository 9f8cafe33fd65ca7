package reads

import (
	"iter"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Imported reads the records IDs of Collection as the writes of imports alone would leave them.
var Imported = define("imported", func(s *scene) (model.Imported, *model.Problem) {
	s.noteMove()
	answer, space := model.Imported{Records: map[string]model.ImportedRecord{}}, &importedSpace{scene: s}
	if s.table == nil {
		space.addRows(answer.Records)
		return answer, nil
	} else if len(s.IDs) == 0 {
		answer.Gone = s.countGone()
	}
	for _, id := range s.IDs {
		space.hasMetOthers = false
		imported, present := space.Record(s.table.Slot, id), s.Record(s.table.Slot, id)
		values := s.t.Contents(s.Version, s.table.Identity(), id, imported, space)
		if !space.hasMetOthers {
			continue
		}
		s.use(weigh(values))
		hasMoved := s.table.Link != nil && imported != nil && imported.Text(s.table.Link.Slot) != present.Text(s.table.Link.Slot)
		answer.Records[id] = model.ImportedRecord{Values: values, Displaced: hasMoved || present.Deleted() && !imported.Deleted()}
	}
	return answer, nil
})

// countGone counts the records with made ids that have moved away or been erased.
func (s *scene) countGone() (count int) {
	for key := range seat.After(s.View, lens.Key{Table: s.table.Slot, ID: strings.Repeat("\x00", 2*model.MarkDigits)}) { // seats sort by length first
		if key.Table != s.table.Slot || len(key.ID) != 2*model.MarkDigits {
			break
		} else if model.IsMadeID(key.ID) && !s.View.Record(key.Table, key.ID).Exists() {
			count++
		}
	}
	return count
}

// An importedSpace has the records of a scene as imports alone would leave them.
type importedSpace struct {
	scene *scene
	// hasMetOthers is set when a record is read to which somebody else has written.
	hasMetOthers bool
}

// addRows adds the rows of a composite.
func (i *importedSpace) addRows(records map[string]model.ImportedRecord) {
	s := i.scene
	rows, _ := s.t.RowsAmong(s.Version, s.Collection, s.IDs, i)
	if !i.hasMetOthers {
		return
	}
	for _, id := range s.IDs {
		records[id] = model.ImportedRecord{}
	}
	for _, row := range rows {
		s.use(weigh(row.Document))
		records[row.ID] = model.ImportedRecord{Values: row.Document}
	}
}

func (i *importedSpace) Record(table schema.Slot, id string) *lens.Record {
	whole := i.scene.Whole(lens.Key{Table: table, ID: id})
	imported, isAll := resolve.Imported(i.scene.t, table, whole)
	i.hasMetOthers = i.hasMetOthers || !isAll
	i.scene.work(imported.Weight())
	return i.scene.withoutErased(imported)
}

// Children lacks the records that somebody has given to another parent. Those are displaced.
func (i *importedSpace) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	return i.each(table, i.scene.Children(table, link, parent))
}

func (i *importedSpace) Scan(table schema.Slot, after string) iter.Seq2[string, *lens.Record] {
	return i.each(table, i.scene.Scan(table, after))
}

func (i *importedSpace) Sweep(table schema.Slot) iter.Seq2[string, *lens.Record] {
	return i.each(table, i.scene.Sweep(table))
}

func (i *importedSpace) Keeping(bytes int) { i.scene.Keeping(bytes) }

func (i *importedSpace) each(table schema.Slot, present iter.Seq2[string, *lens.Record]) iter.Seq2[string, *lens.Record] {
	return func(yield func(string, *lens.Record) bool) {
		for id := range present {
			if imported := i.Record(table, id); imported != nil && !yield(id, imported) {
				return
			}
		}
	}
}
