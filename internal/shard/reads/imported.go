package reads

import (
	"iter"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Imported reads the records IDs of Collection as the writes of imports alone would leave them.
var Imported = define("imported", func(s *scene) (model.Imported, *model.Problem) {
	s.noteMove()
	answer, space := model.Imported{Records: map[string]model.ImportedRecord{}}, &importedSpace{scene: s, former: map[string][]string{}}
	if s.table == nil {
		space.addRows(answer.Records)
		answer.Unsaid, answer.FormerSpaces = space.unsaid, space.former
		return answer, nil
	} else if len(s.IDs) == 0 && s.Importer == nil {
		answer.Gone = s.countGone()
		answer.Marked, answer.AllMarked = s.findMarked()
	} else if len(s.IDs) == 0 && s.table.Link != nil {
		space.addReparented(answer.Records)
	}
	for _, id := range s.IDs {
		space.add(answer.Records, id)
		space.noteFormerSpaces(id, lens.Key{Table: s.table.Slot, ID: id})
	}
	answer.Unsaid, answer.FormerSpaces = space.unsaid, space.former
	return answer, nil
})

// add adds a record, if somebody else has written to it or moved it.
func (i *importedSpace) add(records map[string]model.ImportedRecord, id string) {
	s, key := i.scene, lens.Key{Table: i.scene.table.Slot, ID: id}
	present := s.Record(key.Table, id)
	i.bases, i.departed = map[lens.Key]resolve.Base{}, nil
	if !present.Exists() && s.Importer != nil {
		i.departed = i.leftWith(key)
	}
	i.hasMetOthers = i.departed != nil
	imported := i.Record(key.Table, id)
	record := model.ImportedRecord{Values: s.t.Contents(s.Version, s.table.Identity(), id, imported, i)}
	if i.noteUnsaid(s.table, id, id, record.Values); !i.hasMetOthers {
		return
	}
	s.use(weigh(record.Values))
	record.Displaced = i.departed != nil || present.Deleted() && !imported.Deleted()
	if link := s.table.Link; link != nil && imported != nil {
		parent := imported.Text(link.Slot)
		if record.Displaced = record.Displaced || parent != present.Text(link.Slot); record.Displaced {
			record.Parent = parent
		}
	}
	records[id] = record
}

// noteFormerSpaces notes where the record that is shown under an id has been. An erased item stays behind in a move.
func (i *importedSpace) noteFormerSpaces(id string, key lens.Key) {
	s := i.scene
	if record := s.Record(key.Table, key.ID); record != nil && s.Importer != nil {
		if spaces := s.formerSpaces(key, record); len(spaces) > 0 {
			s.use(weigh(id) + weigh(strings.Join(spaces, "")))
			i.former[id] = spaces
		}
	}
}

// leftWith returns the records that left the space together with one, as they were then, or nil if it keeps no copy of that one.
func (i *importedSpace) leftWith(key lens.Key) *lens.State {
	owner, _ := seat.Read(i.scene.View, key).Owner()
	if owner.IsHere() || move.Departed(i.scene.View, lens.Address{Key: key, Home: owner.Home}) == nil {
		return nil
	} else if i.departures[owner.Left] == nil {
		i.departures = map[uint64]*lens.State{owner.Left: move.LeftAt(i.scene.View, owner.Left)}
	}
	return i.departures[owner.Left]
}

// addReparented adds the items of a list that somebody else has taken from the parents to which imports gave them.
func (i *importedSpace) addReparented(records map[string]model.ImportedRecord) {
	s := i.scene
	consider := func(id string, item *lens.Record) {
		if link := item.Last(s.table.Link.Slot); link == nil || link.IsImport() {
			return
		} else if i.add(records, id); records[id].Parent == "" {
			delete(records, id)
		}
	}
	for id, item := range s.Scan(s.table.Slot, "") {
		consider(id, item)
	}
	for key, item := range move.DepartedRecords(s.View) {
		if s.work(item.Weight()); key.Table == s.table.Slot && item.Exists() {
			consider(strings.Clone(key.ID), item.Public())
		}
	}
	i.unsaid = nil
}

// noteUnsaid notes what the subject's rows have not said of a record whose base has some values, and of its items.
// stored is the id under which it is stored, which in a union may be another.
func (i *importedSpace) noteUnsaid(table *schema.Table, id, stored string, values map[string]any) {
	s, base := i.scene, i.bases[lens.Key{Table: table.Slot, ID: stored}]
	if s.Importer == nil || base.Record == nil {
		return
	}
	isEarlier := func(c lens.Cell) bool { return !strings.HasPrefix(c.Author, lens.SayingPrefix) }
	unsaid := model.Unsaid{Collection: table.Name, ID: id, Borrowed: base.IsBorrowed, Sure: !slices.ContainsFunc(base.Cells, isEarlier)}
	if table.Source != nil {
		unsaid.Collection = table.Collection()
	}
	present := base.Record
	if !base.IsAll {
		present = s.Record(table.Slot, stored)
		unsaid.Covered = s.covered(table, base.Record, present)
	}
	for _, f := range table.Fields {
		slot := s.t.Slot(f.Slot)
		says := func(c lens.Cell) bool { return !c.Fill && s.t.Slot(c.Slot) != nil && s.t.Slot(c.Slot).Sets(slot) }
		if v, _ := lens.LookUp(values, f.Path); v != nil && !slices.ContainsFunc(base.Cells, says) && !slices.Contains(s.t.Catalog().Erased(), f.Slot) {
			unsaid.Paths = append(unsaid.Paths, f.Path)
		} else if present != nil && slot.IsStarted() && slices.ContainsFunc(base.Cells, says) && !slices.ContainsFunc(present.Cells, says) {
			unsaid.Following = append(unsaid.Following, f.Path)
		}
	}
	if unsaid.Borrowed || unsaid.Paths != nil || unsaid.Covered != nil || unsaid.Following != nil {
		s.use(weigh(id) + weigh(strings.Join(slices.Concat(unsaid.Paths, unsaid.Covered, unsaid.Following), "")))
		i.unsaid = append(i.unsaid, unsaid)
	}
	for _, list := range s.t.Catalog().Version(s.Version).ListsOf(table) {
		shown, _ := lens.LookUp(values, list.List.Path)
		items, isArray := shown.([]any)
		if !isArray {
			items = []any{shown}
		}
		for n := 0; n < len(items) && !list.List.Scalar; n++ {
			item, _ := items[n].(map[string]any)
			itemID, _ := item["id"].(string)
			i.noteUnsaid(list, itemID, itemID, item)
		}
	}
}

// covered returns the paths of the fields that a table shows alike in a base and in its record, although they differ in another version.
// It leaves out those that merge, and those of which the table shows several parts, since the difference may lie in another part.
func (s *scene) covered(table *schema.Table, base, present *lens.Record) (paths []string) {
	for _, f := range table.Fields {
		slot := s.t.Slot(f.Slot)
		isOtherPart := func(other schema.Field) bool {
			return other.Slot != f.Slot && slices.Contains(slot.Field(), s.t.Slot(other.Slot))
		}
		if present == nil || len(slot.Field()) == 1 || slot.HasItems() || s.t.MergeRule(slot, s.Version) != "" || slices.ContainsFunc(table.Fields, isOtherPart) {
			continue
		}
		was, is := s.t.FoldField(slot, base.Cells), s.t.FoldField(slot, present.Cells)
		differs := func(form *lens.Slot) bool { return !reflect.DeepEqual(was[form.Index].Value, is[form.Index].Value) }
		if !differs(slot) && slices.ContainsFunc(slot.Field(), differs) {
			paths = append(paths, f.Path)
		}
	}
	return paths
}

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

// findMarked returns the made ids that begin with some marks, unless any id may lack its record's mark. Before release 0.5 an import left
// that out, and another version can give the same row another one. It reads no record through its lenses.
func (s *scene) findMarked() (ids []string, areAllMarked bool) {
	if len(s.Marks) == 0 {
		return nil, false
	}
	isSought := lens.SetOf(s.Marks)
	for id, record := range s.Sweep(s.table.Slot) {
		isFromMarkingRun := func(c lens.Cell) bool {
			return c.Position == record.CreatedAt() && c.Version == s.Version && strings.HasPrefix(c.Author, lens.SayingPrefix)
		}
		if !model.IsMadeID(id) || !record.Exists() {
			continue
		} else if !slices.ContainsFunc(record.Cells, isFromMarkingRun) {
			return nil, false
		} else if isSought[id[:model.MarkDigits]] {
			s.use(weigh(id))
			ids = append(ids, strings.Clone(id))
		}
	}
	return ids, true
}

// An importedSpace has the records of a scene as imports alone would leave them.
type importedSpace struct {
	scene *scene
	// hasMetOthers is set when a record is read to which somebody else has written.
	hasMetOthers bool
	// bases has those that have been read for the present record, unless it is nil.
	bases map[lens.Key]resolve.Base
	// departed is nil unless that record has left the space. departures has the last such records, by the position at which they left.
	departed   *lens.State
	departures map[uint64]*lens.State
	unsaid     []model.Unsaid
	former     map[string][]string
}

// addRows adds the rows of a composite.
func (i *importedSpace) addRows(records map[string]model.ImportedRecord) {
	s := i.scene
	rows, _ := s.t.RowsAmong(s.Version, s.Collection, s.IDs, i)
	for _, row := range rows {
		i.noteFormerSpaces(row.ID, lens.Key{Table: row.Table.Slot, ID: row.Record})
		if row.Table.Source.Kind == schema.Union {
			i.bases = map[lens.Key]resolve.Base{}
			i.Record(row.Table.Slot, row.Record)
			i.noteUnsaid(row.Table, row.ID, row.Record, row.Document)
		}
	}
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
	return i.base(lens.Key{Table: table, ID: id}).Record
}

func (i *importedSpace) base(key lens.Key) (base resolve.Base) {
	s := i.scene
	if base, isRead := i.bases[key]; isRead {
		return base
	}
	whole := s.Whole(key)
	if i.departed != nil && i.departed.Record(key.Table, key.ID) != nil {
		owner, _ := seat.Read(s.View, key).Owner()
		whole = move.Copy(s.View, lens.Address{Key: key, Home: owner.Home})
	}
	if s.Importer == nil {
		base = resolve.Imported(s.t, key.Table, whole)
	} else {
		base = resolve.ImportedBy(s.t, key.Table, whole, *s.Importer)
	}
	i.hasMetOthers = i.hasMetOthers || !base.IsAll
	s.work(base.Weight())
	if base.Record = s.withoutErased(base.Record); i.bases != nil {
		i.bases[key] = base
	}
	return base
}

// Children lacks the records that somebody has given to another parent, which are displaced, and the items that other subjects'
// imports have added since this one's first wrote to the parent.
func (i *importedSpace) Children(table, link schema.Slot, parent string) iter.Seq2[string, *lens.Record] {
	present := i.scene.Children(table, link, parent)
	if i.departed != nil {
		present = i.departed.Children(table, link, parent)
	}
	list := i.scene.t.Catalog().Version(i.scene.Version).TableBySlot(table)
	if i.scene.Importer == nil || list == nil || list.List == nil {
		return i.each(table, present)
	}
	return func(yield func(string, *lens.Record) bool) {
		above := i.base(lens.Key{Table: list.Link.Table, ID: parent})
		for id := range present {
			item := i.base(lens.Key{Table: table, ID: id})
			if item.Record == nil || item.IsBorrowed && !above.IsBorrowed && item.Born > above.Since {
				continue
			} else if !yield(id, item.Record) {
				return
			}
		}
	}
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
