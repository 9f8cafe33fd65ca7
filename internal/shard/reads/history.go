package reads

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// History reads what edits after After did to the record ID of Collection, and to the items now in
// its lists. A deleted record has a history too, and if asked so has one that has left the space.
var History = define("history", func(s *scene) (model.History, *model.Problem) {
	item := ""
	if s.table == nil { // the history of a composite's record is that of the one in which it is stored
		row, problem := s.row()
		if problem != nil {
			var isFound bool
			s.Deleted = true
			if row, isFound = s.t.DeletedRow(s.Version, s.Collection, s.ID, s); !isFound {
				row, isFound = s.departedRow()
			}
			if !isFound {
				return model.History{}, problem
			}
		}
		if s.table, s.ID = row.Table, row.Record; row.Table.Source.Kind == schema.Items {
			item = row.ID
		} else if problem == nil && s.Record(s.table.Slot, s.ID) == nil { // an entity may be only implied
			return model.History{History: []model.Event{}, Conflicts: []model.Conflict{}, Complete: true}, nil
		}
	}
	record := s.Record(s.table.Slot, s.ID)
	if record == nil {
		return s.departedHistory(item)
	}
	h := s.newChronicle(item, s)
	h.gather(s.table, s.ID, record, false)
	s.worked = 0 // the same records are loaded again
	_, h.page.Untranslated = s.document(s.ID, record)
	h.page.FormerSpaces = s.formerSpaces(lens.Key{Table: s.table.Slot, ID: s.ID}, record)
	return h.read(), nil
})

// A chronicle makes one page of a history.
type chronicle struct {
	*pasts
	// item is the id that was asked for, if it is that of an array's item.
	item string
	// family has the record's children.
	family lens.Space
	// wanted has the records that the history is about, as they are now.
	wanted map[lens.Key]*lens.Record
	// apart says which of those the reader shows in other collections, and not within the record.
	apart map[lens.Key]bool
	page  model.History
	// arrivals have the writes that records brought from other spaces.
	arrivals []arrival
}

func (s *scene) newChronicle(item string, family lens.Space) *chronicle {
	return &chronicle{pasts: s.newPasts(), item: item, family: family, wanted: map[lens.Key]*lens.Record{}, apart: map[lens.Key]bool{}}
}

type arrival struct {
	position uint64
	written  []model.Written
}

// gather wants a record, and the items of the lists that the reader shows in it. If asked to, it wants its other children too.
func (h *chronicle) gather(table *schema.Table, id string, record *lens.Record, isApart bool) {
	key, version := lens.Key{Table: table.Slot, ID: id}, h.t.Catalog().Version(h.Version)
	if h.wanted[key] != nil {
		return
	}
	h.wanted[key], h.apart[key] = record, isApart
	for _, list := range version.ListsOf(table) {
		for itemID, item := range h.family.Children(list.Slot, list.Link.Slot, id) {
			h.gather(list, itemID, item, isApart)
		}
	}
	if !h.WithChildren || h.item != "" {
		return
	}
	for i := range version.Tables {
		if below := &version.Tables[i]; below.List == nil && below.Link != nil && below.Link.Table == table.Slot {
			for childID, child := range h.family.Children(below.Slot, below.Link.Slot, id) {
				h.gather(below, childID, child, true)
			}
		}
	}
}

func (h *chronicle) read() model.History {
	page, from := &h.page, h.Head()
	page.Complete = true
	var openings []space.Opening
	for key, now := range h.wanted {
		born := now.CreatedAt()
		if now.Arrived != 0 {
			born = min(born, now.Arrived) // it may have been here before
		}
		if from = min(from, born-1); born <= h.Floor() || now.Arrived != 0 {
			page.Complete = false
		}
		page.Trimmed = page.Trimmed || h.isTrimmed(key, now, born)
		if born <= h.Floor() && h.After == 0 {
			then, _ := h.RecordAt(key, h.Floor())
			page.Earlier = append(page.Earlier, h.describe(key, h.withoutErased(then.Clone()).Cells)...)
		}
		for position := range h.conflicted(key).listed {
			if position > h.After {
				openings = append(openings, space.Opening{Record: key, Position: position})
			}
		}
	}
	through := h.events(max(from, h.After))
	page.Conflicts, through = h.conflicts(openings, through)
	page.Rejected, through = h.rejectedEdits(through, h.wanted)
	page.Conflicts = slices.DeleteFunc(page.Conflicts, func(c model.Conflict) bool { return max(c.Lost.Position, c.Won.Position) > through })
	page.History = slices.DeleteFunc(page.History, func(e model.Event) bool { return e.Position > through })
	for _, a := range h.arrivals {
		if a.position <= through {
			page.Earlier = append(page.Earlier, a.written...)
		}
	}
	slices.SortFunc(page.Earlier, func(a, b model.Written) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Op.Collection, b.Op.Collection), cmp.Compare(a.Op.ID, b.Op.ID))
	})
	if through < h.Head() {
		page.Next = h.cursor(through)
	}
	return *page
}

