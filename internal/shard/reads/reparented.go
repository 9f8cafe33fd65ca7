package reads

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A [Moment] holds within one space. An entry of a list that changes its parent, while either parent moves to another space, may be
// shown with both or with neither. These let a reader of many pages find that out.

// nameOfEntry is the same in every space.
func nameOfEntry(table schema.Slot, id string, r *lens.Record) string {
	return fmt.Sprint(r.Birth(), " ", uint32(table), " ", id)
}

// noteEntries adds to the answer those that a record is being shown with, if the question has a moment.
func (s *scene) noteEntries(id string) {
	if s.Moment == nil {
		return
	} else if s.shownEntries == nil {
		s.shownEntries = map[string][]string{}
	}
	if names := s.entriesBelow(s.table, id, nil); names != nil {
		s.shownEntries[id] = names
	}
}

func (s *scene) entriesBelow(table *schema.Table, id string, names []string) []string {
	for _, list := range s.t.Catalog().Version(s.Version).ListsOf(table) {
		for entryID, entry := range s.childrenThen(list.Slot, list.Link.Slot, id) {
			names = s.entriesBelow(list, entryID, append(names, nameOfEntry(list.Identity(), entryID, entry)))
		}
	}
	return names
}

// A ReparentedEntry has had another parent.
type ReparentedEntry struct {
	// Name is as in [Answer.Entries].
	Name string
	// These are the positions of its create, of its change of parent and of its arrival. Exits is as in a [Mover].
	Born, Since, Arrived uint64
	Exits                map[string]uint64
}

// A ReparentedPage has more after it if Next is set.
type ReparentedPage struct {
	Entries []ReparentedEntry
	Next    *string
}

// Reparented reads those entries of the list Collection which are on show, and have changed parents or arrived since the position After.
var Reparented = define("reparented", func(s *scene) (page ReparentedPage, _ *model.Problem) {
	room := s.budget()
	for id, r := range s.Scan(s.table.Slot, s.AfterKey) {
		link, born := r.Last(s.table.Link.Slot), r.CreatedAt()
		if link != nil && link.Position > born && max(link.Position, r.Arrived) > s.After && s.t.Visible(s.Version, s.table.Identity(), id, r, s) {
			a := lens.Address{Key: lens.Key{Table: s.table.Slot, ID: id}, Home: r.Home}
			page.Entries = append(page.Entries, ReparentedEntry{
				nameOfEntry(s.table.Identity(), id, r), born, link.Position, r.Arrived, seat.PastOf(s.View, a).Exits(),
			})
		}
		if room.take(len(id)); room.spent() {
			page.Next = &id
			break
		}
	}
	return page, nil
})

// A MovedItemsPage has more after it unless Next is empty.
type MovedItemsPage struct {
	HasAny bool
	// IsTrimmed says that the log no longer tells. [Mover.ItemMoved] then does.
	IsTrimmed bool
	Next      string
}

// MovedItems searches the log after the position After for an item that has gone to or from a record which has come or gone since then.
var MovedItems = define("moved items", func(s *scene) (page MovedItemsPage, _ *model.Problem) {
	if !extractsArrays(s.t.Catalog()) {
		return page, nil
	}
	from, _ := strconv.ParseUint(s.AfterKey, 10, 64) // it is empty, or the Next of the page before
	if from = max(from, s.After); from < s.Floor() {
		return MovedItemsPage{IsTrimmed: true}, nil
	}
	hasMoved := func(a lens.Address) bool {
		at := seat.Read(s.View, a.Key).Of(a.Home)
		return max(at.Stay, at.Left, at.Frozen) > s.After
	}
	room := s.budget()
	for at := range s.entries(from) {
		for step := range at.Steps() {
			if op := step.Op; op != nil && op.Move != nil && (hasMoved(op.Address) || hasMoved(op.Move.To)) {
				return MovedItemsPage{HasAny: true}, nil
			}
		}
		if room.take(len(at.Body)); room.spent() {
			return MovedItemsPage{Next: fmt.Sprint(at.position())}, nil
		}
	}
	return page, nil
})

// lastItemMove returns a position after which no item has gone to or from a record.
func lastItemMove(record *resolve.Record) (last uint64) {
	past := record.Logged()
	for _, cell := range past.Start { // any op that has left the history may have been such a move
		if cell.Position > record.CreatedAt() {
			last = max(last, cell.Position)
		}
	}
	for _, step := range past.Steps {
		if step.Op == nil || step.Op.Move != nil {
			last = max(last, step.Position)
		}
	}
	return last
}

// extractsArrays reports whether any version shows the items of an array as a collection, without which no item can move.
func extractsArrays(catalog *schema.Catalog) bool {
	return slices.ContainsFunc(catalog.Entries(), func(e schema.Entry) bool {
		return e.Version != nil && slices.ContainsFunc(e.Version.Tables, func(t schema.Table) bool { return t.Source != nil && t.Source.Kind == schema.Items })
	})
}

// ListsIn returns the lists that the records of a version's plain collections show, at any depth.
func ListsIn(v *schema.Version) (lists []*schema.Table) {
	for _, name := range v.Collections() {
		if table := v.Table(name); table != nil {
			lists = slices.Concat(lists, v.ListsOf(table))
		}
	}
	for i := 0; i < len(lists); i++ {
		lists = append(lists, v.ListsOf(lists[i])...)
	}
	return lists
}
