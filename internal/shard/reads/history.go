package reads

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// History reads what edits after After did to the record ID of Collection, and to the items now in
// its lists. A deleted record has a history too.
var History = define("history", func(s *scene) (model.History, *model.Problem) {
	item := ""          // the id that was asked for, if it is that of an array's item
	if s.table == nil { // the history of a composite's record is that of the one in which it is stored
		row, problem := s.row()
		if problem != nil {
			var isDeleted bool
			s.Deleted = true
			if row, isDeleted = s.t.DeletedRow(s.Version, s.Collection, s.ID, s); !isDeleted {
				return model.History{}, problem
			}
		}
		if s.table, s.ID = row.Table, row.Record; row.Table.Source.Kind == schema.Items {
			item = row.ID
		}
	}
	record := s.Record(s.table.Slot, s.ID)
	if record == nil {
		return model.History{}, s.noRecord(record)
	}
	records := map[recordKey]*past{}
	s.gather(records, s.table, s.ID, record)

	page := model.History{Complete: true}
	s.worked = 0 // the same records are loaded again
	_, page.Untranslated = s.document(s.ID, record)
	for key, p := range records {
		page.Complete = page.Complete && !p.trimmed
		if p.rewind(s.Floor()); s.After == 0 {
			page.Earlier = append(page.Earlier, s.describe(key, p.then.Cells)...)
		}
	}
	arrivals, through := s.events(&page, records, item)

	// A record that has come back has brought its conflicts, so those from before it left need not be read.
	left := s.Departure(wire.Key{Table: s.table.Slot, ID: s.ID}).Left
	for _, p := range records {
		left = min(left, bornAt(p.now)-1)
	}
	page.Conflicts, through = s.conflicts(max(s.After, left), through, func(key recordKey) bool { return records[key] != nil })
	page.Rejected, through = s.rejectedEdits(through, records)
	page.Conflicts = slices.DeleteFunc(page.Conflicts, func(c lens.NamedConflict) bool { return max(c.Lost.Position, c.Won.Position) > through })
	page.History = slices.DeleteFunc(page.History, func(e model.Event) bool { return e.Position > through })
	for _, a := range arrivals {
		if a.position <= through {
			page.Earlier = append(page.Earlier, a.written...)
		}
	}
	slices.SortFunc(page.Earlier, func(a, b model.Written) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Op.Collection, b.Op.Collection),
			cmp.Compare(a.Op.ID, b.Op.ID))
	})
	if through < s.Head() {
		page.Next = s.cursor(through)
	}
	return page, nil
})

// gather adds a record to records, and the items of the lists that the reader shows in it.
func (s *scene) gather(records map[recordKey]*past, table *schema.Table, id string, record *lens.Record) {
	records[recordKey{table.Slot, id}] = s.pastOf(record)
	for _, list := range s.t.Catalog().Version(s.Version).ListsOf(table) {
		for itemID, item := range s.Children(list.Slot, list.Link.Slot, id) {
			s.gather(records, list, itemID, item)
		}
	}
}

// An arrival has the writes that a record brought from another space.
type arrival struct {
	position uint64
	written  []model.Written
}

// events gives a page the ops on records after After. It returns the arrivals among them, and the position through which it is whole.
func (s *scene) events(page *model.History, records map[recordKey]*past, item string) (arrivals []arrival, through uint64) {
	from, keys := s.Head(), []wire.Key{}
	for key, p := range records {
		from, keys = min(from, bornAt(p.now)-1), append(keys, wire.Key{Table: key.table, ID: key.id})
	}
	from = max(from, s.After, s.Floor())
	began := time.Now()
	s.replay(records, from)
	late := s.timer(historyShare, time.Since(began))

	page.History = []model.Event{}
	room := s.budget()
	var edit wire.Edit
	for at := range s.placesIn(s.LogAbout(from, keys), from) {
		for i := range at.decode(&edit).Ops {
			op := &edit.Ops[i]
			p := records[keyOf(op)]
			if p == nil || op.Kind >= lens.Forward {
				continue
			}
			if (room.spent() || room.took && late()) && at.position() > through {
				return arrivals, through
			}
			if op.Kind == lens.Arrive {
				page.Complete, arrivals = false, append(arrivals, arrival{at.position(), s.describe(keyOf(op), op.Carried.Cells)})
			}
			event := s.event(p, op, i, at, item)
			room.take(2 * (weigh(event.Written.Set) + weigh(event.Previous)))
			page.History, through = append(page.History, event), at.position()
		}
	}
	return arrivals, s.Head()
}

// event advances p by one op, and says what that did to the record, or to one item of its array.
func (s *scene) event(p *past, op *lens.Op, index int, at place, item string) model.Event {
	isWanted := func(id string) bool { return item == "" || id == item || id+"@"+s.ID == item }
	before := p.then.Clone()
	event := model.Event{Origin: at.origin(), Written: s.t.Describe(at.change.Version, op)}
	for _, seen := range s.translate(p, op, index, at).ops() {
		if strings.HasPrefix(seen.Collection+".", s.table.Collection()+".") && isWanted(seen.ID) {
			event.Translated = &seen
		}
	}
	if seen := event.Translated; seen != nil && !seen.Omitted && before.Status() != lens.Missing {
		if table := s.t.Catalog().Version(s.Version).Table(seen.Collection); table != nil {
			view, _ := s.t.View(s.Version, table.Identity(), op.ID, before, s)
			event.Previous = pick(table, "", view, seen.Set)
		} else { // a composite has no table
			for _, row := range s.t.RowsIn(s.Version, s.table.Identity(), op.ID, before, s) {
				if isWanted(row.ID) {
					event.Previous = pick(s.table, "", row.Document, seen.Set)
				}
			}
		}
	}
	pruned := slices.DeleteFunc(before.Cells, func(c lens.Cell) bool {
		return slices.ContainsFunc(p.then.Cells, func(kept lens.Cell) bool { return kept.Position == c.Position && kept.Slot == c.Slot })
	})
	event.Overwritten = s.describe(keyOf(op), pruned)
	return event
}

// pick returns the fields of view that are in set. Both are the object at prefix in a record of table.
func pick(table *schema.Table, prefix string, view, set model.Document) model.Document {
	picked := model.Document{}
	for key, v := range set {
		picked[key] = view[key]
		was, wasObject := view[key].(model.Document)
		if inner, ok := v.(model.Document); ok && wasObject && table.Field(prefix+key) == nil {
			picked[key] = pick(table, prefix+key+".", was, inner)
		}
	}
	return picked
}

// describe puts cells back into the words of the edits that wrote them.
func (s *scene) describe(key recordKey, cells []lens.Cell) (written []model.Written) {
	for len(cells) > 0 {
		at, op := cells[0].Stamp, lens.Op{Kind: lens.Update, Table: key.table, ID: key.id}
		for ; len(cells) > 0 && cells[0].Stamp == at; cells = cells[1:] {
			op.Sets = append(op.Sets, cells[0].Set)
		}
		written = append(written, model.Written{
			Position: at.Position, Version: at.Version, Subject: at.Subject, Author: at.Author, DeviceTime: at.When(),
			Op: s.t.Describe(at.Version, &op),
		})
	}
	return written
}