// events gives the page the steps after a position, and returns the position through which it is whole.
func (h *chronicle) events(after uint64) (through uint64) {
	h.page.History = []model.Event{}
	late, room := h.timer(historyShare), h.budget()
	for at := range h.entries(after) {
		for step := range at.Steps() {
			if h.wanted[step.Key] == nil || !writes(step) {
				continue
			} else if (room.spent() || room.took && late()) && at.position() > through {
				return through
			}
			if e := step.Effect; e != nil && e.Kind == lens.Put && !isRepair(e) {
				h.arrivals = append(h.arrivals, arrival{at.position(), h.describe(step.Key, h.withoutErased(e.Whole.Clone()).Cells)})
			}
			event := h.event(at, step)
			if isRepair(step.Effect) && event.Translated == nil {
				continue
			}
			room.take(2 * (weigh(event.Written.Set) + weigh(event.Previous)))
			if event.Hidden != nil {
				room.grow(weigh(event.Hidden.Set))
			}
			h.page.History, through = append(h.page.History, event), at.position()
		}
	}
	return h.Head()
}

// event installs a step, and says what that did to the record, or to one item of its array.
func (h *chronicle) event(at entry, step *lens.Step) model.Event {
	isWanted := func(id string) bool { return h.item == "" || id == h.item || id+"@"+h.ID == h.item }
	record, event := h.before(step), model.Event{Origin: at.origin()}
	before := record.Clone()
	switch {
	case step.Op != nil:
		event.Written, event.Keep = h.t.Describe(at.change.Version, step.Op), keepOf([]lens.Op{*step.Op})
	case at.change.IsOwn():
		event.Written, _ = describeOwn(h.t, step.Effect)
	default: // an op on another record has reached this one
		event.Written = h.t.Describe(at.change.Version, &at.Ops[step.Effect.Op])
	}
	own := func(t translation) (found *model.Translated) {
		for _, seen := range t.ops() {
			isOwn := strings.HasPrefix(seen.Collection+".", h.table.Collection()+".") && isWanted(seen.ID)
			if h.apart[step.Key] {
				isOwn = found == nil || seen.ID == step.Key.ID
			}
			if isOwn {
				found = &seen
			}
		}
		return found
	}
	shown := h.translate(step)
	if event.Translated = own(shown); event.Translated == nil && !shown.omitted {
		event.Hidden = own(translation{changes: h.t.TranslateHidden(before, record.Record, step, h.Version, h.scene), exact: shown.exact})
	}
	if seen := event.Translated; seen != nil && !seen.Omitted && !seen.Inexact && before.Exists() {
		if table := h.t.Catalog().Version(h.Version).Table(seen.Collection); table != nil {
			view, _ := h.t.View(h.Version, table.Identity(), step.Key.ID, before, h.scene)
			event.Previous = pick(table, "", view, seen.Set)
		} else { // a composite has no table
			for _, row := range h.t.RowsIn(h.Version, h.table.Identity(), step.Key.ID, before, h.scene) {
				if isWanted(row.ID) {
					event.Previous = pick(h.table, "", row.Document, seen.Set)
				}
			}
		}
	}
	event.Overwritten = h.describe(step.Key, slices.DeleteFunc(before.Cells, func(c lens.Cell) bool {
		return slices.ContainsFunc(record.Cells, func(kept lens.Cell) bool { return kept.Position == c.Position && kept.Slot == c.Slot })
	}))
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

// describe puts cells into the words of the versions that wrote them. A merge may have left a cell in a slot that its writer's
// version lacks, so that one is in the words of the version that made the slot.
func (s *scene) describe(key lens.Key, cells []lens.Cell) (written []model.Written) {
	for len(cells) > 0 {
		at, op := cells[0].Stamp, lens.Op{Address: lens.Address{Key: key}}
		for ; len(cells) > 0 && cells[0].Stamp == at; cells = cells[1:] {
			for set := range cells[0].All {
				op.Writes = append(op.Writes, lens.Write{Set: set})
			}
		}
		named := s.t.Describe(at.Version, &op)
		if made := op.Writes[0].Slot.Version(); named.Op == lens.Update.String() && named.Set == nil && named.Parent+named.Position == "" {
			at.Version, named = made, s.t.Describe(made, &op)
		}
		written = append(written, model.Written{
			Position: at.Position, Version: at.Version, Subject: at.Subject, Author: at.Author, DeviceTime: at.When(), Op: named,
		})
	}
	return written
}
